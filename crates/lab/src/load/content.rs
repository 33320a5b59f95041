//! The bytes that the load saves, and how any part of them is checked on any machine.
//!
//! Content is a stream of random words, keyed by the seed, the file, its size and the serial number of
//! the save. The version carries that number as metadata. So a reader can make any range again for
//! itself, and bytes from another place, file or version do not match.

use bytes::Bytes;
use keel_proof::{Metadata, Version};

use crate::plan::FileId;

const LABEL: &str = "n";
const WORD: u64 = 8;

#[derive(Clone, Copy)]
pub struct ContentGenerator {
    key: u64,
    serial: u64,
    size: u64,
}

impl ContentGenerator {
    /// The generator for the save with this serial number. The preload's saves have the serial number 0.
    pub fn new(seed: u64, file: FileId, serial: u64, size: u64) -> Self {
        let parts = [file.project.into(), file.number.into(), serial, size];
        Self { key: parts.into_iter().fold(seed, |key, part: u64| mix(mix(key) ^ part)), serial, size }
    }

    /// The generator that made this version. `None` for a delete, and for a version that the load did not make.
    pub fn of(seed: u64, file: FileId, version: &Version) -> Option<Self> {
        let serial = u64::from_le_bytes(version.metadata.get(LABEL)?[..].try_into().ok()?);
        Some(Self::new(seed, file, serial, version.content?.size))
    }

    pub fn metadata(self) -> Metadata {
        Metadata::from([(LABEL.to_owned(), self.serial.to_le_bytes().to_vec().into())])
    }

    pub fn bytes(self) -> Bytes {
        let mut bytes = vec![0; self.size.next_multiple_of(WORD) as usize];
        for (index, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            *word = self.word(index as u64);
        }
        bytes.truncate(self.size as usize);
        bytes.into()
    }

    /// Whether these are exactly the bytes from `start` up to `end`, as far as the content goes.
    pub fn matches(self, start: u64, end: u64, bytes: &[u8]) -> bool {
        if bytes.len() as u64 != end.min(self.size).saturating_sub(start) {
            return false;
        }
        let first = start.div_ceil(WORD);
        let (leading, rest) = bytes.split_at(bytes.len().min((first * WORD - start) as usize));
        let (words, tail) = rest.as_chunks();
        let after = first + words.len() as u64;
        (first..after).zip(words).all(|(index, word)| *word == self.word(index))
            && self.word(start / WORD)[(start % WORD) as usize..].starts_with(leading)
            && self.word(after).starts_with(tail)
    }

    fn word(self, index: u64) -> [u8; 8] {
        mix(self.key.wrapping_add(index.wrapping_mul(0x9e37_79b9_7f4a_7c15))).to_le_bytes()
    }
}

/// SplitMix64's finaliser. With it any word of the stream can be computed directly.
fn mix(word: u64) -> u64 {
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: FileId = FileId { project: 1, number: 2 };

    #[test]
    fn every_range_matches_and_no_changed_byte_does() {
        let generator = ContentGenerator::new(7, FILE, 3, 29);
        let bytes = generator.bytes();
        for (start, end) in (0..34).flat_map(|start| (start..34).map(move |end| (start, end))) {
            let range = &bytes[start.min(29)..end.min(29)];
            assert!(generator.matches(start as u64, end as u64, range));
            for at in 0..range.len() {
                let mut changed = range.to_vec();
                changed[at] ^= 1;
                assert!(!generator.matches(start as u64, end as u64, &changed));
                assert!(!generator.matches(start as u64, end as u64, &range[..at]));
            }
        }
    }

    #[test]
    fn another_save_or_file_has_other_bytes() {
        let bytes = ContentGenerator::new(7, FILE, 3, 64).bytes();
        assert!(!ContentGenerator::new(7, FILE, 4, 64).matches(0, 64, &bytes));
        assert!(!ContentGenerator::new(7, FileId { number: 3, ..FILE }, 3, 64).matches(0, 64, &bytes));
    }
}
