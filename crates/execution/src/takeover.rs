//! Takeovers: the administrators give a project an owner, for example when its only owner has lost their key.
//!
//! The ring checks the administrators' signatures itself, so a forged catalog cannot hand a project over. It keeps
//! a note of each order for as long as the project lasts. The note shows the project's users what happened, and
//! prevents a replay.

use keel_proof::guard::Subject;
use keel_proof::{Command, ProvenOrder, Refusal, Request, Right, SetOwner, Takeover, Time};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// If the ring has applied this order before, this succeeds and changes nothing. The order is judged by `time`, and
    /// `applied` is when the project's first ring applied it.
    pub(crate) fn set_owner(
        &mut self,
        request: &Request,
        proven_order: &ProvenOrder,
        time: Time,
        applied: Time,
    ) -> Step {
        let Command::SetOwner(SetOwner { project, owner, expires, submitter }) =
            self.verify_project_order(request.key.project, proven_order)?
        else {
            return Err(Refusal::Invalid.into());
        };
        require(project.id == request.key.project && project.check().is_ok(), Refusal::Invalid)?;
        self.require_governed(project.id)?;
        let order = proven_order.order.digest();
        let takeovers = self.state.takeovers(project.id)?;
        if takeovers.iter().any(|earlier| earlier.order == order) {
            return Ok(());
        }
        require(time <= *expires, Refusal::Outdated)?;
        // An order whose run failed ends with the next takeover. The owners' own changes do not end it, or an owner
        // could defeat every order while it is being signed.
        require(
            takeovers.iter().all(|earlier| !proven_order.order.predates(earlier.time, time)),
            Refusal::Outdated,
        )?;
        require(request.author == *submitter, Refusal::Denied)?;
        self.change_rights(project.id, &[(*owner, Some(Right::Own))])?;
        self.note_decided(project.id, &Subject::Right(*owner))?;
        Ok(self.state.add_takeover(project.id, Takeover { order, owner: *owner, time: applied })?)
    }
}
