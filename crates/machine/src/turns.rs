//! A queue in which senders take turns, so that one who floods it delays only itself.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

/// Each sender's items leave in the order in which they came.
pub struct Turns<Sender, Item> {
    /// None is empty.
    lines: BTreeMap<Sender, VecDeque<Item>>,
    /// Those who have a line, next first.
    order: VecDeque<Sender>,
    len: usize,
}

impl<Sender, Item> Default for Turns<Sender, Item> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), order: VecDeque::new(), len: 0 }
    }
}

impl<Sender: Copy + Ord, Item> Turns<Sender, Item> {
    pub fn push(&mut self, sender: Sender, item: Item) {
        let line = self.lines.entry(sender).or_default();
        if line.is_empty() {
            self.order.push_back(sender);
        }
        line.push_back(item);
        self.len += 1;
    }

    pub fn pop(&mut self) -> Option<(Sender, Item)> {
        let sender = self.order.pop_front()?;
        let Entry::Occupied(mut line) = self.lines.entry(sender) else {
            unreachable!("only those who have a line have a turn")
        };
        let item = line.get_mut().pop_front().expect("no line is empty");
        if line.get().is_empty() {
            line.remove();
        } else {
            self.order.push_back(sender);
        }
        self.len -= 1;
        Some((sender, item))
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// How many senders have something waiting.
    pub fn senders(&self) -> usize {
        self.lines.len()
    }

    pub fn len_of(&self, sender: &Sender) -> usize {
        self.lines.get(sender).map_or(0, VecDeque::len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latecomer_waits_for_one_item_of_each_flood() {
        let mut turns = Turns::default();
        (0..3).for_each(|item| turns.push('a', item));
        turns.push('b', 9);
        assert_eq!((turns.len(), turns.senders(), turns.len_of(&'a')), (4, 2, 3));
        let order: Vec<_> = std::iter::from_fn(|| turns.pop()).collect();
        assert_eq!(order, [('a', 0), ('b', 9), ('a', 1), ('a', 2)]);
        assert!(turns.is_empty() && turns.senders() == 0);
    }
}
