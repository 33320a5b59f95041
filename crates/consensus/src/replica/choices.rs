//! The headers that a fenced member has been asked to fetch for a recovery (rule F3).
//!
//! ⚠ The administrators do not sign their choice of header, so whoever has seen the fence can send it again with another.
//! So no choice takes the place of an earlier one. The member tries each in turn, the highest first.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::{Position, QuorumCert, Verified};

/// As many as a chain can have above its last certificate (rule H1).
const KEPT: usize = 1024;

#[derive(Default)]
pub(super) struct Choices {
    asked: BTreeMap<Position, Verified<Arc<QuorumCert>>>,
    /// How many fetches have failed since the highest was first asked for.
    failures: usize,
}

impl Choices {
    pub fn add(&mut self, prepared: Verified<Arc<QuorumCert>>) {
        if self.highest().is_none_or(|highest| highest.position() < prepared.position()) {
            self.failures = 0;
        }
        self.asked.insert(prepared.position(), prepared);
        if self.asked.len() > KEPT {
            self.asked.pop_first();
        }
    }

    pub fn highest(&self) -> Option<&Verified<Arc<QuorumCert>>> {
        self.asked.values().next_back()
    }

    pub fn on_failure(&mut self) {
        self.failures += 1;
    }

    /// The one to fetch now, of those that we `lack`. Each is asked of all `peers` before the next has its turn.
    pub fn due(
        &self,
        peers: usize,
        lack: impl Fn(&QuorumCert) -> bool,
    ) -> Option<&Verified<Arc<QuorumCert>>> {
        let lacking = Vec::from_iter(self.asked.values().rev().filter(|prepared| lack(prepared)));
        lacking.get((self.failures / peers).checked_rem(lacking.len())?).copied()
    }
}
