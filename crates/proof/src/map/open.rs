//! The B+tree's changes, made on nodes that are open: copied, and not yet hashed.
//!
//! A full node splits in half. Nodes are never merged, only dropped when empty: a tree then stays as
//! shallow as its insertions made it, and a removal touches one path.

use std::sync::Arc;

use bytes::Bytes;

use super::node::{encode_entry, key_and_value, place};
use super::{FANOUT, Link, MissingNode, Node, NodeSource};
use crate::Hash;

/// A leaf splits past this size, since every proof carries a whole one.
const LEAF_BYTES: usize = 2048;

/// A tree or subtree under change.
pub(super) enum Tree {
    Sealed(Link),
    Open(Open),
}

#[derive(Default)]
pub(super) struct Open {
    level: u8,
    slots: Vec<Slot>,
}

pub(super) struct Slot {
    /// As it is encoded in a node. The hash in it is out of date while the child is open.
    entry: Bytes,
    /// `None` for a value.
    pub(super) child: Option<Tree>,
}

/// Where a search among open nodes ends.
pub(super) enum Reached<'a> {
    Slot(Option<&'a Slot>),
    Sealed(&'a Link),
}

impl Slot {
    pub(super) fn of_value(key: &[u8], value: &[u8]) -> Self {
        Self { entry: encode_entry(key, value), child: None }
    }

    pub(super) fn of_child(key: &[u8], child: Open) -> Self {
        Self { entry: encode_entry(key, &Hash::default().0), child: Some(Tree::Open(child)) }
    }

    fn key(&self) -> &[u8] {
        key_and_value(&self.entry).0
    }

    pub(super) fn value(&self) -> &[u8] {
        key_and_value(&self.entry).1
    }

    fn below(&mut self) -> &mut Tree {
        self.child.as_mut().expect("a branch holds children")
    }
}

impl Tree {
    pub(super) fn reach(&self, key: &[u8]) -> Reached<'_> {
        match self {
            Self::Sealed(link) => Reached::Sealed(link),
            Self::Open(node) => match node.slots.get(node.place(key)) {
                Some(Slot { child: Some(child), .. }) if node.level > 0 => child.reach(key),
                slot => Reached::Slot(slot.filter(|slot| slot.key() == key)),
            },
        }
    }

    /// Opens the way to a key, and gives the tree that hangs from it.
    pub(super) fn nested(
        &mut self,
        nodes: &dyn NodeSource,
        key: &[u8],
    ) -> Result<Option<&mut Self>, MissingNode> {
        let node = self.open(nodes)?;
        let index = node.place(key);
        if node.level > 0 {
            return node.slots[index].below().nested(nodes, key);
        }
        Ok(node.slots.get_mut(index).filter(|slot| slot.key() == key).and_then(|slot| slot.child.as_mut()))
    }

    pub(super) fn insert(&mut self, nodes: &dyn NodeSource, slot: Slot) -> Result<(), MissingNode> {
        let root = self.open(nodes)?;
        if let Some(right) = root.insert(nodes, slot)? {
            let left = std::mem::take(root);
            *root = Open { level: left.level + 1, slots: vec![Slot::of_child(&[], left), right] };
        }
        Ok(())
    }

    /// Removes `key` itself, or else everything before it.
    pub(super) fn remove(&mut self, nodes: &dyn NodeSource, key: &[u8], cut: Cut) -> Result<(), MissingNode> {
        self.open(nodes)?.remove(nodes, key, cut)?;
        while let Self::Open(root) = self
            && root.level > 0
            && root.slots.len() < 2
        {
            *self = root.slots.pop().and_then(|only| only.child).unwrap_or(Self::Open(Open::default()));
        }
        Ok(())
    }

    /// Hashes the open nodes, children first, and numbers them on from `serial`. `section` is empty for
    /// the table of sections.
    pub(super) fn seal(self, section: &[u8], serial: &mut u64) -> Link {
        let Open { level, mut slots } = match self {
            Self::Sealed(link) => return link,
            Self::Open(node) => node,
        };
        let mut held = Vec::with_capacity(if level == 0 && !section.is_empty() { 0 } else { slots.len() });
        for slot in &mut slots {
            let Some(child) = slot.child.take() else { continue };
            let link = child.seal(if level == 0 { slot.key() } else { section }, serial);
            if slot.value() != link.hash.0 {
                slot.entry = encode_entry(slot.key(), &link.hash.0);
            }
            held.push(link.held);
        }
        *serial += 1;
        let section = if level == 0 { section } else { &[] };
        Link::to(Node::new(level, *serial, section, slots.iter().map(|slot| &*slot.entry), held))
    }

    fn open(&mut self, nodes: &dyn NodeSource) -> Result<&mut Open, MissingNode> {
        if let Self::Sealed(link) = self {
            *self = Self::Open(Open::copy_of(&link.load(nodes)?));
        }
        let Self::Open(node) = self else { unreachable!("it was just opened") };
        Ok(node)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cut {
    At,
    Before,
}

impl Open {
    fn copy_of(node: &Arc<Node>) -> Self {
        let (mut hashes, mut held) = (node.children(), node.held().into_iter());
        let mut slots = Vec::with_capacity(node.len() + 1);
        slots.extend((0..node.len()).map(|index| Slot {
            entry: node.entry(index),
            child: hashes.next().map(|hash| Tree::Sealed(Link { hash, held: held.next().flatten() })),
        }));
        Self { level: node.level(), slots }
    }

    fn place(&self, key: &[u8]) -> usize {
        place(self.level, self.slots.len(), |at| self.slots[at].key(), key)
    }

    fn holds(&self, index: usize, key: &[u8]) -> bool {
        self.slots.get(index).is_some_and(|slot| slot.key() == key)
    }

    /// Gives the new right sibling if this node had to split.
    fn insert(&mut self, nodes: &dyn NodeSource, slot: Slot) -> Result<Option<Slot>, MissingNode> {
        let index = self.place(slot.key());
        if self.level > 0 {
            if let Some(sibling) = self.slots[index].below().open(nodes)?.insert(nodes, slot)? {
                self.slots.insert(index + 1, sibling);
            }
        } else if self.holds(index, slot.key()) {
            self.slots[index] = slot;
        } else {
            self.slots.insert(index, slot);
        }
        Ok(self.is_overfull().then(|| self.split()))
    }

    fn is_overfull(&self) -> bool {
        let bytes = || self.slots.iter().map(|slot| slot.entry.len()).sum::<usize>();
        self.slots.len() > FANOUT || (self.level == 0 && self.slots.len() > 1 && bytes() > LEAF_BYTES)
    }

    fn split(&mut self) -> Slot {
        let middle = self.slots.len() / 2;
        let (last, first) = (self.slots[middle - 1].key(), self.slots[middle].key());
        // Between leaves, the shortest key that tells them apart will do.
        let shared = last.iter().zip(first).take_while(|(a, b)| a == b).count();
        let separator = if self.level == 0 { &first[..=shared] } else { first }.to_vec();
        Slot::of_child(&separator, Self { level: self.level, slots: self.slots.split_off(middle) })
    }

    fn remove(&mut self, nodes: &dyn NodeSource, key: &[u8], cut: Cut) -> Result<(), MissingNode> {
        let index = self.place(key);
        let spent = if self.level > 0 {
            let child = self.slots[index].below().open(nodes)?;
            child.remove(nodes, key, cut)?;
            child.slots.is_empty()
        } else {
            cut == Cut::At && self.holds(index, key)
        };
        let start = if cut == Cut::Before { 0 } else { index };
        self.slots.drain(start..index + usize::from(spent));
        Ok(())
    }
}
