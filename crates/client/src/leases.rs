//! The empty files by which the mounts of release 569b872d held locks. A project's past has them, and no citation, download or
//! restore takes them from there.

use keel_proof::Metadata;

/// The label of all that a mount saves.
pub const MOUNT_LABEL: &str = "keel.mount";

/// Whether a version is such a file. Anything else in their folder is a user's.
pub fn is_lease(path: &str, labels: &Metadata) -> bool {
    is_named_like_a_lease(path) && labels.contains_key(MOUNT_LABEL)
}

/// A delete, or a version that has expired, has no labels to tell by.
pub fn is_named_like_a_lease(path: &str) -> bool {
    path.starts_with(".keel-locks/") && path.ends_with(".lock")
}
