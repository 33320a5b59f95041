//! Whether two versions with the same bytes are alike in all else: permissions, time and labels.

use keel_client::{Attributes, Kind};
use keel_proof::Metadata;

/// How the names of the labels begin that Keel's own programs set. They differ between a file and its copy.
const KEELS_OWN: [&str; 2] = ["keel.", "s3."];

/// The labels that users have set, besides the permissions and the time.
pub fn users_labels(metadata: &Metadata, attributes: Attributes) -> Metadata {
    let of_attributes = attributes.to_labels();
    let mut labels = metadata.clone();
    labels.retain(|name, _| {
        !of_attributes.contains_key(name) && !KEELS_OWN.iter().any(|own| name.starts_with(own))
    });
    labels
}

/// Whether `new`, in the place of `old`, may give someone a permission that `old` does not.
pub(crate) fn widens(new: Attributes, old: Attributes) -> bool {
    let mode = new.mode.unwrap_or(if new.kind == Kind::File { 0o644 } else { 0o755 });
    old.mode.is_some_and(|old| mode & !old != 0)
}
