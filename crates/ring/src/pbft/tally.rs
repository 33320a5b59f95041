//! The one place where votes are counted: one for each member, phase and position.
//!
//! Signatures are checked only once there are enough votes to matter, so the last f cost nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::{Ballot, Claim, Committee, Hash, Head, Height, Phase, Quorum, Seal, ServerId};
use keel_proof::{Position, Verified, Verifier, View};
use keel_wire::ring::Vote;

/// Votes are kept for this many heights below the final head, so that relayed votes can be compared with them.
const KEPT_HEIGHTS: u64 = 128;

type Round = (Height, View, Phase);

fn round(phase: Phase, position: Position) -> Round {
    (position.height, position.view, phase)
}

#[derive(Default)]
pub(super) struct Tally {
    slots: BTreeMap<Round, Slot>,
    /// Votes below this height are dropped.
    floor: Height,
    /// The latest phase and position at which members voted for different heads.
    disputed: Option<(Phase, Position)>,
    /// Each member's highest vote of each phase. A member that comes back with an old disk is shown its own (rule R2).
    highest: BTreeMap<(ServerId, Phase), Vote>,
}

#[derive(Default)]
struct Slot {
    /// In order of arrival.
    votes: Vec<(ServerId, Hash, Seal)>,
    /// Whether a quorum has been reported already.
    decided: bool,
}

impl Tally {
    /// Remembers the vote if it is the member's highest, whether or not the vote will be counted.
    pub fn witness(&mut self, from: ServerId, vote: &Vote) {
        let known = self.highest.get(&(from, vote.phase));
        if known.is_none_or(|known| known.ballot.position < vote.ballot.position) {
            self.highest.insert((from, vote.phase), vote.clone());
        }
    }

    pub fn highest_of(&self, server: ServerId) -> Vec<Vote> {
        let of_phase = |phase| self.highest.get(&(server, phase)).cloned();
        [Phase::Prepare, Phase::Commit].into_iter().filter_map(of_phase).collect()
    }

    /// Counts a vote, unless the member has already voted in this phase at this position.
    pub fn add(&mut self, from: ServerId, Vote { phase, ballot, seal }: Vote) {
        if ballot.position.height < self.floor {
            return;
        }
        let slot = self.slots.entry(round(phase, ballot.position)).or_default();
        if slot.votes.iter().all(|(voter, ..)| *voter != from) {
            if slot.votes.iter().any(|(_, head, _)| *head != ballot.head) {
                self.disputed = Some((phase, ballot.position));
            }
            slot.votes.push((from, ballot.head, seal));
        }
    }

    /// This member's earlier vote at the same position, if that vote is for another head.
    pub fn contradiction(&self, voter: ServerId, vote: &Vote) -> Option<(Hash, Seal)> {
        let votes = &self.slots.get(&round(vote.phase, vote.ballot.position))?.votes;
        let (_, head, seal) = votes.iter().find(|(by, head, _)| *by == voter && *head != vote.ballot.head)?;
        Some((*head, seal.clone()))
    }

    /// The votes at the latest position where they were not all for one head.
    pub fn take_disputed(&mut self) -> Option<Vec<(ServerId, Vote)>> {
        let (phase, position) = self.disputed.take()?;
        let vote = |head, seal: &Seal| Vote { phase, ballot: Ballot { position, head }, seal: seal.clone() };
        Some(
            self.slots
                .get(&round(phase, position))?
                .votes
                .iter()
                .map(|(by, head, seal)| (*by, vote(*head, seal)))
                .collect(),
        )
    }

    /// The views and phases in which anyone has voted at this height.
    pub fn rounds_at(&self, height: Height) -> Vec<(View, Phase)> {
        let slots = self.slots.range((height, View(0), Phase::Prepare)..);
        slots.take_while(|((at, ..), _)| *at == height).map(|((_, view, phase), _)| (*view, *phase)).collect()
    }

    /// Returns a verified quorum for `head`, whose hash is in `ballot`, the first time that there is one. A vote with a
    /// bad signature is dropped, and the remaining votes are tried again.
    pub fn quorum(
        &mut self,
        verifier: &Verifier,
        committee: &Committee,
        phase: Phase,
        ballot: Ballot,
        head: &Head,
    ) -> Option<Verified<Arc<Quorum>>> {
        let view = ballot.position.view;
        let slot = self.slots.get_mut(&(head.height, view, phase)).filter(|slot| !slot.decided)?;
        loop {
            let agreeing = || slot.votes.iter().filter(|(_, head, _)| *head == ballot.head);
            agreeing().nth(committee.quorum() - 1)?;
            let mut votes: Vec<_> =
                agreeing().take(committee.quorum()).map(|(by, _, seal)| (*by, seal.clone())).collect();
            votes.sort_by_key(|(server, _)| *server);
            if let Ok(quorum) =
                verifier.quorum(committee, Arc::new(Quorum { phase, view, head: head.clone(), votes }))
            {
                slot.decided = true;
                return Some(quorum);
            }
            let statement = committee.statement(Claim::Vote(phase, ballot));
            let forged = slot.votes.iter().position(|(by, head, seal)| {
                let verified =
                    committee.member(*by).and_then(|member| verifier.seal(&member.voting, &statement, seal));
                *head == ballot.head && verified.is_err()
            })?;
            slot.votes.remove(forged);
        }
    }

    /// The highest head of this view that more than `faults` members voted for, so that an honest member holds it.
    pub fn highest_seconded(&self, view: View, faults: usize) -> Option<(Height, Hash)> {
        self.slots.iter().rev().filter(|((_, of, _), _)| *of == view).find_map(|((height, ..), slot)| {
            let seconded =
                |head: &&Hash| slot.votes.iter().filter(|(_, other, _)| other == *head).count() > faults;
            slot.votes.iter().map(|(_, head, _)| head).find(seconded).map(|head| (*height, *head))
        })
    }

    pub fn drop_long_before(&mut self, height: Height) {
        self.floor = Height(height.0.saturating_sub(KEPT_HEIGHTS));
        while let Some(slot) = self.slots.first_entry().filter(|slot| slot.key().0 < self.floor) {
            slot.remove();
        }
    }

    pub fn drop_views_below(&mut self, view: View) {
        self.slots.retain(|(_, of, _), _| *of >= view);
    }
}
