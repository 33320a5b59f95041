//! All of liveness: when a member complains of its leader, which view it asks for, and when it leaves its view.
//!
//! The pacemaker cannot touch the vote state. It is told of each change of view, and answers with [`Effect`]s.
//!
//! - [`deadline`] says what a leader must do, and by when. It rests on the [`delay`] that we measure, the leader's
//!   [`grace`], and its [`throughput`].
//! - [`next_leader`] picks the view to ask for.
//! - [`view_sync`] counts complaints (rule V1), and keeps the members in one view.
//! - [`peers`] holds what the other members say of themselves.

mod deadline;
mod delay;
mod grace;
mod next_leader;
mod peers;
mod throughput;
mod view_sync;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::flow::BanList;
use keel_machine::{Context, Instant, RareEvent};
use keel_proof::{Committee, Height, RequestKey, ServerId, View};
use keel_wire::consensus::Progress;

use self::deadline::Clocks;
pub(crate) use self::deadline::Requests;
pub(crate) use self::delay::MeasuredDelay;
pub(crate) use self::peers::Peers;
pub(crate) use self::throughput::Throughput;
use self::view_sync::ViewSync;
use crate::pool::window::QUEUEING;
use crate::rate::Rate;

/// An idle ring certifies an empty header this often, so that readers can tell idle from stale.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(1);

/// A member may always guarantee this much weight at a time: eight saves of 4 KiB.
const LEAST_GUARANTEED: usize = 96 * 1024;

/// The members soon forget a delay that they have measured, so a leader does not fill much of it with a queue.
const MOST_DELAY_TO_FILL: Duration = Duration::from_millis(400);

pub(crate) struct Pacemaker {
    me: ServerId,
    committee: Arc<Committee>,
    view: View,
    /// Whether the view has yet to begin.
    is_changing_view: bool,
    peers: Peers,
    clocks: Clocks,
    /// The weight that this ring certifies.
    rate: Rate,
    view_sync: ViewSync,
    /// The leaders that were replaced. The list is our own opinion and only steers which view we ask for, so members
    /// need not agree on it, and it outlives the epoch.
    deposed: BanList,
    leader_resigned: bool,
    /// The leader proposed an invalid block.
    leader_cheated: bool,
}

/// What the pacemaker reads of the rest of the server.
pub(crate) struct Ctx<'a> {
    pub now: Instant,
    pub context: &'a Context,
    pub delay: &'a MeasuredDelay,
    pub throughput: &'a Throughput,
    /// The servers that were lately caught lying, in any ring.
    pub liars: &'a BanList,
    /// The members that are proven to have signed conflicting statements with their present keys.
    pub convicted: BTreeSet<ServerId>,
    pub is_caught_up: bool,
    pub may_vote: bool,
    pub is_proposing: bool,
    /// The server is about to stop.
    pub is_stopping: bool,
    pub effects: Vec<Effect>,
}

pub(crate) enum Effect {
    /// Tell the other members that we would rather be in this view.
    Complain(View),
    EnterView(View),
    RepeatViewChange,
    /// Forward this request to every member, so that they all time the leader on it.
    Relay(RequestKey),
    /// The leader need not take this request.
    Forget(RequestKey),
    /// The leader is excused for being late with this request. Forward it again when its client next retries.
    StopTiming(RequestKey),
    /// Tell the leader once more that we hold this request.
    NameAgain(RequestKey),
    /// We have given up the lead of our own will, so the next leader should get our waiting requests early.
    HandOverRequests,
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
            peers: Peers::default(),
            clocks: Clocks::new(now),
            rate: Rate::default(),
            view_sync: ViewSync::default(),
            deposed: BanList::default(),
            leader_resigned: false,
            leader_cheated: false,
        }
    }

    /// A ring that has split off starts with its parent's opinion of the members.
    pub fn inherit(&mut self, parent: &Self) {
        self.peers = parent.peers.for_child_ring();
        self.deposed = parent.deposed.clone();
    }

    pub fn on_epoch(&mut self, now: Instant, committee: Arc<Committee>) {
        // A leaver goes on getting heartbeats for a moment, to see the ring go on without it.
        for server in self.committee.servers().filter(|server| *server != self.me) {
            self.peers.welcome(now, server);
        }
        self.view = committee.first_view;
        self.committee = committee;
        self.leader_resigned = false;
        self.view_sync.on_epoch();
        // The epoch may begin under a leader that was deposed, which must not inherit a longer deadline.
        self.clocks.forget_failures();
    }

    /// A restart has found the member in this view.
    pub fn on_restored(&mut self, view: View, is_changing_view: bool) {
        self.view = view;
        self.is_changing_view = is_changing_view;
    }

    /// The member has caught up after its start, and may vote from now on.
    pub fn on_caught_up(&mut self, now: Instant) {
        self.clocks.on_caught_up(now);
    }

    pub fn on_entered_view(&mut self, ctx: &mut Ctx, view: View) {
        let is_willing = ctx.is_stopping || self.home_view(ctx) == Some(view);
        if self.leader() == self.me && self.committee.leader(view).server != self.me && is_willing {
            ctx.effects.push(Effect::HandOverRequests);
        }
        self.judge_outgoing_leader(ctx, view);
        self.view = view;
        self.is_changing_view = true;
        // The new leader's link may be narrower, so the guaranteed shares start small.
        self.rate = Rate::default();
        self.leader_resigned = false;
        self.leader_cheated = false;
        self.view_sync.on_entered_view(ctx.now, self.me, view);
        self.clocks.on_entered_view(ctx.now);
    }

    pub fn on_began_view(&mut self) {
        self.is_changing_view = false;
        self.clocks.forget_requests();
    }

    /// The final header has moved, over blocks of this weight.
    pub fn on_finalized(&mut self, now: Instant, weight: usize) {
        self.clocks.on_finalized(now);
        self.rate.add(now, weight);
    }

    pub fn on_invalid_proposal(&mut self) {
        self.leader_cheated = true;
    }

    pub fn leader_has_cheated(&self) -> bool {
        self.leader_cheated
    }

    pub fn on_heartbeat(&mut self, ctx: &mut Ctx, from: ServerId, progress: Progress, our_height: Height) {
        let is_member = self.committee.member(from).is_ok();
        if is_member || progress.epoch > self.committee.epoch {
            self.peers.hear(ctx.now, from, progress, our_height);
            self.clocks.on_heartbeat(ctx.now);
        }
        if is_member && progress.epoch == self.committee.epoch {
            self.on_member_entered(ctx, from, progress.view);
        }
    }

    /// A server has asked where the ring stands, and so gets our heartbeats for a while.
    pub fn on_inquiry(&mut self, now: Instant, from: ServerId) {
        self.peers.welcome(now, from);
    }

    pub fn leader_is_busy(&self) -> bool {
        self.peers.says_busy(self.leader())
    }

    /// The weight that one member may have guaranteed at a time. All members together then ask the leader for less
    /// than it has lately been certifying, however narrow its link.
    pub fn guaranteed_share(&self, ctx: &Ctx) -> usize {
        let in_flight = self.rate.per_second(ctx.now) * self.save_time(ctx).as_secs_f64();
        (in_flight as usize / self.committee.members.len()).max(LEAST_GUARANTEED)
    }

    /// What the members allow one of our blocks before any slack, if we lead. It includes the delay that at least one
    /// honest member measures.
    pub fn expected_block_time(&self, ctx: &Ctx) -> Duration {
        let mut delays = Vec::from_iter(self.others().map(|member| self.peers.delay_of(member)));
        delays.sort_unstable();
        let delay = delays.into_iter().nth_back(self.committee.faults()).unwrap_or_default();
        self.save_time(ctx) + delay.min(MOST_DELAY_TO_FILL)
    }

    /// The same for the window of heavy users. When this server lags, the heavy users of all its rings are the likely
    /// cause. To allow for the delay would then add to it, so they get only the configured time.
    pub fn expected_block_time_for_heavy_users(&self, ctx: &Ctx) -> Duration {
        let is_lagging = ctx.delay.own_lag_on_a_save(ctx.now) > QUEUEING / 2;
        if is_lagging { self.save_time(ctx) } else { self.expected_block_time(ctx) }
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
