//! A leader must earn its place. A member complains, and keeps voting, when
//!
//! - a request that it forwarded is not certified within the bound. It then relays that request to the
//!   others, so that their clocks run too;
//! - a heartbeat is overdue by the bound;
//! - the leader has fallen silent, has resigned, or was caught cheating;
//! - a new view does not begin, or certifies nothing.
//!
//! The bound is made from configured delays, so no member can stretch it by being slow. Only a run of
//! more than f failed leaders does, for then the fault is not theirs. The stretch ends as soon as
//! votes are seen to flow at their usual pace, or the next liar to lead would have all of it to play with.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{Height, RequestKey, ServerId, View};
use keel_wire::ring::{Progress, ToMember};

use super::Seat;
use super::credit::Credit;
use super::crowd::Crowd;
use super::peers::SILENCE;
use super::propose::HEARTBEAT;
use crate::step::Step;

/// For queues, batching and scheduling. A malicious leader can add about this much to a save.
const SLACK: Duration = Duration::from_millis(100);

/// Other leaders being late too excuses no more than this. Each ring may have f liars of its own.
const INEXCUSABLE: Duration = Duration::from_secs(3);

const COMPLAINT_LIFE: Duration = Duration::from_millis(1500);

const COMPLAINT_SPACING: Duration = Duration::from_millis(200);

/// Servers that start together do not start at the same instant. The second runs from the end of the roll call.
const START_GRACE: Duration = Duration::from_secs(2);
const ROLL_GRACE: Duration = Duration::from_secs(1);

/// The home member must be fit for this long before it is asked to lead again.
const HOME_PROBATION: Duration = Duration::from_secs(2);

/// Each time this long passes with no change of view, one failed leader is forgotten.
const CALM: Duration = Duration::from_secs(5);

/// All failed leaders are forgotten once any block that we timed for this long was certified in good time.
/// A leader can make some slow, by keeping them from some members, and must not earn a stretch by that.
const BRISK: Duration = Duration::from_millis(750);

/// What is added to every timeout after f+1, f+2 and more failed leaders. It is added, and capped low,
/// because the next f leaders may be liars who each use all of it.
const STRETCHES: [Duration; 3] =
    [Duration::from_millis(400), Duration::from_millis(1200), Duration::from_millis(2800)];

pub(super) struct Watch {
    complaints: BTreeMap<ServerId, (View, Instant)>,
    opened: Instant,
    /// No clock runs from before this.
    excused_until: Instant,
    last_certified: Instant,
    /// Since when a new view has owed its first certificate. Beginning late earns its leader no more time.
    unproven_since: Option<Instant>,
    failed_leaders: usize,
    credit: Credit,
    pub crowd: Crowd,
    next_relay: Instant,
    calm_since: Instant,
    /// One block at a time is timed, from our prepare vote, so the leader's own delays do not count.
    timed_block: Option<(Height, Instant)>,
    /// Since when blocks have been timed, and the least that one took.
    pace: Option<(Instant, Duration)>,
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
            unproven_since: None,
            credit: Credit::full(now),
            crowd: Crowd::default(),
            next_relay: now,
            failed_leaders: 0,
            calm_since: now,
            timed_block: None,
            pace: None,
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
        self.failed_leaders = 0;
        self.unproven_since = None;
        self.complaints.clear();
        self.resigned = false;
    }

    pub fn prepared(&mut self, now: Instant, height: Height) {
        self.timed_block.get_or_insert((height, now));
    }

    pub fn certified(&mut self, now: Instant, height: Height) {
        self.last_certified = now;
        self.unproven_since = None;
        if let Some((_, at)) = self.timed_block.take_if(|(timed, _)| *timed <= height) {
            let (_, quickest) = self.pace.get_or_insert((at, Duration::MAX));
            *quickest = now.since(at).min(*quickest);
        }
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

    fn waited(&self, now: Instant, since: Instant) -> Duration {
        now.since(since.max(self.excused_until))
    }
}

impl Seat {
    pub fn on_pulse(&mut self, step: &mut Step, from: ServerId, progress: Progress) {
        let epoch = self.term.committee.epoch;
        let fellow = self.term.committee.member(from).is_ok();
        if fellow || progress.epoch > epoch {
            self.peers.hear(step.instant(), from, progress);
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
        if stalled || fit < self.term.committee.quorum() {
            // No leader could have done better.
            return self.watch.excuse(now);
        }
        self.forget_failures(step);
        if changing_alone {
            self.watch.excuse(now);
        } else if self.should_resign() {
            step.rare(self.ring(), "resigned");
            self.complain(step, self.term.view().next());
        } else if self.leader_has_failed(step) {
            self.complain(step, self.next_good_view(step));
        } else if let Some(view) = self.view_for_strays(now).into_iter().chain(self.home_view(step)).min() {
            self.complain(step, view);
        }
    }

    fn forget_failures(&mut self, step: &Step) {
        let now = step.instant();
        if now.since(self.watch.calm_since) > CALM + self.stretch() * 10 {
            self.watch.calm_since = now;
            self.watch.failed_leaders = self.watch.failed_leaders.saturating_sub(1);
        }
        let last_certified = self.watch.last_certified;
        if let Some((_, quickest)) =
            self.watch.pace.take_if(|(since, _)| last_certified.since(*since) >= BRISK)
            && quickest <= self.save_time(step) + SLACK / 2
            && !step.throughput.at_capacity(now)
        {
            self.watch.failed_leaders = 0;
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

    fn leader_has_failed(&mut self, step: &mut Step) -> bool {
        let now = step.instant();
        let usual = self.save_time(step) + SLACK;
        let bound = usual + self.stretch();
        let cheated = self.watch.cheated || self.is_convicted(self.term.leader());
        if cheated || self.watch.resigned || self.leader_is_silent(now) {
            return true;
        }
        if self.term.promise.tip.is_none() {
            return self.watch.waited(now, Instant::default()) > bound + usual / 2;
        }
        if self.watch.unproven_since.is_some_and(|since| now.since(since) > bound + usual)
            && step.throughput.is_alone_in_being_late(now, self.term.leader())
            && !step.throughput.at_capacity(now)
        {
            return true;
        }
        let overdue = self.overdue_request(step, bound);
        let lateness = overdue.map_or(Duration::ZERO, |(_, lateness)| lateness);
        let covered = self.watch.credit.covers(now, lateness);
        let pending = overdue.and_then(|(request, _)| self.pool.get(&request));
        if let Some(pending) = pending.filter(|_| self.watch.next_relay <= now) {
            self.watch.next_relay = now + COMPLAINT_SPACING;
            self.broadcast(step, pending.forward());
        }
        let heartbeat = self.watch.waited(now, self.watch.last_certified + HEARTBEAT).saturating_sub(bound);
        let late = !heartbeat.is_zero() || !covered || pending.is_some_and(|pending| pending.guaranteed);
        late && (step.throughput.is_alone_in_being_late(now, self.term.leader())
            || lateness.max(heartbeat) > INEXCUSABLE)
    }

    /// A quorum is being heard meanwhile, so little of the stretch is needed.
    fn leader_is_silent(&self, now: Instant) -> bool {
        let last_fit = self.peers.last_fit(self.term.leader()).unwrap_or_default();
        self.term.leader() != self.me
            && self.watch.waited(now, last_fit) > SILENCE + self.stretch().min(STRETCHES[0])
    }

    /// A request that the leader is late with and has no excuse for, a guaranteed one if any, and by how much.
    fn overdue_request(&mut self, step: &Step, bound: Duration) -> Option<(RequestKey, Duration)> {
        let now = step.instant();
        let at_capacity = step.throughput.at_capacity(now);
        let crowded = at_capacity || self.watch.crowd.filled_a_window(now, bound + SLACK);
        // At capacity the pipeline itself runs late, through no fault of the leader's.
        let bound = if at_capacity { bound * 3 } else { bound };
        for guaranteed in [true, false] {
            while let Some(&(at, request)) = self.pool.timed(guaranteed).front() {
                let lateness = self.watch.waited(now, at).saturating_sub(bound);
                if lateness.is_zero() {
                    break;
                }
                if (guaranteed || !crowded) && self.is_still_owed(step, &request) {
                    return Some((request, lateness));
                }
                self.pool.timed(guaranteed).pop_front();
                self.pool.remove(&request);
            }
        }
        None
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

    /// The next view whose leader is fit and not on the bench; failing that, fit; failing that, the next.
    fn next_good_view(&self, step: &Step) -> View {
        let now = step.instant();
        let leader = |view: &View| self.term.committee.leader(*view).server;
        let fit = |view: &View| leader(view) == self.me || self.peers.fit_for(now, leader(view)).is_some();
        let good = self.coming_views().find(|view| fit(view) && !self.is_barred(now, leader(view)));
        good.or_else(|| self.coming_views().find(fit)).unwrap_or(self.term.view().next())
    }

    /// The home member's next view, if it is time for it to lead again.
    fn home_view(&self, step: &Step) -> Option<View> {
        let (now, home) = (step.instant(), self.term.committee.members[0].server);
        let fit = home == self.me || self.peers.fit_for(now, home) >= Some(HOME_PROBATION);
        let settled =
            self.term.promise.tip.is_some() && self.watch.waited(now, Instant::default()) > HOME_PROBATION;
        let due = fit && settled && !self.is_barred(now, home);
        self.coming_views().find(|view| due && self.term.committee.leader(*view).server == home)
    }

    pub(super) fn is_barred(&self, now: Instant, server: ServerId) -> bool {
        self.bench.holds(now, server) || self.is_convicted(server)
    }

    /// One view for each member but the present leader.
    fn coming_views(&self) -> impl Iterator<Item = View> {
        let views = std::iter::successors(Some(self.term.view().next()), |view| Some(view.next()));
        views.take(self.term.committee.members.len() - 1)
    }

    /// Benches the leader that `next` replaces, unless the ring is only going home or fetching a stray.
    pub(super) fn judge_outgoing_leader(&mut self, step: &mut Step, next: View) {
        let (now, leader) = (step.instant(), self.term.leader());
        let going_home = self.term.committee.leader(next) == &self.term.committee.members[0]
            && self.home_view(step).is_some();
        if !self.fetches_strays(now, next) && !going_home && self.rejoin.is_done() {
            step.rare(self.ring(), "deposed a leader");
            let absent =
                self.watch.resigned || leader == self.me || self.peers.fit_for(now, leader).is_none();
            self.bench.depose(now, leader, absent && !self.watch.cheated);
            let most = self.term.committee.faults() + STRETCHES.len();
            self.watch.failed_leaders = (self.watch.failed_leaders + 1).min(most);
        }
        if self.term.committee.leader(next).server != leader {
            self.watch.credit = Credit::full(now);
        }
        self.watch.led |= leader == self.me;
        (self.watch.resigned, self.watch.cheated) = (false, false);
        (self.watch.timed_block, self.watch.pace) = (None, None);
        self.watch.calm_since = now;
        self.watch.unproven_since = Some(now);
        self.watch.excused_until = now;
    }

    fn stretch(&self) -> Duration {
        let excess = self.watch.failed_leaders.saturating_sub(self.term.committee.faults());
        STRETCHES.into_iter().take(excess).next_back().unwrap_or_default()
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
        let directory = &step.context.directory;
        let site = |server| directory.servers.get(&server).map(|server| server.site);
        site(self.me).zip(site(server)).map_or(SLACK, |(here, there)| directory.delay(here, there))
    }
}
