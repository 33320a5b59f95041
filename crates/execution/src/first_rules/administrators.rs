//! Under the first rules, a ring took a recovery only from administrators whom it knew the catalog to have published.

use keel_proof::{Committee, ProvenOrder, Refusal, RingId, Ruleset};

use crate::appoint::Generation;
use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn first_rules_on_recovery(&self, ended: &Committee, recovery: &ProvenOrder) -> Step {
        let (ours, theirs) = (&self.rules.committee, recovery.order.appointment);
        if self.follows(Ruleset::V1) || [ended.appointment, ours.appointment].contains(&theirs) {
            return Ok(());
        }
        require(ours.ring == RingId::CATALOG, Refusal::Invalid)?;
        require(
            self.published_appointment(Generation::after(&recovery.rotations))? == theirs,
            Refusal::Outdated,
        )
    }
}
