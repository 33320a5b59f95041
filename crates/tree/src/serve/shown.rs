//! Which head each client was last answered with.
//!
//! A new certificate costs a reader 2f+1 signature checks, and most files do not change from one to the
//! next. So for a moment a link's reads are proved under the head that it has checked already, but only if
//! the newest head gives the same answer. No save shows any later for it.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Link, Snapshot};

/// How much older than it need be an answer's head may be. It also bounds the states that are kept.
const KEPT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Shown {
    /// By the number of the link.
    snapshots: BTreeMap<u64, Snapshot>,
    until: Instant,
}

impl Shown {
    /// What this link was shown, if `newest` is a later head of the same epoch. Readers refuse the head that
    /// split a ring, once they know of the halves.
    pub fn before(&self, link: Link, newest: &Snapshot) -> Option<&Snapshot> {
        self.snapshots.get(&link.number).filter(|shown| {
            shown.certificate.position() < newest.certificate.position()
                && shown.certificate.head.epoch == newest.lineage.committee().epoch
        })
    }

    pub fn note(&mut self, link: Link, newest: &Snapshot) {
        let position = newest.certificate.position();
        if self.snapshots.get(&link.number).is_none_or(|shown| shown.certificate.position() != position) {
            self.snapshots.insert(link.number, newest.clone());
        }
    }

    pub fn expire(&mut self, now: Instant) {
        if now >= self.until {
            self.snapshots.clear();
            self.until = now + KEPT;
        }
    }
}
