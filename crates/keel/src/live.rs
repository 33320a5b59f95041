//! A version that is not a delete, with its path.

use keel_client::{Attributes, Kind};
use keel_proof::content::Content;
use keel_proof::{Listed, Version};

use crate::likeness::users_labels;

/// A file, a link or a folder's marker, as a plan has seen it.
#[derive(Clone)]
pub(crate) struct Live {
    pub path: String,
    pub version: Version,
    pub content: Content,
}

impl Live {
    /// `None` if the version is a delete.
    pub fn of(path: String, version: Version) -> Option<Self> {
        Some(Self { path, content: version.content?, version })
    }

    pub fn of_listed(listed: Listed) -> Option<Self> {
        match listed {
            Listed::File { path, version } => Self::of(path, version),
            Listed::Folder { .. } => None,
        }
    }

    pub fn attributes(&self) -> Attributes {
        Attributes::of_version(&self.path, &self.version)
    }

    pub fn is_folder(&self) -> bool {
        self.attributes().kind == Kind::Folder
    }

    pub fn path_and_size(&self) -> (&str, u64) {
        (&self.path, self.content.size)
    }

    /// Whether the two have the same permissions, time and labels.
    pub fn is_labelled_like(&self, other: &Self) -> bool {
        let ours = self.attributes();
        let theirs = other.attributes();
        ours.mode == theirs.mode
            && ours.modified.is_some() == theirs.modified.is_some()
            && !ours.time_differs(theirs)
            && users_labels(&self.version.metadata, ours) == users_labels(&other.version.metadata, theirs)
    }
}
