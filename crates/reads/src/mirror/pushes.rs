//! Takes in a parent's pushes, in order, without holding up the server's reads.
//!
//! A light push whose nodes are in memory is executed at once. Any other runs as a job, and later pushes wait for it.
//! While the disk is cold, dry runs on other threads first fetch the nodes for all the pushes that wait.

use std::collections::VecDeque;
use std::sync::Arc;

use keel_execution::{ENTRY_WEIGHT, Error, weight};
use keel_machine::{Action, Instant, Job};
use keel_proof::{Block, Certificate, RingId, ServerId};
use keel_wire::reads::Push;

use super::gathering::{GATHERING, is_plain_after};
use super::{CUT_OFF, Mirror};
use crate::chain::{Chain, Pushed};
use crate::ctx::Ctx;
use crate::follow::Offence;

/// A push of more small saves than this, which take about 2 ms, runs as a job.
const HEAVY_UPDATES: usize = 128;

/// Gathering ends past this many, so that the next push seldom makes it heavy.
const GATHERED_UPDATES: usize = 80;

/// Once the pushes that wait take this much memory, later ones are dropped, and asked for again when there is room.
const WAITING_BYTES: usize = 8 << 20;
const LEAST_WAITING_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Pushes {
    waiting: VecDeque<(ServerId, Push)>,
    bytes: usize,
    /// How many of the first pushes have had their dry runs.
    prefetched: usize,
    /// Whether a job or a prefetch is under way.
    is_busy: bool,
    /// Whether the pushes wait for the server's checkpoints.
    pub is_held_up: bool,
    pub updates_in_job: usize,
    has_dropped: bool,
    /// Set while the only push that waits is being [gathered](super::gathering): until when, and its work so far.
    gathering: Option<(Instant, usize)>,
    /// Whether gathering has delayed the first push that waits.
    is_delayed: bool,
    /// Such a push, while its job runs.
    delayed_in_job: Option<Push>,
}

/// The output of a push's job.
pub struct Checked {
    pub ring: RingId,
    from: ServerId,
    more: bool,
    /// The certificate that the mirror held when the job began.
    base: Certificate,
    pushed: Result<Pushed, Error>,
}

impl Pushes {
    fn is_ready(&self) -> bool {
        !self.is_busy
            && !self.is_held_up
            && self.gathering.is_none()
            && (!self.waiting.is_empty() || self.has_dropped)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.gathering.map(|(until, _)| until).or(self.is_ready().then(Instant::default))
    }

    /// The push that gathering has delayed, until it has been executed.
    pub fn gathered(&self) -> Option<&Push> {
        let waiting = self.waiting.front().filter(|_| self.is_delayed);
        waiting.map(|(_, push)| push).or(self.delayed_in_job.as_ref())
    }

    /// Queues a push, or joins it to the one that is being gathered. Together they stay light.
    fn add(&mut self, from: ServerId, push: Push) {
        let (bytes, gathering) = (held_bytes(&push), self.gathering.take());
        if let (Some((until, updates)), Some((parent, gathered))) = (gathering, self.waiting.front_mut())
            && *parent == from
            && is_plain_after(&push, &gathered.tip.certificate.header)
            && let updates @ ..=HEAVY_UPDATES = updates + work_of(&push.blocks)
        {
            self.bytes = self.bytes + bytes - bytes_beside_blocks(gathered);
            gathered.blocks.extend(push.blocks);
            (gathered.tip, self.gathering) = (push.tip, Some((until, updates)));
        } else {
            self.bytes += bytes;
            self.waiting.push_back((from, push));
        }
    }

    fn pop(&mut self) -> Option<(ServerId, Push)> {
        let (from, push) = self.waiting.pop_front()?;
        (self.bytes, self.prefetched) = (self.bytes - held_bytes(&push), self.prefetched.saturating_sub(1));
        Some((from, push))
    }
}

impl Mirror {
    pub(super) fn on_push(&mut self, ctx: &mut Ctx, from: ServerId, push: Push) {
        let Some(following) = self.following.as_mut().filter(|it| it.parent.server() == from) else { return };
        let pushes = &mut following.pushes;
        pushes.has_dropped |= pushes.bytes
            >= ctx.shared.push_bytes.unwrap_or(usize::MAX).clamp(LEAST_WAITING_BYTES, WAITING_BYTES);
        if !pushes.has_dropped {
            let is_first = ctx.shared.has_tick && !pushes.is_busy && pushes.waiting.is_empty();
            let is_plain =
                is_first && self.chain.as_ref().is_some_and(|it| is_plain_after(&push, it.header()));
            // An idle ring's pushes are too far apart to share anything.
            let has_saves = push.blocks.iter().any(|block| !block.batch.entries.is_empty());
            let begun = (is_plain && has_saves).then(|| (ctx.next_beat(GATHERING), work_of(&push.blocks)));
            pushes.add(from, push);
            pushes.gathering = pushes.gathering.or(begun).filter(|(_, updates)| *updates <= GATHERED_UPDATES);
        }
        self.take_a_push(ctx);
    }

    /// Begins on the pushes that have been gathered. Returns whether they are done.
    pub(super) fn catch_up(&mut self, ctx: &mut Ctx) -> bool {
        if let Some(following) = self.following.as_mut().filter(|following| following.pushes.is_delayed) {
            following.pushes.gathering = None;
            self.take_a_push(ctx);
        }
        self.following.as_ref().is_none_or(|following| following.pushes.gathered().is_none())
    }

    /// Begins on the oldest push, if nothing is under way.
    pub(super) fn take_a_push(&mut self, ctx: &mut Ctx) {
        let may_gather = self.may_gather(ctx);
        let Some(following) = &mut self.following else { return };
        let (context, pushes) = (&ctx.topology.context, &mut following.pushes);
        pushes.gathering.take_if(|(until, _)| !may_gather || ctx.passed(*until));
        pushes.is_delayed |= pushes.gathering.is_some();
        // Rule X5. The new nodes would stay in memory. The catalog has few, and every read may need it.
        let room = &mut ctx.shared.room;
        let is_too_large = |(_, push): &(_, Push)| work_of(&push.blocks) > room.updates;
        pushes.is_held_up = room.is_growing
            && ctx.ring != RingId::CATALOG
            && pushes.waiting.front().is_some_and(is_too_large);
        ctx.shared.is_room_awaited |= pushes.is_held_up;
        if !pushes.is_ready() {
            return;
        }
        let chain = self.chain.as_ref().filter(|_| !self.damaged);
        if let Some(chain) = chain.filter(|_| pushes.prefetched == 0 && self.transfer.is_none())
            && context.disk.is_cold()
        {
            pushes.prefetched = pushes.waiting.len();
            let blocks = Vec::from_iter(pushes.waiting.iter().flat_map(|(_, push)| push.blocks.clone()));
            pushes.is_busy = ctx.shared.prefetches.dry_run(context, &chain.snapshot, &blocks, ctx.out);
            if pushes.is_busy {
                return;
            }
        }
        let was_delayed = std::mem::take(&mut pushes.is_delayed);
        let Some((from, push)) = pushes.pop() else {
            pushes.has_dropped = false;
            return following.parent.resync();
        };
        if from != following.parent.server() || self.transfer.is_some() {
            return;
        }
        // Rule X3. A copy waits for room, where a checkpoint would fail and stop the server.
        let has_room = ctx.ring == RingId::CATALOG || !context.disk.is_exhausted();
        let Some(chain) = chain.filter(|_| has_room) else {
            self.transfer = Some(self.copy_from(ctx, vec![from]));
            return;
        };
        let new = push.blocks.iter().filter(|block| block.header.height > chain.header().height);
        let work = work_of(new);
        ctx.shared.room.updates = ctx.shared.room.updates.saturating_sub(work);
        let (is_light, more) = (work <= HEAVY_UPDATES, push.more);
        if is_light && let Some(pushed) = context.disk.if_in_memory(|| chain.check(context, push.clone())) {
            return self.on_pushed(ctx, from, more, pushed);
        }
        (pushes.is_busy, pushes.delayed_in_job) = (true, was_delayed.then(|| push.clone()));
        (pushes.updates_in_job, ctx.shared.room.is_growing) = (work, true);
        let (ring, context, chain) = (ctx.ring, context.clone(), Chain::new(chain.snapshot.clone()));
        ctx.out.push(Action::Compute(Job::new(ring, move || {
            let pushed = chain.check(&context, push);
            Checked { ring, from, more, base: chain.snapshot.certificate.into_inner(), pushed }
        })));
    }

    /// The dry runs or the job that the pushes waited for have ended.
    pub fn resume_pushes(&mut self) {
        if let Some(following) = &mut self.following {
            (following.pushes.is_busy, following.pushes.delayed_in_job) = (false, None);
            following.pushes.updates_in_job = 0;
        }
    }

    /// A job's result counts only if the state that it built on is still ours.
    pub fn on_checked(&mut self, ctx: &mut Ctx, Checked { from, more, base, pushed, .. }: Checked) {
        self.resume_pushes();
        let is_ours = self.chain.as_ref().is_some_and(|chain| *chain.snapshot.certificate == base);
        if is_ours && !self.damaged && self.transfer.is_none() {
            self.on_pushed(ctx, from, more, pushed);
        }
    }

    fn on_pushed(&mut self, ctx: &mut Ctx, from: ServerId, more: bool, pushed: Result<Pushed, Error>) {
        let Some(following) = &mut self.following else { return };
        let (is_parent, header) = (following.parent.server() == from, self.chain.as_ref().map(Chain::header));
        match pushed {
            Ok(Pushed::Advance(snapshot, blocks, child_rings)) => {
                self.child_snapshots.extend(child_rings);
                following.updates += blocks.iter().map(|block| updates_in(block)).sum::<usize>();
                following.parent.on_blocks(ctx, &blocks, &snapshot);
                following.cut_off_at = ctx.after(CUT_OFF);
                self.current |= is_parent && !more;
                self.advance(ctx, snapshot, blocks);
            }
            Err(Error::Invalid(why)) => {
                ctx.blame(from, why);
                if is_parent {
                    following.parent.leave(ctx, Offence::Lied);
                }
            }
            Err(Error::Missing(_)) => self.on_damage(ctx),
            Ok(_) if !is_parent => {}
            Ok(Pushed::Stale) => {}
            Ok(Pushed::Level) => self.current |= !more,
            Ok(Pushed::Gap) => following.parent.on_gap(ctx),
            Ok(Pushed::OutOfReach) if !following.parent.may_copy(ctx, header) => {
                following.parent.refuse_copy(ctx)
            }
            Ok(Pushed::OutOfReach) => self.transfer = Some(self.copy_from(ctx, vec![from])),
        }
    }
}

/// A block's work, counted in small saves.
fn updates_in(block: &Block) -> usize {
    block.batch.entries.iter().map(|entry| weight(entry) / ENTRY_WEIGHT).sum()
}

fn work_of<'a>(blocks: impl IntoIterator<Item = &'a Arc<Block>>) -> usize {
    blocks.into_iter().map(|block| updates_in(block).max(1)).sum()
}

fn held_bytes(push: &Push) -> usize {
    bytes_beside_blocks(push) + push.blocks.iter().map(|block| block.held_bytes()).sum::<usize>()
}

fn bytes_beside_blocks(push: &Push) -> usize {
    size_of::<Push>() + borsh::object_length(&push.tip).unwrap_or(0)
}
