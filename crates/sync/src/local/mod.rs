//! All that reads or changes a folder on this machine.

mod expect;
mod kept;
mod links;
mod path;
mod secrets;
mod spelling;
mod walk;
mod write;
mod writers;

pub use expect::{Expect, Fate};
pub use kept::Kept;
pub use links::{LinkRule, OutwardLink, UntrustedLink};
pub use path::LocalPath;
pub(crate) use spelling::{fold, respell};
pub(crate) use walk::{Disks, Purpose};
pub(crate) use writers::may_change_unseen;
