//! Proposing. The leader executes a batch on top of its last proposal, and sends the block to the members.
//!
//! Blocks are pipelined: the leader does not wait for earlier blocks to be certified, as long as its window has
//! room.

use std::sync::Arc;
use std::time::Duration;

use keel_execution::{Draft, ENTRY_WEIGHT, Error, Executed, QUIET_SPACING, has_backlog};
use keel_machine::{IDLE_BLOCK_INTERVAL, Instant, idle_block_interval};
use keel_proof::limits::BATCH_BYTES;
use keel_proof::map::MissingNode;
use keel_proof::{Height, RequestKey};
use keel_wire::consensus::{FullBlock, ToMember, Update};

use super::offload::{End, reach};
use super::output::{Drafted, Filled, Weights};
use super::{Output, Replica, disk_room};
use crate::blocks::BlockId;
use crate::ctx::Ctx;
use crate::pbft::PIPELINE_DEPTH;
use crate::wal::checkpoint::SHORTEST_PERIOD;

/// This many blocks past the last certificate, a leader proposes only one block in its view, and waits for that
/// block's certificate. Members keep every prepared block in memory (rule H4), and a ring that prepares and never
/// commits may wait for its operator for hours.
const MOST_UNCERTIFIED: u64 = 4 * PIPELINE_DEPTH;

/// The most that a block takes from the queue, which never reaches a batch's limits. Between two blocks the worker waits
/// for the loop, so smaller blocks would bound a busy ring.
const BLOCK_WEIGHT: usize = 640 * ENTRY_WEIGHT;
const BLOCK_BYTES: usize = BATCH_BYTES / 8 * 7;

/// This many requests cost far more than their block does, so waiting for more would save nothing.
const LARGE_BLOCK: usize = 128;

/// A quiet block is proposed only while fewer blocks than this are uncertified, so that a save waits behind few of them.
const QUIET_BLOCKS: usize = 4;

/// A queue that has not drained for this long is more than a burst.
const STANDING_BACKLOG: Duration = Duration::from_millis(50);

/// A leader says that it is busy for this long after it last had a backlog.
const BUSY_FOR: Duration = Duration::from_millis(300);

impl Replica {
    /// When the next block should be proposed. `None` if we do not lead, or must wait for something other than
    /// time.
    pub(super) fn next_proposal(&self) -> Option<Instant> {
        let proposer = self.proposer.as_ref().filter(|_| self.job.is_none() || self.may_draft_ahead())?;
        let parent = &self.blocks.executed(&proposer.tip.hash)?.header;
        let epoch_is_ending = parent.handover.is_some() && parent.epoch == self.pbft.committee().epoch;
        if epoch_is_ending || proposer.window.blocks() as u64 >= PIPELINE_DEPTH || self.catch_up.is_damaged()
        {
            return None;
        }
        let Some(last) = proposer.last_proposal else { return Some(Instant::default()) };
        if parent.height.0 > self.blocks.height().0 + MOST_UNCERTIFIED {
            return None;
        }
        if self.pool.any_queued() && proposer.window.room() > 0 || self.pool.any_urgent() {
            if self.pool.queued() >= LARGE_BLOCK || proposer.backlog_since.is_some() {
                return Some(proposer.next_block);
            }
            return Some(
                proposer.next_block.max(proposer.next_small_block).max(last + proposer.late_spacing()),
            );
        }
        // While blocks are late, empty ones follow them. A later certificate makes up for any votes that were lost (rule C3).
        let late = proposer
            .window
            .late_from(proposer.expected, proposer.last_needed)
            .map(|late| late.max(last + proposer.configured.max(proposer.late_spacing() * 2)));
        // Rule X13.
        let is_catching_up = proposer.has_upkeep_left && proposer.window.blocks() < QUIET_BLOCKS;
        let quiet = Some(last + QUIET_SPACING).filter(|_| is_catching_up);
        [late, quiet, Some(proposer.next_idle_block)].into_iter().flatten().min()
    }

    /// Whether a large block may be drafted on the one that is being drafted, which the window has yet to count.
    fn may_draft_ahead(&self) -> bool {
        self.proposer.as_ref().zip(self.job_to_follow()).is_some_and(|(proposer, (job, _))| {
            // Only the first draft of a view can find a job of an earlier one.
            let is_our_draft = job.blocks.is_empty() && proposer.last_proposal.is_some();
            is_our_draft
                && self.pool.queued() >= LARGE_BLOCK
                && proposer.window.room() > job.weight
                && !self.orphans.any_ready()
                && proposer.window.blocks() as u64 + 1 < PIPELINE_DEPTH
        })
    }

    /// Somebody waits to see this ring's next certificates. A ring with no project then makes one each second, for a time.
    pub fn on_watched(&mut self, ctx: &Ctx, time: Duration) {
        self.watched_until = self.watched_until.max(ctx.instant() + time);
        if let Some(proposer) = &mut self.proposer {
            let soon = ctx.instant() + until_idle_block(ctx, IDLE_BLOCK_INTERVAL);
            proposer.next_idle_block = proposer.next_idle_block.min(soon);
        }
    }

    /// Starts the next block if it is due, and notes whether we have a backlog.
    pub(super) fn propose(&mut self, ctx: &mut Ctx) {
        self.draft_if_due(ctx);
        if self.has_a_backlog(ctx)
            && let Some(proposer) = &mut self.proposer
        {
            proposer.busy_until = ctx.instant() + BUSY_FOR;
        }
    }

    pub fn draft_if_due(&mut self, ctx: &mut Ctx) {
        if self.next_proposal().is_some_and(|due| due <= ctx.instant()) {
            if !self.may_vote(ctx) {
                self.proposer = None;
            } else {
                self.draft_block(ctx);
            }
        }
    }

    /// Whether to say that we are busy (rule L3). A queue that waits only for the pacer counts only once we are
    /// working hard. Members depose a leader that says it is busy without hard work, and on a narrow link a client
    /// could cause a standing queue with a few saves now and then.
    fn has_a_backlog(&self, ctx: &Ctx) -> bool {
        let Some(proposer) = self.proposer.as_ref().filter(|_| self.pool.any_queued()) else { return false };
        let now = ctx.instant();
        let queue_stands = proposer.backlog_since.is_some_and(|since| now.since(since) > STANDING_BACKLOG);
        proposer.window.room() == 0
            || queue_stands && self.pacemaker.is_working_hard(&self.pacemaker_ctx(ctx))
    }

    /// Takes requests from the queue, and starts to execute them as the next block.
    fn draft_block(&mut self, ctx: &mut Ctx) {
        let (rules, view, time) = (self.rules(ctx), self.pbft.view(), ctx.now.time);
        let proposer = self.proposer.as_ref().expect("only a leader proposes");
        let (parent, followers) = (proposer.tip, self.others().count().max(1));
        let spacing = proposer.spacing(ctx);
        let bytes = BLOCK_BYTES.min(ctx.context.uplink.block_bytes(spacing) / followers);
        let has_disk_room = disk_room::has_room_to_lead(ctx);
        let bytes = if has_disk_room { bytes.min(disk_room::left(ctx).max(1) as usize) } else { 0 };
        let room =
            Weights { all: proposer.window.room(), bytes: if *ctx.waits_for_checkpoint { 0 } else { bytes } };
        let (updates, weight) = self.take_updates(ctx, room);
        let (now, is_full) = (ctx.instant(), self.pool.any_queued());
        let base = self.blocks.executed(&parent.hash).expect("a leader holds its tip");
        let may_rest = updates.is_empty() && self.watched_until <= now;
        let interval =
            if may_rest { idle_block_interval(&base.header, &base.state) } else { IDLE_BLOCK_INTERVAL };
        let has_upkeep_left = has_backlog(&base.state);
        if let Some(proposer) = &mut self.proposer {
            proposer.has_upkeep_left = has_upkeep_left && has_disk_room;
            if !updates.is_empty() || proposer.next_idle_block <= now {
                proposer.last_needed = Height(parent.height.next().0 + u64::from(self.job.is_some()));
            }
            proposer.last_proposal = Some(now);
            // Empty blocks for a queue that must wait would only fill the log.
            let pause = if has_disk_room { proposer.least_spacing() } else { SHORTEST_PERIOD / 4 };
            proposer.next_block = now + pause;
            proposer.next_small_block = now + spacing;
            // If our link makes the blocks late, larger ones would only overflow it.
            proposer.most_late_spacing =
                self.pacemaker.time_to_gather() * u32::from(ctx.context.uplink.limit(now).is_none());
            proposer.next_idle_block = now + until_idle_block(ctx, interval);
            proposer.backlog_since = is_full.then(|| proposer.backlog_since.unwrap_or(now));
        }
        let ahead = self.job_to_follow().map(|(_, end)| Arc::clone(end));
        let (base, epoch) =
            (ahead.or_else(|| self.end_at(&parent.hash)).unwrap_or_default(), rules.committee.epoch);
        let costs = updates.iter().map(|(_, update)| keel_execution::weight_of_execution(&update.entry));
        let cost = if has_upkeep_left && updates.is_empty() { ctx.offload_weight } else { costs.sum() };
        let work = move |end: &End| {
            let requests = updates.iter().map(|(request, _)| *request).collect();
            let built = base.get().map(|Executed { header, state, .. }| {
                let result = fill(rules.draft(header, state, view, time), updates);
                (BlockId::from(header), result.inspect(|filled| reach(end, &filled.executed)))
            });
            Box::new(Drafted { epoch, view, requests, weight, built })
        };
        if let Some(drafted) = self.compute(ctx, cost, Vec::new(), work, Output::Drafted) {
            self.on_drafted(ctx, *drafted);
        }
    }

    /// Takes a block's requests from the queue. Guaranteed requests need no room in the window, since there are few
    /// of them.
    fn take_updates(&mut self, ctx: &Ctx, room: Weights) -> (Vec<(RequestKey, Update)>, Weights) {
        let is_exhausted = ctx.context.disk.is_exhausted();
        let (mut updates, mut weight) = (Vec::new(), Weights::default());
        while weight.all < BLOCK_WEIGHT
            && weight.bytes < room.bytes
            && (weight.all < room.all || self.pool.any_urgent())
            && let Some(request) = self.pool.dequeue()
        {
            let pending = self.pool.get(&request).expect("only a pooled request is dequeued");
            // Rule X3: we would refuse it now. Each view that we lead would log it again, with its content.
            let asked = &pending.update.entry.signed.request;
            if is_exhausted && asked.adds_a_name() || disk_room::is_too_large(ctx, asked) {
                self.pool.remove(&request);
                continue;
            }
            weight.all += pending.weight;
            weight.bytes += pending.wire_bytes;
            updates.push((request, pending.update.clone()));
        }
        (updates, weight)
    }

    /// Proposes the block, if we still lead the view that it was drafted for.
    pub(super) fn on_drafted(&mut self, ctx: &mut Ctx, mut drafted: Drafted) {
        let Drafted { epoch, view, .. } = drafted;
        let Some((parent, result)) = drafted.built.take() else { return self.discard_draft(&drafted) };
        let is_same_view = (epoch, view) == (self.pbft.committee().epoch, self.pbft.view());
        let extends_tip = self.proposer.as_ref().is_some_and(|proposer| proposer.tip == parent)
            && self.blocks.holds(&parent.hash);
        if !(is_same_view && extends_tip && self.may_vote(ctx)) {
            return self.discard_draft(&drafted);
        }
        let Ok(Filled { full_block, executed, invalid, left_over }) = result else {
            return self.on_damage(ctx);
        };
        // If an invalid request still matters, its client will send it again.
        invalid.iter().for_each(|request| self.pool.remove(request));
        self.requeue(&left_over);
        let tip = BlockId::from(&full_block.block.header);
        self.broadcast(ctx, ToMember::Propose { view, full_block: full_block.clone() });
        let paced = self.charge_pacer(ctx, &full_block);
        if let Some(proposer) = &mut self.proposer {
            proposer.tip = tip;
            proposer.next_block = proposer.next_block.max(paced);
            proposer.window.on_proposed(ctx.instant(), tip.height, drafted.weight.all);
        }
        self.pbft.note_proposal(tip);
        self.hold(ctx, tip.hash, full_block, executed, false);
    }

    /// Charges the pacer for a block, and returns when the pacer allows the next. Only the bytes that are sent
    /// count, which leaves out the content of refused saves. Otherwise anyone could use up the pacer's rate, and
    /// make that rate grow past the link's.
    fn charge_pacer(&self, ctx: &Ctx, full_block: &FullBlock) -> Instant {
        let (bytes, to) =
            (borsh::object_length(full_block).unwrap_or_default(), Vec::from_iter(self.others()));
        ctx.context.uplink.on_proposed(ctx.instant(), bytes, &to, self.pbft.committee().faults())
    }

    /// Puts a dropped draft's requests back in the queue, if we still lead. A member that does not lead has no
    /// queue, and gives its whole pool to the next leader.
    pub(super) fn discard_draft(&mut self, drafted: &Drafted) {
        if self.proposer.is_some() {
            self.requeue(&drafted.requests);
        }
    }

    fn requeue(&mut self, requests: &[RequestKey]) {
        for request in requests {
            if self.pool.get(request).is_some() {
                self.pool.enqueue(*request);
            }
        }
    }
}

/// Executes the updates in the draft, and finishes the block.
fn fill(mut draft: Draft, updates: Vec<(RequestKey, Update)>) -> Result<Filled, MissingNode> {
    let (mut contents, mut invalid, mut left_over) = (Vec::new(), Vec::new(), Vec::new());
    for (request, Update { entry, content }) in updates {
        if draft.is_closed() {
            left_over.push(request);
            continue;
        }
        match draft.push(entry) {
            Ok(outcome) if outcome.is_applied() => contents.push(content),
            Ok(_) => contents.push(Default::default()),
            Err(Error::Invalid(_)) => invalid.push(request),
            Err(Error::Missing(missing)) => return Err(missing),
        }
    }
    let (block, executed) = draft.finish()?;
    Ok(Filled { full_block: FullBlock { block: Arc::new(block), contents }, executed, invalid, left_over })
}

/// The time until an idle ring's next empty block.
fn until_idle_block(ctx: &Ctx, interval: Duration) -> Duration {
    keel_machine::until_idle_block(&ctx.context.directory, ctx.context.me, ctx.now.time, interval)
}
