//! The reads part's [`Machine`]. It routes each input to the [`Mirror`] of its ring, and holds what the rings
//! share.

use std::sync::Arc;

use keel_machine::admission::KnownUser;
use keel_machine::{
    Action, Context, Event, Input, Instant, Link, Machine, Notice, Now, Part, Peer, Recovered, Ticket,
};
use keel_proof::content::ChunkId;
use keel_proof::{Delegation, Directory, EpochChain, Order, Query, RingId, Role, Ruleset, Time};
use keel_wire::Message;
use keel_wire::admin::Holdings;
use keel_wire::chunks::{ToChunks, Transfer};
use keel_wire::consensus::ToConsensus;
use keel_wire::reads::{ToMirror, ToReads};
use keel_wire::reply::{Declined, Reply};

use crate::courier::Courier;
use crate::ctx::{Ctx, Shared};
use crate::kept_orders::KeptOrders;
use crate::layout::{Layout, take_shown};
use crate::mirror::{Checked, Mirror};
use crate::mirrors::Mirrors;
use crate::prefetch::Waiting;
use crate::prefetch_plan::lookups_for;
use crate::reservations::Reservations;
use crate::serve::countersigning::countersign;
use crate::serve::{ChunkRead, is_enrolled, is_guest_of};
use crate::topology::Topology;

/// The reads part of a primary or a secondary.
pub struct ReadServer {
    topology: Topology,
    mirrors: Mirrors,
    layout: Layout,
    reservations: Reservations,
    kept_orders: KeptOrders,
    shared: Shared,
    /// The most memory that the recent blocks of all rings may take together.
    block_bytes: usize,
    /// The most updates, counted in small saves, that all followed rings together may hold before one is
    /// checkpointed early.
    unstored_updates: usize,
    /// The ring that last used the server's budget for serving state transfers, or its room for updates. The
    /// rings after it are polled first, so that no ring starves.
    spent_last: RingId,
    /// Whether the last poll left pages of the catalog's log unread. An idle server would otherwise take minutes over a
    /// long log.
    has_more_news: bool,
    /// A server that is about to stop takes no new followers, and no pushes.
    stopping: bool,
    courier: Courier,
    /// Whether this is a stopping secondary that has yet to say that its states are stored.
    is_storing: bool,
}

impl ReadServer {
    pub fn new(context: Context, recovered: &Recovered, _now: Now) -> Self {
        let uplink = context.uplink.clone();
        let mut read_server = Self {
            topology: Topology::new(context),
            mirrors: Mirrors::default(),
            layout: Layout::default(),
            reservations: Reservations::default(),
            kept_orders: KeptOrders::default(),
            shared: Shared::new(uplink),
            block_bytes: usize::MAX,
            unstored_updates: usize::MAX,
            spent_last: RingId::CATALOG,
            has_more_news: false,
            stopping: false,
            courier: Courier::default(),
            is_storing: false,
        };
        for snapshot in &recovered.snapshots {
            let mirror = Mirror::recovered(
                &read_server.topology.context,
                snapshot,
                recovered.keeping.get(&snapshot.ring()),
            );
            read_server.mirrors.add(snapshot.ring(), || mirror);
        }
        read_server.add_permanent_mirrors();
        read_server
    }

    /// Limits the recent blocks that are kept for children. A child that is further behind needs a state transfer.
    /// Each ring's blocks that wait to be executed may be an eighth as large, as they are encoded.
    pub fn keeping(mut self, block_bytes: usize) -> Self {
        self.shared.push_bytes = Some(block_bytes / 8);
        Self { block_bytes, ..self }
    }

    /// Limits the updates whose nodes are only in memory, by checkpointing sooner, and by waiting for a late checkpoint.
    pub fn storing_after(self, unstored_updates: usize) -> Self {
        Self { unstored_updates, ..self }
    }

    /// Starts with the orders of each earlier [`Notice::Kept`].
    pub fn having_kept(self, orders: Vec<Order>) -> Self {
        Self { kept_orders: KeptOrders::new(orders), ..self }
    }

    /// Makes a mirror for each ring that this server follows even without readers.
    fn add_permanent_mirrors(&mut self) {
        let directory = &self.topology.context.directory;
        for &ring in directory.rings.keys().filter(|ring| self.topology.always_follows(**ring)) {
            let founded = directory.epoch_chain(ring).expect("the ring is in the directory");
            self.mirrors.add(ring, || Mirror::new(founded));
        }
    }

    /// Makes a mirror for this ring, if there is none. The directory lacks a child ring's history, so a child ring
    /// gets its mirror only once its epoch chain is known.
    fn add_mirror(&mut self, epoch_chain: &EpochChain) -> &mut Mirror {
        self.mirrors.add(epoch_chain.ring(), || Mirror::new(epoch_chain.clone()))
    }

    /// Polls one ring's mirror, and makes mirrors for the rings that have split off from it.
    fn poll_mirror(&mut self, now: Now, ring: RingId, out: &mut Vec<Action>) {
        let spent = |shared: &Shared| (shared.budget.opens(), shared.room.updates);
        let (before, mut child_rings) = (spent(&self.shared), Vec::new());
        self.mirrors.poll(ring, |mirror| {
            mirror.poll(&mut Ctx { now, ring, topology: &self.topology, shared: &mut self.shared, out });
            child_rings = mirror.take_child_rings();
            mirror.deadline(self.shared.budget.opens())
        });
        if spent(&self.shared) != before {
            self.spent_last = ring;
        }
        for (epoch_chain, first) in child_rings {
            self.add_mirror(&epoch_chain);
            if let Some(first) = first
                && let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, epoch_chain.ring(), out)
            {
                mirror.inherit(&mut ctx, first);
            }
        }
    }

    /// A ring's mirror, with a context for it. `None` for a ring that we have never heard of.
    fn mirror_and_ctx<'a>(
        &'a mut self,
        now: Now,
        ring: RingId,
        out: &'a mut Vec<Action>,
    ) -> Option<(&'a mut Mirror, Ctx<'a>)> {
        if self.mirrors.get(&ring).is_none() {
            self.add_mirror(&self.topology.context.directory.epoch_chain(ring)?);
        }
        let ctx = Ctx { now, ring, topology: &self.topology, shared: &mut self.shared, out };
        Some((self.mirrors.get_mut(&ring)?, ctx))
    }

    /// Handles a message now, or after prefetching what it needs.
    fn prefetch_message(&mut self, now: Now, from: Peer, message: ToReads, out: &mut Vec<Action>) {
        let context = &self.topology.context;
        let ring = match &message {
            ToReads::ReadChunk { ring, .. } | ToReads::Mirror { ring, .. } => Some(ring),
            ToReads::Read(_)
            | ToReads::Attested { .. }
            | ToReads::GetStatus(_)
            | ToReads::GetSyncInfo { .. }
            | ToReads::Reserve(..)
            | ToReads::Keep(..)
            | ToReads::GetKept(..)
            | ToReads::GetKeptAs(..)
            | ToReads::Carry { .. }
            | ToReads::Carried(..)
            | ToReads::Countersign { .. }
            | ToReads::Countersigned { .. }
            | ToReads::ShowLayout(_) => None,
        };
        let ready = match ring.and_then(|ring| self.mirrors.get(ring)) {
            Some(mirror) => {
                self.shared.prefetches.hold(context, lookups_for(mirror, &message), (from, message), out)
            }
            None => Some((from, message)),
        };
        if let Some((from, message)) = ready {
            self.on_message(now, from, message, out);
        }
    }

    fn on_prefetched(&mut self, now: Now, ticket: Ticket, out: &mut Vec<Action>) {
        match self.shared.prefetches.finish(ticket) {
            Some(Waiting::Message(from, message)) => self.on_message(now, from, *message, out),
            Some(Waiting::Read(read)) => {
                if let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, read.reader.read.ring, out) {
                    mirror.on_cold_read(&mut ctx, *read);
                }
            }
            Some(Waiting::Refill(from, ring, chunk)) => out.push(self.give_back(from, ring, chunk)),
            Some(Waiting::Pushes(ring)) => {
                self.mirrors.get_mut(&ring).into_iter().for_each(Mirror::resume_pushes)
            }
            // The mirror is then polled.
            Some(Waiting::Look(ring, _token)) => _ = self.mirrors.get_mut(&ring),
            Some(Waiting::Fill(ring, number)) => {
                if let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, ring, out) {
                    mirror.on_walked(&mut ctx, number);
                }
            }
            Some(Waiting::Loan(ring, loan)) => {
                if let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, ring, out) {
                    mirror.on_lent(&mut ctx, loan);
                }
            }
            None => {}
        }
    }

    /// Rule M6: our cache may have a chunk's last copy.
    fn give_back(&self, to: Peer, ring: RingId, chunk: ChunkId) -> Action {
        let message = self.topology.context.disk.chunk(&chunk).map_or(Transfer::Lack, Transfer::Here);
        Action::Send(to, Message::Chunks(ToChunks::Member { ring, chunk, message }))
    }

    fn on_message(&mut self, now: Now, from: Peer, message: ToReads, out: &mut Vec<Action>) {
        let introduced = match (from, &message) {
            (Peer::Client(link), ToReads::Read(read)) if matches!(read.query, Query::Right(..)) => {
                Some((link, read.delegation))
            }
            _ => None,
        };
        self.route(now, from, message, out);
        if let Some((link, delegation)) = introduced {
            self.recognise_if_enrolled(link, &delegation, out);
        }
    }

    /// A client introduces its user by reading her right. An enrolled user is no stranger even if she has none, or if
    /// we cannot answer for that ring. This comes after the ring's own word, which also names her sponsor.
    fn recognise_if_enrolled(&self, link: Link, delegation: &Delegation, out: &mut Vec<Action>) {
        let context = &self.topology.context;
        if let Some(catalog) = self.mirrors.get(&RingId::CATALOG).and_then(Mirror::served)
            && context.verifier.delegation(context.directory.cluster, &link.key, delegation).is_ok()
            && is_enrolled(catalog, &delegation.user) == Ok(true)
        {
            out.push(Action::Notice(Notice::Recognised { link, user: KnownUser::alone(delegation.user) }));
        }
    }

    fn kept_orders_since(&self, date: Option<Time>) -> Reply {
        Reply::KeptOrders(self.kept_orders.since(&self.topology.context.directory, date))
    }

    /// Rule Q13 does not hold while the cluster serves clients of level 3.
    fn catalog_is_open(&self) -> bool {
        self.topology.context.directory.oldest_clients() < Ruleset::V4
    }

    /// Rule Q13, for what a server holds outside the catalog. An old copy of that will do, since a recovery must ask.
    fn may_read_catalog(&self, from: Peer, delegation: &Delegation) -> bool {
        if self.catalog_is_open() {
            return true;
        }
        let (context, key) = (&self.topology.context, &delegation.user);
        let Peer::Client(link) = from else { return false };
        let catalog = self.mirrors.get(&RingId::CATALOG).and_then(|it| it.served().or(it.unserved()));
        context.verifier.delegation(context.directory.cluster, &link.key, delegation).is_ok()
            && (context.directory.runs_the_cluster(key)
                || self.kept_orders.appoint(key)
                || catalog.is_some_and(|catalog| is_guest_of(catalog, &context.directory, key) == Ok(false)))
    }

    fn route(&mut self, now: Now, from: Peer, message: ToReads, out: &mut Vec<Action>) {
        let (ring, tag) = match &message {
            // A ring's register is its copy of the catalog's claims.
            ToReads::Read(read)
                if matches!(read.query, Query::Register { .. })
                    && !self.may_read_catalog(from, &read.delegation) =>
            {
                let why =
                    Declined::Invalid(read.epoch, "only those who may read the catalog may ask that".into());
                return out.push(Action::Send(from, Message::Reply(read.tag, Reply::Declined(why))));
            }
            ToReads::Read(read) => (read.ring, Some(read.tag)),
            ToReads::ReadChunk { ring, tag, .. } => (*ring, Some(*tag)),
            // Followers that have lost track of a ring probe every primary, and a recovery may ask every server for
            // a state. Make no mirror for that, since it would be kept for ever.
            ToReads::Mirror {
                ring,
                message: ToMirror::Compare(_) | ToMirror::Pin(_) | ToMirror::Fetch(_),
            } if self.mirrors.get(ring).is_none() => {
                return;
            }
            ToReads::Attested { ring, .. }
            | ToReads::Countersigned { ring, .. }
            | ToReads::Mirror { ring, .. } => (*ring, None),
            ToReads::Countersign { ring, lookup } => {
                if let (Peer::Server(from), Role::Primary) = (from, self.topology.role) {
                    let mut ctx =
                        Ctx { now, ring: *ring, topology: &self.topology, shared: &mut self.shared, out };
                    countersign(&mut ctx, from, lookup);
                }
                return;
            }
            ToReads::GetSyncInfo { ring, epoch, nonce } => {
                let tip = self.mirrors.get(ring).and_then(|mirror| mirror.tip(*epoch));
                let reservation = self.reservations.of(*ring);
                let followed = ToConsensus::Followed { ring: *ring, nonce: *nonce, tip, reservation };
                return out.push(Action::Send(from, Message::Consensus(followed)));
            }
            ToReads::Reserve(tag, proven_order) => {
                if !matches!(proven_order.command(), keel_proof::Command::Publish(_)) {
                    self.reservations.keep(&self.topology.context, proven_order);
                } else if !proven_order.order.has_expired(now.time) {
                    self.on_event(now, Event::Introduced(proven_order.clone()), out);
                }
                return out.push(Action::Send(from, Message::Reply(*tag, self.report(now))));
            }
            ToReads::Keep(tag, order) => {
                self.kept_orders.keep_if_repeated(&self.topology.context, order, out);
                return out.push(Action::Send(from, Message::Reply(*tag, self.report(now))));
            }
            ToReads::GetKept(tag, date) => {
                let date = self.catalog_is_open().then_some(*date);
                return out.push(Action::Send(from, Message::Reply(*tag, self.kept_orders_since(date))));
            }
            ToReads::GetKeptAs(tag, date, delegation) => {
                let date = self.may_read_catalog(from, delegation).then_some(*date);
                return out.push(Action::Send(from, Message::Reply(*tag, self.kept_orders_since(date))));
            }
            ToReads::Carry { reply_to, update } => {
                if let (Peer::Client(link), Some(snapshot)) =
                    (from, self.mirrors.get(&reply_to.ring).and_then(Mirror::served))
                    && self.topology.stands_in_for_member(snapshot.epoch_chain.committee())
                {
                    self.courier.carry(now.instant, snapshot, (link, *reply_to), update.clone(), out);
                }
                return;
            }
            ToReads::Carried(tag, vote) => return self.courier.on_vote(from, *tag, vote.clone(), out),
            ToReads::ShowLayout(proof) => return self.on_shown_layout(from, proof, out),
            ToReads::GetStatus(tag) => {
                return out.push(Action::Send(from, Message::Reply(*tag, self.report(now))));
            }
        };
        let stopping = self.stopping;
        let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, ring, out) else {
            self.look_for(now, ring, out);
            let unknown = |tag| Message::Reply(tag, Reply::Declined(Declined::NotHere(Vec::new())));
            return out.extend(tag.map(|tag| Action::Send(from, unknown(tag))));
        };
        match (from, message) {
            (Peer::Client(link), ToReads::Read(read)) => mirror.on_read(&mut ctx, link, read),
            (Peer::Client(link), ToReads::ReadChunk { tag, delegation, chunk, span, place, .. }) => {
                mirror.on_chunk_read(&mut ctx, link, ChunkRead { tag, delegation, chunk, span, place });
            }
            (Peer::Server(from), ToReads::Countersigned { digest, signature, .. }) => {
                mirror.on_countersigned(&mut ctx, from, digest, signature);
            }
            (Peer::Server(from), ToReads::Attested { epoch, nonce, attestation, .. }) => {
                mirror.on_attested(from, epoch, nonce, attestation);
            }
            (Peer::Server(from), ToReads::Mirror { message: ToMirror::Follow { .. }, .. }) if stopping => {
                ctx.send(from, ToMirror::Farewell);
            }
            (_, ToReads::Mirror { message: ToMirror::Push(_), .. }) if stopping => {}
            (Peer::Server(from), ToReads::Mirror { message, .. }) => {
                mirror.on_message(&mut ctx, from, message)
            }
            _ => {}
        }
    }

    /// A ring that we have not heard of may have split off from one that we do not follow. That one's headers would tell.
    fn look_for(&mut self, now: Now, unknown: RingId, out: &mut Vec<Action>) {
        if self.topology.role == Role::Secondary && self.mirror_and_ctx(now, unknown.founded(), out).is_some()
        {
            let is_related = |mirror: &Mirror| mirror.reached().0.ring().founded() == unknown.founded();
            self.for_each_mirror(now, out, is_related, Mirror::follow_headers);
        }
    }

    fn report(&self, now: Now) -> Reply {
        let rings = self.mirrors.iter().filter_map(|(_, mirror)| mirror.report(now.instant)).collect();
        Reply::Holdings(Holdings {
            clock: now.time,
            space: self.topology.context.disk.space(),
            fullest_disk: self.topology.context.disk.fullest(),
            set_aside: self.topology.context.disk.set_aside(),
            rings,
            primaries: self.topology.context.directory.primaries().map(|server| server.id).collect(),
            release: keel_wire::RELEASE.into(),
            level: self.topology.context.verifier.level(),
            old_clients: Vec::new(),
        })
    }

    fn on_event(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        match event {
            Event::Certified { snapshot, blocks } => {
                self.add_mirror(&snapshot.epoch_chain);
                if let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, snapshot.ring(), out) {
                    mirror.on_certified(&mut ctx, snapshot, blocks);
                }
            }
            Event::Held(snapshot) => self.add_mirror(&snapshot.epoch_chain).on_held(snapshot),
            Event::Stranded(ring, is_stranded) => {
                self.mirrors.get_mut(&ring).into_iter().for_each(|mirror| mirror.on_stranded(is_stranded))
            }
            Event::Behind { epoch_chain, damaged, from_anyone, is_needed } => {
                self.add_mirror(&epoch_chain);
                if let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, epoch_chain.ring(), out) {
                    mirror.on_behind(&mut ctx, &epoch_chain, damaged, from_anyone, is_needed);
                }
            }
            Event::SetAsideFirst(ring, root, displaced) => {
                if let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, ring, out) {
                    mirror.store_copy(&mut ctx, root, displaced);
                }
            }
            Event::Refilled(ring, refilled) => {
                if let Some((mirror, _)) = self.mirror_and_ctx(now, ring, out) {
                    mirror.on_refilled(refilled);
                }
            }
            Event::Repairing(ring, repair) => {
                if let Some((mirror, ctx)) = self.mirror_and_ctx(now, ring, out) {
                    mirror.on_repairing(&ctx, repair);
                }
            }
            Event::Damaged(ring) => {
                if let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, ring, out) {
                    mirror.on_scrubbed_damage(&mut ctx);
                }
            }
            Event::Left(epoch_chain) => {
                let mirror = self.add_mirror(&epoch_chain);
                match epoch_chain.ring() {
                    RingId::CATALOG => mirror.on_left(&epoch_chain),
                    _ => *mirror = Mirror::new(epoch_chain),
                }
            }
            Event::Introduced(proven_order) => {
                let Context { directory: old, verifier, .. } = &self.topology.context;
                let mut new = Directory::clone(old);
                if new.introduce(verifier, &proven_order).is_ok() && new.servers != old.servers {
                    self.adopt(new, out);
                }
            }
            Event::Tick(tick) => self.shared.has_tick = !tick.length(Part::Reads).is_zero(),
            Event::Ailing(is_ailing) => {
                self.shared.is_ailing = is_ailing;
                self.for_each_mirror(now, out, |_| is_ailing, Mirror::bid_farewell);
            }
            Event::Stop => {
                (self.stopping, self.is_storing) = (true, self.topology.role == Role::Secondary);
                self.for_each_mirror(now, out, |_| true, Mirror::on_stop);
            }
            _ => {}
        }
    }

    fn for_each_mirror(
        &mut self,
        now: Now,
        out: &mut Vec<Action>,
        is_concerned: impl Fn(&Mirror) -> bool,
        act: impl Fn(&mut Mirror, &mut Ctx),
    ) {
        let concerned = self.mirrors.iter().filter(|(_, mirror)| is_concerned(mirror));
        for ring in Vec::from_iter(concerned.map(|(ring, _)| ring)) {
            if let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, ring, out) {
                act(mirror, &mut ctx);
            }
        }
    }

    /// Applies changes in the catalog's layout, and tells the other parts of the server.
    fn follow_layout(&mut self, out: &mut Vec<Action>) {
        self.has_more_news = false;
        if let Some(catalog) = self.mirrors.get(&RingId::CATALOG).and_then(Mirror::unserved)
            && let Some(directory) = self.layout.find_servers(catalog, &self.topology.context.directory)
        {
            self.adopt(directory, out);
        }
        let Some(catalog) = self.mirrors.get(&RingId::CATALOG).and_then(Mirror::served) else { return };
        // If a node is missing from the disk, this succeeds once the state has been copied again.
        let amended = self.layout.read(catalog, &self.topology.context.directory);
        out.extend(self.layout.report(catalog).map(Action::Notice));
        self.has_more_news = self.layout.report_revocations(catalog, out);
        let Ok(Some(directory)) = amended else { return };
        self.adopt(directory, out);
    }

    /// Rule R5.
    fn on_shown_layout(&mut self, from: Peer, proof: &keel_proof::LayoutProof, out: &mut Vec<Action>) {
        if let (Peer::Client(link), Some(catalog)) = (from, self.mirrors.get(&RingId::CATALOG))
            && let Some(directory) = take_shown(&self.topology.context, catalog.reached(), link.key, proof)
        {
            self.adopt(directory, out);
        }
    }

    fn adopt(&mut self, directory: Directory, out: &mut Vec<Action>) {
        self.kept_orders.keep_rotations(&directory, out);
        let directory = Arc::new(directory);
        out.extend(
            [Part::Consensus, Part::Chunks]
                .map(|part| Action::Tell(part, Event::Directory(Arc::clone(&directory)))),
        );
        // A server that has been removed is about to stop.
        if directory.servers.contains_key(&self.topology.context.me) {
            self.topology = self.topology.with_directory(directory);
            self.add_permanent_mirrors();
        }
    }
}

impl Machine for ReadServer {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        match input {
            Input::Message(from, Message::Reads(message)) => self.prefetch_message(now, from, message, out),
            Input::Message(
                from,
                Message::Chunks(ToChunks::Member { ring, chunk, message: Transfer::Refill }),
            ) => {
                if !self.shared.prefetches.refill(from, ring, chunk, out) {
                    out.push(self.give_back(from, ring, chunk));
                }
            }
            Input::Event(event) => self.on_event(now, event, out),
            Input::Prefetched(ticket) => self.on_prefetched(now, ticket, out),
            Input::Checkpointed(ticket) => {
                self.for_each_mirror(now, out, Mirror::awaits_a_checkpoint, |mirror, ctx| {
                    mirror.on_checkpointed(ctx, ticket)
                });
            }
            // Anything else that the client was waiting for times out within seconds.
            Input::Gone(link) => self.shared.prefetches.cancel(Peer::Client(link)),
            Input::Message(..) | Input::Synced(_) | Input::Signed(_) => {}
            Input::Computed(output) => {
                if let Some(checked) = output.take::<Checked>()
                    && let Some((mirror, mut ctx)) = self.mirror_and_ctx(now, checked.ring, out)
                {
                    mirror.on_checked(&mut ctx, checked);
                }
            }
        }
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        self.follow_layout(out);
        self.mirrors.hasten_a_checkpoint(self.unstored_updates);
        // The liar may be any ring's parent.
        if std::mem::take(&mut self.shared.has_new_liar) {
            self.for_each_mirror(now, out, |_| true, |_, _| ());
        }
        for ring in self.mirrors.take_due(now.instant, self.spent_last) {
            self.poll_mirror(now, ring, out);
        }
        let room = self.mirrors.room_for_updates(self.unstored_updates);
        let before = std::mem::replace(&mut self.shared.room, room);
        if (room.updates > before.updates || !room.is_growing)
            && std::mem::take(&mut self.shared.is_room_awaited)
        {
            self.for_each_mirror(now, out, |_| true, |_, _| ());
        }
        self.shared.answers.poll(now.instant, out);
        self.mirrors.trim_blocks(self.block_bytes);
        if self.is_storing && self.mirrors.iter().all(|(_, it)| it.is_copying() || !it.awaits_a_checkpoint())
        {
            self.is_storing = false;
            out.push(Action::Notice(Notice::SteppedDown));
        }
    }

    fn deadline(&self) -> Option<Instant> {
        if self.shared.has_new_liar || self.has_more_news {
            return Some(Instant::default());
        }
        self.mirrors.deadline().into_iter().chain(self.shared.answers.deadline()).min()
    }
}
