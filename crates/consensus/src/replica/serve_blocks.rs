//! Sending blocks to a peer that is catching up: by hash from the newest backwards, or in ranges. A range
//! that is no longer in memory is read from the disk.

use std::collections::BTreeSet;
use std::iter::successors;
use std::sync::{Arc, OnceLock};

use keel_execution::Executed;
use keel_machine::{Disk, Lookup, PrefetchClass, Run, Save, kept_runs};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Block, Entry, Hash, Height, Outcome, ServerId};
use keel_wire::consensus::{FullBlock, ToMember};
use keel_wire::{BLOCK_MEMORY, FRAME_BYTES, Inline, PUSH_MEMORY};

use super::Replica;
use crate::blocks::orphans::{bytes_with_content, full_block_bytes, memory_with_content};
use crate::blocks::ranges::RANGES_AHEAD;
use crate::ctx::{Ctx, Prefetching};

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

/// How many of one peer's ranges are read from the disk at once.
const RANGE_READS: usize = 2;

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
            let mut full_block = self.full_block(ctx, block);
            for index in erased_saves(block, self.blocks.final_outcomes(&next), self.blocks.last()) {
                full_block.contents[index] = Inline::default();
            }
            bytes += full_block_bytes(&full_block);
            next = block.header.parent;
            full_blocks.push(full_block);
        }
        self.catch_up.on_served(ctx.instant(), from, bytes);
        self.send(ctx, from, ToMember::Fetched { header, full_blocks });
    }

    /// Queues a peer's request for a range. A request that exceeds the peer's rate is delayed and not dropped,
    /// since the peer would take silence for a failure. The lowest range goes first, since it holds up the others.
    pub(super) fn on_fetch_range(&mut self, ctx: &mut Ctx, from: ServerId, above: Height, up_to: Height) {
        let waiting = &mut self.catch_up.range_requests;
        waiting.retain(|(peer, earlier, _)| (*peer, *earlier) != (from, above));
        let place = waiting.partition_point(|(_, other, _)| *other <= above);
        waiting.insert(place, (from, above, up_to));
        let surplus = waiting.iter().enumerate().filter(|(_, (peer, ..))| *peer == from).nth(RANGES_AHEAD);
        if let Some((place, _)) = surplus {
            waiting.remove(place);
        }
        self.serve_ranges(ctx);
    }

    pub(super) fn serve_ranges(&mut self, ctx: &mut Ctx) {
        for request @ (to, above, up_to) in std::mem::take(&mut self.catch_up.range_requests) {
            if !self.catch_up.may_serve(ctx.instant(), to) {
                self.catch_up.range_requests.push(request);
                continue;
            }
            let runs = self.recent_range(above, up_to);
            if !runs.is_empty() || above >= self.blocks.height() {
                self.send_range(ctx, to, answer(&*ctx.context.disk, above, runs, self.blocks.last()));
            } else if !self.read_range(ctx, to, above, up_to) {
                self.catch_up.range_requests.push(request);
            }
        }
    }

    /// The runs in memory that answer a `FetchRange`.
    pub(super) fn recent_range(&self, above: Height, up_to: Height) -> Vec<Run> {
        let runs = successors(self.blocks.run_above(above), |last| self.blocks.run_above(last.top()));
        fill_answer(runs, up_to)
    }

    /// Has another thread read a range from the disk. Returns false if the request must wait.
    fn read_range(&mut self, ctx: &mut Ctx, to: ServerId, above: Height, up_to: Height) -> bool {
        let ring = self.ring();
        let reads = self.catch_up.range_reads.entry(to).or_default();
        if *reads >= RANGE_READS {
            return false;
        }
        let slot = Arc::new(OnceLock::new());
        let work = Prefetching::Range { ring, to, answer: Arc::clone(&slot) };
        let last = self.blocks.last();
        let last = Executed::at(last.header.clone(), last.state.clone());
        let lookup = Lookup::new(move |disk| {
            let runs = fill_answer(kept_runs(disk, ring, above), up_to);
            slot.get_or_init(|| answer(disk, above, runs, &last));
        });
        let refused = ctx.prefetcher.start_in(PrefetchClass::Bulk, work, ANSWER_BYTES, vec![lookup], ctx.out);
        *reads += usize::from(refused.is_none());
        refused.is_none()
    }

    pub fn on_range_read(&mut self, ctx: &mut Ctx, to: ServerId, answer: Option<ToMember>) {
        self.catch_up.range_reads.entry(to).and_modify(|reads| *reads = reads.saturating_sub(1));
        answer.into_iter().for_each(|answer| self.send_range(ctx, to, answer));
        self.serve_ranges(ctx);
    }

    fn send_range(&mut self, ctx: &mut Ctx, to: ServerId, answer: ToMember) {
        let bytes = borsh::object_length(&answer).unwrap_or(0);
        self.catch_up.on_served(ctx.instant(), to, bytes);
        self.send(ctx, to, answer);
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

/// As many of these runs as fit in an answer, up to the first that reaches this height.
fn fill_answer(runs: impl Iterator<Item = Run>, up_to: Height) -> Vec<Run> {
    let mut taken = Vec::new();
    let (mut bytes, mut memory) = (0, 0);
    for run in runs {
        bytes += run.blocks.iter().map(|block| bytes_with_content(block)).sum::<usize>();
        memory += run.blocks.iter().map(|block| memory_with_content(block)).sum::<usize>();
        if bytes > MOST_ANSWER_BYTES || memory > MOST_ANSWER_MEMORY {
            break;
        }
        let is_last = run.top() >= up_to || bytes >= ANSWER_BYTES;
        taken.push(run);
        if is_last {
            break;
        }
    }
    taken
}

/// Rule R7: the places in a block's batch of the saves that our final state may have erased. Our collector may not have
/// found their content yet.
fn erased_saves(block: &Block, outcomes: &[Outcome], last: &Executed) -> BTreeSet<usize> {
    let saves =
        outcomes.iter().enumerate().filter_map(|(index, outcome)| Save::of(block, index, Some(*outcome)));
    saves
        .filter(|save| save.may_be_erased_in(&last.state, &last.header.range))
        .map(|save| save.index)
        .collect()
}

/// The answer to a `FetchRange`. Content that we lack, or that is erased, is left empty.
fn answer(disk: &dyn Disk, above: Height, runs: Vec<Run>, last: &Executed) -> ToMember {
    let certificate = runs.last().map(|run| run.certificate.clone());
    let (mut blocks, mut chunks) = (Vec::new(), Vec::new());
    for (block, outcomes) in runs.into_iter().flat_map(|run| run.blocks.into_iter().zip(run.outcomes)) {
        let erased = erased_saves(&block, &outcomes, last);
        for (index, entry) in block.batch.entries.iter().enumerate() {
            chunks.push(kept_inline(disk, entry).filter(|_| !erased.contains(&index)));
        }
        blocks.push(block);
    }
    let mut read = disk.chunks(&Vec::from_iter(chunks.iter().flatten().copied())).into_iter();
    let mut contents = chunks.iter().map(|chunk| chunk.and_then(|_| read.next()?).unwrap_or_default().into());
    let with_content = |block: Arc<Block>| FullBlock {
        contents: contents.by_ref().take(block.batch.entries.len()).collect(),
        block,
    };
    ToMember::Range { above, full_blocks: blocks.into_iter().map(with_content).collect(), certificate }
}

pub(super) fn read_inline(disk: &dyn Disk, entry: &Entry) -> Option<Blob> {
    disk.chunk(&kept_inline(disk, entry)?)
}

/// The chunk of an entry's inline content, if we keep one with that hash and size.
///
/// ⚠ Nobody has checked the content of a refused save, which may claim one byte and name any chunk. A batch's limit
/// counts the claims, so only a chunk of the claimed size keeps a block within a frame (rule H4).
fn kept_inline(disk: &dyn Disk, entry: &Entry) -> Option<ChunkId> {
    let request = &entry.signed.request;
    let content = request.inline_content()?;
    let chunk = ChunkId { project: request.key.project, hash: content.root };
    disk.size(&chunk).filter(|size| *size == content.size).map(|_| chunk)
}
