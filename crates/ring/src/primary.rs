//! The machine: it hands each input to the right seat, and keeps the time for all of them.

use std::time::Duration;

use keel_machine::{
    Action, Context, Event, Input, Instant, Machine, Notice, Now, Peer, RareEvent, Recovered, Write,
};
use keel_proof::{Attestation, Claim, Epoch, Hash, OfferedKey, Receipt, RingId, Seal, VotingKeys};
use keel_wire::Message;
use keel_wire::admin::{Doubt, Instruction, Report};
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::{Asker, ToMember, ToRing};
use keel_wire::tree::ToTree;

use crate::checkpoint::Checkpoints;
use crate::keyring::{Keyring, Seeds};
use crate::pulse;
use crate::record::Log;
use crate::sealer::{Audience, Pledge, Sealer};
use crate::seat::{Opens, Output, Prefetching, Seat, check_order};
use crate::seats::Seats;
use crate::step::{Shared, Step};

/// How often the timers are looked at.
const TICK: Duration = Duration::from_millis(50);

/// A tick or a sync this late starts the leaders' clocks afresh. Less only adds to the measured delay.
const OWN_STALL: Duration = Duration::from_millis(200);

/// After stepping down, for the requests that came to us to be forwarded and answered.
const LINGER: Duration = Duration::from_millis(700);

const NOT_HERE: Reply = Reply::Declined(Declined::NotHere(Vec::new()));

pub struct Primary {
    shared: Shared,
    seats: Seats,
    checkpoints: Checkpoints,
    next_tick: Instant,
    next_pulse: Instant,
    /// How many of our rings had a backlog at the last poll.
    busy_rings: usize,
    /// A key was made at this start, and is not yet in the log.
    key_is_new: bool,
    /// Once the server is to stop: when it may, unless it is found to be needed before then.
    stop_at: Option<Instant>,
    /// Whether the log has been brought level with what was recovered.
    started: bool,
    /// What recovery pinned, until the first step passes it on.
    pins: Vec<Action>,
    /// The depot's, for our reports.
    doubts: Vec<Doubt>,
}

impl Primary {
    pub fn new(context: Context, recovered: &Recovered, now: Now) -> Self {
        let Log { keys, fences, seats: logs } = Log::read(&recovered.records);
        let key_is_new = keys.is_none();
        let sealer = Sealer::new(Keyring::new(keys.unwrap_or_else(|| Seeds::fresh(context.entropy))));
        let mut checkpoints = Checkpoints::new(now.instant, Hash::of("keel/phase", &context.entropy).0[0]);
        let mut shared = Shared::new(context, sealer, fences);
        // Recovery only repeats what was done before, so its actions are dropped. Pins do not last, though.
        let mut pins = Vec::new();
        let seats = Seats::recover(
            &mut shared.step(now, &mut pins),
            &recovered.snapshots,
            logs,
            &mut checkpoints.newborn,
        );
        pins.retain(|action| matches!(action, Action::Write(Write::Pin(..))));
        Self {
            shared,
            seats,
            checkpoints,
            next_tick: now.instant,
            next_pulse: now.instant,
            busy_rings: 0,
            key_is_new,
            stop_at: None,
            started: false,
            pins,
            doubts: Vec::new(),
        }
    }

    /// Blocks of this weight or more are executed on worker threads. The default is [`crate::OFFLOAD_WEIGHT`].
    pub fn offloading_from(mut self, weight: usize) -> Self {
        self.shared.offload_weight = weight;
        self
    }

    /// Handles a message, once what it needs is in memory.
    fn prefetch_message(&mut self, now: Now, from: Peer, message: ToRing, out: &mut Vec<Action>) {
        let step = &mut self.shared.step(now, out);
        let lookups = match &message {
            ToRing::Submit { asker: Asker { ring, .. }, .. } | ToRing::Member { ring, .. }
                if step.context.disk.is_cold() =>
            {
                self.seats.get_mut(*ring).map_or(Vec::new(), |seat| seat.lookups_for(step, &message))
            }
            _ => Vec::new(),
        };
        if lookups.is_empty() {
            return self.on_message(now, from, message, out);
        }
        let bytes = borsh::object_length(&message).unwrap_or(0);
        let refused =
            step.prefetcher.start(Prefetching::Message(from, message.into()), bytes, lookups, step.out);
        self.resume(now, refused, out);
    }

    fn resume(&mut self, now: Now, work: Option<Prefetching>, out: &mut Vec<Action>) {
        match work {
            Some(Prefetching::Message(from, message)) => self.on_message(now, from, *message, out),
            Some(Prefetching::Orphan(ring, hash)) => {
                self.seats.visit(ring, |seat| seat.on_orphan_prefetched(hash))
            }
            Some(Prefetching::Upkeep) | None => {}
        }
    }

    fn on_message(&mut self, now: Now, from: Peer, message: ToRing, out: &mut Vec<Action>) {
        let step = &mut self.shared.step(now, out);
        match (from, message) {
            (Peer::Client(link), ToRing::Submit { asker, update, intent }) => {
                match self.seats.get_mut(asker.ring) {
                    Some(seat) => seat.on_submit(step, link, asker, update, intent),
                    None => step.reply(link, asker.tag, NOT_HERE),
                }
            }
            (Peer::Client(link), ToRing::Offer { asker, request, author }) => {
                match self.seats.get_mut(asker.ring) {
                    Some(seat) => seat.on_offer(step, link, asker, request, author),
                    None => step.reply(link, asker.tag, NOT_HERE),
                }
            }
            (Peer::Client(link), ToRing::Await { asker, request, early }) => {
                match self.seats.get_mut(asker.ring) {
                    Some(seat) => seat.on_await(step, link, asker, request, early),
                    None => step.reply(link, asker.tag, NOT_HERE),
                }
            }
            (Peer::Client(link), ToRing::Survey(tag)) => {
                step.reply(link, tag, report(step, self.seats.iter(), &self.doubts))
            }
            (Peer::Client(link), ToRing::Obey(tag, instruction)) => {
                let reply = obey(step, &mut self.seats, *instruction, &self.doubts);
                step.reply(link, tag, reply);
            }
            (Peer::Server(_), ToRing::Attest { ring, nonce }) => {
                self.seats.visit(ring, |seat| seat.attest(step, from, nonce));
            }
            (Peer::Server(server), ToRing::Member { ring, epoch, message }) => {
                if let ToMember::Standing(standing) = &message {
                    self.seats.open_offshoot(step, ring, &standing.successions);
                }
                self.seats.visit(ring, |seat| seat.on_member(step, server, epoch, message));
            }
            (Peer::Server(server), ToRing::Pulse(rings, echo)) => {
                pulse::hear(step, &mut self.seats, server, rings);
                self.shared.time_echo(now.instant, server, echo);
            }
            // Admission refuses every other pair.
            _ => {}
        }
    }

    fn on_event(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        if let Event::Directory(directory) = &event {
            self.shared.context.directory = directory.clone();
        }
        let step = &mut self.shared.step(now, out);
        match event {
            Event::Directory(_) => self.seats.open_founded(step),
            Event::Copied(snapshot) => {
                self.seats.visit(snapshot.ring(), |seat| seat.on_copied(step, &snapshot));
            }
            Event::Stored { to, tag, ring, project, content, expires } => {
                let claim = Claim::Receipt { project, content, expires };
                self.seats.visit(ring, |seat| seat.vouch(step, claim, to, tag));
            }
            Event::Counted(ring, counted) => {
                self.seats.visit(ring, |seat| seat.on_counted(counted));
            }
            Event::Doubts(doubts) => self.doubts = doubts,
            Event::Stop => {
                self.seats.iter_mut().for_each(Seat::step_down);
                self.stop_at = Some(now.instant + LINGER);
            }
            _ => {}
        }
    }

    fn on_sealed(&mut self, now: Now, pledge: Pledge, seal: Seal, out: &mut Vec<Action>) {
        let step = &mut self.shared.step(now, out);
        let (server, ring, epoch) = (step.context.me, pledge.statement.ring, pledge.statement.epoch);
        match (pledge.audience, pledge.statement.claim) {
            (Audience::Members, claim) => {
                self.seats.visit(ring, |seat| seat.on_sealed(step, epoch, claim, seal));
            }
            (Audience::Asker(to, _), Claim::Fresh { nonce, position }) => {
                let attestation = Attestation { server, position, seal };
                step.out.push(Action::Send(
                    to,
                    Message::Tree(ToTree::Attested { ring, epoch, nonce, attestation }),
                ));
            }
            (Audience::Asker(to, tag), Claim::Receipt { expires, .. }) => {
                let receipt = Receipt { server, epoch, expires, seal };
                step.out.push(Action::Send(to, Message::Reply(tag, Reply::Receipt(receipt))));
            }
            (Audience::Asker(..), claim) => unreachable!("{claim:?} is for the members"),
        }
    }

    fn cast_signed_ahead(&mut self, now: Now, out: &mut Vec<Action>) {
        for (pledge, seal) in self.shared.sealer.unveil() {
            self.on_sealed(now, pledge, seal, out);
        }
    }

    fn tick(&mut self, now: Now, out: &mut Vec<Action>) {
        let Shared { context, sealer, delay, .. } = &mut self.shared;
        let sync_due = sealer.unsynced_since().map(|since| since + context.sync_time * 2);
        let lag = now.instant.since(sync_due.map_or(self.next_tick, |due| due.min(self.next_tick)));
        delay.lag(now.instant, lag);
        let step = &mut self.shared.step(now, out);
        self.next_tick = now.instant + TICK;
        for seat in self.seats.iter_mut() {
            seat.tick(step, lag > OWN_STALL);
        }
        self.seats.hand_down(step, &mut self.checkpoints.newborn);
        self.checkpoints.tick(step, &self.seats);
        self.seats.trim_recent_blocks();
        if self.seats.have_retired(step) {
            // The key could be stolen later, to make an old epoch pass as current.
            step.rare(RingId::CATALOG, RareEvent::ErasedKeyOnRetiring);
            step.change_keys(Keyring::replace_all);
        }
        if step.sealer.keys.drop_unused() {
            step.erase_old_keys();
        }
        if self.stop_at.is_some() && self.seats.iter().any(|seat| seat.is_needed(step)) {
            self.stop_at = Some(now.instant + LINGER);
        } else if self.stop_at.take_if(|at| *at <= now.instant).is_some() {
            step.out.push(Action::Notice(Notice::SteppedDown));
        }
    }

    /// A new backlog is announced at once, before the witnesses of the waiting requests forward them all.
    fn send_pulses(&mut self, now: Now, out: &mut Vec<Action>) {
        let busy_rings = self.seats.iter().filter(|seat| seat.is_busy(now.instant)).count();
        if std::mem::replace(&mut self.busy_rings, busy_rings) < busy_rings || self.next_pulse <= now.instant
        {
            self.next_pulse = now.instant + pulse::SPACING;
            pulse::send(&mut self.shared.step(now, out), &self.seats);
        }
    }

    fn start_offshoots(&mut self, now: Now, out: &mut Vec<Action>) {
        let step = &mut self.shared.step(now, out);
        self.seats.hand_down(step, &mut self.checkpoints.newborn);
        self.checkpoints.store_newborn(step);
    }

    fn start(&mut self, now: Now, out: &mut Vec<Action>) {
        out.append(&mut self.pins);
        if std::mem::replace(&mut self.started, true) {
            return;
        }
        let step = &mut self.shared.step(now, out);
        // The last run may have ended before it had erased one.
        step.erase_old_keys();
        if self.key_is_new {
            step.sealer.sync_key();
            step.rare(RingId::CATALOG, RareEvent::StartedWithoutVoteLog);
        }
        self.seats.iter().for_each(|seat| seat.introduce(step));
    }
}

impl Machine for Primary {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        self.start(now, out);
        match input {
            Input::Message(from, Message::Ring(message)) => self.prefetch_message(now, from, message, out),
            Input::Message(..) => {}
            Input::Gone(link) => {
                let is_theirs =
                    |work: &_| matches!(work, Prefetching::Message(from, _) if *from == Peer::Client(link));
                self.shared.prefetcher.cancel(is_theirs);
                self.seats.iter_mut().for_each(|seat| seat.on_gone(link));
            }
            Input::Event(event) => self.on_event(now, event, out),
            Input::Synced(ticket) => {
                self.shared.sealer.synced(ticket);
                self.cast_signed_ahead(now, out);
            }
            Input::Checkpointed(ticket) => self.checkpoints.stored(&mut self.shared.step(now, out), ticket),
            Input::Prefetched(ticket) => {
                let work = self.shared.prefetcher.finish(ticket);
                self.resume(now, work, out);
            }
            Input::Signed(signature) => {
                let sealed = self.shared.sealer.signed(signature);
                if let Some(pledged) = sealed.iter().map(|(pledge, _)| pledge.since).min() {
                    self.shared.time_seal(now.instant, pledged);
                }
                for (pledge, seal) in sealed {
                    self.on_sealed(now, pledge, seal, out);
                }
                self.cast_signed_ahead(now, out);
            }
            Input::Computed(output) => {
                if let Some((ring, output)) = output.take::<(RingId, Output)>() {
                    let step = &mut self.shared.step(now, out);
                    self.seats.visit(ring, |seat| seat.on_computed(step, output));
                }
            }
        }
        self.start_offshoots(now, out);
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        self.start(now, out);
        if self.next_tick <= now.instant {
            self.tick(now, out);
        }
        for (pledge, seal) in self.shared.sealer.seal_in_catalog(&self.shared.context.verifier) {
            self.on_sealed(now, pledge, seal, out);
        }
        let step = &mut self.shared.step(now, out);
        for seat in self.seats.iter_mut() {
            seat.poll(step);
        }
        self.send_pulses(now, out);
        self.start_offshoots(now, out);
        self.shared.sealer.poll(now.instant, self.shared.pace.sync_spacing(), out);
    }

    fn deadline(&self) -> Option<Instant> {
        let seats = self.seats.iter().filter_map(Seat::deadline);
        seats.chain(self.shared.sealer.deadline()).chain([self.next_tick, self.next_pulse]).min()
    }
}

fn obey(step: &mut Step, seats: &mut Seats, instruction: Instruction, doubts: &[Doubt]) -> Reply {
    match check_order(step, &instruction) {
        Err(why) => return Reply::Declined(Declined::Invalid(Epoch(0), why.to_string())),
        Ok(Opens::Nothing) => {}
        Ok(Opens::Seat) => {
            seats.open_offshoot(step, instruction.ring, &instruction.successions);
            seats.open(step, instruction.ring);
        }
    }
    let Some(seat) = seats.get_mut(instruction.ring) else { return NOT_HERE };
    match seat.obey(step, instruction) {
        Ok(()) => report(step, [&*seat], doubts),
        Err(why) => Reply::Declined(Declined::Invalid(seat.progress(step).epoch, why.to_string())),
    }
}

fn report<'a>(step: &Step, seats: impl IntoIterator<Item = &'a Seat>, doubts: &[Doubt]) -> Reply {
    let seats = seats.into_iter().map(|seat| seat.report(step)).collect();
    let identity = step.context.identity.public();
    let rings = OfferedKey::new(step.sealer.keys.newest(), identity);
    let voting = VotingKeys { rings, catalog: step.offer(RingId::CATALOG) };
    Reply::Report(Box::new(Report { voting, seats, doubts: doubts.to_vec() }))
}
