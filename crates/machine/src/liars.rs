//! The servers that a part has lately caught lying, about anything and in any ring.
//!
//! One that forged a chunk is not left to feed us until it forges a push as well. This only steers whom we
//! turn to or wait for: every word is verified, whoever says it.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::ServerId;

use crate::Instant;

const TERM: Duration = Duration::from_secs(64);

#[derive(Default)]
pub struct Liars {
    forgiven_at: BTreeMap<ServerId, Instant>,
}

impl Liars {
    pub fn catch(&mut self, now: Instant, server: ServerId) {
        self.forgiven_at.insert(server, now + TERM);
    }

    pub fn includes(&self, now: Instant, server: ServerId) -> bool {
        now < self.forgiven_at(server)
    }

    /// Long ago, for one that was never caught.
    pub fn forgiven_at(&self, server: ServerId) -> Instant {
        self.forgiven_at.get(&server).copied().unwrap_or_default()
    }
}
