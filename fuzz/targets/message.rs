//! Any frame decodes to an error, or to a message that encodes to the same bytes.
#![no_main]

use keel_fuzz::{CLUSTER, NONCE, decode, key, write_seeds};
use keel_proof::*;
use keel_wire::chunks::{Step, ToChunks, Uploader};
use keel_wire::consensus::{FullBlock, ToConsensus, ToMember};
use keel_wire::reads::{Tip, ToMirror, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

fn seeds() -> impl Iterator<Item = Message> {
    let (ring, tag, answer) = (RingId(1), Tag(1), CLUSTER.ring.answer(&CLUSTER.queries[0]));
    let block = CLUSTER.ring.execute(&CLUSTER.steps).0.into();
    let propose =
        ToMember::Propose { view: View(0), full_block: FullBlock { block, contents: vec![vec![1].into()] } };
    let tip = Tip { epoch_changes: vec![CLUSTER.handover()], certificate: answer.certificate.clone() };
    let delegation = Delegation::new(&key(0), ClusterId::default(), &key(1).public());
    let uploader = Uploader { tag, delegation, ring, epoch: Epoch(0), project: ProjectId(1) };
    [
        Message::Consensus(ToConsensus::Member { ring, epoch: Epoch(0), message: propose }),
        Message::Reads(ToReads::Mirror { ring, message: ToMirror::Compared(tip) }),
        Message::Chunks(ToChunks::Upload(uploader, Step::Offer { hashes: vec![NONCE], source: None })),
        Message::Reply(tag, Reply::Answer { answer, freshness: Some(CLUSTER.ring.freshness()), slice: None }),
    ]
    .into_iter()
}

libfuzzer_sys::fuzz_target!(init: write_seeds("message", seeds().map(|seed| encode(&seed))), |bytes: &[u8]| {
    decode::<Message>(bytes).map(|message| message.lane());
});
