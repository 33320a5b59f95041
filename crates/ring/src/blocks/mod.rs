//! The blocks that a member has: executed blocks in [`chain`], and blocks that wait for execution in [`orphans`].
//! The blocks that it is fetching from far behind are in [`ranges`].

pub(crate) mod chain;
pub(crate) mod orphans;
pub(crate) mod ranges;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::{Hash, Head, Height};

pub(crate) use chain::Chain;

/// Names a block by its height and the hash of its head.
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
