//! What a cluster consists of, and who may change it: its servers and users, the catalog's records, and the
//! administrators' orders.

pub mod balance;
pub mod catalog;
pub mod charter;
mod decision;
pub(crate) mod delegation;
pub mod device;
pub(crate) mod directory;
pub(crate) mod document;
pub(crate) mod founding;
pub mod group;
pub(crate) mod kept_orders;
pub(crate) mod layout;
mod lost_records;
pub(crate) mod order;
pub(crate) mod placement;
pub(crate) mod proven_layout;
pub(crate) mod proven_order;
pub mod reconciliation;
