//! One pass over one ring: its listing, its walk and its sweep.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Kept, Lease, Part, PrefetchClass, Snapshot, Write};
use keel_proof::content::{ChunkId, Content};
use keel_proof::map::MissingNode;
use keel_proof::state::Bookmark;
use keel_proof::{Block, Hash, Height, Key, KeyRange, Op, ProjectId, Request, RingId, Time, call};
use keel_wire::admin::{Copying, Inventory};

use super::expiries::Expiries;
use super::fallbacks::{Findings, Spared, Stage};
use super::marks::Tally;
use super::needed::Needed;
use super::wholeness::{Horizon, Lack};
use crate::aside::{Aside, Page};
use crate::by_size::{BySize, PIECE_VERSIONS};
use crate::ctx::Ctx;
use crate::gather::Gap;
use crate::listing::Listing;
use crate::refill::{Refill, Report};
use crate::scrub::Scrub;

/// The work of one tick, in chunks swept, and in chunks listed.
pub const STEPS: usize = 256;
const LISTED: usize = 2048;

/// How often a pass that has found chunks missing reports how far it has come.
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// A pass earns this many extra steps for each update that its ring certifies meanwhile. A version costs three
/// steps, so however busy the ring is, the pass ends before a tenth of the versions have been replaced.
const STEPS_PER_UPDATE: usize = 32;
const MOST_EARNED: usize = 256 * STEPS;

/// About the memory of a content that waits to be marked.
const BYTES_PER_WALK: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    CheckAndCollect,
    /// A cheaper pass, which cannot tell whether a chunk is missing.
    Collect,
    /// The rest of a walk that was cut short. It can find content missing, but neither vouch nor collect.
    Resume,
    /// A check that has failed to come across some version. It can do no more than a resumed one.
    Incomplete,
}

pub struct Pass {
    pub ring: RingId,
    pub purpose: Purpose,
    /// The time of the certified header at which the pass began, or the earliest such time among the neighbours. A
    /// chunk whose lease ended before this time may be discarded.
    time: Time,
    /// That header's height.
    height: Height,
    /// The key ranges that are still to be walked: the ring's own, and then its neighbours'.
    walks: VecDeque<(RingId, KeyRange)>,
    /// Whether the pass may have failed to mark some chunks, even if none is missing. It then must not sweep.
    pub in_doubt: bool,
    /// The projects with a version that could not be walked to its end. The sweep leaves them out.
    pub unwalked: BTreeSet<ProjectId>,
    /// Whether something that is missing, here or in a neighbour, is not known to be lost (rule M7).
    may_come: bool,
    /// The ring's total of released bytes when the pass began.
    pub released: u64,
    next_tick: Instant,
    /// Extra steps from [`STEPS_PER_UPDATE`], which the pass may take without waiting for a tick.
    pub earned: usize,
    /// The position in the first of `walks`. `None` once all the versions of that range have been walked.
    bookmark: Option<Bookmark>,
    /// The most contents that may wait to be marked.
    most_waiting: usize,
    /// The last chunk that was listed. `None` once all have been, or there is no memory for more.
    pub listed_to: Option<ChunkId>,
    /// The memory of the listing.
    pub listed_bytes: usize,
    read: Option<Aside<Read>>,
    /// The files that were saved while a piece of the walk was being read, with their sizes.
    saved_meanwhile: Vec<(Key, u64)>,
    pub refill: Refill,
    /// When the pass began, the size of the chunks that it has found or fetched, and when it next reports that.
    progress: (Instant, u64, Option<Instant>),
    needed: Needed,
    /// What is read between the walk and the sweep. `None` before and after.
    fallbacks: Option<Stage>,
    /// The sweep waits until so many jumps have had their fallbacks noted.
    awaited_jumps: Option<u64>,
    /// Which latest versions are missing, once that is known. The owner takes it.
    pub lack: Option<Lack>,
    pub spared: Spared,
    /// The bytes counted, and the number of contents that are missing.
    pub found: Inventory,
    versions: u64,
    /// The disk's losses when the pass began.
    pub losses: u64,
    pub by_size: BySize,
    /// The last chunk that was swept. `None` once all have been.
    pub swept_to: Option<ChunkId>,
}

/// What the background thread has read for a pass.
enum Read {
    Listed(Page),
    /// Some versions' contents, and where the next piece begins. `None` if the map is damaged.
    Piece(Option<(Contents, Option<Bookmark>)>),
    /// `None` if they cannot be read.
    Fallbacks(Option<Findings>),
    Swept(Page),
}

type Contents = Vec<(ProjectId, Content)>;

impl Pass {
    /// `None` if we no longer hold the ring.
    pub fn begin(
        now: Instant,
        ring: RingId,
        purpose: Purpose,
        (needed, memory_bytes): (Needed, usize),
        ctx: &Ctx,
        scrub: &Scrub,
    ) -> Option<Self> {
        let is_due = purpose == Purpose::CheckAndCollect;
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
            (survey.listing, survey.assumes_data) = (Listing::new(needed.salt), !is_due);
        }
        refill.asks_caches = true;
        let read_back = scrub.read_back(&ctx.seats.get(ring)?.epoch_chain);
        Some(Self {
            ring,
            purpose,
            time: ctx.seats.settled_time(committee),
            height: ctx.seats.get(ring)?.certificate.header.height,
            walks,
            in_doubt: false,
            unwalked: BTreeSet::new(),
            may_come: false,
            released: ctx.seats.get(ring)?.state.released_bytes().unwrap_or_default(),
            next_tick: Instant::default(),
            earned: 0,
            bookmark: Some(Bookmark::default()),
            most_waiting: memory_bytes / BYTES_PER_WALK,
            listed_to: is_due.then_some(start),
            listed_bytes: 0,
            read: None,
            saved_meanwhile: Vec::new(),
            refill,
            progress: (now, 0, None),
            needed,
            fallbacks: None,
            awaited_jumps: None,
            lack: None,
            spared: Spared::default(),
            found: Inventory { epoch: ctx.seats.get(ring)?.epoch(), read_back, ..Inventory::default() },
            versions: 0,
            losses: ctx.local_chunks.disk.losses(),
            by_size: BySize::default(),
            swept_to: Some(start),
        })
    }

    /// Notes the requests of blocks that have become final.
    pub fn take_in(&mut self, snapshot: &Snapshot, blocks: &[Arc<Block>]) {
        for request in blocks.iter().flat_map(|block| &block.batch.entries).map(|entry| &entry.signed.request)
        {
            self.earned = (self.earned + STEPS_PER_UPDATE).min(MOST_EARNED);
            if let Some(content) = request.inline_content() {
                self.needed.insert(&ChunkId { project: request.key.project, hash: content.root });
            }
            self.count_if_behind(snapshot, request);
            if let Op::Move(moves) = request.op.plain() {
                self.note_moves(snapshot, request, || Ok(moves.iter().map(|it| it.content)));
            } else if let Op::Call(call) = request.op.unguarded().plain()
                && let call::Action::RollBack { to, .. } = call.action
            {
                self.note_moves(snapshot, request, || {
                    Ok(snapshot.state.change().old_version(&request.key, to)?.and_then(|it| it.content))
                });
            }
        }
    }

    /// When the next read may begin. `None` while the pass waits for the last, for its refill, or for fallbacks to be noted.
    pub fn deadline(&self) -> Option<Instant> {
        let can_go_on = self.read.is_none()
            && self.bookmark.is_some()
            && self.refill.has_room()
            && self.awaited_jumps.is_none();
        can_go_on.then_some(if self.earned >= STEPS { Instant::default() } else { self.next_tick })
    }

    pub fn resume_at(&mut self, place: Bookmark) {
        self.purpose = Purpose::Resume;
        self.in_doubt = true;
        self.bookmark = Some(place);
    }

    /// How far the check of the ring's versions has come, if it has begun and not ended.
    pub fn place(&self) -> Option<&Bookmark> {
        let is_checking =
            matches!(self.purpose, Purpose::CheckAndCollect | Purpose::Resume) && self.is_counting();
        self.bookmark.as_ref().filter(|place| is_checking && **place != Bookmark::default())
    }

    pub fn tally(&self) -> Tally {
        Tally { versions: self.versions, bytes: self.found.bytes }
    }

    /// Rule M7: the height at which the pass began, if something is missing and no server has any of it.
    pub fn denied_at(&self) -> Option<Height> {
        if self.found.lacking > 0 && !self.may_come && !self.in_doubt { Some(self.height) } else { None }
    }

    /// Whether the pass is still walking the ring's own versions.
    pub fn is_counting(&self) -> bool {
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

    /// Rule U4: marks the content that a request may have put behind the walk.
    fn note_moves<T: IntoIterator<Item = Content>>(
        &mut self,
        snapshot: &Snapshot,
        request: &Request,
        contents: impl FnOnce() -> Result<T, MissingNode>,
    ) {
        let is_walking = self.listed_to.is_none()
            && self.bookmark.is_some()
            && self.walks.front().is_some_and(|(ring, _)| *ring == snapshot.ring());
        // Skip a move only if it is known to have failed, since it may then name content that does not exist. If
        // its outcome has been dropped already, it may have succeeded.
        let outcome = snapshot.state.outcome(&request.request_key());
        if !is_walking || matches!(outcome, Ok(Some(outcome)) if !outcome.is_applied()) {
            return;
        }
        let contents = contents().ok().filter(|_| self.refill.waiting() < self.most_waiting);
        let Some(contents) = contents else { return self.on_overlooked() };
        for content in contents {
            self.earned = (self.earned + STEPS_PER_UPDATE).min(MOST_EARNED);
            self.refill.add([(request.key.project, content)]);
        }
    }

    /// The pass may never come across some version, so it can neither collect, nor say how much is missing.
    fn on_overlooked(&mut self) {
        self.in_doubt = true;
        if self.purpose == Purpose::CheckAndCollect && self.is_counting() {
            self.purpose = Purpose::Incomplete;
        }
    }

    /// Notes that some content of this ring, or of a neighbour, is missing.
    pub fn note(&mut self, ring: RingId, gap: Gap) {
        self.unwalked.extend(gap.unwalked);
        self.may_come = true;
        if ring == self.ring {
            self.found.lacking += 1;
            self.found.lacks_room |= gap.lacks_room;
        }
    }

    /// Starts the next read: of the listing, of the walk, or of the sweep.
    pub fn step(
        &mut self,
        next_tick: Instant,
        horizon: impl FnOnce() -> Horizon,
        ctx: &Ctx,
        out: &mut Vec<Action>,
    ) {
        (self.next_tick, self.earned) = (next_tick, self.earned.saturating_sub(STEPS));
        self.read = Some(self.read_on(horizon, ctx, out));
    }

    fn read_on(&self, horizon: impl FnOnce() -> Horizon, ctx: &Ctx, out: &mut Vec<Action>) -> Aside<Read> {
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
            None => {
                let (ring, stage) = (self.ring, self.fallbacks.clone().map(|stage| (stage, horizon())));
                let seats = Vec::from_iter(
                    ctx.seats.rings().filter(|_| stage.is_some()).filter_map(|it| ctx.seats.get(it).cloned()),
                );
                Aside::start(class, out, move |disk| match stage {
                    // A member that has no fallback needs no step for them.
                    Some((stage, horizon)) if !stage.is_idle(disk) => {
                        Read::Fallbacks(stage.read(disk, ring, &seats, &horizon))
                    }
                    _ => Read::Swept(disk.kept_after(swept_to, STEPS)),
                })
            }
        }
    }

    /// Takes in what has been read, or fetched.
    pub fn poll(
        &mut self,
        now: Instant,
        snapshot: &Snapshot,
        expiries: &Expiries,
        ctx: &mut Ctx,
        out: &mut Vec<Action>,
    ) {
        self.awaited_jumps.take_if(|awaited| *awaited <= expiries.noted);
        match Aside::finish(&mut self.read) {
            Some(Read::Listed(page)) => {
                self.refill.survey.iter_mut().for_each(|survey| survey.listing.add(&page));
                let range = &snapshot.epoch_chain.committee().range;
                let last = page.get(LISTED - 1).map(|(last, _)| *last);
                self.listed_to = self.listed_to.and(last).filter(|last| range.meets(last.project));
                self.listed_bytes += page.len() * Listing::BYTES_PER_CHUNK;
            }
            Some(Read::Piece(piece)) => self.on_piece(piece),
            Some(Read::Fallbacks(Some(Findings { writes, needed, spared, lack, next }))) => {
                out.extend(writes.into_iter().map(Action::Write));
                needed.iter().for_each(|chunk| self.needed.insert(chunk));
                self.spared.add(spared);
                self.lack = lack;
                self.fallbacks = next;
            }
            Some(Read::Fallbacks(None)) => self.in_doubt = true,
            Some(Read::Swept(page)) if !self.in_doubt => {
                self.fallbacks = None;
                self.sweep(&page, snapshot, ctx, out);
            }
            Some(Read::Swept(_)) | None => {}
        }
        let Some(&(ring, _)) = self.walks.front() else { return };
        let Some(epoch_chain) = ctx.seats.get(ring).map(|snapshot| snapshot.epoch_chain.clone()) else {
            return self.in_doubt = true;
        };
        self.refill.poll(now, &epoch_chain, ctx, out);
        self.mark(now, out);
        if self.bookmark.is_none() && self.refill.is_idle() {
            self.walks.pop_front();
            self.bookmark = Some(Bookmark::default());
            self.fallbacks = Some(Stage::first(snapshot, self.found.lacking > 0));
            self.awaited_jumps = Some(expiries.seen).filter(|seen| *seen > expiries.noted);
        }
    }

    fn on_piece(&mut self, piece: Option<(Contents, Option<Bookmark>)>) {
        let Some((from, (contents, next))) = self.bookmark.take().zip(piece) else {
            return self.on_overlooked();
        };
        self.bookmark = next;
        if self.is_counting() {
            let bytes = contents.iter().map(|(_, content)| content.size).fold(0, u64::saturating_add);
            self.versions += contents.len() as u64;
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
        let Report { present, missed, bytes, lacking, lacks_room, may_come, unwalked, has_malformed } =
            std::mem::take(&mut self.refill.report);
        self.may_come |= may_come || lacks_room;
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

    /// ⚠ A missing index may list any chunk of its project, even one of an erased version, and a lost index may come back.
    fn may_need(&self, chunk: &ChunkId) -> bool {
        self.needed.contains(chunk) || self.unwalked.contains(&chunk.project)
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
        for (chunk, kept) in Vec::from_iter(ours.filter(|(chunk, _)| !self.may_need(chunk))) {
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
