use std::time::Duration;

use keel_client::core::Operation;
use keel_proof::content::Chunk;
use keel_proof::{Hash, ServerId};
use keel_wire::reply::{Declined, Reply};

use crate::ring::{HOME, Ring, owner};
use crate::stage::Stage;

const BYTES: &[u8] = b"a chunk";
const PAUSE: Duration = Duration::from_secs(1);

fn offering() -> Stage {
    let ring = Ring::new();
    let mut stage = Stage::new(&ring, HOME, owner());
    let chunk = Chunk { hash: Hash::of_bytes(BYTES), bytes: BYTES.to_vec().into() };
    stage.start(Operation::PutChunk { key: ring.key("a"), chunk });
    stage
}

impl Stage {
    /// Has the current entry member answer that it holds the chunk, or else that it is behind.
    fn entry_answers(&mut self, held: bool) {
        let entry = self.sent()[0].0;
        let put_chunks = Reply::HeldChunks { held: vec![Hash::of_bytes(BYTES)], lacking: Vec::new() };
        self.reply(entry, if held { put_chunks } else { Reply::Declined(Declined::Behind(None)) });
    }

    fn patience(&self) -> Duration {
        self.core.deadline().expect("something is pending").since(self.now.instant)
    }
}

#[test]
fn a_chunk_is_soon_offered_again_when_too_many_are_behind_or_down() {
    let mut stage = offering();
    stage.entry_answers(true);
    stage.reply(ServerId(10), Reply::Declined(Declined::Behind(None)));
    assert!(stage.patience() > PAUSE, "one liar cannot hurry it");
    stage.link(ServerId(20), false);
    assert!(stage.patience() < PAUSE);
}

#[test]
fn a_chunk_is_soon_offered_again_when_too_many_find_no_source_for_it() {
    let mut stage = offering();
    stage.entry_answers(true);
    stage.reply(ServerId(10), Reply::Declined(Declined::NoContent));
    assert!(stage.patience() > PAUSE, "one liar cannot hurry it");
    stage.link(ServerId(20), false);
    assert!(stage.patience() < PAUSE);
}

#[test]
fn rounds_that_failed_quickly_do_not_lengthen_the_wait_for_a_chunk() {
    let mut first = offering();
    first.entry_answers(true);

    let mut later = offering();
    for _ in 0..2 {
        later.entry_answers(false);
        later.wait();
    }
    later.entry_answers(true);
    assert_eq!(later.patience(), first.patience());
}

#[test]
fn a_member_that_only_says_it_holds_a_chunk_is_passed_over_even_when_all_others_were_blamed() {
    let mut stage = offering();
    let liar = ServerId(0);
    stage.entry_answers(true);
    stage.sent();
    for member in [10, 20, 30] {
        stage.reply(ServerId(member), Reply::Declined(Declined::Behind(None)));
    }
    for _ in 0..4 {
        stage.wait();
        let entry = stage.sent()[0].0;
        assert_ne!(entry, liar);
        stage.reply(entry, Reply::Declined(Declined::Behind(None)));
    }
}
