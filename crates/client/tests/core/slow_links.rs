//! Honest servers, and a client whose own link carries one chunk after another.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_client::Recency;
use keel_client::core::Operation;
use keel_machine::Instant;
use keel_proof::content::{Chunk, Need, Piece, Slice};
use keel_proof::{Blob, Hash, Query, ServerId};
use keel_wire::chunks::{Step, ToChunks};
use keel_wire::reads::{Span, ToReads};
use keel_wire::reply::{Declined, Reply};
use keel_wire::{Message, Tag};

use crate::ring::{HOME, Ring, owner, save_op};
use crate::stage::Stage;

const SIZE: usize = 1 << 20;
const TICK: Duration = Duration::from_millis(10);

fn bytes() -> Blob {
    vec![7; SIZE].into()
}

/// Starts four operations at once, for links of 5, 30 and 100 Mbit/s. Fails if any of them sends or asks for its chunk
/// again before its first copy has arrived.
fn moves_each_chunk_once(operation: impl Fn(&Ring, &Stage, u64) -> Operation) {
    let (ring, hash) = (Ring::new(), Hash::of_bytes(&bytes()));
    for mbit in [5, 30, 100] {
        let mut stage = Stage::new(&ring, HOME, owner());
        stage.timeout = Duration::from_secs(30);
        (0..4).for_each(|nth| stage.start_another(operation(&ring, &stage, nth)));
        let mut link = VecDeque::<(Instant, Tag, ServerId, Reply)>::new();
        // Whether each operation's chunk has arrived.
        let mut arrived = BTreeMap::<Tag, bool>::new();
        while arrived.values().filter(|arrived| **arrived).count() < 4 {
            for (to, message) in stage.sent() {
                let (tag, is_chunk, reply) = match message {
                    Message::Chunks(ToChunks::Upload(uploader, step)) => {
                        let (is_chunk, reply) = match step {
                            Step::Put { .. } => {
                                (true, Reply::HeldChunks { held: vec![hash], lacking: Vec::new() })
                            }
                            Step::Offer { hashes, .. } => {
                                (false, Reply::HeldChunks { held: Vec::new(), lacking: hashes })
                            }
                            Step::GetReceipt { .. } => (false, Reply::Declined(Declined::NoContent)),
                            Step::RunErrand { .. } => unreachable!("every link is open"),
                        };
                        (uploader.tag, is_chunk, reply)
                    }
                    Message::Reads(ToReads::ReadChunk { tag, .. }) => {
                        (tag, true, Reply::Slice(Slice(bytes())))
                    }
                    Message::Reads(ToReads::Read(read)) => (read.tag, true, Reply::Declined(Declined::Busy)),
                    other => panic!("{other:?}"),
                };
                if arrived.get(&tag) == Some(&true) {
                    continue;
                } else if is_chunk {
                    assert!(arrived.insert(tag, false).is_none(), "a second copy at {mbit} Mbit/s");
                    let free = link.back().map_or(stage.now.instant, |(at, ..)| *at);
                    link.push_back((free + Duration::from_micros(8 * SIZE as u64 / mbit), tag, to, reply));
                } else {
                    stage.tag = tag;
                    stage.reply(to, reply);
                }
            }
            stage.pass_time(TICK);
            if let Some((_, tag, from, reply)) = link.pop_front_if(|(at, ..)| *at <= stage.now.instant) {
                arrived.insert(tag, true);
                stage.tag = tag;
                stage.reply(from, reply);
            }
        }
    }
}

fn save(ring: &Ring, stage: &Stage, nonce: u64) -> Operation {
    let signed = stage.session.prepare(stage.now.time, nonce, ring.key("a"), save_op(&bytes()), bytes());
    Operation::Update(signed.unwrap())
}

#[test]
fn a_file_of_one_chunk_is_not_sent_again_while_it_is_on_its_way() {
    moves_each_chunk_once(save);
}

#[test]
fn a_chunk_of_a_large_file_is_not_sent_again_while_it_is_on_its_way() {
    let chunk = Chunk { hash: Hash::of_bytes(&bytes()), bytes: bytes() };
    moves_each_chunk_once(|ring, _, _| Operation::PutChunk { key: ring.key("a"), chunk: chunk.clone() });
}

#[test]
fn a_chunk_is_not_asked_for_again_while_it_is_on_its_way() {
    let piece = Piece { hash: Hash::of_bytes(&bytes()), size: SIZE as u64, offset: 0, range: 0..SIZE as u64 };
    moves_each_chunk_once(|ring, _, _| Operation::Fetch {
        within: None,
        key: ring.key("a"),
        need: Need::Data(piece.clone()),
    });
}

// Known issue KD7a.
#[test]
#[should_panic(expected = "a second copy at 5 Mbit/s")]
fn a_file_that_comes_with_its_version_is_not_asked_for_again_while_it_is_on_its_way() {
    let span = Some(Span { start: 0, end: u64::MAX });
    moves_each_chunk_once(|ring, _, _| Operation::Read {
        query: Query::Latest(ring.key("a")),
        span,
        recency: Recency::Fresh,
    });
}

#[test]
fn entries_that_swallow_a_file_are_passed_one_copy_at_a_time_and_in_time() {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    stage.start(save(&ring, &stage, 0));
    let mut entries = Vec::new();
    while stage.result().is_none() {
        let is_put =
            |message: &Message| matches!(message, Message::Chunks(ToChunks::Upload(_, Step::Put { .. })));
        let puts = Vec::from_iter(stage.sent().into_iter().filter(|(_, message)| is_put(message)));
        assert!(puts.len() <= 1);
        entries.extend(puts.iter().map(|(to, _)| to.0));
        stage.pass_time(TICK);
    }
    assert_eq!(entries[..3], [0, 10, 20]);
}

/// The first server that is asked takes 1.9 s over each chunk, which is 4.4 Mbit/s. Any other would answer at once.
// Known issue K45.
#[test]
#[should_panic(expected = "the download took")]
fn a_download_leaves_a_server_that_is_always_just_in_time() {
    const CHUNKS: u32 = 20;
    const LATE: Duration = Duration::from_millis(1900);
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let piece = Piece { hash: Hash::of_bytes(&bytes()), size: SIZE as u64, offset: 0, range: 0..SIZE as u64 };
    let (began, mut slow) = (stage.now.instant, None);
    for _ in 0..CHUNKS {
        stage.start(Operation::Fetch { key: ring.key("a"), need: Need::Data(piece.clone()), within: None });
        let mut answers = BTreeMap::new();
        let result = loop {
            for (to, _) in stage.sent() {
                let delay = if *slow.get_or_insert(to) == to { LATE } else { Duration::ZERO };
                answers.insert(stage.now.instant + delay, to);
            }
            if let Some(first) = answers.first_entry().filter(|first| *first.key() <= stage.now.instant) {
                stage.reply(first.remove(), Reply::Slice(Slice(bytes())));
            }
            match stage.result() {
                Some(result) => break result,
                None => stage.pass_time(TICK),
            }
        };
        assert!(result.is_ok());
    }
    let took = stage.now.instant.since(began);
    assert!(took < CHUNKS * LATE / 2, "the download took {took:?}");
}
