//! This server's copy of one ring.
//!
//! On a member, the state comes from the server's own consensus part. On any other server, it comes from a *parent*:
//! another server, which pushes the final blocks, or only their headers, to each of its *children*.
//!
//! The mirror is *current* only once that source has brought it up to date since the server started. Until then it
//! pushes to no child, and only a primary offers a state transfer, to another (rule M6). It answers no read either,
//! except for plain reads on a member that is *stranded* (rule R4).

mod caching;
mod gathering;
mod keeping;
mod pushes;

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{
    Action, Dropped, Event, Instant, Link, Part, RareEvent, Refilled, Snapshot, Ticket, Write,
};
use keel_proof::content::CHUNK_BYTES;
use keel_proof::content::ChunkId;
use keel_proof::{Attestation, Block, Epoch, EpochChain, Hash, PublicKey, RingId, Role, ServerId};
use keel_wire::Tag;
use keel_wire::admin::{Copying, HeldRing};
use keel_wire::reads::{Pace, Purpose, Read, Share, Tip, ToMirror};
use keel_wire::reply::{Declined, Reply};

use crate::cache::fetches::Fetches;
use crate::cache::fill::Fill;
use crate::cache::lender::{Lender, Offer};
use crate::chain::{Chain, progress};
use crate::ctx::Ctx;
use crate::follow::{Demand, Feed, Parent};
use crate::serve::cold::ColdRead;
use crate::serve::{ChunkRead, Reads};
use crate::state_transfer::{Supply, Transfer};
use crate::topology::Topology;
use caching::{Errand, Waker, Waking};
use keeping::Kept;
pub use pushes::Checked;
use pushes::Pushes;

/// A follower that hears nothing newer for this long may be cut off. It then counts as current, and serves what it
/// holds.
const CUT_OFF: Duration = Duration::from_secs(3);
/// The time between a follower's checkpoints, plus up to as much again at random. It bounds the nodes that are only
/// in memory.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(10);
/// A checkpoint comes early after this many small saves, since each may leave several kB of new nodes. A heavier
/// update counts as several saves.
const CHECKPOINT_UPDATES: usize = 20_000;

/// A `Behind` event this soon after our `Copied` event is ignored, since the two crossed. Consensus repeats the
/// event if it is still behind.
const CROSSING: Duration = Duration::from_millis(200);

/// While the consensus part hosts a ring, it sends an event about that ring more often than this.
const HOSTED_FOR: Duration = Duration::from_secs(10);

/// The same for the chunks part, while it repairs a ring.
const REPAIRED_FOR: Duration = Duration::from_secs(3);

pub struct Mirror {
    /// The newest epochs known, which may be ahead of `chain`.
    epoch_chain: EpochChain,
    chain: Option<Chain>,
    /// Whether the state has been brought up to date since the server started.
    current: bool,
    /// The consensus part's final state while that part has not caught up, if it is newer than `chain`.
    held: Option<Chain>,
    is_stranded: bool,
    /// Whether the chain's state came from a parent, so that our consensus part has never seen it.
    is_followed: bool,
    /// Whether our disk has lost a node of the chain's state.
    damaged: bool,
    following: Option<Following>,
    transfer: Option<Transfer>,
    /// The chunks part's last word of a repair, and until when that stands.
    repair: Option<(Copying, Instant)>,
    crossing_until: Instant,
    /// Set while our consensus part hosts the ring. A joining server does so before it has a seat in the committee.
    hosted_until: Option<Instant>,
    demand: Demand,
    feed: Feed,
    supply: Supply,
    reads: Reads,
    lender: Lender,
    fetches: Fetches<Errand>,
    waking: Option<Waking>,
    /// Whether this is a cache, and its site's keeper of the ring, as of the last poll.
    is_cache: bool,
    is_keeper: bool,
    kept: Kept,
    /// Whether a fill has ended since the start. Until then, a state from the disk or from a split may lack any node.
    has_filled: bool,
    /// The parent that we have asked for its newest header, with the epochs that lead to it.
    asked_for_tip: Option<ServerId>,
    /// The child rings from before this epoch have already been reported to the [`ReadServer`](crate::ReadServer).
    child_rings_told: Epoch,
    /// The first states of child rings that have not been reported yet.
    child_snapshots: Vec<Inheritance>,
}

/// A child ring's first state.
pub struct Inheritance {
    first: Snapshot,
    /// Whether we had all the latest changes of the ring that split.
    is_kept: bool,
}

/// The state of a mirror that follows a parent.
struct Following {
    parent: Parent,
    pushes: Pushes,
    fill: Option<Fill>,
    cut_off_at: Instant,
    checkpoint_at: Instant,
    /// The updates since the last checkpoint, counted in small saves.
    updates: usize,
    /// The checkpoint that is being written. The next waits for it, or a slow disk would keep a queue of states in
    /// memory.
    storing: Option<Ticket>,
    /// How many updates that checkpoint has.
    storing_updates: usize,
    /// The root that we last checkpointed. The first checkpoint is never skipped, since the cache may be from before a restart.
    stored: Hash,
}

impl Mirror {
    pub fn new(epoch_chain: EpochChain) -> Self {
        Self {
            epoch_chain,
            chain: None,
            current: false,
            held: None,
            is_stranded: false,
            is_followed: false,
            damaged: false,
            following: None,
            transfer: None,
            repair: None,
            crossing_until: Instant::default(),
            hosted_until: None,
            demand: Demand::default(),
            feed: Feed::default(),
            supply: Supply::default(),
            reads: Reads::new(),
            lender: Lender::default(),
            fetches: Fetches::default(),
            waking: None,
            is_cache: false,
            is_keeper: false,
            kept: Kept::Nothing,
            has_filled: false,
            asked_for_tip: None,
            child_rings_told: Epoch(0),
            child_snapshots: Vec::new(),
        }
    }

    /// The state, if it is current.
    pub fn served(&self) -> Option<&Snapshot> {
        self.chain.as_ref().filter(|_| self.current).map(|chain| &chain.snapshot)
    }

    /// A member's newest state while that is not current. It is certified, but may be old.
    pub fn unserved(&self) -> Option<&Snapshot> {
        let is_waiting = !self.current && !self.damaged && self.following.is_none();
        self.held.iter().chain(&self.chain).next().filter(|_| is_waiting).map(|chain| &chain.snapshot)
    }

    /// The newest epochs and the newest certified header that we have, current or not.
    pub fn reached(&self) -> (&EpochChain, Option<&keel_proof::Header>) {
        let newest = self.held.iter().chain(&self.chain).max_by_key(|chain| progress(chain.header()));
        let later = newest.map(|chain| &chain.snapshot.epoch_chain);
        let later = later.filter(|it| it.committee().epoch > self.epoch_chain.committee().epoch);
        (later.unwrap_or(&self.epoch_chain), newest.map(Chain::header))
    }

    /// Our highest certificate, current or not, for a member that knows this epoch (rule R1).
    pub fn tip(&self, known: Epoch) -> Option<Tip> {
        self.chain.as_ref().map(|chain| chain.tip(known))
    }

    /// The few large chunks that are served without the disk.
    pub fn hot_chunks(&self) -> impl Iterator<Item = ChunkId> + '_ {
        self.reads.contents.hot_chunks()
    }

    pub fn awaits_a_checkpoint(&self) -> bool {
        self.is_copying() || self.following.as_ref().is_some_and(|following| following.storing.is_some())
    }

    pub fn is_copying(&self) -> bool {
        self.transfer.is_some()
    }

    /// The state that another server could copy from us, or from which a recovery could go on.
    fn offered(&self) -> Option<&Chain> {
        if self.is_cache { self.kept() } else { self.chain.as_ref().filter(|_| self.current) }
    }

    /// The ring's entry in a status report. `None` if we neither hold the ring nor are trying to get it.
    pub fn report(&self, now: Instant) -> Option<HeldRing> {
        let served = self
            .served()
            .map(|snapshot| (snapshot.certificate.header.height, snapshot.certificate.header.time));
        let repair = self.repair.filter(|(_, until)| now < *until).map(|(repair, _)| repair);
        let copy = self.transfer.as_ref().map(|transfer| transfer.progress(now)).or(repair);
        let held = served.is_some() || copy.is_some() || self.following.is_some();
        let certificate = self.offered().map(|chain| chain.snapshot.certificate.clone().into_inner());
        held.then_some(HeldRing { ring: self.epoch_chain.committee().ring, served, certificate, copy })
    }

    pub fn block_bytes(&self) -> usize {
        self.chain.as_ref().map_or(0, Chain::block_bytes)
    }

    /// The updates that were followed since the last checkpoint began, counted in small saves.
    pub fn unstored_updates(&self) -> usize {
        self.following.as_ref().map_or(0, |following| following.updates)
    }

    /// The same for those that a checkpoint is writing, or a job is executing.
    pub fn updates_under_way(&self) -> usize {
        let count = |it: &Following| it.storing.map_or(0, |_| it.storing_updates) + it.pushes.updates_in_job;
        self.following.as_ref().map_or(0, count)
    }

    pub fn checkpoint_soon(&mut self) {
        self.following.iter_mut().for_each(|following| following.checkpoint_at = Instant::default());
    }

    pub fn forget_oldest_blocks(&mut self) {
        self.chain.iter_mut().for_each(Chain::forget_oldest_blocks);
    }

    /// The rings that have split off since the last call, with their first state if we executed the split.
    pub fn take_child_rings(&mut self) -> Vec<(EpochChain, Option<Inheritance>)> {
        let since = std::mem::replace(&mut self.child_rings_told, self.epoch_chain.committee().epoch);
        let known = self.epoch_chain.child_rings(since).map(|epoch_chain| (epoch_chain, None));
        known
            .chain(self.child_snapshots.drain(..).map(|child| (child.first.epoch_chain.clone(), Some(child))))
            .collect()
    }

    /// Starts a child ring's mirror from its state at the split, unless it has a state or is copying one.
    pub fn inherit(&mut self, ctx: &mut Ctx, Inheritance { first, is_kept }: Inheritance) {
        if self.chain.is_none() && self.transfer.is_none() {
            self.kept = if is_kept { Kept::Newest } else { Kept::Nothing };
            self.kept.checkpoint(ctx, &first);
            self.chain = Some(Chain::new(first));
        }
    }

    fn learn(&mut self, epoch_chain: &EpochChain) {
        if epoch_chain.committee().epoch > self.epoch_chain.committee().epoch {
            self.epoch_chain = epoch_chain.clone();
        }
    }

    fn advance(&mut self, ctx: &mut Ctx, snapshot: Snapshot, blocks: Vec<Arc<Block>>) {
        self.learn(&snapshot.epoch_chain);
        self.reads.on_advance();
        self.is_followed = self.following.is_some();
        self.held.take_if(|held| progress(held.header()) <= progress(&snapshot.certificate.header));
        match &mut self.chain {
            Some(chain) => chain.advance(ctx.now.instant, snapshot, blocks),
            None => self.chain = Some(Chain::new(snapshot)),
        }
    }
}

/// Requests from clients.
impl Mirror {
    pub fn on_read(&mut self, ctx: &mut Ctx, link: Link, read: Box<Read>) {
        self.count_read(ctx, link, read.tag, read.delegation.user, 0);
        self.serve(ctx, link, Waker::Read(read));
    }

    fn serve_read(&mut self, ctx: &mut Ctx, link: Link, mut read: Box<Read>) {
        self.catch_up_for(ctx, &mut read);
        match (self.admit(ctx, read.epoch), newest(self.current, &self.held, &self.chain)) {
            (None, _) if !self.current && read.nonce.is_some() => {
                ctx.decline(link, read.tag, Declined::NoQuorum)
            }
            (None, Some(chain)) => self.reads.on_read(ctx, &chain.snapshot, link, read),
            (why, _) => ctx.decline(link, read.tag, why.unwrap_or(Declined::Behind(None))),
        }
    }

    pub fn on_cold_read(&mut self, ctx: &mut Ctx, read: ColdRead) {
        match newest(self.current, &self.held, &self.chain).filter(|_| self.is_readable()) {
            Some(chain) => self.reads.on_cold_read(ctx, &chain.snapshot, read),
            None => read.reader.decline(ctx, Declined::Behind(None)),
        }
    }

    pub fn on_chunk_read(&mut self, ctx: &mut Ctx, link: Link, read: ChunkRead) {
        let bytes = read.span.end.saturating_sub(read.span.start).min(CHUNK_BYTES);
        self.count_read(ctx, link, read.tag, read.delegation.user, bytes);
        self.serve(ctx, link, Waker::Chunk(read));
    }

    fn serve_chunk(&mut self, ctx: &mut Ctx, link: Link, read: ChunkRead) {
        match (self.admit(ctx, Epoch(0)), newest(self.current, &self.held, &self.chain)) {
            (None, Some(chain)) => self.reads.on_chunk_read(ctx, &chain.snapshot, link, read),
            (why, _) => ctx.decline(link, read.tag, why.unwrap_or(Declined::Behind(None))),
        }
    }

    fn count_read(&mut self, ctx: &mut Ctx, link: Link, tag: Tag, user: PublicKey, bytes: u64) {
        self.wake(ctx);
        let is_crowded = self.demand.count_read(ctx.now.instant, &mut ctx.shared.crowd, user, bytes);
        if (is_crowded || ctx.shared.is_ailing) && ctx.topology.shares_reads_of(ctx.ring) {
            ctx.reply(link, tag, Reply::Crowded(ctx.ring));
        }
    }

    /// Why a read cannot be served, if it cannot.
    fn admit(&self, ctx: &Ctx, known: Epoch) -> Option<Declined> {
        if !may_follow(ctx.topology, ctx.ring) && !ctx.topology.has_seat_in(self.epoch_chain.committee()) {
            return Some(Declined::NotHere(self.epoch_chain.page(known).to_vec()));
        }
        (!self.is_readable()).then_some(Declined::Behind(None))
    }

    fn is_readable(&self) -> bool {
        self.current || self.is_stranded && !self.damaged
    }

    pub fn on_countersigned(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        digest: Hash,
        signature: keel_proof::Signature,
    ) {
        self.reads.on_countersigned(ctx, from, digest, signature);
    }

    pub fn on_attested(&mut self, from: ServerId, epoch: Epoch, nonce: Hash, attestation: Attestation) {
        if attestation.server == from && self.epoch_chain.committee().member(from).is_ok() {
            self.reads.rounds.on_attested(epoch, nonce, attestation);
        }
    }
}

/// Events from the other parts of this server.
impl Mirror {
    pub fn on_certified(&mut self, ctx: &mut Ctx, snapshot: Snapshot, blocks: Vec<Arc<Block>>) {
        self.note_hosted(ctx);
        self.current = true;
        self.advance(ctx, snapshot, blocks);
    }

    /// Consensus has a final state, and does not know yet whether that is the newest.
    pub fn on_held(&mut self, snapshot: Snapshot) {
        let header = &snapshot.certificate.header;
        if self.chain.as_ref().is_none_or(|chain| progress(chain.header()) < progress(header)) {
            self.held = Some(Chain::new(snapshot));
        }
    }

    pub fn on_stranded(&mut self, is_stranded: bool) {
        self.is_stranded = is_stranded;
    }

    /// Consensus is too far behind to catch up by blocks, or its state is damaged. Starts a state transfer.
    pub fn on_behind(
        &mut self,
        ctx: &mut Ctx,
        epoch_chain: &EpochChain,
        damaged: bool,
        from_anyone: bool,
        is_needed: bool,
    ) {
        if !ctx.passed(self.crossing_until) {
            return;
        }
        self.learn(epoch_chain);
        self.note_hosted(ctx);
        self.current = false;
        self.copy_as_member(ctx, damaged, from_anyone);
        self.transfer.iter_mut().for_each(|transfer| transfer.is_urgent = is_needed);
    }

    pub fn on_refilled(&mut self, refilled: Refilled) {
        self.transfer.iter_mut().for_each(|transfer| transfer.on_refilled(refilled));
    }

    pub fn on_repairing(&mut self, ctx: &Ctx, repair: Copying) {
        self.repair = Some((repair, ctx.after(REPAIRED_FOR)));
    }

    /// The scrub found a damaged node. That is ignored if we have left the ring since, or are already replacing the
    /// state.
    pub fn on_scrubbed_damage(&mut self, ctx: &mut Ctx) {
        if self.hosted_until.is_some() && self.current && self.transfer.is_none() {
            self.on_damage(ctx);
        }
    }

    /// Our consensus part no longer hosts the catalog, so we start to follow it from the state that we have.
    pub fn on_left(&mut self, epoch_chain: &EpochChain) {
        self.learn(epoch_chain);
        self.hosted_until = None;
    }

    /// Notes that our consensus part hosts the ring, and stops following a parent. That matters for the catalog,
    /// which every primary holds one way or the other.
    fn note_hosted(&mut self, ctx: &Ctx) {
        self.hosted_until = Some(ctx.after(HOSTED_FOR));
        if self.following.take().is_some() {
            self.transfer = None;
        }
    }

    fn copy_as_member(&mut self, ctx: &mut Ctx, damaged: bool, from_anyone: bool) {
        if self.transfer.is_none() || damaged && !self.damaged {
            self.damaged |= damaged;
            let holders =
                if from_anyone { ctx.topology.others() } else { ctx.topology.holders(&self.epoch_chain) };
            let is_usable = self.is_followed && self.held.is_none() && !self.damaged;
            let followed = self.chain.as_ref().filter(|_| is_usable).map(|chain| chain.snapshot.clone());
            let own = self.held.iter().chain(&self.chain).next().filter(|_| self.damaged);
            let transfer = self.copy_from(ctx, holders).with_content(from_anyone).or_else(followed);
            self.transfer = Some(transfer.or_read_again(own.map(|chain| &chain.snapshot)));
        }
    }

    /// A checkpoint is durable. If it completes a state transfer, the copied state is adopted.
    pub fn on_checkpointed(&mut self, ctx: &mut Ctx, ticket: Ticket) {
        if let Some(following) = &mut self.following {
            following.storing.take_if(|storing| *storing <= ticket);
        }
        let Some(snapshot) = self.transfer.as_ref().and_then(|transfer| transfer.stored(ticket)) else {
            return;
        };
        if let Some((versions, bytes)) = self.transfer.as_ref().and_then(|transfer| transfer.whole) {
            let (ring, header) = (ctx.ring, snapshot.certificate.header.clone().into());
            ctx.out.push(Action::Tell(Part::Chunks, Event::CopiedWhole { ring, header, versions, bytes }));
        }
        (self.transfer, self.damaged) = (None, false);
        if let Some(following) = &mut self.following {
            following.parent.on_copied(ctx);
            (following.cut_off_at, following.stored) = (ctx.after(CUT_OFF), snapshot.state.root());
        } else {
            self.crossing_until = ctx.after(CROSSING);
            ctx.out.push(Action::Tell(Part::Consensus, Event::Copied(snapshot.clone())));
        }
        if let Some(dropped) = self.dropped_for(&snapshot) {
            ctx.out.extend(dropped.map(|it| Action::Write(Write::SetAside(it))));
            self.advance(ctx, snapshot, Vec::new());
        }
    }

    /// `None` if we keep our state in spite of this copy. Otherwise, what rule F6 keeps of it. A member's consensus part
    /// sets its own state aside.
    fn dropped_for(&self, snapshot: &Snapshot) -> Option<Option<Box<Dropped>>> {
        let ours = self.chain.as_ref().map(|chain| &chain.snapshot);
        let cut_off = ours.and_then(|ours| Dropped::of(ours, &snapshot.epoch_chain));
        let is_newer = |chain: &Chain| progress(chain.header()) > progress(&snapshot.certificate.header);
        (cut_off.is_some() || !self.chain.as_ref().is_some_and(is_newer)).then(|| {
            let dropped = ours.and_then(|ours| Dropped::beside(ours, snapshot)).or(cut_off);
            dropped.filter(|_| self.is_followed || self.following.is_some())
        })
    }

    /// Has what a complete copy displaces set aside, ahead of the copy's checkpoint.
    ///
    /// ⚠ Never in the poll that completed the copy. Its last nodes cannot be read until that poll's writes have been carried
    /// out, and a state whose terms cannot be read passes for a fork.
    fn prepare_to_store(&mut self, ctx: &mut Ctx) {
        let Some(snapshot) = self.transfer.as_mut().and_then(Transfer::take_ready) else { return };
        ctx.out.extend(self.dropped_for(&snapshot).flatten().map(|it| Action::Write(Write::SetAside(it))));
        match self.following {
            Some(_) => self.store_copy(ctx, snapshot.certificate.header.root, Vec::new()),
            None => ctx.out.push(Action::Tell(Part::Consensus, Event::Replacing(snapshot))),
        }
    }

    pub fn store_copy(&mut self, ctx: &mut Ctx, root: Hash, displaced: Vec<Write>) {
        if let Some(transfer) = &mut self.transfer {
            transfer.store(ctx, root, displaced);
        }
    }

    fn copy_from(&self, ctx: &mut Ctx, sources: Vec<ServerId>) -> Transfer {
        let held = self.chain.as_ref().map(|chain| &chain.snapshot);
        let spares = self.following.as_ref().map(|following| following.parent.runners_up(ctx));
        Transfer::new(ctx, sources, self.epoch_chain.clone(), held, self.damaged)
            .with_spares(spares.unwrap_or_default())
    }
}

/// Messages from other servers.
impl Mirror {
    pub fn on_message(&mut self, ctx: &mut Ctx, from: ServerId, message: ToMirror) {
        if !matches!(
            message,
            ToMirror::Push(_) | ToMirror::FetchChunks(..) | ToMirror::Chunks(..) | ToMirror::Fetched { .. }
        ) {
            self.catch_up(ctx);
        }
        // Rule L14. We still serve them, since they may have nobody better.
        if ctx.shared.is_ailing && matches!(message, ToMirror::Follow { .. } | ToMirror::Compare(_)) {
            ctx.send(from, ToMirror::Farewell);
        }
        match message {
            ToMirror::Follow { held, mend, idle, wish } => {
                if wish.pace == Pace::Prompt {
                    self.wake(ctx);
                }
                if mend || wish.share == Share::Headers && wish.pace == Pace::Prompt {
                    self.lender.expect_fetches(ctx.now.instant);
                }
                self.demand.insist(ctx.now.instant, wish);
                self.feed.on_follow(ctx, from, held, mend, idle, wish);
            }
            ToMirror::Fetch(fetch) => self.lend(ctx, from, fetch, Offer::Unasked),
            ToMirror::Fetched { number, nodes, .. } => self.on_fetched(ctx, from, number, nodes),
            ToMirror::Compared(tip) if self.asked_for_tip.take_if(|asked| *asked == from).is_some() => {
                self.on_parents_tip(ctx, from, tip)
            }
            ToMirror::Hurry(height) => self.feed.on_hurry(from, height),
            ToMirror::Push(push) => self.on_push(ctx, from, push),
            ToMirror::Farewell => {
                self.following.iter_mut().for_each(|following| following.parent.on_farewell(ctx, from))
            }
            ToMirror::Compare(epoch) => {
                // A member that has left the ring still answers, so that followers can learn who replaced it.
                let left = ctx.topology.role == Role::Primary
                    && !ctx.topology.has_seat_in(self.epoch_chain.committee());
                if (self.current || left)
                    && let Some(chain) = &self.chain
                {
                    ctx.send(from, ToMirror::Compared(chain.tip(epoch)));
                }
            }
            ToMirror::Compared(tip) => {
                if self.transfer.is_none()
                    && let Some(following) = &mut self.following
                {
                    let header = following.pushes.received().or(self.chain.as_ref().map(Chain::header));
                    following.parent.on_compared(ctx, from, tip, header);
                }
            }
            ToMirror::FetchChunks(purpose, chunks) => {
                // A member asks its peers directly, so a member's request is not relayed.
                self.reads.contents.on_fetch(ctx, from, purpose, &chunks, !ctx.topology.is_primary(from));
            }
            ToMirror::Chunks(purpose, chunks) => {
                for (chunk, bytes) in chunks {
                    self.reads.contents.on_chunk(ctx, from, purpose, chunk, bytes);
                }
            }
            copying => self.on_copy_message(ctx, from, copying),
        }
    }

    pub fn bid_farewell(&mut self, ctx: &mut Ctx) {
        self.feed.bid_farewell(ctx);
    }

    /// A follower stores its state, or it would come back with an older header than its readers have seen.
    pub fn on_stop(&mut self, ctx: &mut Ctx) {
        self.feed.bid_farewell(ctx);
        if let (Some(following), Some(chain)) = (&mut self.following, &self.chain)
            && !self.damaged
            && self.transfer.is_none()
        {
            following.storing = Some(self.kept.checkpoint(ctx, &chain.snapshot));
        }
    }

    fn on_copy_message(&mut self, ctx: &mut Ctx, from: ServerId, message: ToMirror) {
        match (message, &mut self.transfer) {
            (ToMirror::Pin(epoch), _) => {
                // A ring without a quorum may never make us current, and ours may be its only copy. A state proves
                // itself, and the copier takes the newest that it is offered. A damaged one is offered too: every
                // member's may be, and each may have what another lacks.
                let offered = if self.current || self.is_cache {
                    self.offered()
                } else {
                    let is_needed = ctx.topology.is_primary(from) && ctx.topology.role == Role::Primary;
                    self.held.as_ref().or(self.chain.as_ref()).filter(|_| is_needed)
                };
                if let Some(snapshot) = offered.map(|chain| chain.snapshot.clone()) {
                    self.supply.on_pin(ctx, from, epoch, &Chain::new(snapshot));
                }
            }
            (ToMirror::FetchNodes { root, hashes }, _) => self.supply.on_fetch_nodes(ctx, from, root, hashes),
            (ToMirror::Pinned(tip), Some(transfer)) => transfer.on_pinned(ctx, from, tip),
            (ToMirror::Nodes { root, nodes }, Some(transfer)) => transfer.on_nodes(ctx, from, root, nodes),
            _ => {}
        }
    }

    /// Our disk has lost a node of the state. A follower copies the state again at its parent's next push. A member
    /// starts a transfer at once, since consensus may never touch the lost node, and goes on serving the rest.
    fn on_damage(&mut self, ctx: &mut Ctx) {
        ctx.rare(RareEvent::LostMapNode);
        match &mut self.following {
            Some(following) => {
                following.parent.resync();
                (self.damaged, self.current, self.transfer) = (true, false, None);
            }
            None => self.copy_as_member(ctx, true, false),
        }
    }
}

/// Timers.
impl Mirror {
    /// `budget_opens` is when the budget next allows serving a state transfer.
    pub fn deadline(&self, budget_opens: Instant) -> Option<Instant> {
        let parent = self
            .following
            .as_ref()
            .filter(|it| self.transfer.is_none() && !it.pushes.is_held_up)
            .map(|f| f.parent.deadline());
        let feed = match &self.waking {
            Some(waking) => Some(waking.until),
            None => self.chain.as_ref().filter(|_| self.current).and_then(|chain| self.feed.deadline(chain)),
        };
        let transfer = self.transfer.as_ref().and_then(Transfer::deadline);
        [parent, feed, transfer, self.hosted_until, self.supply.deadline(budget_opens), self.reads.deadline()]
            .into_iter()
            .flatten()
            .chain(self.following.as_ref().and_then(|following| following.pushes.deadline()))
            .chain(self.following.as_ref().and_then(|following| following.fill.as_ref()?.deadline()))
            .chain(self.fetches.deadline())
            .min()
    }

    pub fn poll(&mut self, ctx: &mut Ctx) {
        self.start_or_stop_following(ctx);
        self.choose_duty(ctx);
        self.take_a_push(ctx);
        if self.waking.as_ref().is_some_and(|waking| ctx.passed(waking.until)) {
            self.on_awake(ctx);
        }
        self.prepare_to_store(ctx);
        if let Some(transfer) = &mut self.transfer {
            transfer.poll(ctx);
            if let Some(offence) = transfer.failure() {
                self.transfer = None;
                if let Some(following) = &mut self.following {
                    following.parent.leave(ctx, offence);
                    following.cut_off_at = ctx.after(CUT_OFF);
                }
            }
        }
        let chain = self.chain.as_ref().filter(|_| self.current);
        if let Some(chain) = chain.filter(|_| self.waking.is_none())
            && self.feed.poll(ctx, chain)
        {
            self.lender.on_pushed(ctx.now.instant, &chain.snapshot);
        }
        self.reads.poll(ctx, chain.map(|chain| &chain.snapshot));
        if std::mem::take(&mut self.reads.damaged) {
            self.on_damage(ctx);
        }
        self.poll_following(ctx);
        self.poll_cache(ctx);
        let (topology, parent) =
            (ctx.topology, self.following.as_ref().map(|following| following.parent.server()));
        let withdrawn = self.following.as_ref().and_then(|following| following.parent.withdrawn());
        self.reads.contents.poll(ctx, |purpose| {
            let neighbour = parent.filter(|parent| !topology.is_primary(*parent));
            let mut members = topology.members(self.epoch_chain.committee());
            // A large file gains more from a near member than it loses to its stalls.
            members.sort_by_key(|member| purpose == Purpose::Read && Some(*member) == withdrawn);
            neighbour.into_iter().chain(members).collect()
        });
        self.supply.poll(ctx);
    }

    /// A site's keeper is whichever of its followers takes the ring from a member.
    fn choose_duty(&mut self, ctx: &Ctx) {
        let parent = self.following.as_ref().map(|following| following.parent.server());
        self.is_cache = ctx.is_cache();
        self.is_keeper = self.is_cache
            && parent.is_some_and(|parent| ctx.topology.is_primary(parent))
            && ctx.topology.always_follows(ctx.ring);
        let wish = self.wish(ctx);
        self.feed.is_fed_slowly = parent.is_some() && wish.pace == Pace::Slow;
        self.following.iter_mut().for_each(|following| following.parent.wish_for(ctx.now.instant, wish));
    }

    fn start_or_stop_following(&mut self, ctx: &mut Ctx) {
        let (topology, ring) = (ctx.topology, ctx.ring);
        self.hosted_until.take_if(|until| ctx.passed(*until));
        let wanted = may_follow(topology, ring)
            && self.hosted_until.is_none()
            && (self.demand.lasts(ctx.now.instant) || topology.always_follows(ring))
            && !topology.has_seat_in(self.epoch_chain.committee());
        if wanted && self.following.is_none() && self.transfer.is_none() {
            self.following = Some(Following {
                parent: Parent::new(ctx, &self.epoch_chain),
                pushes: Pushes::default(),
                fill: None,
                cut_off_at: ctx.after(CUT_OFF),
                checkpoint_at: ctx.after(CHECKPOINT_EVERY + ctx.jitter(CHECKPOINT_EVERY)),
                updates: 0,
                storing: None,
                storing_updates: 0,
                stored: Hash::default(),
            });
        } else if !wanted && self.following.take().is_some() {
            (self.current, self.transfer) = (false, None);
            if !self.damaged
                && let Some(chain) = &mut self.chain
            {
                chain.forget_blocks();
                self.kept.checkpoint(ctx, &chain.snapshot);
            }
        }
    }

    fn poll_following(&mut self, ctx: &mut Ctx) {
        if self.transfer.is_some() {
            return;
        }
        let Some(following) = &mut self.following else { return };
        // The lag is then our own, and another parent would only send the same blocks again.
        if !following.pushes.is_held_up {
            let header = following.pushes.received().or(self.chain.as_ref().map(Chain::header));
            following.parent.poll(ctx, &mut self.epoch_chain, header);
        }
        if let Some(height) = self.reads.take_wanted() {
            following.parent.hurry(ctx, height);
        }
        let Some(chain) = self.chain.as_ref().filter(|_| !self.damaged) else { return };
        self.current |= ctx.passed(following.cut_off_at);
        let is_due = ctx.passed(following.checkpoint_at) || following.updates >= CHECKPOINT_UPDATES;
        let has_room = ctx.ring == RingId::CATALOG || !ctx.topology.context.disk.is_exhausted();
        if is_due && has_room && following.storing.is_none() {
            following.storing_updates = std::mem::take(&mut following.updates);
            following.checkpoint_at = ctx.after(CHECKPOINT_EVERY + ctx.jitter(CHECKPOINT_EVERY));
            // The store judges a cached chunk only by a checkpoint that came after it.
            if std::mem::take(&mut self.reads.contents.has_cached) || following.stored != chain.header().root
            {
                following.stored = chain.header().root;
                following.storing = Some(self.kept.checkpoint(ctx, &chain.snapshot));
            }
        }
    }
}

/// The chain that reads are answered from, if the mirror is readable.
fn newest<'a>(is_current: bool, held: &'a Option<Chain>, chain: &'a Option<Chain>) -> Option<&'a Chain> {
    held.as_ref().filter(|_| !is_current).or(chain.as_ref())
}

/// Whether this server may follow the ring from a parent. A primary holds only its own rings, and the catalog.
fn may_follow(topology: &Topology, ring: RingId) -> bool {
    topology.role == Role::Secondary || ring == RingId::CATALOG
}
