//! The three ways for a lookup to get its nodes: to read, to prove, and to verify.

use std::sync::Arc;

use super::{Link, MissingNode, Node, NodeSource};
use crate::{Blob, Proof};

pub(crate) trait Fetch {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode>;
}

impl Fetch for &dyn NodeSource {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        link.load(*self)
    }
}

/// Keeps the bytes of each node that it fetches.
pub(crate) struct Recorder<'a> {
    nodes: &'a dyn NodeSource,
    pub(crate) proof: Proof,
}

impl<'a> Recorder<'a> {
    pub(super) fn new(nodes: &'a dyn NodeSource) -> Self {
        Self { nodes, proof: Proof(Vec::with_capacity(12)) }
    }
}

impl Fetch for Recorder<'_> {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        let node = link.load(self.nodes)?;
        self.proof.0.push(node.bytes().clone());
        Ok(node)
    }
}

/// Hands out a proof's nodes in turn, each only if it has the hash asked for. None is used twice, so the
/// work is in proportion to the proof, whatever is in it.
pub(crate) struct Replay<'a>(std::slice::Iter<'a, Blob>);

impl<'a> Replay<'a> {
    pub(crate) fn new(proof: &'a Proof) -> Self {
        Self(proof.0.iter())
    }

    pub(crate) fn is_spent(&self) -> bool {
        self.0.as_slice().is_empty()
    }
}

impl Fetch for Replay<'_> {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        let node = self.0.next().and_then(|bytes| Node::decode(bytes.clone()).ok());
        node.filter(|node| node.hash() == link.hash).map(Arc::new).ok_or(MissingNode(link.hash))
    }
}
