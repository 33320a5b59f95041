//! Copies and syncs folders between a disk and Keel. It prints nothing: each call returns what it did.
//!
//! A [`Pair`] is two folders and the record of their last sync. It makes a [`Plan`] by comparing those three, and
//! applies it. A [`Watch`] does that again for each change at the source.
//!
//! ```no_run
//! use keel_sync::{Options, Pair, Remote, Session, Side};
//!
//! # async fn example(session: Session<'_>, folder: Remote) -> anyhow::Result<()> {
//! let (source, destination) = (Side::Local("results".into()), Side::Keel(folder));
//! let mut pair = Pair::open(session, source, destination, Options::default(), || {}).await?;
//! let plan = pair.plan().await?;
//! let report = pair.apply(plan, || {}).await;
//! assert!(report.errors.is_empty());
//! # Ok(()) }
//! ```
//!
//! A [`Copier`] makes a plain copy of what a [`Listing`] has. What a link, a folder and a
//! file's permissions are in Keel is in [`keel::Attributes`].
//!
//! An error can be downcast to a [`Conflict`] or a [`std::io::Error`], or has a [`keel_cause`].

mod address;
mod conflict;
mod copy;
mod database;
mod done;
mod download;
mod entry;
mod exclude;
mod followed;
mod growing;
mod jobs;
mod likeness;
mod listing;
mod local;
mod order;
mod pair;
mod parts;
mod pass;
mod scope;
mod stored;
mod turns;
mod upload;

pub use address::Remote;
pub use conflict::{Conflict, Doubt};
pub use copy::{Copier, Holding, Transfer};
pub use done::{Copied, Done, LocalChange};
pub use entry::{Entry, LocalEntry, Stamp, State};
pub use exclude::{Excludes, Exclusions};
pub use jobs::{keel_cause, run_jobs};
pub use keel::{Address, SCHEME};
pub use likeness::Lack;
pub use listing::{Entries, Listing, Unstorable};
pub use local::{
    Expect, Kept, LinkRule, LocalFolder, LocalPath, Outdated, OutwardLink, UntrustedLink, inherit_acl,
    sync_folder,
};
pub use pair::{Change, Options, Pair, Plan, Report, Round, Side, Step, Watch, Work};
pub use parts::Parts;
pub use pass::{Crowded, InSteps};
pub use stored::{Session, Stored};
pub use turns::Waits;
pub use upload::{Source, upload};

/// What the fuzzers call. It is no part of this crate's interface.
#[doc(hidden)]
pub mod fuzzed {
    pub use crate::pair::record::{Agreed, Record};
}

/// Runs file system calls off the thread that drives the transfers.
async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
