//! Makes a folder that Keel's own programs saved look to S3 as if an S3 tool had saved it.
//!
//! Keel keeps each folder's permissions in a *marker*: an empty file whose path ends in a slash. S3 tools write a
//! marker only for an empty folder, and some readers take any other for a member of the folder. So a listing leaves
//! out a marker of Keel's while the folder holds anything. No tool deletes what it was not shown, so the gateway
//! deletes such a marker with the folder's last object, but only if a download would make the same folder without it.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use keel::raw::PLACE_LABEL;
use keel_client::{Applied, Attributes, ETAG_LABEL, Recency};
use keel_proof::call::Effect;
use keel_proof::{Condition, Key, Listed, VersionNumber, Versioning};

use super::{Bucket, Listing, labels};
use crate::failure::Result;

const FOLDERS_AT_ONCE: usize = 64;

/// The path and the version of a marker that S3 did not write.
pub fn keels_marker(item: &Listed) -> Option<(&str, VersionNumber)> {
    let Listed::File { path, version } = item else { return None };
    let is_marker = path.ends_with('/') && version.content.is_some_and(|content| content.size == 0);
    (is_marker && !labels::is_from_s3(&version.metadata)).then_some((path, version.number))
}

/// Whether a marker says no more than a file in its folder does. It says more if it has permissions that no usual umask
/// gives, or any other label, such as that of a mount's `mkdir`.
fn is_implied(marker: &Listed) -> bool {
    let Listed::File { path, version } = marker else { return false };
    let attributes = Attributes::of_version(path, version);
    let usual = attributes.to_labels();
    matches!(attributes.mode, None | Some(0o755 | 0o775))
        && version
            .metadata
            .keys()
            .all(|label| usual.contains_key(label) || [ETAG_LABEL, PLACE_LABEL].contains(&label.as_str()))
}

impl Bucket<'_> {
    /// Whether this attempt of a delete removed an object from a folder. With versioning, a delete of nothing makes a version too.
    pub async fn removed_from_folder(&self, key: &Key, applied: Applied) -> bool {
        let Effect::Version { number, versioning, .. } = applied.effect else { return false };
        if applied.is_repeat || parent(&key.path).is_none() {
            return false;
        }
        let below = self.user.history(key, Some(number), 1, Recency::NEVER_BACKWARD);
        versioning == Versioning::Never
            || below.await.is_ok_and(|below| below.iter().any(|it| it.content.is_some()))
    }

    /// Deletes Keel's markers of the folders that the deletion of these objects has emptied.
    ///
    /// Each caller looks after its own deletion, so the last of several finds the folder empty. A failure only leaves
    /// an empty folder, which listings show.
    pub async fn drop_emptied_folders(&self, deleted: impl Iterator<Item = &str>) {
        let mut folders = BTreeSet::from_iter(deleted.filter_map(parent).map(str::to_owned));
        while !folders.is_empty() {
            let gone = stream::iter(folders).map(async |folder| match self.drop_if_empty(&folder).await {
                Ok(true) => parent(&folder).map(str::to_owned),
                Ok(false) | Err(_) => None,
            });
            let parents: Vec<_> = gone.buffer_unordered(FOLDERS_AT_ONCE).collect().await;
            folders = parents.into_iter().flatten().collect();
        }
    }

    /// Returns whether nothing is left of the folder.
    async fn drop_if_empty(&self, folder: &str) -> Result<bool> {
        let bucket = Bucket { recency: Recency::NEVER_BACKWARD, ..*self };
        let mut listing = Listing::new(bucket, self.key(folder), "");
        (listing.delimiter, listing.wanted) = (Some("/"), 2);
        let Some(first) = listing.next().await? else { return Ok(true) };
        let Some((_, number)) =
            keels_marker(&first).filter(|(path, _)| *path == folder && is_implied(&first))
        else {
            return Ok(false);
        };
        if listing.next().await?.is_some() {
            return Ok(false);
        }
        self.user.delete(&self.key(folder), Condition::Version(number)).await?.saved()?;
        Ok(true)
    }
}

/// The folder that holds an object or another folder. The top of a bucket has no marker.
fn parent(path: &str) -> Option<&str> {
    let slash = path.strip_suffix('/').unwrap_or(path).rfind('/')?;
    Some(&path[..=slash])
}
