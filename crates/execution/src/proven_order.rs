//! Which proven orders a ring accepts: the administrators' orders, and the catalog's decisions under the
//! administrators' policy.

use keel_proof::state::Note;
use keel_proof::{
    Command, Committee, Hash, ProjectId, ProvenOrder, Refusal, Request, RingId, Ruleset, SetCap, SetOwner,
    Time,
};

use crate::execution::{Execution, Step, require};

/// How many foretold orders a ring remembers. Each is needed for about a second.
const FORETOLD: usize = 256;

impl Execution {
    /// Verifies an order for a project. Its later rings take each appointment at other moments than the first, and must
    /// still apply what that has applied. So they accept later administrators. Of those who have only just retired, they
    /// accept what they were shown before, since a stolen first ring could certify any date (rule W4).
    pub(crate) fn verify_project_order<'a>(
        &self,
        project: ProjectId,
        order: &'a ProvenOrder,
    ) -> Step<&'a Command> {
        let current = &*self.rules.committee;
        if current.range.continued_project() != Some(project) {
            return self.verify_proven_order(order);
        }
        require(order.is_readable_under(current.ruleset), Refusal::Denied)?;
        let is_foretold = self.foretold()?.contains(&order.order.digest());
        let retired = self.lately_retired()?.into_iter().next().filter(|_| is_foretold);
        let earliest = retired.map_or(current.appointment, |(appointment, _)| appointment);
        let command = self.rules.verifier.proven_order(current.cluster, earliest, order);
        Ok(command.map_err(|_| Refusal::Denied)?.into_inner())
    }

    /// Notes that an order for a project was signed before this ring retired its signers.
    pub(crate) fn foretell(&mut self, request: &Request, proven_order: &ProvenOrder) -> Step {
        let (Command::SetOwner(SetOwner { project, expires, .. })
        | Command::SetCap(SetCap { project, expires, .. })) =
            self.verify_project_order(request.key.project, proven_order)?
        else {
            return Err(Refusal::Invalid.into());
        };
        require(project.id == request.key.project, Refusal::Invalid)?;
        // Otherwise anyone could crowd a new order out with old ones.
        require(self.time <= *expires, Refusal::Outdated)?;
        let (mut foretold, order) = (self.foretold()?, proven_order.order.digest());
        if !foretold.contains(&order) {
            foretold.insert(0, order);
            foretold.truncate(FORETOLD);
            self.state.set_note(Note::Foretold, &foretold)?;
        }
        Ok(())
    }

    fn foretold(&self) -> Step<Vec<Hash>> {
        Ok(self.state.note(Note::Foretold)?.unwrap_or_default())
    }

    /// Verifies a proven order, and returns its command.
    pub(crate) fn verify_proven_order<'a>(&self, proven_order: &'a ProvenOrder) -> Step<&'a Command> {
        let current = &*self.rules.committee;
        let command = self.rules.verifier.order_for(current, proven_order);
        let command = command.map_err(|_| Refusal::Denied)?.into_inner();
        // Rule O1. A ring takes an appointment only once the catalog has published it.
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

    /// Rule E6: ends the epoch under this order. Under the first rules, only a split's handover carried it.
    pub(crate) fn hand_over(&mut self, successors: Vec<Committee>, order: &ProvenOrder) -> Step {
        let is_carried = self.follows(Ruleset::V1);
        // Anyone can pad an order with signatures, and a handover that fits in no request could never be announced.
        require(!is_carried || order.fits_in_a_handover(), Refusal::Invalid)?;
        self.order = (is_carried || successors.len() > 1).then(|| Box::new(order.clone()));
        self.successors = successors;
        Ok(())
    }

    /// Rule E7. The ring may know of later epochs of the catalog than this step reaches, so it cannot tell a fork. A member
    /// asks only for a committee that it knows, and a decision must still pass through the one that the ring knows.
    pub(crate) fn move_anchor(&mut self, request: &Request, proven_order: &ProvenOrder) -> Step {
        self.member_who_signed(request)?;
        let current = &*self.rules.committee;
        self.rules.verifier.order_for(current, proven_order).map_err(|_| Refusal::Denied)?;
        let anchor = Some(proven_order.anchor_after(current).map_err(|_| Refusal::Outdated)?);
        self.hand_over(vec![Committee { anchor, ..current.successor(self.view) }], proven_order)
    }

    /// The time by which an order is judged, which never falls (rule H5). A decision bears only its policy's date.
    pub(crate) fn time_for(&self, proven_order: &ProvenOrder) -> Time {
        match proven_order.decision {
            Some(_) => self.time,
            None => self.timeline.latest_since(proven_order.order.planned, self.time),
        }
    }
}
