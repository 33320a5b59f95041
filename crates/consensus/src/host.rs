//! The [`Machine`] of the consensus part. It routes each input to one ring's replica, and runs what the rings
//! share: timers, heartbeats, checkpoints and the signer.
//!
//! A poll is the server's *tick*. Inputs only queue their work. The poll then checks all the rings' votes as one batch,
//! executes and proposes their blocks, and starts one sync, which one signature follows.

use std::time::Duration;

use keel_machine::{
    Action, Context, Event, Input, Instant, Machine, Notice, Now, Part, Payer, Peer, RareEvent, Recovered,
    Write,
};
use keel_proof::{Attestation, BatchSignature, Claim, Epoch, Hash, Receipt, RingId};
use keel_proof::{Command, Directory, Invalid, ProvenOrder};
use keel_wire::Message;
use keel_wire::admin::{Doubt, Instruction};
use keel_wire::chunks::ToChunks;
use keel_wire::consensus::{ReplyTo, ToConsensus, ToMember};
use keel_wire::reads::ToReads;
use keel_wire::reply::{Declined, Reply};

use crate::ctx::{Ctx, Prefetching, Shared};
use crate::replica::{Opens, Output, Replica, check_order};
use crate::replicas::{Replicas, Source};
use crate::signer::batch_signer::{Audience, BatchSigner, PendingSignature};
use crate::signer::keyring::{Keyring, Seeds};
use crate::steady_clock::SteadyClock;
use crate::timers::Timers;
use crate::wal::checkpoint::Checkpoints;
use crate::wal::record::Log;
use crate::wal::unreplayed::{REPLAY_SPACING, Unreplayed};
use crate::{heartbeat, report};

/// How long a stopping server stays up after it has stepped down, so that the requests which reached it can be
/// forwarded and answered.
const LINGER: Duration = Duration::from_millis(700);

/// How long after a start one ring that has not had enough answers keeps us from voting in the others (rule R2). That ring
/// may have lost its quorum, and must not stop them for long.
pub const LOG_CHECK: Duration = Duration::from_secs(10);

const NOT_HERE: Reply = Reply::Declined(Declined::NotHere(Vec::new()));

pub struct Consensus {
    shared: Shared,
    replicas: Replicas,
    checkpoints: Checkpoints,
    /// See [`Self::keeping_final`].
    final_bytes: usize,
    clock: SteadyClock,
    /// When [`LOG_CHECK`] ends.
    checked_by: Instant,
    next_replay: Instant,
    timers: Timers,
    /// Whether the voting key was made at this start, because the vote log had none.
    key_is_new: bool,
    /// Set once the server has been asked to stop: when it may do so. The time is put off while some ring still
    /// needs the server.
    stop_at: Option<Instant>,
    /// Whether [`Self::start`] has run.
    started: bool,
    /// The pins that recovery made. They are sent with the first actions.
    pins: Vec<Action>,
    /// The members that fail storage challenges, as the chunks part last reported. They go into status reports.
    doubts: Vec<Doubt>,
}

impl Consensus {
    pub fn new(context: Context, recovered: &Recovered, now: Now) -> Self {
        let Log { keys, fences, replicas: logs } = Log::read(&recovered.records);
        let key_is_new = keys.is_none();
        let batch_signer =
            BatchSigner::new(Keyring::new(keys.unwrap_or_else(|| Seeds::fresh(context.entropy))));
        let mut checkpoints = Checkpoints::new(now.instant, Hash::of("keel/phase", &context.entropy).0[0]);
        let mut shared = Shared::new(context, batch_signer, fences, recovered.provenance);
        // Recovery only repeats what was done before the restart, so its actions are dropped. The exception is
        // what a restart loses: pins, unfinished copies of dropped saves, and the latest final blocks.
        let mut pins = Vec::new();
        checkpoints.unreplayed = Unreplayed::of(&logs);
        let replicas = Replicas::recover(
            &mut shared.ctx(now, &mut pins),
            &recovered.snapshots,
            logs,
            &mut checkpoints.child_states,
        );
        pins.retain(|action| {
            matches!(action, Action::Write(Write::Pin(..) | Write::SetAside(_) | Write::Run(..)))
        });
        checkpoints.unreplayed.drop_replaced(&replicas);
        pins.extend(checkpoints.unreplayed.pins());
        let ctx = &shared.ctx(now, &mut pins);
        let unchecked = replicas.iter().filter(|replica| replica.may_have_lost_votes(ctx));
        shared.unchecked = unchecked.map(Replica::ring).collect();
        Self {
            shared,
            checked_by: now.instant + LOG_CHECK,
            next_replay: now.instant + REPLAY_SPACING,
            replicas,
            checkpoints,
            final_bytes: crate::blocks::block_tree::ALL_RECENT_WEIGHT,
            clock: SteadyClock::new(now),
            timers: Timers::new(now.instant),
            key_is_new,
            stop_at: None,
            started: false,
            pins,
            doubts: Vec::new(),
        }
    }

    /// Whether the log has a certified block of this ring that could not be replayed.
    pub fn is_short_of_its_log(&self, ring: RingId) -> bool {
        self.checkpoints.unreplayed.has_certified(ring)
    }

    /// The states in which we may have confirmed saves, each with whether it is final. Each ring's highest is first.
    pub fn voted_states(&self) -> impl Iterator<Item = (keel_machine::Branch<'_>, bool)> {
        self.replicas.iter().flat_map(|replica| {
            replica.voted_states().into_iter().map(|branch| (branch, replica.is_final(branch.header)))
        })
    }

    /// Blocks of this weight or more are executed on worker threads. The default is [`crate::OFFLOAD_WEIGHT`].
    pub fn offloading_from(mut self, weight: usize) -> Self {
        self.shared.offload_weight = weight;
        self
    }

    /// Each ring's waiting requests may take this many bytes, up to the default.
    pub fn keeping_requests(mut self, bytes: usize) -> Self {
        self.shared.pool_bytes = Some(bytes.min(crate::pool::POOL_BYTES));
        self
    }

    /// Each ring's orphans may take this many bytes. The default is [`crate::ORPHAN_BYTES`].
    pub fn keeping_orphans(mut self, bytes: usize) -> Self {
        self.shared.orphan_bytes = bytes;
        self.replicas.iter_mut().for_each(|replica| replica.set_room_for_orphans(bytes));
        self
    }

    /// The final blocks that all rings keep for members that are behind may take this many bytes.
    pub fn keeping_final(self, final_bytes: usize) -> Self {
        Self { final_bytes, ..self }
    }

    /// Final blocks stay on the disk for this long. The default is [`crate::BLOCKS_KEPT_FOR`].
    pub fn keeping_blocks_for(mut self, time: Duration) -> Self {
        self.checkpoints.blocks_kept_for = time;
        self
    }

    /// Takes a checkpoint after this many updates at the latest.
    pub fn storing_after(mut self, updates: u64) -> Self {
        self.checkpoints.limit_updates(updates);
        self
    }

    /// This many updates may wait for a late checkpoint. The default is [`crate::UNSTORED_UPDATES`].
    pub fn keeping_unstored(mut self, updates: u64) -> Self {
        self.checkpoints.most_unstored = updates;
        self
    }

    /// Handles a message, after prefetching the map nodes that it needs if the disk is cold.
    fn prefetch_message(&mut self, now: Now, from: Peer, message: ToConsensus, out: &mut Vec<Action>) {
        let ctx = &mut self.shared.ctx(now, out);
        let lookups = match &message {
            ToConsensus::Submit { reply_to: ReplyTo { ring, .. }, .. } | ToConsensus::Member { ring, .. }
                if ctx.context.disk.is_cold() =>
            {
                self.replicas.get_mut(*ring).map_or(Vec::new(), |replica| replica.lookups_for(ctx, &message))
            }
            _ => Vec::new(),
        };
        if lookups.is_empty() {
            return self.on_message(now, from, message, out);
        }
        let bytes = borsh::object_length(&message).unwrap_or(0);
        let refused = ctx.prefetcher.start(
            Prefetching::Message(from, message.into(), now.instant),
            bytes,
            lookups,
            ctx.out,
        );
        self.resume(now, refused, out);
    }

    /// Goes on with work that was set aside for a prefetch.
    fn resume(&mut self, now: Now, work: Option<Prefetching>, out: &mut Vec<Action>) {
        match work {
            Some(Prefetching::Message(from, message, came)) => {
                // One request's lookup shows how slow our disk is. A fetch is as large as its sender likes.
                if !matches!(
                    *message,
                    ToConsensus::Member { message: ToMember::Fetch { .. } | ToMember::FetchRange { .. }, .. }
                ) {
                    self.shared.delay.lag(now.instant, now.instant.since(came));
                }
                self.on_message(now, from, *message, out)
            }
            Some(Prefetching::Orphan(ring, hash)) => {
                self.replicas.visit(ring, |replica| replica.on_orphan_prefetched(hash))
            }
            Some(Prefetching::Range { ring, to, answer }) => {
                let ctx = &mut self.shared.ctx(now, out);
                self.replicas.visit(ring, |replica| replica.on_range_read(ctx, to, answer.get().cloned()));
            }
            Some(Prefetching::Upkeep) | None => {}
        }
    }

    fn on_message(&mut self, now: Now, from: Peer, message: ToConsensus, out: &mut Vec<Action>) {
        let ctx = &mut self.shared.ctx(now, out);
        match (from, message) {
            (Peer::Client(link), ToConsensus::Submit { reply_to, update, intent, patience_ms, .. }) => {
                match self.replicas.get_mut(reply_to.ring) {
                    Some(replica) => replica.on_submit(ctx, link, reply_to, update, intent, patience_ms),
                    None => ctx.reply(link, reply_to.tag, NOT_HERE),
                }
            }
            (Peer::Client(link), ToConsensus::Offer { reply_to, request, author, project, patience_ms }) => {
                match self.replicas.get_mut(reply_to.ring) {
                    Some(replica) => {
                        replica.on_offer(ctx, link, reply_to, request, (project, author), patience_ms)
                    }
                    None => ctx.reply(link, reply_to.tag, NOT_HERE),
                }
            }
            (Peer::Client(link), ToConsensus::Await { reply_to, request, early }) => {
                match self.replicas.get_mut(reply_to.ring) {
                    Some(replica) => replica.on_await(ctx, link, reply_to, request, early),
                    None => ctx.reply(link, reply_to.tag, NOT_HERE),
                }
            }
            (Peer::Client(link), ToConsensus::GetStatus(tag)) => {
                // A survey takes only a new certificate as proof that a ring is saving.
                self.replicas
                    .iter_mut()
                    .for_each(|replica| replica.on_watched(ctx, keel_machine::IDLE_BLOCK_INTERVAL));
                ctx.reply(link, tag, report::page(ctx, &self.replicas, None, &self.doubts))
            }
            (Peer::Client(link), ToConsensus::GetMoreStatus(tag, cursor)) => {
                ctx.reply(link, tag, report::page(ctx, &self.replicas, Some(cursor), &self.doubts))
            }
            (Peer::Client(link), ToConsensus::GetLayout { tag, known, nth }) => {
                ctx.reply(link, tag, report::layout(&ctx.context.directory, known, nth))
            }
            (Peer::Client(_), ToConsensus::Seen(certificate)) => {
                self.replicas.visit(certificate.header.ring, |replica| replica.on_seen(ctx, certificate));
            }
            (Peer::Client(link), ToConsensus::AdminOrder(tag, instruction)) => {
                let reply = apply_order(ctx, &mut self.replicas, *instruction, &self.doubts);
                ctx.reply(link, tag, reply);
            }
            (Peer::Server(courier), ToConsensus::Carried { reply_to, request, update }) => {
                self.replicas.visit(reply_to.ring, |replica| {
                    replica.on_carried(ctx, courier, reply_to, request, update)
                });
            }
            (Peer::Server(_), ToConsensus::Attest { ring, nonce }) => {
                self.replicas.visit(ring, |replica| replica.attest(ctx, from, nonce));
            }
            (Peer::Server(server), ToConsensus::Member { ring, epoch, message }) => {
                if let ToMember::SyncInfo(sync_info) = &message {
                    self.replicas.open_child_ring(
                        ctx,
                        Source::Primary(server),
                        ring,
                        &sync_info.epoch_changes,
                    );
                }
                let has_blocks = matches!(
                    message,
                    ToMember::Propose { .. } | ToMember::Fetched { .. } | ToMember::Range { .. }
                );
                self.replicas.visit(ring, |replica| replica.on_member(ctx, server, epoch, message));
                if has_blocks {
                    self.replicas.trim_orphans();
                }
            }
            (Peer::Server(server), ToConsensus::Followed { ring, nonce, tip, reservation }) => {
                self.replicas
                    .visit(ring, |replica| replica.on_followed(ctx, server, nonce, tip, reservation));
            }
            (Peer::Server(server), ToConsensus::Heartbeat(rings, pulse)) => {
                heartbeat::hear(ctx, &mut self.replicas, server, rings);
                self.shared.on_pulse(now.instant, server, pulse);
            }
            // Admission refuses every other pair.
            _ => {}
        }
    }

    fn on_event(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        if let Event::Directory(directory) = &event {
            self.shared.context.directory = directory.clone();
        }
        let ctx = &mut self.shared.ctx(now, out);
        match event {
            Event::Directory(_) => {
                self.replicas.open_founded(ctx);
                self.replicas.iter_mut().for_each(|replica| replica.on_directory(ctx));
            }
            Event::Replacing(snapshot) => {
                let (ring, mut dropped) = (snapshot.ring(), Vec::new());
                self.replicas.visit(ring, |replica| dropped = replica.displaced_by_copy(ctx, &snapshot));
                let answer = Event::SetAsideFirst(ring, snapshot.certificate.header.root, dropped);
                ctx.out.push(Action::Tell(keel_machine::Part::Reads, answer));
            }
            Event::Copied(snapshot) => {
                self.replicas.visit(snapshot.ring(), |replica| replica.on_copied(ctx, &snapshot));
            }
            Event::Stored { to, tag, ring, project, content, expires } => {
                let claim = Claim::Receipt { project, content, expires };
                self.replicas.visit(ring, |replica| replica.sign_for_peer(ctx, claim, to, tag));
            }
            Event::Counted(ring, counted) => {
                self.replicas.visit(ring, |replica| replica.on_counted(counted));
            }
            Event::Doubts(doubts) => self.doubts = doubts,
            Event::Tick(tick) => self.shared.tick = tick,
            Event::Stamps(lateness) => ctx.rate.on_stamps(now.instant, lateness),
            Event::Hurry => {
                self.replicas.count_votes(ctx);
                self.start_child_rings(now, out);
                self.replicas.propose(&mut self.shared.ctx(now, out));
            }
            Event::Closed(server) => {
                ctx.vitals.on_closed(now.instant, server);
                self.replicas.iter_mut().for_each(|replica| replica.on_closed(now.instant, server));
            }
            Event::Stop => {
                self.replicas.iter_mut().for_each(Replica::step_down);
                self.stop_at = Some(now.instant + LINGER);
            }
            _ => {}
        }
    }

    /// Delivers a statement that has been signed: a vote or VIEW-CHANGE to its replica, and a receipt or
    /// attestation to the peer that asked.
    fn on_signed(
        &mut self,
        now: Now,
        pending_signature: PendingSignature,
        batch_signature: BatchSignature,
        out: &mut Vec<Action>,
    ) {
        let ctx = &mut self.shared.ctx(now, out);
        let (server, ring, epoch) =
            (ctx.context.me, pending_signature.statement.ring, pending_signature.statement.epoch);
        match (pending_signature.audience, pending_signature.statement.claim) {
            (Audience::Members, claim) => {
                self.replicas.visit(ring, |replica| replica.on_signed(ctx, epoch, claim, batch_signature));
            }
            (Audience::ReplyTo(to, _), Claim::Fresh { nonce, position }) => {
                let attestation = Attestation { server, position, batch_signature };
                ctx.out.push(Action::Send(
                    to,
                    Message::Reads(ToReads::Attested { ring, epoch, nonce, attestation }),
                ));
            }
            (Audience::ReplyTo(to, tag), Claim::Receipt { expires, .. }) => {
                let receipt = Receipt { server, epoch, expires, batch_signature };
                let message = match to {
                    Peer::Client(_) => Message::Reply(tag, Reply::Receipt(receipt)),
                    Peer::Server(_) => Message::Chunks(ToChunks::Receipt(tag, receipt)),
                };
                ctx.out.push(Action::Send(to, message));
            }
            (Audience::ReplyTo(..), claim) => unreachable!("{claim:?} is for the members"),
        }
    }

    /// Casts the commit votes that are now synced and were signed ahead of time (rule D2).
    fn cast_presigned_commits(&mut self, now: Now, out: &mut Vec<Action>) {
        for (pending_signature, batch_signature) in self.shared.batch_signer.release() {
            self.on_signed(now, pending_signature, batch_signature, out);
        }
    }

    /// Runs the periodic work of every ring. Returns whether heartbeats are due too.
    fn run_timers(&mut self, now: Now, out: &mut Vec<Action>) -> bool {
        let Shared { context, batch_signer, delay, .. } = &mut self.shared;
        let sync_due = batch_signer.unsynced_since().map(|since| since + context.sync_time * 2);
        let lag = now.instant.since(sync_due.unwrap_or(now.instant).min(self.timers.due()));
        delay.lag(now.instant, lag);
        delay.disk_lag(now.instant, self.timers.due().since(sync_due.unwrap_or(now.instant)));
        let ctx = &mut self.shared.ctx(now, out);
        if self.checked_by <= now.instant {
            ctx.unchecked.clear();
        }
        if self.next_replay <= now.instant {
            self.next_replay = now.instant + REPLAY_SPACING;
            self.checkpoints.unreplayed.try_again(ctx, &mut self.replicas);
        }
        for replica in self.replicas.iter_mut() {
            replica.tick(ctx);
        }
        ctx.rate.adjust(now.instant, ctx.out);
        self.replicas.pass_on_child_starts(ctx, &mut self.checkpoints.child_states);
        self.replicas.set_displaced_aside(ctx);
        self.checkpoints.tick(ctx, &self.replicas);
        self.replicas.trim_recent_blocks(self.final_bytes);
        *ctx.unvouched = self.replicas.unvouched_by_leader();
        if self.replicas.have_retired(ctx) {
            // Erase the keys. If they were stolen later, they could make an old epoch pass for the current one.
            ctx.rare(RingId::CATALOG, RareEvent::ErasedKeyOnRetiring);
            ctx.change_keys(Keyring::replace_all);
        }
        if ctx.batch_signer.keys.drop_unused() {
            ctx.erase_old_keys();
        }
        if self.stop_at.is_some() && self.replicas.iter().any(|replica| replica.is_needed(ctx)) {
            self.stop_at = Some(now.instant + LINGER);
        } else if self.stop_at.take_if(|at| *at <= now.instant).is_some() {
            ctx.out.push(Action::Notice(Notice::SteppedDown));
        }
        let is_beat = self.timers.run(now);
        if is_beat {
            heartbeat::note_stall(ctx, &self.replicas, self.timers.take_stall());
        } else {
            heartbeat::pulse(ctx);
        }
        is_beat
    }

    fn start_child_rings(&mut self, now: Now, out: &mut Vec<Action>) {
        let ctx = &mut self.shared.ctx(now, out);
        self.replicas.pass_on_child_starts(ctx, &mut self.checkpoints.child_states);
        self.checkpoints.store_child_states(ctx);
    }

    /// Rule H6: the time to go by, given the clocks' own reading.
    fn read_clock(&mut self, reading: Now, out: &mut Vec<Action>) -> Now {
        let was_in_doubt = self.clock.is_in_doubt();
        self.clock.review(self.replicas.iter().map(Replica::certified_time));
        let now = self.clock.read(reading);
        self.timers.on_call(now.instant);
        if self.clock.is_in_doubt() && !was_in_doubt {
            self.shared.ctx(now, out).rare(RingId::CATALOG, RareEvent::ClockJumped);
        }
        now
    }

    /// Takes the first actions after a start. Later calls do nothing.
    fn start(&mut self, now: Now, out: &mut Vec<Action>) {
        out.append(&mut self.pins);
        if std::mem::replace(&mut self.started, true) {
            return;
        }
        let ctx = &mut self.shared.ctx(now, out);
        // Rule R2. Without a vote state the keys are new, or the folder was founded anew in the same place.
        if ctx.provenance.is_short && !ctx.unchecked.is_empty() {
            ctx.rare(RingId::CATALOG, RareEvent::FoundDiskRolledBack);
            ctx.change_keys(Keyring::replace_all);
        }
        // The last run may have ended before it had finished erasing a key.
        ctx.erase_old_keys();
        if self.key_is_new {
            ctx.batch_signer.sync_key();
            ctx.rare(RingId::CATALOG, RareEvent::StartedWithoutVoteLog);
        }
        for replica in self.replicas.iter() {
            replica.log_and_pin(ctx);
            replica.publish(ctx, Vec::new());
        }
    }
}

impl Machine for Consensus {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        let now = self.read_clock(now, out);
        self.start(now, out);
        match input {
            Input::Message(from, Message::Consensus(message)) => {
                if let Peer::Server(server) = from {
                    self.shared.vitals.on_message(now.instant, server);
                }
                self.prefetch_message(now, from, message, out)
            }
            Input::Message(..) => {}
            Input::Gone(link) => {
                let is_theirs =
                    |work: &_| matches!(work, Prefetching::Message(from, ..) if *from == Peer::Client(link));
                self.shared.prefetcher.cancel(is_theirs);
                self.shared.rate.on_gone(link);
                self.replicas.iter_mut().for_each(|replica| replica.on_gone(link));
            }
            Input::Event(event) => self.on_event(now, event, out),
            Input::Synced(ticket) => {
                self.shared.batch_signer.synced(ticket);
                self.cast_presigned_commits(now, out);
                // A sync ends between two ticks, and its votes do not wait for the next.
                self.shared.batch_signer.sign(out);
            }
            Input::Checkpointed(ticket) => self.checkpoints.stored(&mut self.shared.ctx(now, out), ticket),
            Input::Prefetched(ticket) => {
                let work = self.shared.prefetcher.finish(ticket);
                self.resume(now, work, out);
            }
            Input::Signed(signature) => {
                let batch = self.shared.batch_signer.signed(signature);
                if let Some(requested) =
                    batch.iter().map(|(pending_signature, _)| pending_signature.since).min()
                {
                    self.shared.time_signature(now.instant, requested);
                }
                for (pending_signature, batch_signature) in batch {
                    self.on_signed(now, pending_signature, batch_signature, out);
                }
                self.cast_presigned_commits(now, out);
                self.shared.batch_signer.sign(out);
            }
            Input::Computed(output) => {
                if let Some((ring, output)) = output.take::<(RingId, Output)>() {
                    let ctx = &mut self.shared.ctx(now, out);
                    self.replicas.visit(ring, |replica| replica.on_computed(ctx, output));
                }
            }
        }
        self.start_child_rings(now, out);
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        let now = self.read_clock(now, out);
        self.start(now, out);
        self.replicas.count_votes(&mut self.shared.ctx(now, out));
        self.start_child_rings(now, out);
        let mut sends_heartbeats = self.timers.due() <= now.instant && self.run_timers(now, out);
        for (pending_signature, batch_signature) in
            self.shared.batch_signer.sign_for_catalog(&self.shared.context.verifier)
        {
            self.on_signed(now, pending_signature, batch_signature, out);
        }
        let ctx = &mut self.shared.ctx(now, out);
        self.replicas.poll(now.instant, |replica| {
            let was_busy = replica.is_busy(now.instant);
            replica.poll(ctx);
            // A new backlog is announced at once, before the witnesses of the waiting requests forward them all.
            sends_heartbeats |= !was_busy && replica.is_busy(now.instant);
            self.timers.is_unsettled = self.timers.is_unsettled || !replica.is_settled();
        });
        if sends_heartbeats {
            heartbeat::send(ctx, &self.replicas, &mut self.timers.last_beat_for_all);
            self.timers.is_unsettled |= !ctx.vitals.pulsed.is_empty();
        }
        self.start_child_rings(now, out);
        self.shared.batch_signer.poll(now.instant, self.shared.tick.length(Part::Consensus), out);
    }

    fn has_room_for(&mut self, now: Instant, payer: Payer, message: &Message) -> bool {
        let (Message::Consensus(ToConsensus::Submit { reply_to, .. }), Peer::Client(link)) =
            (message, payer.peer)
        else {
            return true;
        };
        let rate = &mut self.shared.rate;
        self.replicas
            .get(reply_to.ring)
            .is_none_or(|replica| replica.has_room_for(now, rate, link, payer.account.group()))
    }

    fn deadline(&self) -> Option<Instant> {
        let signer = self.shared.batch_signer.deadline(self.shared.tick.length(Part::Consensus));
        signer.into_iter().chain([self.replicas.deadline(), self.timers.due()]).min()
    }
}

fn apply_order(ctx: &mut Ctx, replicas: &mut Replicas, instruction: Instruction, doubts: &[Doubt]) -> Reply {
    if let Command::Publish(_) = instruction.proven_order.command() {
        return match introduce(ctx, instruction.proven_order) {
            Ok(()) => report::of_no_ring(ctx, doubts),
            Err(why) => Reply::Declined(Declined::Invalid(Epoch(0), why.to_string())),
        };
    }
    match check_order(ctx, &instruction) {
        Err(why) => return Reply::Declined(Declined::Invalid(Epoch(0), why.to_string())),
        Ok(Opens::Nothing) => {}
        Ok(Opens::Replica) => {
            replicas.open_child_ring(
                ctx,
                Source::Order(instruction.ring),
                instruction.ring,
                &instruction.epoch_changes,
            );
            replicas.open(ctx, instruction.ring);
        }
    }
    let Some(replica) = replicas.get_mut(instruction.ring) else { return NOT_HERE };
    match replica.apply_order(ctx, instruction) {
        Ok(()) => report::of_one_ring(ctx, replica, doubts),
        Err(why) => Reply::Declined(Declined::Invalid(replica.progress(ctx).epoch, why.to_string())),
    }
}

/// Passes an order for new servers to the reads part, which keeps the directory.
fn introduce(ctx: &mut Ctx, proven_order: ProvenOrder) -> Result<(), Invalid> {
    if proven_order.order.has_expired(ctx.now.time) {
        return Err(Invalid::Malformed("the order has expired; run `keel admin add` again"));
    }
    Directory::clone(&ctx.context.directory).introduce(&ctx.context.verifier, &proven_order)?;
    ctx.out.push(Action::Tell(Part::Reads, Event::Introduced(Box::new(proven_order))));
    Ok(())
}
