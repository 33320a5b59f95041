//! How many chunks one member is asked for at a time: enough to fill the path, but too few to build a queue on it.
//!
//! TCP fills the buffer at a path's narrowest link, and votes then wait in that buffer, whatever connection
//! they are on. So the source acknowledges each request at once, with an *echo* on the connection for small
//! messages. The window narrows when the echoes are late, as in LEDBAT. A member that delays its echoes slows only
//! the chunks that it sends itself.
//!
//! An upload comes no faster than its client sends it. A refill wants everything at once, and from every member, so its
//! share of the window begins at one chunk, and falls back to that on a slow link.

use std::time::Duration;

use keel_machine::Instant;

/// The window's widths, in chunks. The widest carries about 500 MB/s over a round trip of 150 ms.
const NARROWEST: usize = 6;
const FIRST: usize = 12;
const WIDEST: usize = 128;

/// The width is counted in parts of a chunk.
pub const PARTS: usize = 512;

/// A chunk of this size or more counts as a whole one, and so does one of unknown size. The smallest counts as a 64th.
const WHOLE_BYTES: u64 = 512 << 10;
const LEAST_PARTS: usize = PARTS / 64;

pub const MOST_REQUESTS: usize = WIDEST * PARTS / LEAST_PARTS;

/// The queueing delay that a transfer may cause for votes.
const TOLERATED: Duration = Duration::from_millis(15);

/// One late echo may be due to a busy thread. This many in a row show a queue.
const LATE_IN_A_ROW: u32 = 3;

/// A chunk that takes longer than this will soon count as lost, so the window narrows.
const PROMPT: Duration = Duration::from_secs(1);

/// A path may change, so its quickest echo is remembered for one or two such periods.
const PERIOD: Duration = Duration::from_secs(60);

pub struct Window {
    parts: usize,
    refill_parts: usize,
    /// Below this width the window doubles in each round trip. Above it, the window grows by an eighth.
    slow_start_until: usize,
    late_echoes: u32,
    /// The quickest echo of this period, and of the last.
    quickest: [Duration; 2],
    period_ends: Instant,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            parts: FIRST * PARTS,
            refill_parts: PARTS,
            slow_start_until: WIDEST * PARTS,
            late_echoes: 0,
            quickest: [Duration::MAX; 2],
            period_ends: Instant::default(),
        }
    }
}

pub fn parts_of(size: u64) -> usize {
    ((size.min(WHOLE_BYTES) * PARTS as u64 / WHOLE_BYTES) as usize).max(LEAST_PARTS)
}

impl Window {
    pub fn parts(&self) -> usize {
        self.parts
    }

    /// How much of the window the refills may take.
    pub fn refill_parts(&self) -> usize {
        self.refill_parts.min(self.parts)
    }

    /// Whether the refills have yet to show that the path carries the narrowest window in time.
    pub fn may_be_slow(&self) -> bool {
        self.refill_parts < NARROWEST * PARTS
    }

    /// Adjusts the refills' share for a delivered chunk. It doubles in a round trip, so only if that would still be prompt.
    pub fn on_refilled(&mut self, took: Duration, parts: usize, under_way: usize) {
        if took >= PROMPT {
            self.refill_parts = (self.refill_parts() - parts).max(PARTS);
        } else if took < PROMPT / 2 && 2 * under_way > self.refill_parts() {
            self.refill_parts = self.refill_parts() + parts;
        }
    }

    /// A denial puts nothing on the path, so a search for chunks that are gone need not go one by one.
    pub fn on_refill_denied(&mut self, parts: usize) {
        self.refill_parts = self.refill_parts.max((self.refill_parts + parts).min(NARROWEST * PARTS - 1));
    }

    pub fn on_echo(&mut self, now: Instant, took: Duration, parts: usize) {
        if now >= self.period_ends {
            (self.quickest, self.period_ends) = ([Duration::MAX, self.quickest[0]], now + PERIOD);
        }
        self.quickest[0] = self.quickest[0].min(took);
        let queued = took - self.quickest[0].min(self.quickest[1]);
        self.late_echoes = if queued > TOLERATED { self.late_echoes.saturating_add(1) } else { 0 };
        if self.late_echoes >= LATE_IN_A_ROW {
            self.resize(self.parts - parts / 4);
            self.slow_start_until = self.parts;
        }
    }

    /// Adjusts the width for a delivered chunk. The window grows only while at least half of it is in use, since
    /// otherwise nothing shows that the path can take more.
    pub fn on_chunk(&mut self, took: Duration, parts: usize, under_way: usize) {
        if took >= PROMPT {
            self.resize(self.parts - parts);
        } else if self.late_echoes < LATE_IN_A_ROW && 2 * under_way > self.parts {
            self.resize(self.parts + if self.parts < self.slow_start_until { parts } else { parts / 8 });
        }
    }

    pub fn close(&mut self) {
        self.resize(0);
        self.refill_parts = PARTS;
    }

    fn resize(&mut self, parts: usize) {
        self.parts = parts.clamp(NARROWEST * PARTS, WIDEST * PARTS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_settles_at_what_the_path_holds() {
        for (round_trip_ms, chunk_ms) in [(36, 3), (92, 2), (150, 6)] {
            let (mut window, mut now) = (Window::default(), Instant::default());
            for round in 0..100 {
                let chunks = window.parts() / PARTS;
                let took = Duration::from_millis(round_trip_ms.max(chunks as u64 * chunk_ms));
                if round > 10 {
                    assert!(took <= Duration::from_millis(round_trip_ms) * 8 / 7 + 2 * TOLERATED);
                    assert!(chunks as u64 * chunk_ms >= round_trip_ms * 3 / 4);
                }
                now = now + took;
                for _ in 0..chunks {
                    window.on_echo(now, took, PARTS);
                    window.on_chunk(took, PARTS, window.parts());
                }
            }
        }
    }
}
