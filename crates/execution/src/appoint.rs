//! ⚠ A change of administrators ends an epoch of every ring. Retired keys could still sign a recovery of an
//! earlier epoch, but nobody who knows of a later one would follow it.
//!
//! The change must lead on from the one that the ring knows, so a forged catalog is not enough. And the catalog
//! must have taken it, so one that was signed and then given up is not enough either.

use keel_proof::catalog::{Record, rotation_key};
use keel_proof::state::Note;
use keel_proof::{Committee, Hash, Order, Refusal, RingId};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// Succeeds, and ends nothing, if the ring knows all this already.
    pub(crate) fn appoint(&mut self, rotations: &[Order]) -> Step {
        let (current, founders) = (&self.rules.committee, &self.rules.directory.founding.administrators);
        let appointment = rotations.last().map(Order::digest);
        if appointment == current.appointment {
            return Ok(());
        }
        require(appointment == self.published_appointment(rotations.len() as u64)?, Refusal::Outdated)?;
        let verdict =
            self.rules.verifier.rotations(current.cluster, founders, current.appointment, rotations);
        verdict.map_err(|_| Refusal::Denied)?;
        self.successors.push(Committee { appointment, ..current.successor(self.view) });
        Ok(())
    }

    /// The catalog has it in a record. Another ring has it from the catalog's epochs.
    fn published_appointment(&self, generation: u64) -> Step<Option<Hash>> {
        if self.rules.committee.ring != RingId::CATALOG {
            return Ok(self.state.note::<Committee>(Note::Catalog)?.and_then(|catalog| catalog.appointment));
        }
        let Some(Record::Rotation { order, .. }) = self.record(&rotation_key(generation))? else {
            return Ok(None);
        };
        Ok(borsh::from_slice(&order).ok().as_ref().map(Order::digest))
    }
}
