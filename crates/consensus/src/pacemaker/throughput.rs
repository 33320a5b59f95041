//! How much work each leader gets certified, over all the rings that we share with it. This tells a leader that is
//! busy from a leader that only says so (rule L5).
//!
//! A leader is *working hard* if it certifies [`AMPLE_WEIGHT`] a second. On a link too narrow for that, it is
//! enough that its blocks come to [`AMPLE_BYTES`], or to half of what our own link has shown. Only the requests of
//! users who may write count, since a leader can make up any others.

use std::collections::BTreeMap;

use keel_execution::Executed;
use keel_machine::flow::Rate;
use keel_machine::{Instant, LinkProbe};
use keel_proof::{Block, Entry, Op, Outcome, Request, ServerId};

/// About 700 saves of 4 KiB, which any server's processors can do in a second.
const AMPLE_WEIGHT: f64 = 8.0 * 1024.0 * 1024.0;

/// 18 Mbit/s, to all members together.
const AMPLE_BYTES: f64 = 2_250_000.0;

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
    pub fn count(
        &mut self,
        now: Instant,
        leader: ServerId,
        block: &Block,
        executed: &Executed,
        followers: usize,
    ) {
        let work = self.leaders.entry(leader).or_default();
        for (entry, (_, outcome)) in block.batch.entries.iter().zip(&executed.outcomes) {
            if !is_by_a_writer(&entry.signed.request, outcome, executed) {
                continue;
            }
            work.weight.add(now, keel_execution::weight(entry));
            work.bytes.add(now, bytes_sent(entry, outcome) * followers);
        }
    }

    /// The leader's work, as a multiple of hard work.
    pub fn effort(&self, now: Instant, leader: ServerId, our_link: Option<LinkProbe>) -> f64 {
        let ample_bytes = our_link.map_or(f64::MAX, |link| link.bytes_per_s as f64 / 2.0).min(AMPLE_BYTES);
        self.leaders.get(&leader).map_or(0.0, |work| {
            (work.weight.per_second(now) / AMPLE_WEIGHT).max(work.bytes.per_second(now) / ample_bytes)
        })
    }
}

pub(crate) fn is_by_a_writer(
    Request { author, key, op, .. }: &Request,
    outcome: &Outcome,
    executed: &Executed,
) -> bool {
    // Only a writer gets these past a refusal, which spares nearly all requests the lookup.
    let is_file_update =
        matches!(op.plain(), Op::Save { .. } | Op::Delete { .. } | Op::Call(_) | Op::Move(_));
    is_file_update && !matches!(outcome, Outcome::Refused(_))
        || executed.state.is_writer(key.project, author) == Ok(true)
}

/// A block carries only the content that it saves.
fn bytes_sent(entry: &Entry, outcome: &Outcome) -> usize {
    let sent = entry.signed.request.inline_content().filter(|_| outcome.is_applied());
    let content = sent.map_or(0, |content| content.size as usize);
    content + borsh::object_length(entry).unwrap_or_default()
}
