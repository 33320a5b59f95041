//! The BLAKE3 hashes of many short inputs, each in its own lane of the processor's vectors.
//!
//! The library fills its lanes only with the 1 KiB chunks of one long input, so a node of the map takes it five times as
//! long for each byte. This has its own routines compress several inputs' blocks at once. Those routines are not in its
//! documented interface, so its version is pinned, and a test compares the results for every length.

use blake3::hazmat::{Mode, merge_subtrees_root};
use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};

use crate::{Hash, Work};

/// The flags of BLAKE3's specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

const LANES: usize = 8;
const LEAST_LANES: usize = 2;

/// One of the first two chunks of an input.
struct Chunk<'a> {
    input: usize,
    number: usize,
    bytes: &'a [u8],
}

/// The same as [`blake3::keyed_hash`] of each input.
pub(crate) fn keyed_hashes(key: &[u8; 32], inputs: &[&[u8]]) -> Vec<Hash> {
    keyed_hashes_on(Platform::detect(), key, inputs)
}

fn keyed_hashes_on(platform: Platform, key: &[u8; 32], inputs: &[&[u8]]) -> Vec<Hash> {
    let is_short = |bytes: &[u8]| inputs.len() >= LEAST_LANES && (1..=2 * CHUNK_LEN).contains(&bytes.len());
    let mut chunks = Vec::with_capacity(2 * inputs.len());
    for (input, bytes) in inputs.iter().enumerate().filter(|(_, bytes)| is_short(bytes)) {
        chunks.extend(bytes.chunks(CHUNK_LEN).enumerate().map(|(number, bytes)| Chunk {
            input,
            number,
            bytes,
        }));
    }
    chunks.sort_unstable_by_key(|chunk| (chunk.number, CHUNK_LEN - chunk.bytes.len()));

    let mut values = vec![[[0; 32]; 2]; inputs.len()];
    for group in chunks.chunk_by(|one, next| one.number == next.number).flat_map(|alike| alike.chunks(LANES))
    {
        let (done, begun) = begin_together(platform, key, group);
        for (chunk, value) in group.iter().zip(&begun) {
            let is_root = inputs[chunk.input].len() <= CHUNK_LEN;
            values[chunk.input][chunk.number] = chunk.finish(platform, value, done, is_root);
        }
    }
    let hash = |(bytes, [first, second]): (&&[u8], [[u8; 32]; 2])| {
        Work::count_hash(bytes);
        Hash(match bytes.len() {
            _ if !is_short(bytes) => blake3::keyed_hash(key, bytes).into(),
            ..=CHUNK_LEN => first,
            _ => merge_subtrees_root(&first, &second, Mode::KeyedHash(key)).into(),
        })
    };
    inputs.iter().zip(values).map(hash).collect()
}

/// Compresses as many blocks as all these chunks have before their last. Returns that number, and each chaining value.
fn begin_together(platform: Platform, key: &[u8; 32], group: &[Chunk]) -> (usize, [[u8; 32]; LANES]) {
    let blocks = group.iter().map(|chunk| (chunk.bytes.len() - 1) / BLOCK_LEN).min().unwrap_or(0);
    macro_rules! for_lengths {
        ($($count:literal)*) => {
            match blocks {
                $($count => compress_starts::<{ $count * BLOCK_LEN }>(platform, key, group),)*
                _ => [*key; LANES],
            }
        };
    }
    (blocks, for_lengths!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15))
}

fn compress_starts<const BYTES: usize>(
    platform: Platform,
    key: &[u8; 32],
    group: &[Chunk],
) -> [[u8; 32]; LANES] {
    let starts: [&[u8; BYTES]; LANES] =
        std::array::from_fn(|lane| group[lane % group.len()].bytes.first_chunk().expect("each is that long"));
    let (key, counter, mut values) = (words_from_le_bytes_32(key), group[0].number as u64, [[0; 32]; LANES]);
    let (starts, out) = (&starts[..group.len()], values.as_flattened_mut());
    platform.hash_many(starts, &key, counter, IncrementCounter::No, KEYED_HASH, CHUNK_START, 0, out);
    values
}

impl Chunk<'_> {
    /// Compresses the blocks after the first `done`, which have led to `value`.
    fn finish(&self, platform: Platform, value: &[u8; 32], done: usize, is_root: bool) -> [u8; 32] {
        let (mut value, last) = (words_from_le_bytes_32(value), (self.bytes.len() - 1) / BLOCK_LEN);
        let end = if is_root { CHUNK_END | ROOT } else { CHUNK_END };
        for (at, bytes) in self.bytes.chunks(BLOCK_LEN).enumerate().skip(done) {
            let flags = KEYED_HASH | if at == 0 { CHUNK_START } else { 0 } | if at == last { end } else { 0 };
            let mut block = [0; BLOCK_LEN];
            block[..bytes.len()].copy_from_slice(bytes);
            platform.compress_in_place(&mut value, &block, bytes.len() as u8, self.number as u64, flags);
        }
        le_bytes_from_words_32(&value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Members whose processors differ must reach the same roots.
    fn lesser_platforms() -> Vec<Platform> {
        #[cfg(target_arch = "x86_64")]
        let vectors = [Platform::sse2(), Platform::sse41(), Platform::avx2()];
        #[cfg(not(target_arch = "x86_64"))]
        let vectors = [None];
        vectors.into_iter().flatten().chain([Platform::portable()]).collect()
    }

    #[test]
    fn inputs_of_every_length_hash_as_they_do_alone_in_any_company() {
        let (key, mut bytes) = ([7; 32], vec![0; 5000]);
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for (stride, count) in
            [1, 61, 997].into_iter().flat_map(|stride| [1, 2, 3, 5, 8, 13, 500].map(|count| (stride, count)))
        {
            let inputs = Vec::from_iter((0..2200).map(|nth| &bytes[nth..][..nth * stride % 2200]));
            for inputs in inputs.chunks(count) {
                let alone = inputs.iter().map(|bytes| Hash(blake3::keyed_hash(&key, bytes).into()));
                let alone = Vec::from_iter(alone);
                assert_eq!(keyed_hashes(&key, inputs), alone);
                for platform in lesser_platforms() {
                    assert_eq!(keyed_hashes_on(platform, &key, inputs), alone, "{platform:?}");
                }
            }
        }
    }
}
