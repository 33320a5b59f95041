//! The machine: it hands each input to the right seat, and keeps the time for all of them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use keel_machine::{
    Action, Context, Event, Input, Instant, Liars, Machine, Notice, Now, Peer, Recovered, Write,
};
use keel_proof::{Attestation, Claim, Hash, Receipt, RingId, Seal, SecretKey, ServerId};
use keel_proof::{Epoch, Lineage, Succession, VotingKeys};
use keel_wire::Message;
use keel_wire::admin::{Doubt, Report};
use keel_wire::reply::{Declined, Reply};
use keel_wire::ring::{Echo, Progress, ToMember, ToRing};
use keel_wire::tree::ToTree;

use crate::checkpoint::Checkpoints;
use crate::drag::Drag;
use crate::pace::Pace;
use crate::record::{Record, SeatRecord};
use crate::sealer::{Audience, Pledge, Sealer};
use crate::seat::{Bequest, Seat};
use crate::step::{Step, delay_to, keys_from};

/// How often the timers are looked at.
const TICK: Duration = Duration::from_millis(50);

const PULSE: Duration = Duration::from_millis(100);

/// A tick or a sync this late starts the leaders' clocks afresh. Less only adds to the drag.
const OWN_STALL: Duration = Duration::from_millis(200);

/// After stepping down, for the requests that came to us to be forwarded and answered.
const LINGER: Duration = Duration::from_millis(700);

pub struct Primary {
    shared: Shared,
    seats: BTreeMap<RingId, Seat>,
    checkpoints: Checkpoints,
    next_tick: Instant,
    next_pulse: Instant,
    /// Since when some blocks have been waiting for us to execute them.
    behind_since: Option<Instant>,
    /// A key was made at this start, and is not yet in the log.
    key_is_new: bool,
    /// Once the server is to stop: when it may, unless it is found leading before then.
    stop_at: Option<Instant>,
    /// Whether the log has been brought level with what was recovered.
    started: bool,
    /// What recovery pinned, until the first step passes it on.
    pins: Vec<Action>,
    /// The depot's, for our reports.
    doubts: Vec<Doubt>,
}

struct Shared {
    context: Context,
    sealer: Sealer,
    drag: Drag,
    liars: Liars,
    pace: Pace,
}

impl Shared {
    fn step<'a>(&'a mut self, now: Now, out: &'a mut Vec<Action>) -> Step<'a> {
        Step {
            now,
            context: &self.context,
            sealer: &mut self.sealer,
            drag: &self.drag,
            liars: &mut self.liars,
            pace: &mut self.pace,
            out,
        }
    }

    fn time_echo(&mut self, now: Instant, from: ServerId, echo: Echo) {
        if let Some(delay) = delay_to(&self.context, from) {
            self.drag.hear(now, from, echo, delay * 2);
        }
    }

    /// Notes how late a vote is that was pledged then, and should be sealed by now.
    fn time_seal(&mut self, now: Instant, pledged: Instant) {
        self.drag.lag(now, now.since(pledged + (self.context.sign_time + self.context.sync_time) * 2));
    }
}

impl Primary {
    pub fn new(context: Context, recovered: &Recovered, now: Now) -> Self {
        // A record that does not decode is damage, and a log with a hole in it is no log.
        let records: Result<Vec<Record>, _> =
            recovered.records.iter().map(|bytes| borsh::from_slice(bytes)).collect();
        let mut seed = None;
        let mut logs = BTreeMap::<RingId, Vec<_>>::new();
        for record in records.unwrap_or_default() {
            match record {
                Record::Key(key) => seed = Some(key),
                Record::Seat(ring, record) => logs.entry(ring).or_default().push(record),
            }
        }
        let logged = |VotingKeys { rings, catalog }| VotingKeys {
            rings: SecretKey::from_seed(rings),
            catalog: SecretKey::from_seed(catalog),
        };
        let keys = seed.map_or_else(|| keys_from(context.entropy), logged);
        let mut primary = Self {
            checkpoints: Checkpoints::new(now.instant, Hash::of("keel/phase", &context.entropy).0[0]),
            shared: Shared {
                context,
                sealer: Sealer::new(keys),
                drag: Drag::default(),
                liars: Liars::default(),
                pace: Pace::default(),
            },
            seats: BTreeMap::new(),
            next_tick: now.instant,
            next_pulse: now.instant,
            behind_since: None,
            key_is_new: seed.is_none(),
            stop_at: None,
            started: false,
            pins: Vec::new(),
            doubts: Vec::new(),
        };
        // Recovery only repeats what was done before, so its actions are dropped. Pins do not last, though.
        let mut repeated = Vec::new();
        let step = &mut primary.shared.step(now, &mut repeated);
        for snapshot in &recovered.snapshots {
            let seat = Seat::new(step, snapshot.lineage.clone(), Some(snapshot));
            primary.seats.insert(seat.ring(), seat);
        }
        open_founded_seats(&mut primary.seats, step);
        // An offshoot's log may build on a state that its parent's log leads to.
        let mut logs: Vec<_> =
            logs.into_iter().map(|(ring, log)| (logged_lineage(step, ring, &log), ring, log)).collect();
        logs.sort_by_key(|(lineage, ..)| lineage.as_ref().map(|lineage| lineage.ancestors().len()));
        for lineage in logs.iter().filter_map(|(lineage, ..)| lineage.clone()) {
            primary.seats.entry(lineage.ring()).or_insert_with(|| Seat::new(step, lineage, None));
        }
        for (_, ring, log) in logs {
            if let Some(seat) = open_seat(&mut primary.seats, step, ring) {
                seat.recover(step, log);
            }
            hand_down(&mut primary.seats, step, &mut primary.checkpoints);
        }
        repeated.retain(|action| matches!(action, Action::Write(Write::Pin(..))));
        Self { pins: repeated, ..primary }
    }

    fn on_message(&mut self, now: Now, from: Peer, message: ToRing, out: &mut Vec<Action>) {
        let step = &mut self.shared.step(now, out);
        match (from, message) {
            (Peer::Client(link), ToRing::Submit { asker, .. } | ToRing::Await { asker, .. })
                if !self.seats.contains_key(&asker.ring) =>
            {
                step.reply(link, asker.tag, Reply::Declined(Declined::NotHere(Vec::new())));
            }
            (Peer::Client(link), ToRing::Submit { asker, update }) => {
                self.seats.entry(asker.ring).and_modify(|seat| seat.on_submit(step, link, asker, update));
            }
            (Peer::Client(link), ToRing::Await { asker, request, early }) => {
                self.seats
                    .entry(asker.ring)
                    .and_modify(|seat| seat.on_await(step, link, asker, request, early));
            }
            (Peer::Client(link), ToRing::Survey(tag)) => {
                step.reply(link, tag, report(step, self.seats.values(), &self.doubts))
            }
            (Peer::Client(link), ToRing::Obey(tag, instruction)) => {
                open_offshoot(&mut self.seats, step, instruction.ring, &instruction.successions);
                let Some(seat) = open_seat(&mut self.seats, step, instruction.ring) else {
                    return step.reply(link, tag, Reply::Declined(Declined::NotHere(Vec::new())));
                };
                let reply = match seat.obey(step, *instruction) {
                    Ok(()) => report(step, [&*seat], &self.doubts),
                    Err(why) => {
                        Reply::Declined(Declined::Invalid(seat.progress(step).epoch, why.to_string()))
                    }
                };
                step.reply(link, tag, reply);
            }
            (Peer::Server(_), ToRing::Attest { ring, nonce }) => {
                self.seats.entry(ring).and_modify(|seat| seat.attest(step, from, nonce));
            }
            (Peer::Server(server), ToRing::Member { ring, epoch, message }) => {
                if let ToMember::Standing(standing) = &message
                    && step.is_primary(server)
                {
                    open_offshoot(&mut self.seats, step, ring, &standing.successions);
                }
                self.seats.entry(ring).and_modify(|seat| seat.on_member(step, server, epoch, message));
            }
            (Peer::Server(server), ToRing::Pulse(rings, echo)) if step.is_primary(server) => {
                // A pulse for a ring that we do not know of is how a wiped server finds its later seats.
                let mut unknown = None;
                for progress in rings {
                    match open_seat(&mut self.seats, step, progress.ring) {
                        Some(seat) => seat.on_pulse(step, server, progress),
                        None => unknown = Some(progress.ring),
                    }
                }
                // The directory does not say how an offshoot came to be, but its members do.
                if let Some(ring) = unknown.filter(|ring| *ring != ring.founded()) {
                    let message = ToMember::Inquire { nonce: Hash::default() };
                    step.out.push(Action::Send(
                        from,
                        Message::Ring(ToRing::Member { ring, epoch: Epoch(0), message }),
                    ));
                }
                self.shared.time_echo(now.instant, server, echo);
            }
            _ => step.blame(from, keel_proof::Invalid::Malformed("a message from the wrong kind of peer")),
        }
    }

    fn on_event(&mut self, now: Now, event: Event, out: &mut Vec<Action>) {
        if let Event::Directory(directory) = &event {
            self.shared.context.directory = directory.clone();
        }
        let step = &mut self.shared.step(now, out);
        match event {
            Event::Directory(_) => open_founded_seats(&mut self.seats, step),
            Event::Copied(snapshot) => {
                let ring = snapshot.ring();
                self.seats.entry(ring).and_modify(|seat| seat.on_copied(step, &snapshot));
            }
            Event::Stored { to, tag, ring, project, content, expires } => {
                let claim = Claim::Receipt { project, content, expires };
                self.seats.entry(ring).and_modify(|seat| seat.vouch(step, claim, to, tag));
            }
            Event::Counted(ring, stocktaking) => {
                self.seats.entry(ring).and_modify(|seat| seat.on_counted(stocktaking));
            }
            Event::Doubts(doubts) => self.doubts = doubts,
            Event::Stop => {
                self.seats.values_mut().for_each(Seat::step_down);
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
                self.seats.entry(ring).and_modify(|seat| seat.on_sealed(step, epoch, claim, seal));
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
        let Shared { context, sealer, drag, .. } = &mut self.shared;
        let sync_due = sealer.unsynced_since().map(|since| since + context.sync_time * 2);
        let lag = now.instant.since(sync_due.map_or(self.next_tick, |due| due.min(self.next_tick)));
        drag.lag(now.instant, lag.max(now.instant.since(self.behind_since.unwrap_or(now.instant))));
        let step = &mut self.shared.step(now, out);
        self.next_tick = now.instant + TICK;
        for seat in self.seats.values_mut() {
            seat.tick(step, lag > OWN_STALL);
        }
        hand_down(&mut self.seats, step, &mut self.checkpoints);
        self.checkpoints.tick(step, &self.seats);
        // A retired server's key could be stolen later, to make an old epoch pass as current.
        let sat_in = || self.seats.values().filter(|seat| seat.sat_under_this_key(step));
        if !self.seats.values().any(Seat::wants_a_seat)
            && sat_in().next().is_some()
            && sat_in().all(Seat::has_left)
        {
            step.rare(RingId::CATALOG, "erased its key on retiring");
            step.forswear_key();
        }
        if self.stop_at.is_some() && self.seats.values().any(|seat| seat.is_leading(step)) {
            self.stop_at = Some(now.instant + LINGER);
        } else if self.stop_at.take_if(|at| *at <= now.instant).is_some() {
            step.out.push(Action::Notice(Notice::SteppedDown));
        }
        if self.next_pulse <= now.instant {
            self.next_pulse = now.instant + PULSE;
            let mut pulses = BTreeMap::<ServerId, Vec<Progress>>::new();
            for seat in self.seats.values().filter(|seat| seat.is_member()) {
                let progress = seat.progress(step);
                seat.audience(now.instant)
                    .for_each(|server| pulses.entry(server).or_default().push(progress));
            }
            for (server, rings) in pulses {
                let pulse = ToRing::Pulse(rings, step.drag.echo_for(now.instant, server));
                step.out.push(Action::Send(Peer::Server(server), Message::Ring(pulse)));
            }
        }
    }

    fn start_offshoots(&mut self, now: Now, out: &mut Vec<Action>) {
        let step = &mut self.shared.step(now, out);
        hand_down(&mut self.seats, step, &mut self.checkpoints);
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
            step.rare(RingId::CATALOG, "started without a vote log");
        }
        self.seats.values().for_each(|seat| seat.introduce(step));
    }
}

impl Machine for Primary {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        self.start(now, out);
        match input {
            Input::Message(from, Message::Ring(message)) => self.on_message(now, from, message, out),
            Input::Message(..) => {}
            Input::Gone(link) => self.seats.values_mut().for_each(|seat| seat.on_gone(link)),
            Input::Event(event) => self.on_event(now, event, out),
            Input::Synced(ticket) => {
                self.shared.sealer.synced(ticket);
                self.cast_signed_ahead(now, out);
            }
            Input::Checkpointed(ticket) => self.checkpoints.stored(&mut self.shared.step(now, out), ticket),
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
        for seat in self.seats.values_mut() {
            seat.poll(step);
        }
        let behind = self.seats.values().any(Seat::has_blocks_to_execute);
        self.behind_since = behind.then(|| self.behind_since.unwrap_or(now.instant));
        self.start_offshoots(now, out);
        self.shared.sealer.poll(now.instant, self.shared.pace.sync_spacing(), out);
    }

    fn deadline(&self) -> Option<Instant> {
        let seats = self.seats.values().filter_map(Seat::deadline);
        seats.chain(self.shared.sealer.deadline()).chain([self.next_tick]).min()
    }
}

fn report<'a>(step: &Step, seats: impl IntoIterator<Item = &'a Seat>, doubts: &[Doubt]) -> Reply {
    let seats = seats.into_iter().map(|seat| seat.report(step)).collect();
    Reply::Report(Box::new(Report { voting: step.sealer.offer(), seats, doubts: doubts.to_vec() }))
}

fn open_seat<'a>(
    seats: &'a mut BTreeMap<RingId, Seat>,
    step: &mut Step,
    ring: RingId,
) -> Option<&'a mut Seat> {
    Some(match seats.entry(ring) {
        Entry::Occupied(seat) => seat.into_mut(),
        Entry::Vacant(vacant) => vacant.insert(Seat::new(step, step.context.directory.lineage(ring)?, None)),
    })
}

fn open_founded_seats(seats: &mut BTreeMap<RingId, Seat>, step: &mut Step) {
    let context = step.context;
    for committee in context.directory.rings.values().filter(|committee| committee.member(context.me).is_ok())
    {
        open_seat(seats, step, committee.ring);
    }
}

/// Opens a seat in an offshoot that we have not heard of, if these successions lead to it.
fn open_offshoot(
    seats: &mut BTreeMap<RingId, Seat>,
    step: &mut Step,
    ring: RingId,
    successions: &[Succession],
) {
    if let Entry::Vacant(vacant) = seats.entry(ring)
        && ring != ring.founded()
        && let Ok(lineage) = step.context.directory.trace(&step.context.verifier, ring, successions)
    {
        vacant.insert(Seat::new(step, lineage, None)).introduce(step);
    }
}

/// For an offshoot, the lineage up to its first epoch. Its log replays the rest.
fn logged_lineage(step: &Step, ring: RingId, log: &[SeatRecord]) -> Option<Lineage> {
    let inherited = log.iter().filter_map(|record| match record {
        SeatRecord::Succession(succession) if succession.ring() != Ok(ring) => Some(succession.clone()),
        _ => None,
    });
    step.context.directory.trace(&step.context.verifier, ring, &Vec::from_iter(inherited)).ok()
}

/// Gives offshoots what their parents' seats have left for them.
fn hand_down(seats: &mut BTreeMap<RingId, Seat>, step: &mut Step, checkpoints: &mut Checkpoints) {
    let left = |(ring, seat): (&RingId, &mut Seat)| {
        Some((*ring, seat.take_bequests())).filter(|(_, it)| !it.is_empty())
    };
    while let Some((parent, bequests)) = seats.iter_mut().find_map(left) {
        for bequest in bequests {
            match bequest {
                Bequest::Lineage { lineage, in_touch } if !seats.contains_key(&lineage.ring()) => {
                    let mut seat = Seat::new(step, lineage, None);
                    seat.begin_offshoot(step, &seats[&parent], in_touch);
                    seats.insert(seat.ring(), seat);
                }
                Bequest::Lineage { .. } => {}
                Bequest::State(snapshot) => {
                    if let Some(seat) = seats.get_mut(&snapshot.ring())
                        && seat.inherit(step, &snapshot)
                    {
                        checkpoints.newborn.push(snapshot);
                    }
                }
            }
        }
    }
}
