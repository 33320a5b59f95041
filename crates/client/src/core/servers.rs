//! Which servers are unreachable, slow, or known to have lied.

use std::collections::{BTreeMap, BTreeSet};

use keel_machine::flow::BanList;
use keel_machine::{Hedges, Instant};
use keel_proof::ServerId;

/// What the client knows of each server, across all rings.
#[derive(Default)]
pub(crate) struct Servers {
    pub hedges: Hedges,
    pub down: BTreeSet<ServerId>,
    /// How many lies each server was caught in.
    pub lies: BTreeMap<ServerId, u64>,
    pub shunned: BanList,
    /// The servers that have lately said that they are overloaded.
    pub overloaded: BanList,
}

impl Servers {
    pub fn is_down(&self, server: ServerId) -> bool {
        self.down.contains(&server)
    }

    pub fn is_shunned(&self, now: Instant, server: ServerId) -> bool {
        self.shunned.contains(now, server)
    }
}
