//! How a block is named.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Hash, Header, Height};

/// Names a block by its height and the hash of its header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockId {
    pub height: Height,
    pub hash: Hash,
}

impl From<&Header> for BlockId {
    fn from(header: &Header) -> Self {
        Self { height: header.height, hash: header.hash() }
    }
}
