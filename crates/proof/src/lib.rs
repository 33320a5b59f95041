//! Everything that a client checks: keys, headers, certificates, versions, the Merkle map, chunk trees.
//!
//! Nothing here does IO or reads a clock. A value from outside is untrusted until the [`Verifier`] has checked it and
//! wrapped it in [`Verified`].

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod cluster;
pub mod content;
pub mod extension;
mod files;
pub mod limits;
pub mod map;
pub mod state;

mod blob;
mod consensus;
mod crypto;
mod ids;
mod key;
mod time;
mod verifier;

pub use blob::Blob;
pub use cluster::delegation::Delegation;
pub use cluster::directory::{Directory, DirectoryFile};
pub use cluster::document::{Document, Unreadable};
pub use cluster::founding::{Founding, RingPlan, Role, Server, Site};
pub use cluster::kept_orders::Rotations;
pub use cluster::layout::Layout;
pub use cluster::order::{
    Administrators, Command, MemberChange, NextMember, Order, Reservation, SetCap, SetOwner, Split, Takeover,
};
pub use cluster::placement::Placement;
pub use cluster::proven_layout::{LayoutProof, ProvenLayout};
pub use cluster::proven_order::{FoundingSummary, ProvenOrder};
pub use cluster::{balance, catalog, charter, device, group, reconciliation};
pub use consensus::committee::{Anchor, Committee, Endorsement, Member, VotingKeys};
pub use consensus::cut::Cut;
pub use consensus::epoch_chain::{EpochChain, EpochChange};
pub use consensus::evidence::Evidence;
pub use consensus::fresh::{Attestation, Freshness};
pub use consensus::header::{Batch, Block, Header};
pub use consensus::quorum_cert::{Certificate, QuorumCert};
pub use consensus::receipt::Receipt;
pub use consensus::statement::{Claim, Phase, Position, Statement, VoteTarget};
pub use consensus::testimony::{SignedTestimony, Testimony};
pub use crypto::batch_signature::{BatchSignature, Claimed, MerklePath, merkle_paths};
pub use crypto::hash::{Hash, encode};
pub use crypto::keys::{PublicKey, SecretKey, Signature};
pub use crypto::possession::OfferedKey;
pub use crypto::work::Work;
pub use extension::Tail;
pub use files::attested::Attested;
pub use files::deletion::Deletion;
pub use files::ledger::{Cap, Ledger, Setting, Settings};
pub use files::moves::{Move, PATH_LABEL};
pub use files::query::{Answer, Found, Listed, Proof, Query};
pub use files::request::{Condition, Entry, Op, Outcome, Refusal, Request, RequestKey, Right, SignedRequest};
pub use files::save_proof::{ChunkRun, ProvenName, ProvenSave, SaveProof};
pub use files::version::{Metadata, Restored, SealedKeys, SealedVersion, StackInfo, Version, Versioning};
pub use files::{
    after, bundle, call, citation, countersigned, first_rules, grant, guard, lease, mode, overlap,
    propagation, provided, publication, records, removal, room, snapshot, upload,
};
pub use ids::{
    ClusterId, Epoch, Era, Height, ProjectId, RequestId, RingId, Ruleset, ServerId, SiteId, Term,
    VersionNumber, View,
};
pub use key::{Key, KeyRange};
pub use time::Time;
pub use verifier::{Invalid, Verified, Verifier};
