//! The window: how much weight a leader may have in flight, and in how many blocks (rule L3).
//!
//! Weight that the members cannot take at once would only queue inside them, where every user waits alike. So the leader
//! aims for blocks to take a *target* time, as in FAST TCP. An overload then queues in the pool, where users have fair
//! shares, and beyond that at the clients.
//!
//! A link or a disk pays by the byte, so the window closes for one that is full. A processor pays mostly by the block, and
//! a small window would only leave it less to show for the same work. So for any other delay the window stays open for
//! [`AMPLE`], and the blocks get fewer.

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::Height;

/// The bounds of the window, in bytes of weight.
const LEAST: usize = 128 * 1024;
const MOST: usize = 128 * 1024 * 1024;

/// The least size while no link or disk is full: 250 saves of 4 KiB, which cost far more than their few blocks do.
pub(crate) const AMPLE: usize = 3 * 1024 * 1024;

/// A full window holds at least this many blocks, so that it frees evenly, and a light user waits little.
const LEAST_BLOCKS: usize = 4;

/// About this many blocks are in flight beyond those that are on time, however late they are.
const LATE_BLOCKS: u32 = 3;

/// The queueing that the window aims for. It leaves most of the members' slack for mistakes.
const QUEUEING: Duration = Duration::from_millis(30);

/// The factor by which the window grows in a round trip that meets no queue. When it reaches the limit, it
/// overshoots by this factor too.
const GROWTH: f64 = 2.0;

pub(crate) struct Window {
    size: usize,
    blocks: VecDeque<InFlight>,
    weight: usize,
    /// How long a block takes when none of our own work is queued ahead of it. If that is more than the members
    /// allow, a smaller window would not help.
    quickest: Option<Duration>,
    /// The time that the members allow a block, less any delay that has come since the window filled.
    expected: Duration,
}

struct InFlight {
    height: Height,
    proposed: Instant,
    weight: usize,
    /// The weight in flight once this block was proposed.
    load: usize,
    /// Whether that left the window nearly full.
    filled_window: bool,
}

impl Window {
    /// For a new leader of a ring that has lately certified this much weight a second. The members have shown that they
    /// carry that load, and as much again has waited for the view or the epoch to begin.
    pub fn for_load(weight_per_second: f64, expected: Duration) -> Self {
        let in_flight = weight_per_second * (expected + QUEUEING).as_secs_f64();
        let size = ((in_flight * GROWTH) as usize).clamp(AMPLE, MOST);
        Self { size, blocks: VecDeque::new(), weight: 0, quickest: None, expected }
    }

    pub fn on_proposed(&mut self, now: Instant, height: Height, weight: usize) {
        self.weight += weight;
        self.blocks.push_back(InFlight {
            height,
            proposed: now,
            weight,
            load: self.weight,
            filled_window: self.weight > self.size / 8 * 7,
        });
    }

    /// Adjusts the size for the blocks up to this height. `expected` is the time that the members allow a block,
    /// before any slack. `is_full` says whether our link or our disk is.
    pub fn on_certified(&mut self, now: Instant, height: Height, expected: Duration, is_full: bool) {
        let least = if is_full { LEAST } else { AMPLE.min(self.size + self.size / 8) };
        // Busy members measure the delay that our own load causes. Aiming for that too would only cause more.
        let may_be_ours = !is_full && self.blocks.iter().any(|block| block.filled_window);
        let expected = if may_be_ours { expected.min(self.expected) } else { expected };
        self.expected = expected;
        while let Some(block) = self.blocks.pop_front_if(|block| block.height <= height) {
            self.weight -= block.weight;
            let took = now.since(block.proposed);
            self.learn_quickest(took, expected);
            // Each block moves the size by its share of the load, so the blocks of one round trip move it all the
            // way.
            let (size, wanted) = (self.size as f64, self.wanted_size(&block, took, expected) as f64);
            let share = block.weight as f64 / block.load.max(1) as f64;
            self.size = ((size + (wanted - size) * share) as usize).clamp(least, MOST);
        }
    }

    fn wanted_size(&self, block: &InFlight, took: Duration, expected: Duration) -> usize {
        let scaled = |factor: f64| (block.load as f64 * factor) as usize;
        let target = self.target(expected);
        // This multiple of the load would have taken the target time.
        let headroom = target.div_duration_f64(took).clamp(0.5, GROWTH);
        if took <= target {
            let met_no_queue = self.quickest.is_some_and(|quickest| took <= quickest + QUEUEING / 2);
            self.size.max(scaled(if met_no_queue { GROWTH } else { headroom }))
        } else if block.filled_window {
            scaled(headroom)
        } else {
            // Nothing shows that our load caused the delay, and holding the load back would only add a backlog to it.
            self.size
        }
    }

    /// Updates `quickest`. It rises only while the window is at its smallest, and then only a little at a time, in
    /// case the delay was a brief stall.
    fn learn_quickest(&mut self, took: Duration, expected: Duration) {
        let rise = if self.size == LEAST { QUEUEING } else { Duration::ZERO };
        self.quickest = Some(took.min(self.quickest.unwrap_or(expected) + rise));
    }

    /// The weight that the next block may have.
    pub fn room(&self) -> usize {
        self.size.saturating_sub(self.weight).min(self.size / LEAST_BLOCKS)
    }

    /// The time from the newest block to the next, unless the oldest is certified first. It is a part of the time by which
    /// the oldest is late, so it grows with any delay, and ends with it.
    pub fn spacing(&self, on_time: Duration) -> Duration {
        let Some((oldest, newest)) = self.blocks.front().zip(self.blocks.back()) else {
            return Duration::ZERO;
        };
        newest.proposed.since(oldest.proposed + on_time) / (LATE_BLOCKS - 1)
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// When the oldest block in flight becomes late. `None` if there is no such block at or below `up_to`.
    pub fn late_from(&self, expected: Duration, up_to: Height) -> Option<Instant> {
        let oldest = self.blocks.front().filter(|oldest| oldest.height <= up_to)?;
        Some(oldest.proposed + self.target(expected))
    }

    fn target(&self, expected: Duration) -> Duration {
        expected.max(self.quickest.unwrap_or_default()) + QUEUEING
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: usize = 16 * 1024;
    const BASE: Duration = Duration::from_millis(100);

    /// Keeps the window full for 20 s, behind a link that carries this much weight a second. Returns the weight a
    /// second, and the longest that a block took, in the last 10 s.
    fn behind_a_link(per_second: usize, expected: Duration) -> (usize, Duration) {
        let (mut window, mut link_free) = (Window::for_load(0.0, expected), Instant::default());
        let (mut arrivals, mut height) = (VecDeque::<(Instant, Height, Instant)>::new(), Height(0));
        let (mut carried, mut longest) = (0, Duration::ZERO);
        for now in (0..20_000).map(|ms| Instant(Duration::from_millis(ms))) {
            while let Some((_, height, proposed)) = arrivals.pop_front_if(|(due, ..)| *due <= now) {
                window.on_certified(now, height, expected, true);
                if now.0.as_secs() >= 10 {
                    (carried, longest) = (carried + BLOCK, longest.max(now.since(proposed)));
                }
            }
            while window.room() > 0 {
                height = height.next();
                window.on_proposed(now, height, BLOCK);
                link_free = link_free.max(now) + Duration::from_secs_f64(BLOCK as f64 / per_second as f64);
                arrivals.push_back((link_free + BASE, height, now));
            }
        }
        (carried / 10, longest)
    }

    #[test]
    fn the_window_fills_a_link_of_any_speed_and_keeps_its_queue_near_the_target() {
        for per_second in [2, 20, 200].map(|mebibytes| mebibytes << 20) {
            let (carried, longest) = behind_a_link(per_second, BASE);
            assert!(carried > per_second * 9 / 10, "{carried} of {per_second}");
            assert!(longest < BASE + QUEUEING * 2, "{longest:?} at {per_second}");
        }
    }

    #[test]
    fn late_blocks_close_the_window_only_if_a_link_or_a_disk_is_full() {
        let sizes = [false, true].map(|is_full| {
            let (mut window, mut now) = (Window::for_load(0.0, BASE), Instant::default());
            for height in (1..10).map(Height) {
                window.on_proposed(now, height, window.size);
                now = now + 10 * BASE;
                window.on_certified(now, height, BASE, is_full);
            }
            window.size
        });
        assert_eq!(sizes, [AMPLE, LEAST]);
    }

    #[test]
    fn a_leader_does_not_fill_the_delay_that_its_own_load_causes() {
        for other_delay in [Duration::ZERO, BASE] {
            let (mut window, mut now) = (Window::for_load(0.0, BASE), Instant::default());
            let mut took = BASE + other_delay;
            for height in (1..50).map(Height) {
                // The members get through 100 MB a second, and measure all that the last block took.
                let (weight, expected) =
                    (if height.0 == 1 { BLOCK } else { window.size }, took.min(5 * BASE));
                window.on_proposed(now, height, weight);
                took = Duration::from_secs_f64(weight as f64 / 1e8).max(BASE + other_delay);
                now = now + took;
                window.on_certified(now, height, expected, false);
            }
            assert!(took > BASE + other_delay && took < BASE + other_delay + QUEUEING * 2, "{took:?}");
        }
    }

    #[test]
    fn a_network_that_is_slower_than_expected_does_not_close_the_window() {
        assert!(behind_a_link(20 << 20, BASE / 4).0 > 18 << 20);
    }
}
