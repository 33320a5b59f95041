//! A server that has copied a ring's data takes a member's seat, under the administrators' mandate.
//!
//! The joiner itself signs the request, so the handover cannot be proposed before it is ready.

use keel_proof::{Command, Epoch, Mandate, Member, PublicKey, Refusal, Request, View};

use crate::execution::{Execution, Step, require};

impl Execution {
    pub(crate) fn join(
        &mut self,
        request: &Request,
        mandate: &Mandate,
        epoch: Epoch,
        voting: PublicKey,
    ) -> Step {
        let current = &*self.rules.committee;
        let command = self.rules.verifier.mandate(current.cluster, mandate).map_err(|_| Refusal::Denied)?;
        let Command::Seat(seating) = *command else { return Err(Refusal::Invalid.into()) };
        require(seating.ring == current.ring && seating.identity == request.author, Refusal::Denied)?;
        require(epoch == current.epoch && self.time <= seating.expires, Refusal::Outdated)?;
        require(current.member(seating.leaver).is_ok(), Refusal::Outdated)?;

        let mut next = current.successor(self.view);
        next.members.retain(|member| member.server != seating.leaver);
        let joiner =
            Member { server: seating.joiner, site: seating.site, identity: seating.identity, voting };
        next.members.insert(usize::from(seating.place).min(next.members.len()), joiner);
        require(next.check_shape().is_ok(), Refusal::Invalid)?;

        // Whoever leads now goes on leading, if it stays.
        let leader = current.leader(self.view);
        let mut views = (0..next.members.len() as u64).map(|ahead| View(self.view.0.saturating_add(ahead)));
        next.first_view = views.find(|view| next.leader(*view) == leader).unwrap_or(self.view);
        self.successors.push(next);
        Ok(())
    }
}
