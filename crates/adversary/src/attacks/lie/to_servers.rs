//! False proposals, votes, attestations, feeds and chunks.

use std::sync::Arc;

use keel_proof::{Block, Claim, Height, Position, RingId, View};
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};
use keel_wire::consensus::{FullBlock, ToConsensus, ToMember};
use keel_wire::reads::{ToMirror, ToReads};

use super::to_clients::{forge_carried, forge_certificate};
use crate::attacks::equivocate::view_change_without_lock;
use crate::ctx::Ctx;

pub(super) fn forge(ctx: &mut Ctx, message: &mut Message) {
    match message {
        Message::Consensus(ToConsensus::Member { ring, message, .. }) => to_member(ctx, *ring, message),
        Message::Consensus(ToConsensus::Heartbeat(rings, pulse)) => {
            // This echo makes the network seem slow, which earns a leader more time.
            pulse.yours = Some(0);
            if let Some(progress) = ctx.rng.pick(rings) {
                progress.certified = Height(progress.certified.0.saturating_add(1000));
                progress.view = View(progress.view.0.saturating_add(ctx.rng.below(2) as u64));
            }
        }
        Message::Reads(ToReads::Attested { ring, nonce, attestation, .. }) => {
            // An attestation that is too low might let a stale answer pass, and one that is too high might let no
            // answer pass.
            let height = Height(if ctx.rng.one_in(2) { 0 } else { u64::MAX });
            let position = attestation.position;
            attestation.position = Position { height, ..position };
            let claim = Claim::Fresh { nonce: *nonce, position: attestation.position };
            if let Some(batch_signature) = ctx.observer.sign(*ring, claim).filter(|_| !ctx.rng.one_in(4)) {
                attestation.batch_signature = batch_signature;
            }
        }
        Message::Reads(ToReads::Carried(_, vote)) => forge_carried(ctx, vote),
        Message::Consensus(ToConsensus::Carried { update: Some(update), .. }) => {
            ctx.rng.corrupt(&mut update.content)
        }
        Message::Reads(ToReads::Mirror { message, .. }) => to_mirror(ctx, message),
        Message::Chunks(ToChunks::Member {
            message: Transfer::Push { bytes, .. } | Transfer::Here(bytes),
            ..
        }) => {
            ctx.rng.corrupt(bytes);
        }
        _ => {}
    }
}

fn to_member(ctx: &mut Ctx, ring: RingId, message: &mut ToMember) {
    match message {
        ToMember::Propose { full_block, .. } => forge_full_block(ctx, full_block),
        ToMember::Fetched { full_blocks, .. } | ToMember::Range { full_blocks, .. } => {
            full_blocks.iter_mut().for_each(|full_block| forge_full_block(ctx, full_block))
        }
        ToMember::Vote(vote) if ctx.rng.one_in(2) => vote.batch_signature.signature.0[0] ^= 1,
        ToMember::Vote(vote) => vote.vote_target.header = ctx.rng.hash(),
        ToMember::Forward { update, .. } if ctx.rng.one_in(2) => ctx.rng.corrupt(&mut update.content),
        ToMember::Forward { update, .. } => update.entry.signed.request.key.path.push('~'),
        ToMember::ViewChange { signed, .. } => {
            if let Some(hidden) = view_change_without_lock(ctx.observer, ring, signed.view) {
                *message = hidden;
            }
        }
        ToMember::NewView(new_view) => new_view.base = None,
        ToMember::SyncInfo(sync_info) => match &mut sync_info.certificate {
            Some(certificate) if ctx.rng.one_in(2) => forge_certificate(ctx, certificate, None),
            _ => (sync_info.certificate, sync_info.lock) = (None, None),
        },
        _ => {}
    }
}

fn forge_full_block(ctx: &mut Ctx, full_block: &mut FullBlock) {
    match ctx.rng.pick(&mut full_block.contents) {
        Some(content) if ctx.rng.one_in(2) => ctx.rng.corrupt(content),
        _ => forge_block(ctx, &mut full_block.block),
    }
}

/// Moves an update to another file, or claims a result that the batch does not give.
fn forge_block(ctx: &mut Ctx, block: &mut Arc<Block>) {
    let block = Arc::make_mut(block);
    match ctx.rng.pick(&mut block.batch.entries) {
        Some(entry) if ctx.rng.one_in(2) => {
            entry.signed.request.key.path.push('~');
            if ctx.rng.one_in(2) {
                block.header.batch = block.batch.hash();
            }
        }
        _ => block.header.root = ctx.rng.hash(),
    }
}

fn to_mirror(ctx: &mut Ctx, message: &mut ToMirror) {
    match message {
        ToMirror::Push(push) => match (ctx.rng.pick(&mut push.blocks), ctx.rng.below(3)) {
            (Some(block), 0) => forge_block(ctx, block),
            (_, 1) => (push.blocks, push.more) = (Vec::new(), true),
            _ => forge_certificate(ctx, &mut push.tip.certificate, None),
        },
        ToMirror::Compared(tip) | ToMirror::Pinned(tip) => forge_certificate(ctx, &mut tip.certificate, None),
        ToMirror::Nodes { nodes, .. } => nodes.iter_mut().for_each(|(_, node)| ctx.rng.corrupt(node)),
        ToMirror::Fetched { nodes, .. } => nodes.iter_mut().for_each(|node| ctx.rng.corrupt(node)),
        ToMirror::Chunks(_, chunks) => {
            for (_, chunk) in chunks {
                match chunk {
                    Some(bytes) if ctx.rng.one_in(2) => ctx.rng.corrupt(bytes),
                    _ => *chunk = None,
                }
            }
        }
        _ => {}
    }
}
