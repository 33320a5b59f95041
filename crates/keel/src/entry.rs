//! What is at a path.

use keel_client::{Attributes, Error, Kind, Lister, Recency, User};
use keel_proof::{Key, Listed, Time, Version};

/// A file, a link or a folder.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Entry {
    /// The path within the project. A folder's ends in a slash.
    pub path: String,
    /// The kind, and the permissions and modification time that were saved with it.
    pub attributes: Attributes,
    /// The size in bytes. A link's is that of its target's path.
    pub size: u64,
    /// The version, with its number, author, date and metadata. A folder that is known only by its files has none.
    pub version: Option<Version>,
    /// Where a link leads, if it can be followed and [that was asked for](crate::Project::following_links).
    pub target: Option<Box<Target>>,
}

/// The end of a link's way.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Target {
    /// A file or a folder.
    pub entry: Entry,
    /// When that file, or a link on the way to it, was last saved.
    pub since: Time,
}

impl Entry {
    /// `None` if the version is a delete.
    pub(crate) fn of_version(path: String, version: Version) -> Option<Self> {
        let (attributes, size) = (Attributes::of_version(&path, &version), version.content?.size);
        Some(Self { path, attributes, size, version: Some(version), target: None })
    }

    pub(crate) fn folder(path: String) -> Self {
        Self { path, attributes: Attributes::bare(Kind::Folder), size: 0, version: None, target: None }
    }

    pub(crate) fn of_listed(listed: Listed) -> Option<Self> {
        match listed {
            Listed::File { path, version } => Self::of_version(path, version),
            Listed::Folder { path } => Some(Self::folder(path)),
        }
    }
}

/// The prefix that the paths in this folder have. The project's top has the empty path.
pub(crate) fn folder_prefix(folder: &str) -> String {
    if folder.is_empty() || folder.ends_with('/') { folder.into() } else { format!("{folder}/") }
}

/// The first entry whose path has this prefix. A folder's marker, if it has one, comes before all its files.
pub async fn first_in(user: &User, prefix: Key, recency: Recency) -> Result<Option<Entry>, Error> {
    let mut lister = Lister::new(user, prefix, "", recency);
    // A page of deleted files is empty, and need not be the last.
    while let Some(items) = lister.next_of(1).await? {
        if let Some(first) = items.into_iter().find_map(Entry::of_listed) {
            return Ok(Some(first));
        }
    }
    Ok(None)
}
