//! Reconciling a ring's chunks with its versions: fetching the chunks that are missing, and then collecting the
//! garbage.
//!
//! A *pass* is a mark and sweep. It lists the kept chunks in the index's order, walks all the ring's versions, marks
//! their chunks as needed, and [refills](crate::refill) those that are missing. It then sweeps
//! the disk and discards the unmarked chunks, even if some chunks are missing, or a full disk could never be emptied.
//! Only a project with a missing index chunk is left out, since that index may list any of its chunks.
//! The store's background thread makes all its reads.
//!
//! A ring that drops many versions gets extra passes that only collect, and take every data chunk for present. After a
//! member has left, a pass that lacks nothing has the ring [read back](crate::scrub), which drops the damaged chunks.
//! Only a pass that begins after that vouches for the content (rule M3).
//!
//! ⚠ A chunk is discarded only if nothing can need it. None of these arguments depends on our own clock:
//!
//! - A version that exists throughout the pass is marked, since a version only ever moves forward in the order of
//!   the walk.
//! - A moved file may land behind the walk, and its old name may lose the content before the walk gets there. So
//!   content that moves during a walk is marked at the walk's end. A later move can only move content that is safe
//!   already.
//! - A save that relies on our receipt has a time no later than the end of the receipt's lease. So if the lease
//!   ended before the header at which the pass began, the save is in that header's state.
//! - Content that travels in a block is pinned before it is written. It stays pinned until after we are told of the
//!   block, or of a later header that rules the block out. The content of blocks that become final during a pass is
//!   marked.
//! - During a state transfer, all of the ring's chunks are pinned.
//! - The rings of a project that has split share the project's chunks. One of these rings collects for all that
//!   this server holds, and its pass walks the versions of the others, its *neighbours*, too. If this server is a
//!   member of a ring that this part has not yet been told of, all that ring's chunks are pinned (rule S4).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Kept, Lease, Part, PrefetchClass, Snapshot, Ticket, Write};
use keel_proof::content::{ChunkId, Content};
use keel_proof::state::Bookmark;
use keel_proof::{Block, Committee, Hash, Height, Key, KeyRange, Move, Op, ProjectId, Request, RingId, Time};
use keel_wire::admin::{Copying, Inventory};

use crate::aside::{Aside, Page};
use crate::by_size::{BySize, PIECE_VERSIONS};
use crate::ctx::Ctx;
use crate::gather::Gap;
use crate::listing::Listing;
use crate::periods::Periods;
use crate::refill::{Refill, Report};
use crate::scrub::Scrub;

/// The work of one tick, in chunks swept, and in chunks listed.
const STEPS: usize = 256;
const LISTED: usize = 2048;

/// How often a pass that has found chunks missing reports how far it has come.
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// How many passes may be under way at once, so that a long pass holds up no other ring.
const PASSES: usize = 4;

/// A pass earns this many extra steps for each update that its ring certifies meanwhile. A version costs three
/// steps, so however busy the ring is, the pass ends before a tenth of the versions have been replaced.
const STEPS_PER_UPDATE: usize = 32;
const MOST_EARNED: usize = 256 * STEPS;

/// If more moved contents than this wait to be marked, the pass skips its sweep and is tried again.
const MOST_MOVED: usize = 256 * 1024;

const SOON: Duration = Duration::from_secs(1);
const AFTER_FAILURE: Duration = Duration::from_secs(30);

/// A pass that only collects begins once the ring has dropped an eighth of the bytes that the last pass counted.
const RELEASED_ONE_IN: u64 = 8;

pub struct Reconciler {
    /// For each ring's last pass: the ring's total of released bytes when the pass began, and the bytes that the
    /// pass counted.
    last: BTreeMap<RingId, (u64, u64)>,
    /// When each ring's next full pass is due.
    due: BTreeMap<RingId, Instant>,
    /// The rings that are due for a pass that only collects, and since when.
    collection_due: BTreeMap<RingId, Instant>,
    /// The passes under way. There is at most one among the rings that descend from the same founded ring, since
    /// those may share chunks.
    passes: VecDeque<Pass>,
    /// The results of passes. Each is reported to the consensus part once the chunks that the pass fetched are
    /// synced.
    unsynced: BTreeMap<RingId, (Ticket, (Inventory, Height))>,
    /// The rings whose result has been reported, and not withdrawn since.
    counted: BTreeSet<RingId>,
    /// Each ring's versions, as its last pass sampled them.
    pub by_size: BTreeMap<RingId, BySize>,
    salt: Hash,
    periods: Periods,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    CheckAndCollect,
    /// A cheaper pass, which cannot tell whether a chunk is missing.
    Collect,
}

struct Pass {
    ring: RingId,
    purpose: Purpose,
    /// The time of the certified header at which the pass began, or the earliest such time among the neighbours. A
    /// chunk whose lease ended before this time may be discarded.
    time: Time,
    /// The key ranges that are still to be walked: the ring's own, and then its neighbours'.
    walks: VecDeque<(RingId, KeyRange)>,
    /// Whether the pass may have failed to mark some chunks, even if none is missing. It then must not sweep.
    in_doubt: bool,
    /// The projects with a version that could not be walked to its end. The sweep leaves them out.
    unwalked: BTreeSet<ProjectId>,
    /// The ring's total of released bytes when the pass began.
    released: u64,
    next_tick: Instant,
    /// Extra steps from [`STEPS_PER_UPDATE`], which the pass may take without waiting for a tick.
    earned: usize,
    /// The position in the first of `walks`. `None` once all the versions of that range have been walked.
    bookmark: Option<Bookmark>,
    /// The content that has moved since the present walk began.
    moved: BTreeSet<(ProjectId, Content)>,
    /// The last chunk that was listed. `None` once all have been, or there is no memory for more.
    listed_to: Option<ChunkId>,
    /// The memory of the listing.
    listed_bytes: usize,
    read: Option<Aside<Read>>,
    /// The files that were saved while a piece of the walk was being read, with their sizes.
    saved_meanwhile: Vec<(Key, u64)>,
    refill: Refill,
    /// When the pass began, the size of the chunks that it has found or fetched, and when it next reports that.
    progress: (Instant, u64, Option<Instant>),
    needed: Needed,
    /// The bytes counted, and the number of contents that are missing.
    found: Inventory,
    by_size: BySize,
    /// The last chunk that was swept. `None` once all have been.
    swept_to: Option<ChunkId>,
}

/// What the background thread has read for a pass.
enum Read {
    Listed(Page),
    /// Some versions' contents, and where the next piece begins. `None` if the map is damaged.
    Piece(Option<(Contents, Option<Bookmark>)>),
    Swept(Page),
}

type Contents = Vec<(ProjectId, Content)>;

/// The marked chunks, as a Bloom filter of up to 2^27 bits with one hash function. A false positive only spares a chunk
/// until a later pass, which uses another salt.
struct Needed {
    salt: Hash,
    most_pages: usize,
    pages: BTreeMap<usize, Box<[u8; 256]>>,
}

impl Reconciler {
    pub fn new(salt: Hash, periods: Periods) -> Self {
        let (last, due, collection_due, unsynced, counted) = Default::default();
        Self {
            last,
            due,
            collection_due,
            passes: VecDeque::new(),
            unsynced,
            counted,
            by_size: BTreeMap::new(),
            salt,
            periods,
        }
    }

    /// Tells a pass under way about blocks that have become final, whose versions may lie behind its walk.
    pub fn take_in(&mut self, snapshot: &Snapshot, blocks: &[Arc<Block>]) {
        let ring = snapshot.ring();
        let Some(pass) = self.passes.iter_mut().find(|pass| pass.ring.founded() == ring.founded()) else {
            return;
        };
        for request in blocks.iter().flat_map(|block| &block.batch.entries).map(|entry| &entry.signed.request)
        {
            pass.earned = (pass.earned + STEPS_PER_UPDATE).min(MOST_EARNED);
            if let Some(content) = request.inline_content() {
                pass.needed.insert(&ChunkId { project: request.key.project, hash: content.root });
            }
            pass.count_if_behind(snapshot, request);
            if let Op::Move(moves) = &request.op {
                pass.note_moves(snapshot, request, moves);
            }
        }
    }

    /// Releases the pins that the checkpoint makes unnecessary, and schedules a pass if the ring has dropped enough
    /// content to make one worth its cost.
    pub fn on_checkpoint(
        &mut self,
        now: Instant,
        ring: RingId,
        time: Time,
        ctx: &Ctx,
        out: &mut Vec<Action>,
    ) {
        let Some(snapshot) = ctx.seats.get(ring) else { return };
        out.push(Action::Write(Write::Unpin(
            ring,
            time.min(snapshot.certificate.header.time) - self.periods.grace,
        )));
        if let (Some((before, counted)), Ok(released)) =
            (self.last.get(&ring), snapshot.state.released_bytes())
            && released.wrapping_sub(*before) > counted / RELEASED_ONE_IN
        {
            self.collection_due.entry(ring).or_insert(now);
            self.schedule_collectors(now, snapshot.epoch_chain.committee(), ctx);
        }
    }

    /// Schedules passes to collect the shared chunks that only a ring which we have left needed.
    pub fn on_left(&mut self, now: Instant, committee: &Committee, ctx: &Ctx) {
        self.doubt(committee.ring);
        self.by_size.remove(&committee.ring);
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

    /// Begins a new pass soon, for a ring with versions that we were never told of. A pass under way may have gone
    /// by them.
    pub fn start_over(&mut self, now: Instant, ring: RingId, out: &mut Vec<Action>) {
        self.doubt(ring);
        self.retract(ring, out);
        self.passes.retain(|pass| pass.ring != ring);
        self.schedule(ring, now + SOON);
    }

    /// Schedules another pass, for a ring in which some content could not be fetched. What was not walked was not
    /// leased either.
    pub fn retry(&mut self, now: Instant, ring: RingId, gap: Gap, out: &mut Vec<Action>) {
        self.retract(ring, out);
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

    pub fn has_counted(&self, ring: RingId) -> bool {
        self.counted.contains(&ring)
    }

    pub fn poll(&mut self, now: Instant, ctx: &mut Ctx, scrub: &mut Scrub, out: &mut Vec<Action>) {
        if let Some((_, ring)) = self.next_due().filter(|(due, _)| *due <= now) {
            let pass = self.begin(now, ring, ctx, scrub);
            self.passes.extend(pass);
        }
        let may_list =
            self.passes.iter().map(|pass| pass.listed_bytes).sum::<usize>() < self.periods.pass_bytes;
        for mut pass in std::mem::take(&mut self.passes) {
            pass.listed_to.take_if(|_| !may_list);
            self.advance(now, pass, ctx, scrub, out);
        }
    }

    fn advance(
        &mut self,
        now: Instant,
        mut pass: Pass,
        ctx: &mut Ctx,
        scrub: &mut Scrub,
        out: &mut Vec<Action>,
    ) {
        let Some(snapshot) = ctx.seats.get(pass.ring).cloned() else { return };
        let was_counting = pass.is_counting();
        pass.refill.pause = if pass.earned >= STEPS { Duration::ZERO } else { self.periods.tick };
        pass.poll(now, &snapshot, ctx, out);
        if was_counting && !pass.is_counting() {
            if pass.purpose != Purpose::Collect {
                pass.ask_to_read_back(&snapshot, ctx, scrub);
                let height = snapshot.certificate.header.height;
                self.unsynced.insert(pass.ring, (ctx.local_chunks.sync(out), (pass.found, height)));
            }
            self.last.insert(pass.ring, (pass.released, pass.found.bytes));
            self.by_size.insert(pass.ring, std::mem::take(&mut pass.by_size));
        }
        let may_sweep = !pass.in_doubt;
        let whole = may_sweep && pass.found.lacking == 0 && pass.unwalked.is_empty();
        if pass.is_counting() || may_sweep && pass.swept_to.is_some() {
            if pass.deadline().is_some_and(|at| at <= now) {
                (pass.next_tick, pass.earned) = (now + self.periods.tick, pass.earned.saturating_sub(STEPS));
                pass.read = Some(pass.read_on(ctx, out));
            }
            self.passes.push_back(pass);
        } else if !whole {
            self.expedite(now, pass.ring);
        } else if pass.purpose != Purpose::Collect {
            self.schedule(pass.ring, now + self.periods.rest);
        }
    }

    pub fn on_synced(&mut self, synced: Ticket, out: &mut Vec<Action>) {
        for (ring, (_, found)) in self.unsynced.extract_if(.., |_, (ticket, _)| *ticket <= synced) {
            self.counted.insert(ring);
            out.push(Action::Tell(Part::Consensus, Event::Counted(ring, Some(found))));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.passes
            .iter()
            .flat_map(|pass| [pass.deadline(), pass.refill.deadline()])
            .flatten()
            .chain(self.next_due().map(|(due, _)| due))
            .min()
    }

    /// Withdraws the result of the ring's last pass.
    fn retract(&mut self, ring: RingId, out: &mut Vec<Action>) {
        self.unsynced.remove(&ring);
        self.counted.remove(&ring);
        out.push(Action::Tell(Part::Consensus, Event::Counted(ring, None)));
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
        let purpose = if is_due { Purpose::CheckAndCollect } else { Purpose::Collect };
        self.collection_due.remove(&ring);
        self.last.remove(&ring);
        self.salt = Hash::of("keel/census/1", &self.salt);
        let committee = ctx.seats.get(ring)?.epoch_chain.committee();
        let mut walks = VecDeque::from([(ring, committee.range.clone())]);
        // A ring that lies within one project walks its neighbours only if it is the project's collector. Otherwise
        // each part of a large project would walk all the others, and then sweep nothing.
        let first = committee.range.start.project;
        if committee.range.whole_projects() != KeyRange::of(first) || ctx.seats.collector(first) == Some(ring)
        {
            walks.extend(ctx.seats.neighbours(committee));
        }
        let (start, mut refill) =
            (ChunkId { project: first, hash: Hash::default() }, Refill::new(PrefetchClass::Background));
        if let Some(survey) = &mut refill.survey {
            (survey.listing, survey.assumes_data) = (Listing::new(self.salt), !is_due);
        }
        let read_back = scrub.read_back(&ctx.seats.get(ring)?.epoch_chain);
        Some(Pass {
            ring,
            purpose,
            time: ctx.seats.settled_time(committee),
            walks,
            in_doubt: false,
            unwalked: BTreeSet::new(),
            released: ctx.seats.get(ring)?.state.released_bytes().unwrap_or_default(),
            next_tick: Instant::default(),
            earned: 0,
            bookmark: Some(Bookmark::default()),
            moved: BTreeSet::new(),
            listed_to: is_due.then_some(start),
            listed_bytes: 0,
            read: None,
            saved_meanwhile: Vec::new(),
            refill,
            progress: (now, 0, None),
            needed: Needed {
                salt: self.salt,
                most_pages: (self.periods.pass_bytes / PASSES / 256).max(1),
                pages: BTreeMap::new(),
            },
            found: Inventory { epoch: ctx.seats.get(ring)?.epoch(), read_back, ..Inventory::default() },
            by_size: BySize::default(),
            swept_to: Some(start),
        })
    }
}

impl Pass {
    /// When the next read may begin. `None` while the pass waits for the last, or for its refill.
    fn deadline(&self) -> Option<Instant> {
        let can_go_on = self.read.is_none() && self.bookmark.is_some() && self.refill.has_room();
        can_go_on.then_some(if self.earned >= STEPS { Instant::default() } else { self.next_tick })
    }

    /// Has the ring read back, if a member has left since the last time.
    fn ask_to_read_back(&self, Snapshot { epoch_chain, .. }: &Snapshot, ctx: &Ctx, scrub: &mut Scrub) {
        let Inventory { epoch, read_back, lacking, .. } = self.found;
        // A child ring's state may still be that of its parent.
        let can_vouch = epoch_chain
            .committee_at(epoch)
            .is_some_and(|it| it.ring == self.ring && it.member(ctx.seats.me).is_ok());
        if can_vouch && lacking == 0 && epoch_chain.has_departure(read_back, epoch) {
            scrub.ask_to_read_back(self.ring, epoch, &epoch_chain.committee().range);
        }
    }

    /// Whether the pass is still walking the ring's own versions.
    fn is_counting(&self) -> bool {
        self.walks.front().is_some_and(|(ring, _)| *ring == self.ring)
    }

    /// Counts the size of a save that lies behind the walk. An overwritten version may be counted a second time in
    /// its file's history, so the sum can be too high by what was overwritten during the pass.
    fn count_if_behind(&mut self, snapshot: &Snapshot, request: &Request) {
        if let Some(content) =
            request.content().filter(|_| self.ring == snapshot.ring() && self.is_counting())
            && matches!(snapshot.state.outcome(&request.request_key()), Ok(Some(outcome)) if outcome.is_applied())
        {
            self.count_save(request.key.clone(), content.size);
        }
    }

    fn count_save(&mut self, file: Key, size: u64) {
        if self.bookmark.as_ref().is_none_or(|bookmark| bookmark.is_past(&file)) {
            self.found.bytes = self.found.bytes.saturating_add(size);
        } else if self.read.is_some() && self.listed_to.is_none() {
            self.saved_meanwhile.push((file, size));
        }
    }

    fn note_moves(&mut self, snapshot: &Snapshot, request: &Request, moves: &[Move]) {
        let is_walking =
            self.bookmark.is_some() && self.walks.front().is_some_and(|(ring, _)| *ring == snapshot.ring());
        // Skip a move only if it is known to have failed, since it may then name content that does not exist. If
        // its outcome has been dropped already, it may have succeeded.
        let outcome = snapshot.state.outcome(&request.request_key());
        if !is_walking || matches!(outcome, Ok(Some(outcome)) if !outcome.is_applied()) {
            return;
        }
        if self.moved.len() < MOST_MOVED {
            self.moved.extend(moves.iter().map(|moved| (request.key.project, moved.content)));
        } else {
            self.found.lacking += 1;
            self.in_doubt = true;
        }
    }

    /// Notes that some content of this ring, or of a neighbour, is missing.
    fn note(&mut self, ring: RingId, gap: Gap) {
        self.unwalked.extend(gap.unwalked);
        if ring == self.ring {
            self.found.lacking += 1;
            self.found.lacks_room |= gap.lacks_room;
        }
    }

    /// Starts the next read: of the listing, of the walk, or of the sweep.
    fn read_on(&self, ctx: &Ctx, out: &mut Vec<Action>) -> Aside<Read> {
        let (class, listed_to, swept_to) = (PrefetchClass::Background, self.listed_to, self.swept_to);
        match self.walks.front().cloned() {
            _ if listed_to.is_some() => {
                Aside::start(class, out, move |disk| Read::Listed(disk.kept_after(listed_to, LISTED)))
            }
            Some((ring, range)) => {
                let from =
                    ctx.seats.get(ring).map(|snapshot| snapshot.state.clone()).zip(self.bookmark.clone());
                Aside::start(class, out, move |_| {
                    Read::Piece(
                        from.and_then(|(state, from)| state.contents(&range, &from, PIECE_VERSIONS).ok()),
                    )
                })
            }
            None => Aside::start(class, out, move |disk| Read::Swept(disk.kept_after(swept_to, STEPS))),
        }
    }

    /// Takes in what has been read, or fetched.
    fn poll(&mut self, now: Instant, snapshot: &Snapshot, ctx: &mut Ctx, out: &mut Vec<Action>) {
        match Aside::finish(&mut self.read) {
            Some(Read::Listed(page)) => {
                self.refill.survey.iter_mut().for_each(|survey| survey.listing.add(&page));
                let range = &snapshot.epoch_chain.committee().range;
                let last = page.get(LISTED - 1).map(|(last, _)| *last);
                self.listed_to = self.listed_to.and(last).filter(|last| range.meets(last.project));
                self.listed_bytes += page.len() * Listing::BYTES_PER_CHUNK;
            }
            Some(Read::Piece(piece)) => self.on_piece(piece),
            Some(Read::Swept(page)) if !self.in_doubt => self.sweep(&page, snapshot, ctx, out),
            Some(Read::Swept(_)) | None => {}
        }
        let Some(&(ring, _)) = self.walks.front() else { return };
        let Some(epoch_chain) = ctx.seats.get(ring).map(|snapshot| snapshot.epoch_chain.clone()) else {
            return self.in_doubt = true;
        };
        if self.bookmark.is_none() {
            self.refill.add(std::mem::take(&mut self.moved));
        }
        self.refill.poll(now, &epoch_chain, ctx, out);
        self.mark(now, out);
        if self.bookmark.is_none() && self.refill.is_idle() {
            self.walks.pop_front();
            self.bookmark = Some(Bookmark::default());
        }
    }

    fn on_piece(&mut self, piece: Option<(Contents, Option<Bookmark>)>) {
        let Some((from, (contents, next))) = self.bookmark.take().zip(piece) else {
            self.found.lacking += u64::from(self.is_counting());
            return self.in_doubt = true;
        };
        self.bookmark = next;
        if self.is_counting() {
            let bytes = contents.iter().map(|(_, content)| content.size).fold(0, u64::saturating_add);
            self.by_size.add(self.needed.salt, from, bytes);
            self.found.bytes = self.found.bytes.saturating_add(bytes);
        }
        std::mem::take(&mut self.saved_meanwhile)
            .into_iter()
            .for_each(|(file, size)| self.count_save(file, size));
        self.refill.add(contents);
    }

    /// Marks the chunks that the refill has come across, and notes what it has left undone.
    fn mark(&mut self, now: Instant, out: &mut Vec<Action>) {
        let Report { present, missed, bytes, lacking, lacks_room, unwalked, has_malformed } =
            std::mem::take(&mut self.refill.report);
        present.iter().chain(&missed).for_each(|chunk| self.needed.insert(chunk));
        self.unwalked.extend(unwalked);
        // Other versions may have skipped subtrees that the malformed one was expected to mark.
        self.in_doubt |= has_malformed;
        if !self.is_counting() {
            return;
        }
        self.found.lacking += lacking;
        self.found.lacks_room |= lacks_room;
        let (began, done, next_report) = &mut self.progress;
        *done = done.saturating_add(bytes);
        if next_report.map_or(!missed.is_empty(), |at| at <= now) {
            *next_report = Some(now + REPORT_EVERY);
            let copying = Copying { bytes: *done, millis: now.since(*began).as_millis() as u64 };
            out.push(Action::Tell(Part::Reads, Event::Repairing(self.ring, copying)));
        }
    }

    /// Discards those of the next chunks on the disk that are unmarked and no longer leased.
    fn sweep(&mut self, page: &Page, snapshot: &Snapshot, ctx: &mut Ctx, out: &mut Vec<Action>) {
        let range = &snapshot.epoch_chain.committee().range;
        // A ring's time may have fallen since the pass began.
        self.time = self.time.min(ctx.seats.settled_time(snapshot.epoch_chain.committee()));
        // Spare the empty chunk. Versions refer to it, but a walk of empty content never marks it.
        let ours = page
            .iter()
            .filter(|(chunk, kept)| ctx.seats.collector(chunk.project) == Some(self.ring) && kept.size > 0);
        let may_be_needed = |chunk| self.needed.contains(chunk) || self.unwalked.contains(&chunk.project);
        for (chunk, kept) in ours.filter(|(chunk, _)| !may_be_needed(chunk)) {
            if kept.lease == Some(Kept::LOST_LEASE) {
                // The lost lease may have been a receipt's, and an upload's lease can be ended early (rule X4).
                let leases = [Lease::Firm(ctx.receipt_end(self.ring)), ctx.upload_lease(self.ring)];
                out.extend(leases.map(|lease| Action::Write(Write::Lease(*chunk, lease))));
            } else if kept.lease < Some(self.time) {
                ctx.local_chunks.discard(self.ring, *chunk, self.time, out);
            }
        }
        self.swept_to = page.last().map(|(chunk, _)| *chunk).filter(|last| range.meets(last.project));
    }
}

impl Needed {
    fn insert(&mut self, chunk: &ChunkId) {
        let (page, byte, bit) = self.place(chunk);
        self.pages.entry(page).or_insert_with(|| [0; 256].into())[byte] |= bit;
    }

    fn contains(&self, chunk: &ChunkId) -> bool {
        let (page, byte, bit) = self.place(chunk);
        self.pages.get(&page).is_some_and(|page| page[byte] & bit != 0)
    }

    fn place(&self, chunk: &ChunkId) -> (usize, usize, u8) {
        let [a, b, byte, bit, ..] = Hash::of("keel/needed/1", &(self.salt, chunk)).0;
        (usize::from(u16::from_le_bytes([a, b])) % self.most_pages, byte.into(), 1 << (bit % 8))
    }
}
