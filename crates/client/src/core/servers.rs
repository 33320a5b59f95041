//! Which servers are unreachable, slow, or known to have lied.

use std::collections::{BTreeMap, BTreeSet};

use keel_machine::flow::BanList;
use keel_machine::{Hedges, Instant};
use keel_proof::ServerId;

use crate::ServerError;

/// What the client knows of each server, across all rings.
#[derive(Default)]
pub(crate) struct Servers {
    pub hedges: Hedges,
    pub down: BTreeSet<ServerId>,
    /// The servers to which a message would have to wait for a connection.
    pub unconnected: BTreeSet<ServerId>,
    /// Why the link to each server last failed. It goes only into errors.
    pub link_errors: BTreeMap<ServerId, ServerError>,
    /// How many lies each server was caught in.
    pub lies: BTreeMap<ServerId, u64>,
    pub shunned: BanList,
    /// The members that have lately said that they have too many reads.
    pub crowded: BanList,
}

impl Servers {
    pub fn is_down(&self, server: ServerId) -> bool {
        self.down.contains(&server)
    }

    /// What to report of a server that gave no answer.
    pub fn why_silent(&self, server: ServerId) -> ServerError {
        if !self.is_down(server) {
            return ServerError::Silent;
        }
        self.link_errors.get(&server).cloned().unwrap_or(ServerError::Unreachable)
    }

    pub fn is_shunned(&self, now: Instant, server: ServerId) -> bool {
        self.shunned.contains(now, server)
    }
}
