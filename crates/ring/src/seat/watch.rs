//! A leader must earn its place. A member complains, and keeps voting, when
//!
//! - a request that it forwarded is not certified within the bound. It then relays that request to the
//!   others, so that their clocks run too;
//! - a heartbeat is overdue by the bound;
//! - the leader has fallen silent, has resigned, or was caught cheating;
//! - a new view does not begin, or certifies nothing.
//!
//! The bound is made from the configured delays and our own [`crate::drag`], so no leader can stretch it by
//! being slow, but only by keeping us busy, and by a second at most. It may be overstepped for a moment: see
//! [`super::patience`].

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Height, RequestKey, ServerId, View};
use keel_wire::ring::{Progress, ToMember};

use super::Seat;
use super::flight::QUEUEING;
use super::patience::Patience;
use super::peers::SILENCE;
use super::propose::HEARTBEAT;
use crate::step::{Step, delay_to};

/// For batching and scheduling. A malicious leader can add about this much to a save.
const SLACK: Duration = Duration::from_millis(60);

/// A member that stalls again and again excuses the leader each time, so its other clocks never run out.
/// Longer than a heartbeat and the grace at a start together.
const BARREN: Duration = Duration::from_secs(3);

/// How long we keep a request that the leader is excused, in case it is replaced for another.
const KEPT_IF_EXCUSED: Duration = Duration::from_secs(1);

const COMPLAINT_LIFE: Duration = Duration::from_millis(1500);

const COMPLAINT_SPACING: Duration = Duration::from_millis(200);

/// Servers that start together do not start at the same instant. The second runs from the end of the roll call.
const START_GRACE: Duration = Duration::from_secs(2);
const ROLL_GRACE: Duration = Duration::from_secs(1);

pub(super) struct Watch {
    complaints: BTreeMap<ServerId, (View, Instant)>,
    opened: Instant,
    /// No clock runs from before this.
    excused_until: Instant,
    last_certified: Instant,
    /// For how long since then, or since the view changed, a quorum has been in touch. No excuse takes that back.
    barren: Duration,
    last_look: Instant,
    /// Since when a new view has owed its first certificate. Beginning late earns its leader no more time.
    unproven_since: Option<Instant>,
    patience: Patience,
    /// When the oldest guaranteed request falls due or patience with it runs out, which may be between two ticks.
    pub next_look: Option<Instant>,
    next_relay: Instant,
    resigned: bool,
    /// It proposed an invalid block, so resigning or falling silent does not shorten its time on the bench.
    pub cheated: bool,
    /// We led the last view that began.
    pub led: bool,
}

impl Watch {
    pub fn new(now: Instant) -> Self {
        Self {
            complaints: BTreeMap::new(),
            opened: now,
            excused_until: now,
            last_certified: now,
            barren: Duration::ZERO,
            last_look: now,
            unproven_since: None,
            patience: Patience::default(),
            next_look: None,
            next_relay: now,
            resigned: false,
            cheated: false,
            led: false,
        }
    }

    /// The view that this member has lately asked for.
    pub fn complaint(&self, now: Instant, server: ServerId) -> View {
        let recent = self.complaints.get(&server).filter(|(_, at)| now.since(*at) <= COMPLAINT_LIFE);
        recent.map_or(View(0), |(view, _)| *view)
    }

    /// An epoch may begin under a leader that was deposed, which must not inherit a stretched bound.
    pub fn epoch_began(&mut self) {
        self.patience.forget_failures();
        self.unproven_since = None;
        self.complaints.clear();
        self.resigned = false;
    }

    pub fn prepared(&mut self, now: Instant, height: Height) {
        self.patience.prepared(now, height);
    }

    pub fn certified(&mut self, now: Instant, height: Height) {
        self.last_certified = now;
        self.barren = Duration::ZERO;
        self.unproven_since = None;
        self.patience.certified(now, height);
    }

    pub fn view_began(&mut self, now: Instant) {
        self.excused_until = now;
    }

    pub fn started(&mut self, now: Instant) {
        self.excused_until = (self.opened + START_GRACE).max(now + ROLL_GRACE);
    }

    fn excuse(&mut self, now: Instant) {
        self.excused_until = self.excused_until.max(now);
        self.unproven_since = self.unproven_since.and(Some(now));
    }

    pub fn undisturbed_for(&self, now: Instant) -> Duration {
        now.since(self.excused_until)
    }

    /// When the clock began on something that has been owed since then.
    fn clock_from(&self, owed: Instant) -> Instant {
        owed.max(self.excused_until)
    }
}

impl Seat {
    pub fn on_pulse(&mut self, step: &mut Step, from: ServerId, progress: Progress) {
        let epoch = self.term.committee.epoch;
        let fellow = self.term.committee.member(from).is_ok();
        if fellow || progress.epoch > epoch {
            self.peers.hear(step.instant(), from, progress, self.chain.height());
        }
        if fellow && progress.epoch == epoch {
            self.note_entered(step, from, progress.view);
        }
    }

    pub(super) fn on_complaint(&mut self, step: &mut Step, from: ServerId, view: View) {
        if view <= self.term.view() {
            return;
        }
        self.watch.complaints.insert(from, (view, step.instant()));
        // A leader that asks for the very next view resigns. One that asks for its home's does not.
        if from == self.term.leader()
            && from != self.me
            && view == self.term.view().next()
            && self.may_vote(step)
        {
            self.watch.resigned = true;
            self.complain(step, self.next_good_view(step));
        }
        self.consider_leaving(step);
    }

    pub(super) fn tick_watch(&mut self, step: &mut Step, stalled: bool) {
        let now = step.instant();
        let fit = 1 + self.others().filter(|server| self.peers.fit_for(now, *server).is_some()).count();
        let changing_alone =
            self.term.promise.tip.is_none() && self.entered_count() < self.term.committee.quorum();
        let in_touch = fit >= self.term.committee.quorum();
        let passed = now.since(std::mem::replace(&mut self.watch.last_look, now));
        let heard =
            1 + self.others().filter(|server| self.peers.was_fit_within(now, *server, BARREN)).count();
        if heard >= self.term.committee.quorum() && !changing_alone {
            self.watch.barren += passed.min(BARREN / 3);
        }
        if stalled || !in_touch {
            // No leader could have done better. But a leader can cause our stalls, and others' late pulses.
            self.watch.excuse(now);
            if let Some(grievance) = self.inexcusable_grievance(step) {
                self.complain_of(step, grievance);
            }
            return;
        }
        if self.watch.patience.take_pace().is_some_and(|quickest| quickest <= self.save_time(step) + SLACK)
            && !step.drag.is_strained(now)
        {
            self.watch.patience.forget_failures();
        }

        if changing_alone {
            self.watch.excuse(now);
        } else if self.should_resign() {
            step.rare(self.ring(), "resigned");
            self.complain(step, self.term.view().next());
        } else if let Some(grievance) = self.grievance(step) {
            self.complain_of(step, grievance);
        } else if let Some(view) = self.view_for_strays(step).into_iter().chain(self.home_view(step)).min() {
            self.complain(step, view);
        }
    }

    /// A leader that is about to stop goes on proposing until the view has changed.
    fn should_resign(&self) -> bool {
        let unable = self.term.lead.is_none() || self.membership.stopping;
        self.term.leader() == self.me && self.term.promise.tip.is_some() && unable
    }

    fn entered_count(&self) -> usize {
        1 + self.others().filter(|server| self.term.changes.entered(*server) >= self.term.view()).count()
    }

    /// Why the leader should go, if it should.
    fn grievance(&mut self, step: &mut Step) -> Option<&'static str> {
        let (now, bound, stretch) = (step.instant(), self.bound(step), self.watch.patience.stretch());
        if let Some(grievance) = self.inexcusable_grievance(step) {
            Some(grievance)
        } else if self.watch.resigned || self.leader_is_silent(step) {
            Some("complained of a leader that is gone")
        } else if self.term.promise.tip.is_none() {
            let late = self.watch.undisturbed_for(now) > bound * 3 / 2 + stretch;
            late.then_some("complained of a view that did not begin")
        } else {
            let bound = if self.is_overloaded(step) { bound + QUEUEING } else { bound };
            self.is_too_late(step, bound).then_some("complained of a leader that is late")
        }
    }

    /// The grievances that no stall of ours explains.
    fn inexcusable_grievance(&self, step: &Step) -> Option<&'static str> {
        if self.watch.cheated || self.is_convicted(self.term.leader()) {
            Some("complained of a leader that cheated")
        } else if self.watch.barren > BARREN + self.bound(step) * 3 / 2 + self.watch.patience.stretch() {
            Some("complained of a leader that certifies nothing")
        } else {
            None
        }
    }

    fn complain_of(&mut self, step: &mut Step, grievance: &'static str) {
        if self.watch.complaint(step.instant(), self.me) <= self.term.view() {
            step.rare(self.ring(), grievance);
        }
        self.complain(step, self.next_good_view(step));
    }

    /// A pulse has half as far to go as a save.
    fn leader_is_silent(&self, step: &Step) -> bool {
        let (now, leader) = (step.instant(), self.term.leader());
        let last_fit = self.watch.clock_from(self.peers.last_fit(leader).unwrap_or_default());
        let drag = step.drag.on_a_save(now, &self.term.committee) / 2;
        leader != self.me && now.since(last_fit) > SILENCE + drag + self.watch.patience.with_silence()
    }

    fn is_too_late(&mut self, step: &mut Step, bound: Duration) -> bool {
        let now = step.instant();
        let [other, guaranteed] = [false, true].map(|kind| self.first_due(step, kind, bound));
        let overdue = guaranteed.into_iter().chain(other).find(|(due, _)| *due < now);
        if let Some(pending) = overdue.and_then(|(_, request)| self.pool.get(&request))
            && self.watch.next_relay <= now
        {
            self.watch.next_relay = now + COMPLAINT_SPACING;
            self.broadcast(step, pending.forward());
        }
        let heartbeat = self.watch.clock_from(self.watch.last_certified + HEARTBEAT) + bound;
        let proof = self.watch.unproven_since.map(|since| since + bound * 3 / 2);
        let strictly_due =
            guaranteed.map(|(due, _)| due).into_iter().chain(proof).fold(heartbeat, Instant::min);
        let otherwise_due = other.map_or(now, |(due, _)| due);

        let patience = &mut self.watch.patience;
        patience.spend(now, now.since(otherwise_due), now.since(strictly_due));
        let [other_left, left] = [false, true].map(|kind| patience.left(kind));
        let next_look = if now <= strictly_due { strictly_due } else { now + left };
        let too_late = strictly_due < now && left.is_zero();
        self.watch.next_look = (!too_late).then(|| next_look + Duration::from_millis(1));
        too_late || otherwise_due < now && other_left.is_zero()
    }

    /// The request of this kind that the leader has owed for longest, and when it is due.
    fn first_due(&mut self, step: &Step, guaranteed: bool, bound: Duration) -> Option<(Instant, RequestKey)> {
        let now = step.instant();
        self.pool.timed(guaranteed).front()?;
        let excused = !guaranteed && self.is_crowded(step);
        loop {
            let &(forwarded, request) = self.pool.timed(guaranteed).front()?;
            let due = self.watch.clock_from(forwarded) + bound;
            if now <= due || !excused && self.is_still_owed(step, &request) {
                return Some((due, request));
            }
            self.pool.timed(guaranteed).pop_front();
            if excused {
                self.pool.to_drop.push_back((now + KEPT_IF_EXCUSED, request));
            } else {
                self.pool.remove(&request);
            }
        }
    }

    fn may_complain(&self, now: Instant) -> bool {
        let last = self.watch.complaints.get(&self.me);
        last.is_none_or(|(view, at)| *view <= self.term.view() || now.since(*at) >= COMPLAINT_SPACING)
    }

    fn complain(&mut self, step: &mut Step, view: View) {
        if self.may_complain(step.instant()) {
            self.broadcast(step, ToMember::Complain(view));
            self.on_complaint(step, self.me, view);
        }
    }

    /// Benches the leader that `next` replaces, unless the ring is only going home or fetching a stray.
    pub(super) fn judge_outgoing_leader(&mut self, step: &mut Step, next: View) {
        let (now, leader) = (step.instant(), self.term.leader());
        let going_home = self.term.committee.leader(next) == &self.term.committee.members[0]
            && self.home_view(step).is_some();
        if !self.fetches_strays(step, next) && !going_home && self.rejoin.is_done() {
            step.rare(self.ring(), "deposed a leader");
            let absent =
                self.watch.resigned || leader == self.me || self.peers.fit_for(now, leader).is_none();
            let negligent = !absent || self.watch.cheated;
            self.bench.depose(now, leader, !negligent);
            self.watch.patience.leader_failed(self.term.committee.faults(), negligent);
        }
        self.watch.patience.view_changed(self.term.committee.leader(next).server != leader);
        self.watch.led |= leader == self.me;
        (self.watch.resigned, self.watch.cheated) = (false, false);
        self.watch.unproven_since = Some(now);
        self.watch.barren = Duration::ZERO;
        self.watch.excused_until = now;
    }

    /// How long a request may take from when we forward it.
    pub(super) fn bound(&self, step: &Step) -> Duration {
        self.save_time(step) + SLACK + step.drag.on_a_save(step.instant(), &self.term.committee)
    }

    /// From our sending a request to our holding its certificate, if the f nearest members are silent.
    /// Each of the two votes may wait for a sync and then needs its own, and likewise their one signature.
    pub(super) fn save_time(&self, step: &Step) -> Duration {
        let (context, committee) = (step.context, &self.term.committee);
        let leader = committee.leader(self.term.view()).site;
        let here = committee.member(self.me).map_or(leader, |member| member.site);
        let network = context.directory.save_time(committee, leader, here, committee.members.len());
        network + context.sync_time * 4 + context.sign_time * 2
    }

    pub(super) fn delay_to(&self, step: &Step, server: ServerId) -> Duration {
        delay_to(step.context, server).unwrap_or(SLACK)
    }
}
