//! What a running server does about levels (rule E11): it stops at one that it does not know, and remembers which users'
//! builds are behind its own.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{PublicKey, Ruleset};
use parking_lot::Mutex;

use crate::Error;

/// A user counts as behind until she has not been seen with an earlier build for this long.
const REMEMBERED: Duration = Duration::from_secs(24 * 3600);

const MOST_USERS: usize = 16 * 1024;

pub(crate) struct Levels {
    build: Ruleset,
    stop: mpsc::Sender<Error>,
    old_clients: Mutex<BTreeMap<PublicKey, Instant>>,
}

impl Levels {
    pub fn new(build: Ruleset, stop: mpsc::Sender<Error>) -> Self {
        Self { build, stop, old_clients: Mutex::default() }
    }

    /// Stops the server unless it knows this level, which a verified epoch chain has reached.
    pub fn require(&self, level: Ruleset) {
        if level > self.build {
            _ = self.stop.send(Error::Behind { cluster: level, build: self.build });
        }
    }

    pub fn note_old_client(&self, now: Instant, user: PublicKey) {
        let mut users = self.old_clients.lock();
        if users.len() < MOST_USERS || users.contains_key(&user) {
            users.insert(user, now);
        }
    }

    pub fn old_clients(&self, now: Instant) -> Vec<PublicKey> {
        let mut users = self.old_clients.lock();
        users.retain(|_, seen| now.since(*seen) < REMEMBERED);
        users.keys().copied().collect()
    }
}
