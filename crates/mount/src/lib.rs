//! Shows a folder of Keel as a local one.
//!
//! | module | its job |
//! |---|---|
//! | `fuse` | passes the kernel's requests to the volume |
//! | `volume` | the file system's logic, which knows neither FUSE nor the network |
//! | `tree`, `freshness` | the names and versions that have been read, and how recent they are proved to be |
//! | `pending` | the changes that Keel does not have yet, and when each is sent |
//! | `order` | the line in which closed files are committed |
//! | `journal` | those changes on the local disk |
//! | `basis`, `process` | which version each program has had of a file |
//! | `lock_table` | the locks that programs hold on a file |
//! | `remote`, `cluster` | what the volume needs of Keel, and how the library gives it |
//!
//! Three rules keep a user's bytes from being lost or mixed:
//!
//! 1. A change is in the journal before it is in memory, and written bytes are never overwritten there.
//! 2. Every update names the version that it replaces, so repeating one is harmless.
//! 3. Another's save makes a new inode, so no open file and no cached page ever changes under a program.

mod basis;
mod cluster;
mod error;
mod freshness;
mod fuse;
mod journal;
mod lock_table;
mod mount;
mod order;
mod pending;
mod permissions;
mod process;
mod remote;
#[cfg(test)]
mod tests;
mod tree;
mod volume;

pub use error::{Error, Result};
pub use journal::{About, Journal, Notice, Rescued, Undismissed, Unsaved};
pub use mount::{Message, Mount, Options, is_dead, is_mounted, may_have_lost_saves, unmount};

/// What the fuzzers call. It is no part of this crate's interface.
#[doc(hidden)]
pub mod fuzzed {
    pub use crate::journal::{Attempt, Change, Event, Log, Spool, Token};
}
