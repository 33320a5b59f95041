//! The order of a [`GroupFairQueue`](crate::GroupFairQueue), for a server's loop, where every message takes several turns.
//!
//! Most senders there have one item at a time, so their queues are made and dropped all the while. This keeps the
//! memory of those that were dropped for the next, and so allocates nothing. It cannot be searched or walked.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::hash::Hash;

use foldhash::HashMap;

/// The room for items that a queue keeps once it is empty.
const SPARE_ITEMS: usize = 16;

/// Groups get equal shares, and each group's share is divided among its senders. A sender is in one group.
pub struct Rota<Key, Item> {
    order: Order,
    /// Each group has one entry for each of its items, with that item's cost, and an order of its own senders.
    groups: Queues<Key, (), Order>,
    senders: Queues<Key, Item, ()>,
}

/// Self-clocked fair queueing among numbered queues.
#[derive(Default)]
struct Order {
    /// The virtual finish time of each queue's next item, a count that breaks ties, and the queue's number.
    next: BinaryHeap<Reverse<(u64, u64, usize)>>,
    clock: u64,
    scheduled: u64,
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

impl<Key, Item> Default for Rota<Key, Item> {
    fn default() -> Self {
        Self { order: Order::default(), groups: Queues::new(), senders: Queues::new() }
    }
}

impl<Key: Copy + Eq + Hash, Item> Rota<Key, Item> {
    pub fn push_costing(&mut self, group: Key, sender: Key, item: Item, cost: usize) {
        let group = self.groups.push(group, (), cost, &mut self.order);
        self.senders.push(sender, item, cost, &mut group.extra);
    }

    pub fn pop(&mut self) -> Option<(Key, Item)> {
        let (group, ()) = self.groups.pop(&mut self.order)?;
        let (sender, item) = self.senders.pop(&mut group.extra)?;
        Some((sender.key, item))
    }

    pub fn is_empty(&self) -> bool {
        self.order.next.is_empty()
    }
}

impl Order {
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
    use super::Rota;
    use crate::GroupFairQueue;

    #[test]
    fn its_order_is_that_of_a_group_fair_queue() {
        let (mut rota, mut queue) = (Rota::default(), GroupFairQueue::default());
        for step in 0..50_000_u32 {
            let [choice, sender, cost, ..] = keel_proof::Hash::of("step", &step).0;
            // The queues fill and drain in turn.
            if choice < if step / 500 % 2 == 0 { 160 } else { 80 } {
                rota.push_costing(sender % 4, sender % 16, step, cost.into());
                queue.push_costing(sender % 4, sender % 16, step, cost.into());
            } else {
                assert_eq!(rota.pop(), queue.pop());
            }
            assert_eq!(rota.is_empty(), queue.is_empty());
        }
    }
}
