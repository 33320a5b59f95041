//! The chunks that are on their way over the client's own link, in one direction.
//!
//! All of a client's transfers share that link. A chunk that waits there behind others says nothing of its server, and
//! a second copy would only lengthen the queue. So a chunk is not late until the slowest link that Keel allows for
//! could have carried it, and everything else that is on its way.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;
use keel_wire::Tag;

/// The time allowed for a byte: 4 Mbit/s, which is what a link of 5 Mbit/s carries with some room to spare.
const BYTE_NANOS: u64 = 2000;

/// The longest allowance. It starts again whenever an earlier chunk arrives, so a longer queue is waited for only
/// while it moves.
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Transit {
    copies: BTreeMap<(Tag, ServerId), Sent>,
    bytes: u64,
    sent: u64,
}

/// One copy of a chunk.
struct Sent {
    bytes: u64,
    /// Its place in the order of sending.
    number: u64,
    /// The bytes that were on their way once it had been sent.
    queued: u64,
    /// When it was sent, or an earlier copy last arrived.
    since: Instant,
}

impl Transit {
    /// Records that a task has sent a chunk to this server, or asked it for one. Returns the time allowed.
    pub fn begin(&mut self, now: Instant, tag: Tag, server: ServerId, bytes: u64) -> Duration {
        self.end(tag, server);
        (self.bytes, self.sent) = (self.bytes + bytes, self.sent + 1);
        self.copies.insert((tag, server), Sent { bytes, number: self.sent, queued: self.bytes, since: now });
        allowance(self.bytes)
    }

    /// Until when this copy may still be on its way. `None` if it has ended.
    pub fn due(&self, tag: Tag, server: ServerId) -> Option<Instant> {
        self.copies.get(&(tag, server)).map(|sent| sent.since + allowance(sent.queued.max(self.bytes)))
    }

    pub fn arrived(&mut self, now: Instant, tag: Tag, server: ServerId) {
        if let Some(&Sent { number, .. }) = self.copies.get(&(tag, server)) {
            self.copies.values_mut().filter(|sent| sent.number > number).for_each(|sent| sent.since = now);
            self.end(tag, server);
        }
    }

    /// Forgets a copy that was refused or lost.
    pub fn end(&mut self, tag: Tag, server: ServerId) {
        self.bytes -= self.copies.remove(&(tag, server)).map_or(0, |sent| sent.bytes);
    }

    /// Forgets the copies of a task that has ended.
    pub fn end_all(&mut self, tag: Tag) {
        let of_task = (tag, ServerId(0))..=(tag, ServerId(u32::MAX));
        self.bytes -= self.copies.extract_if(of_task, |_, _| true).map(|(_, sent)| sent.bytes).sum::<u64>();
    }
}

fn allowance(bytes: u64) -> Duration {
    Duration::from_nanos(bytes.saturating_mul(BYTE_NANOS)).min(LONGEST_ALLOWANCE)
}
