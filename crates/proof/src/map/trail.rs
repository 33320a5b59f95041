//! Working on a map of which only some nodes are held, as a cache does.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Link, Map, MissingNode, Node, NodeSource, Place};
use crate::{Blob, Hash};

/// What another server needs in order to find a node. One that is not flushed there can be found only from the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Address {
    pub hash: Hash,
    /// The index of the child to take at each step from the root.
    pub path: Vec<u8>,
}

impl Address {
    pub fn child(&self, index: usize, hash: Hash) -> Self {
        Self { hash, path: [&self.path[..], &[index as u8]].concat() }
    }
}

/// A source of one map's nodes that notes which were asked for.
///
/// It takes a node that the map lacks from those on offer. They need no trust, since each is asked for by its hash.
pub struct Trail {
    map: Map,
    offered: BTreeMap<Hash, Arc<Node>>,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    /// Each child of a visited node, with its parent and its index there.
    children: BTreeMap<Hash, (Link, Hash, u8)>,
    visited: BTreeMap<Hash, Arc<Node>>,
    taken: Vec<(Hash, Blob)>,
    lacking: Vec<Hash>,
}

impl Trail {
    pub fn new(map: &Map, offered: Vec<Blob>) -> Arc<Self> {
        let offered = offered.into_iter().filter_map(|bytes| Node::decode(bytes).ok());
        let offered = offered.map(|node| (node.hash(), Arc::new(node))).collect();
        Arc::new(Self { map: map.clone(), offered, notes: Mutex::default() })
    }

    pub fn visited(&self) -> Vec<Blob> {
        self.notes().visited.values().map(|node| node.bytes().clone()).collect()
    }

    /// The offered nodes that have been used since the last call, each in a buffer of its own.
    pub fn take_used(&self) -> Vec<(Hash, Blob)> {
        std::mem::take(&mut self.notes().taken)
    }

    /// The nodes that were asked for in vain, in that order.
    pub fn lacking(&self) -> Vec<Address> {
        let notes = self.notes();
        let lacking = notes.lacking.iter().filter(|hash| !notes.visited.contains_key(hash));
        lacking.map(|hash| notes.address(*hash)).collect()
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Notes {
    fn address(&self, hash: Hash) -> Address {
        let (mut path, mut child) = (Vec::new(), hash);
        while let Some((_, parent, index)) = self.children.get(&child) {
            path.push(*index);
            child = *parent;
        }
        path.reverse();
        Address { hash, path }
    }
}

impl NodeSource for Trail {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        let mut notes = self.notes();
        if let Some(node) = notes.visited.get(hash) {
            return Ok(Arc::clone(node));
        }
        let link = match notes.children.get(hash) {
            Some((link, ..)) => link.clone(),
            None if *hash == self.map.root() => self.map.root.clone(),
            None => Link::stored(*hash),
        };
        let node = match (link.load(&*self.map.nodes), self.offered.get(hash)) {
            (Ok(node), _) => node,
            (Err(_), Some(offered)) => {
                notes.taken.push((*hash, offered.bytes().to_vec().into()));
                Arc::clone(offered)
            }
            (Err(missing), None) => {
                if !notes.lacking.contains(hash) {
                    notes.lacking.push(*hash);
                }
                return Err(missing);
            }
        };
        // ⚠ The caller must get no pointers to children, or it would not ask for those.
        let bare = if node.is_flushed() { Arc::clone(&node) } else { Arc::new(node.copy()) };
        for (index, link) in (0..node.len()).filter_map(|index| Some((index, node.link(index)?))) {
            notes.children.entry(link.hash).or_insert((link, *hash, index as u8));
        }
        notes.visited.insert(*hash, Arc::clone(&bare));
        Ok(bare)
    }
}

impl Map {
    /// The node with this hash, if it is stored, or is at this path.
    pub fn node_at(&self, Address { hash, path }: &Address) -> Option<Arc<Node>> {
        if let Ok(stored) = self.nodes.node(hash) {
            return Some(stored);
        }
        let mut node = self.root.held.clone()?;
        for index in path.iter().map(|index| usize::from(*index)) {
            let child = node.held().get(index)?.clone()?;
            node = child;
        }
        Some(node).filter(|node| node.hash() == *hash)
    }

    /// The sections' leaves in order, from the one in which this key of this section belongs. It leaves out whatever is
    /// below a node that is not held, or does not fit its place.
    pub(crate) fn held_leaves(&self, section: &[u8], key: &[u8]) -> impl Iterator<Item = Arc<Node>> {
        let mut wanted = vec![(self.root.clone(), Place::default())];
        std::iter::from_fn(move || {
            loop {
                let (link, place) = wanted.pop()?;
                if place.ends_before(section, key) {
                    continue;
                }
                let Ok(node) = link.load(&*self.nodes) else { continue };
                let Ok(children) = place.check(&node) else { continue };
                if !node.section().is_empty() {
                    return Some(node);
                }
                let children = children.into_iter().enumerate().rev();
                wanted.extend(children.filter_map(|(index, (_, place))| Some((node.link(index)?, place))));
            }
        })
    }
}

/// As [`each_hash`](super::each_hash), but it leaves out whatever is below a node that is not held, or does not fit its
/// place.
pub fn each_held_hash(nodes: &dyn NodeSource, root: Hash, mut visit: impl FnMut(&Hash)) {
    let mut wanted = vec![(root, Place::default())];
    while let Some((hash, place)) = wanted.pop() {
        visit(&hash);
        let Ok(node) = nodes.node(&hash) else { continue };
        let children = place.check(&node).unwrap_or_default();
        if place.is_in_a_section() && node.level() == 1 {
            children.iter().for_each(|(leaf, _)| visit(leaf));
        } else {
            wanted.extend(children);
        }
    }
}
