//! The empty files by which mounts hold locks across sites. They are no part of a project's data.

use keel_proof::Metadata;

/// The folder at the top of a project that holds them.
pub const LEASES: &str = ".keel-locks";

/// A lease counts for this long after its last save, by its ring's clock.
pub const LEASE_SECONDS: u64 = 60;

/// The label of all that a mount saves.
pub const MOUNT_LABEL: &str = "keel.mount";

/// Whether a version is a lease. Anything else in that folder is a user's file.
pub fn is_lease(path: &str, labels: &Metadata) -> bool {
    is_named_like_a_lease(path) && labels.contains_key(MOUNT_LABEL)
}

/// A delete, or a version that has expired, has no labels to tell by.
pub fn is_named_like_a_lease(path: &str) -> bool {
    path.split('/').next() == Some(LEASES) && path.ends_with(".lock")
}
