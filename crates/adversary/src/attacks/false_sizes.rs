//! A leader has one last block prepared, whose refused saves each claim one byte and name a large chunk. It keeps that
//! block from f members, which must then fetch it, and says nothing more in its view.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_machine::Peer;
use keel_proof::content::Content;
use keel_proof::limits::{BATCH_ENTRIES, REQUEST_LIFETIME};
use keel_proof::{Condition, Entry, Epoch, Header, Key, Op, Phase, Request, RingId, View};
use keel_wire::consensus::{FullBlock, ToMember};
use keel_wire::{FRAME_BYTES, Message};

use super::equivocate::{fork_below, rules_of, vote};
use super::messages::{between_members, drop_complaint_about_accomplice};
use crate::ctx::{Behaviour, Ctx};
use crate::observer::Observer;

/// How many of the disk's chunks are searched for a large one.
const SEARCHED: usize = 4096;

#[derive(Default)]
pub(super) struct FalseSizes {
    /// For each ring, the last view in which we sent such a block.
    sent_in: BTreeMap<RingId, (Epoch, View)>,
    /// The rings in which we have proposed nothing since.
    silent_in: Vec<RingId>,
}

impl Behaviour for FalseSizes {
    fn outgoing(&mut self, ctx: &mut Ctx, _: Peer, message: Message) -> Option<Message> {
        let Some((ring, said)) = between_members(&message) else { return Some(message) };
        self.silent_in.retain(|ring| ctx.observer.leads(*ring));
        if let ToMember::Propose { view, full_block } = said
            && let real = &full_block.block.header
            && self.sent_in.get(&ring) != Some(&(real.epoch, *view))
            && let Some(full_block) = block_beside(ctx.observer, *view, real)
            && let Some(vote) =
                vote(ctx.observer, ring, Phase::Prepare, full_block.block.header.vote_target(*view))
        {
            self.sent_in.insert(ring, (real.epoch, *view));
            self.silent_in.push(ring);
            let faults = ctx.observer.committee(ring).map_or(0, |committee| committee.faults());
            for member in ctx.victims(ring).into_iter().rev().skip(faults).chain(ctx.accomplices(ring)) {
                ctx.tell_member(
                    member,
                    ring,
                    ToMember::Propose { view: *view, full_block: full_block.clone() },
                );
                ctx.tell_member(member, ring, vote.clone());
            }
        }
        if self.silent_in.contains(&ring) {
            ctx.drop_message()
        } else {
            drop_complaint_about_accomplice(ctx, message)
        }
    }
}

/// A valid block in the place of `real`, whose named chunks add up to more than a frame.
fn block_beside(observer: &Observer, view: View, real: &Header) -> Option<FullBlock> {
    let context = &observer.context;
    let chunks = context.disk.kept_after(None, SEARCHED).into_iter();
    let (chunk, kept) =
        chunks.filter(|(chunk, _)| real.range.meets(chunk.project)).max_by_key(|(_, kept)| kept.size)?;
    let saves =
        Some(FRAME_BYTES as u64 / kept.size.max(1) + 1).filter(|saves| *saves <= BATCH_ENTRIES as u64)?;
    let key = real.range.start.clone().max(Key::new(chunk.project, "~"));
    let rules = rules_of(observer, real.ring).filter(|rules| rules.committee.epoch == real.epoch)?;
    let parent = fork_below(observer, &rules, view, real)?;
    let mut draft = rules.draft(&parent.header, &parent.state, view, real.time);
    for nonce in 0..saves {
        let content = Content { size: 1, root: chunk.hash, depth: 0 };
        let op = Op::Save { condition: Condition::Always, content, metadata: Default::default() };
        let (author, expires) = (context.identity.public(), real.time + REQUEST_LIFETIME / 2);
        let request = Request { cluster: real.cluster, author, expires, nonce, key: key.clone(), op };
        draft.push(Entry { signed: request.sign(&context.identity), receipts: Vec::new() }).ok()?;
    }
    let block = Arc::new(draft.finish().ok()?.0);
    Some(FullBlock { block, contents: vec![Default::default(); saves as usize] })
}
