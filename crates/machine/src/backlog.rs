//! The messages of one account that wait for a part's thread, and which of them is next.
//!
//! In a queue that stands, the oldest read is the one that its client has most likely asked elsewhere. Served oldest
//! first, every read would be late, and clients' retries would keep it so. So while a queue stands the newest read
//! goes first, and a read that has outwaited its client's patience is dropped. Other messages keep their order.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Instant;

/// A queue stands once its oldest message has waited this long, which is when clients begin to hedge.
const STANDING: Duration = Duration::from_millis(40);

pub struct Backlog<Item>(VecDeque<Waiting<Item>>);

struct Waiting<Item> {
    item: Item,
    arrived: Instant,
    patience: Option<Duration>,
}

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
    /// `patience` is the message's [own](keel_wire::Message::patience).
    pub fn push(&mut self, now: Instant, item: Item, patience: Option<Duration>) {
        self.0.push_back(Waiting { item, arrived: now, patience });
    }

    pub fn pop(&mut self, now: Instant) -> Option<Next<Item>> {
        let (oldest, newest) = self.0.front().zip(self.0.back())?;
        let are_reads = oldest.patience.is_some() && newest.patience.is_some();
        let newest_first = are_reads && now.since(oldest.arrived) >= STANDING && !oldest.is_stale(now);
        let next = if newest_first { self.0.pop_back() } else { self.0.pop_front() }?;
        Some(if next.is_stale(now) { Next::Drop(next.item) } else { Next::Handle(next.item) })
    }
}

impl<Item> Waiting<Item> {
    fn is_stale(&self, now: Instant) -> bool {
        self.patience.is_some_and(|patience| now.since(self.arrived) > patience)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For 10 s, `offered` messages come and one is handled in each millisecond. Gives the waits of those handled,
    /// in ms, and how many were left.
    fn waits(offered: usize, patience: Option<Duration>) -> (Vec<u64>, usize) {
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
    fn other_messages_keep_their_order_and_are_never_dropped() {
        let (waits, left) = waits(4, None);
        assert!(waits.is_sorted());
        assert_eq!(left, 30_000);
    }
}
