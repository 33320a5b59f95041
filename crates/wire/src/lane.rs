//! The connections that two peers keep side by side.

use borsh::{BorshDeserialize, BorshSerialize};

/// Each lane is a connection of its own, so that a vote never queues behind content. A reply to a
/// client goes back on the connection that asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Lane {
    Votes,
    Batches,
    Bulk,
}
