//! What the execution of blocks gives back, whether it ran on a [worker](super::offload) or not.

use keel_execution::{Error, Executed};
use keel_proof::map::MissingNode;
use keel_proof::{Epoch, Hash, RequestKey, View};
use keel_wire::consensus::FullBlock;

use crate::blocks::BlockId;
use crate::blocks::orphans::Orphan;

pub(crate) enum Output {
    Checked(Vec<Checked>),
    Drafted(Box<Drafted>),
}

/// The result of executing one orphan.
pub(crate) struct Checked {
    pub(super) hash: Hash,
    pub(super) orphan: Orphan,
    /// `None` if the block was not executed because an ancestor failed.
    pub(super) result: Option<Result<Executed, Error>>,
}

/// A block that has been executed, and is yet to be proposed.
pub(crate) struct Drafted {
    pub(super) epoch: Epoch,
    pub(super) view: View,
    /// All the requests that were taken from the queue for the block.
    pub(super) requests: Vec<RequestKey>,
    pub(super) weight: Weights,
    /// The parent, and the result. `None` if the draft before this one gave nothing to build on.
    pub(super) built: Option<(BlockId, Result<Filled, MissingNode>)>,
}

/// The weight of a block's requests, or the room for them.
#[derive(Clone, Copy, Default)]
pub(super) struct Weights {
    pub(super) all: usize,
    /// The bytes that the requests take on the wire to one member.
    pub(super) bytes: usize,
}

/// What the execution of a draft gave.
pub(super) struct Filled {
    pub(super) full_block: FullBlock,
    pub(super) executed: Executed,
    /// The requests that were left out because they have expired, or are in an earlier block.
    pub(super) invalid: Vec<RequestKey>,
    /// The requests that were left out because the batch had closed.
    pub(super) left_over: Vec<RequestKey>,
}
