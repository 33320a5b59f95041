//! One ring, as this server holds it.
//!
//! Its state comes from the server's own ring part if it is a member, and else from a parent. Either way
//! it is *current* only once that source has brought it up to date since the server started. Until then it
//! answers no read, feeds no child and offers no copy.

use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Link, Part, Peer, RareEvent, Snapshot, Ticket};
use keel_proof::content::CHUNK_BYTES;
use keel_proof::content::ChunkId;
use keel_proof::{Attestation, Block, Epoch, Hash, Lineage, RingId, Role, ServerId};
use keel_rules::{ENTRY_WEIGHT, Error, weight};
use keel_wire::Tag;
use keel_wire::admin::HeldRing;
use keel_wire::reply::{Declined, Reply};
use keel_wire::tree::{Purpose, Push, Read, ToHolder};

use crate::chain::{Chain, Pushed, progress};
use crate::copy::{Supply, Transfer};
use crate::follow::{Demand, Feed, Offence, Parent};
use crate::place::Place;
use crate::serve::{ChunkRead, Reads};
use crate::turn::Turn;

/// A follower that hears of nothing newer for this long may be cut off, and serves what it holds.
const CUT_OFF: Duration = Duration::from_secs(3);
/// Between a follower's checkpoints, and up to as long again at random. It bounds the nodes in memory.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(10);
/// This many small saves cut the wait short, since each may leave several kB of new nodes. A heavier update
/// counts as several.
const CHECKPOINT_UPDATES: usize = 20_000;

/// A `Behind` this soon after a `Copied` crossed it on the way. If it is meant, it is repeated.
const CROSSING: Duration = Duration::from_millis(200);

/// A ring part that holds a ring tells of it more often than this.
const ROOTED: Duration = Duration::from_secs(10);

pub struct Holding {
    /// The newest known, which may be ahead of the chain's.
    lineage: Lineage,
    chain: Option<Chain>,
    current: bool,
    /// Whether our disk has lost a node of the chain's state.
    damaged: bool,
    following: Option<Following>,
    transfer: Option<Transfer>,
    crossing_until: Instant,
    /// Set while our ring part holds the ring, as it does before it has a seat when it joins.
    rooted_until: Option<Instant>,
    demand: Demand,
    feed: Feed,
    supply: Supply,
    reads: Reads,
    /// The splits that ended earlier epochs have been told to the holder.
    offshoots_told: Epoch,
    /// The first snapshots of offshoots, until they are told.
    newborn: Vec<Snapshot>,
}

struct Following {
    parent: Parent,
    cut_off_at: Instant,
    checkpoint_at: Instant,
    /// Since the last checkpoint.
    updates: usize,
    /// The next waits for this one, or a slow disk would have a queue of states to keep in memory.
    storing: Option<Ticket>,
    /// The root that we last checkpointed.
    stored: Hash,
}

impl Holding {
    pub fn new(founded: Lineage, recovered: Option<&Snapshot>) -> Self {
        Self {
            lineage: recovered.map_or(founded, |snapshot| snapshot.lineage.clone()),
            chain: recovered.cloned().map(Chain::new),
            current: false,
            damaged: false,
            following: None,
            transfer: None,
            crossing_until: Instant::default(),
            rooted_until: None,
            demand: Demand::default(),
            feed: Feed::default(),
            supply: Supply::default(),
            reads: Reads::new(),
            offshoots_told: Epoch(0),
            newborn: Vec::new(),
        }
    }

    /// The state that readers may be given.
    pub fn served(&self) -> Option<&Snapshot> {
        self.chain.as_ref().filter(|_| self.current).map(|chain| &chain.snapshot)
    }

    /// The state that a push from this peer would build on. `None` unless the peer is our parent.
    pub fn followed_from(&self, peer: Peer) -> Option<&Snapshot> {
        self.following.as_ref().filter(|following| Peer::Server(following.parent.server()) == peer)?;
        self.chain.as_ref().map(|chain| &chain.snapshot)
    }

    /// The few large chunks that are served without the disk.
    pub fn hot_chunks(&self) -> impl Iterator<Item = ChunkId> + '_ {
        self.reads.contents.hot_chunks()
    }

    pub fn is_copying(&self) -> bool {
        self.transfer.is_some()
    }

    /// `None` for a ring that we neither hold nor are trying to.
    pub fn report(&self, now: Instant) -> Option<HeldRing> {
        let served = self.served().map(|it| (it.certificate.head.height, it.certificate.head.time));
        let copy = self.transfer.as_ref().map(|transfer| transfer.progress(now));
        let held = served.is_some() || copy.is_some() || self.following.is_some();
        held.then_some(HeldRing { ring: self.lineage.committee().ring, served, copy })
    }

    pub fn block_bytes(&self) -> usize {
        self.chain.as_ref().map_or(0, Chain::block_bytes)
    }

    /// In small saves: what we have followed since the last checkpoint began.
    pub fn unstored_updates(&self) -> usize {
        self.following.as_ref().map_or(0, |following| following.updates)
    }

    pub fn checkpoint_soon(&mut self) {
        self.following.iter_mut().for_each(|following| following.checkpoint_at = Instant::default());
    }

    pub fn forget_oldest_blocks(&mut self) {
        self.chain.iter_mut().for_each(Chain::forget_oldest_blocks);
    }

    /// The rings that have split off since the last call, with their first state if we executed the split.
    pub fn take_offshoots(&mut self) -> Vec<(Lineage, Option<Snapshot>)> {
        let since = std::mem::replace(&mut self.offshoots_told, self.lineage.committee().epoch);
        let known = self.lineage.offshoots(since).map(|lineage| (lineage, None));
        known.chain(self.newborn.drain(..).map(|first| (first.lineage.clone(), Some(first)))).collect()
    }

    /// Starts from the state at the split, unless we have a state or are copying one.
    pub fn inherit(&mut self, turn: &mut Turn, first: Snapshot) {
        if self.chain.is_none() && self.transfer.is_none() {
            turn.checkpoint(first.clone());
            self.chain = Some(Chain::new(first));
        }
    }

    fn learn(&mut self, lineage: &Lineage) {
        if lineage.committee().epoch > self.lineage.committee().epoch {
            self.lineage = lineage.clone();
        }
    }

    fn advance(&mut self, turn: &mut Turn, snapshot: Snapshot, blocks: Vec<Arc<Block>>) {
        self.learn(&snapshot.lineage);
        self.reads.on_advance();
        match &mut self.chain {
            Some(chain) => chain.advance(turn.now.instant, snapshot, blocks),
            None => self.chain = Some(Chain::new(snapshot)),
        }
    }
}

/// What readers ask.
impl Holding {
    pub fn on_read(&mut self, turn: &mut Turn, link: Link, read: Box<Read>) {
        self.count_read(turn, link, read.tag, 0);
        match (self.admit(turn, read.epoch), &self.chain) {
            (None, Some(chain)) => self.reads.on_read(turn, &chain.snapshot, link, read),
            (why, _) => turn.decline(link, read.tag, why.unwrap_or(Declined::Behind(None))),
        }
    }

    pub fn on_chunk_read(&mut self, turn: &mut Turn, link: Link, read: ChunkRead) {
        self.count_read(turn, link, read.tag, read.span.end.saturating_sub(read.span.start).min(CHUNK_BYTES));
        match (self.admit(turn, Epoch(0)), &self.chain) {
            (None, Some(chain)) => self.reads.on_chunk_read(turn, &chain.snapshot, link, read),
            (why, _) => turn.decline(link, read.tag, why.unwrap_or(Declined::Behind(None))),
        }
    }

    fn count_read(&mut self, turn: &mut Turn, link: Link, tag: Tag, bytes: u64) {
        if self.demand.count_read(turn.now.instant, bytes) && turn.place.shares_reads_of(turn.ring) {
            turn.reply(link, tag, Reply::Crowded(turn.ring));
        }
    }

    /// Why a read cannot be served, if it cannot.
    fn admit(&self, turn: &Turn, known: Epoch) -> Option<Declined> {
        if !may_follow(turn.place, turn.ring) && !turn.place.sits_in(self.lineage.committee()) {
            return Some(Declined::NotHere(self.lineage.since(known).to_vec()));
        }
        (!self.current).then_some(Declined::Behind(None))
    }

    pub fn on_attested(&mut self, from: ServerId, epoch: Epoch, nonce: Hash, attestation: Attestation) {
        if attestation.server == from && self.lineage.committee().member(from).is_ok() {
            self.reads.rounds.on_attested(epoch, nonce, attestation);
        }
    }
}

/// What the rest of this server tells.
impl Holding {
    pub fn on_certified(&mut self, turn: &mut Turn, snapshot: Snapshot, blocks: Vec<Arc<Block>>) {
        self.take_root(turn);
        self.current = true;
        self.advance(turn, snapshot, blocks);
    }

    pub fn on_behind(&mut self, turn: &mut Turn, lineage: &Lineage, damaged: bool) {
        if !turn.passed(self.crossing_until) {
            return;
        }
        self.learn(lineage);
        self.take_root(turn);
        self.current = false;
        self.copy_as_member(turn, damaged);
    }

    /// The scrub may have read a ring that we have since left, or a state that a copy is replacing.
    pub fn on_scrubbed_damage(&mut self, turn: &mut Turn) {
        if self.rooted_until.is_some() && self.current && self.transfer.is_none() {
            self.on_damage(turn);
        }
    }

    /// Our ring part no longer holds the catalog, so we follow it from where that left off.
    pub fn on_left(&mut self, lineage: &Lineage) {
        self.learn(lineage);
        self.rooted_until = None;
    }

    /// A primary follows the catalog only while its own ring part does not hold it.
    fn take_root(&mut self, turn: &Turn) {
        self.rooted_until = Some(turn.after(ROOTED));
        if self.following.take().is_some() {
            self.transfer = None;
        }
    }

    fn copy_as_member(&mut self, turn: &mut Turn, damaged: bool) {
        if self.transfer.is_none() || damaged && !self.damaged {
            self.damaged |= damaged;
            let members = turn.place.members(self.lineage.committee());
            self.transfer = Some(self.copy_from(turn, members).with_content());
        }
    }

    pub fn on_checkpointed(&mut self, turn: &mut Turn, ticket: Ticket) {
        if let Some(following) = &mut self.following {
            following.storing.take_if(|storing| *storing <= ticket);
        }
        let Some(snapshot) = self.transfer.as_ref().and_then(|transfer| transfer.stored(ticket)) else {
            return;
        };
        (self.transfer, self.damaged) = (None, false);
        if let Some(following) = &mut self.following {
            following.parent.on_copied(turn);
            (following.cut_off_at, following.stored) = (turn.after(CUT_OFF), snapshot.state.root());
        } else {
            self.crossing_until = turn.after(CROSSING);
            turn.out.push(Action::Tell(Part::Ring, Event::Copied(snapshot.clone())));
        }
        if self
            .chain
            .as_ref()
            .is_none_or(|chain| progress(chain.head()) <= progress(&snapshot.certificate.head))
        {
            self.advance(turn, snapshot, Vec::new());
        }
    }

    fn copy_from(&self, turn: &mut Turn, sources: Vec<ServerId>) -> Transfer {
        let held = self.chain.as_ref().map(|chain| &chain.snapshot);
        Transfer::new(turn, sources, self.lineage.clone(), held, self.damaged)
    }
}

/// What other servers send.
impl Holding {
    pub fn on_message(&mut self, turn: &mut Turn, from: ServerId, message: ToHolder) {
        match message {
            ToHolder::Follow { held, mend, idle } => {
                self.demand.insist(turn.now.instant);
                self.feed.on_follow(turn, from, held, mend, idle);
            }
            ToHolder::Hurry(height) => self.feed.on_hurry(from, height),
            ToHolder::Push(push) => self.on_push(turn, from, push),
            ToHolder::Farewell => {
                if let Some(following) = self.following.as_mut().filter(|it| it.parent.server() == from) {
                    following.parent.leave(turn, Offence::Slow);
                }
            }
            ToHolder::Compare(epoch) => {
                // A member that has left still shows the way to its successors.
                let left = turn.place.role == Role::Primary && !turn.place.sits_in(self.lineage.committee());
                if let Some(chain) = self.chain.as_ref().filter(|_| self.current || left) {
                    turn.send(from, ToHolder::Compared(chain.tip(epoch)));
                }
            }
            ToHolder::Compared(tip) => {
                if let Some(following) = self.following.as_mut().filter(|_| self.transfer.is_none()) {
                    following.parent.on_compared(turn, from, tip, self.chain.as_ref().map(Chain::head));
                }
            }
            ToHolder::FetchChunks(purpose @ (Purpose::Read | Purpose::Stream), chunks) => {
                // Members ask each other directly, so a request from one goes no further.
                self.reads.contents.on_fetch(turn, from, purpose, &chunks, !turn.place.is_primary(from));
            }
            ToHolder::Chunks(purpose @ (Purpose::Read | Purpose::Stream), chunks) => {
                for (chunk, bytes) in chunks {
                    self.reads.contents.on_chunk(turn, from, purpose, chunk, bytes);
                }
            }
            copying => self.on_copy_message(turn, from, copying),
        }
    }

    pub fn on_stop(&mut self, turn: &mut Turn) {
        self.feed.bid_farewell(turn);
    }

    fn on_copy_message(&mut self, turn: &mut Turn, from: ServerId, message: ToHolder) {
        match (message, &mut self.transfer) {
            (ToHolder::Pin(epoch), _) => {
                if let Some(chain) = self.chain.as_ref().filter(|_| self.current) {
                    self.supply.on_pin(turn, from, epoch, chain);
                }
            }
            (ToHolder::FetchNodes { root, hashes }, _) => {
                self.supply.on_fetch_nodes(turn, from, root, hashes)
            }
            (ToHolder::FetchChunks(_, chunks), _) => self.supply.on_fetch_chunks(turn, from, &chunks),
            (ToHolder::Pinned(tip), Some(transfer)) => transfer.on_pinned(turn, from, tip),
            (ToHolder::Nodes { root, nodes }, Some(transfer)) => transfer.on_nodes(turn, from, root, nodes),
            (ToHolder::Chunks(_, chunks), Some(transfer)) => {
                chunks.into_iter().for_each(|(chunk, bytes)| transfer.on_chunk(turn, from, chunk, bytes));
            }
            _ => {}
        }
    }

    fn on_push(&mut self, turn: &mut Turn, from: ServerId, push: Push) {
        let Some(following) = &mut self.following else { return };
        if from != following.parent.server() || self.transfer.is_some() {
            return;
        }
        let more = push.more;
        let chain = self.chain.as_ref().filter(|_| !self.damaged);
        match chain.map(|chain| chain.check(&turn.place.context, push)) {
            Some(Ok(Pushed::Stale)) => {}
            Some(Ok(Pushed::Level)) => self.current |= !more,
            Some(Ok(Pushed::Advance(snapshot, blocks, offshoots))) => {
                self.newborn.extend(offshoots);
                let entries = blocks.iter().flat_map(|block| &block.batch.entries);
                following.updates += entries.map(|entry| weight(entry) / ENTRY_WEIGHT).sum::<usize>();
                following.parent.on_blocks(turn, &blocks);
                following.cut_off_at = turn.after(CUT_OFF);
                self.current |= !more;
                self.advance(turn, snapshot, blocks);
            }
            Some(Ok(Pushed::Gap)) => following.parent.on_gap(turn),
            Some(Ok(Pushed::OutOfReach)) if !following.parent.may_copy(turn, chain.map(Chain::head)) => {
                following.parent.refuse_copy(turn)
            }
            Some(Ok(Pushed::OutOfReach)) | None => self.transfer = Some(self.copy_from(turn, vec![from])),
            Some(Err(Error::Invalid(why))) => {
                turn.blame(from, why);
                following.parent.leave(turn, Offence::Lied);
            }
            Some(Err(Error::Missing(_))) => self.on_damage(turn),
        }
    }

    /// A follower copies the state again at its parent's next push. A member starts at once, since its ring
    /// part may never touch the lost node, and goes on serving the rest.
    fn on_damage(&mut self, turn: &mut Turn) {
        turn.rare(RareEvent::LostMapNode);
        match &mut self.following {
            Some(following) => {
                following.parent.mend();
                (self.damaged, self.current, self.transfer) = (true, false, None);
            }
            None => self.copy_as_member(turn, true),
        }
    }
}

/// Timers.
impl Holding {
    /// `budget_opens` is when copiers may next be served.
    pub fn deadline(&self, budget_opens: Instant) -> Option<Instant> {
        let parent = self.following.as_ref().filter(|_| self.transfer.is_none()).map(|f| f.parent.deadline());
        let feed = self.chain.as_ref().filter(|_| self.current).and_then(|chain| self.feed.deadline(chain));
        let transfer = self.transfer.as_ref().and_then(Transfer::deadline);
        [parent, feed, transfer, self.rooted_until, self.supply.deadline(budget_opens), self.reads.deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        self.start_or_stop_following(turn);
        if let Some(transfer) = &mut self.transfer {
            transfer.poll(turn);
            if let Some(offence) = transfer.failure() {
                self.transfer = None;
                if let Some(following) = &mut self.following {
                    following.parent.leave(turn, offence);
                    following.cut_off_at = turn.after(CUT_OFF);
                }
            }
        }
        let chain = self.chain.as_ref().filter(|_| self.current);
        if let Some(chain) = chain {
            self.feed.poll(turn, chain);
        }
        self.reads.poll(turn, chain.map(|chain| &chain.snapshot));
        if std::mem::take(&mut self.reads.damaged) {
            self.on_damage(turn);
        }
        self.poll_following(turn);
        let (place, parent) =
            (turn.place, self.following.as_ref().map(|following| following.parent.server()));
        self.reads.contents.poll(turn, || {
            let neighbour = parent.filter(|parent| !place.is_primary(*parent));
            neighbour.into_iter().chain(place.members(self.lineage.committee())).collect()
        });
        self.supply.poll(turn);
    }

    fn start_or_stop_following(&mut self, turn: &mut Turn) {
        let (place, ring) = (turn.place, turn.ring);
        self.rooted_until.take_if(|until| turn.passed(*until));
        let wanted = may_follow(place, ring)
            && self.rooted_until.is_none()
            && (self.demand.lasts(turn.now.instant) || place.always_follows(ring))
            && !place.sits_in(self.lineage.committee());
        if wanted && self.following.is_none() && self.transfer.is_none() {
            self.following = Some(Following {
                parent: Parent::new(turn, &self.lineage),
                cut_off_at: turn.after(CUT_OFF),
                checkpoint_at: turn.after(CHECKPOINT_EVERY + turn.jitter(CHECKPOINT_EVERY)),
                updates: 0,
                storing: None,
                stored: self.chain.as_ref().map_or(Hash::default(), |chain| chain.head().root),
            });
        } else if !wanted && self.following.take().is_some() {
            (self.current, self.transfer) = (false, None);
            if let Some(chain) = self.chain.as_mut().filter(|_| !self.damaged) {
                chain.forget_blocks();
                turn.checkpoint(chain.snapshot.clone());
            }
        }
    }

    fn poll_following(&mut self, turn: &mut Turn) {
        let Some(following) = self.following.as_mut().filter(|_| self.transfer.is_none()) else { return };
        following.parent.poll(turn, &mut self.lineage, self.chain.as_ref().map(Chain::head));
        if let Some(height) = self.reads.wanted.take() {
            following.parent.hurry(turn, height);
        }
        let Some(chain) = self.chain.as_ref().filter(|_| !self.damaged) else { return };
        self.current |= turn.passed(following.cut_off_at);
        let is_due = turn.passed(following.checkpoint_at) || following.updates >= CHECKPOINT_UPDATES;
        if is_due && following.storing.is_none() {
            following.updates = 0;
            following.checkpoint_at = turn.after(CHECKPOINT_EVERY + turn.jitter(CHECKPOINT_EVERY));
            if std::mem::replace(&mut following.stored, chain.head().root) != chain.head().root {
                following.storing = Some(turn.checkpoint(chain.snapshot.clone()));
            }
        }
    }
}

/// A primary holds only the rings that it sits in, and the catalog.
fn may_follow(place: &Place, ring: RingId) -> bool {
    place.role == Role::Secondary || ring == RingId::CATALOG
}
