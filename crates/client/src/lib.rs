//! Saves and reads files in Keel, and verifies every answer.
//!
//! A [`Client`] holds the connections, and what has been learnt about servers. Any number of [`User`]s share a
//! client, each with their own key and their own record of what they have seen. Every answer is [`Certified`]: it
//! was proved against a header that 2f+1 members of the file's ring signed.
//!
//! ```no_run
//! use keel_client::{Pick, Profile, Recency, WHOLE};
//! use keel_proof::{Condition, Key};
//!
//! # async fn example() -> Result<(), keel_client::Error> {
//! let profile = Profile::open(Profile::usual_place()?)?;
//! let user = profile.connect()?;
//! let key = Key::new(user.client().project("demo").await?.id, "notes.txt");
//!
//! let version = user.save(&key, "hello".into(), Condition::Always).await?.saved()?;
//! let file = user.read(&key, Pick::Version(version), WHOLE, Recency::Fresh).await?;
//! assert_eq!(file.bytes, "hello");
//!
//! // So that the next program never reads anything older.
//! profile.remember(&user)?;
//! # Ok(()) }
//! ```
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
mod private;
mod profile;
mod profile_lock;
mod text;
mod ticket;

pub use crate::core::{Recency, SignedUpdate};
pub use attributes::{Attributes, Kind, Timestamp};
pub use certified::Certified;
pub use error::{Class, Error, FailureReport, ServerError, ServerReport};
pub use etag::{ETAG_LABEL, Md5};
pub use floor_store::FloorStore;
pub use handle::{Access, Change, DeletedFile, DeletedPage, Earlier, Identity, IdentityKind};
pub use handle::{Applied, Client, Draft, File, Page, Paging, Pick, Staged, User, WHOLE, moves_that_fit};
pub use handle::{
    DIVISIONS, KeyHolders, LeftBehind, Lister, MissedRings, divide_quota, needs_dividing_again,
};
pub use private::{Fingerprint, Holder, PrivacyError, Role};
pub use profile::{HOME_VARIABLE, Profile};
pub use text::{are_twins, printable, tidy_name};
pub use ticket::Ticket;
