//! How many bytes of a transfer may be under way: enough to fill a long path, and few enough on a slow
//! one that no chunk waits until it looks lost.

use std::time::Duration;

const MIB: u64 = 1024 * 1024;
const NARROWEST: u64 = 2 * MIB;
const FIRST: u64 = 8 * MIB;

/// It carries 400 MB/s over 150 ms, and bounds a transfer's memory.
const WIDEST: u64 = 60 * MIB;

/// A chunk that takes longer than this was mostly queueing.
const PROMPT: Duration = Duration::from_millis(1500);

/// The least that a chunk counts for, so that a file of tiny chunks is not all asked for at once.
const LIGHTEST: u64 = 128 * 1024;

pub struct Window {
    width: u64,
    under_way: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self { width: FIRST, under_way: 0 }
    }
}

impl Window {
    pub fn has_room(&self) -> bool {
        self.under_way < self.width
    }

    /// Returns all that is now under way.
    pub fn begin(&mut self, bytes: u64) -> u64 {
        self.under_way += bytes.max(LIGHTEST);
        self.under_way
    }

    pub fn end(&mut self, bytes: u64, took: Duration) {
        let bytes = bytes.max(LIGHTEST);
        self.under_way -= bytes;
        let width = if took < PROMPT { self.width + bytes } else { self.width - bytes / 2 };
        self.width = width.clamp(NARROWEST, WIDEST);
    }
}
