//! An address that has been looked up.

use keel::Address;
use keel_proof::{Key, ProjectId};

/// An address, with the project that its name meant when it was looked up. Whatever is done with it is done to that
/// project, even if another takes the name meanwhile.
#[derive(Clone, Debug)]
pub struct Remote {
    pub address: Address,
    pub project: ProjectId,
}

impl Remote {
    pub fn key(&self) -> Key {
        Key::new(self.project, &self.address.path)
    }

    /// See [`Address::join`].
    pub fn join(&self, name: &str) -> Self {
        Self { address: self.address.join(name), project: self.project }
    }

    /// As [`Address::overlaps`], however the two name their projects.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.project == other.project
            && self.address.when() == other.address.when()
            && self.address.overlaps(&self.address.with_path(&other.address.path))
    }
}
