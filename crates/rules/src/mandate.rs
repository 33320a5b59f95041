//! Which mandates a ring obeys: the administrators' orders, and the catalog's decisions under their policy.

use keel_proof::state::Note;
use keel_proof::{Command, Committee, Mandate, Refusal, RingId, Time};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn command_in<'a>(&self, mandate: &'a Mandate) -> Step<&'a Command> {
        let current = &*self.rules.committee;
        let command = self.rules.verifier.mandate(current.cluster, current.appointment, mandate);
        let command = command.map_err(|_| Refusal::Denied)?.into_inner();
        if let Some(head) = mandate.catalog_head() {
            // The keys of an epoch that has ended may have been stolen since.
            let known = match current.ring {
                RingId::CATALOG => Some(current.clone()),
                _ => self.state.note::<Committee>(Note::Catalog)?,
            };
            require(known.is_none_or(|known| mandate.agrees_with(&known)), Refusal::Outdated)?;
            // Or two opposite moves, shown in turn, would keep a seat moving until they expire.
            require(Some(head.time) > self.state.note::<Time>(Note::LastDecision)?, Refusal::Outdated)?;
        }
        Ok(command)
    }

    /// The ring has changed its members under this mandate.
    pub(crate) fn note_obeyed(&mut self, mandate: &Mandate) -> Step {
        let Some(head) = mandate.catalog_head() else { return Ok(()) };
        Ok(self.state.set_note(Note::LastDecision, &head.time)?)
    }
}
