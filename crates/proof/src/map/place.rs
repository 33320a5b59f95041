//! Checking that a map is a tree, one node at a time.
//!
//! A certificate does not show that, since a ring's keys may be stolen. A map in which nodes have several parents can
//! be small, and still take for ever to walk. So a server that copies a map checks each node against its place. No leaf
//! fits two places, and so no node does.

use std::sync::Arc;

use super::Node;
use crate::{Hash, Invalid};

/// No honest map comes near these. They leave a copied map room to grow without an overflow.
const MOST_LEVEL: u8 = 64;
const MOST_SERIAL: u64 = u64::MAX / 2;

/// What a node's ancestors demand of it. The default is the place of a map's root.
#[derive(Clone, Default)]
pub struct Place {
    /// `None` in the table of sections.
    section: Option<Arc<[u8]>>,
    /// `None` at the root of the table or of a section.
    level: Option<u8>,
    /// The least key that may be here, and the least that is past here.
    first: Option<Arc<[u8]>>,
    past: Option<Arc<[u8]>>,
}

impl Place {
    /// Checks that the node fits here, and returns its children with their places.
    pub fn check(&self, node: &Node) -> Result<Vec<(Hash, Self)>, Invalid> {
        if !self.fits(node) {
            return Err(Invalid::Malformed("a certified map is not an ordered tree"));
        }
        let key = |index| Some(Arc::from(node.key(index)));
        let place = |index| match node.level().checked_sub(1) {
            None => Self { section: key(index), ..Self::default() },
            level => Self {
                section: self.section.clone(),
                level,
                first: if index == 0 { self.first.clone() } else { key(index) },
                past: if index + 1 == node.len() { self.past.clone() } else { key(index + 1) },
            },
        };
        Ok(node.children().enumerate().map(|(index, child)| (child, place(index))).collect())
    }

    /// Whether this is the root of a section. Whether a section is sound does not depend on where the table lists it.
    pub fn begins_a_section(&self) -> bool {
        self.section.is_some() && self.level.is_none()
    }

    pub(super) fn is_in_a_section(&self) -> bool {
        self.section.is_some()
    }

    /// Whether all that may be here comes before this key of this section.
    pub(super) fn ends_before(&self, section: &[u8], key: &[u8]) -> bool {
        match self.section.as_deref() {
            None => self.past.as_deref().is_some_and(|past| past <= section),
            Some(name) if name == section => self.past.as_deref().is_some_and(|past| past <= key),
            Some(name) => name < section,
        }
    }

    fn fits(&self, node: &Node) -> bool {
        let is_leaf = node.level() == 0;
        // A branch's first key is ignored.
        let keys = || (usize::from(!is_leaf)..node.len()).map(|index| node.key(index));
        let is_within = |key: &[u8]| {
            self.first.as_deref().is_none_or(|first| first <= key)
                && self.past.as_deref().is_none_or(|past| key < past)
        };
        let is_of_section = match self.section.as_deref() {
            Some(name) => !name.is_empty() && (!is_leaf || node.section() == name),
            None => node.section().is_empty(),
        };
        is_of_section
            && self.level.is_none_or(|level| node.level() == level && node.len() > 0)
            && node.level() <= MOST_LEVEL
            && node.serial() <= MOST_SERIAL
            && keys().is_sorted_by(|key, next| key < next)
            && keys().all(is_within)
    }
}
