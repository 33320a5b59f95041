//! What a leader must do, and by when: rules L4 to L7 of `docs/inside/leaders.md`.
//!
//! Every duty has one deadline: the time when the duty began, plus what it costs on the configured network, plus
//! [`SLACK`], plus the [delay that the members measure](super::delay). A leader that is past a deadline spends its
//! [`Grace`], and once the grace is gone we complain. The leader's duties are:
//!
//! - to send heartbeats;
//! - to certify a block in a new view, and after that a block each second, or every four while the ring has no project;
//! - to certify each guaranteed request that we forward.
//!
//! Best-effort requests have the same deadline. But a leader may miss that deadline, and may say that it is busy,
//! for as long as it is [working hard](super::throughput).

use std::collections::VecDeque;
use std::time::Duration;

use keel_execution::Rules;
use keel_machine::flow::RateLimit;
use keel_machine::{Instant, LinkProbe, RareEvent};
use keel_proof::{RequestKey, ServerId, Time};

use super::delay::{Lateness, Peaks};
use super::grace::Grace;
use super::health::Health;
use super::next_leader::SUSPECTED_FOR;
use super::peers::SILENCE;
use super::relay_turns::RelayTurns;
use super::{Ctx, Effect, MOST_DELAY_TO_FILL, Pacemaker};
use crate::pool::{Class, Pool};
use crate::timers::HEARTBEAT;

/// The time allowed for batching, scheduling, and the queue that a leader's window permits. A faulty leader can add
/// this much to every save without being replaced.
pub(crate) const SLACK: Duration = Duration::from_millis(60);

/// The grace for missed duties: its size, and the rate at which it is earned back. Any server stalls now and then.
/// With this rate a leader can be late for 1/200 of the time, which is too little to reach the 99th percentile of
/// saves.
const HICCUP_GRACE: (Duration, u32) = (Duration::from_millis(160), 200);

/// The grace for a leader that has a backlog and is not yet working hard, as while its window and its connections
/// warm up. It is earned back at 1/20 of the time.
const BACKLOG_GRACE: (Duration, u32) = (Duration::from_millis(2500), 20);

/// A new leader is not judged for this long, for every f+1 leaders that have failed in a row. One of those was honest, so
/// something delays the ring that the members do not measure. There is no cap, so some view is long enough in the end.
const BACKOFF: Duration = Duration::from_millis(400);

/// The backoff ends once a leader has certified blocks for this long without being late.
const PROVEN_AFTER: Duration = Duration::from_millis(750);

/// How long after our own start no deadline runs, since the other servers may start a little later. A member that has
/// already waited for them under rule R1 gives no more.
const START_GRACE: Duration = Duration::from_millis(1500);

/// The allowance for lost packets fades this many times more slowly than time passes.
const LOSSES_FADE: u32 = 200;

/// A relayed request costs two messages for each member, so a member relays only this many new requests a second,
/// and as many overdue requests.
const RELAYS_PER_SECOND: u32 = 5;

/// How often a member reminds the leader of its waiting requests, while one is overdue and the leader is not busy.
const REMINDERS_PER_SECOND: u64 = 2;

/// A guaranteed request that is this far past its deadline shows that the leader does not serve, and that the members
/// have failed to replace it. We tell the operator so, for less time than the request's outcome would be kept.
const CENSORED_AFTER: Duration = Duration::from_secs(3);
const CENSORED_FOR: Duration = Duration::from_secs(240);

/// The waiting requests, with what is needed to tell whether each is still valid.
pub(crate) struct Requests<'a> {
    pub pool: &'a Pool,
    pub rules: Rules,
    pub time: Time,
}

/// The timers and grace with which a member judges its leader.
pub(super) struct Clocks {
    /// No duty counts as having begun before this time, which is a little after our start.
    started: Instant,
    /// How late a quorum's heartbeats have been.
    silence: Lateness,
    /// What the members' measurements add to a save, as of the last check.
    delay: Duration,
    /// The peaks of [`Self::standing_queue`].
    queues: Peaks,
    our_link: Option<LinkProbe>,
    /// The part of the delay that we put down to lost packets, and when we last did.
    losses: (Duration, Instant),
    /// When a block last became final in this view. `None` until one has.
    last_certified: Option<Instant>,
    /// How long after that the next block may be proposed.
    block_interval: Duration,
    view_entered: Instant,
    /// The guaranteed requests that we are timing, each with the time when we forwarded it, oldest first.
    guaranteed: VecDeque<(Instant, RequestKey)>,
    /// The same, for best-effort requests.
    best_effort: VecDeque<(Instant, RequestKey)>,
    /// Limits the relays of requests that the leader neglected.
    samples: RateLimit<0>,
    overdue_relays: RateLimit<0>,
    relay_turns: RelayTurns,
    reminders: RateLimit<0>,
    /// Whether the leader failed to propose in time the last request that we, or a member that relayed it,
    /// witnessed.
    neglected_last: bool,
    /// The last request that this leader has held back for [`CENSORED_AFTER`], and when we last saw it wait.
    censored: Option<(RequestKey, Instant)>,
    hiccup_grace: Grace,
    backlog_grace: Grace,
    /// How many leaders in a row have failed.
    failed_leaders: usize,
    /// The time of the first certificate since the leader was last late.
    on_time_since: Option<Instant>,
    /// When the leader's next deadline passes or its grace runs out, which may be between two ticks.
    next_check: Option<Instant>,
}

impl Clocks {
    pub fn new(now: Instant) -> Self {
        Self {
            started: now,
            silence: Lateness::default(),
            delay: Duration::ZERO,
            queues: Peaks::default(),
            our_link: None,
            losses: (Duration::ZERO, now),
            last_certified: Some(now),
            block_interval: keel_machine::IDLE_BLOCK_INTERVAL,
            view_entered: now,
            guaranteed: VecDeque::new(),
            best_effort: VecDeque::new(),
            samples: RateLimit::default(),
            overdue_relays: RateLimit::default(),
            relay_turns: RelayTurns::default(),
            reminders: RateLimit::default(),
            neglected_last: false,
            censored: None,
            hiccup_grace: Grace::new(now, HICCUP_GRACE.0, HICCUP_GRACE.1),
            backlog_grace: Grace::new(now, BACKLOG_GRACE.0, BACKLOG_GRACE.1),
            failed_leaders: 0,
            on_time_since: None,
            next_check: None,
        }
    }

    pub fn check_now(&mut self, now: Instant) {
        self.next_check = Some(now);
    }

    pub fn on_caught_up(&mut self, now: Instant, has_waited: bool) {
        self.started = if has_waited { now } else { now + START_GRACE };
    }

    /// Sets the grace for the next leader. A negligent leader is one that was running and did not serve. Its
    /// successor may be its accomplice, and so gets no fresh grace until f+1 have failed.
    pub fn on_leader_failed(&mut self, faults: usize, was_negligent: bool) {
        self.failed_leaders = self.failed_leaders.saturating_add(1);
        if self.failed_leaders > faults || !was_negligent {
            self.hiccup_grace.refill();
        }
    }

    pub fn forget_failures(&mut self) {
        self.failed_leaders = 0;
    }

    pub fn on_entered_view(&mut self, now: Instant) {
        self.view_entered = now;
        self.last_certified = None;
        self.on_time_since = None;
        self.backlog_grace.refill();
        self.forget_requests();
    }

    /// Stops timing all requests. They are about to be forwarded again, to the leader of a new view or epoch.
    pub fn forget_requests(&mut self) {
        self.censored = None;
        self.guaranteed.clear();
        self.best_effort.clear();
    }

    pub fn on_finalized(&mut self, now: Instant, block_interval: Duration) {
        self.block_interval = block_interval;
        self.last_certified = Some(now);
        if now.since(*self.on_time_since.get_or_insert(now)) >= PROVEN_AFTER {
            self.forget_failures();
        }
    }

    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// A short delay is a hiccup, which a save meets once. Beyond the spacing of heartbeats it is a standing queue, in which
    /// a save also waits for the block before its own.
    fn standing_queue(&self) -> Duration {
        self.delay.saturating_sub(HEARTBEAT)
    }

    pub fn has_certified(&self) -> bool {
        self.last_certified.is_some()
    }

    /// How long we have been in this view without an interruption.
    pub fn undisturbed_for(&self, now: Instant) -> Duration {
        now.since(self.started.max(self.view_entered)).saturating_sub(self.delay)
    }

    fn timed(&mut self, class: Class) -> &mut VecDeque<(Instant, RequestKey)> {
        match class {
            Class::Guaranteed => &mut self.guaranteed,
            Class::BestEffort => &mut self.best_effort,
        }
    }
}

impl Pacemaker {
    /// Starts timing a request that we have sent to the leader.
    pub fn on_forwarded(&mut self, now: Instant, request: RequestKey, class: Class) {
        self.clocks.timed(class).push_back((now, request));
    }

    /// Records whether the leader proposed a request in time. We know that as the request's witness (rule L1), or
    /// because its witness relayed it.
    pub fn on_witnessed(&mut self, was_neglected: bool) {
        self.clocks.neglected_last = was_neglected;
    }

    /// Whether a witness should forward a request at once, without waiting for the proposal. A leader that is
    /// always a little late is caught only by timers that start when it gets the request.
    pub fn leader_is_neglectful(&self) -> bool {
        self.clocks.neglected_last
    }

    /// A guaranteed request that the present leader has lately held back for long. It may have been certified since.
    pub fn censored(&self, now: Instant) -> Option<RequestKey> {
        self.clocks.censored.filter(|(_, seen)| now.since(*seen) < CENSORED_FOR).map(|(request, _)| request)
    }

    /// Whether a request that the leader neglected may be relayed to all members now. If so, the relay is counted.
    pub fn take_sample(&mut self, now: Instant) -> bool {
        take_relay(&mut self.clocks.samples, now, self.clocks.delay)
    }

    /// When to [`Self::check_leader`] next, besides at each tick.
    pub fn next_check(&self) -> Option<Instant> {
        self.clocks.next_check
    }

    /// Checks the leader against its deadlines, and complains if we want another view for any reason.
    pub fn check_leader(&mut self, ctx: &mut Ctx, requests: &Requests) {
        self.clocks.next_check = None;
        self.measure_delay(ctx);
        if !ctx.may_vote {
            return self.clocks.forget_requests();
        }
        self.repeat_last_word(ctx);
        if self.is_changing_view_alone() {
            self.clocks.view_entered = ctx.now;
            return;
        }
        // A change of view that is no leader's fault can wait for a quorum.
        let has_quorum = self.has_quorum(ctx.now);
        if self.should_resign(ctx, has_quorum) {
            ctx.effects.push(Effect::Rare(RareEvent::Resigned));
            self.complain(ctx, self.view.next());
        } else if let Some(reason) = self.reason_to_complain(ctx, requests) {
            if !self.is_complaining(ctx.now) {
                ctx.effects.push(Effect::Rare(reason));
            }
            ctx.effects.push(Effect::Suspect(self.leader(), SUSPECTED_FOR));
            self.complain(ctx, self.next_good_view(ctx));
        } else if has_quorum
            && let Some(view) = [self.view_for_strays(ctx), self.home_view(ctx), self.carried_view]
                .into_iter()
                .flatten()
                .min()
        {
            self.complain(ctx, view);
        }
        let silent_from = self.listen_to_leader(ctx);
        self.clocks.next_check = self.clocks.next_check.into_iter().chain(silent_from).min();
    }

    /// Rule L7. No leader can make progress without a quorum, so a quorum's silence is a delay like any other. While
    /// it lasts, each deadline recedes faster than time passes.
    fn measure_delay(&mut self, ctx: &Ctx) {
        let now = ctx.now;
        self.clocks
            .silence
            .note(now, now.since(self.last_heard_a_quorum(now).max(self.clocks.started) + HEARTBEAT));
        let own = ctx.delay.on_a_save(now, &self.committee);
        let reported = self.reported_delay(now).max(self.needed_delay(now));
        self.clocks.delay = own.max(reported).max(self.clocks.silence.lately(now));
        // Large blocks would queue on our own link as its padding did, so we could do no better than a leader that sends them.
        let our_link = ctx.context.uplink.tcp.probe(self.others(), self.committee.faults());
        self.clocks.our_link = our_link;
        if let Some(link) = our_link
            && ctx.throughput.effort(now, self.leader(), our_link) >= 1.0
        {
            // They also lose packets far more often than heartbeats do. A delay that no lag explains is taken for such losses.
            let losses = self.clocks.delay.saturating_sub(ctx.delay.own_lag(now) * 4).min(SLACK);
            // Heartbeats meet a loss only every few seconds, so the figure fades slowly.
            let (earlier, as_of) = self.clocks.losses;
            let losses = losses.max(earlier.saturating_sub(now.since(as_of) / LOSSES_FADE));
            self.clocks.losses = (losses, now);
            self.clocks.delay += link.queueing.min(HEARTBEAT).max(losses) * 2;
        }
        self.clocks.queues.note(now, self.clocks.standing_queue());
    }

    pub(super) fn has_quorum(&self, now: Instant) -> bool {
        now.since(self.last_heard_a_quorum(now)) <= SILENCE
    }

    /// The members that run and cannot vote, if we lack a quorum.
    pub fn unfit_and_needed(&self, now: Instant) -> impl Iterator<Item = ServerId> + '_ {
        self.others().filter(move |member| {
            self.peers.is_alive(now, *member)
                && self.peers.fit_for(now, *member).is_none()
                && !self.has_quorum(now)
        })
    }

    /// Since this time, we have heard from enough fit members to make a quorum with us.
    pub fn last_heard_a_quorum(&self, now: Instant) -> Instant {
        let mut times =
            Vec::from_iter(self.others().filter_map(|member| self.peers.last_fit(member)).chain([now]));
        times.sort_unstable();
        times.into_iter().nth_back(self.committee.quorum() - 1).unwrap_or_default()
    }

    /// Whether we lead a view in which we cannot propose, or are about to stop, or know ourselves slow. A leader that can
    /// goes on proposing until the view has changed.
    fn should_resign(&self, ctx: &Ctx, has_quorum: bool) -> bool {
        self.leader() == self.me
            && !self.is_changing_view
            && (has_quorum && (!ctx.is_proposing || ctx.is_stopping || self.ails(ctx))
                || self.is_slow_alone(ctx))
    }

    /// Rule L11.
    fn ails(&self, ctx: &Ctx) -> bool {
        self.own_health(ctx) == Health::Ailing && self.has_a_sound_heir(ctx)
    }

    /// Rule L6: whether an honest member complains of us, and we lag far more than the others, so that another would do better.
    fn is_slow_alone(&self, ctx: &Ctx) -> bool {
        ctx.delay.on_a_save(ctx.now, &self.committee) > MOST_DELAY_TO_FILL + self.reported_delay(ctx.now) * 2
            && self.complainers(ctx.now).count() > self.committee.faults()
    }

    /// The reason to complain about the leader, if there is one.
    fn reason_to_complain(&mut self, ctx: &mut Ctx, requests: &Requests) -> Option<RareEvent> {
        if self.charges.has_cheated || ctx.convicted.contains(&self.leader()) {
            return Some(RareEvent::ComplainedLeaderCheated);
        }
        if self.charges.has_resigned {
            return Some(RareEvent::ComplainedLeaderGone);
        }
        let missed_duty = self.missed_duty(ctx, requests);
        let is_throttling = self.is_throttling(ctx, requests);
        let is_seconded = self.should_second(ctx.now).then_some(RareEvent::ComplainedWithOthers);
        let fault = missed_duty.or(is_throttling.then_some(RareEvent::ComplainedLowThroughput));
        fault.filter(|_| self.judged_from() <= ctx.now).or(is_seconded)
    }

    /// The leader is not judged before this time, because of our start or the [`BACKOFF`].
    pub(super) fn judged_from(&self) -> Instant {
        let backoff = BACKOFF * (self.clocks.failed_leaders / (self.committee.faults() + 1)) as u32;
        if backoff.is_zero() { self.clocks.started } else { self.deadline(self.clocks.view_entered, backoff) }
    }

    /// Rule L4: the deadline of a duty that began at `began`, and takes `cost` on the configured network.
    fn deadline(&self, began: Instant, cost: Duration) -> Instant {
        began.max(self.clocks.started) + cost + self.allowance()
    }

    /// A request that has stood in a queue is late by that much, even if the queue has since drained.
    fn request_deadline(&self, forwarded: Instant, cost: Duration) -> Instant {
        let drained = self.clocks.queues.worst_since(forwarded).saturating_sub(self.clocks.standing_queue());
        self.deadline(forwarded, cost) + drained * 2
    }

    /// What a deadline allows beyond the network's time.
    fn allowance(&self) -> Duration {
        SLACK + self.clocks.delay + self.clocks.standing_queue()
    }

    /// How long a leader may let requests gather for a block, and still be well within its deadlines.
    pub fn time_to_gather(&self) -> Duration {
        self.allowance() / 3
    }

    /// Charges the leader's grace for its most overdue duty. Returns the reason to complain if the grace is gone,
    /// and otherwise schedules the next check.
    fn missed_duty(&mut self, ctx: &mut Ctx, requests: &Requests) -> Option<RareEvent> {
        let (now, save_time) = (ctx.now, self.save_time(ctx));
        let last_heartbeat =
            if self.leader() == self.me { Some(now) } else { self.peers.last_fit(self.leader()) };
        let heartbeat = self.deadline(last_heartbeat.unwrap_or_default(), HEARTBEAT * 2);
        let block = match self.clocks.last_certified {
            Some(last) => self.deadline(last, self.clocks.block_interval + save_time),
            // A view change adds two one-way delays to the four of a save.
            None => self.deadline(self.clocks.view_entered, save_time * 3 / 2),
        };
        let request = self.oldest_deadline(ctx, requests, Class::Guaranteed);
        let duties = [
            (Some(heartbeat), RareEvent::ComplainedLeaderGone),
            (Some(block), RareEvent::ComplainedNoProgress),
            (request, RareEvent::ComplainedLeaderLate),
        ];
        let (deadline, reason) = duties.into_iter().filter_map(|(at, why)| Some((at?, why))).min()?;

        self.clocks.hiccup_grace.spend(now, now.since(deadline));
        if deadline < now {
            self.clocks.on_time_since = None;
        }
        let grace = self.clocks.hiccup_grace.left();
        if deadline < now && grace.is_zero() {
            return Some(reason);
        }
        self.clocks.next_check =
            Some(if deadline < now { now + grace } else { deadline } + Duration::from_millis(1));
        None
    }

    /// Rule L5: whether the leader has had a backlog for too long without working hard.
    fn is_throttling(&mut self, ctx: &mut Ctx, requests: &Requests) -> bool {
        let now = ctx.now;
        let is_excused = self.is_working_hard(ctx);
        if is_excused {
            self.clocks.backlog_grace.refill();
            self.excuse_overdue(ctx);
        }
        let overdue_by = now.since(self.oldest_deadline(ctx, requests, Class::BestEffort).unwrap_or(now));
        if !overdue_by.is_zero() && !self.leader_is_busy() {
            self.remind_leader(ctx, requests.pool);
        }
        let behind_by = if self.leader_is_busy() { Duration::MAX } else { overdue_by };
        self.clocks.backlog_grace.spend(now, if is_excused { Duration::ZERO } else { behind_by });
        !behind_by.is_zero() && self.clocks.backlog_grace.left().is_zero()
    }

    /// Rule L5: whether the leader does as much as we could expect of another. That is less as the members' delay grows,
    /// and nothing once that delay fills its window.
    pub fn is_working_hard(&self, ctx: &Ctx) -> bool {
        let owed = 1.0 - self.clocks.delay.div_duration_f64(MOST_DELAY_TO_FILL);
        ctx.throughput.effort(ctx.now, self.leader(), self.clocks.our_link) >= owed
    }

    /// Sends the leader the ids of our waiting best-effort requests again. The leader may have been busy the first
    /// time, and so have asked for none of them. We cannot rely on the client's retries, since a client that wants
    /// the leader deposed will not retry.
    fn remind_leader(&mut self, ctx: &mut Ctx, pool: &Pool) {
        if self.clocks.reminders.is_open(ctx.now) {
            self.clocks.reminders.spend(ctx.now, 1, REMINDERS_PER_SECOND);
            let timed = self.clocks.best_effort.iter().map(|(_, request)| *request);
            ctx.effects.extend(timed.filter(|request| pool.get(request).is_some()).map(Effect::NameAgain));
        }
    }

    /// Stops timing the best-effort requests that are overdue. Their clients will offer them again.
    fn excuse_overdue(&mut self, ctx: &mut Ctx) {
        let cost = self.save_time(ctx);
        while let Some(&(forwarded, request)) = self.clocks.best_effort.front()
            && self.request_deadline(forwarded, cost) < ctx.now
        {
            self.clocks.best_effort.pop_front();
            ctx.effects.push(Effect::StopTiming(request));
        }
    }

    /// The deadline of the oldest request of this class that the leader still owes. If that request is overdue,
    /// this also relays one of the class's overdue requests to all members.
    fn oldest_deadline(&mut self, ctx: &mut Ctx, requests: &Requests, class: Class) -> Option<Instant> {
        let cost = self.save_time(ctx);
        loop {
            let &(forwarded, request) = self.clocks.timed(class).front()?;
            // A request that was forwarded again, for example with renewed receipts, has a later entry. Skip the
            // old entry.
            if let Some(pending) =
                requests.pool.get(&request).filter(|pending| pending.forwarded == Some(forwarded))
            {
                let deadline = self.request_deadline(forwarded, cost);
                if ctx.now <= deadline {
                    return Some(deadline);
                }
                if pending.is_owed(&requests.rules, requests.time) {
                    if class == Class::Guaranteed && ctx.now.since(deadline) >= CENSORED_AFTER {
                        self.clocks.censored = Some((request, ctx.now));
                    }
                    if take_relay(&mut self.clocks.overdue_relays, ctx.now, self.clocks.delay)
                        && let Some(request) = self.next_to_relay(ctx, requests.pool, class)
                    {
                        ctx.effects.push(Effect::Relay(request));
                    }
                    return Some(deadline);
                }
                ctx.effects.push(Effect::Forget(request));
            }
            self.clocks.timed(class).pop_front();
        }
    }

    /// The overdue request of this class whose turn it is to be relayed.
    fn next_to_relay(&mut self, ctx: &Ctx, pool: &Pool, class: Class) -> Option<RequestKey> {
        let timed = match class {
            Class::Guaranteed => &self.clocks.guaranteed,
            Class::BestEffort => &self.clocks.best_effort,
        };
        let cost = self.save_time(ctx);
        let overdue =
            timed.partition_point(|(forwarded, _)| self.request_deadline(*forwarded, cost) < ctx.now);
        self.clocks.relay_turns.take(ctx.now, pool, timed.range(..overdue))
    }

    /// What a save costs on the configured network: from our sending a request to our having its certificate, if
    /// the f nearest members are silent. Each of the two votes may wait for a sync that is under way and then needs
    /// its own. The same goes for the one signature that covers both votes.
    pub fn save_time(&self, ctx: &Ctx) -> Duration {
        *self.save_time.get_or_init(|| self.compute_save_time(ctx))
    }

    fn compute_save_time(&self, ctx: &Ctx) -> Duration {
        let (context, committee) = (ctx.context, &self.committee);
        let leader = committee.leader(self.view).site;
        let here = committee.member(self.me).map_or(leader, |member| member.site);
        let network = context.directory.save_time(committee, leader, here, committee.members.len());
        network + context.sync_time * 4 + context.sign_time * 2
    }
}

/// In a slow ring every leader neglects requests, and relays would only add to the load. So they are further apart by the
/// members' delay, up to ten times as far.
fn take_relay(limit: &mut RateLimit<0>, now: Instant, delay: Duration) -> bool {
    let is_open = limit.is_open(now);
    if is_open {
        limit.spend(now, 1 + (delay * RELAYS_PER_SECOND).as_secs().min(9), RELAYS_PER_SECOND.into());
    }
    is_open
}
