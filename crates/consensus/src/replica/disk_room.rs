//! Rule X3: how much content the disk can still take inside blocks.
//!
//! A failed write would stop the server, and only a server that runs can collect its garbage. So a member without room for a
//! block falls behind, and then copies the state without the content.

use keel_machine::{Action, Write};
use keel_proof::Request;
use keel_proof::limits::INLINE_BYTES;
use keel_wire::consensus::FullBlock;

use crate::ctx::Ctx;

/// A block's content is written to the log, and to a pack.
const COPIES: u64 = 2;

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

/// A leader fills a block until it has used what is left, so the block may pass that by one file.
pub(super) fn takes(ctx: &Ctx, FullBlock { block, .. }: &FullBlock) -> bool {
    let requests = block.batch.entries.iter().map(|entry| &entry.signed.request);
    if !requests.clone().any(Request::adds_a_name) {
        return true;
    }
    let bytes: u64 = requests.filter_map(Request::inline_content).map(|content| content.size).sum();
    left(ctx) > bytes.saturating_sub(INLINE_BYTES)
}
