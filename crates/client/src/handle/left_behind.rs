//! Naming a project that has lost its name: a closed one, or one that a recovery under the first rules left in its ring.

use keel_proof::{Key, ProjectId};

use super::Client;
use crate::Error;

/// A project that has lost its name, as `NAME~ID`. No name has that separator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftBehind {
    pub name: String,
    pub project: ProjectId,
}

impl LeftBehind {
    pub fn parse(text: &str) -> Option<Self> {
        let (name, id) = super::split_name(text).0.split_once('~')?;
        Some(Self { name: name.into(), project: ProjectId(u128::from_str_radix(id, 16).ok()?) })
    }
}

impl Client {
    /// The project's first key in the ring after the one that holds this key, as far as this client knows its rings.
    pub(super) fn next_ring(&self, key: &Key) -> Result<Option<Key>, Error> {
        let end = self.committee(self.ring_of(key)?).range.end.clone();
        Ok(Some(end).filter(|end| end.project == key.project))
    }
}
