//! Sending blocks to a peer that is catching up: by hash from the newest backwards, or in ranges.

use std::sync::Arc;

use keel_machine::Disk;
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Block, Certificate, Entry, Hash, Height, ServerId, Verified};
use keel_wire::consensus::{FullBlock, ToMember};
use keel_wire::{BLOCK_MEMORY, FRAME_BYTES, PUSH_MEMORY};

use super::Replica;
use crate::blocks::orphans::{bytes_with_content, full_block_bytes, memory_with_content};
use crate::blocks::ranges::RANGES_AHEAD;
use crate::ctx::Ctx;

/// An answer to a fetch stops once it has this many bytes.
pub(super) const FETCH_BYTES: usize = 2 * 1024 * 1024;

/// An answer to a `FetchRange` stops at the first certificate after this many bytes, whatever was asked for.
const ANSWER_BYTES: usize = 3 * 1024 * 1024;

/// An answer never has more than this, which leaves room in a frame for the certificate.
const MOST_ANSWER_BYTES: usize = FRAME_BYTES / 8 * 7;

/// Nor do its blocks take more than this once they are decoded, since the peer refuses a message beyond [`PUSH_MEMORY`].
const MOST_ANSWER_MEMORY: usize = PUSH_MEMORY - (1 << 20);

/// An answer to a fetch that takes this much memory may have had no room for the next block.
pub(super) const FETCH_MEMORY: usize = MOST_ANSWER_MEMORY - BLOCK_MEMORY;

impl Replica {
    /// Answers a fetch by hash, unless the peer is over its rate.
    pub(super) fn on_fetch(&mut self, ctx: &mut Ctx, from: ServerId, header: Hash, above: Height) {
        if !self.catch_up.may_serve(ctx.instant(), from) {
            return;
        }
        let (mut full_blocks, mut bytes, mut next) = (Vec::new(), 0, header);
        let mut room = MOST_ANSWER_MEMORY;
        while bytes < FETCH_BYTES
            && let Some(block) =
                self.blocks.block(&next).filter(|block| full_blocks.is_empty() || block.header.height > above)
            && let Some(left) = room.checked_sub(memory_with_content(block))
        {
            room = left;
            let full_block = self.full_block(ctx, block);
            bytes += full_block_bytes(&full_block);
            next = block.header.parent;
            full_blocks.push(full_block);
        }
        self.catch_up.on_served(ctx.instant(), from, bytes);
        self.send(ctx, from, ToMember::Fetched { header, full_blocks });
    }

    /// Queues a peer's request for a range. A request that exceeds the peer's rate is delayed and not dropped,
    /// since the peer would take silence for a failure.
    pub(super) fn on_fetch_range(&mut self, ctx: &mut Ctx, from: ServerId, above: Height, up_to: Height) {
        let waiting = &mut self.catch_up.range_requests;
        if waiting.iter().filter(|(peer, ..)| *peer == from).count() < RANGES_AHEAD {
            waiting.push((from, above, up_to));
        }
        self.serve_ranges(ctx);
    }

    pub(super) fn serve_ranges(&mut self, ctx: &mut Ctx) {
        for request @ (to, above, up_to) in std::mem::take(&mut self.catch_up.range_requests) {
            if !self.catch_up.may_serve(ctx.instant(), to) {
                self.catch_up.range_requests.push(request);
                continue;
            }
            let (blocks, certificate) = self.range(above, up_to);
            let full_blocks = Vec::from_iter(blocks.iter().map(|block| self.full_block(ctx, block)));
            self.catch_up.on_served(ctx.instant(), to, full_blocks.iter().map(full_block_bytes).sum());
            self.send(ctx, to, ToMember::Range { above, full_blocks, certificate });
        }
    }

    /// The blocks that answer a `FetchRange`, and the certificate of the last.
    pub(super) fn range(&self, above: Height, up_to: Height) -> (Vec<Arc<Block>>, Option<Certificate>) {
        let (mut blocks, mut bytes, mut last, mut reached) = (Vec::new(), 0, None, above);
        let mut room = MOST_ANSWER_MEMORY;
        while reached < up_to
            && bytes < ANSWER_BYTES
            && let Some((run, certificate)) = self.blocks.final_run_above(reached, MOST_ANSWER_BYTES - bytes)
            && let Some(left) = room.checked_sub(run.iter().map(|block| memory_with_content(block)).sum())
        {
            room = left;
            bytes += run.iter().map(|block| bytes_with_content(block)).sum::<usize>();
            blocks.extend(run);
            (reached, last) = (certificate.header.height, Some(certificate));
        }
        (blocks, last.cloned().map(Verified::into_inner))
    }

    /// A block with its inline content, read back from the disk. Content that we lack is left empty.
    pub(super) fn full_block(&self, ctx: &Ctx, block: &Arc<Block>) -> FullBlock {
        let content = |entry| read_inline(&*ctx.context.disk, entry).unwrap_or_default();
        FullBlock {
            block: block.clone(),
            contents: block.batch.entries.iter().map(content).map(Into::into).collect(),
        }
    }
}

/// Reads an entry's inline content, if we keep a chunk with that hash and size.
///
/// ⚠ Nobody has checked the content of a refused save, which may claim one byte and name any chunk. A batch's limit
/// counts the claims, so only a chunk of the claimed size keeps a block within a frame (rule H4).
pub(super) fn read_inline(disk: &dyn Disk, entry: &Entry) -> Option<Blob> {
    let request = &entry.signed.request;
    let content = request.inline_content()?;
    let chunk = ChunkId { project: request.key.project, hash: content.root };
    disk.size(&chunk).filter(|size| *size == content.size).and_then(|_| disk.chunk(&chunk))
}
