//! How much work each leader gets certified, over all the rings that we share with it. This is what tells a leader
//! that is busy from a leader that only says so.
//!
//! A leader is *working hard* if it certifies [`AMPLE_WEIGHT`] a second, or if it sends at least half as many bytes as
//! the best leader that we have lately seen. The second test is for links too narrow for the first. It needs no figure
//! for their capacity, and a leader whose link is much worse than the other leaders' fails it.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Block, Entry, ServerId};

/// About 700 saves of 4 KiB, which any server's processors can do in a second.
const AMPLE_WEIGHT: f64 = 8.0 * 1024.0 * 1024.0;

/// Bytes a second that every leader must be able to send, to all its members together: 20 Mbit/s.
const LEAST_BYTES: f64 = 2_500_000.0;

/// A rate is an average over about this long. The best rate fades far more slowly.
const RATE_MEMORY: Duration = Duration::from_millis(500);
const BEST_MEMORY: Duration = Duration::from_secs(600);

const RECORD_STANDS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Throughput {
    leaders: BTreeMap<ServerId, Work>,
    /// The most bytes a second that any one leader has sent.
    best: Fading,
    /// The best rate as it stood when it had last grown by a quarter, and when that was.
    record: Fading,
}

#[derive(Default)]
struct Work {
    weight: Rate,
    bytes: Rate,
}

impl Throughput {
    /// A block of this leader is final. The leader sent it to this many other members.
    pub fn count(&mut self, now: Instant, leader: ServerId, block: &Block, followers: usize) {
        let work = self.leaders.entry(leader).or_default();
        for entry in &block.batch.entries {
            work.weight.add(now, keel_rules::weight(entry));
            work.bytes.add(now, bytes_sent(entry) * followers);
        }
        let value = self.best.at(now, BEST_MEMORY).max(work.bytes.per_second(now));
        self.best = Fading { value, as_of: now };
        if value > self.record.at(now, BEST_MEMORY) * 1.25 {
            self.record = Fading { value, as_of: now };
        }
    }

    pub fn is_working_hard(&self, now: Instant, leader: ServerId) -> bool {
        let standard = (self.best.at(now, BEST_MEMORY) / 2.0).max(LEAST_BYTES);
        self.leaders.get(&leader).is_some_and(|work| {
            work.weight.per_second(now) >= AMPLE_WEIGHT || work.bytes.per_second(now) >= standard
        })
    }

    /// Whether the load has just grown past any that we have seen. Windows and connections are then finding their size.
    pub fn is_breaking_records(&self, now: Instant) -> bool {
        now.since(self.record.as_of) < RECORD_STANDS
    }

    /// A leader was replaced. If every link has become slower, its successors must not all follow it.
    pub fn lower_standard(&mut self) {
        self.best.value /= 2.0;
    }
}

fn bytes_sent(entry: &Entry) -> usize {
    let content = entry.signed.request.inline_content().map_or(0, |content| content.size as usize);
    content + borsh::object_length(entry).unwrap_or_default()
}

/// An exponentially weighted average of some amount a second.
#[derive(Default)]
pub(super) struct Rate(Fading);

impl Rate {
    pub fn add(&mut self, now: Instant, amount: usize) {
        let value = self.per_second(now) + amount as f64 / RATE_MEMORY.as_secs_f64();
        self.0 = Fading { value, as_of: now };
    }

    pub fn per_second(&self, now: Instant) -> f64 {
        self.0.at(now, RATE_MEMORY)
    }
}

#[derive(Default)]
struct Fading {
    value: f64,
    as_of: Instant,
}

impl Fading {
    fn at(&self, now: Instant, memory: Duration) -> f64 {
        self.value * (-now.since(self.as_of).div_duration_f64(memory)).exp()
    }
}
