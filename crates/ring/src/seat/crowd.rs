//! Whether a leader has lately had all in flight that it must.
//!
//! A leader's window may be as small as [`LEAST_WINDOW`], and what does not fit waits or is turned away. So
//! while the ring certifies that much in the time of one save, only guaranteed requests are held against
//! the leader. Otherwise any writer could depose it, by bursts.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Block, Entry};

use super::flight::{ENTRY_WEIGHT, LEAST_WINDOW};

/// The fewest of the newest final blocks that would fill the window.
#[derive(Default)]
pub(super) struct Crowd {
    blocks: VecDeque<(Instant, usize)>,
    weight: usize,
}

impl Crowd {
    pub fn count(&mut self, now: Instant, block: &Block) {
        let content = |entry: &Entry| entry.signed.request.inline_content().map_or(0, |it| it.size as usize);
        let weight: usize = block.batch.entries.iter().map(|entry| ENTRY_WEIGHT + content(entry)).sum();
        self.blocks.extend((weight > 0).then_some((now, weight)));
        self.weight += weight;
        while let Some((_, oldest)) =
            self.blocks.pop_front_if(|(_, oldest)| self.weight - *oldest >= LEAST_WINDOW)
        {
            self.weight -= oldest;
        }
    }

    pub fn filled_a_window(&self, now: Instant, within: Duration) -> bool {
        self.weight >= LEAST_WINDOW && self.blocks.front().is_some_and(|(at, _)| now.since(*at) <= within)
    }
}
