//! All that reads or changes a folder on this machine.

mod acl;
mod disks;
mod expect;
mod kept;
mod links;
mod parts;
mod path;
mod secrets;
mod spelling;
mod still;
mod walk;
mod write;
mod writers;

pub use acl::inherit_acl;
pub(crate) use disks::Disks;
pub use expect::{Expect, Fate};
pub use kept::Kept;
pub use links::{LinkRule, OutwardLink, UntrustedLink};
pub use path::LocalPath;
pub(crate) use spelling::{fold, respell};
pub use still::{LocalFolder, Outdated};
pub(crate) use still::{Still, pin_recent};
pub(crate) use walk::Purpose;
pub(crate) use walk::Walk;
pub use write::sync_folder;
pub(crate) use writers::{await_write, may_change_unseen};
