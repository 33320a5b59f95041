//! The blocks that a member has. [`block_tree`] has those that are executed, and [`orphans`] those that wait for
//! execution. [`ranges`] tracks what a member that is far behind is fetching.

pub(crate) mod block_tree;
pub(crate) mod orphans;
pub(crate) mod ranges;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Hash, Header, Height};

pub(crate) use block_tree::BlockTree;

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
