//! Caps: the administrators' limits on how much a project may store.

use keel_proof::{Cap, Command, Ledger, ProvenOrder, Refusal, Request, Ruleset, SetCap, Time};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// If this is the last such order that the ring applied, this succeeds and changes nothing. The order is
    /// judged by `time`.
    pub(crate) fn set_cap(&mut self, request: &Request, proven_order: &ProvenOrder, time: Time) -> Step {
        let Command::SetCap(order @ SetCap { project, bytes, expires, .. }) =
            self.verify_project_order(request.key.project, proven_order)?
        else {
            return Err(Refusal::Invalid.into());
        };
        require(project.id == request.key.project && project.check().is_ok(), Refusal::Invalid)?;
        require(self.owners(project.id)? > 0, Refusal::NoProject)?;
        let ledger = self.ledger(project.id)?;
        if (ledger.cap.order_expires, ledger.cap.bytes) == (*expires, *bytes) {
            return Ok(());
        }
        require(ledger.cap.order_expires < *expires && time <= *expires, Refusal::Outdated)?;
        let reserved = if self.follows(Ruleset::V1) { 0 } else { self.reserved_of_cap(request, order)? };
        let cap = Cap { bytes: *bytes, reserved, order_expires: *expires };
        self.ledgers.insert(project.id, Ledger { cap, ..ledger });
        self.has_changed_project = true;
        Ok(())
    }
}
