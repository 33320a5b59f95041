//! The liveness rules: when a member complains about its leader, which view it asks for, and when it leaves its
//! view. `docs/inside/leaders.md` states the policy, as rules L1 to L14.
//!
//! The pacemaker cannot touch the vote state, so nothing here affects safety. It is told of each change of view,
//! and answers with [`Effect`]s.
//!
//! - [`deadline`] says what a leader must do, and by when. It uses the [`delay`] that we measure,
//!   the leader's [`grace`], and the leader's [`throughput`].
//! - [`silence`] finds a leader that has gone, and [`health`] one that ails. Both go by the servers' [`vitals`].
//! - [`next_leader`] picks the view to ask for.
//! - [`view_sync`] counts complaints (rule V1), and keeps the members in one view.
//! - [`peers`] holds what the other members' heartbeats say.

mod deadline;
mod delay;
mod grace;
mod health;
mod next_leader;
mod peers;
mod relay_turns;
mod silence;
mod throughput;
mod view_sync;
mod vitals;

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::flow::BanList;
use keel_machine::flow::Rate;
use keel_machine::{Context, Instant, RareEvent};
use keel_proof::{Committee, Epoch, Height, RequestKey, ServerId, View};
use keel_wire::consensus::Progress;

use self::deadline::Clocks;
pub(crate) use self::deadline::{Requests, SLACK};
pub(crate) use self::delay::MeasuredDelay;
pub(crate) use self::health::Health;
pub(crate) use self::peers::Peers;
use self::silence::Doubts;
pub(crate) use self::throughput::{Throughput, is_by_a_writer};
use self::view_sync::ViewSync;
pub(crate) use self::vitals::Vitals;

/// The least weight of requests that a member may have guaranteed at a time (rule L2): eight saves of 4 KiB.
pub(crate) const LEAST_GUARANTEED: usize = 96 * 1024;

/// The most measured delay that a leader adds to its expected block time. The members soon forget a delay that they
/// have measured, so a leader must not rely on much of it.
const MOST_DELAY_TO_FILL: Duration = Duration::from_millis(400);

/// One member's view of one ring's leader and peers.
pub(crate) struct Pacemaker {
    me: ServerId,
    committee: Arc<Committee>,
    view: View,
    /// Whether the view has yet to begin.
    is_changing_view: bool,
    /// [`Self::save_time`], for as long as the view, the committee and the directory stay the same.
    save_time: OnceCell<Duration>,
    peers: Peers,
    clocks: Clocks,
    /// The weight a second that this ring has lately certified.
    rate: Rate,
    view_sync: ViewSync,
    charges: Charges,
    /// The leaders that were replaced, and should be skipped for a while. The list is our own opinion, and only
    /// affects which view we ask for. So members need not agree on it, and it outlives the epoch.
    deposed: BanList,
    /// The view to ask for at the start of an epoch whose first leader was replaced during the handover.
    carried_view: Option<View>,
}

/// What is held against the present leader. It all ends with the view, or with the epoch.
#[derive(Default)]
struct Charges {
    doubts: Doubts,
    has_resigned: bool,
    /// Whether the leader has proposed an invalid block.
    has_cheated: bool,
}

/// The pacemaker's read-only view of the rest of the server, and the place for its output.
pub(crate) struct Ctx<'a> {
    pub now: Instant,
    pub context: &'a Context,
    pub delay: &'a MeasuredDelay,
    pub throughput: &'a Throughput,
    pub vitals: &'a Vitals,
    /// The servers that were lately caught lying, in any ring.
    pub liars: &'a BanList,
    /// The servers that we have lately complained of as leaders, in any ring.
    pub suspects: &'a BanList,
    /// The members that are proven to have signed conflicting statements with their present keys.
    pub convicted: BTreeSet<ServerId>,
    /// Whether the member has caught up with the ring since it started (rule R1).
    pub is_caught_up: bool,
    pub may_vote: bool,
    pub is_proposing: bool,
    /// Whether the server is about to stop.
    pub is_stopping: bool,
    pub effects: Vec<Effect>,
}

/// What the pacemaker asks the replica to do.
pub(crate) enum Effect {
    /// Tell the other members that we would rather be in this view.
    Complain(View),
    /// Tell them so, because the leader is silent (rule L12).
    Doubt(View),
    /// Leave the present view for this one (rule V1).
    EnterView(View),
    /// Send our VIEW-CHANGE or our votes again, since the view has still certified nothing.
    Repeat,
    /// Add this leader to [`Ctx::suspects`] for this long.
    Suspect(ServerId, Duration),
    /// Forward this request to every member, so that they all time the leader with it.
    Relay(RequestKey),
    /// Drop this request, which the leader no longer has to propose.
    Forget(RequestKey),
    /// The leader is excused for being late with this request. Forward it again when its client next retries.
    StopTiming(RequestKey),
    /// Send the leader this request's id again, to remind the leader that we hold the request.
    NameAgain(RequestKey),
    /// A rare path was taken, which the log and the metrics should show.
    Rare(RareEvent),
}

impl Pacemaker {
    pub fn new(now: Instant, me: ServerId, committee: Arc<Committee>) -> Self {
        Self {
            me,
            view: committee.first_view,
            committee,
            is_changing_view: false,
            save_time: OnceCell::new(),
            peers: Peers::default(),
            clocks: Clocks::new(now),
            rate: Rate::default(),
            view_sync: ViewSync::default(),
            charges: Charges::default(),
            deposed: BanList::default(),
            carried_view: None,
        }
    }

    /// Copies the parent ring's opinion of the members, for a child ring that has just split off.
    pub fn inherit(&mut self, parent: &Self) {
        self.peers = parent.peers.for_child_ring();
        self.deposed = parent.deposed.clone();
    }

    /// Moves to a new epoch.
    pub fn on_epoch(&mut self, now: Instant, committee: Arc<Committee>) {
        // Members that have left still get our heartbeats for a while, so that they see the ring go on without
        // them.
        for server in self.committee.servers().filter(|server| *server != self.me) {
            self.peers.welcome(now, server);
        }
        self.set_view(committee.first_view);
        self.committee = committee;
        self.view_sync.on_epoch();
        // The epoch may begin under a leader that was deposed. That leader must not get the backoff that was
        // meant for its successor.
        self.clocks.forget_failures();
    }

    fn set_view(&mut self, view: View) {
        self.view = view;
        self.save_time = OnceCell::new();
        self.charges = Charges::default();
        self.carried_view = None;
    }

    pub fn on_directory(&mut self) {
        self.save_time = OnceCell::new();
    }

    /// Sets the view that the vote log held at a restart.
    pub fn on_restored(&mut self, view: View, is_changing_view: bool) {
        self.set_view(view);
        self.is_changing_view = is_changing_view;
    }

    /// Called when the member has caught up after its start, and may vote from now on.
    pub fn on_caught_up(&mut self, now: Instant, has_waited: bool) {
        self.clocks.on_caught_up(now, has_waited);
    }

    /// Called when the member has left its view for `view`, whatever the cause. Returns whether that deposed the
    /// last leader.
    pub fn on_entered_view(&mut self, ctx: &Ctx, view: View) -> bool {
        let was_deposed = self.judge_outgoing_leader(ctx, view);
        self.set_view(view);
        self.is_changing_view = true;
        // The new leader's link may be narrower, so the guaranteed shares start small.
        self.rate = Rate::default();
        self.view_sync.on_entered_view(ctx.now, self.me, view);
        self.clocks.on_entered_view(ctx.now);
        was_deposed
    }

    pub fn on_began_view(&mut self) {
        self.is_changing_view = false;
        self.clocks.forget_requests();
    }

    /// Called when blocks of this total weight have become final. The last of them is of `epoch`, and the next block is
    /// due within `interval`.
    pub fn on_finalized(&mut self, now: Instant, epoch: Epoch, weight: usize, interval: Duration) {
        self.carried_view.take_if(|_| epoch == self.committee.epoch);
        self.clocks.on_finalized(now, interval);
        self.rate.add(now, weight);
    }

    pub fn on_closed(&mut self, now: Instant, server: ServerId) {
        if server == self.leader() {
            self.clocks.check_now(now);
        }
    }

    pub fn on_invalid_proposal(&mut self) {
        self.charges.has_cheated = true;
    }

    pub fn leader_has_cheated(&self) -> bool {
        self.charges.has_cheated
    }

    pub fn on_heartbeat(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        progress: Progress,
        our_height: Height,
        rest: Duration,
    ) {
        let is_member = self.committee.member(from).is_ok();
        if is_member || progress.epoch > self.committee.epoch {
            self.peers.hear(ctx.now, from, progress, our_height, rest);
        }
        if is_member && progress.epoch == self.committee.epoch {
            self.on_member_entered(ctx, from, progress.view);
        }
    }

    /// Called when a server has sent a SYNC. That server then gets our heartbeats for a while, even if it is no
    /// member.
    pub fn on_sync(&mut self, now: Instant, from: ServerId) {
        self.peers.welcome(now, from);
    }

    pub fn leader_is_busy(&self) -> bool {
        self.peers.says_busy(self.leader())
    }

    /// The weight of requests that one member may have guaranteed at a time (rule L2). With this share, all members
    /// together ask the leader for less than it has lately been certifying, however narrow its link.
    pub fn guaranteed_share(&self, ctx: &Ctx) -> usize {
        let in_flight = self.rate.per_second(ctx.now) * self.save_time(ctx).as_secs_f64();
        (in_flight as usize / self.committee.members.len()).max(LEAST_GUARANTEED)
    }

    /// How long the members expect one of our blocks to take if we lead, before any slack. It includes the delay
    /// that they report.
    pub fn expected_block_time(&self, ctx: &Ctx) -> Duration {
        self.save_time(ctx) + self.reported_delay(ctx.now).min(MOST_DELAY_TO_FILL)
    }

    /// The (f+1)th highest delay that the other members report, which at least one honest member measures.
    fn reported_delay(&self, now: Instant) -> Duration {
        let mut delays = Vec::from_iter(self.others().map(|member| self.peers.delay_of(now, member)));
        delays.sort_unstable();
        delays.into_iter().nth_back(self.committee.faults()).unwrap_or_default()
    }

    /// The delay of the slowest member that every quorum needs, since others are silent or unfit. If it lies, it could as well
    /// hold its votes back.
    fn needed_delay(&self, now: Instant) -> Duration {
        let fit = self.others().filter(|member| self.peers.fit_for(now, *member).is_some());
        let mut delays = Vec::from_iter(fit.map(|member| self.peers.delay_of(now, member)));
        delays.sort_unstable();
        delays.get(self.committee.quorum() - 2).copied().unwrap_or_default()
    }

    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    fn leader(&self) -> ServerId {
        self.committee.leader(self.view).server
    }

    fn others(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.committee.servers().filter(|server| *server != self.me)
    }
}
