//! How many bytes of a transfer may be under way: enough to fill a long path, and few enough on a slow
//! one that no chunk waits until it looks lost.

use std::time::Duration;

const MIB: u64 = 1024 * 1024;
const NARROWEST: u64 = 2 * MIB;
const FIRST: u64 = 8 * MIB;

/// It carries 280 MB/s down a chain and back in 300 ms, and bounds a transfer's memory.
const WIDEST: u64 = 80 * MIB;

/// A chunk that takes longer than this was mostly queueing.
const PROMPT: Duration = Duration::from_millis(1500);

/// A chunk that takes less than this came from nearby. More at a time would only overflow the processor's caches.
const NEAR: Duration = Duration::from_millis(25);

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
        let width = if took >= PROMPT {
            self.width - bytes / 2
        } else if took < NEAR && self.width >= FIRST {
            FIRST.max(self.width - bytes / 8)
        } else {
            self.width + bytes
        };
        self.width = width.clamp(NARROWEST, WIDEST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_wide_only_while_some_chunks_come_from_afar() {
        let mut window = Window::default();
        let mut after = |waits_ms: &[u64]| {
            for wait in waits_ms.iter().cycle().take(1000) {
                window.begin(MIB);
                window.end(MIB, Duration::from_millis(*wait));
            }
            window.width
        };
        let widths = [after(&[2]), after(&[2, 2, 2, 150]), after(&[2]), after(&[3000]), after(&[2])];
        assert_eq!(widths, [FIRST, WIDEST, FIRST, NARROWEST, FIRST]);
    }
}
