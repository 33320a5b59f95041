//! Splitting a ring. It gives its upper keys to a child ring with the same members, under a proven order.
//!
//! The split is a handover with two successors, which begin with the same state. So both halves carry on the ring's
//! height, outcomes and rights.

use keel_proof::balance::Policy;
use keel_proof::map::MissingNode;
use keel_proof::{Command, Key, KeyRange, ProvenOrder, Refusal, Request, RingId, Ruleset, Split};

use crate::execution::{Execution, Step, require};

/// How many map entries of the other half are dropped each second, which is a few milliseconds of work.
const SHED_STEPS: usize = 2048;

impl Execution {
    pub(crate) fn split(&mut self, request: &Request, proven_order: &ProvenOrder) -> Step {
        let current = &*self.rules.committee;
        require(current.members.iter().any(|member| member.identity == request.author), Refusal::Denied)?;
        let Command::Split(split) = self.verify_proven_order(proven_order)? else {
            return Err(Refusal::Invalid.into());
        };
        require(current.ring != RingId::CATALOG, Refusal::Invalid)?;
        require(split.applies_to(current, self.time_for(proven_order)), Refusal::Outdated)?;
        let at = match &split.at {
            Some(at) => at.clone(),
            None => self.choose_boundary(split, proven_order)?.ok_or(Refusal::Outdated)?,
        };
        self.hand_over(current.halves(&at, self.view).ok_or(Refusal::Invalid)?.into(), proven_order)?;
        if !at.path.is_empty() {
            if self.follows(Ruleset::SECOND) { self.halve_credit(&at)? } else { self.cut_shares(at)? }
        }
        Ok(())
    }

    /// Rule S6. Everyone can read a ring's range, so a boundary among a project's files needs leave to show it.
    fn choose_boundary(&self, split: &Split, proven_order: &ProvenOrder) -> Result<Option<Key>, MissingNode> {
        let range = &self.rules.committee.range;
        let Some(middle) = self.state.middle(range)? else { return Ok(None) };
        let policy = Policy::published_by(&proven_order.order.command);
        let may_show = policy.map_or(split.by_name, |policy| policy.limits.split_by_name)
            || self.ledger(middle.project)?.settings.split_by_name;
        if middle.path.is_empty() || may_show || !self.follows(Ruleset::SECOND) {
            return Ok(Some(middle));
        }
        self.state.middle_between_projects(range)
    }

    /// Drops some of the map entries that lie outside the ring's range since a split.
    pub(crate) fn shed(&mut self) -> Result<(), MissingNode> {
        let committee = &self.rules.committee;
        if committee.range == KeyRange::born_in(committee.ring.founded()) {
            return Ok(());
        }
        self.state.shed(&committee.range, SHED_STEPS, committee.ruleset)
    }
}
