//! How a reply is matched to its request.

use borsh::{BorshDeserialize, BorshSerialize};

/// A number that the sender of a request chooses, to match the reply to the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub u64);
