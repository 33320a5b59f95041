//! Deleting many files of one project and ring in one request (rule X11).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{DELETED_FILES, PATH_BYTES};
use crate::{Invalid, VersionNumber};

/// One file's delete. It names the latest version, so it destroys nothing that its author has not seen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deletion {
    pub path: String,
    pub version: VersionNumber,
}

impl Deletion {
    /// Refuses a list that no ring would accept. `path` is the request's, whose new version is the outcome.
    pub(crate) fn check_shape(files: &[Self], path: &str) -> Result<(), Invalid> {
        if files.len() > DELETED_FILES || files.first().is_none_or(|first| first.path != path) {
            return Err(Invalid::Malformed(
                "a request deletes 1 to 256 files, and is addressed to the first",
            ));
        }
        if !files.is_sorted_by(|one, next| one.path < next.path) {
            return Err(Invalid::Malformed("the paths to delete must be in order, and differ"));
        }
        if files.iter().any(|file| !(1..=PATH_BYTES).contains(&file.path.len())) {
            return Err(Invalid::Malformed("a path must have 1 to 1024 bytes"));
        }
        Ok(())
    }
}
