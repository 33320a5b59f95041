//! Takes in a parent's pushes, in order, without holding up the server's reads.
//!
//! A light push whose nodes are in memory is executed at once. Any other runs as a job, and later pushes wait for it.
//! While the disk is cold, dry runs on other threads first fetch the nodes for all the pushes that wait. If a cache
//! lacks a node, such dry runs find out which others it lacks, and all are fetched from the parent together.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keel_execution::{ENTRY_WEIGHT, Error, Rules, weight};
use keel_machine::{Action, Context, Instant, Job};
use keel_proof::map::Address;
use keel_proof::{Block, Certificate, Header, RingId, ServerId};
use keel_wire::reads::{Pace, Push, Share};

use super::gathering::{GATHERING, is_plain_after};
use super::{CUT_OFF, Inheritance, Kept, Mirror};
use crate::cache::lender::NODES_A_FETCH;
use crate::chain::{Chain, Pushed};
use crate::ctx::Ctx;
use crate::trails::on_a_trail;

/// A push of more small saves than this, which take about 2 ms, runs as a job.
const HEAVY_UPDATES: usize = 128;

/// Gathering ends past this many, so that the next push seldom makes it heavy.
const GATHERED_UPDATES: usize = 80;

/// Once the pushes that wait take this much memory, later ones are dropped, and asked for again when there is room.
const WAITING_BYTES: usize = 8 << 20;
const LEAST_WAITING_BYTES: usize = 256 << 10;

/// A replay is given up once it is this far behind for want of nodes, and as many round trips as a cold map may take.
const LACKING: Duration = Duration::from_secs(1);
/// The same while no reader waits.
const LACKING_UNREAD: Duration = Duration::from_secs(10);
const LACKING_ROUNDS: u32 = 24;

#[derive(Default)]
pub struct Pushes {
    waiting: VecDeque<(ServerId, Push)>,
    bytes: usize,
    /// How many of the first pushes have had their dry runs.
    prefetched: usize,
    /// Whether a job or a prefetch is under way.
    is_busy: bool,
    /// The source and the number of the fetch that the pushes wait for.
    pub awaited: Option<(ServerId, u64)>,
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
    /// Since when the first push that waits has lacked nodes.
    lacks_since: Option<Instant>,
    /// Whether any push has lacked nodes since the last time that none waited.
    has_lacked: bool,
}

/// The output of a push's job.
pub struct Checked {
    pub ring: RingId,
    from: ServerId,
    push: Push,
    /// The certificate that the mirror held when the job began.
    base: Certificate,
    pushed: Result<Pushed, Error>,
    /// In a cache, the nodes to fetch before this push is tried again.
    lacking: Vec<Address>,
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

    /// Takes no push until [`Mirror::resume_pushes`].
    pub fn wait_for(&mut self, source: ServerId, fetch: u64) {
        self.is_busy = true;
        self.awaited = Some((source, fetch));
    }

    /// The newest header that the parent claims to have pushed, while we are behind for want of nodes.
    pub fn received(&self) -> Option<&Header> {
        let (_, last) = self.waiting.back().filter(|_| self.has_lacked)?;
        Some(&last.tip.certificate.header)
    }

    /// The push that gathering has delayed, until it has been executed.
    pub fn gathered(&self) -> Option<&Push> {
        let waiting = self.waiting.front().filter(|_| self.is_delayed);
        waiting.map(|(_, push)| push).or(self.delayed_in_job.as_ref())
    }

    /// Whether pushes were lost between the last that waits and this one.
    fn has_gap_before(&self, from: ServerId, push: &Push) -> bool {
        let Some((_, last)) = self.waiting.back().filter(|(sender, _)| *sender == from) else { return false };
        let next = last.tip.certificate.header.height.0.saturating_add(1);
        push.blocks.first().is_some_and(|block| block.header.height.0 > next)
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
    pub(super) fn on_push(&mut self, ctx: &mut Ctx, from: ServerId, mut push: Push) {
        let Some(following) = self.following.as_mut().filter(|it| it.parent.server() == from) else { return };
        if following.parent.wish().share == Share::Headers {
            push.blocks.clear();
        }
        let pushes = &mut following.pushes;
        pushes.has_dropped |= pushes.bytes
            >= ctx.shared.push_bytes.unwrap_or(usize::MAX).clamp(LEAST_WAITING_BYTES, WAITING_BYTES);
        if !pushes.has_dropped {
            // What has lost pushes may have lost the answer to our fetch too.
            let is_wait_in_vain = pushes.awaited.is_some() && pushes.has_gap_before(from, &push);
            let is_first = ctx.shared.has_tick && !pushes.is_busy && pushes.waiting.is_empty();
            let is_plain =
                is_first && self.chain.as_ref().is_some_and(|it| is_plain_after(&push, it.header()));
            // An idle ring's pushes are too far apart to share anything.
            let has_saves = push.blocks.iter().any(|block| !block.batch.entries.is_empty());
            let begun = (is_plain && has_saves).then(|| (ctx.next_beat(GATHERING), work_of(&push.blocks)));
            pushes.add(from, push);
            pushes.gathering = pushes.gathering.or(begun).filter(|(_, updates)| *updates <= GATHERED_UPDATES);
            if is_wait_in_vain {
                following.parent.on_gap(ctx);
                self.stop_waiting_for_nodes();
            }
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
            && pushes.lacks_since.is_none()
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
        pushes.has_lacked &= !pushes.waiting.is_empty();
        if from != following.parent.server() || self.transfer.is_some() {
            pushes.lacks_since = None;
            return;
        }
        // Rule X3. A checkpoint would fail, and stop the server.
        let has_room = ctx.ring == RingId::CATALOG || !context.disk.is_exhausted() || push.blocks.is_empty();
        let Some(chain) = chain.filter(|_| has_room) else {
            pushes.lacks_since = None;
            return self.leap(ctx, from, push);
        };
        let new = push.blocks.iter().filter(|block| block.header.height > chain.header().height);
        let work = work_of(new);
        ctx.shared.room.updates = ctx.shared.room.updates.saturating_sub(work);
        let is_cache = ctx.is_cache();
        if work <= HEAVY_UPDATES
            && pushes.lacks_since.is_none()
            && let Some(pushed) = context.disk.if_in_memory(|| check(context, chain, &push))
            && !(is_cache && matches!(pushed, Err(Error::Missing(_))))
        {
            return self.on_pushed(ctx, from, push, pushed);
        }
        (pushes.is_busy, pushes.delayed_in_job) = (true, was_delayed.then(|| push.clone()));
        (pushes.updates_in_job, ctx.shared.room.is_growing) = (work, true);
        let later = pushes.waiting.iter().flat_map(|(_, push)| &push.blocks);
        let later = Vec::from_iter(later.filter(|_| is_cache).take(NODES_A_FETCH).cloned());
        let (ring, context, chain) = (ctx.ring, context.clone(), Chain::new(chain.snapshot.clone()));
        ctx.out.push(Action::Compute(Job::new(ring, move || {
            let pushed = check(&context, &chain, &push);
            let lacking = match pushed {
                Err(Error::Missing(_)) if is_cache => find_lacking(&context, &chain, &push, &later),
                _ => Vec::new(),
            };
            let base = chain.snapshot.certificate.into_inner();
            Checked { ring, from, push, base, pushed, lacking }
        })));
    }

    /// Goes to a pushed header that no blocks lead to.
    fn leap(&mut self, ctx: &mut Ctx, from: ServerId, push: Push) {
        if ctx.is_cache() {
            self.skip_to(ctx, from, push.tip, Vec::new());
        } else {
            self.transfer = Some(self.copy_from(ctx, vec![from]));
        }
    }

    /// The dry runs, the job or the fetch that the pushes waited for have ended.
    pub fn resume_pushes(&mut self) {
        if let Some(following) = &mut self.following {
            (following.pushes.is_busy, following.pushes.delayed_in_job) = (false, None);
            following.pushes.updates_in_job = 0;
            following.pushes.awaited = None;
        }
    }

    /// A job's result counts only if the state that it built on is still ours.
    pub fn on_checked(&mut self, ctx: &mut Ctx, Checked { from, push, base, pushed, lacking, .. }: Checked) {
        let was_delayed = self.following.as_ref().is_some_and(|it| it.pushes.delayed_in_job.is_some());
        self.resume_pushes();
        let is_ours = self.chain.as_ref().is_some_and(|chain| *chain.snapshot.certificate == base);
        let Some(following) =
            self.following.as_mut().filter(|_| is_ours && !self.damaged && self.transfer.is_none())
        else {
            return;
        };
        if !ctx.is_cache() || !matches!(pushed, Err(Error::Missing(_))) {
            following.pushes.lacks_since = None;
            return self.on_pushed(ctx, from, push, pushed);
        }
        let pushes = &mut following.pushes;
        (pushes.bytes, pushes.prefetched) = (pushes.bytes + held_bytes(&push), pushes.prefetched + 1);
        (pushes.gathering, pushes.is_delayed, pushes.has_lacked) = (None, was_delayed, true);
        let stamp = |push: &Push| push.tip.certificate.header.time;
        let backlog =
            pushes.waiting.back().map(|(_, last)| stamp(last).since(stamp(&push))).unwrap_or_default();
        pushes.waiting.push_front((from, push));
        let since = *pushes.lacks_since.get_or_insert(ctx.now.instant);
        let patience = if following.parent.wish().pace == Pace::Slow { LACKING_UNREAD } else { LACKING };
        if lacking.is_empty()
            || backlog.max(ctx.now.instant.since(since))
                >= patience + LACKING_ROUNDS * ctx.topology.round_trip(from)
        {
            self.give_up_replay(ctx);
        } else {
            self.fetch_for_replay(ctx, lacking);
        }
    }

    pub(super) fn on_fetched_for_replay(&mut self, ctx: &mut Ctx, has_helped: bool) {
        self.resume_pushes();
        if !has_helped {
            self.give_up_replay(ctx);
        }
    }

    /// Skips all the pushes that wait.
    fn give_up_replay(&mut self, ctx: &mut Ctx) {
        let Some(following) = self.following.as_mut().filter(|it| it.pushes.lacks_since.is_some()) else {
            return;
        };
        if let Some((from, last)) = std::mem::take(&mut following.pushes).waiting.pop_back() {
            following.parent.resync();
            self.skip_to(ctx, from, last.tip, Vec::new());
        }
    }

    fn on_pushed(&mut self, ctx: &mut Ctx, from: ServerId, push: Push, pushed: Result<Pushed, Error>) {
        let Some(following) = &mut self.following else { return };
        let (is_parent, header) = (following.parent.server() == from, self.chain.as_ref().map(Chain::header));
        let is_up_to_date =
            is_parent && !push.more && matches!(pushed, Ok(Pushed::Advance(..) | Pushed::Level));
        // Only a server that wants every change holds it against a parent that has no blocks.
        let wants_blocks =
            !ctx.is_cache() || self.is_keeper && following.parent.wish().share == Share::Blocks;
        match pushed {
            Ok(Pushed::Advance(snapshot, blocks, child_rings)) => {
                let is_kept = matches!(self.kept, Kept::Newest);
                self.child_snapshots
                    .extend(child_rings.into_iter().map(|first| Inheritance { first, is_kept }));
                following.updates += blocks.iter().map(|block| updates_in(block)).sum::<usize>();
                let is_idle = !blocks.is_empty() && blocks.iter().all(|block| block.batch.entries.is_empty());
                following.parent.on_header(ctx, &snapshot, is_idle);
                following.cut_off_at = ctx.after(CUT_OFF);
                self.advance(ctx, snapshot, blocks);
            }
            Err(Error::Invalid(why)) => self.catch(ctx, from, why),
            Err(Error::Missing(_)) => self.on_damage(ctx),
            Ok(_) if !is_parent => {}
            Ok(Pushed::Stale | Pushed::Level) => {}
            Ok(Pushed::Gap) => following.parent.on_gap(ctx),
            Ok(Pushed::OutOfReach) if wants_blocks && following.parent.is_settling(ctx) => {
                following.parent.resync()
            }
            Ok(Pushed::OutOfReach) if wants_blocks && !following.parent.may_copy(ctx, header) => {
                following.parent.refuse_copy(ctx)
            }
            Ok(Pushed::OutOfReach) => self.leap(ctx, from, push),
        }
        if is_up_to_date {
            self.current = true;
            self.on_awake(ctx);
        }
    }
}

fn check(context: &Context, chain: &Chain, push: &Push) -> Result<Pushed, Error> {
    let pushed = chain.check(context, push.clone())?;
    // By this count the store knows when to search its cache for erased content.
    if matches!(&pushed, Pushed::Advance(_, blocks, _) if !blocks.is_empty()) {
        chain.snapshot.state.released_bytes()?;
    }
    Ok(pushed)
}

/// The nodes that this push lacks, with many that the later blocks will.
fn find_lacking(context: &Context, chain: &Chain, push: &Push, later: &[Arc<Block>]) -> Vec<Address> {
    let (base, trail) = on_a_trail(&chain.snapshot, Vec::new());
    let committee = Arc::clone(base.epoch_chain.committee());
    let rules = Rules { directory: context.directory.clone(), committee, verifier: context.verifier.clone() };
    let header = chain.header();
    _ = base.state.released_bytes();
    rules.dry_run_upkeep(header, &base.state, push.tip.certificate.header.time);
    for entry in push.blocks.iter().flat_map(|block| &block.batch.entries) {
        rules.dry_run(header, &base.state, entry);
    }
    if trail.lacking().is_empty() {
        _ = Chain::new(base.clone()).check(context, push.clone());
    }
    for entry in later.iter().flat_map(|block| &block.batch.entries).take(NODES_A_FETCH) {
        rules.dry_run(header, &base.state, entry);
    }
    let mut lacking = trail.lacking();
    lacking.truncate(NODES_A_FETCH);
    lacking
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
