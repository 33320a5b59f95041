//! How much a leader may have in flight.
//!
//! More than the members can take would only queue in their sockets and disks, where everyone waits
//! alike and the leader looks slow. So the window doubles each round trip while blocks come back on
//! time, and halves while they are late. Overload then queues at the leader, where users take turns.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::Height;

pub(crate) const LEAST_WINDOW: usize = 3 * 1024 * 1024;
const MOST_WINDOW: usize = 128 * 1024 * 1024;

/// How much longer than it should a block may take before it is late.
const LATE_AFTER: Duration = Duration::from_millis(40);

/// A little more may be chance, and the window then only grows slowly.
const TOLERATED: Duration = Duration::from_millis(100);

/// What a full window may add to a save, on top of the drag.
pub(crate) const QUEUEING: Duration = LATE_AFTER.saturating_add(TOLERATED);

/// The drag is mostly not one ring's doing, so to shrink for it would starve the busiest ring and cure nothing.
/// Beyond this much, it may well be.
const MOST_DRAG: Duration = Duration::from_millis(400);

pub(crate) struct Flight {
    blocks: VecDeque<Flown>,
    weight: usize,
    window: usize,
    /// What the configured delays allow a block, and the least that one has taken, in case they are wrong.
    expected: Duration,
    quickest: Option<Duration>,
}

struct Flown {
    height: Height,
    since: Instant,
    weight: usize,
}

impl Flight {
    pub fn new(expected: Duration) -> Self {
        Self { blocks: VecDeque::new(), weight: 0, window: LEAST_WINDOW, expected, quickest: None }
    }

    pub fn proposed(&mut self, now: Instant, height: Height, weight: usize) {
        self.blocks.push_back(Flown { height, since: now, weight });
        self.weight += weight;
    }

    pub fn certified(&mut self, now: Instant, height: Height, drag: Duration) {
        while let Some(block) = self.blocks.pop_front_if(|block| block.height <= height) {
            let took = now.since(block.since);
            self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
            let took = took.saturating_sub(drag.min(MOST_DRAG));
            let window = if took > self.allowed() + TOLERATED {
                self.window.saturating_sub(block.weight / 2)
            } else if self.weight > self.window / 2 {
                self.window + if took > self.allowed() { block.weight / 8 } else { block.weight }
            } else {
                // A window that is not used says nothing of what the members can take now.
                self.window.saturating_sub(if self.weight < self.window / 4 { block.weight / 4 } else { 0 })
            };
            self.window = window.clamp(LEAST_WINDOW, MOST_WINDOW);
            self.weight -= block.weight;
        }
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    pub fn room(&self) -> usize {
        self.window.saturating_sub(self.weight)
    }

    /// When the oldest block in flight becomes late.
    pub fn late_from(&self) -> Option<Instant> {
        self.blocks.front().map(|oldest| oldest.since + self.allowed())
    }

    fn allowed(&self) -> Duration {
        self.expected.max(self.quickest.unwrap_or_default()) + LATE_AFTER
    }
}

#[cfg(test)]
mod tests {
    use keel_rules::ENTRY_WEIGHT;

    use super::*;

    /// Fills the window, and has all of it certified `ms` later.
    fn round_trip(flight: &mut Flight, ms: u64) -> usize {
        let start = Instant::default();
        for _ in 0..flight.room() / ENTRY_WEIGHT {
            flight.proposed(start, Height(1), ENTRY_WEIGHT);
        }
        flight.certified(start + Duration::from_millis(ms), Height(1), Duration::ZERO);
        flight.room()
    }

    #[test]
    fn the_window_grows_while_blocks_are_on_time_and_shrinks_while_they_are_late() {
        let mut flight = Flight::new(Duration::from_millis(100));
        let grown = (0..8).map(|_| round_trip(&mut flight, 100)).last().unwrap();
        assert!(grown > 4 * LEAST_WINDOW);
        assert!(round_trip(&mut flight, 300) <= grown / 2 + ENTRY_WEIGHT);
    }

    #[test]
    fn a_network_slower_than_configured_does_not_close_the_window() {
        let mut flight = Flight::new(Duration::from_millis(100));
        assert!(round_trip(&mut flight, 500) > LEAST_WINDOW);
    }
}
