//! An author's index of chunks is refused, or its pieces tile the range that is read.
#![no_main]

use keel_fuzz::{decode, write_seeds};
use keel_proof::content::{Content, Need, Walk};
use keel_proof::{Blob, Hash, encode};

fn seed() -> Vec<u8> {
    let index = encode(&vec![(Hash([1; 32]), 300_000u64), (Hash([2; 32]), 700_000)]);
    encode(&(1_000_000u64, 1u8, 5u64, 900_000u64, index))
}

fn check(bytes: &[u8]) {
    let Some((size, depth, start, end, index)) = decode::<(u64, u8, u64, u64, Blob)>(bytes) else { return };
    let Ok(mut walk) = Walk::range(Content { size, root: Hash::of_bytes(&index), depth }, start..end) else {
        return;
    };
    let mut reached = start;
    while let Some(need) = walk.need() {
        match need {
            Need::Index(_) if walk.open(&index).is_err() => return,
            Need::Index(_) => {}
            Need::Data(piece) => {
                assert!(piece.offset == reached && piece.range.end <= piece.size);
                reached += piece.range.end - piece.range.start;
            }
        }
    }
    assert_eq!(reached, end.min(size).max(start));
}

libfuzzer_sys::fuzz_target!(init: write_seeds("content_index", [seed()]), |bytes: &[u8]| check(bytes));
