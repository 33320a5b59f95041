//! How much work each leader gets certified, over all the rings that we share with it. This tells a leader that is
//! busy from a leader that only says so (rule L5).
//!
//! A leader is *working hard* if it certifies [`AMPLE_WEIGHT`] a second. On a link too narrow for that, it is
//! enough that its blocks come to nine tenths of its pacer's [least rate](LEAST_RATE).

use std::collections::BTreeMap;

use keel_machine::Instant;
use keel_proof::{Block, Entry, ServerId};

use crate::pool::pacer::LEAST_RATE;
use crate::rate::Rate;

/// About 700 saves of 4 KiB, which any server's processors can do in a second.
const AMPLE_WEIGHT: f64 = 8.0 * 1024.0 * 1024.0;

#[derive(Default)]
pub(crate) struct Throughput {
    leaders: BTreeMap<ServerId, Work>,
}

#[derive(Default)]
struct Work {
    weight: Rate,
    bytes: Rate,
}

impl Throughput {
    /// Counts a final block of this leader. `followers` is the number of other members that the leader sent it to.
    pub fn count(&mut self, now: Instant, leader: ServerId, block: &Block, followers: usize) {
        let work = self.leaders.entry(leader).or_default();
        for entry in &block.batch.entries {
            work.weight.add(now, keel_execution::weight(entry));
            work.bytes.add(now, bytes_sent(entry) * followers);
        }
    }

    pub fn is_working_hard(&self, now: Instant, leader: ServerId) -> bool {
        self.leaders.get(&leader).is_some_and(|work| {
            work.weight.per_second(now) >= AMPLE_WEIGHT || work.bytes.per_second(now) >= LEAST_RATE * 0.9
        })
    }
}

fn bytes_sent(entry: &Entry) -> usize {
    let content = entry.signed.request.inline_content().map_or(0, |content| content.size as usize);
    content + borsh::object_length(entry).unwrap_or_default()
}
