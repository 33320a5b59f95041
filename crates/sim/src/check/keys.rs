//! Checks that an honest member with an intact disk never erases a voting key that a ring still lists for it.
//!
//! An erased key cannot be restored. If an attacker could make more than f members erase theirs, the ring would
//! stop. The catalog's keys are not checked, since its members change them in every epoch.

use std::collections::BTreeMap;

use keel_proof::{PublicKey, RingId, SecretKey, ServerId};

use super::verdict::{Verdict, require};
use super::{Suspects, VoteMonitor};

/// The newest voting key that each server has written to its vote log, not counting its key for the catalog.
#[derive(Default)]
pub struct LoggedKeys(BTreeMap<ServerId, PublicKey>);

impl LoggedKeys {
    /// Checks one record that a server writes to its vote log. It must be called for every record.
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
            vote_monitor.committee(*ring).member(server).is_ok_and(|member| member.voting == given_up)
        };
        let rings = Vec::from_iter(vote_monitor.rings().into_iter().filter(names_it));
        let is_excused = suspects.may_sign_anything(server) || suspects.damaged.contains(&server);
        require(rings.is_empty() || is_excused, "an intact member keeps its key", || {
            format!("s{server} gave up its key in {rings:?}")
        })
    }
}
