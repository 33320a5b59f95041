//! A leader proposes empty blocks that are stamped far ahead, and above them one with the true time.
//!
//! A vote for the last block would make the others final too. Rule H5 would then bar the true time, and so stop the
//! ring, or count the steps between the stamps towards the age of old versions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::Peer;
use keel_proof::limits::LEAP;
use keel_proof::{Header, Phase, RingId, View};
use keel_wire::Message;
use keel_wire::consensus::{FullBlock, ToMember};

use super::equivocate::{fork_below, rules_of, vote};
use super::messages::{between_members, drop_complaint_about_accomplice};
use crate::ctx::{Behaviour, Ctx};

const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// The shortest leap that leaves the true time free for the block on top.
const JUST_A_LEAP: Duration = LEAP.saturating_add(Duration::from_secs(10));

#[derive(Default)]
pub(super) struct HideStamps {
    /// For each ring, the view in which the members were sent such a chain. They get no other proposal in that view.
    sent_in: BTreeMap<RingId, View>,
}

impl Behaviour for HideStamps {
    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        let Some((ring, ToMember::Propose { view, full_block })) = between_members(&message) else {
            return drop_complaint_about_accomplice(ctx, message);
        };
        if self.sent_in.get(&ring) != Some(view) {
            let Some(chain) = chain_in_place_of(ctx, *view, &full_block.block.header) else {
                return Some(message);
            };
            self.sent_in.insert(ring, *view);
            propose(ctx, ring, *view, &chain);
        }
        ctx.drop_message()
    }
}

/// How far ahead each hidden block is stamped.
fn offsets(ctx: &mut Ctx) -> Vec<Duration> {
    match ctx.rng.below(3) {
        0 => vec![JUST_A_LEAP],
        // The last of these closes a gap in the timeline, which is a year wide.
        1 => [JUST_A_LEAP].into_iter().chain((0..31).map(|n| YEAR * (2 * n + 1))).collect(),
        // Steps that are no leaps. The true time can follow them only if the ring has paused.
        _ => (0..100).map(|n| YEAR + LEAP * n).collect(),
    }
}

/// Valid blocks that build on the parent of `real`. Only the last has the time of `real`.
fn chain_in_place_of(ctx: &mut Ctx, view: View, real: &Header) -> Option<Vec<FullBlock>> {
    let rules = rules_of(ctx.observer, real.ring).filter(|rules| rules.committee.epoch == real.epoch)?;
    let parent = fork_below(ctx.observer, &rules, view, real)?;
    let (mut header, mut state, mut chain) = (parent.header, parent.state, Vec::new());
    for offset in offsets(ctx).into_iter().chain([Duration::ZERO]) {
        let (block, executed) = rules.draft(&header, &state, view, real.time + offset).finish().ok()?;
        // A fall of the time ends the epoch, and nothing extends a handover.
        if executed.header.handover.is_some() && !offset.is_zero() {
            return None;
        }
        (header, state) = (executed.header, executed.state);
        chain.push(FullBlock { block: Arc::new(block), contents: Vec::new() });
    }
    Some(chain)
}

/// Sends each member the chain, and votes for its last block in both phases.
fn propose(ctx: &mut Ctx, ring: RingId, view: View, chain: &[FullBlock]) {
    let Some(top) = chain.last().map(|top| top.block.header.vote_target(view)) else { return };
    let votes = [Phase::Prepare, Phase::Commit].map(|phase| vote(ctx.observer, ring, phase, top));
    for member in ctx.victims(ring).into_iter().chain(ctx.accomplices(ring)) {
        let proposals = chain.iter().cloned().map(|full_block| ToMember::Propose { view, full_block });
        for message in proposals.chain(votes.iter().flatten().cloned()) {
            ctx.tell_member(member, ring, message);
        }
    }
}
