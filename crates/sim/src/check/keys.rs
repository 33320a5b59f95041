//! An honest member with an intact disk never gives up a voting key that a ring still names for it.
//!
//! A key that is given up cannot be had back. If more than f members could be talked into that, the ring would stop.
//! The catalog's keys are left out, since its members change them in every epoch.

use std::collections::BTreeMap;

use keel_proof::{PublicKey, RingId, SecretKey, ServerId};

use super::{Suspects, Verdict, VoteMonitor, require};

/// The newest key for the other rings that each server has written to its vote log.
#[derive(Default)]
pub struct LoggedKeys(BTreeMap<ServerId, PublicKey>);

impl LoggedKeys {
    /// For each record that a server writes to its vote log.
    pub fn logged(
        &mut self,
        server: ServerId,
        record: &[u8],
        vote_monitor: &VoteMonitor,
        suspects: &Suspects,
    ) -> Verdict {
        let [.., newest, _catalog] = &keel_consensus::keys_in(record)[..] else { return Ok(()) };
        let newest = SecretKey::public(newest);
        let Some(given_up) = self.0.insert(server, newest).filter(|last| *last != newest) else {
            return Ok(());
        };
        let names_it = |ring: &RingId| {
            vote_monitor.committee(*ring).member(server).is_ok_and(|it| it.voting == given_up)
        };
        let rings = Vec::from_iter(vote_monitor.rings().into_iter().filter(names_it));
        let is_excused = suspects.may_sign_anything(server) || suspects.damaged.contains(&server);
        require(rings.is_empty() || is_excused, "an intact member keeps its key", || {
            format!("s{server} gave up its key in {rings:?}")
        })
    }
}
