//! The blocks that a member has. [`block_tree`] has those that are executed, and [`orphans`] those that wait for
//! execution. [`ranges`] tracks what a member that is far behind is fetching.

mod block_id;
pub(crate) mod block_tree;
pub(crate) mod orphans;
pub(crate) mod ranges;

pub(crate) use block_id::BlockId;
pub(crate) use block_tree::BlockTree;
