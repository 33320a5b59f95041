//! Rule X3: how much the disk can still take of the content inside blocks, and of the map's nodes that they make.
//!
//! A failed write would stop the server, and only a server that runs can collect its garbage. So a member without room for a
//! block falls behind, and then copies the state without the content.

use keel_execution::{Executed, has_backlog};
use keel_machine::{Action, Write};
use keel_proof::limits::INLINE_BYTES;
use keel_proof::state::State;
use keel_proof::{Block, Op, Request};
use keel_wire::consensus::FullBlock;

use crate::ctx::Ctx;

/// A block's content is written to the log, and to a pack.
const COPIES: u64 = 2;

/// The nodes that wait for a checkpoint may take the free space divided by this. The rest is for the log, the index and the
/// collectors, which all write before anything is freed.
const NODES_ONE_IN: u64 = 4;

/// They may always take this much, so that an owner can still erase a large file or a project.
const LEAST_NODE_BYTES: u64 = 256 << 10;

/// With this much free, memory bounds those nodes first (rule X5), and they are not counted.
const AMPLE_BYTES: u64 = 8 << 30;

/// The size of the nodes that blocks have made, and that the disk does not show yet. One that a later block replaces still
/// counts.
#[derive(Default)]
pub(crate) struct UnstoredNodes {
    since_checkpoint: u64,
    in_checkpoint: u64,
}

impl UnstoredNodes {
    pub fn on_checkpoint_begun(&mut self) {
        self.in_checkpoint = std::mem::take(&mut self.since_checkpoint);
    }

    pub fn on_checkpoint_stored(&mut self) {
        self.in_checkpoint = 0;
    }

    fn bytes(&self) -> u64 {
        self.since_checkpoint + self.in_checkpoint
    }
}

/// The most that the unstored nodes may take. `None` if there is no need to count them.
fn room_for_nodes(ctx: &Ctx) -> Option<u64> {
    let space = ctx.context.disk.state_space().filter(|space| space.free < AMPLE_BYTES)?;
    Some((space.free.saturating_sub(space.last_margin()) / NODES_ONE_IN).max(LEAST_NODE_BYTES))
}

/// Whether a block may change the map beyond a few nodes. `state` is a recent one of its ring.
fn may_write_much(block: &Block, state: &State) -> bool {
    !block.batch.entries.is_empty() || has_backlog(state)
}

/// Counts the nodes of a block that we now hold.
pub(super) fn charge(ctx: &mut Ctx, block: &Block, parent: &Executed, executed: &Executed) {
    if room_for_nodes(ctx).is_some() && may_write_much(block, &parent.state) {
        ctx.unstored.since_checkpoint += executed.state.map().bytes_added_to(parent.state.map());
    }
}

/// Whether a member may execute more before its next checkpoint is stored.
pub(super) fn has_room_to_follow(ctx: &Ctx) -> bool {
    room_for_nodes(ctx).is_none_or(|room| ctx.unstored.bytes() < room)
}

/// A leader stops at half of that, so that members with as little room can follow it.
pub(super) fn has_room_to_lead(ctx: &Ctx) -> bool {
    room_for_nodes(ctx).is_none_or(|room| ctx.unstored.bytes() < room / 2)
}

/// Whether to store the nodes early, so that the collector can free those that they replace. The last margin must last, so it
/// is spent only at the usual pace.
pub(crate) fn calls_for_a_checkpoint(ctx: &Ctx) -> bool {
    !has_room_to_lead(ctx) && !is_in_the_last_margin(ctx)
}

fn is_in_the_last_margin(ctx: &Ctx) -> bool {
    ctx.context.disk.state_space().is_some_and(|space| space.free <= space.last_margin())
}

/// Whether this one request could take too much of the last margin.
pub(super) fn is_too_large(ctx: &Ctx, request: &Request) -> bool {
    matches!(request.op.plain(), Op::DeleteFiles(files) if files.len() > 1) && is_in_the_last_margin(ctx)
}

/// The size of the blocks that would exhaust the disk.
///
/// ⚠ The disk knows nothing yet of this turn's writes, and one turn may hold a whole backlog of blocks.
pub(super) fn left(ctx: &Ctx) -> u64 {
    let disk = &ctx.context.disk;
    let Some(space) = disk.space().filter(|it| it.total > 0 || disk.nearly_full()) else { return u64::MAX };
    let size = |action: &Action| match action {
        Action::Write(Write::Chunk(_, bytes) | Write::Record(bytes)) => bytes.len() as u64,
        _ => 0,
    };
    space
        .free
        .saturating_sub(space.reserve() / 4)
        .div_ceil(COPIES)
        .saturating_sub(ctx.out.iter().map(size).sum())
}

/// Whether there is room for this block. `state` is a recent one of its ring.
///
/// A leader fills a block until it has used what is left, so the block may pass that by one file.
pub(super) fn takes(ctx: &Ctx, FullBlock { block, .. }: &FullBlock, state: &State) -> bool {
    if !has_room_to_follow(ctx) && may_write_much(block, state) {
        return false;
    }
    let requests = block.batch.entries.iter().map(|entry| &entry.signed.request);
    if requests.clone().any(|request| is_too_large(ctx, request)) {
        return false;
    }
    if !requests.clone().any(Request::adds_a_name) {
        return true;
    }
    let bytes: u64 = requests.filter_map(Request::inline_content).map(|content| content.size).sum();
    left(ctx) > bytes.saturating_sub(INLINE_BYTES)
}
