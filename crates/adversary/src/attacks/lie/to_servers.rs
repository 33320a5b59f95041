//! False proposals, votes, attestations, feeds and chunks.

use std::sync::Arc;

use keel_proof::{Block, Claim, Height, Position, RingId, View};
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};
use keel_wire::consensus::{FullBlock, ToConsensus, ToMember};
use keel_wire::reads::{ToMirror, ToReads};

use super::to_clients::forge_certificate;
use crate::attacks::equivocate::view_change_without_lock;
use crate::scene::Scene;

pub(super) fn forge(scene: &mut Scene, message: &mut Message) {
    match message {
        Message::Consensus(ToConsensus::Member { ring, message, .. }) => to_member(scene, *ring, message),
        Message::Consensus(ToConsensus::Heartbeat(rings, echo)) => {
            // This echo makes the network seem slow, which earns a leader more time.
            echo.yours = Some(0);
            if let Some(progress) = scene.rng.pick(rings) {
                progress.certified = Height(progress.certified.0.saturating_add(1000));
                progress.view = View(progress.view.0.saturating_add(scene.rng.below(2) as u64));
            }
        }
        Message::Reads(ToReads::Attested { ring, nonce, attestation, .. }) => {
            // An attestation that is too low might let a stale answer pass, and one that is too high might let no
            // answer pass.
            let height = Height(if scene.rng.one_in(2) { 0 } else { u64::MAX });
            let position = attestation.position;
            attestation.position = Position { height, ..position };
            let claim = Claim::Fresh { nonce: *nonce, position: attestation.position };
            if let Some(batch_signature) =
                scene.insider.batch_signature(*ring, claim).filter(|_| !scene.rng.one_in(4))
            {
                attestation.batch_signature = batch_signature;
            }
        }
        Message::Reads(ToReads::Mirror { message, .. }) => to_mirror(scene, message),
        Message::Chunks(ToChunks::Member {
            message: Transfer::Push { bytes, .. } | Transfer::Here(bytes),
            ..
        }) => {
            scene.rng.spoil(bytes);
        }
        _ => {}
    }
}

fn to_member(scene: &mut Scene, ring: RingId, message: &mut ToMember) {
    match message {
        ToMember::Propose { full_block, .. } => forge_full_block(scene, full_block),
        ToMember::Fetched { full_blocks, .. } | ToMember::Range { full_blocks, .. } => {
            full_blocks.iter_mut().for_each(|full_block| forge_full_block(scene, full_block))
        }
        ToMember::Vote(vote) if scene.rng.one_in(2) => vote.batch_signature.signature.0[0] ^= 1,
        ToMember::Vote(vote) => vote.vote_target.header = scene.rng.hash(),
        ToMember::Forward { update, .. } if scene.rng.one_in(2) => scene.rng.spoil(&mut update.content),
        ToMember::Forward { update, .. } => update.entry.signed.request.key.path.push('~'),
        ToMember::ViewChange { signed, .. } => {
            if let Some(hidden) = view_change_without_lock(scene.insider, ring, signed.view) {
                *message = hidden;
            }
        }
        ToMember::NewView(new_view) => new_view.base = None,
        ToMember::SyncInfo(sync_info) => match &mut sync_info.certificate {
            Some(certificate) if scene.rng.one_in(2) => forge_certificate(scene, certificate, None),
            _ => (sync_info.certificate, sync_info.lock) = (None, None),
        },
        _ => {}
    }
}

fn forge_full_block(scene: &mut Scene, full_block: &mut FullBlock) {
    match scene.rng.pick(&mut full_block.contents) {
        Some(content) if scene.rng.one_in(2) => scene.rng.spoil(content),
        _ => forge_block(scene, &mut full_block.block),
    }
}

/// Moves an update to another file, or claims a result that the batch does not give.
fn forge_block(scene: &mut Scene, block: &mut Arc<Block>) {
    let block = Arc::make_mut(block);
    match scene.rng.pick(&mut block.batch.entries) {
        Some(entry) if scene.rng.one_in(2) => {
            entry.signed.request.key.path.push('~');
            if scene.rng.one_in(2) {
                block.header.batch = block.batch.hash();
            }
        }
        _ => block.header.root = scene.rng.hash(),
    }
}

fn to_mirror(scene: &mut Scene, message: &mut ToMirror) {
    match message {
        ToMirror::Push(push) => match (scene.rng.pick(&mut push.blocks), scene.rng.below(3)) {
            (Some(block), 0) => forge_block(scene, block),
            (_, 1) => (push.blocks, push.more) = (Vec::new(), true),
            _ => forge_certificate(scene, &mut push.tip.certificate, None),
        },
        ToMirror::Compared(tip) | ToMirror::Pinned(tip) => {
            forge_certificate(scene, &mut tip.certificate, None)
        }
        ToMirror::Nodes { nodes, .. } => nodes.iter_mut().for_each(|(_, node)| scene.rng.spoil(node)),
        ToMirror::Chunks(_, chunks) => {
            for (_, chunk) in chunks {
                match chunk {
                    Some(bytes) if scene.rng.one_in(2) => scene.rng.spoil(bytes),
                    _ => *chunk = None,
                }
            }
        }
        _ => {}
    }
}
