//! A run of changes to a map. A node is copied once and hashed once, however often it changes.

use borsh::{BorshDeserialize, BorshSerialize};

use super::node::key_and_value;
use super::open::{Cut, Open, Reached, Tree, Value};
use super::{Link, Map, MissingNode, NodeSource};
use crate::Work;

/// A map with changes that are not hashed yet. The final root depends on the changes and their order, and never on
/// what was read.
pub(crate) struct Editor {
    base: Map,
    sections: Tree,
    /// The serial number that was given out last, if any has been.
    serial: Option<u64>,
    /// The buffer in which each value is encoded.
    value: Vec<u8>,
    is_watched: IsWatched,
    has_written_watched: bool,
    /// Whether each write only reads the nodes that it would change.
    is_rehearsal: bool,
}

/// Takes a section, and the key that is written. That is `None` if it may be any.
type IsWatched = fn(&[u8], Option<&[u8]>) -> bool;

impl Editor {
    pub(crate) fn new(base: &Map) -> Self {
        Self {
            base: base.clone(),
            sections: Tree::Sealed(base.root.clone()),
            serial: None,
            value: Vec::new(),
            is_watched: |_, _| false,
            has_written_watched: false,
            is_rehearsal: false,
        }
    }

    pub(crate) fn watching(self, is_watched: IsWatched) -> Self {
        Self { is_watched, ..self }
    }

    pub(crate) fn rehearsing(self) -> Self {
        Self { is_rehearsal: true, ..self }
    }

    pub(crate) fn has_written_watched(&self) -> bool {
        self.has_written_watched
    }

    pub(crate) fn get<T: BorshDeserialize>(
        &self,
        section: &[u8],
        key: &[u8],
    ) -> Result<Option<T>, MissingNode> {
        let mut nodes = &*self.base.nodes;
        match self.sections.reach(section) {
            Reached::Sealed(table) => {
                root_of(&table, nodes, section)?.map_or(Ok(None), |root| root.get(&mut nodes, key))
            }
            Reached::SealedChild(root) => root.get(&mut nodes, key),
            Reached::Child(tree) => match tree.reach(key) {
                Reached::Sealed(link) => link.get(&mut nodes, key),
                Reached::Value(value) => {
                    crate::extension::value(value).map(Some).map_err(|_| MissingNode(self.base.root()))
                }
                Reached::Absent | Reached::Child(_) | Reached::SealedChild(_) => Ok(None),
            },
            Reached::Absent | Reached::Value(_) => Ok(None),
        }
    }

    /// The value of the last key that is at least `first` and less than `past`.
    pub(crate) fn last_in_range<T: BorshDeserialize>(
        &self,
        section: &[u8],
        first: &[u8],
        past: &[u8],
    ) -> Result<Option<T>, MissingNode> {
        Ok(self.last_entry_in_range(section, first, past)?.map(|(_, value)| value))
    }

    /// That key, with its value.
    pub(crate) fn last_entry_in_range<T: BorshDeserialize>(
        &self,
        section: &[u8],
        first: &[u8],
        past: &[u8],
    ) -> Result<Option<(Vec<u8>, T)>, MissingNode> {
        let nodes = &*self.base.nodes;
        let last = match self.sections.reach(section) {
            Reached::Sealed(link) => {
                let root = root_of(&link, nodes, section)?;
                root.map_or(Ok(None), |root| Tree::Sealed(root).last_before(nodes, past))?
            }
            Reached::SealedChild(root) => Tree::Sealed(root).last_before(nodes, past)?,
            Reached::Child(tree) => tree.last_before(nodes, past)?,
            Reached::Absent | Reached::Value(_) => None,
        };
        let Some((key, value)) = last.as_deref().map(key_and_value).filter(|(key, _)| *key >= first) else {
            return Ok(None);
        };
        Ok(Some((key.to_vec(), crate::extension::value(value).map_err(|_| MissingNode(self.base.root()))?)))
    }

    /// Sets a key's value, and creates the section if necessary. A section's name has 1 to 255 bytes.
    pub(crate) fn insert(
        &mut self,
        section: &[u8],
        key: &[u8],
        value: &impl BorshSerialize,
    ) -> Result<(), MissingNode> {
        assert!(!section.is_empty(), "a section needs a name");
        if self.is_rehearsal {
            return self.touch(section, key);
        }
        self.has_written_watched |= (self.is_watched)(section, Some(key));
        Work::count(|work| work.map_edits += 1);
        let nodes = &*self.base.nodes;
        if let Some(tree) = self.sections.nested(nodes, section)? {
            self.value.clear();
            value.serialize(&mut self.value).expect("writing to memory cannot fail");
            return tree.insert(nodes, key, Value::Bytes(&self.value));
        }
        self.sections.insert(nodes, section, Value::Child(Open::default()))?;
        self.insert(section, key, value)
    }

    pub(crate) fn remove(&mut self, section: &[u8], key: &[u8]) -> Result<(), MissingNode> {
        self.cut(section, key, Cut::At)
    }

    /// Removes every key before this one, for the price of one removal.
    pub(crate) fn remove_before(&mut self, section: &[u8], key: &[u8]) -> Result<(), MissingNode> {
        self.remove_range(section, &[], key)
    }

    /// Removes every key that is at least `first` and less than `past`, at a price that does not grow with their number.
    pub(crate) fn remove_range(
        &mut self,
        section: &[u8],
        first: &[u8],
        past: &[u8],
    ) -> Result<(), MissingNode> {
        self.cut(section, past, Cut::From(first.min(past)))
    }

    pub(crate) fn remove_section(&mut self, section: &[u8]) -> Result<(), MissingNode> {
        self.has_written_watched |= (self.is_watched)(section, None);
        self.sections.remove(&*self.base.nodes, section, Cut::At)
    }

    /// Gives serial numbers to the changed nodes, without hashing them. Further changes then end in the same root as
    /// if this editor had finished and a new editor had made them.
    pub(crate) fn number(&mut self) -> Result<(), MissingNode> {
        // A root is made last, so it has the highest number so far.
        let of_base = || self.base.root.load(&*self.base.nodes).map(|root| root.serial());
        let serial = self.serial.map_or_else(of_base, Ok)?;
        self.sections.number(self.serial.insert(serial));
        Ok(())
    }

    pub(crate) fn finish(mut self) -> Result<Map, MissingNode> {
        if matches!(self.sections, Tree::Sealed(_)) {
            return Ok(self.base);
        }
        self.number()?;
        Ok(Map { root: self.sections.seal(), nodes: self.base.nodes })
    }

    fn touch(&self, section: &[u8], key: &[u8]) -> Result<(), MissingNode> {
        let mut nodes = &*self.base.nodes;
        if let Some(root) = root_of(&self.base.root, nodes, section)? {
            root.find(&mut nodes, key)?;
        }
        Ok(())
    }

    fn cut(&mut self, section: &[u8], key: &[u8], cut: Cut) -> Result<(), MissingNode> {
        if self.is_rehearsal {
            return self.touch(section, key);
        }
        self.has_written_watched |= (self.is_watched)(section, (cut == Cut::At).then_some(key));
        Work::count(|work| work.map_edits += 1);
        let nodes: &dyn NodeSource = &*self.base.nodes;
        self.sections.nested(nodes, section)?.map_or(Ok(()), |tree| tree.remove(nodes, key, cut))
    }
}

/// The root of a section, from a sealed part of the table of sections.
fn root_of(table: &Link, mut nodes: &dyn NodeSource, section: &[u8]) -> Result<Option<Link>, MissingNode> {
    Ok(table.find(&mut nodes, section)?.and_then(|(leaf, index)| leaf.link(index)))
}
