//! Rules E5 and E11: how a ring goes on to a later [`Ruleset`].

use keel_proof::map::MissingNode;
use keel_proof::state::Note;
use keel_proof::{Command, Committee, Epoch, Invalid, Op, ProvenOrder, Refusal, Request, RingId, Ruleset};

use crate::Rules;
use crate::execution::{Execution, Step, require};

impl Rules {
    /// A member votes for no handover to a level that it does not know, so f+1 honest members can go on.
    pub(crate) fn check_level(&self, op: &Op) -> Result<(), Invalid> {
        if let Op::RaiseLevel(order) = op
            && let Command::RaiseLevel(level) = *order.command()
            && level > self.verifier.level()
        {
            return Err(Invalid::Ruleset(level));
        }
        Ok(())
    }
}

impl Execution {
    /// Ends the epoch, so that the same members go on at the next level. Only the catalog asks whether the order has expired.
    /// Another ring asks whether the catalog has obeyed, so an order that was given up raises none.
    pub(crate) fn raise_level(&mut self, order: &ProvenOrder) -> Step {
        let Command::RaiseLevel(level) = *self.verify_proven_order(order)? else {
            return Err(Refusal::Invalid.into());
        };
        let current = &*self.rules.committee;
        let is_due = if current.ring == RingId::CATALOG {
            !order.order.has_expired(self.time_for(order))
        } else {
            self.state.note::<Committee>(Note::Catalog)?.is_some_and(|catalog| catalog.ruleset >= level)
        };
        require(is_due && level == current.ruleset.next(), Refusal::Outdated)?;
        self.hand_over(vec![Committee { ruleset: level, ..current.successor(self.view) }], order)
    }

    /// Brings a ring from the rules of a release that had no levels to the first level. Any member may ask.
    pub(crate) fn raise_rules(&mut self, request: &Request, epoch: Epoch, ruleset: Ruleset) -> Step {
        let current = &*self.rules.committee;
        require(current.members.iter().any(|member| member.identity == request.author), Refusal::Denied)?;
        require(epoch == current.epoch && ruleset > current.ruleset, Refusal::Outdated)?;
        self.successors.push(Committee { ruleset, ..current.successor(self.view) });
        Ok(())
    }

    /// Converts the state, before the entries of the ring's first block under [`Ruleset::V1`]. A new ring's first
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
