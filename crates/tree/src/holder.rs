//! The machine: hands each input to the [`Holding`] of its ring, and keeps what the rings share.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_machine::{Action, Context, Event, Input, Instant, Machine, Now, Part, Peer, Recovered};
use keel_proof::{Lineage, RingId};
use keel_wire::Message;
use keel_wire::admin::Holdings;
use keel_wire::reply::{Declined, Reply};
use keel_wire::tree::{ToHolder, ToTree};

use crate::holding::Holding;
use crate::layout::Layout;
use crate::place::Place;
use crate::prefetch::{Prefetches, reads_large_chunks};
use crate::serve::ChunkRead;
use crate::turn::{Shared, Turn};

/// The tree part of a server, primary or secondary.
pub struct Holder {
    place: Place,
    holdings: BTreeMap<RingId, Holding>,
    layout: Layout,
    shared: Shared,
    prefetches: Prefetches,
    /// The most that the recent blocks of all rings may take together.
    block_bytes: usize,
    /// The most updates, in small saves, that all followed rings together may leave for their next checkpoints.
    unstored_updates: usize,
    /// The ring that last spent from the budget. Those after it are polled first, so that none starves.
    spent_last: RingId,
    /// Whether there are new holdings, whose timers are not yet set.
    unpolled: bool,
    /// A server that is about to stop takes no new children.
    stopping: bool,
}

impl Holder {
    pub fn new(context: Context, recovered: &Recovered, _now: Now) -> Self {
        let mut holder = Self {
            place: Place::new(context),
            holdings: BTreeMap::new(),
            layout: Layout::default(),
            shared: Shared::default(),
            prefetches: Prefetches::default(),
            block_bytes: usize::MAX,
            unstored_updates: usize::MAX,
            spent_last: RingId::CATALOG,
            unpolled: false,
            stopping: false,
        };
        for snapshot in &recovered.snapshots {
            let holding = Holding::new(snapshot.lineage.clone(), Some(snapshot));
            holder.holdings.insert(snapshot.ring(), holding);
        }
        holder.hold_our_share();
        holder
    }

    /// Limits the recent blocks that are kept for children. One that is further behind copies the state.
    pub fn keeping(self, block_bytes: usize) -> Self {
        Self { block_bytes, ..self }
    }

    /// Limits the updates whose nodes are only in memory, by checkpointing sooner.
    pub fn storing_after(self, unstored_updates: usize) -> Self {
        Self { unstored_updates, ..self }
    }

    fn hold_our_share(&mut self) {
        let directory = &self.place.context.directory;
        for &ring in directory.rings.keys().filter(|ring| self.place.always_follows(**ring)) {
            let founded = directory.lineage(ring).expect("the ring is in the directory");
            self.holdings.entry(ring).or_insert_with(|| Holding::new(founded, None));
        }
        self.unpolled = true;
    }

    /// The directory does not say how an offshoot came to be, so it is held from when its lineage is known.
    fn hold(&mut self, lineage: &Lineage) {
        self.holdings.entry(lineage.ring()).or_insert_with(|| Holding::new(lineage.clone(), None));
    }

    fn hold_offshoots(&mut self, now: Now, out: &mut Vec<Action>) {
        for (lineage, first) in Vec::from_iter(self.holdings.values_mut().flat_map(Holding::take_offshoots)) {
            self.hold(&lineage);
            self.unpolled = true;
            if let Some(first) = first
                && let Some((holding, mut turn)) = self.enter(now, lineage.ring(), out)
            {
                holding.inherit(&mut turn, first);
            }
        }
    }

    /// `None` for a ring that we have never heard of.
    fn enter<'a>(
        &'a mut self,
        now: Now,
        ring: RingId,
        out: &'a mut Vec<Action>,
    ) -> Option<(&'a mut Holding, Turn<'a>)> {
        if !self.holdings.contains_key(&ring) {
            self.holdings.insert(ring, Holding::new(self.place.context.directory.lineage(ring)?, None));
        }
        let turn = Turn { now, ring, place: &self.place, shared: &mut self.shared, out };
        Some((self.holdings.get_mut(&ring)?, turn))
    }

    /// Handles a message, once what it needs is in memory.
    fn prefetch_message(&mut self, now: Now, from: Peer, message: ToTree, out: &mut Vec<Action>) {
        let context = &self.place.context;
        let ring = match &message {
            ToTree::Read(read) => Some(&read.ring),
            ToTree::ReadChunk { ring, .. } | ToTree::Holder { ring, .. } => Some(ring),
            ToTree::Attested { .. } | ToTree::Survey(_) => None,
        };
        let may_wait = context.disk.is_cold() || self.prefetches.any_push() || reads_large_chunks(&message);
        let ready = match ring.filter(|_| may_wait).and_then(|ring| self.holdings.get(ring)) {
            Some(holding) => self.prefetches.hold(context, holding, (from, message), out),
            None => Some((from, message)),
        };
        self.resume(now, ready, out);
    }

    /// Handles this message, and the pushes that have become ready.
    fn resume(&mut self, now: Now, mut ready: Option<(Peer, ToTree)>, out: &mut Vec<Action>) {
        while let Some((from, message)) = ready.take().or_else(|| self.prefetches.next_push()) {
            self.on_message(now, from, message, out);
        }
    }

    fn on_message(&mut self, now: Now, from: Peer, message: ToTree, out: &mut Vec<Action>) {
        let (ring, tag) = match &message {
            ToTree::Read(read) => (read.ring, Some(read.tag)),
            ToTree::ReadChunk { ring, tag, .. } => (*ring, Some(*tag)),
            // Followers that have lost a ring ask every primary, and a holding for each would be polled for ever.
            ToTree::Holder { ring, message: ToHolder::Compare(_) } if !self.holdings.contains_key(ring) => {
                return;
            }
            ToTree::Attested { ring, .. } | ToTree::Holder { ring, .. } => (*ring, None),
            ToTree::Survey(tag) => {
                return out.push(Action::Send(from, Message::Reply(*tag, self.report(now))));
            }
        };
        let stopping = self.stopping;
        let Some((holding, mut turn)) = self.enter(now, ring, out) else {
            let unknown = |tag| Message::Reply(tag, Reply::Declined(Declined::NotHere(Vec::new())));
            return out.extend(tag.map(|tag| Action::Send(from, unknown(tag))));
        };
        match (from, message) {
            (Peer::Client(link), ToTree::Read(read)) => holding.on_read(&mut turn, link, read),
            (Peer::Client(link), ToTree::ReadChunk { tag, pass, chunk, span, .. }) => {
                holding.on_chunk_read(&mut turn, link, ChunkRead { tag, pass, chunk, span });
            }
            (Peer::Server(from), ToTree::Attested { epoch, nonce, attestation, .. }) => {
                holding.on_attested(from, epoch, nonce, attestation);
            }
            (Peer::Server(from), ToTree::Holder { message: ToHolder::Follow { .. }, .. }) if stopping => {
                turn.send(from, ToHolder::Farewell);
            }
            (Peer::Server(from), ToTree::Holder { message, .. }) => {
                holding.on_message(&mut turn, from, message)
            }
            _ => {}
        }
    }

    fn report(&self, now: Now) -> Reply {
        let rings = self.holdings.values().filter_map(|holding| holding.report(now.instant)).collect();
        Reply::Holdings(Holdings {
            clock: now.time,
            space: self.place.context.disk.space(),
            rings,
            release: keel_wire::RELEASE.into(),
        })
    }

    fn on_event(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        match event {
            Event::Certified { snapshot, blocks } => {
                self.hold(&snapshot.lineage);
                if let Some((holding, mut turn)) = self.enter(now, snapshot.ring(), out) {
                    holding.on_certified(&mut turn, snapshot, blocks);
                }
            }
            Event::Behind { lineage, damaged } => {
                self.hold(&lineage);
                if let Some((holding, mut turn)) = self.enter(now, lineage.ring(), out) {
                    holding.on_behind(&mut turn, &lineage, damaged);
                }
            }
            Event::Damaged(ring) => {
                if let Some((holding, mut turn)) = self.enter(now, ring, out) {
                    holding.on_scrubbed_damage(&mut turn);
                }
            }
            Event::Left(lineage) => {
                let ring = lineage.committee().ring;
                match self.holdings.get_mut(&ring).filter(|_| ring == RingId::CATALOG) {
                    Some(catalog) => catalog.on_left(&lineage),
                    None => drop(self.holdings.insert(ring, Holding::new(lineage, None))),
                }
            }
            Event::Stop => {
                self.stopping = true;
                self.for_each_holding(now, out, Holding::on_stop);
            }
            _ => {}
        }
    }

    fn for_each_holding(&mut self, now: Now, out: &mut Vec<Action>, act: impl Fn(&mut Holding, &mut Turn)) {
        let first = RingId(self.spent_last.0.saturating_add(1));
        for rings in [first..RingId(u64::MAX), RingId::CATALOG..first] {
            for (&ring, holding) in self.holdings.range_mut(rings) {
                let opened = self.shared.budget.opens();
                act(holding, &mut Turn { now, ring, place: &self.place, shared: &mut self.shared, out });
                if self.shared.budget.opens() != opened {
                    self.spent_last = ring;
                }
            }
        }
    }

    /// The ring that keeps the most gives way.
    fn trim_blocks(&mut self) {
        while self.holdings.values().map(Holding::block_bytes).sum::<usize>() > self.block_bytes
            && let Some(largest) = self.holdings.values_mut().max_by_key(|holding| holding.block_bytes())
        {
            largest.forget_oldest_blocks();
        }
    }

    /// The ring that has changed most goes first.
    fn hasten_a_checkpoint(&mut self) {
        if self.holdings.values().map(Holding::unstored_updates).sum::<usize>() > self.unstored_updates
            && let Some(busiest) = self.holdings.values_mut().max_by_key(|holding| holding.unstored_updates())
        {
            busiest.checkpoint_soon();
        }
    }

    fn follow_layout(&mut self, out: &mut Vec<Action>) {
        let Some(catalog) = self.holdings.get(&RingId::CATALOG).and_then(Holding::served) else { return };
        // On a damaged disk we try again when the state has been copied anew.
        let Ok(Some(directory)) = self.layout.read(catalog, &self.place.context.directory) else { return };
        let directory = Arc::new(directory);
        out.extend(
            [Part::Ring, Part::Depot]
                .map(|part| Action::Tell(part, Event::Directory(Arc::clone(&directory)))),
        );
        // A server that has been removed is about to stop.
        if directory.servers.contains_key(&self.place.context.me) {
            self.place = self.place.with_directory(directory);
            self.hold_our_share();
        }
    }
}

impl Machine for Holder {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        match input {
            Input::Message(from, Message::Tree(message)) => self.prefetch_message(now, from, message, out),
            Input::Event(event) => self.on_event(now, event, out),
            Input::Prefetched(ticket) => {
                let ready = self.prefetches.finish(ticket);
                self.resume(now, ready, out);
            }
            Input::Checkpointed(ticket) => {
                self.for_each_holding(now, out, |holding, turn| holding.on_checkpointed(turn, ticket));
            }
            // Whatever else the client was waiting for times out within seconds.
            Input::Gone(link) => self.prefetches.cancel(Peer::Client(link)),
            Input::Message(..) | Input::Synced(_) | Input::Signed(_) => {}
            Input::Computed(_) => {}
        }
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        self.follow_layout(out);
        self.hasten_a_checkpoint();
        self.for_each_holding(now, out, Holding::poll);
        self.trim_blocks();
        self.unpolled = false;
        self.hold_offshoots(now, out);
    }

    fn deadline(&self) -> Option<Instant> {
        if self.unpolled {
            return Some(Instant::default());
        }
        self.holdings.values().filter_map(|holding| holding.deadline(self.shared.budget.opens())).min()
    }
}
