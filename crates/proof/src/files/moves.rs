//! Moving files to other paths of the same project and ring, all in one request.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::Content;
use crate::limits::{MOVED_FILES, PATH_BYTES};
use crate::{Hash, Invalid, VersionNumber};

/// The label by which a holder of a private project's key vouches that a version belongs at its path.
pub const PATH_LABEL: &str = "path";

/// One file's move: a save of its content and metadata at `to`, and a delete at `from`. It names the latest
/// version at both paths, so it destroys nothing that its author has not seen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Move {
    pub from: String,
    pub version: VersionNumber,
    /// That version's content. It is repeated here so that a block alone tells the collector what has moved.
    pub content: Content,
    pub to: String,
    /// The latest version at `to`, which may be a delete or 0.
    pub replaces: VersionNumber,
    /// In a private project, the new version's [`PATH_LABEL`]. The ring cannot make it, or check it.
    pub path_tag: Option<Hash>,
}

impl Move {
    /// Refuses a list of moves that no ring would accept. `path` is the request's path. It must be the first
    /// destination, since the outcome is that file's new version.
    pub(crate) fn check_shape(moves: &[Self], path: &str) -> Result<(), Invalid> {
        if moves.len() > MOVED_FILES || moves.first().is_none_or(|first| first.to != path) {
            return Err(Invalid::Malformed(
                "a move has 1 to 256 files, and is addressed to its first destination",
            ));
        }
        let paths = BTreeSet::from_iter(moves.iter().flat_map(|moved| [&moved.from, &moved.to]));
        if paths.len() < 2 * moves.len() {
            return Err(Invalid::Malformed("a move names a path twice"));
        }
        if paths.iter().any(|path| !(1..=PATH_BYTES).contains(&path.len())) {
            return Err(Invalid::Malformed("a path must have 1 to 1024 bytes"));
        }
        Ok(())
    }
}
