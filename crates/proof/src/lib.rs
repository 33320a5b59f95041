//! Everything that a client checks: keys, heads, certificates, versions, the Merkle map, chunk trees.
//!
//! Nothing here does IO or reads a clock. A value from outside is a claim until the [`Verifier`] has
//! wrapped it in [`Verified`].

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

pub mod balance;
pub mod call;
pub mod catalog;
pub mod content;
pub mod group;
pub mod limits;
pub mod map;
pub mod removal;
pub mod state;
pub mod upload;

mod blob;
mod committee;
mod directory;
mod document;
mod evidence;
mod founding;
mod fresh;
mod hash;
mod head;
mod ids;
mod keys;
mod layout;
mod ledger;
mod lineage;
mod mandate;
mod moves;
mod order;
mod pass;
mod placement;
mod possession;
mod query;
mod quorum;
mod receipt;
mod request;
mod seal;
mod statement;
mod time;
mod together;
mod verifier;
mod version;
mod voucher;
mod work;

pub use blob::Blob;
pub use committee::{Committee, Key, KeyRange, Member, VotingKeys};
pub use directory::{Directory, Roster};
pub use document::{Document, Unreadable};
pub use evidence::Evidence;
pub use founding::{Founding, RingPlan, Role, Server, Site};
pub use fresh::{Attestation, Freshness};
pub use hash::{Hash, encode};
pub use head::{Batch, Block, Head};
pub use ids::{
    ClusterId, Epoch, Height, ProjectId, RequestId, RingId, ServerId, SiteId, VersionNumber, View,
};
pub use keys::{PublicKey, SecretKey, Signature};
pub use layout::Layout;
pub use ledger::{Cap, Ledger, Setting, Settings};
pub use lineage::{Cut, Lineage, Succession};
pub use mandate::{Charter, Mandate};
pub use moves::Move;
pub use order::{Administrators, Command, Order, Seating, SetCap, SetOwner, Sitter, Split, Takeover};
pub use pass::Pass;
pub use placement::Placement;
pub use possession::OfferedKey;
pub use query::{Answer, Found, Listed, Proof, Query};
pub use quorum::{Certificate, Quorum};
pub use receipt::Receipt;
pub use request::{Condition, Entry, Op, Outcome, Refusal, Request, RequestKey, Right, SignedRequest};
pub use seal::{MerklePath, Seal, merkle_paths};
pub use statement::{Ballot, Claim, Phase, Position, Statement};
pub use time::Time;
pub use verifier::{Invalid, Verified, Verifier};
pub use version::{Metadata, Restored, StackInfo, Version, Versioning};
pub use voucher::{Vouched, Voucher};
pub use work::Work;
