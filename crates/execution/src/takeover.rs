//! Takeovers: the administrators give a project an owner, for example when its only owner has lost their key.
//!
//! The ring checks the administrators' signatures itself, so a forged catalog cannot hand a project over. It keeps
//! a note of each order for as long as the project lasts. The note shows the project's users what happened, and
//! prevents a replay.

use keel_proof::{Command, ProvenOrder, Refusal, Request, Right, SetOwner, Takeover};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// If the ring has applied this order before, this succeeds and changes nothing.
    pub(crate) fn set_owner(&mut self, request: &Request, proven_order: &ProvenOrder) -> Step {
        let committee = &self.rules.committee;
        let command =
            self.rules.verifier.proven_order(committee.cluster, committee.appointment, proven_order);
        let Command::SetOwner(SetOwner { project, owner, expires }) =
            command.map_err(|_| Refusal::Denied)?.into_inner()
        else {
            return Err(Refusal::Invalid.into());
        };
        require(project.id == request.key.project && project.check().is_ok(), Refusal::Invalid)?;
        require(self.owners(project.id)? > 0, Refusal::NoProject)?;
        let order = proven_order.order.digest();
        if self.state.takeovers(project.id)?.iter().any(|earlier| earlier.order == order) {
            return Ok(());
        }
        require(self.time <= *expires, Refusal::Outdated)?;
        self.change_rights(project.id, &[(*owner, Some(Right::Own))])?;
        Ok(self.state.add_takeover(project.id, Takeover { order, owner: *owner, time: self.time })?)
    }
}
