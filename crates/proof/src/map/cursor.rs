//! Lookups and scans. There is one algorithm, whether its nodes come from a disk or from a proof.

use std::sync::Arc;

use borsh::BorshDeserialize;

use super::{Fetch, Link, MissingNode, Node};
use crate::Hash;

/// A scan that has gone on to this many nodes of one level is taken to be long, and has their siblings read ahead.
const LONG_SCAN: u8 = 3;

/// Reads one map, and keeps its place among the sections so that no node is fetched twice in a row.
pub(crate) struct Reader<F> {
    sections: Cursor,
    fetch: Metered<F>,
}

struct Metered<F> {
    inner: F,
    bytes: usize,
}

/// A place in one tree.
pub(crate) struct Cursor {
    /// `None` for a section that does not exist, which reads as empty.
    root: Option<Link>,
    /// From the root down, each node with the index taken in it.
    path: Vec<(Arc<Node>, usize)>,
    /// How many leaves, and how many of their parents, the scan has gone on to since the last search.
    passed: [u8; 2],
}

/// A key and its value.
#[derive(Clone, Copy)]
pub(crate) struct Item<'a> {
    leaf: &'a Node,
    index: usize,
}

impl<F: Fetch> Reader<F> {
    pub(crate) fn new(root: Link, fetch: F) -> Self {
        Self { sections: Cursor::new(Some(root)), fetch: Metered { inner: fetch, bytes: 0 } }
    }

    pub(crate) fn section(&mut self, name: &[u8]) -> Result<Cursor, MissingNode> {
        let found = self.sections.find(&mut self.fetch, name)?;
        Ok(Cursor::new(found.and_then(Item::link)))
    }

    /// The hash of a section's root, if the section exists.
    pub(crate) fn hash_of_section(&mut self, name: &[u8]) -> Result<Option<crate::Hash>, MissingNode> {
        Ok(self.section(name)?.root.map(|root| root.hash))
    }

    /// The first section whose name is not less than `from`.
    pub(crate) fn section_from(&mut self, from: &[u8]) -> Result<Option<(Vec<u8>, Cursor)>, MissingNode> {
        let found = self.sections.seek(&mut self.fetch, from)?;
        Ok(found.map(|item| (item.key().to_vec(), Cursor::new(item.link()))))
    }

    /// The name of the section that [`Cursor::pick`] reaches with these choices.
    pub(crate) fn pick_section(
        &mut self,
        choose: impl FnMut(usize) -> usize,
    ) -> Result<Option<Vec<u8>>, MissingNode> {
        Ok(self.sections.pick(&mut self.fetch, choose)?.map(|item| item.key().to_vec()))
    }

    pub(crate) fn get<T: BorshDeserialize>(
        &mut self,
        section: &[u8],
        key: &[u8],
    ) -> Result<Option<T>, MissingNode> {
        let root = self.sections.find(&mut self.fetch, section)?.and_then(Item::link);
        root.map_or(Ok(None), |root| root.get(self, key))
    }

    /// The size of a proof of everything read so far.
    pub(crate) fn fetched_bytes(&self) -> usize {
        self.fetch.bytes
    }

    /// The serial number of the map's root. Something must have been looked up.
    pub(crate) fn serial(&self) -> u64 {
        self.sections.path[0].0.serial()
    }

    pub(crate) fn into_inner(self) -> F {
        self.fetch.inner
    }
}

impl<F: Fetch> Fetch for Reader<F> {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        self.fetch.fetch(link)
    }

    fn foresee(&self, hashes: &[Hash]) {
        self.fetch.inner.foresee(hashes);
    }
}

impl<F: Fetch> Fetch for Metered<F> {
    fn fetch(&mut self, link: &Link) -> Result<Arc<Node>, MissingNode> {
        self.inner.fetch(link).inspect(|node| self.bytes += node.bytes().len())
    }
}

impl Cursor {
    pub(super) fn new(root: Option<Link>) -> Self {
        Self { root, path: Vec::with_capacity(8), passed: [0; 2] }
    }

    pub(crate) fn exists(&self) -> bool {
        self.root.is_some()
    }

    /// The item with exactly this key.
    pub(crate) fn find(
        &mut self,
        fetch: &mut impl Fetch,
        key: &[u8],
    ) -> Result<Option<Item<'_>>, MissingNode> {
        self.descend(fetch, key)?;
        Ok(self.item().filter(|item| item.key() == key))
    }

    /// Moves to the first item whose key is not less than `key`.
    pub(crate) fn seek(
        &mut self,
        fetch: &mut impl Fetch,
        key: &[u8],
    ) -> Result<Option<Item<'_>>, MissingNode> {
        self.descend(fetch, key)?;
        self.settle(fetch)
    }

    /// Moves to the item after the one last returned.
    pub(crate) fn next(&mut self, fetch: &mut impl Fetch) -> Result<Option<Item<'_>>, MissingNode> {
        if let Some((_, index)) = self.path.last_mut() {
            *index += 1;
        }
        self.settle(fetch)
    }

    /// The items from `key` on in its leaf, or none if the way there has a node that is no newer than `serial`. It also
    /// returns the least key that can be past that leaf or node.
    pub(crate) fn leaf_if_newer<F: Fetch>(
        &mut self,
        fetch: &mut F,
        key: &[u8],
        serial: Option<u64>,
    ) -> Result<(impl Iterator<Item = Item<'_>> + use<'_, F>, Option<&[u8]>), MissingNode> {
        self.descend_while(fetch, key, |node| Some(node.serial()) > serial)?;
        let leaf = self.path.last().filter(|(node, _)| Some(node.serial()) > serial).into_iter();
        let items = leaf.flat_map(|(leaf, first)| (*first..leaf.len()).map(|index| Item { leaf, index }));
        let turn = self.path.iter().rev().skip(1).find(|(branch, index)| index + 1 < branch.len());
        Ok((items, turn.map(|(branch, index)| branch.key(index + 1))))
    }

    /// Moves to the item that is about `share` 65,536ths of the way through the tree. It also returns an estimate of
    /// the number of items, which assumes that all nodes are as full as those on the way.
    pub(crate) fn sample(
        &mut self,
        fetch: &mut impl Fetch,
        share: u16,
    ) -> Result<(u64, Option<Item<'_>>), MissingNode> {
        let (mut share, mut items) = (usize::from(share), u64::from(self.root.is_some()));
        let item = self.pick(fetch, |entries| {
            let scaled = share * entries;
            (share, items) = (scaled & 0xffff, items.saturating_mul(entries as u64));
            scaled >> 16
        })?;
        Ok((items, item))
    }

    /// Goes down from the root to one item. At each node, `choose` gets the number of entries and returns the index
    /// to take.
    pub(crate) fn pick(
        &mut self,
        fetch: &mut impl Fetch,
        mut choose: impl FnMut(usize) -> usize,
    ) -> Result<Option<Item<'_>>, MissingNode> {
        let Some(root) = &self.root else { return Ok(None) };
        self.path = vec![(fetch.fetch(root)?, 0)];
        while let Some((node, index)) = self.path.last_mut() {
            *index = choose(node.len());
            if node.level() == 0 {
                break;
            }
            self.enter_child(fetch)?;
        }
        Ok(self.item())
    }

    /// Goes to where `key` belongs in its leaf. It reuses as much of the present path as also leads there.
    fn descend(&mut self, fetch: &mut impl Fetch, key: &[u8]) -> Result<(), MissingNode> {
        self.descend_while(fetch, key, |_| true)
    }

    fn descend_while(
        &mut self,
        fetch: &mut impl Fetch,
        key: &[u8],
        enters: impl Fn(&Node) -> bool,
    ) -> Result<(), MissingNode> {
        let Some(root) = &self.root else { return Ok(()) };
        self.passed = [0; 2];
        if self.path.is_empty() {
            self.path.push((fetch.fetch(root)?, 0));
        }
        for depth in 0.. {
            let (node, index) = &mut self.path[depth];
            let before = std::mem::replace(index, node.place(key));
            if node.level() == 0 || !enters(node) {
                break;
            }
            if *index != before || depth + 1 == self.path.len() {
                self.path.truncate(depth + 1);
                self.enter_child(fetch)?;
            }
        }
        Ok(())
    }

    /// Moves on from the end of a leaf to the next item, if there is one.
    fn settle(&mut self, fetch: &mut impl Fetch) -> Result<Option<Item<'_>>, MissingNode> {
        while let Some((node, index)) = self.path.last() {
            if *index >= node.len() {
                self.path.pop();
                self.path.last_mut().into_iter().for_each(|(_, index)| *index += 1);
            } else if node.level() > 0 {
                if let Some(passed) = self.passed.get_mut(usize::from(node.level()) - 1) {
                    *passed = passed.saturating_add(1);
                    if *passed == LONG_SCAN || *passed > LONG_SCAN && *index == 0 {
                        fetch.foresee(&Vec::from_iter(node.children().skip(*index)));
                    }
                }
                self.enter_child(fetch)?;
            } else {
                break;
            }
        }
        Ok(self.item())
    }

    fn enter_child(&mut self, fetch: &mut impl Fetch) -> Result<(), MissingNode> {
        let (branch, index) = self.path.last().expect("the path ends in a branch");
        let child = fetch.fetch(&branch.link(*index).expect("a branch holds hashes"))?;
        // A cache reads maps that nobody has checked. A scan of empty leaves, each under many parents, would never end.
        if child.len() == 0 || child.level() != branch.level() - 1 {
            return Err(MissingNode(child.hash()));
        }
        self.path.push((child, 0));
        Ok(())
    }

    fn item(&self) -> Option<Item<'_>> {
        let (leaf, index) = self.path.last()?;
        (*index < leaf.len()).then_some(Item { leaf, index: *index })
    }
}

impl<'a> Item<'a> {
    pub(crate) fn key(self) -> &'a [u8] {
        self.leaf.key(self.index)
    }

    pub(crate) fn text(self) -> Result<&'a str, MissingNode> {
        str::from_utf8(self.key()).map_err(|_| MissingNode(self.leaf.hash()))
    }

    pub(crate) fn decode<T: BorshDeserialize>(self) -> Result<T, MissingNode> {
        crate::extension::value(self.leaf.value(self.index)).map_err(|_| MissingNode(self.leaf.hash()))
    }

    pub(super) fn link(self) -> Option<Link> {
        self.leaf.link(self.index)
    }
}
