//! A [`FairQueue`](crate::FairQueue) with two levels, so that a group gains nothing by having more senders.
//!
//! On a server's loop most senders have one item at a time, so their queues are made and dropped all the while. This keeps the
//! memory of those that were dropped for the next, and so allocates nothing. It cannot be searched or walked.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;

/// The room for items that a queue keeps once it is empty.
const SPARE_ITEMS: usize = 16;

/// A timed item is passed by later ones only until all of those together have cost this many times as much as it has.
const FORGIVEN_AFTER: u64 = 8;

/// Groups get equal shares, and each group's share is divided among its senders. A sender is in one group.
pub struct GroupFairQueue<Group, Sender, Item> {
    order: Order,
    /// Each group has one entry for each of its items, with that item's cost, and an order of its own senders.
    groups: Queues<Group, (), Order>,
    senders: Queues<Sender, Item, ()>,
    len: usize,
    /// How far timed items have moved the clocks on.
    aged: u64,
}

/// Self-clocked fair queueing among numbered queues.
#[derive(Default)]
struct Order {
    /// The virtual finish time of each queue's next item, a count that breaks ties, and the queue's number.
    next: BinaryHeap<Reverse<(u64, u64, usize)>>,
    clock: u64,
    scheduled: u64,
    aged: u64,
}

/// Numbered queues, of which those that have items can be found by key.
struct Queues<Key, Item, Extra> {
    numbers: HashMap<Key, usize>,
    all: Vec<Queue<Key, Item, Extra>>,
    unused: Vec<usize>,
}

struct Queue<Key, Item, Extra> {
    key: Key,
    items: VecDeque<(Item, usize)>,
    extra: Extra,
}

impl<Group, Sender, Item> Default for GroupFairQueue<Group, Sender, Item> {
    fn default() -> Self {
        Self { order: Order::default(), groups: Queues::new(), senders: Queues::new(), len: 0, aged: 0 }
    }
}

impl<Group: Copy + Eq + Hash, Sender: Copy + Eq + Hash, Item> GroupFairQueue<Group, Sender, Item> {
    pub fn push_costing(&mut self, group: Group, sender: Sender, item: Item, cost: usize) {
        let group = self.groups.push(group, (), cost, self.order.aged_to(self.aged));
        self.senders.push(sender, item, cost, group.extra.aged_to(self.aged));
        self.len += 1;
    }

    /// For a cost that was read from the clock, and so may include a wait for a core. Among thousands of senders, it would take
    /// minutes until each of them had had as much. So such a cost is also [forgiven](FORGIVEN_AFTER) by their work together.
    pub fn push_timed(&mut self, group: Group, sender: Sender, item: Item, took: Duration) {
        self.aged += took.as_nanos() as u64 / FORGIVEN_AFTER;
        self.push_costing(group, sender, item, took.as_nanos() as usize);
    }

    pub fn pop(&mut self) -> Option<(Sender, Item)> {
        let (group, ()) = self.groups.pop(&mut self.order)?;
        let (sender, item) = self.senders.pop(&mut group.extra)?;
        self.len -= 1;
        Some((sender.key, item))
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.order.next.is_empty()
    }
}

impl Order {
    fn aged_to(&mut self, aged: u64) -> &mut Self {
        self.clock += aged - std::mem::replace(&mut self.aged, aged);
        self
    }

    fn schedule(&mut self, queue: usize, cost: usize) {
        self.scheduled += 1;
        self.next.push(Reverse((self.clock + cost as u64, self.scheduled, queue)));
    }
}

impl<Key, Item, Extra> Queues<Key, Item, Extra> {
    fn new() -> Self {
        Self { numbers: HashMap::default(), all: Vec::new(), unused: Vec::new() }
    }
}

impl<Key: Copy + Eq + Hash, Item, Extra: Default> Queues<Key, Item, Extra> {
    fn push(&mut self, key: Key, item: Item, cost: usize, order: &mut Order) -> &mut Queue<Key, Item, Extra> {
        let number = *self.numbers.entry(key).or_insert_with(|| self.unused.pop().unwrap_or(self.all.len()));
        if number == self.all.len() {
            self.all.push(Queue { key, items: VecDeque::new(), extra: Extra::default() });
        }
        let queue = &mut self.all[number];
        if queue.items.is_empty() {
            queue.key = key;
            order.schedule(number, cost);
        }
        queue.items.push_back((item, cost));
        queue
    }

    fn pop(&mut self, order: &mut Order) -> Option<(&mut Queue<Key, Item, Extra>, Item)> {
        let Reverse((finish, _, number)) = order.next.pop()?;
        order.clock = order.clock.max(finish);
        let queue = &mut self.all[number];
        let (item, _) = queue.items.pop_front().expect("only a queue that has items is scheduled");
        if let Some(&(_, cost)) = queue.items.front() {
            order.schedule(number, cost);
        } else {
            self.numbers.remove(&queue.key);
            self.unused.push(number);
            queue.items.shrink_to(SPARE_ITEMS);
            order.next.shrink_to(if order.next.is_empty() { SPARE_ITEMS } else { usize::MAX });
        }
        Some((queue, item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_gains_nothing_by_its_senders_and_shares_its_part_among_them() {
        let mut queue = GroupFairQueue::default();
        "aaabc".chars().for_each(|sender| queue.push_costing(0, sender, (), 10));
        "zzz".chars().for_each(|sender| queue.push_costing(1, sender, (), 10));
        let order = String::from_iter(std::iter::from_fn(|| queue.pop()).map(|(sender, ())| sender));
        assert_eq!((order.as_str(), queue.len()), ("azbzczaa", 0));
    }
}
