//! Changes to the B+tree. They are made on *open* nodes, which have been copied and are not yet hashed. A *sealed*
//! node is hashed and immutable.
//!
//! A full node splits in half. Nodes are never merged, and are dropped only when empty. So a tree is never deeper
//! than its insertions made it, and a removal touches one path.

use std::ops::Range;
use std::sync::Arc;

use super::node::{Builder, append_entry, key_and_value, place};
use super::unhashed::{Ticket, Unhashed};
use super::{FANOUT, Link, MissingNode, Node, NodeSource};
use crate::Hash;

/// A leaf splits past this size, since every proof carries a whole leaf.
const LEAF_BYTES: usize = 2048;

/// The right half of a node that split, and the least key that it may hold.
type Sibling = (Vec<u8>, Open);

/// A tree or subtree under change.
pub(super) enum Tree {
    Sealed(Link),
    Open(Open),
}

#[derive(Default)]
pub(super) struct Open {
    level: u8,
    /// `None` if the node has been opened since it was last numbered. Its parent's serial is then `None` too.
    serial: Option<u64>,
    /// The node that this was opened from. The entries that have not changed are read from it, and copied only once.
    base: Option<Arc<Node>>,
    /// The entries that were added.
    added: Vec<u8>,
    slots: Vec<Slot>,
}

struct Slot {
    /// The entry's range in the base's bytes, or in the added bytes. A child's hash in it may be out of date.
    entry: Range<u32>,
    /// The entry's index in the base, unless it was added.
    in_base: Option<u8>,
    /// `None` for a value, and for a child of the base that no change has reached. Most children are such.
    child: Option<Box<Tree>>,
}

/// What a key is set to.
pub(super) enum Value<'a> {
    Bytes(&'a [u8]),
    Child(Open),
}

/// Where a search among open nodes ends.
pub(super) enum Reached<'a> {
    Absent,
    Value(&'a [u8]),
    Child(&'a Tree),
    /// The key's own subtree, which is sealed.
    SealedChild(Link),
    /// A sealed subtree that may have the key.
    Sealed(Link),
}

impl Slot {
    #[inline]
    fn bytes<'a>(&self, base: &'a [u8], added: &'a [u8]) -> &'a [u8] {
        &(if self.in_base.is_some() { base } else { added })
            [self.entry.start as usize..self.entry.end as usize]
    }

    /// The child as it is in the base. `None` for a value.
    fn link(&self, base: Option<&Node>) -> Option<Link> {
        base?.link(self.in_base?.into())
    }

    fn take_child(&mut self, base: Option<&Node>) -> Box<Tree> {
        let sealed = |link| Box::new(Tree::Sealed(link));
        self.child.take().or_else(|| self.link(base).map(sealed)).expect("a branch holds children")
    }
}

impl Tree {
    pub(super) fn reach(&self, key: &[u8]) -> Reached<'_> {
        let node = match self {
            Self::Sealed(link) => return Reached::Sealed(link.clone()),
            Self::Open(node) => node,
        };
        let index = node.place(key);
        if node.level == 0 && !node.holds(index, key) {
            return Reached::Absent;
        }
        match &node.slots[index].child {
            Some(child) if node.level > 0 => child.reach(key),
            Some(child) => Reached::Child(child),
            None => match node.slots[index].link(node.base.as_deref()) {
                Some(link) if node.level > 0 => Reached::Sealed(link),
                Some(link) => Reached::SealedChild(link),
                None => Reached::Value(key_and_value(node.entry(index)).1),
            },
        }
    }

    /// The entry with the last key that is less than `key`.
    pub(super) fn last_before(
        &self,
        nodes: &dyn NodeSource,
        key: &[u8],
    ) -> Result<Option<Vec<u8>>, MissingNode> {
        let node = match self {
            Self::Sealed(link) => &Open::of(link.load(nodes)?),
            Self::Open(node) => node,
        };
        let index = node.place(key);
        if node.level == 0 {
            return Ok(index.checked_sub(1).map(|last| node.entry(last).to_vec()));
        }
        // No node below the root is empty, so this looks into two children at most.
        let last_below = |slot: &Slot| match &slot.child {
            Some(child) => child.last_before(nodes, key).transpose(),
            None => Self::Sealed(slot.link(node.base.as_deref())?).last_before(nodes, key).transpose(),
        };
        node.slots[..=index].iter().rev().find_map(last_below).transpose()
    }

    /// Opens the nodes on the path to a key, and returns the key's subtree. In the table of sections, that is a
    /// section's tree.
    pub(super) fn nested(
        &mut self,
        nodes: &dyn NodeSource,
        key: &[u8],
    ) -> Result<Option<&mut Self>, MissingNode> {
        let node = self.open(nodes)?;
        let index = node.place(key);
        if node.level > 0 {
            return node.below(index).nested(nodes, key);
        }
        let has_child = |slot: &Slot| {
            slot.child.is_some() || node.base.as_ref().is_some_and(|base| base.section().is_empty())
        };
        Ok((node.holds(index, key) && has_child(&node.slots[index])).then(|| node.below(index)))
    }

    pub(super) fn insert(
        &mut self,
        nodes: &dyn NodeSource,
        key: &[u8],
        value: Value,
    ) -> Result<(), MissingNode> {
        let root = self.open(nodes)?;
        if let Some((separator, right)) = root.insert(nodes, key, value)? {
            let left = std::mem::take(root);
            root.level = left.level + 1;
            root.slots = vec![root.slot(&[], Value::Child(left)), root.slot(&separator, Value::Child(right))];
        }
        Ok(())
    }

    /// Removes `key` itself, or a range that ends before it, as `cut` says.
    pub(super) fn remove(&mut self, nodes: &dyn NodeSource, key: &[u8], cut: Cut) -> Result<(), MissingNode> {
        self.open(nodes)?.remove(nodes, key, cut)?;
        // Replace a root that has one child with that child. A numbered node counts as sealed here, or the root would
        // depend on which batches were hashed.
        while let Self::Open(root) = self
            && root.serial.is_none()
            && root.level > 0
            && root.slots.len() < 2
        {
            *self = match root.slots.pop() {
                Some(mut only) => *only.take_child(root.base.as_deref()),
                None => Self::Open(Open::default()),
            };
        }
        Ok(())
    }

    /// Gives serial numbers after `last` to the nodes that were opened since the last call, children first.
    pub(super) fn number(&mut self, last: &mut u64) {
        if let Self::Open(Open { serial: serial @ None, slots, .. }) = self {
            slots.iter_mut().filter_map(|slot| slot.child.as_mut()).for_each(|child| child.number(last));
            *last += 1;
            *serial = Some(*last);
        }
    }

    /// Hashes the open nodes of the table of sections and all below it, once they are numbered.
    pub(super) fn seal(self) -> Link {
        match self {
            Self::Sealed(link) => link,
            Self::Open(root) => {
                let mut unhashed = Unhashed::default();
                root.lay_out(&[], &mut unhashed);
                unhashed.hash()
            }
        }
    }

    fn open(&mut self, nodes: &dyn NodeSource) -> Result<&mut Open, MissingNode> {
        if let Self::Sealed(link) = self {
            *self = Self::Open(Open::of(link.load(nodes)?));
        }
        let Self::Open(node) = self else { unreachable!("it was just opened") };
        node.serial = None;
        Ok(node)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cut<'a> {
    At,
    /// The range begins with this key.
    From(&'a [u8]),
}

impl Open {
    fn of(node: Arc<Node>) -> Self {
        node.load_bytes();
        let mut slots = Vec::with_capacity(node.len() + 1);
        let slot = |index: u8| Slot { entry: node.span(index.into()), in_base: Some(index), child: None };
        slots.extend((0..node.len() as u8).map(slot));
        Self { level: node.level(), serial: None, base: Some(node), added: Vec::new(), slots }
    }

    fn below(&mut self, index: usize) -> &mut Tree {
        let child = self.slots[index].take_child(self.base.as_deref());
        self.slots[index].child.insert(child)
    }

    /// Writes the bytes of this node and of the open nodes below it. `section` is empty in the table of sections.
    fn lay_out(self, section: &[u8], unhashed: &mut Unhashed) -> Ticket {
        let Self { level, serial, base: opened_from, added, slots } = self;
        let base = opened_from.as_ref().map_or(&[][..], |base| base.bytes());
        let size = (slots.len(), slots.iter().map(|slot| slot.entry.len()).sum());
        let name = if level == 0 { section } else { &[] };
        let mut node = Builder::new(level, serial.expect("the nodes are numbered"), name, size);
        if !name.is_empty() {
            slots.iter().for_each(|slot| node.push(slot.bytes(base, &added)));
            return unhashed.add(node, &[]);
        }
        let held = opened_from.as_ref().map(|base| base.held_to_share());
        for slot in &slots {
            let unchanged = held.as_ref().zip(slot.in_base).filter(|_| slot.child.is_none());
            let child = unchanged.and_then(|(held, index)| held.get(usize::from(index))?.clone());
            node.push_child(slot.bytes(base, &added), child);
        }
        drop(held);
        let mut children = Vec::new();
        for (index, slot) in slots.into_iter().enumerate().filter(|(_, slot)| slot.child.is_some()) {
            let section = if level == 0 { key_and_value(slot.bytes(base, &added)).0 } else { section };
            match *slot.child.expect("the others were left out") {
                Tree::Sealed(link) => node.set_child(index, link),
                Tree::Open(child) => children.push((index, child.lay_out(section, unhashed))),
            }
        }
        unhashed.add(node, &children)
    }

    /// Appends an entry's bytes, and returns a slot for the caller to insert.
    fn slot(&mut self, key: &[u8], value: Value) -> Slot {
        let (value, child) = match value {
            Value::Bytes(value) => (value, None),
            Value::Child(child) => (&[0; size_of::<Hash>()][..], Some(Box::new(Tree::Open(child)))),
        };
        Slot { entry: append_entry(&mut self.added, key, value), in_base: None, child }
    }

    #[inline]
    fn entry(&self, index: usize) -> &[u8] {
        self.slots[index].bytes(self.base.as_ref().map_or(&[], |base| base.bytes()), &self.added)
    }

    #[inline]
    fn key(&self, index: usize) -> &[u8] {
        key_and_value(self.entry(index)).0
    }

    fn place(&self, key: &[u8]) -> usize {
        place(self.level, self.slots.len(), |at| self.key(at), key)
    }

    fn holds(&self, index: usize, key: &[u8]) -> bool {
        index < self.slots.len() && self.key(index) == key
    }

    /// Sets a key's value. Returns the new right sibling if this node had to split.
    fn insert(
        &mut self,
        nodes: &dyn NodeSource,
        key: &[u8],
        value: Value,
    ) -> Result<Option<Sibling>, MissingNode> {
        let index = self.place(key);
        if self.level > 0 {
            if let Some((separator, right)) = self.below(index).open(nodes)?.insert(nodes, key, value)? {
                let slot = self.slot(&separator, Value::Child(right));
                self.slots.insert(index + 1, slot);
            }
        } else if self.holds(index, key) {
            self.slots[index] = self.slot(key, value);
        } else {
            let slot = self.slot(key, value);
            self.slots.insert(index, slot);
        }
        Ok(self.is_overfull().then(|| self.split()))
    }

    fn is_overfull(&self) -> bool {
        let bytes = || self.slots.iter().map(|slot| slot.entry.len()).sum::<usize>();
        self.slots.len() > FANOUT || (self.level == 0 && self.slots.len() > 1 && bytes() > LEAF_BYTES)
    }

    fn split(&mut self) -> Sibling {
        let middle = self.slots.len() / 2;
        let (last, first) = (self.key(middle - 1), self.key(middle));
        // Between leaves, the separator is the shortest key that tells them apart.
        let shared = last.iter().zip(first).take_while(|(a, b)| a == b).count();
        let separator = if self.level == 0 { &first[..=shared] } else { first }.to_vec();
        let mut right = Self { level: self.level, base: self.base.clone(), ..Self::default() };
        right.slots.reserve(FANOUT + 1);
        right.slots.extend(self.slots.drain(middle..));
        for slot in right.slots.iter_mut().filter(|slot| slot.in_base.is_none()) {
            let (key, value) = key_and_value(slot.bytes(&[], &self.added));
            slot.entry = append_entry(&mut right.added, key, value);
        }
        (separator, right)
    }

    fn remove(&mut self, nodes: &dyn NodeSource, key: &[u8], cut: Cut) -> Result<(), MissingNode> {
        let last = self.place(key);
        let first = match cut {
            Cut::At => last,
            Cut::From(start) => self.place(start),
        };
        if self.level == 0 {
            self.slots.drain(first..last + usize::from(cut == Cut::At && self.holds(last, key)));
            return Ok(());
        }
        // The children between the first and the last are dropped whole, without being read.
        self.remove_in_child(nodes, last, key, cut)?;
        if first < last {
            self.slots.drain(first + 1..last);
            self.remove_in_child(nodes, first, key, cut)?;
        }
        Ok(())
    }

    fn remove_in_child(
        &mut self,
        nodes: &dyn NodeSource,
        index: usize,
        key: &[u8],
        cut: Cut,
    ) -> Result<(), MissingNode> {
        let child = self.below(index).open(nodes)?;
        child.remove(nodes, key, cut)?;
        if child.slots.is_empty() {
            self.slots.remove(index);
        }
        Ok(())
    }
}
