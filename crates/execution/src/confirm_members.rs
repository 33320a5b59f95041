//! Rule W24. A recovery that may have lost saves may have lost an `unshare`, a change of key or a snapshot too, and no server
//! can tell. So it leaves the ring's projects *unconfirmed*, until a person has looked at their members.

use keel_proof::map::MissingNode;
use keel_proof::propagation::ProjectChange;
use keel_proof::snapshot::era_at;
use keel_proof::state::{Confirmed, Loss};
use keel_proof::{Command, Era, ProjectId, ProvenOrder, Refusal, Request, RingId, Time};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// In a provisional ring's first block. A project's later rings are told too, since they may have a right that its first
    /// has lost.
    pub(crate) fn doubt_members(&mut self) -> Result<(), MissingNode> {
        let committee = self.rules.committee.clone();
        if committee.ring == RingId::CATALOG {
            return Ok(());
        }
        self.state.set_loss(Loss { era: committee.era, time: self.time, are_plain_confirmed: false })?;
        for project in self.split_projects()? {
            if committee.range.continued_project() != Some(project) {
                self.append_to_log(project, ProjectChange::DOUBTS_MEMBERS.to_vec().into())?;
            }
        }
        Ok(())
    }

    pub(crate) fn require_confirmed(&self, project: ProjectId) -> Step {
        require(self.state.is_confirmed(project)?, Refusal::Unconfirmed)
    }

    /// Confirms a project that is being founded, unless it was claimed so early that the recovery may have lost it whole.
    pub(crate) fn confirm_if_new(&mut self, project: ProjectId, claimed: Time) -> Step {
        if let Some(loss) = self.state.loss()?
            && loss.time < claimed
        {
            self.state.set_confirmed(project, Confirmed::In(loss.era))?;
        }
        Ok(())
    }

    /// As a project closes, a confirmation that covers it becomes its own.
    pub(crate) fn keep_confirmation(&mut self, project: ProjectId) -> Step {
        if let Some(loss) = self.state.loss()?
            && self.state.is_confirmed(project)?
        {
            self.state.set_confirmed(project, Confirmed::In(loss.era))?;
        }
        Ok(())
    }

    /// Nobody could correct a project's members while it was closed. So one that is restored after the ring has reopened
    /// needs a confirmation of its own.
    pub(crate) fn doubt_restored_members(&mut self, project: ProjectId) -> Step {
        let Some(loss) = self.state.loss()? else { return Ok(()) };
        if project.is_private() || self.rules.committee.is_provisional {
            return Ok(());
        }
        match self.state.confirmed(project)? {
            Some(Confirmed::In(era)) if era >= loss.era => Ok(()),
            _ => Ok(self.state.set_confirmed(project, Confirmed::Awaited)?),
        }
    }

    /// The first ring's side of an owner's confirmation.
    pub(crate) fn confirm_members(&mut self, request: &Request, eras: &[(String, Era)]) -> Step {
        self.authorize_decision(request)?;
        self.require_no_void_grants()?;
        require(era_at(eras, "") == Some(self.rules.committee.era), Refusal::Outdated)?;
        self.record_members_confirmed(request.key.project, eras)
    }

    /// What every ring of the project does. One that has lost saves since the era that the owner saw stays unconfirmed.
    pub(crate) fn record_members_confirmed(&mut self, project: ProjectId, eras: &[(String, Era)]) -> Step {
        let committee = &self.rules.committee;
        let seen = era_at(eras, &committee.range.first_key(project).path);
        let seen = seen.filter(|era| *era <= committee.era).ok_or(Refusal::Outdated)?;
        self.state.set_confirmed(project, Confirmed::In(seen))?;
        self.has_changed_project = true;
        Ok(())
    }

    /// The administrators confirm the ring's plain projects. They cannot see where a split one's rings differ, so it is left
    /// to its owners.
    pub(crate) fn confirm_plain_projects(&mut self, order: &ProvenOrder) -> Step {
        let Command::ConfirmPlainProjects { ring, era } = *self.verify_proven_order(order)? else {
            return Err(Refusal::Invalid.into());
        };
        require((ring, era) == (self.rules.committee.ring, self.rules.committee.era), Refusal::Outdated)?;
        require(!order.order.has_expired(self.time_for(order)), Refusal::Outdated)?;
        self.require_no_void_grants()?;
        let Some(loss) = self.state.loss()? else { return Ok(()) };
        for project in self.split_projects()? {
            if !self.state.is_confirmed(project)? {
                self.state.set_confirmed(project, Confirmed::Awaited)?;
            }
        }
        Ok(self.state.set_loss(Loss { are_plain_confirmed: true, ..loss })?)
    }
}
