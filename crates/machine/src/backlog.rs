//! One account's messages that wait for a part's thread, and the order in which they are handled.
//!
//! In a standing queue (one that never drains), the oldest read is the one that its client has most likely sent to
//! another server by now. Served oldest first, every read would be late, and the clients' retries would keep the
//! queue long. So a standing queue serves the newest read first, and drops a read whose client has stopped waiting.
//! Other messages keep their order. Of those, an update is dropped once its caller has stopped waiting.

use std::collections::VecDeque;
use std::time::Duration;

use keel_wire::Message;
use keel_wire::consensus::ToConsensus;

use crate::Instant;

/// A queue counts as standing once its oldest message has waited this long, which is when clients begin to hedge.
const STANDING: Duration = Duration::from_millis(40);

/// How long a message is worth keeping.
#[derive(Clone, Copy)]
pub enum Patience {
    Endless,
    /// As long as its reader waits. Reads may be handled out of order.
    Read(Duration),
    /// As long as its caller waits. These keep their order, since a retry that passed its update would get the content sent twice.
    Update(Duration),
}

impl Patience {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Consensus(
                ToConsensus::Submit { patience_ms, .. } | ToConsensus::Offer { patience_ms, .. },
            ) => Self::Update(Duration::from_millis((*patience_ms).into())),
            other => other.patience().into(),
        }
    }
}

/// From how long a reader waits, if it ever stops.
impl From<Option<Duration>> for Patience {
    fn from(time: Option<Duration>) -> Self {
        time.map_or(Self::Endless, Self::Read)
    }
}

pub struct Backlog<Item>(VecDeque<Waiting<Item>>);

struct Waiting<Item> {
    item: Item,
    arrived: Instant,
    patience: Patience,
}

/// What to do with the message that was popped.
#[derive(Debug, PartialEq, Eq)]
pub enum Next<Item> {
    Handle(Item),
    Drop(Item),
}

impl<Item> Default for Backlog<Item> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Item> Backlog<Item> {
    pub fn push(&mut self, now: Instant, item: Item, patience: impl Into<Patience>) {
        self.0.push_back(Waiting { item, arrived: now, patience: patience.into() });
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn oldest(&self) -> Option<&Item> {
        self.0.front().map(|waiting| &waiting.item)
    }

    pub fn pop(&mut self, now: Instant) -> Option<Next<Item>> {
        let (oldest, newest) = self.0.front().zip(self.0.back())?;
        let are_reads = matches!((oldest.patience, newest.patience), (Patience::Read(_), Patience::Read(_)));
        let newest_first = are_reads && now.since(oldest.arrived) >= STANDING && !oldest.is_stale(now);
        let next = if newest_first { self.0.pop_back() } else { self.0.pop_front() }?;
        Some(if next.is_stale(now) { Next::Drop(next.item) } else { Next::Handle(next.item) })
    }
}

impl<Item> Waiting<Item> {
    fn is_stale(&self, now: Instant) -> bool {
        match self.patience {
            Patience::Endless => false,
            Patience::Read(patience) | Patience::Update(patience) => now.since(self.arrived) > patience,
        }
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::{Epoch, Hash, ProjectId, PublicKey, RequestId, RequestKey, RingId, Time};
    use keel_wire::Tag;
    use keel_wire::consensus::ReplyTo;

    use super::*;

    /// For 10 s, `offered` messages arrive and one is handled in each millisecond. Returns how long each handled
    /// message waited, in ms, and how many messages were left.
    fn waits(offered: usize, patience: impl Into<Patience> + Copy) -> (Vec<u64>, usize) {
        let (mut backlog, mut waits) = (Backlog::default(), Vec::new());
        for ms in 0..10_000 {
            let now = Instant(Duration::from_millis(ms));
            (0..offered).for_each(|_| backlog.push(now, ms, patience));
            let mut next = std::iter::from_fn(|| backlog.pop(now));
            waits.extend(
                next.find_map(|next| if let Next::Handle(sent) = next { Some(ms - sent) } else { None }),
            );
        }
        (waits, backlog.0.len())
    }

    #[test]
    fn at_four_times_the_load_the_reads_that_are_served_are_prompt_and_the_rest_are_dropped() {
        let (waits, left) = waits(4, Some(Duration::from_secs(1)));
        assert_eq!(waits.len(), 10_000);
        assert!(waits.iter().all(|wait| *wait < 40));
        assert!(left < 4 * 1000);
    }

    #[test]
    fn at_four_times_the_load_an_update_waits_for_seconds_at_most_and_is_not_overtaken() {
        let reply_to = ReplyTo { tag: Tag(0), ring: RingId(1), epoch: Epoch(0), mark: None };
        let request = RequestKey { expires: Time(0), id: RequestId(Hash::default()) };
        let retry = ToConsensus::Offer {
            reply_to,
            request,
            author: PublicKey([0; 32]),
            project: ProjectId(1),
            patience_ms: 3000,
        };
        let (waits, left) = waits(4, Patience::of(&Message::Consensus(retry)));
        assert!(waits.is_sorted() && waits.last() == Some(&3000), "{:?}", waits.last());
        assert!(left < 4 * 3100);
    }

    #[test]
    fn other_messages_keep_their_order_and_are_never_dropped() {
        let (waits, left) = waits(4, None);
        assert!(waits.is_sorted());
        assert_eq!(left, 30_000);
    }
}
