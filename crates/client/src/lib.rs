//! The client's side of the protocol, for Keel's own programs.
//!
//! A [`Client`] holds the connections, and what has been learnt about servers. Any number of [`User`]s share a
//! client, each with their own key and their own record of what they have seen. Every answer is [`Certified`]: it
//! was proved against a header that 2f+1 members of the file's ring signed.
//!
//! Programs use the crate `keel`, which is built on this one. Here the caller must keep the user's floors in the
//! profile, with a [`FloorStore`], and must tell a conflict or a missing file from success.
//!
//! [`core`] makes every decision, without IO. The driver runs the core over the network, and
//! [`Client`] and [`User`] offer its operations as ordinary async calls.

pub mod core;

mod attributes;
mod certified;
mod driver;
mod error;
mod etag;
mod floor_store;
mod handle;
mod leases;
mod private;
mod profile;
mod text;
mod ticket;

pub use crate::core::{Recency, SignedUpdate};
pub use attributes::{Attributes, Kind, Timestamp};
pub use certified::Certified;
pub use error::{Class, Error, FailureReport, ServerError, ServerReport};
pub use etag::{ETAG_LABEL, Md5};
pub use floor_store::FloorStore;
pub use handle::{Access, Change, ClosedProject, DeletedFile, DeletedPage, Earlier, Identity, IdentityKind};
pub use handle::{AddedKeys, KeyHolders, LeftBehind, Lister, MissedRings, NewKey, Survivors, origin_of};
pub use handle::{Addition, Changed, EndedRight, Feed, LiveDevice, MemberList, PlaceOfRight};
pub use handle::{Applied, Client, Draft, File, Page, Paging, Pick, Staged, User, WHOLE};
pub use handle::{Bundle, ListedSnapshot, Publication, Readable, TakenSnapshot, name_at, split_name};
pub use handle::{Ending, Erased, Erasure, Person, guards_fit, moves_that_fit};
pub use leases::{MOUNT_LABEL, is_lease, is_named_like_a_lease};
pub use private::{Fingerprint, Holder, Overhead, PrivacyError, Role};
pub use profile::{HOME_VARIABLE, Profile};
pub use text::{folded_name, is_plain_path, printable, tidy_name};
pub use ticket::Ticket;

/// What the fuzzers call. It is no part of this crate's interface.
#[doc(hidden)]
pub mod fuzzed {
    pub use crate::handle::{earlier::parse_time, feed::cursor::Cursor};
}
