//! False proposals, votes, attestations, feeds and chunks.

use std::sync::Arc;

use keel_proof::{Block, Claim, Height, Position, RingId, View};
use keel_wire::Message;
use keel_wire::depot::{ToDepot, Transfer};
use keel_wire::ring::{Parcel, ToMember, ToRing};
use keel_wire::tree::{ToHolder, ToTree};

use super::to_clients::forge_certificate;
use crate::attacks::equivocate::view_change_without_lock;
use crate::scene::Scene;

pub(super) fn forge(scene: &mut Scene, message: &mut Message) {
    match message {
        Message::Ring(ToRing::Member { ring, message, .. }) => to_member(scene, *ring, message),
        Message::Ring(ToRing::Pulse(rings, echo)) => {
            // This echo makes the network seem slow, which earns a leader more time.
            echo.yours = Some(0);
            if let Some(progress) = scene.dice.pick(rings) {
                progress.certified = Height(progress.certified.0.saturating_add(1000));
                progress.view = View(progress.view.0.saturating_add(scene.dice.below(2) as u64));
            }
        }
        Message::Tree(ToTree::Attested { ring, nonce, attestation, .. }) => {
            // An attestation that is too low might let a stale answer pass, and one that is too high might let no
            // answer pass.
            let height = Height(if scene.dice.one_in(2) { 0 } else { u64::MAX });
            let position = attestation.position;
            attestation.position = Position { height, ..position };
            let claim = Claim::Fresh { nonce: *nonce, position: attestation.position };
            if let Some(seal) = scene.insider.seal(*ring, claim).filter(|_| !scene.dice.one_in(4)) {
                attestation.seal = seal;
            }
        }
        Message::Tree(ToTree::Holder { message, .. }) => to_holder(scene, message),
        Message::Depot(ToDepot::Member {
            message: Transfer::Push { bytes, .. } | Transfer::Here(bytes),
            ..
        }) => {
            scene.dice.spoil(bytes);
        }
        _ => {}
    }
}

fn to_member(scene: &mut Scene, ring: RingId, message: &mut ToMember) {
    match message {
        ToMember::Propose { parcel, .. } => forge_parcel(scene, parcel),
        ToMember::Fetched { parcels, .. } | ToMember::Range { parcels, .. } => {
            parcels.iter_mut().for_each(|parcel| forge_parcel(scene, parcel))
        }
        ToMember::Vote(vote) if scene.dice.one_in(2) => vote.seal.signature.0[0] ^= 1,
        ToMember::Vote(vote) => vote.ballot.head = scene.dice.hash(),
        ToMember::Forward { update, .. } if scene.dice.one_in(2) => scene.dice.spoil(&mut update.content),
        ToMember::Forward { update, .. } => update.entry.signed.request.key.path.push('~'),
        ToMember::ViewChange { signed, .. } => {
            if let Some(hidden) = view_change_without_lock(scene.insider, ring, signed.view) {
                *message = hidden;
            }
        }
        ToMember::NewView(new_view) => new_view.base = None,
        ToMember::Standing(standing) => match &mut standing.certificate {
            Some(certificate) if scene.dice.one_in(2) => forge_certificate(scene, certificate, None),
            _ => (standing.certificate, standing.lock) = (None, None),
        },
        _ => {}
    }
}

fn forge_parcel(scene: &mut Scene, parcel: &mut Parcel) {
    match scene.dice.pick(&mut parcel.contents) {
        Some(content) if scene.dice.one_in(2) => scene.dice.spoil(content),
        _ => forge_block(scene, &mut parcel.block),
    }
}

/// Moves an update to another file, or claims a result that the batch does not give.
fn forge_block(scene: &mut Scene, block: &mut Arc<Block>) {
    let block = Arc::make_mut(block);
    match scene.dice.pick(&mut block.batch.entries) {
        Some(entry) if scene.dice.one_in(2) => {
            entry.signed.request.key.path.push('~');
            if scene.dice.one_in(2) {
                block.head.batch = block.batch.hash();
            }
        }
        _ => block.head.root = scene.dice.hash(),
    }
}

fn to_holder(scene: &mut Scene, message: &mut ToHolder) {
    match message {
        ToHolder::Push(push) => match (scene.dice.pick(&mut push.blocks), scene.dice.below(3)) {
            (Some(block), 0) => forge_block(scene, block),
            (_, 1) => (push.blocks, push.more) = (Vec::new(), true),
            _ => forge_certificate(scene, &mut push.tip.certificate, None),
        },
        ToHolder::Compared(tip) | ToHolder::Pinned(tip) => {
            forge_certificate(scene, &mut tip.certificate, None)
        }
        ToHolder::Nodes { nodes, .. } => nodes.iter_mut().for_each(|(_, node)| scene.dice.spoil(node)),
        ToHolder::Chunks(_, chunks) => {
            for (_, chunk) in chunks {
                match chunk {
                    Some(bytes) if scene.dice.one_in(2) => scene.dice.spoil(bytes),
                    _ => *chunk = None,
                }
            }
        }
        _ => {}
    }
}
