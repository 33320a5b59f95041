//! An ordered, copy-on-write Merkle map: a B+tree of sections, each a B+tree of keys and values.
//!
//! - A proof is the nodes that a lookup fetches, in order. It shows nothing of other sections but their
//!   names and hashes.
//! - Every node has a serial number, one more than the node made before it. So no hash occurs twice in a map, and a
//!   hash that a map has dropped never returns. The store can therefore delete a node without counting references.
//! - A node holds its new children by pointer until it is flushed. After that they are fetched by hash, so
//!   memory grows with the changes since the last flush, and not with the map.

mod cursor;
mod editor;
mod fetch;
mod flush;
mod gone;
mod node;
mod open;
mod place;
mod source;
#[cfg(test)]
mod tests;
mod trail;
mod unhashed;

use std::sync::Arc;

use borsh::BorshDeserialize;

use crate::Hash;

pub(crate) use cursor::{Cursor, Reader};
pub(crate) use editor::Editor;
pub(crate) use fetch::{Cached, Fetch, Recorder, Replay, Scrubbing};
pub use flush::each_hash;
pub use node::{Node, NodeId};
pub use place::Place;
pub use source::{MemoryNodes, MissingNode, NodeSource};
pub use trail::{Address, Trail, each_held_hash};

/// The most entries in a node.
const FANOUT: usize = 16;

/// One immutable version of a map. Clones are cheap.
#[derive(Clone)]
pub struct Map {
    root: Link,
    nodes: Arc<dyn NodeSource>,
}

/// A reference to a node: its hash, and also a pointer while the node may not be in the source yet.
#[derive(Clone)]
pub(crate) struct Link {
    hash: Hash,
    held: Option<Arc<Node>>,
}

impl Map {
    pub(crate) fn empty(nodes: Arc<dyn NodeSource>) -> Self {
        Self { root: Link::to(node::Builder::new(0, 0, &[], (0, 0)).finish()), nodes }
    }

    pub(crate) fn stored(root: Hash, nodes: Arc<dyn NodeSource>) -> Self {
        Self { root: Link::stored(root), nodes }
    }

    pub fn root(&self) -> Hash {
        self.root.hash
    }

    /// Every node in order, but for those that cannot be read and all below them.
    pub(crate) fn readable_nodes(&self) -> impl Iterator<Item = Arc<Node>> {
        let mut links = vec![self.root.clone()];
        std::iter::from_fn(move || {
            loop {
                let Link { hash, held } = links.pop()?;
                if let Some(node) = held.or_else(|| self.nodes.node(&hash).ok()) {
                    links.extend((0..node.len()).rev().filter_map(|index| node.link(index)));
                    return Some(node);
                }
            }
        })
    }

    pub(crate) fn reader(&self) -> Reader<&dyn NodeSource> {
        Reader::new(self.root.clone(), &*self.nodes)
    }

    /// A reader that also checks the stored copy of each node that it fetches.
    pub(crate) fn scrubber(&self) -> Reader<Scrubbing<'_>> {
        Reader::new(self.root.clone(), Scrubbing(&*self.nodes))
    }

    /// A reader that keeps what it fetches, as a proof.
    pub(crate) fn prover<'a>(&'a self, held: &'a [NodeId]) -> Reader<Recorder<'a>> {
        Reader::new(self.root.clone(), Recorder::new(&*self.nodes, held))
    }
}

impl Link {
    fn to(node: Node) -> Self {
        Self { hash: node.hash(), held: Some(Arc::new(node)) }
    }

    pub(crate) fn stored(hash: Hash) -> Self {
        Self { hash, held: None }
    }

    pub(crate) fn hash(&self) -> Hash {
        self.hash
    }

    /// The leaf below this link that has exactly this key, with the key's index.
    fn find(&self, fetch: &mut impl Fetch, key: &[u8]) -> Result<Option<(Arc<Node>, usize)>, MissingNode> {
        let mut node = fetch.fetch(self)?;
        loop {
            let index = node.place(key);
            if node.level() == 0 {
                return Ok((index < node.len() && node.key(index) == key).then_some((node, index)));
            }
            node = fetch.fetch(&node.link(index).expect("a branch holds hashes"))?;
        }
    }

    /// The value of a key in the section whose root this is. It fetches what a cursor would, and keeps no path.
    fn get<T: BorshDeserialize>(&self, fetch: &mut impl Fetch, key: &[u8]) -> Result<Option<T>, MissingNode> {
        let Some((leaf, index)) = self.find(fetch, key)? else { return Ok(None) };
        crate::extension::value(leaf.value(index)).map(Some).map_err(|_| MissingNode(leaf.hash()))
    }

    fn load(&self, nodes: &dyn NodeSource) -> Result<Arc<Node>, MissingNode> {
        self.held.clone().map_or_else(|| nodes.node(&self.hash), Ok)
    }
}
