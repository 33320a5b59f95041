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
        self.pop_from(|_| true)
    }

    /// Pops the next item of an eligible sender. The other senders keep their places.
    fn pop_from(&mut self, is_eligible: impl Fn(&Sender) -> bool) -> Option<(Sender, Item)> {
        let ((finish, _), sender) = self.order.extract_if(.., |_, sender| is_eligible(sender)).next()?;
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

/// A fair queue with two levels: the groups get equal shares, and each group's share is divided among its senders.
/// So a group gains nothing by having more senders.
pub struct GroupFairQueue<Group, Sender, Item> {
    /// Decides which group is next. It has one entry for each queued item, with that item's cost.
    order: FairQueue<Group, ()>,
    /// No group is empty.
    groups: BTreeMap<Group, FairQueue<Sender, Item>>,
}

impl<Group, Sender, Item> Default for GroupFairQueue<Group, Sender, Item> {
    fn default() -> Self {
        Self { order: FairQueue::default(), groups: BTreeMap::new() }
    }
}

impl<Group: Copy + Ord, Sender: Copy + Ord, Item> GroupFairQueue<Group, Sender, Item> {
    pub fn push_costing(&mut self, group: Group, sender: Sender, item: Item, cost: usize) {
        self.order.push_costing(group, (), cost);
        self.groups.entry(group).or_default().push_costing(sender, item, cost);
    }

    pub fn pop(&mut self) -> Option<(Sender, Item)> {
        self.pop_from(|_| true)
    }

    /// Pops the next item of an eligible group. The other groups keep their places.
    pub fn pop_from(&mut self, is_eligible: impl Fn(&Group) -> bool) -> Option<(Sender, Item)> {
        let (group, ()) = self.order.pop_from(is_eligible)?;
        let senders = self.groups.get_mut(&group).expect("only a group that has items has a turn");
        let next = senders.pop();
        if senders.is_empty() {
            self.groups.remove(&group);
        }
        next
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// How many groups have something waiting.
    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Group, &FairQueue<Sender, Item>)> {
        self.groups.iter()
    }

    /// What this group has waiting, if anything.
    pub fn group(&self, group: &Group) -> Option<&FairQueue<Sender, Item>> {
        self.groups.get(group)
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

    #[test]
    fn a_group_gains_nothing_by_its_senders_and_shares_its_part_among_them() {
        let mut queue = GroupFairQueue::default();
        "aaabc".chars().for_each(|sender| queue.push_costing(0, sender, (), 10));
        "zzz".chars().for_each(|sender| queue.push_costing(1, sender, (), 10));
        let order = String::from_iter(std::iter::from_fn(|| queue.pop()).map(|(sender, ())| sender));
        assert_eq!((order.as_str(), queue.groups()), ("azbzczaa", 0));
    }
}
