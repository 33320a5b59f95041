//! One user's token, path prefix and session cookie. `guard` explains how they are used.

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
    token: String,
    prefix: String,
    /// The cookie's value.
    session: Mutex<String>,
    is_https: bool,
}

impl Credentials {
    pub fn of(profile: &Profile, is_https: bool) -> Result<Self, Error> {
        let token = if is_https { keel_http::secret(profile, TOKEN_FILE)? } else { new_secret() };
        let prefix = format!("/{:.20}", Hash::of("keel web prefix", &token));
        Ok(Self { token, prefix, session: Mutex::new(new_secret()), is_https })
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    /// The start of the path of all this user's pages.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// Replaces the session cookie's value, which signs the user out in every browser.
    pub fn end_session(&self) {
        *self.session.lock() = new_secret();
    }

    pub fn cookie(&self) -> String {
        let secure = if self.is_https { "; Secure" } else { "" };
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
