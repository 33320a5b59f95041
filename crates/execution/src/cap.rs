//! Caps: the administrators' limits on how much a project may store.
//!
//! The order itself divides the cap among the project's rings. So whoever submits the order, who may be the
//! project's owner, cannot give every ring the whole cap.

use keel_proof::propagation::QuotaShares;
use keel_proof::room::Limit;
use keel_proof::{Cap, Command, Ledger, ProvenOrder, Refusal, Request, SetCap, Time};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// If this is the last such order that the ring applied, this succeeds and changes nothing. The order is
    /// judged by `time`.
    pub(crate) fn set_cap(&mut self, request: &Request, proven_order: &ProvenOrder, time: Time) -> Step {
        let Command::SetCap(SetCap { project, bytes, shares, expires }) =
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
        // If the first ring has split since the order was made, it refuses, and nothing changes. A later ring must follow
        // the first, so it takes a part of the share of the ring that it split from.
        let (ours, first) = (&self.rules.committee.range, self.rules.committee.range.first_key(project.id));
        let is_later = ours.continued_project() == Some(project.id);
        let has_share = shares.iter().any(|(range, _)| range == ours || is_later && range.contains(&first));
        require(has_share, Refusal::Outdated)?;
        let shares = shares.iter().map(|(range, share)| (range.first_key(project.id).path, *share));
        let division = QuotaShares { quota: bytes.unwrap_or(0), shares: shares.collect() };
        let reserved = self.take_division(request, Limit::Cap, &division)?;
        let cap = Cap { bytes: *bytes, reserved, order_expires: *expires };
        self.ledgers.insert(project.id, Ledger { cap, ..ledger });
        self.has_changed_project = true;
        Ok(())
    }
}
