//! The files of an aged project. All about a file follows from its number, so a reader can check any answer.

use keel_proof::{Blob, VersionNumber};

/// This many files have content of their own, which is one primary's share at full size. Later files repeat theirs.
pub const DISTINCT: u64 = 20_000_000;

/// Which bytes a version of a file has. They begin with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition(pub u64);

impl Edition {
    pub const FIRST: Self = Self(1);
    pub const SECOND: Self = Self(2);
    pub const SCRATCH: Self = Self(3);

    pub fn of(bytes: &[u8]) -> Option<Self> {
        bytes.first_chunk().map(|start| Self(u64::from_le_bytes(*start)))
    }

    /// An edition that no file of the aged project has yet.
    pub fn later(random: u64) -> Self {
        Self(random | 1 << 63)
    }

    pub fn is_later(self) -> bool {
        self == Self::later(self.0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Past {
    SavedOnce,
    /// One file in ten has an old version.
    SavedTwice,
    /// Beside one in fifty there was a scratch file, which left a deleted name and an old version.
    HadScratch,
}

#[derive(Clone, Copy)]
pub struct File(pub u64);

impl File {
    pub fn path(self) -> String {
        format!("t/run-{:04}/sample-{:02}/frame-{:09}.dat", self.0 / 10_000, self.0 / 100 % 100, self.0)
    }

    pub fn scratch_path(self) -> String {
        self.path() + ".tmp"
    }

    pub fn past(self) -> Past {
        match scramble(self.0 % DISTINCT) % 50 {
            0 => Past::HadScratch,
            1..=5 => Past::SavedTwice,
            _ => Past::SavedOnce,
        }
    }

    /// The latest version, until a load saves another. Version n has edition n.
    pub fn latest(self) -> VersionNumber {
        VersionNumber(if self.past() == Past::SavedTwice { 2 } else { 1 })
    }

    pub fn editions(self) -> &'static [Edition] {
        match self.past() {
            Past::SavedOnce => &[Edition::FIRST],
            Past::SavedTwice => &[Edition::FIRST, Edition::SECOND],
            Past::HadScratch => &[Edition::FIRST, Edition::SCRATCH],
        }
    }

    /// 64 bytes.
    pub fn content(self, edition: Edition) -> Blob {
        let seed = scramble(self.0 % DISTINCT) ^ edition.0;
        let rest = std::iter::successors(Some(scramble(seed)), |word| Some(scramble(*word))).take(7);
        Vec::from_iter([edition.0].into_iter().chain(rest).flat_map(u64::to_le_bytes)).into()
    }
}

/// SplitMix64's step, which gives no two numbers the same result.
pub fn scramble(number: u64) -> u64 {
    let number = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ (number >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ (number >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ (number >> 31)
}
