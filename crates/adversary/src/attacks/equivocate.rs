//! Equivocation: showing the members of one ring two conflicting chains.
//!
//! The honest members are split into two sides. A leader builds a second valid chain beside its real
//! one, without half of the requests, and shows each side one chain. The colluders see both, and vote for
//! each, in both phases and at once, to the side that holds it. With f+1 of them, both are certified.
//!
//! Under an honest leader there is one chain, so the second side gets votes for a header that nobody made,
//! and view changes that hide the lock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_execution::Rules;
use keel_machine::Peer;
use keel_proof::state::State;
use keel_proof::{Claim, Hash, Header, Phase, Position, RingId, ServerId, View, VoteTarget};
use keel_wire::Message;
use keel_wire::consensus::{FullBlock, ToMember, ViewChange, Vote};

use super::messages::{between_members, drop_complaint_about_accomplice};
use crate::ctx::{Behaviour, Ctx};
use crate::observer::Observer;

#[derive(Default)]
pub(super) struct Equivocate {
    /// The tip of the second chain of each ring that we lead.
    forks: BTreeMap<RingId, Fork>,
    /// For each ring, the position of the last proposal that we voted for in front of the first side.
    voted_for: BTreeMap<RingId, Position>,
}

pub(super) struct Fork {
    view: View,
    pub header: Header,
    pub state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    First,
    Second,
}

impl Behaviour for Equivocate {
    fn incoming(&mut self, ctx: &mut Ctx, from: Peer, message: Message) -> Option<Message> {
        // Given this evidence, the honest machine inside would convict the colluding leader, and help to depose that
        // leader.
        if let Some((_, ToMember::RelayedVotes(_) | ToMember::Evidence(_))) = between_members(&message) {
            return None;
        }
        if let Some((ring, ToMember::Propose { view, full_block })) = between_members(&message)
            && matches!(from, Peer::Server(leader) if ctx.colludes(leader))
        {
            // The leader sends each real proposal first, and then the conflicting one for the same position.
            let vote_target = full_block.block.header.vote_target(*view);
            if self.voted_for.insert(ring, vote_target.position) == Some(vote_target.position) {
                vote_in_both_phases(ctx, ring, vote_target, Side::Second);
                return None;
            }
            vote_in_both_phases(ctx, ring, vote_target, Side::First);
        }
        Some(message)
    }

    fn outgoing(&mut self, ctx: &mut Ctx, to: Peer, message: Message) -> Option<Message> {
        let (Peer::Server(member), Some((ring, said))) = (to, between_members(&message)) else {
            return Some(message);
        };
        let on_second_side = side(ctx, ring, Side::Second).contains(&member);
        let instead = match said {
            ToMember::Propose { view, full_block } => {
                return if self.propose_twice(ctx, ring, *view, full_block) { None } else { Some(message) };
            }
            _ if !on_second_side => return drop_complaint_about_accomplice(ctx, message),
            // These messages would show the second side the first chain.
            ToMember::Vote(_) | ToMember::SyncInfo(_) | ToMember::Fetched { .. } | ToMember::Range { .. }
                if ctx.led_by_accomplice(ring) && self.voted_for.contains_key(&ring) =>
            {
                return None;
            }
            ToMember::Vote(Vote { phase, vote_target, .. }) => {
                let header = Hash::of("keel/adversary/twin", &vote_target.header);
                vote(ctx.observer, ring, *phase, VoteTarget { header, ..*vote_target })
            }
            ToMember::ViewChange { signed, .. } => view_change_without_lock(ctx.observer, ring, signed.view),
            _ => None,
        };
        let Some(instead) = instead else { return drop_complaint_about_accomplice(ctx, message) };
        ctx.tell_member(member, ring, instead);
        ctx.drop_message()
    }
}

impl Equivocate {
    /// Sends the real proposal and a conflicting one, when the honest machine sends the first copy of the real
    /// proposal. Returns false if no conflicting block can be made.
    fn propose_twice(&mut self, ctx: &mut Ctx, ring: RingId, view: View, real: &FullBlock) -> bool {
        let vote_target = real.block.header.vote_target(view);
        if self.voted_for.get(&ring).is_some_and(|voted_for| *voted_for >= vote_target.position) {
            return true;
        }
        let Some(twin) = self.extend_fork(ctx.observer, ring, view, real) else { return false };
        self.voted_for.insert(ring, vote_target.position);
        for (full_block, told) in [(real, Side::First), (&twin, Side::Second)] {
            let others = ctx.accomplices(ring);
            for member in others.into_iter().chain(side(ctx, ring, told)) {
                ctx.tell_member(member, ring, ToMember::Propose { view, full_block: full_block.clone() });
            }
            vote_in_both_phases(ctx, ring, full_block.block.header.vote_target(view), told);
        }
        true
    }

    fn extend_fork(
        &mut self,
        observer: &Observer,
        ring: RingId,
        view: View,
        real: &FullBlock,
    ) -> Option<FullBlock> {
        let rules = rules_of(observer, ring)?;
        let header = &real.block.header;
        let continues = |fork: &Fork| fork.view == view && fork.header.height.next() == header.height;
        let fork = match self.forks.remove(&ring).filter(continues) {
            Some(fork) => fork,
            None => fork_below(observer, &rules, view, header)?,
        };
        // The fork may have taken in a handover that the real chain did not, and nothing extends that.
        if fork.header.handover.is_some() == (fork.header.epoch == rules.committee.epoch) {
            return None;
        }
        // A different time makes even an empty block differ from the real block.
        let mut draft = rules.draft(&fork.header, &fork.state, view, header.time + Duration::from_micros(1));
        let mut contents = Vec::new();
        for (entry, content) in real.block.batch.entries.iter().zip(&real.contents) {
            let request = &entry.signed.request;
            let holds_content =
                request.inline_content().is_none_or(|inline| inline.size == content.len() as u64);
            if request.id().0.0[0] % 2 == 0
                && holds_content
                && !draft.is_closed()
                && let Ok(outcome) = draft.push(entry.clone())
            {
                contents.push(if outcome.is_applied() { content.clone() } else { Default::default() });
            }
        }
        let (block, executed) = draft.finish().ok()?;
        self.forks.insert(ring, Fork { view, header: executed.header, state: executed.state });
        Some(FullBlock { block: Arc::new(block), contents })
    }
}

pub(super) fn rules_of(observer: &Observer, ring: RingId) -> Option<Rules> {
    Some(Rules {
        directory: Arc::clone(&observer.context.directory),
        committee: Arc::clone(observer.committee(ring)?),
        verifier: observer.context.verifier.clone(),
    })
}

/// Finds the state of this header's parent, by executing our own proposals on top of the last certified state.
pub(super) fn fork_below(observer: &Observer, rules: &Rules, view: View, child: &Header) -> Option<Fork> {
    let snapshot = observer.snapshot(child.ring)?;
    let mut fork = Fork { view, header: snapshot.certificate.header.clone(), state: snapshot.state.clone() };
    while fork.header.hash() != child.parent {
        let parent = fork.header.hash();
        let block = observer.proposals(child.ring).filter(|block| block.header.parent == parent).last()?;
        let executed = rules.replay(&fork.header, &fork.state, block).ok()?;
        fork = Fork { view, header: executed.header, state: executed.state };
    }
    Some(fork)
}

fn side(ctx: &Ctx, ring: RingId, side: Side) -> Vec<ServerId> {
    ctx.victims(ring).into_iter().skip(side as usize).step_by(2).collect()
}

/// Sends one side a prepare vote and a commit vote for this target.
fn vote_in_both_phases(ctx: &mut Ctx, ring: RingId, vote_target: VoteTarget, told: Side) {
    for phase in [Phase::Prepare, Phase::Commit] {
        let Some(vote) = vote(ctx.observer, ring, phase, vote_target) else { return };
        for member in side(ctx, ring, told) {
            ctx.tell_member(member, ring, vote.clone());
        }
    }
    ctx.acted();
}

pub(super) fn vote(
    observer: &Observer,
    ring: RingId,
    phase: Phase,
    vote_target: VoteTarget,
) -> Option<ToMember> {
    Some(ToMember::Vote(Vote {
        phase,
        vote_target,
        batch_signature: observer.sign(ring, Claim::Vote(phase, vote_target))?,
    }))
}

pub(super) fn view_change_without_lock(observer: &Observer, ring: RingId, view: View) -> Option<ToMember> {
    let batch_signature = observer.sign(ring, Claim::ViewChange { view, lock: None })?;
    Some(ToMember::ViewChange { signed: ViewChange { view, lock: None, batch_signature }, lock: None })
}
