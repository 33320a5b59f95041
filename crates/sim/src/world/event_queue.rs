//! The queue of future events, and the virtual clock. The clock jumps to the next event that is due. Events that
//! are due at the same time keep the order in which they were scheduled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

pub struct EventQueue<T> {
    pub now: Duration,
    /// Each event's time, sequence number and index in `slots`. Events are large, so they stay out of the heap.
    due: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    slots: Vec<Option<T>>,
    free: Vec<usize>,
    planned: u64,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        Self { now: Duration::ZERO, due: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), planned: 0 }
    }

    pub fn after(&mut self, delay: Duration, event: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.planned += 1;
        self.due.push(Reverse((self.now + delay, self.planned, slot)));
    }

    /// Advances the clock to the next event and returns the event. If none is due by `limit`, advances to `limit`.
    pub fn next(&mut self, limit: Duration) -> Option<T> {
        let Some(&Reverse((at, _, slot))) = self.due.peek().filter(|next| next.0.0 <= limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.due.pop();
        self.now = at;
        self.free.push(slot);
        self.slots[slot].take()
    }
}
