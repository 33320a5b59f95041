//! What a leader must do, and by when. A member complains, and keeps voting, when
//!
//! - a request that it forwarded is not certified within the bound. It then relays that request to the
//!   others, so that their clocks run too;
//! - a heartbeat is overdue by the bound;
//! - the leader has fallen silent, has resigned, or was caught cheating;
//! - a new view does not begin, or certifies nothing.
//!
//! The bound is made from the configured delays and our own [`super::drag`], so no leader can stretch it by
//! being slow, but only by keeping us busy, and by a second at most. It may be overstepped for a moment: see
//! [`super::patience`].

use std::collections::VecDeque;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::{RequestKey, Time};
use keel_rules::Rules;

use super::peers::SILENCE;
use super::view_sync::COMPLAINT_SPACING;
use super::{Ctx, Effect, HEARTBEAT, Pacemaker};
use crate::pool::Pool;
use crate::pool::window::QUEUEING;

/// For batching and scheduling. A malicious leader can add about this much to a save.
const SLACK: Duration = Duration::from_millis(60);

/// A member that stalls again and again excuses the leader each time, so its other clocks never run out.
/// Longer than a heartbeat and the grace at a start together.
const BARREN: Duration = Duration::from_secs(3);

/// Servers that start together do not start at the same instant. The second runs from the end of the roll call.
const START_GRACE: Duration = Duration::from_secs(2);
const ROLL_GRACE: Duration = Duration::from_secs(1);

/// The waiting requests, and what it takes to tell whether a leader must still take one.
pub(crate) struct Requests<'a> {
    pub pool: &'a Pool,
    pub rules: Rules,
    pub time: Time,
}

pub(super) struct Clocks {
    opened: Instant,
    /// No clock runs from before this.
    excused_until: Instant,
    last_certified: Instant,
    /// For how long since then, or since the view changed, a quorum has been in touch. No excuse takes that back.
    barren: Duration,
    last_look: Instant,
    /// Since when a new view has owed its first certificate. Beginning late earns its leader no more time.
    unproven_since: Option<Instant>,
    /// When we forwarded each request, oldest first: those beyond the guaranteed shares, and those within.
    timed: [VecDeque<(Instant, RequestKey)>; 2],
    /// When the oldest guaranteed request falls due or patience with it runs out, which may be between two ticks.
    next_look: Option<Instant>,
    next_relay: Instant,
}

impl Clocks {
    pub fn new(now: Instant) -> Self {
        Self {
            opened: now,
            excused_until: now,
            last_certified: now,
            barren: Duration::ZERO,
            last_look: now,
            unproven_since: None,
            timed: Default::default(),
            next_look: None,
            next_relay: now,
        }
    }

    pub fn on_epoch(&mut self) {
        self.unproven_since = None;
    }

    pub fn on_caught_up(&mut self, now: Instant) {
        self.excused_until = (self.opened + START_GRACE).max(now + ROLL_GRACE);
    }

    pub fn on_entered_view(&mut self, now: Instant) {
        self.unproven_since = Some(now);
        self.barren = Duration::ZERO;
        self.excused_until = now;
    }

    pub fn on_began_view(&mut self, now: Instant) {
        self.excused_until = now;
        self.timed = Default::default();
    }

    pub fn on_finalized(&mut self, now: Instant) {
        self.last_certified = now;
        self.barren = Duration::ZERO;
        self.unproven_since = None;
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

impl Pacemaker {
    /// We have sent this request to the leader.
    pub fn on_forwarded(&mut self, now: Instant, request: RequestKey, guaranteed: bool) {
        self.clocks.timed[usize::from(guaranteed)].push_back((now, request));
    }

    /// When to [`Self::look`] next, besides at each tick.
    pub fn next_look(&self) -> Option<Instant> {
        self.clocks.next_look
    }

    /// Checks the leader against its deadlines. `stalled` says that this server itself has just been unable to run.
    pub fn look(&mut self, ctx: &mut Ctx, requests: &Requests, stalled: bool) {
        let now = ctx.now;
        self.clocks.next_look.take_if(|due| *due <= now);
        for timed in &mut self.clocks.timed {
            while timed.pop_front_if(|(_, request)| requests.pool.get(request).is_none()).is_some() {}
        }
        if !ctx.may_vote {
            return;
        }
        self.repeat_view_change(ctx);
        let changing_alone = self.is_changing_view_alone();
        let passed = now.since(std::mem::replace(&mut self.clocks.last_look, now));
        if self.has_heard_a_quorum_within(now, BARREN) && !changing_alone {
            self.clocks.barren += passed.min(BARREN / 3);
        }
        if stalled || !self.has_heard_a_quorum_within(now, SILENCE) {
            // No leader could have done better. But a leader can cause our stalls, and others' late pulses.
            self.clocks.excuse(now);
            if let Some(grievance) = self.inexcusable_grievance(ctx) {
                self.complain_of(ctx, grievance);
            }
            return;
        }
        if self.patience.take_pace().is_some_and(|quickest| quickest <= self.save_time(ctx) + SLACK)
            && !ctx.drag.is_strained(now)
        {
            self.patience.forget_failures();
        }

        if changing_alone {
            self.clocks.excuse(now);
        } else if self.should_resign(ctx) {
            ctx.effects.push(Effect::Rare("resigned"));
            self.complain(ctx, self.view.next());
        } else if let Some(grievance) = self.grievance(ctx, requests) {
            self.complain_of(ctx, grievance);
        } else if let Some(view) = self.view_for_strays(ctx).into_iter().chain(self.home_view(ctx)).min() {
            self.complain(ctx, view);
        }
    }

    fn has_heard_a_quorum_within(&self, now: Instant, period: Duration) -> bool {
        let heard = self.others().filter(|member| self.peers.was_fit_within(now, *member, period));
        1 + heard.count() >= self.committee.quorum()
    }

    /// A leader that is about to stop goes on proposing until the view has changed.
    fn should_resign(&self, ctx: &Ctx) -> bool {
        self.leader() == self.me && !self.is_changing_view && (!ctx.is_proposing || ctx.is_stopping)
    }

    /// Why the leader should go, if it should.
    fn grievance(&mut self, ctx: &mut Ctx, requests: &Requests) -> Option<&'static str> {
        let (bound, stretch) = (self.bound(ctx), self.patience.stretch());
        if let Some(grievance) = self.inexcusable_grievance(ctx) {
            Some(grievance)
        } else if self.leader_resigned || self.leader_is_silent(ctx) {
            Some("complained of a leader that is gone")
        } else if self.is_changing_view {
            let late = self.clocks.undisturbed_for(ctx.now) > bound * 3 / 2 + stretch;
            late.then_some("complained of a view that did not begin")
        } else {
            let bound = if self.is_overloaded(ctx) { bound + QUEUEING } else { bound };
            self.is_too_late(ctx, requests, bound).then_some("complained of a leader that is late")
        }
    }

    /// The grievances that no stall of ours explains.
    fn inexcusable_grievance(&self, ctx: &Ctx) -> Option<&'static str> {
        if self.leader_cheated || ctx.convicted.contains(&self.leader()) {
            Some("complained of a leader that cheated")
        } else if self.clocks.barren > BARREN + self.bound(ctx) * 3 / 2 + self.patience.stretch() {
            Some("complained of a leader that certifies nothing")
        } else {
            None
        }
    }

    fn complain_of(&mut self, ctx: &mut Ctx, grievance: &'static str) {
        if !self.is_complaining(ctx.now) {
            ctx.effects.push(Effect::Rare(grievance));
        }
        self.complain(ctx, self.next_good_view(ctx));
    }

    /// A pulse has half as far to go as a save.
    fn leader_is_silent(&self, ctx: &Ctx) -> bool {
        let last_fit = self.clocks.clock_from(self.peers.last_fit(self.leader()).unwrap_or_default());
        let drag = ctx.drag.on_a_save(ctx.now, &self.committee) / 2;
        self.leader() != self.me && ctx.now.since(last_fit) > SILENCE + drag + self.patience.with_silence()
    }

    fn is_too_late(&mut self, ctx: &mut Ctx, requests: &Requests, bound: Duration) -> bool {
        let now = ctx.now;
        let [other, guaranteed] = [false, true].map(|kind| self.first_due(ctx, requests, kind, bound));
        if let Some((_, overdue)) = guaranteed.into_iter().chain(other).find(|(due, _)| *due < now)
            && self.clocks.next_relay <= now
        {
            self.clocks.next_relay = now + COMPLAINT_SPACING;
            ctx.effects.push(Effect::Relay(overdue));
        }
        let heartbeat = self.clocks.clock_from(self.clocks.last_certified + HEARTBEAT) + bound;
        let proof = self.clocks.unproven_since.map(|since| since + bound * 3 / 2);
        let strictly_due =
            guaranteed.map(|(due, _)| due).into_iter().chain(proof).fold(heartbeat, Instant::min);
        let otherwise_due = other.map_or(now, |(due, _)| due);

        self.patience.spend(now, now.since(otherwise_due), now.since(strictly_due));
        let [other_left, left] = [false, true].map(|kind| self.patience.left(kind));
        let next_look = if now <= strictly_due { strictly_due } else { now + left };
        let too_late = strictly_due < now && left.is_zero();
        self.clocks.next_look = (!too_late).then(|| next_look + Duration::from_millis(1));
        too_late || otherwise_due < now && other_left.is_zero()
    }

    /// The request of this kind that the leader has owed for longest, and when it is due.
    fn first_due(
        &mut self,
        ctx: &mut Ctx,
        requests: &Requests,
        guaranteed: bool,
        bound: Duration,
    ) -> Option<(Instant, RequestKey)> {
        let (kind, excused) = (usize::from(guaranteed), !guaranteed && self.is_crowded(ctx));
        loop {
            let &(forwarded, request) = self.clocks.timed[kind].front()?;
            if let Some(pending) = requests.pool.get(&request) {
                let due = self.clocks.clock_from(forwarded) + bound;
                if ctx.now <= due || !excused && pending.is_owed(&requests.rules, requests.time) {
                    return Some((due, request));
                }
                ctx.effects.push(if excused { Effect::ForgetSoon(request) } else { Effect::Forget(request) });
            }
            self.clocks.timed[kind].pop_front();
        }
    }

    /// How long a request may take from when we forward it.
    pub(super) fn bound(&self, ctx: &Ctx) -> Duration {
        self.save_time(ctx) + SLACK + ctx.drag.on_a_save(ctx.now, &self.committee)
    }

    /// From our sending a request to our holding its certificate, if the f nearest members are silent.
    /// Each of the two votes may wait for a sync and then needs its own, and likewise their one signature.
    pub fn save_time(&self, ctx: &Ctx) -> Duration {
        let (context, committee) = (ctx.context, &self.committee);
        let leader = committee.leader(self.view).site;
        let here = committee.member(self.me).map_or(leader, |member| member.site);
        let network = context.directory.save_time(committee, leader, here, committee.members.len());
        network + context.sync_time * 4 + context.sign_time * 2
    }
}
