//! Saves and reads files in Keel, and verifies every answer.
//!
//! ```no_run
//! use keel::{Condition, Keel};
//!
//! # async fn example() -> keel::Result<()> {
//! let project = Keel::open().await?.project("demo").await?;
//!
//! let saved = project.write("notes.txt", "hello", Condition::Absent).await?;
//! assert_eq!(project.read("notes.txt").await?, "hello");
//!
//! let mut writer = project.create("notes.txt", Condition::Version(saved.version))?;
//! writer.write(b"hello ").await?;
//! writer.write(b"again").await?;
//! writer.commit().await?;
//!
//! let reader = project.open("notes.txt").await?;
//! assert_eq!(reader.read_at(6, 5).await?, "again");
//! # Ok(()) }
//! ```
//!
//! [`Keel`] acts for the user whose profile `keel login` made, and shares that profile with the `keel` command. So no
//! program of that user reads anything older than another has seen, and a project's name keeps meaning the project
//! that it first meant. Neither takes a call.
//!
//! A conflict and a missing file are errors, with an [`ErrorKind`] each. Every type here is `Send` and `'static`, and
//! dropping a future cancels it. The calls need a tokio runtime.

#![warn(missing_docs)]

mod address;
mod cache;
mod changes;
mod devices;
mod entry;
mod error;
mod groups;
mod handle;
mod just_listed;
mod likeness;
mod links;
mod listing;
mod live;
mod losses;
mod next_files;
mod pages;
pub mod plan;
mod private;
mod project;
pub mod raw;
mod read_ahead;
mod reader;
mod retention;
mod saving;
mod share_links;
mod shown;
mod sites;
mod writer;

pub use address::{Address, SCHEME};
pub use bytes::Bytes;
pub use changes::{Changes, Since};
pub use devices::{DeviceInvite, Welcome};
pub use entry::{Entry, Target};
pub use error::{Error, ErrorKind, Result};
pub use groups::{Group, Invited, Removed};
pub use handle::{
    Catalog, Choice, Freshness, JOB_VARIABLE, Keel, NewProject, Options, ProjectRemoval, Restored,
};
pub use keel_client::{Access, AddedKeys, Fingerprint, Identity, IdentityKind, KeyHolders, MemberList, Role};
pub use keel_client::{Addition, LiveDevice};
pub use keel_client::{Attributes, Certified, DeletedFile, Kind, Ticket, Timestamp, printable};
pub use keel_client::{Changed, ClosedProject, ListedSnapshot, Readable, TakenSnapshot};
pub use keel_proof::{Certificate, Condition, Metadata, Version, VersionNumber};
pub use listing::Listing;
pub use losses::{Loss, Report};
pub use pages::{Pages, Scan, Window};
pub use private::RecoveryKey;
pub use project::shared_names::SharedName;
pub use project::sharing::Grant;
pub use project::unlocked::FolderLease;
pub use project::uploads::UnfinishedUpload;
pub use project::{Project, exact};
pub use reader::Reader;
pub use retention::Retention;
pub use saving::Saved;
pub use share_links::{LinkRight, ListedLink, ShareLink, Visit};
pub use shown::Shown;
pub use sites::Recoveries;
pub use writer::Writer;
