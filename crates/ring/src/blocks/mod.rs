//! The blocks that a member has: those that it has executed, and those that wait to be.

pub(crate) mod chain;
pub(crate) mod orphans;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Hash, Head, Height};

pub(crate) use chain::Chain;

/// Names a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    pub height: Height,
    pub hash: Hash,
}

impl From<&Head> for Tip {
    fn from(head: &Head) -> Self {
        Self { height: head.height, hash: head.hash() }
    }
}
