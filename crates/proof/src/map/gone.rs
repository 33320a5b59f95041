//! Finds the entries that a later map has removed or changed. The cost follows the changes, and not the map's size.

use std::sync::Arc;

use super::{Link, Map, Node};

struct Search<'a, V> {
    earlier: &'a Map,
    later: &'a Map,
    is_wanted: fn(&[u8]) -> bool,
    visit: V,
}

impl Map {
    /// Visits the section, key and value of each entry in the wanted sections that `later` does not have as it is, and of
    /// a few that it has. It passes over the nodes of this map that cannot be read.
    pub(crate) fn each_gone(
        &self,
        later: &Self,
        is_wanted: fn(&[u8]) -> bool,
        visit: impl FnMut(&[u8], &[u8], &[u8]),
    ) {
        Search { earlier: self, later, is_wanted, visit }.below(&self.root, Some(&later.root));
    }
}

impl<V: FnMut(&[u8], &[u8], &[u8])> Search<'_, V> {
    /// `root` is that of the later tree that `link` would be in: the table of sections, or one section.
    fn below(&mut self, link: &Link, root: Option<&Link>) {
        if root.is_some_and(|root| root.hash == link.hash) {
            return;
        }
        let Ok(node) = link.load(&*self.earlier.nodes) else { return };
        let Some(last) = node.len().checked_sub(1) else { return };
        // A branch's first key is ignored.
        let first = usize::from(node.level() > 0).min(last);
        let heirs = [first, last].map(|index| self.later_node(root?, node.level(), node.key(index)));
        for index in 0..=last {
            let (key, value) = (node.key(index), node.value(index));
            if heirs.iter().flatten().any(|heir| has(heir, key, value)) {
                continue;
            }
            match node.link(index) {
                None => (self.visit)(node.section(), key, value),
                Some(child) if node.level() > 0 => self.below(&child, root),
                Some(section) if (self.is_wanted)(key) => {
                    self.below(&section, self.later_section(key).as_ref());
                }
                Some(_) => {}
            }
        }
    }

    /// The node of this level in which the later tree would have the key.
    fn later_node(&self, root: &Link, level: u8, key: &[u8]) -> Option<Arc<Node>> {
        let mut node = root.load(&*self.later.nodes).ok()?;
        while node.level() > level {
            node = node.link(node.place(key))?.load(&*self.later.nodes).ok()?;
        }
        Some(node).filter(|it| it.level() == level)
    }

    fn later_section(&self, name: &[u8]) -> Option<Link> {
        let (leaf, index) = self.later.root.find(&mut &*self.later.nodes, name).ok()??;
        leaf.link(index)
    }
}

fn has(node: &Node, key: &[u8], value: &[u8]) -> bool {
    (0..node.len()).any(|index| (node.level() > 0 || node.key(index) == key) && node.value(index) == value)
}
