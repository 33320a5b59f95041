//! The only place where votes are counted. Each member has one vote for each phase and position.
//!
//! Signatures are checked only once 2f+1 votes agree, so the votes that arrive after a quorum cost no verification.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::{
    BatchSignature, Claim, Committee, Hash, Header, Height, Phase, QuorumCert, ServerId, VoteTarget,
};
use keel_proof::{Position, Verified, Verifier, View};
use keel_wire::consensus::Vote;

/// Votes are kept for this many heights below the final header, so that relayed votes can be compared with them.
const KEPT_HEIGHTS: u64 = 128;

/// One phase of voting at one position. The height comes first, so that old rounds can be dropped from the front of
/// a map.
type Round = (Height, View, Phase);

fn round(phase: Phase, position: Position) -> Round {
    (position.height, position.view, phase)
}

#[derive(Default)]
pub(super) struct Tally {
    slots: BTreeMap<Round, Slot>,
    /// Votes below this height are dropped.
    lowest_height: Height,
    /// The latest phase and position at which members voted for different headers.
    disputed: Option<(Phase, Position)>,
    /// Each member's highest vote in each phase, unverified. A member that restarts is shown its own, to detect a
    /// disk that was rolled back (rule R2).
    highest: BTreeMap<(ServerId, Phase), Vote>,
}

/// The votes of one round.
#[derive(Default)]
struct Slot {
    /// Each vote's sender, header and unverified signature, in order of arrival.
    votes: Vec<(ServerId, Hash, BatchSignature)>,
    /// Whether a quorum has been reported already.
    decided: bool,
}

impl Slot {
    fn agreeing(&self, header: Hash) -> impl Iterator<Item = &(ServerId, Hash, BatchSignature)> {
        self.votes.iter().filter(move |(_, of, _)| *of == header)
    }
}

impl Tally {
    /// Remembers the vote if it is the member's highest, whether or not the vote will be counted.
    pub fn note_highest(&mut self, from: ServerId, vote: &Vote) {
        let known = self.highest.get(&(from, vote.phase));
        if known.is_none_or(|known| known.vote_target.position < vote.vote_target.position) {
            self.highest.insert((from, vote.phase), vote.clone());
        }
    }

    pub fn highest_of(&self, server: ServerId) -> Vec<Vote> {
        let of_phase = |phase| self.highest.get(&(server, phase)).cloned();
        [Phase::Prepare, Phase::Commit].into_iter().filter_map(of_phase).collect()
    }

    /// Counts a vote, unless the member has already voted in this phase at this position.
    pub fn add(&mut self, from: ServerId, Vote { phase, vote_target, batch_signature }: Vote) {
        if vote_target.position.height < self.lowest_height {
            return;
        }
        let slot = self.slots.entry(round(phase, vote_target.position)).or_default();
        if slot.votes.iter().all(|(voter, ..)| *voter != from) {
            if slot.votes.iter().any(|(_, header, _)| *header != vote_target.header) {
                self.disputed = Some((phase, vote_target.position));
            }
            slot.votes.push((from, vote_target.header, batch_signature));
        }
    }

    /// This member's earlier vote at the same position, if that vote is for another header.
    pub fn contradiction(&self, voter: ServerId, vote: &Vote) -> Option<(Hash, BatchSignature)> {
        let votes = &self.slots.get(&round(vote.phase, vote.vote_target.position))?.votes;
        let (_, header, batch_signature) =
            votes.iter().find(|(by, header, _)| *by == voter && *header != vote.vote_target.header)?;
        Some((*header, batch_signature.clone()))
    }

    /// The votes at the latest position where they were not all for one header.
    pub fn take_disputed(&mut self) -> Option<Vec<(ServerId, Vote)>> {
        let (phase, position) = self.disputed.take()?;
        let vote = |header, batch_signature: &BatchSignature| Vote {
            phase,
            vote_target: VoteTarget { position, header },
            batch_signature: batch_signature.clone(),
        };
        Some(
            self.slots
                .get(&round(phase, position))?
                .votes
                .iter()
                .map(|(by, header, batch_signature)| (*by, vote(*header, batch_signature)))
                .collect(),
        )
    }

    /// The views and phases in which anyone has voted at this height.
    pub fn rounds_at(&self, height: Height) -> Vec<(View, Phase)> {
        let slots = self.slots.range((height, View(0), Phase::Prepare)..);
        slots.take_while(|((at, ..), _)| *at == height).map(|((_, view, phase), _)| (*view, *phase)).collect()
    }

    /// The votes that [`Self::quorum`] would verify now, if it would verify any.
    pub fn unverified_quorum(
        &self,
        size: usize,
        phase: Phase,
        vote_target: VoteTarget,
    ) -> Option<impl Iterator<Item = &(ServerId, Hash, BatchSignature)>> {
        let slot = self.slots.get(&round(phase, vote_target.position)).filter(|slot| !slot.decided)?;
        let agreeing = || slot.agreeing(vote_target.header);
        (agreeing().count() >= size).then(|| agreeing().take(size))
    }

    /// Returns a verified quorum certificate for `header`, the first time that 2f+1 valid votes agree on it.
    /// `vote_target` must name that header. A vote with a bad signature is dropped, and the remaining votes are
    /// tried again.
    pub fn quorum(
        &mut self,
        verifier: &Verifier,
        committee: &Committee,
        phase: Phase,
        vote_target: VoteTarget,
        header: &Header,
    ) -> Option<Verified<Arc<QuorumCert>>> {
        let view = vote_target.position.view;
        let slot = self.slots.get_mut(&(header.height, view, phase)).filter(|slot| !slot.decided)?;
        loop {
            let agreeing = || slot.agreeing(vote_target.header);
            if agreeing().count() < committee.quorum() {
                return None;
            }
            let mut votes: Vec<_> = agreeing()
                .take(committee.quorum())
                .map(|(by, _, batch_signature)| (*by, batch_signature.clone()))
                .collect();
            votes.sort_by_key(|(server, _)| *server);
            if let Ok(quorum) = verifier
                .own_quorum(committee, Arc::new(QuorumCert { phase, view, header: header.clone(), votes }))
            {
                slot.decided = true;
                return Some(quorum);
            }
            let statement = committee.statement(Claim::Vote(phase, vote_target));
            let forged = slot.votes.iter().position(|(by, header, batch_signature)| {
                let verified = committee
                    .member(*by)
                    .and_then(|member| verifier.batch_signature(&member.voting, &statement, batch_signature));
                *header == vote_target.header && verified.is_err()
            })?;
            slot.votes.remove(forged);
        }
    }

    /// The highest header that more than `faults` members have voted for in this view.
    pub fn highest_with_honest_vote(&self, view: View, faults: usize) -> Option<(Height, Hash)> {
        self.slots.iter().rev().filter(|((_, of, _), _)| *of == view).find_map(|((height, ..), slot)| {
            let seconded =
                |header: &&Hash| slot.votes.iter().filter(|(_, other, _)| other == *header).count() > faults;
            slot.votes.iter().map(|(_, header, _)| header).find(seconded).map(|header| (*height, *header))
        })
    }

    /// Drops the votes that are more than [`KEPT_HEIGHTS`] below this height.
    pub fn drop_long_before(&mut self, height: Height) {
        self.lowest_height = Height(height.0.saturating_sub(KEPT_HEIGHTS));
        while let Some(slot) = self.slots.first_entry().filter(|slot| slot.key().0 < self.lowest_height) {
            slot.remove();
        }
    }

    pub fn drop_views_below(&mut self, view: View) {
        self.slots.retain(|(_, of, _), _| *of >= view);
    }
}
