//! A fair queue: senders share it by the cost of their items, so a sender who floods it delays only itself.
//!
//! This is self-clocked fair queueing. Each sender's next item has a virtual finish time, and the earliest goes first.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

/// Each sender's items leave in the order in which they came.
pub struct FairQueue<Sender, Item> {
    /// Each sender's queue of items, with their costs. A sender without items has no entry.
    queues: BTreeMap<Sender, VecDeque<(Item, usize)>>,
    /// The senders that have items, ordered by the virtual finish time of their next item, and then by arrival.
    order: BTreeMap<(u64, u64), Sender>,
    /// The virtual time: the finish time of the last item that left.
    clock: u64,
    /// Counts calls of `schedule`, to break ties in `order`.
    scheduled: u64,
    len: usize,
}

impl<Sender, Item> Default for FairQueue<Sender, Item> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), order: BTreeMap::new(), clock: 0, scheduled: 0, len: 0 }
    }
}

impl<Sender: Copy + Ord, Item> FairQueue<Sender, Item> {
    /// For a queue whose items all cost the same. The senders then simply take turns.
    pub fn push(&mut self, sender: Sender, item: Item) {
        self.push_costing(sender, item, 1);
    }

    pub fn push_costing(&mut self, sender: Sender, item: Item, cost: usize) {
        let queue = self.queues.entry(sender).or_default();
        queue.push_back((item, cost));
        if queue.len() == 1 {
            self.schedule(sender, cost);
        }
        self.len += 1;
    }

    pub fn pop(&mut self) -> Option<(Sender, Item)> {
        let ((finish, _), sender) = self.order.pop_first()?;
        let Entry::Occupied(mut queue) = self.queues.entry(sender) else {
            unreachable!("only a sender that has items is scheduled")
        };
        let (item, _) = queue.get_mut().pop_front().expect("no queue is empty");
        self.clock = self.clock.max(finish);
        match queue.get().front() {
            Some(&(_, cost)) => self.schedule(sender, cost),
            None => drop(queue.remove()),
        }
        self.len -= 1;
        Some((sender, item))
    }

    fn schedule(&mut self, sender: Sender, cost: usize) {
        self.scheduled += 1;
        self.order.insert((self.clock + cost as u64, self.scheduled), sender);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// How many senders have something waiting.
    pub fn senders(&self) -> usize {
        self.queues.len()
    }

    pub fn len_of(&self, sender: &Sender) -> usize {
        self.queues.get(sender).map_or(0, VecDeque::len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latecomer_waits_for_one_item_of_each_flood() {
        let mut queue = FairQueue::default();
        (0..3).for_each(|item| queue.push('a', item));
        queue.push('b', 9);
        assert_eq!((queue.len(), queue.senders(), queue.len_of(&'a')), (4, 2, 3));
        let order: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        assert_eq!(order, [('a', 0), ('b', 9), ('a', 1), ('a', 2)]);
        assert!(queue.is_empty() && queue.senders() == 0);
    }

    #[test]
    fn a_costly_item_waits_for_as_many_cheap_ones_as_it_is_worth() {
        let mut queue = FairQueue::default();
        (0..2).for_each(|_| queue.push_costing('a', (), 30));
        (0..7).for_each(|_| queue.push_costing('b', (), 10));
        let order = String::from_iter(std::iter::from_fn(|| queue.pop()).map(|(sender, ())| sender));
        assert_eq!(order, "bbabbbabb");
    }
}
