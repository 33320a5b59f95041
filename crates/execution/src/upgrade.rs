//! Rule E5: how a ring goes on to a later [`Ruleset`].

use keel_proof::map::MissingNode;
use keel_proof::{Committee, Epoch, Refusal, Request, RingId, Ruleset};

use crate::execution::{Execution, Step, require};

impl Execution {
    /// Ends the epoch, so that the same members go on under later rules. Any member may ask. A quorum then votes for
    /// the handover, which shows that it knows those rules.
    pub(crate) fn raise_rules(&mut self, request: &Request, epoch: Epoch, ruleset: Ruleset) -> Step {
        let current = &*self.rules.committee;
        require(current.members.iter().any(|member| member.identity == request.author), Refusal::Denied)?;
        require(epoch == current.epoch && ruleset > current.ruleset, Refusal::Outdated)?;
        self.successors.push(Committee { ruleset, ..current.successor(self.view) });
        Ok(())
    }

    /// Converts the state, before the entries of the ring's first block under [`Ruleset::SECOND`]. A new ring's first
    /// block does so too, since every state at height 0 is that of the first rules. The work must be bounded.
    pub(crate) fn upgrade_to_second(&mut self) -> Result<(), MissingNode> {
        self.split_projects()?.into_iter().try_for_each(|project| self.forget_divisions(project))?;
        self.doubt_shares()?;
        if self.parent.updates > 0 && self.rules.committee.ring != RingId::CATALOG {
            self.queue_old_deletes(self.rules.committee.range.start.clone())?;
        }
        Ok(())
    }
}
