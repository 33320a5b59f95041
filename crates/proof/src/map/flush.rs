//! What a disk needs to know of a map: which nodes are new, and which it no longer needs.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Link, Map, MissingNode, Node, NodeSource};
use crate::Hash;

impl Map {
    /// The nodes that the source may lack, children first. Once it has them, call [`Node::mark_flushed`].
    pub fn unflushed(&self) -> Vec<Arc<Node>> {
        fn visit(held: Option<Arc<Node>>, found: &mut Vec<Arc<Node>>) {
            if let Some(node) = held.filter(|node| !node.is_flushed()) {
                let children = node.held().clone();
                children.into_iter().for_each(|child| visit(child, found));
                found.push(node);
            }
        }
        let mut found = Vec::new();
        visit(self.root.held.clone(), &mut found);
        found
    }

    /// A source of every node of this map, flushed or not.
    pub fn pin(&self) -> Arc<dyn NodeSource> {
        let unflushed = self.unflushed().into_iter().map(|node| (node.hash(), node)).collect();
        Arc::new(Pinned { unflushed, nodes: Arc::clone(&self.nodes) })
    }

    /// The same map, to be changed and flushed to `nodes` apart from this one. What is flushed already is
    /// not copied: it is read from this map's source for as long as `nodes` lacks it.
    pub fn branch(&self, nodes: Arc<dyn NodeSource>) -> Self {
        let held = self.root.held.as_ref().and_then(|root| root.unflushed_copy());
        let nodes = Arc::new(Borrowing { own: nodes, lender: Arc::clone(&self.nodes) });
        Self { root: Link { hash: self.root.hash, held }, nodes }
    }

    /// The nodes of an earlier, flushed map that this one lacks, and so every later one too.
    /// It reads only the nodes in which the two differ.
    pub fn obsolete_since(&self, old_root: Hash) -> Result<Vec<Hash>, MissingNode> {
        let mut old = Frontier::from([(old_root, Link::stored(old_root))]);
        let mut new = Frontier::from([(self.root.hash, self.root.clone())]);
        let mut obsolete = Vec::new();
        // First the table of sections, then the sections that differ. A shared node is at one level in
        // both maps, so going down level by level meets it in both frontiers at once.
        while !old.is_empty() {
            let (mut old_sections, mut new_sections) = (Frontier::new(), Frontier::new());
            while let Some(level) = self.highest_difference(&mut old, &mut new)? {
                obsolete.extend(expand(&mut old, level, &mut old_sections));
                expand(&mut new, level, &mut new_sections);
            }
            (old, new) = (old_sections, new_sections);
        }
        Ok(obsolete)
    }

    /// Drops what the frontiers share, and loads the rest.
    fn highest_difference(&self, old: &mut Frontier, new: &mut Frontier) -> Result<Option<u8>, MissingNode> {
        old.retain(|hash, _| new.remove(hash).is_none());
        let mut highest = None;
        for link in old.values_mut().chain(new.values_mut()) {
            let node = link.load(&*self.nodes)?;
            highest = highest.max(Some(node.level()));
            link.held = Some(node);
        }
        Ok(highest)
    }
}

type Frontier = BTreeMap<Hash, Link>;

/// Replaces the loaded nodes of one level by their children, and gives their hashes.
fn expand(frontier: &mut Frontier, level: u8, sections: &mut Frontier) -> Vec<Hash> {
    let at_level = |link: &Link| link.held.as_ref().is_some_and(|node| node.level() == level);
    let nodes: Vec<_> =
        frontier.extract_if(.., |_, link| at_level(link)).filter_map(|(_, link)| link.held).collect();
    let children = nodes.iter().flat_map(|node| (0..node.len()).map_while(|index| node.link(index)));
    if level == 0 { sections } else { frontier }.extend(children.map(|link| (link.hash, link)));
    nodes.iter().map(|node| node.hash()).collect()
}

struct Pinned {
    unflushed: BTreeMap<Hash, Arc<Node>>,
    nodes: Arc<dyn NodeSource>,
}

impl NodeSource for Pinned {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.unflushed.get(hash).cloned().map_or_else(|| self.nodes.node(hash), Ok)
    }
}

struct Borrowing {
    own: Arc<dyn NodeSource>,
    lender: Arc<dyn NodeSource>,
}

impl NodeSource for Borrowing {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        self.own.node(hash).or_else(|_| self.lender.node(hash))
    }
}
