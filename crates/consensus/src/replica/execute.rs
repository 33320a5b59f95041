//! Executing blocks (rules H2 and X2). A member checks a block's requests and content, computes the same header, and
//! logs the block.
//!
//! Proposed and fetched blocks take the same path: each waits as an orphan until its parent is held.

use std::sync::Arc;

use keel_execution::{ENTRY_WEIGHT, Error, Executed, Rules, has_backlog, weight_of_execution};
use keel_machine::{Action, Peer, Pinned, RareEvent, Write};
use keel_proof::content::{ChunkId, Content};
use keel_proof::{Block, Hash, Header, Height, Invalid, RingId, ServerId};
use keel_wire::Inline;
use keel_wire::consensus::FullBlock;

use super::offload::{End, reach};
use super::output::Checked;
use super::serve_blocks::FETCH_BYTES;
use super::{Output, Replica, rules};
use crate::blocks::BlockId;
use crate::blocks::block_tree::Held;
use crate::blocks::orphans::{Origin, Orphan};
use crate::ctx::Ctx;
use crate::wal::record::ReplicaRecord;

/// In one poll, an idle server's replica stops executing after this many entries and blocks. All of a server's replicas may have
/// blocks waiting, and every vote waits until all of them have been polled.
const WORK_PER_POLL: usize = 32;

/// The most weight of blocks that we execute for one leader, in all its rings and views, before any quorum has voted for
/// them. This bounds the memory that it can fill with blocks that never become final, whether it proposes them or has
/// them fetched.
const UNVOUCHED_WEIGHT: usize = 128 * 1024 * 1024;

/// A view may have this much even so. Otherwise one ring that cannot commit could stop its leader's other rings.
const LEAST_UNVOUCHED_WEIGHT: usize = 1024 * 1024;

/// A job takes no more blocks once it has this weight, since the vote on its first block waits for its last.
const JOB_WEIGHT: usize = 512 * ENTRY_WEIGHT;

/// A job of this weight may have the next wait behind it. After a shorter one, the blocks that wait share a job.
const LONG_JOB_WEIGHT: usize = 128 * ENTRY_WEIGHT;

impl Replica {
    /// Takes in a proposed or fetched block, to be executed once its parent is held.
    pub(super) fn receive(&mut self, hash: Hash, full_block: FullBlock, origin: Origin, supplier: ServerId) {
        if self.blocks.holds(&hash) {
            // We fetched the block before it was proposed, and may now be able to prepare it.
            self.catch_up.revisit = true;
        } else if full_block.block.header.height > self.blocks.height() {
            let parent_is_held = self.blocks.holds(&full_block.block.header.parent);
            self.orphans.insert(hash, full_block, origin, supplier, parent_is_held);
        }
    }

    /// Takes in a block that this server has held, to be executed again once its parent is held.
    pub(super) fn receive_own(&mut self, block: Arc<Block>, origin: Origin) {
        let hash = block.header.hash();
        if block.header.height > self.blocks.height() && !self.blocks.holds(&hash) {
            let parent_is_held = self.blocks.holds(&block.header.parent);
            self.orphans.insert_own(hash, block, origin, self.me, parent_is_held);
        }
    }

    fn with_content(&self, ctx: &Ctx, (hash, mut orphan): (Hash, Orphan)) -> (Hash, Orphan) {
        if std::mem::take(&mut orphan.content_is_on_disk) {
            orphan.full_block = self.full_block(ctx, &orphan.full_block.block);
        }
        (hash, orphan)
    }

    /// Executes the orphans whose parents we hold, up to [`WORK_PER_POLL`].
    pub(super) fn execute_ready(&mut self, ctx: &mut Ctx) {
        if std::mem::take(&mut self.catch_up.revisit) {
            self.agree(ctx, |pbft, ctx| pbft.prepare(ctx));
        }
        // A replay makes new nodes as fast as it can, and nobody waits for its votes.
        self.catch_up.is_paused = self.catch_up.is_in_the_past && *ctx.checkpoint_is_overdue;
        if self.catch_up.is_paused {
            return;
        }
        let mut work = 0;
        while work < WORK_PER_POLL * ctx.tick.patience()
            && self.job.is_none()
            && let Some((hash, orphan)) = self.next_to_execute(ctx)
        {
            work += 1 + orphan.full_block.block.batch.entries.len();
            if let Some(rules) = self.rules_for_orphan(ctx, &hash, &orphan)
                && let Some(parent) = self.end_at(&orphan.full_block.block.header.parent)
            {
                self.check_chain_from(ctx, parent, (hash, orphan, rules));
            }
        }
        self.follow_long_job(ctx);
    }

    /// Starts a job for the child of a long job's last block. Any other block that is ready goes first, so that no chain
    /// can keep the worker to itself. On a cold disk the child waits, to be prefetched, unless a replay has seen to that.
    fn follow_long_job(&mut self, ctx: &mut Ctx) {
        let is_replaying = self.catch_up.ranges.is_some();
        if is_replaying {
            self.prefetch_orphans(ctx);
        }
        if let Some((job, end)) = self.job_to_follow()
            && (is_replaying || !ctx.context.disk.is_cold())
            && job.weight >= LONG_JOB_WEIGHT
            && !self.orphans.any_ready()
            && self.proposer.is_none()
            && let (Some(&last), end) = (job.blocks.last(), Arc::clone(end))
            && let Some(child) = self.take_child(ctx, last)
        {
            self.check_chain_from(ctx, end, child);
        }
    }

    fn take_child(&mut self, ctx: &Ctx, parent: Hash) -> Option<(Hash, Orphan, Rules)> {
        let (hash, child) = self.orphans.take_child(parent).map(|child| self.with_content(ctx, child))?;
        let Some(rules) = self.rules_for_orphan(ctx, &hash, &child) else {
            self.orphans.insert(hash, child.full_block, child.origin, child.supplier, false);
            return None;
        };
        Some((hash, child, rules))
    }

    fn next_to_execute(&mut self, ctx: &mut Ctx) -> Option<(Hash, Orphan)> {
        self.prefetch_orphans(ctx);
        self.orphans.take_ready().map(|orphan| self.with_content(ctx, orphan))
    }

    /// Executes a block. If that goes to a worker, the block's waiting descendants go with it, so that a member
    /// that is behind does not pay two thread switches for each block.
    fn check_chain_from(&mut self, ctx: &mut Ctx, parent: End, first: (Hash, Orphan, Rules)) {
        let (mut weight, mut last) = (weight_of(&first.1), first.0);
        if first.1.full_block.block.batch.entries.is_empty() && has_backlog(&self.blocks.last().state) {
            weight = weight.max(ctx.offload_weight);
        }
        let least = if self.catch_up.ranges.is_some() { 0 } else { ctx.offload_weight };
        let mut blocks = vec![first];
        while (least..JOB_WEIGHT).contains(&weight)
            && let Some((hash, child, rules)) = self.take_child(ctx, last)
        {
            (weight, last) = (weight + weight_of(&child), hash);
            blocks.push((hash, child, rules));
        }
        let hashes = blocks.iter().map(|(hash, ..)| *hash).collect();
        let work = move |end: &End| check_chain(&parent, blocks, end);
        for checked in self.compute(ctx, weight, hashes, work, Output::Checked).unwrap_or_default() {
            self.on_checked(ctx, checked);
        }
    }

    /// Holds a block that was executed successfully, or deals with its failure.
    pub(super) fn on_checked(&mut self, ctx: &mut Ctx, checked: Checked) {
        let block = &checked.orphan.full_block.block;
        let parent_is_held = self.blocks.holds(&block.header.parent);
        // Each epoch has views of its own, and a block may be checked after its epoch has ended.
        let is_of_this_view =
            (block.header.epoch, block.batch.view) == (self.pbft.committee().epoch, self.pbft.view());
        if self.rules_for(ctx, block).is_none() || self.blocks.holds(&checked.hash) {
            return;
        }
        let origin = checked.orphan.origin;
        match checked.result {
            // Rule X3. The blocks that were checked with this one may have taken the room.
            Some(Ok(_))
                if checked.orphan.supplier != self.me
                    && !super::disk_room::takes(
                        ctx,
                        &checked.orphan.full_block,
                        &self.blocks.last().state,
                    ) => {}
            Some(Ok(executed)) if parent_is_held => {
                self.hold(ctx, checked.hash, checked.orphan.full_block, executed, origin.is_vouched());
            }
            Some(Err(Error::Invalid(why))) if origin == Origin::Proposed && is_of_this_view => {
                self.pacemaker.on_invalid_proposal();
                ctx.blame(Peer::Server(self.pbft.leader()), why);
            }
            Some(Err(Error::Invalid(_))) => self.on_bad_block(ctx, checked.orphan.sender),
            // A missing node is damage only if we still hold the parent. The nodes of a state that we have dropped
            // may rightly be gone.
            Some(Err(Error::Missing(_))) if parent_is_held => self.on_damage(ctx),
            _ => self.put_back(checked),
        }
    }

    /// Makes a block an orphan again.
    pub(super) fn put_back(&mut self, Checked { hash, orphan, .. }: Checked) {
        self.receive(hash, orphan.full_block, orphan.origin, orphan.supplier);
        orphan.sender.into_iter().for_each(|sender| self.orphans.note_sender(hash, sender));
    }

    /// The rules to execute an orphan with. `None` if the orphan should not be executed, or cannot be executed now.
    fn rules_for_orphan(&self, ctx: &Ctx, hash: &Hash, orphan: &Orphan) -> Option<Rules> {
        // A leader that has sent one invalid block could keep us busy with more.
        let is_from_a_cheat = orphan.origin == Origin::Proposed && self.pacemaker.leader_has_cheated();
        let is_over_the_limit = !orphan.origin.is_vouched()
            && ctx.unvouched.get(&self.pbft.leader()).is_some_and(|weight| *weight > UNVOUCHED_WEIGHT)
            && self.blocks.unvouched_weight(self.pbft.view()) > LEAST_UNVOUCHED_WEIGHT;
        if is_from_a_cheat || is_over_the_limit || self.blocks.holds(hash) {
            return None;
        }
        // Rule H4. A block that is passed over below is dropped. One that we have held before may be held by too few
        // others, and takes no more memory or space than it did.
        if orphan.supplier == self.me {
            return self.rules_for(ctx, &orphan.full_block.block);
        }
        // Rule X5. We fall behind, and catch up once the checkpoint is stored.
        if *ctx.waits_for_checkpoint && !orphan.full_block.block.batch.entries.is_empty() {
            return None;
        }
        if !super::disk_room::takes(ctx, &orphan.full_block, &self.blocks.last().state) {
            return None;
        }
        self.rules_for(ctx, &orphan.full_block.block)
    }

    /// The rules of the block's epoch. `None` if the block cannot be executed here and now.
    pub(super) fn rules_for(&self, ctx: &Ctx, Block { header, .. }: &Block) -> Option<Rules> {
        // An epoch that a recovery ended has no handover to stop its chain from growing, so check the height.
        if self.catch_up.is_damaged() || self.epoch_chain.has_lost(header.epoch, header.height) {
            return None;
        }
        Some(rules(ctx, self.epoch_chain.committee_at(header.epoch)?))
    }

    /// Logs an executed block with its content, and casts the votes and applies the certificates that were waiting
    /// for it. `vouched` says whether a quorum has voted for the block or a descendant.
    pub(super) fn hold(
        &mut self,
        ctx: &mut Ctx,
        hash: Hash,
        full_block: FullBlock,
        executed: Executed,
        vouched: bool,
    ) {
        let FullBlock { block, contents } = full_block;
        pin(ctx, self.ring(), &self.blocks.last().header, &block, &executed);
        self.prefetch_upkeep(ctx, &executed);
        if let Some(parent) = self.blocks.executed(&block.header.parent) {
            super::disk_room::charge(ctx, &block, parent, &executed);
        }
        let mut is_partial = false;
        for (index, chunk, content) in saved_inline(&block, &executed) {
            match contents.get(index).filter(|bytes| bytes.len() as u64 == content.size) {
                Some(bytes) => ctx.out.push(Action::Write(Write::Chunk(chunk, bytes.blob()))),
                None => is_partial = true,
            }
        }
        let tip = BlockId { height: block.header.height, hash };
        if self.pbft.is_proposed(tip) {
            self.catch_up.on_proposal_executed(ctx.instant(), block.header.time);
        }
        let mut held = Held::new(block, executed, (!vouched).then(|| (self.pbft.view(), self.pbft.leader())));
        held.is_partial = is_partial;
        ctx.log(self.ring(), ReplicaRecord::of_block(&held));
        held.charge(ctx.unvouched);
        self.blocks.hold(hash, held);
        self.orphans.parent_is_held(hash);
        self.agree(ctx, |pbft, ctx| pbft.on_block_held(ctx, tip));
        self.finalize_known(ctx);
    }

    /// The block to fetch next on the chain up to this one. `None` if we have executed or received them all.
    pub(super) fn first_missing(&self, height: Height, hash: Hash) -> Option<Hash> {
        let is_here = |hash: &Hash| {
            self.blocks.block(hash).is_some() || self.blocks.holds(hash) || self.is_executing(hash)
        };
        self.orphans.next_to_fetch((height, hash), self.blocks.height(), FETCH_BYTES, is_here)
    }

    /// Handles a fetched block whose batch or content was wrong.
    fn on_bad_block(&mut self, ctx: &mut Ctx, sender: Option<ServerId>) {
        sender.into_iter().for_each(|sender| self.orphans.drop_all_from(sender));
        ctx.rare(self.ring(), RareEvent::FetchedInvalidBlock);
        self.catch_up.try_another_peer();
    }

    /// Our disk has lost a node of the state. We stop proposing and voting until the state has been copied again.
    pub(super) fn on_damage(&mut self, ctx: &mut Ctx) {
        ctx.rare(self.ring(), RareEvent::FoundStateDamaged);
        self.proposer = None;
        self.catch_up.on_damage(ctx, &self.epoch_chain);
    }
}

/// The content that must travel with a block, which is the inline content of its successful saves (rule X2). Each
/// item has the entry's index, the chunk's id, and the request's description of the content.
pub(super) fn saved_inline<'a>(
    block: &'a Block,
    executed: &'a Executed,
) -> impl Iterator<Item = (usize, ChunkId, Content)> + 'a {
    block.batch.entries.iter().zip(&executed.outcomes).enumerate().filter_map(
        |(index, (entry, (_, outcome)))| {
            let request = &entry.signed.request;
            let content = request.inline_content().filter(|_| outcome.is_applied())?;
            Some((index, ChunkId { project: request.key.project, hash: content.root }, content))
        },
    )
}

/// Pins a block's content. `ring` is the replica's own ring, which differs from the block's if a child ring
/// executes a block of its parent. The pin outlasts a checkpoint of the final header `last`, even if the block takes
/// back a leap, and so is stamped earlier (rule H5).
///
/// ⚠ Call this before the content is written. The disk may have the same bytes already, and be about to collect
/// them.
pub(super) fn pin(ctx: &mut Ctx, ring: RingId, last: &Header, block: &Block, executed: &Executed) {
    let chunks: Vec<_> = saved_inline(block, executed).map(|(_, chunk, _)| chunk).collect();
    if !chunks.is_empty() {
        ctx.out.push(Action::Write(Write::Pin(
            ring,
            block.header.time.max(last.time),
            Pinned::Chunks(chunks),
        )));
    }
}

fn weight_of(orphan: &Orphan) -> usize {
    ENTRY_WEIGHT + orphan.full_block.block.batch.entries.iter().map(weight_of_execution).sum::<usize>()
}

/// Executes a chain of blocks, each the child of the one before. It stops executing at the first failure.
fn check_chain(parent: &End, blocks: Vec<(Hash, Orphan, Rules)>, end: &End) -> Vec<Checked> {
    let mut parent = parent.get().cloned();
    let check_next = |(hash, orphan, rules)| {
        let result = parent.take().map(|parent| check(&rules, &parent, &orphan));
        if let Some(Ok(executed)) = &result {
            parent = Some(Executed::at(executed.header.clone(), executed.state.clone()));
        }
        Checked { hash, orphan, result }
    };
    let checked = blocks.into_iter().map(check_next).collect();
    parent.iter().for_each(|last| reach(end, last));
    checked
}

/// Rule H2: executes one block on its parent's state, and checks its content.
fn check(
    rules: &Rules,
    Executed { header, state, .. }: &Executed,
    orphan: &Orphan,
) -> Result<Executed, Error> {
    let FullBlock { block, contents } = &orphan.full_block;
    let executed = match orphan.origin {
        Origin::Vouched | Origin::Certified => rules.replay(header, state, block),
        Origin::Proposed | Origin::Fetched => rules.check(header, state, block),
    }?;
    let whole = saved_inline(block, &executed).all(|(index, _, content)| match contents.get(index) {
        Some(bytes) if bytes.is_empty() && content.size > 0 => orphan.origin == Origin::Certified,
        bytes => bytes.map(Inline::describe) == Some(content),
    });
    if whole { Ok(executed) } else { Err(Invalid::Content.into()) }
}
