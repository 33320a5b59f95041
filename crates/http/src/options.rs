//! How a gateway is set up, and the session in which it acts for each of its users.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keel_client::{Client, Error, FloorStore, Profile, Recency, User};

use crate::Tls;

pub struct Options {
    pub listen: SocketAddr,
    pub tls: Option<Tls>,
    pub recency: Recency,
    /// Whether a fresh read need only have what was saved before the gateway began (rule Q6). Only S3 heeds it.
    pub is_fresh_once: bool,
    /// How long a request waits for the cluster. `None` means the client's default.
    pub patience: Option<Duration>,
}

impl Default for Options {
    /// Fresh reads over HTTP, on any free port of the loopback address.
    fn default() -> Self {
        Self {
            listen: ([127, 0, 0, 1], 0).into(),
            tls: None,
            recency: Recency::Fresh,
            is_fresh_once: false,
            patience: None,
        }
    }
}

impl Options {
    /// A session on the gateway's `client` for the user of `profile`, and the store that keeps the session's floors
    /// in that profile. This also gives the client a gateway's patience.
    pub fn session(&self, client: &Client, profile: &Profile) -> Result<(User, Arc<FloorStore>), Error> {
        if profile.directory().cluster != client.directory().cluster {
            return Err(cannot_serve(profile, "it is a profile of another cluster"));
        }
        client.set_catalog_patience(self.patience);
        let user = client.user(profile.key().clone());
        let user = self.patience.map_or(user.clone(), |patience| user.with_patience(patience));
        Ok((user.clone(), FloorStore::new(profile.clone(), user)?))
    }
}

/// The error for a profile that the gateway refuses to serve.
pub fn cannot_serve(profile: &Profile, why: &'static str) -> Error {
    Error::io(format!("cannot serve {}", profile.folder().display()))(io::Error::other(why))
}
