//! Reconciling a ring's chunks with its versions: fetching the chunks that are missing, and then collecting the
//! garbage.
//!
//! A *pass* is a mark and sweep. It lists the kept chunks in the index's order, walks all the ring's versions, marks
//! their chunks as needed, and [refills](crate::refill) those that are missing. It then sweeps
//! the disk and discards the unmarked chunks, even if some chunks are missing, or a full disk could never be emptied.
//! Only a project with a missing index chunk is left out, since that index may list any of its chunks. So are the
//! versions that have expired (`expiries`), until this server has every file's latest bytes (`wholeness`, `fallbacks`).
//! The store's background thread makes all its reads.
//!
//! A ring with a mark (`marks`) needs no pass to be found whole: only what it has saved since is checked (`recheck`). Its
//! passes are then an audit, which goes on from its place after a restart.
//!
//! A ring that drops many versions gets extra passes that only collect, and take every data chunk for present. After a
//! member has left, a check that lacks nothing has the ring [read back](crate::scrub), which drops the damaged chunks.
//! Only a check that begins after that vouches for the content (rule M3).
//!
//! ⚠ A chunk is discarded only if nothing can need it. None of these arguments depends on our own clock:
//!
//! - A version that exists throughout the pass is marked, since a version only ever moves forward in the order of
//!   the walk.
//! - A moved file may land behind the walk, and its old name may lose the content before the walk gets there. So
//!   content that moves during a walk is marked as its block arrives. A later move can only move content that is safe
//!   already. The same goes for a pinned version that a rollback makes current.
//! - A save that relies on our receipt has a time no later than the end of the receipt's lease. So if the lease
//!   ended before the header at which the pass began, the save is in that header's state.
//! - Content that travels in a block is pinned before it is written. It stays pinned until after we are told of the
//!   block, or of a later header that rules the block out. The content of blocks that become final during a pass is
//!   marked.
//! - During a state transfer, all of the ring's chunks are pinned, at least until we are told of the copied state. No pass
//!   that began before that discards anything afterwards.
//! - The rings of a project that has split share the project's chunks. One of these rings collects for all that
//!   this server holds, and its pass walks the versions of the others, its *neighbours*, too. If this server is a
//!   member of a ring that this part has not yet been told of, all that ring's chunks are pinned (rule S4).

mod expiries;
mod fallbacks;
mod marks;
mod needed;
mod pass;
mod recheck;
mod wholeness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Count, Disk, Event, Instant, Part, Snapshot, Ticket, Write};
use keel_proof::state::Bookmark;
use keel_proof::{Block, Committee, Hash, Header, RingId, Time};
use keel_wire::admin::Inventory;

use crate::backfill::Backfill;
use crate::by_size::BySize;
use crate::ctx::Ctx;
use crate::gather::Gap;
use crate::periods::Periods;
use crate::scrub::Scrub;
use expiries::Expiries;
use fallbacks::Spared;
pub use marks::Mark;
use marks::{Audit, Marks, Tally};
use needed::Needed;
use pass::{Pass, Purpose, STEPS};
use recheck::{Progress, Recheck};
use wholeness::Wholeness;

/// How many passes may be under way at once, so that a long pass holds up no other ring.
const PASSES: usize = 4;

/// The store releases pins by spans of under this length.
const PIN_SPAN: Duration = Duration::from_secs(5);

const SOON: Duration = Duration::from_secs(1);
const AFTER_FAILURE: Duration = Duration::from_secs(30);

/// A pass that only collects begins once the ring has dropped an eighth of the bytes that the last pass counted.
const RELEASED_ONE_IN: u64 = 8;

/// The rest between two passes is that much longer for every so many versions, so that they take a bounded share of the time.
const VERSIONS_A_REST: u64 = 4_000_000;

/// After a gap, the audit begins within this time for each version. So a small ring, whose audit costs nothing, has one at once.
const AUDIT_WITHIN: Duration = Duration::from_millis(1);

/// A ring's first pass goes this many times as fast, since the member does not count until it ends.
const FIRST_PASS_SPEED: u32 = 8;

pub struct Reconciler {
    /// For each ring's last pass: the ring's total of released bytes when the pass began, and the bytes that the
    /// pass counted.
    last: BTreeMap<RingId, (u64, u64)>,
    /// When each ring's next full pass is due.
    due: BTreeMap<RingId, Instant>,
    /// The rings that are due for a pass that only collects, and since when.
    collection_due: BTreeMap<RingId, Instant>,
    /// The rings that a state transfer has pinned whole, each with a time that those pins do not pass, once it is known.
    copied: BTreeMap<RingId, Option<Time>>,
    /// The passes under way. There is at most one among the rings that descend from the same founded ring, since
    /// those may share chunks.
    passes: VecDeque<Pass>,
    /// The results of passes. Each is reported to the consensus part once the chunks that the pass fetched are
    /// synced.
    unsynced: BTreeMap<RingId, (Ticket, Inventory)>,
    /// The rings whose last result lacked nothing, and has not been withdrawn.
    whole: BTreeSet<RingId>,
    /// Those, and the rings whose result was withdrawn only because their members or their range changed.
    complete: BTreeSet<RingId>,
    /// Each ring's versions, as its last pass sampled them.
    pub by_size: BTreeMap<RingId, BySize>,
    marks: Marks,
    /// The rings to check from their marks, each with the time for a full pass if it has none.
    unchecked: BTreeMap<RingId, Instant>,
    rechecks: BTreeMap<RingId, Recheck>,
    /// Where the next pass of a ring with a mark begins, if the last was cut short.
    places: BTreeMap<RingId, Bookmark>,
    /// The disk's losses when each state transfer began.
    losses_before_copy: BTreeMap<RingId, u64>,
    expiries: Expiries,
    wholeness: Wholeness,
    /// The fallbacks that each ring's last pass spared, if any, and when we next look whether they can go.
    spared: BTreeMap<RingId, Spared>,
    next_look: Instant,
    salt: Hash,
    periods: Periods,
}

impl Reconciler {
    pub fn new(salt: Hash, periods: Periods, disk: Arc<dyn Disk>) -> Self {
        let (last, due, collection_due, unsynced, whole, complete) = Default::default();
        Self {
            last,
            due,
            collection_due,
            copied: BTreeMap::new(),
            passes: VecDeque::new(),
            unsynced,
            whole,
            complete,
            by_size: BTreeMap::new(),
            marks: Marks::new(disk),
            unchecked: BTreeMap::new(),
            rechecks: BTreeMap::new(),
            places: BTreeMap::new(),
            losses_before_copy: BTreeMap::new(),
            expiries: Expiries::default(),
            wholeness: Wholeness::default(),
            spared: BTreeMap::new(),
            next_look: Instant::default(),
            salt,
            periods,
        }
    }

    /// Tells a pass under way about blocks that have become final, whose versions may lie behind its walk.
    pub fn take_in(&mut self, snapshot: &Snapshot, blocks: &[Arc<Block>]) {
        self.expiries.advance(snapshot);
        let ring = snapshot.ring();
        self.marks.on_blocks(ring, blocks);
        let Some(pass) = self.passes.iter_mut().find(|pass| pass.ring.founded() == ring.founded()) else {
            return;
        };
        pass.take_in(snapshot, blocks);
    }

    /// This state is final, and we have not been told of its blocks.
    pub fn on_held(&mut self, snapshot: &Snapshot) {
        self.expiries.advance(snapshot);
        self.wholeness.doubt(snapshot.ring());
    }

    /// A state transfer is under way, so that no pass can discard anything for a while.
    pub fn on_behind(&mut self, ring: RingId) {
        self.copied.entry(ring).or_default();
        self.losses_before_copy.entry(ring).or_insert(self.marks.losses());
    }

    /// A state transfer has brought the content of all these versions.
    pub fn on_copied_whole(
        &mut self,
        ring: RingId,
        header: Header,
        versions: u64,
        bytes: u64,
        out: &mut Vec<Action>,
    ) {
        let Some(losses) = self.losses_before_copy.remove(&ring) else { return };
        let tally = Tally { versions, bytes };
        let audit = Audit { due: header.time + self.rest_for(tally), ..Audit::default() };
        self.marks.set(ring, Mark { header, tally, audit }, losses, out);
    }

    /// Rule X10: moves the ring's mark to this checkpoint, or to an earlier one.
    pub fn move_mark(
        &mut self,
        now: Instant,
        ring: RingId,
        header: Header,
        ctx: &Ctx,
        backfill: &Backfill,
        out: &mut Vec<Action>,
    ) {
        if ctx.seats.get(ring).is_none_or(|seat| seat.certificate.header.height < header.height) {
            return;
        }
        let walking = self.passes.iter().find(|pass| pass.ring == ring).and_then(Pass::place);
        let audit = Audit {
            due: header.time + self.due.get(&ring).map_or(Duration::ZERO, |due| due.since(now)),
            place: walking.or(self.places.get(&ring)).cloned(),
            last: self.last.get(&ring).copied(),
        };
        self.marks.on_checkpoint(now, ring, (header, audit), backfill.waiting_since(ring), out);
    }

    /// Has the ring checked from its mark, or else by a full pass that begins by this time.
    pub fn check(&mut self, ring: RingId, at: Instant) {
        self.rechecks.remove(&ring);
        self.unchecked.entry(ring).and_modify(|due| *due = at.min(*due)).or_insert(at);
    }

    /// From now on, only a full pass can show that the ring is whole.
    pub fn void_mark(&mut self, ring: RingId, out: &mut Vec<Action>) {
        self.marks.void(ring, out);
        self.rechecks.remove(&ring);
        self.places.remove(&ring);
    }

    fn begin_rechecks(&mut self, ctx: &Ctx, scrub: &Scrub) {
        for (ring, at) in std::mem::take(&mut self.unchecked) {
            let Some(snapshot) = ctx.seats.get(ring) else { continue };
            let Some(mark) = self.marks.before(snapshot) else {
                self.places.remove(&ring);
                self.schedule(ring, at);
                continue;
            };
            let read_back = scrub.read_back(&snapshot.epoch_chain);
            self.rechecks.insert(ring, Recheck::new(&mark, snapshot, read_back, self.marks.losses()));
            if self.passes.iter().all(|pass| pass.ring != ring) {
                self.places.extend(mark.audit.place.map(|place| (ring, place)));
                self.last.extend(mark.audit.last.map(|last| (ring, last)));
            }
            let latest = AUDIT_WITHIN * u32::try_from(mark.tally.versions).unwrap_or(u32::MAX);
            let wait = mark.audit.due.since(snapshot.certificate.header.time).min(latest);
            self.schedule(ring, if ctx.local_chunks.disk.nearly_full() { at } else { at + wait });
        }
    }

    fn poll_rechecks(&mut self, now: Instant, ctx: &mut Ctx, scrub: &mut Scrub, out: &mut Vec<Action>) {
        self.begin_rechecks(ctx, scrub);
        for (ring, mut recheck) in std::mem::take(&mut self.rechecks) {
            match recheck.poll(now, ring, ctx, out) {
                Progress::UnderWay => _ = self.rechecks.insert(ring, recheck),
                Progress::Failed => {
                    self.void_mark(ring, out);
                    self.schedule(ring, now + SOON);
                }
                Progress::Whole(found) => {
                    self.marks.on_whole(ring, recheck.tally, recheck.losses);
                    self.report(ring, found, ctx, scrub, out);
                }
            }
        }
    }

    /// Acts on the result of a check.
    fn report(
        &mut self,
        ring: RingId,
        found: Inventory,
        ctx: &mut Ctx,
        scrub: &mut Scrub,
        out: &mut Vec<Action>,
    ) {
        let Some(Snapshot { epoch_chain, certificate, .. }) = ctx.seats.get(ring) else { return };
        if found.lacking == 0 {
            self.wholeness.on_whole(ring, certificate.header.time);
        } else {
            self.wholeness.doubt(ring);
        }
        // A child ring's state may still be that of its parent.
        let can_vouch = epoch_chain
            .committee_at(found.epoch)
            .is_some_and(|it| it.ring == ring && it.member(ctx.seats.me).is_ok());
        if can_vouch && found.awaited() == 0 && epoch_chain.has_departure(found.read_back, found.epoch) {
            scrub.ask_to_read_back(ring, found.epoch, &epoch_chain.committee().range);
        }
        self.unsynced.insert(ring, (ctx.local_chunks.sync(out), found));
    }

    fn rest_for(&self, tally: Tally) -> Duration {
        self.periods.rest.saturating_mul(1 + (tally.versions / VERSIONS_A_REST).min(1000) as u32)
    }

    /// The ring has skipped to a header of this time, as at the end of a state transfer.
    ///
    /// The transfer's pin otherwise lasts until a later checkpoint. A member without room may get there only by another
    /// transfer, so it ends the pin now, and collects.
    pub fn on_gap(&mut self, now: Instant, ring: RingId, time: Time, ctx: &Ctx, out: &mut Vec<Action>) {
        self.copied.entry(ring).and_modify(|pinned| *pinned = Some(time));
        if let Some(snapshot) = ctx.seats.get(ring).filter(|_| ctx.local_chunks.disk.nearly_full()) {
            out.push(Action::Write(Write::UnpinCopied(ring, time)));
            self.collect(now, ring);
            self.schedule_collectors(now, snapshot.epoch_chain.committee(), ctx);
        }
    }

    /// Releases the pins that the checkpoint makes unnecessary. Schedules a pass if the ring has dropped enough
    /// content to make one worth its cost, or if a state transfer's pins have ended.
    pub fn on_checkpoint(
        &mut self,
        now: Instant,
        ring: RingId,
        time: Time,
        ctx: &Ctx,
        out: &mut Vec<Action>,
    ) {
        let Some(snapshot) = ctx.seats.get(ring) else { return };
        let time = time.min(snapshot.certificate.header.time);
        // A dropped child ring's time never passes its last pins. A later ring with its id has later ones.
        let before = if ctx.seats.is_displaced(ring) { time + PIN_SPAN } else { time - self.periods.grace };
        out.push(Action::Write(Write::Unpin(ring, before)));
        let has_ended =
            |_: &RingId, pinned: &mut Option<Time>| pinned.is_some_and(|it| it + PIN_SPAN < before);
        let is_unpinned = self.copied.extract_if(ring..=ring, has_ended).next().is_some();
        let since_last = self.last.get(&ring).zip(snapshot.state.released_bytes().ok());
        if is_unpinned
            || since_last.is_some_and(|((before, counted), released)| {
                released.wrapping_sub(*before) > counted / RELEASED_ONE_IN
            })
        {
            self.collection_due.entry(ring).or_insert(now);
            self.schedule_collectors(now, snapshot.epoch_chain.committee(), ctx);
        }
    }

    /// Schedules passes to collect the shared chunks that only a ring which we have left needed.
    pub fn on_left(&mut self, now: Instant, committee: &Committee, ctx: &Ctx) {
        self.doubt(committee.ring);
        self.expiries.leave(committee.ring);
        self.wholeness.doubt(committee.ring);
        self.spared.remove(&committee.ring);
        self.by_size.remove(&committee.ring);
        self.copied.remove(&committee.ring);
        self.losses_before_copy.remove(&committee.ring);
        self.complete.remove(&committee.ring);
        self.schedule_collectors(now, committee, ctx);
    }

    /// Schedules a pass for each ring that collects a project at either end of this range. Only those projects can
    /// be shared with other rings.
    fn schedule_collectors(&mut self, now: Instant, Committee { range, .. }: &Committee, ctx: &Ctx) {
        let shared =
            [range.start.project, range.end.project].into_iter().filter(|project| range.meets(*project));
        for ring in shared.filter_map(|project| ctx.seats.collector(project)) {
            self.collection_due.entry(ring).or_insert(now);
        }
    }

    /// Keeps any pass of a related ring from sweeping, because it may have missed some of this ring's chunks.
    fn doubt(&mut self, ring: RingId) {
        let is_related = |pass: &&mut Pass| pass.ring != ring && pass.ring.founded() == ring.founded();
        self.passes.iter_mut().filter(is_related).for_each(|pass| pass.in_doubt = true);
    }

    /// Begins a new check, for a ring with versions that we were never told of. A pass under way may have gone
    /// by them. See [`Count::Withdrawn`] for `has_content`.
    pub fn start_over(&mut self, now: Instant, ring: RingId, has_content: bool, out: &mut Vec<Action>) {
        self.doubt(ring);
        self.retract(ring, has_content, out);
        self.passes.retain(|pass| pass.ring != ring);
        self.marks.on_gap(ring);
        self.check(ring, now + SOON);
    }

    /// Schedules another pass, for a ring in which some content could not be fetched. What was not walked was not
    /// leased either.
    pub fn retry(&mut self, now: Instant, ring: RingId, gap: Gap, out: &mut Vec<Action>) {
        self.retract(ring, false, out);
        self.void_mark(ring, out);
        for pass in self.passes.iter_mut().filter(|pass| pass.ring.founded() == ring.founded()) {
            pass.note(ring, gap);
        }
        self.expedite(now, ring);
    }

    /// Brings the ring's next pass forward. One chunk was found missing, so others may be missing too.
    pub fn expedite(&mut self, now: Instant, ring: RingId) {
        self.schedule(ring, now + AFTER_FAILURE.min(self.periods.rest));
    }

    /// Schedules a pass that only collects.
    pub fn collect(&mut self, now: Instant, ring: RingId) {
        self.collection_due.entry(ring).or_insert(now);
    }

    pub fn has_content(&self, ring: RingId) -> bool {
        self.complete.contains(&ring)
    }

    pub fn lacks_nothing(&self, ring: RingId) -> bool {
        self.whole.contains(&ring)
    }

    pub fn poll(
        &mut self,
        now: Instant,
        ctx: &mut Ctx,
        backfill: &Backfill,
        scrub: &mut Scrub,
        out: &mut Vec<Action>,
    ) {
        self.expiries.poll(out);
        self.collect_spared(now, ctx, backfill);
        self.poll_rechecks(now, ctx, scrub, out);
        if let Some((_, ring)) = self.next_due().filter(|(due, _)| *due <= now) {
            let pass = self.begin(now, ring, ctx, scrub);
            self.passes.extend(pass);
        }
        let may_list =
            self.passes.iter().map(|pass| pass.listed_bytes).sum::<usize>() < self.periods.pass_bytes;
        for mut pass in std::mem::take(&mut self.passes) {
            pass.listed_to.take_if(|_| !may_list);
            self.advance(now, pass, ctx, backfill, scrub, out);
        }
    }

    /// Schedules a pass for each ring whose last one spared fallbacks that can go now, unless the ring is busy and they are few.
    fn collect_spared(&mut self, now: Instant, ctx: &Ctx, backfill: &Backfill) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + SOON;
        for (ring, spared) in &self.spared {
            let horizon = self.wholeness.horizon(*ring, &self.expiries, ctx, backfill);
            let (released, counted) = self.last.get(ring).copied().unwrap_or_default();
            let is_quiet = self.expiries.released(*ring) == Some(released);
            if spared.can_go(&horizon, if is_quiet { 0 } else { counted / RELEASED_ONE_IN }) {
                self.collection_due.entry(*ring).or_insert(now);
            }
        }
    }

    fn advance(
        &mut self,
        now: Instant,
        mut pass: Pass,
        ctx: &mut Ctx,
        backfill: &Backfill,
        scrub: &mut Scrub,
        out: &mut Vec<Action>,
    ) {
        let Some(snapshot) = ctx.seats.get(pass.ring).cloned() else { return };
        let was_counting = pass.is_counting();
        let is_first = !self.complete.contains(&pass.ring) && !self.by_size.contains_key(&pass.ring);
        let tick = self.periods.tick / if is_first { FIRST_PASS_SPEED } else { 1 };
        pass.refill.pause = if pass.earned >= STEPS { Duration::ZERO } else { tick };
        pass.poll(now, &snapshot, &self.expiries, ctx, out);
        if let Some(lack) = pass.lack.take() {
            self.wholeness.on_lacking(pass.ring, lack);
        }
        if pass.found.lacking > 0 {
            self.void_mark(pass.ring, out);
        }
        if matches!(pass.purpose, Purpose::Resume | Purpose::Incomplete) && !pass.is_counting() {
            if pass.found.lacking > 0 {
                self.retract(pass.ring, false, out);
            }
            if pass.purpose == Purpose::Incomplete {
                return self.expedite(now, pass.ring);
            }
            return self.schedule(pass.ring, now + SOON);
        }
        if was_counting && !pass.is_counting() {
            if pass.purpose != Purpose::Collect {
                self.on_checked(now, &pass, &snapshot, ctx, scrub, out);
                // A joiner takes its seat at once, and must then check again.
                if backfill.waiting_since(pass.ring).is_none() {
                    let (header, tally) = (snapshot.certificate.header.clone(), pass.tally());
                    let audit = Audit { due: header.time + self.rest_for(tally), ..Audit::default() };
                    self.marks.remember(pass.ring, Mark { header, tally, audit });
                }
            }
            self.last.insert(pass.ring, (pass.released, pass.found.bytes));
            self.by_size.insert(pass.ring, std::mem::take(&mut pass.by_size));
        }
        let may_sweep = !pass.in_doubt;
        let whole = may_sweep && pass.found.lacking == 0 && pass.unwalked.is_empty();
        if pass.is_counting() || may_sweep && pass.swept_to.is_some() {
            if pass.deadline().is_some_and(|at| at <= now) {
                let horizon = || self.wholeness.horizon(snapshot.ring(), &self.expiries, ctx, backfill);
                pass.step(now + tick, horizon, ctx, out);
            }
            return self.passes.push_back(pass);
        }
        if may_sweep && pass.spared.is_any() {
            self.spared.insert(pass.ring, pass.spared);
        }
        if !whole {
            self.expedite(now, pass.ring);
        } else if pass.purpose != Purpose::Collect {
            self.schedule(pass.ring, now + self.rest_for(pass.tally()));
        }
    }

    fn on_checked(
        &mut self,
        now: Instant,
        pass: &Pass,
        snapshot: &Snapshot,
        ctx: &mut Ctx,
        scrub: &mut Scrub,
        out: &mut Vec<Action>,
    ) {
        let mut found = Inventory { denied_at: pass.denied_at(), ..pass.found };
        // A read-back that has ended meanwhile counts only if it dropped nothing behind the walk.
        let read_back = scrub.read_back(&snapshot.epoch_chain);
        if self.marks.losses() == pass.losses {
            found.read_back = read_back;
        } else if found.read_back != read_back {
            self.schedule(pass.ring, now);
        }
        if found.lacking == 0 {
            self.marks.on_whole(pass.ring, pass.tally(), pass.losses);
        }
        self.rechecks.remove(&pass.ring);
        self.report(pass.ring, found, ctx, scrub, out);
    }

    pub fn on_synced(&mut self, synced: Ticket, out: &mut Vec<Action>) {
        for (ring, (_, found)) in self.unsynced.extract_if(.., |_, (ticket, _)| *ticket <= synced) {
            for rings in [&mut self.whole, &mut self.complete] {
                _ = if found.lacking == 0 { rings.insert(ring) } else { rings.remove(&ring) };
            }
            out.push(Action::Tell(Part::Consensus, Event::Counted(ring, Count::Found(found))));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.passes
            .iter()
            .flat_map(|pass| [pass.deadline(), pass.refill.deadline()])
            .flatten()
            .chain(self.rechecks.values().filter_map(Recheck::deadline))
            .chain(self.unchecked.values().map(|_| Instant::default()))
            .chain(self.next_due().map(|(due, _)| due))
            .min()
    }

    /// Withdraws the result of the ring's last pass.
    fn retract(&mut self, ring: RingId, has_content: bool, out: &mut Vec<Action>) {
        self.unsynced.remove(&ring);
        self.whole.remove(&ring);
        if !has_content {
            self.wholeness.doubt(ring);
        }
        _ = if has_content { self.complete.insert(ring) } else { self.complete.remove(&ring) };
        out.push(Action::Tell(Part::Consensus, Event::Counted(ring, Count::Withdrawn { has_content })));
    }

    /// Has a full pass begin by this time.
    pub fn schedule(&mut self, ring: RingId, at: Instant) {
        self.due.entry(ring).and_modify(|due| *due = at.min(*due)).or_insert(at);
    }

    /// The ring whose pass can begin soonest, and when.
    fn next_due(&self) -> Option<(Instant, RingId)> {
        let has_room = |ring: &RingId| {
            self.passes.len() < PASSES && self.passes.iter().all(|pass| pass.ring.founded() != ring.founded())
        };
        self.due
            .iter()
            .chain(&self.collection_due)
            .filter(|(ring, _)| has_room(ring))
            .map(|(ring, due)| (*due, *ring))
            .min()
    }

    fn begin(&mut self, now: Instant, ring: RingId, ctx: &Ctx, scrub: &Scrub) -> Option<Pass> {
        let is_due = self.due.extract_if(ring..=ring, |_, due| *due <= now).next().is_some();
        let place = self.places.extract_if(ring..=ring, |_, _| is_due).next().map(|(_, place)| place);
        let purpose = if is_due { Purpose::CheckAndCollect } else { Purpose::Collect };
        self.collection_due.remove(&ring);
        self.last.remove(&ring);
        self.spared.remove(&ring);
        self.salt = Hash::of("keel/census/1", &self.salt);
        let needed = Needed::new(self.salt, self.periods.pass_bytes / PASSES);
        let mut pass = Pass::begin(now, ring, purpose, (needed, self.periods.pass_bytes), ctx, scrub)?;
        place.into_iter().for_each(|place| pass.resume_at(place));
        Some(pass)
    }
}
