//! A slice that verifies is exactly the bytes asked for.
#![no_main]

use std::sync::LazyLock;

use keel_fuzz::{decode, write_seeds};
use keel_proof::content::{Chunk, Slice};
use keel_proof::encode;

/// The chunk's size, which is two of bao's groups and part of a third.
const SIZE: u64 = 40_000;

static CHUNK: LazyLock<Chunk> =
    LazyLock::new(|| Chunk::new((0..SIZE).map(|at| (at % 251) as u8).collect::<Vec<_>>().into()));

fn seeds() -> [Vec<u8>; 4] {
    [0..1, 16_000..17_000, 39_000..u64::MAX, 0..SIZE]
        .map(|range| encode(&(SIZE, range.start, range.end, Slice::cut(&CHUNK.bytes, range))))
}

fn check(bytes: &[u8]) {
    let Some((size, start, end, slice)) = decode::<(u64, u64, u64, Slice)>(bytes) else { return };
    // Even if an author lied about the size, no other bytes may pass the hash.
    if let Ok(verified) = slice.verify(CHUNK.hash, size, start..end) {
        let range = start.min(size) as usize..end.min(size) as usize;
        assert_eq!(verified.len(), range.len());
        assert!(range.is_empty() || verified[..] == CHUNK.bytes[range]);
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds("slice", seeds()), |bytes: &[u8]| check(bytes));
