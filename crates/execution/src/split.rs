//! Splitting a ring. It gives its upper keys to a child ring with the same members, under a proven order.
//!
//! The split is a handover with two successors, which begin with the same state. So both halves carry on the ring's
//! height, outcomes and rights.

use std::collections::BTreeSet;

use keel_proof::balance::Reason;
use keel_proof::map::MissingNode;
use keel_proof::state::{Note, State};
use keel_proof::{
    Command, Header, Key, KeyRange, ProjectId, ProvenOrder, Refusal, Request, RingId, Ruleset, Split, View,
};

use crate::Rules;
use crate::execution::{Execution, Step, require};

/// How many map entries of the other half are dropped at a time, which is a few milliseconds of work.
const SHED_STEPS: usize = 2048;

/// A ring remembers where one in so many of its updates fell, for the latest so many of those.
const SAMPLED_ONE_IN: u64 = 32;
const SAMPLES: usize = 96;

/// A split that would leave one half with less than one in so many of the updates relieves nobody.
const LEAST_SHARE_ONE_IN: usize = 6;

impl Rules {
    /// Rule S6: whether an honest member may ask for this split, after `parent`. Ruleset 3 would obey some that cut a
    /// project with no leave, so those wait for the next.
    pub fn may_ask_to_split(
        &self,
        parent: &Header,
        state: &State,
        split: &Split,
        order: &ProvenOrder,
    ) -> bool {
        if self.committee.ruleset != Ruleset::V3 || split.at.is_some() {
            return true;
        }
        let execution = Execution::resume(self, parent, state.change(), View(0), parent.time);
        execution.is_ok_and(|it| it.may_cut_without_leave(split, order) == Ok(false))
    }
}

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
            if self.follows(Ruleset::V3) {
                let mut ledger = self.ledger(at.project)?;
                ledger.begin_shedding();
                self.ledgers.insert(at.project, ledger);
            }
            if self.follows(Ruleset::V1) { self.halve_credit(&at)? } else { self.cut_shares(at)? }
        }
        Ok(())
    }

    /// Rule S8. Of a path, this keeps only the first character.
    pub(crate) fn sample_update(&mut self, number: u64, key: &Key) -> Result<(), MissingNode> {
        if !number.is_multiple_of(SAMPLED_ONE_IN) || !self.follows(Ruleset::V3) {
            return Ok(());
        }
        let mut samples: Vec<Key> = self.state.note(Note::Updates)?.unwrap_or_default();
        samples.truncate(SAMPLES - 1);
        samples.insert(0, initial_of(key));
        self.state.set_note(Note::Updates, &samples)
    }

    /// Rule S6: whether the policy or the project's owners let the ring cut this project.
    fn may_cut(&self, project: ProjectId, split: &Split, order: &ProvenOrder) -> Result<bool, MissingNode> {
        Ok(order.order.policy().map_or(split.by_name, |policy| policy.limits.split_by_name)
            || self.ledger(project)?.settings.split_by_name)
    }

    /// Where this ring's latest updates fell, if it is to split because it is busy.
    fn busy_keys(&self, split: &Split, proven_order: &ProvenOrder) -> Result<Vec<Key>, MissingNode> {
        if !self.follows(Ruleset::V3) || proven_order.reason(split.ring) != Some(Reason::TooBusy) {
            return Ok(Vec::new());
        }
        let range = &self.rules.committee.range;
        let mut samples: Vec<Key> = self.state.note(Note::Updates)?.unwrap_or_default();
        samples.retain(|key| range.contains(key) || *key == initial_of(&range.start));
        samples.sort();
        Ok(samples)
    }

    /// The projects among these keys that may not be cut.
    fn kept_whole(
        &self,
        keys: &[Key],
        split: &Split,
        proven_order: &ProvenOrder,
    ) -> Result<BTreeSet<ProjectId>, MissingNode> {
        let mut whole = BTreeSet::new();
        for project in BTreeSet::from_iter(keys.iter().map(|key| key.project)) {
            if !self.may_cut(project, split, proven_order)? {
                whole.insert(project);
            }
        }
        Ok(whole)
    }

    /// Rule S6. Ruleset 3 also cuts a project with no leave, between the first characters of two names.
    fn choose_boundary(&self, split: &Split, proven_order: &ProvenOrder) -> Result<Option<Key>, MissingNode> {
        let range = &self.rules.committee.range;
        let samples = self.busy_keys(split, proven_order)?;
        let whole = match self.follows(Ruleset::V4) {
            true => self.kept_whole(&samples, split, proven_order)?,
            false => BTreeSet::new(),
        };
        if let Some(boundary) = middle_of(samples, &whole) {
            return Ok(Some(boundary));
        }
        let Some(middle) = self.state.middle(range)? else { return Ok(None) };
        let may_show = self.may_cut(middle.project, split, proven_order)?;
        if middle.path.is_empty() || may_show || !self.follows(Ruleset::V1) {
            return Ok(Some(middle));
        }
        let between_projects = self.state.middle_between_projects(range)?;
        let cuts_without_leave = self.follows(Ruleset::V3) && !self.follows(Ruleset::V4);
        if between_projects.is_some()
            || !cuts_without_leave
            || proven_order.reason(split.ring) != Some(Reason::TooLarge)
        {
            return Ok(between_projects);
        }
        let lower = self.state.middle(&KeyRange { start: range.start.clone(), end: middle.clone() })?;
        let upper = self.state.middle(&KeyRange { start: middle.clone(), end: range.end.clone() })?;
        Ok(middle_of(lower.iter().chain([&middle]).chain(&upper).map(initial_of).collect(), &whole))
    }

    fn may_cut_without_leave(&self, split: &Split, proven_order: &ProvenOrder) -> Result<bool, MissingNode> {
        // The samples change before the request is executed, so any cut between two of them may be the one.
        let samples = self.busy_keys(split, proven_order)?;
        let whole = self.kept_whole(&samples, split, proven_order)?;
        let mut pairs = samples.iter().zip(samples.iter().skip(1));
        if pairs.any(|(below, above)| {
            below != above && below.project == above.project && whole.contains(&below.project)
        }) {
            return Ok(true);
        }
        match self.choose_boundary(split, proven_order)? {
            Some(at) if !at.path.is_empty() => Ok(!self.may_cut(at.project, split, proven_order)?),
            _ => Ok(false),
        }
    }

    /// Drops some of the map entries that lie outside the ring's range since a split. Returns whether there may be more.
    pub(crate) fn shed(&mut self) -> Result<bool, MissingNode> {
        let committee = &self.rules.committee;
        if committee.range == KeyRange::born_in(committee.ring.founded()) {
            return Ok(false);
        }
        // This block may be another split, whose halves have yet to begin.
        if self.follows(Ruleset::V3) && self.successors.len() > 1 {
            return Ok(true);
        }
        self.state.shed(&committee.range, SHED_STEPS, committee.ruleset)
    }
}

fn initial_of(key: &Key) -> Key {
    Key::new(key.project, String::from_iter(key.path.chars().take(1)))
}

/// The boundary that divides these [initials](initial_of) most evenly. One between two projects is preferred, if it gives
/// each half a third. None cuts a project of `whole`.
fn middle_of(mut samples: Vec<Key>, whole: &BTreeSet<ProjectId>) -> Option<Key> {
    samples.sort();
    let count = samples.len();
    let smaller_half = |at: usize| at.min(count - at);
    let cuts = (1..count).zip(samples.iter().zip(samples.iter().skip(1)));
    let cuts =
        cuts.filter(|(at, (below, above))| below != above && smaller_half(*at) * LEAST_SHARE_ONE_IN >= count);
    let cuts =
        cuts.filter(|(_, (below, above))| below.project != above.project || !whole.contains(&above.project));
    let (_, (below, above)) = cuts.max_by_key(|(at, (below, above))| {
        (below.project != above.project && smaller_half(*at) * 3 >= count, smaller_half(*at))
    })?;
    if below.project != above.project {
        return Some(Key::new(above.project, ""));
    }
    Some(Key::new(above.project, roundest(below.path.chars().next()?, above.path.chars().next()?)))
}

/// The character after `below`, and up to `above`, whose number ends in the most zero bits. So it shows as little of either
/// as it can.
fn roundest(below: char, above: char) -> char {
    let differing_bit = (u32::from(below) ^ u32::from(above)).ilog2();
    let round = char::from_u32(u32::from(above) >> differing_bit << differing_bit);
    // A boundary is shown to people, and must be a name that a file could have.
    round.filter(|it| it.is_alphanumeric()).unwrap_or(above)
}
