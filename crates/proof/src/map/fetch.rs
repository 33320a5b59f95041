//! The ways for a lookup to get its nodes: to read, to prove, to verify, and to see which nodes a cache has.

use std::sync::Arc;

use super::{Link, MissingNode, Node, NodeId, NodeSource};
use crate::{Blob, Hash, Proof};

pub(crate) trait Fetch {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode>;

    /// See [`NodeSource::foresee`].
    fn foresee(&self, _: &[Hash]) {}
}

impl Fetch for &dyn NodeSource {
    fn foresee(&self, hashes: &[Hash]) {
        NodeSource::foresee(*self, hashes);
    }

    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        link.load(*self)
    }
}

/// Makes a proof: records the bytes of each node that it fetches, except for the nodes that the client already holds.
pub(crate) struct Recorder<'a> {
    nodes: &'a dyn NodeSource,
    held: &'a [NodeId],
    pub(crate) proof: Proof,
}

impl<'a> Recorder<'a> {
    pub(super) fn new(nodes: &'a dyn NodeSource, held: &'a [NodeId]) -> Self {
        Self { nodes, held, proof: Proof(Vec::with_capacity(12)) }
    }
}

impl Fetch for Recorder<'_> {
    fn foresee(&self, hashes: &[Hash]) {
        self.nodes.foresee(hashes);
    }

    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        let node = link.load(self.nodes)?;
        if !self.held.contains(&NodeId::of(&link.hash)) {
            self.proof.0.push(node.bytes().clone());
        }
        Ok(node)
    }
}

/// Verifies a proof: returns the held node with the wanted hash, or else the proof's next node, which must have that
/// hash. No node of the proof is used twice, so without held nodes the work is in proportion to the proof's size,
/// whatever it contains.
pub(crate) struct Replay<'a> {
    proof: std::slice::Iter<'a, Blob>,
    held: &'a [Arc<Node>],
    pub(crate) visited: Vec<Arc<Node>>,
}

impl<'a> Replay<'a> {
    pub(crate) fn new(proof: &'a Proof, held: &'a [Arc<Node>]) -> Self {
        Self { proof: proof.0.iter(), held, visited: Vec::with_capacity(12) }
    }

    /// The nodes of the proof that have not been used.
    pub(crate) fn rest(&self) -> &[Blob] {
        self.proof.as_slice()
    }
}

impl Fetch for Replay<'_> {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        let held = self.held.iter().find(|node| node.hash() == link.hash).cloned();
        let node = held.or_else(|| Node::decode(self.proof.next()?.clone()).ok().map(Arc::new));
        let node = node.filter(|node| node.hash() == link.hash).ok_or(MissingNode(link.hash))?;
        self.visited.push(Arc::clone(&node));
        Ok(node)
    }
}

/// Takes nodes from a cache, and keeps a list of them.
pub(crate) struct Cached<C> {
    pub(crate) cache: C,
    pub(crate) visited: Vec<Arc<Node>>,
}

impl<C: Fn(&Hash) -> Option<Arc<Node>>> Fetch for Cached<C> {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        let node = (self.cache)(&link.hash).ok_or(MissingNode(link.hash))?;
        self.visited.push(Arc::clone(&node));
        Ok(node)
    }
}

/// Fetches nodes, and checks the stored copy of each, which a node in memory says nothing about.
pub(crate) struct Scrubbing<'a>(pub &'a dyn NodeSource);

impl Fetch for Scrubbing<'_> {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        self.0.scrub(&link.hash)?;
        link.load(self.0)
    }
}
