//! A folder's files, links and subfolders, on this machine and in Keel. `cp`, `sync` and `verify` share this.
//!
//! In Keel, a link is a file that holds its target, and a folder has a marker: an empty file whose path
//! ends in a slash, as in S3. Permissions and times are in each version's metadata.

mod conflict;
mod entry;
mod exclude;
mod expect;
mod kept;
mod links;
mod listing;
mod path;
mod write;
mod writers;

pub use conflict::Conflict;
pub use entry::{Entry, LocalEntry, Stamp, State, link_target, write_back};
pub use exclude::Excludes;
pub use expect::Expect;
pub use keel_client::{Attributes, Kind, Timestamp};
pub use kept::review_kept;
pub use links::{DownloadedLinks, require_slash_on_link};
pub use listing::{Listing, Unstorable, folders_above};
pub use path::LocalPath;

/// Runs file system calls off the thread that drives the transfers.
pub async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
