//! The token, path prefix and session cookie of a user's own site. `guard` explains how they are used.

use axum::http::header::{self, HeaderMap, HeaderValue};
use keel_http::new_secret;
use keel_proof::Hash;
use parking_lot::Mutex;
use subtle::ConstantTimeEq;

const COOKIE: &str = "keel-session";

/// The secrets that give access to the user's pages. All are new at each start.
pub struct Credentials {
    is_https: bool,
    prefix: String,
    secrets: Mutex<Secrets>,
}

struct Secrets {
    token: String,
    /// The cookie's value.
    session: String,
}

impl Credentials {
    pub fn new(is_https: bool) -> Self {
        let secrets = Secrets { token: new_secret(), session: new_secret() };
        let prefix = format!("/{:.20}", Hash::of("keel web prefix", &secrets.token));
        Self { is_https, prefix, secrets: secrets.into() }
    }

    pub fn token(&self) -> String {
        self.secrets.lock().token.clone()
    }

    /// The start of the path of all this user's pages.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// Signs the user out in every browser. The token ends too, since the browser's history may hold it.
    pub fn end_session(&self) {
        let mut secrets = self.secrets.lock();
        (secrets.token, secrets.session) = (new_secret(), new_secret());
    }

    /// The session's cookie, if this is the user's token.
    pub fn cookie_for(&self, token: &str) -> Option<String> {
        let secrets = self.secrets.lock();
        if !is_same(token, &secrets.token) {
            return None;
        }
        let secure = if self.is_https { "; Secure" } else { "" };
        Some(format!("{COOKIE}={}; Path={}/; HttpOnly; SameSite=Lax{secure}", secrets.session, self.prefix))
    }

    pub fn has_session(&self, headers: &HeaderMap) -> bool {
        let session = self.secrets.lock().session.clone();
        cookies_named(COOKIE, headers).any(|cookie| is_same(cookie, &session))
    }
}

/// Programs on other ports set cookies too, which may have the same name or not be ASCII. So each is looked at, as bytes.
pub fn cookies_named<'a>(name: &'a str, headers: &'a HeaderMap) -> impl Iterator<Item = &'a str> {
    let lists = headers.get_all(header::COOKIE).iter().map(HeaderValue::as_bytes);
    let cookies = lists.flat_map(|list| list.split(|byte| *byte == b';'));
    cookies.filter_map(move |it| str::from_utf8(it.trim_ascii()).ok()?.strip_prefix(name)?.strip_prefix('='))
}

/// Compares in constant time.
pub fn is_same(offered: &str, secret: &str) -> bool {
    offered.as_bytes().ct_eq(secret.as_bytes()).into()
}
