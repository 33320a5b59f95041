//! Any frame decodes to an error, or to a message that encodes to the same bytes. The memory that it takes is
//! bounded by the frame's size, and by what a server counts it at.
#![no_main]

use keel_fuzz::{CLUSTER, NONCE, Scales, decode, key, write_seeds};
use keel_proof::*;
use keel_wire::admin::Instruction;
use keel_wire::chunks::{Step, ToChunks, Uploader};
use keel_wire::consensus::{FullBlock, ToConsensus, ToMember};
use keel_wire::reads::{Tip, ToMirror, ToReads};
use keel_wire::reply::Reply;
use keel_wire::{Message, Tag};

#[global_allocator]
static SCALES: Scales = Scales;

/// A list's buffer may be twice as large as its items. The spare half is never written, and is not counted.
const SPARE: usize = 2;
/// An item grows at most 13 times.
const MOST_GROWTH: usize = SPARE * 13;
/// What a list of bytes may reserve on the word of its length alone, and as much again for the lists around it.
const RESERVED_BYTES: usize = 2 << 20;
/// What a server adds to its count for each message.
const OVERHEAD_BYTES: usize = 1024;

fn seeds() -> impl Iterator<Item = Message> {
    let (ring, tag, answer) = (RingId(1), Tag(1), CLUSTER.ring.answer(&CLUSTER.queries[0]));
    let block = CLUSTER.ring.execute(&CLUSTER.steps).0.into();
    let propose =
        ToMember::Propose { view: View(0), full_block: FullBlock { block, contents: vec![vec![1].into()] } };
    let tip = Tip { epoch_changes: vec![CLUSTER.handover()], certificate: answer.certificate.clone() };
    let delegation = Delegation::new(&key(0), ClusterId::default(), &key(1).public());
    let uploader = Uploader { tag, delegation, ring, epoch: Epoch(0), project: ProjectId(1), file: 0 };
    // A long list of the item that grows most. Mutation alone would hardly make one.
    let records = vec![(VersionNumber(0), catalog::Record::PolicyOrder(Blob::default())); 130];
    let order = Order::new(ClusterId::default(), Command::Publish(records));
    let administrators = Administrators { keys: Default::default(), threshold: 1 };
    let proven_order = ProvenOrder::new(FoundingSummary { administrators, layout: NONCE }, Vec::new(), order);
    let instruction = Instruction { ring, proven_order, epoch_changes: Vec::new(), prepared: None };
    [
        Message::Consensus(ToConsensus::AdminOrder(tag, instruction.into())),
        Message::Consensus(ToConsensus::Member { ring, epoch: Epoch(0), message: propose }),
        Message::Reads(ToReads::Mirror { ring, message: ToMirror::Compared(tip) }),
        Message::Chunks(ToChunks::Upload(uploader, Step::Offer { hashes: vec![NONCE], source: None })),
        Message::Reply(tag, Reply::Answer { answer, freshness: Some(CLUSTER.ring.freshness()), slice: None }),
    ]
    .into_iter()
}

libfuzzer_sys::fuzz_target!(init: write_seeds("message", seeds().map(|seed| encode(&seed))), |bytes: &[u8]| {
    let (decoded, weight) = Scales::weigh(|| borsh::from_slice::<Message>(bytes));
    assert!(weight.peak <= MOST_GROWTH * bytes.len() + RESERVED_BYTES, "decoding took {weight:?}");
    if let Ok(message) = decoded {
        assert!(weight.kept <= MOST_GROWTH * bytes.len() + OVERHEAD_BYTES, "it grew to {weight:?}");
        let counted = message.memory_bytes();
        assert!(weight.kept <= SPARE * counted + OVERHEAD_BYTES, "{weight:?} is counted as {counted} bytes");
    }
    decode::<Message>(bytes).map(|message| message.lane());
});
