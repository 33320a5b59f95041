//! Updates and queries of files, and their results.

pub mod after;
pub(crate) mod attested;
pub mod bundle;
pub mod call;
pub mod citation;
pub mod countersigned;
pub(crate) mod deletion;
pub mod first_rules;
pub mod grant;
pub mod guard;
pub mod lease;
pub(crate) mod ledger;
pub(crate) mod moves;
pub mod overlap;
pub mod propagation;
pub mod provided;
pub mod publication;
pub(crate) mod query;
pub mod records;
pub mod removal;
pub(crate) mod request;
pub mod room;
pub(crate) mod save_proof;
pub mod snapshot;
pub mod upload;
pub(crate) mod version;
