//! One user's token, path prefix and session cookie. `guard` explains how they are used.

use std::path::PathBuf;

use axum::http::header::{self, HeaderMap, HeaderValue};
use keel::Error;
use keel::raw::Profile;
use keel_http::new_secret;
use keel_proof::Hash;
use parking_lot::{Mutex, MutexGuard};
use subtle::ConstantTimeEq;

/// The profile's file that holds the token for HTTPS. If it is removed, the user gets a new token.
const TOKEN_FILE: &str = "web.token";

const COOKIE: &str = "keel-session";

/// The secrets that give access to one user's pages.
pub struct Credentials {
    /// With HTTPS, the folder that has the token's file.
    folder: Option<PathBuf>,
    prefix: String,
    secrets: Mutex<Secrets>,
}

struct Secrets {
    token: String,
    /// The cookie's value.
    session: String,
    /// What the token's file held when it was last read.
    stored: String,
}

impl Secrets {
    fn of(token: String) -> Self {
        Self { stored: token.clone(), token, session: new_secret() }
    }
}

impl Credentials {
    pub fn of(profile: &Profile, is_https: bool) -> Result<Self, Error> {
        let token = if is_https { keel_http::secret(profile.folder(), TOKEN_FILE)? } else { new_secret() };
        let prefix = format!("/{:.20}", Hash::of("keel web prefix", &token));
        let folder = is_https.then(|| profile.folder().to_owned());
        Ok(Self { folder, prefix, secrets: Secrets::of(token).into() })
    }

    /// The secrets as they are now. The user may have signed out at another site of the same profile.
    fn secrets(&self) -> Result<MutexGuard<'_, Secrets>, Error> {
        let mut secrets = self.secrets.lock();
        if let Some(folder) = &self.folder {
            let stored = keel_http::secret(folder, TOKEN_FILE)?;
            if stored != secrets.stored {
                *secrets = Secrets::of(stored);
            }
        }
        Ok(secrets)
    }

    pub fn token(&self) -> Result<String, Error> {
        Ok(self.secrets()?.token.clone())
    }

    /// The start of the path of all this user's pages.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// Signs the user out in every browser. The token ends too, since the browser's history may hold it.
    pub fn end_session(&self) -> Result<(), Error> {
        let mut secrets = self.secrets.lock();
        (secrets.token, secrets.session) = (new_secret(), new_secret());
        if let Some(folder) = &self.folder {
            keel_http::renew_secret(folder, TOKEN_FILE)?;
        }
        Ok(())
    }

    /// The session's cookie, if this is the user's token.
    pub fn cookie_for(&self, token: &str) -> Option<String> {
        let secrets = self.secrets().ok().filter(|secrets| is_same(token, &secrets.token))?;
        let secure = if self.folder.is_some() { "; Secure" } else { "" };
        Some(format!("{COOKIE}={}; Path={}/; HttpOnly; SameSite=Lax{secure}", secrets.session, self.prefix))
    }

    /// Whether the request has this user's session cookie. Programs on other ports set cookies too, which may have
    /// the same name or not be ASCII. So each cookie is compared, as bytes.
    pub fn has_session(&self, headers: &HeaderMap) -> Result<bool, Error> {
        let wanted = format!("{COOKIE}={}", self.secrets()?.session);
        let lists = headers.get_all(header::COOKIE).iter().map(HeaderValue::as_bytes);
        let mut cookies = lists.flat_map(|list| list.split(|byte| *byte == b';'));
        Ok(cookies.any(|cookie| is_same(cookie.trim_ascii(), &wanted)))
    }
}

/// Compares in constant time.
fn is_same(offered: impl AsRef<[u8]>, secret: &str) -> bool {
    offered.as_ref().ct_eq(secret.as_bytes()).into()
}
