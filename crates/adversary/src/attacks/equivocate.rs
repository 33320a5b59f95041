//! Equivocation: showing the members of one ring two conflicting chains.
//!
//! The honest members are split into two sides. A leader builds a second valid chain beside its real
//! one, without half of the requests, and shows each side one chain. The colluders see both, and vote for
//! each, in both phases and at once, to the side that holds it. With f+1 of them, both are certified.
//!
//! Under an honest leader there is one chain, so the second side gets votes for a head that nobody made,
//! and view changes that hide the lock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Peer;
use keel_proof::state::State;
use keel_proof::{Ballot, Blob, Claim, Hash, Head, Phase, Position, RingId, ServerId, View};
use keel_rules::Rules;
use keel_wire::Message;
use keel_wire::ring::{Parcel, ToMember, ViewChange, Vote};

use super::{between_members, shield_accomplice};
use crate::insider::Insider;
use crate::scene::{Scene, Tactic};

#[derive(Default)]
pub(super) struct Equivocate {
    /// The tip of the second chain of each ring that we lead.
    forks: BTreeMap<RingId, Fork>,
    /// For each ring, the position of the last proposal that we voted for in front of the first side.
    backed: BTreeMap<RingId, Position>,
}

struct Fork {
    view: View,
    head: Head,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    First,
    Second,
}

impl Tactic for Equivocate {
    fn incoming(&mut self, scene: &mut Scene, from: Peer, message: Message) -> Option<Message> {
        // Given this evidence, the honest machine inside would convict the colluding leader, and help to depose that
        // leader.
        if let Some((_, ToMember::Hearsay(_) | ToMember::Evidence(_))) = between_members(&message) {
            return None;
        }
        if let Some((ring, ToMember::Propose { view, parcel })) = between_members(&message)
            && matches!(from, Peer::Server(leader) if scene.colludes(leader))
        {
            // The leader sends each real proposal, and then its twin.
            let ballot = parcel.block.head.ballot(*view);
            if self.backed.insert(ring, ballot.position) == Some(ballot.position) {
                back(scene, ring, ballot, Side::Second);
                return None;
            }
            back(scene, ring, ballot, Side::First);
        }
        Some(message)
    }

    fn outgoing(&mut self, scene: &mut Scene, to: Peer, message: Message) -> Option<Message> {
        let (Peer::Server(member), Some((ring, said))) = (to, between_members(&message)) else {
            return Some(message);
        };
        let on_second_side = side(scene, ring, Side::Second).contains(&member);
        let instead = match said {
            ToMember::Propose { view, parcel } => {
                return if self.propose_twice(scene, ring, *view, parcel) { None } else { Some(message) };
            }
            _ if !on_second_side => return shield_accomplice(scene, message),
            // These messages would show the second side the first chain.
            ToMember::Vote(_) | ToMember::Standing(_) | ToMember::Fetched { .. } | ToMember::Range { .. }
                if scene.led_by_accomplice(ring) && self.backed.contains_key(&ring) =>
            {
                return None;
            }
            ToMember::Vote(Vote { phase, ballot, .. }) => {
                let head = Hash::of("keel/adversary/twin", &ballot.head);
                vote(scene.insider, ring, *phase, Ballot { head, ..*ballot })
            }
            ToMember::ViewChange { signed, .. } => view_change_without_lock(scene.insider, ring, signed.view),
            _ => None,
        };
        let Some(instead) = instead else { return shield_accomplice(scene, message) };
        scene.tell_member(member, ring, instead);
        scene.swallow()
    }
}

impl Equivocate {
    /// Sends the real proposal and a conflicting twin, when the honest machine sends the first copy of the real
    /// proposal. Returns false if no twin can be made.
    fn propose_twice(&mut self, scene: &mut Scene, ring: RingId, view: View, real: &Parcel) -> bool {
        let ballot = real.block.head.ballot(view);
        if self.backed.get(&ring).is_some_and(|backed| *backed >= ballot.position) {
            return true;
        }
        let Some(twin) = self.extend_fork(scene.insider, ring, view, real) else { return false };
        self.backed.insert(ring, ballot.position);
        for (parcel, told) in [(real, Side::First), (&twin, Side::Second)] {
            let others = scene.accomplices(ring);
            for member in others.into_iter().chain(side(scene, ring, told)) {
                scene.tell_member(member, ring, ToMember::Propose { view, parcel: parcel.clone() });
            }
            back(scene, ring, parcel.block.head.ballot(view), told);
        }
        true
    }

    fn extend_fork(&mut self, insider: &Insider, ring: RingId, view: View, real: &Parcel) -> Option<Parcel> {
        let context = &insider.context;
        let rules = Rules {
            directory: Arc::clone(&context.directory),
            committee: Arc::clone(insider.committee(ring)?),
            verifier: context.verifier.clone(),
        };
        let head = &real.block.head;
        let continues = |fork: &Fork| fork.view == view && fork.head.height.next() == head.height;
        let fork = match self.forks.remove(&ring).filter(continues) {
            Some(fork) => fork,
            None => fork_below(insider, &rules, view, head)?,
        };
        // The fork may have taken in a handover that the real chain did not, and nothing extends that.
        if fork.head.handover.is_some() == (fork.head.epoch == rules.committee.epoch) {
            return None;
        }
        // A different time makes even an empty block differ from the real block.
        let mut draft = rules.draft(&fork.head, &fork.state, view, head.time + Duration::from_micros(1));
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
                contents.push(if outcome.is_applied() { content.clone() } else { Blob::default() });
            }
        }
        let (block, executed) = draft.finish().ok()?;
        self.forks.insert(ring, Fork { view, head: executed.head, state: executed.state });
        Some(Parcel { block: Arc::new(block), contents })
    }
}

/// Finds the state of this head's parent, by executing our own proposals on top of the last certified state.
fn fork_below(insider: &Insider, rules: &Rules, view: View, child: &Head) -> Option<Fork> {
    let snapshot = insider.snapshot(child.ring)?;
    let mut fork = Fork { view, head: snapshot.certificate.head.clone(), state: snapshot.state.clone() };
    while fork.head.hash() != child.parent {
        let parent = fork.head.hash();
        let block = insider.proposals(child.ring).filter(|block| block.head.parent == parent).last()?;
        let executed = rules.replay(&fork.head, &fork.state, block).ok()?;
        fork = Fork { view, head: executed.head, state: executed.state };
    }
    Some(fork)
}

fn side(scene: &Scene, ring: RingId, side: Side) -> Vec<ServerId> {
    scene.victims(ring).into_iter().skip(side as usize).step_by(2).collect()
}

fn back(scene: &mut Scene, ring: RingId, ballot: Ballot, told: Side) {
    for phase in [Phase::Prepare, Phase::Commit] {
        let Some(vote) = vote(scene.insider, ring, phase, ballot) else { return };
        for member in side(scene, ring, told) {
            scene.tell_member(member, ring, vote.clone());
        }
    }
    scene.acted();
}

fn vote(insider: &Insider, ring: RingId, phase: Phase, ballot: Ballot) -> Option<ToMember> {
    Some(ToMember::Vote(Vote { phase, ballot, seal: insider.seal(ring, Claim::Vote(phase, ballot))? }))
}

pub(super) fn view_change_without_lock(insider: &Insider, ring: RingId, view: View) -> Option<ToMember> {
    let seal = insider.seal(ring, Claim::ViewChange { view, lock: None })?;
    Some(ToMember::ViewChange { signed: ViewChange { view, lock: None, seal }, lock: None })
}
