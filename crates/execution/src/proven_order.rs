//! Which proven orders a ring accepts: the administrators' orders, and the catalog's decisions under the
//! administrators' policy.

use keel_proof::state::Note;
use keel_proof::{Command, ProjectId, ProvenOrder, Refusal, RingId, Time};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// Verifies an order for a project. Its later rings take each appointment at other moments than the first, and must
    /// still apply what that has applied. So they accept later administrators, and those who have only just retired (rule W4).
    pub(crate) fn verify_project_order<'a>(
        &self,
        project: ProjectId,
        order: &'a ProvenOrder,
    ) -> Step<&'a Command> {
        let current = &*self.rules.committee;
        if current.range.continued_project() != Some(project) {
            return self.verify_proven_order(order);
        }
        let earliest =
            self.lately_retired()?.first().map_or(current.appointment, |(appointment, _)| *appointment);
        let command = self.rules.verifier.proven_order(current.cluster, earliest, order);
        Ok(command.map_err(|_| Refusal::Denied)?.into_inner())
    }

    /// Verifies a proven order, and returns its command.
    pub(crate) fn verify_proven_order<'a>(&self, proven_order: &'a ProvenOrder) -> Step<&'a Command> {
        let current = &*self.rules.committee;
        let command = self.rules.verifier.proven_order(current.cluster, current.appointment, proven_order);
        let command = command.map_err(|_| Refusal::Denied)?.into_inner();
        // A proven order may end in a change of administrators that was signed and then abandoned. The ring takes an
        // appointment only once the catalog has published it.
        require(proven_order.order.appointment == current.appointment, Refusal::Outdated)?;
        if proven_order.decision.is_some() {
            // Refuse a decision from a catalog epoch that we know to have ended, since that epoch's keys may have
            // been stolen since.
            let known = match current.ring {
                RingId::CATALOG => current.clone(),
                _ => self.state.note(Note::Catalog)?.unwrap_or_else(|| self.catalog_as_founded()),
            };
            require(proven_order.agrees_with(&known), Refusal::Outdated)?;
        }
        Ok(command)
    }

    /// The time by which an order is judged, which never falls (rule H5). A decision bears only its policy's date.
    pub(crate) fn time_for(&self, proven_order: &ProvenOrder) -> Time {
        match proven_order.decision {
            Some(_) => self.time,
            None => self.timeline.latest_since(proven_order.order.planned, self.time),
        }
    }
}
