//! Which proven orders a ring accepts: the administrators' orders, and the catalog's decisions under the
//! administrators' policy.

use keel_proof::state::Note;
use keel_proof::{Command, Committee, ProvenOrder, Refusal, RingId, Time};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// Verifies a proven order, and returns its command.
    pub(crate) fn verify_proven_order<'a>(&self, proven_order: &'a ProvenOrder) -> Step<&'a Command> {
        let current = &*self.rules.committee;
        let command = self.rules.verifier.proven_order(current.cluster, current.appointment, proven_order);
        let command = command.map_err(|_| Refusal::Denied)?.into_inner();
        if let Some(header) = proven_order.catalog_header() {
            // Refuse a decision from a catalog epoch that we know to have ended, since that epoch's keys may have
            // been stolen since.
            let known = match current.ring {
                RingId::CATALOG => Some(current.clone()),
                _ => self.state.note::<Committee>(Note::Catalog)?,
            };
            require(known.is_none_or(|known| proven_order.agrees_with(&known)), Refusal::Outdated)?;
            // A decision must be newer than the last that was applied. Otherwise two opposite moves, replayed in
            // turn, would keep a seat moving until they expire.
            require(Some(header.time) > self.state.note::<Time>(Note::LastDecision)?, Refusal::Outdated)?;
        }
        Ok(command)
    }

    /// Records that the ring has changed its members under this order, so that no older decision of the catalog
    /// applies.
    pub(crate) fn note_applied(&mut self, proven_order: &ProvenOrder) -> Step {
        let Some(header) = proven_order.catalog_header() else { return Ok(()) };
        Ok(self.state.set_note(Note::LastDecision, &header.time)?)
    }
}
