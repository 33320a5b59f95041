//! One user's token, path prefix and session cookie. `guard` explains how they are used.

use std::path::PathBuf;

use axum::http::header::{self, HeaderMap, HeaderValue};
use keel_client::{Error, Profile};
use keel_http::new_secret;
use keel_proof::Hash;
use parking_lot::Mutex;
use subtle::ConstantTimeEq;

/// The profile's file that holds the token for HTTPS. If it is removed, the user gets a new token at the next
/// start.
const TOKEN_FILE: &str = "web.token";

const COOKIE: &str = "keel-session";

/// The secrets that give access to one user's pages.
pub struct Credentials {
    token: Mutex<String>,
    /// With HTTPS, the folder that has the token's file.
    folder: Option<PathBuf>,
    prefix: String,
    /// The cookie's value.
    session: Mutex<String>,
}

impl Credentials {
    pub fn of(profile: &Profile, is_https: bool) -> Result<Self, Error> {
        let token = if is_https { keel_http::secret(profile, TOKEN_FILE)? } else { new_secret() };
        let prefix = format!("/{:.20}", Hash::of("keel web prefix", &token));
        let folder = is_https.then(|| profile.folder().to_owned());
        Ok(Self { token: token.into(), folder, prefix, session: Mutex::new(new_secret()) })
    }

    pub fn token(&self) -> String {
        self.token.lock().clone()
    }

    /// The start of the path of all this user's pages.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// Signs the user out in every browser. The token ends too, since the browser's history may hold it.
    pub fn end_session(&self) -> Result<(), Error> {
        let mut token = self.token.lock();
        (*token, *self.session.lock()) = (new_secret(), new_secret());
        if let Some(folder) = &self.folder {
            *token = keel_http::renew_secret(folder, TOKEN_FILE)?;
        }
        Ok(())
    }

    pub fn cookie(&self) -> String {
        let secure = if self.folder.is_some() { "; Secure" } else { "" };
        format!("{COOKIE}={}; Path={}/; HttpOnly; SameSite=Lax{secure}", self.session.lock(), self.prefix)
    }

    /// Whether the request has this user's session cookie. Programs on other ports set cookies too, which may have
    /// the same name or not be ASCII. So each cookie is compared, as bytes.
    pub fn has_session(&self, headers: &HeaderMap) -> bool {
        let wanted = format!("{COOKIE}={}", self.session.lock());
        let lists = headers.get_all(header::COOKIE).iter().map(HeaderValue::as_bytes);
        let mut cookies = lists.flat_map(|list| list.split(|byte| *byte == b';'));
        cookies.any(|cookie| is_same(cookie.trim_ascii(), &wanted))
    }
}

/// Compares in constant time.
pub fn is_same(offered: impl AsRef<[u8]>, secret: &str) -> bool {
    offered.as_ref().ct_eq(secret.as_bytes()).into()
}
