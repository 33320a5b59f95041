//! How a gateway is set up, and the handle with which it acts for each of its users.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use keel::raw::{Handle, Settings};
use keel_client::{Error, Profile, Recency};

use crate::{Budget, Tls};

/// The cache of verified bytes, for all users together.
const CACHE_BYTES: u64 = 64 << 20;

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
    /// A handle and a budget for the user of each profile. They share the first one's connections, from its site.
    pub fn connect(&self, profile: &Profile, others: &[Profile]) -> Result<Vec<(Handle, Budget)>, Error> {
        let Self { recency, is_fresh_once, patience, .. } = *self;
        let settings = Settings { recency, is_fresh_once, patience, cache_bytes: CACHE_BYTES };
        let (first, budget) = (Handle::new(profile.clone(), settings)?.writable()?, Budget::default());
        let mut users = vec![(first.clone(), budget.clone())];
        for theirs in others {
            users.push((first.beside(theirs.clone())?.writable()?, budget.for_another()));
        }
        Ok(users)
    }
}

/// The error for a profile that the gateway refuses to serve.
pub fn cannot_serve(profile: &Profile, why: &'static str) -> Error {
    Error::io(format!("cannot serve {}", profile.folder().display()))(io::Error::other(why))
}
