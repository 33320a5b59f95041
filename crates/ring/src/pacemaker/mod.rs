//! All of liveness: when a member complains of its leader, which view it asks for, and when it leaves its view.
//!
//! The pacemaker cannot touch the vote state. It is told of each change of view, and answers with [`Effect`]s.
//!
//! - [`deadline`] says what a leader must do, and by when. [`drag`], [`patience`] and [`overload`] allow for delays
//!   that are not the leader's fault.
//! - [`next_leader`] picks the view to ask for.
//! - [`view_sync`] counts complaints (rule V1), and keeps the members in one view.
//! - [`peers`] holds what the other members say of themselves.

mod deadline;
mod drag;
mod next_leader;
mod overload;
mod patience;
mod peers;
mod view_sync;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::flow::BanList;
use keel_machine::{Context, Instant};
use keel_proof::{Committee, Height, RequestKey, ServerId, View};
use keel_wire::ring::Progress;

use self::deadline::Clocks;
pub(crate) use self::deadline::Requests;
pub(crate) use self::drag::Drag;
use self::overload::Overload;
use self::patience::Patience;
pub(crate) use self::peers::Peers;
use self::view_sync::ViewSync;

/// An idle ring certifies an empty head this often, so that readers can tell idle from stale.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(1);

pub(crate) struct Pacemaker {
    me: ServerId,
    committee: Arc<Committee>,
    view: View,
    /// Whether the view has yet to begin.
    is_changing_view: bool,
    peers: Peers,
    clocks: Clocks,
    patience: Patience,
    overload: Overload,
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
    pub drag: &'a Drag,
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
    /// The leader need not take this request. Forget it now, or keep it for a moment in case the view changes.
    Forget(RequestKey),
    ForgetSoon(RequestKey),
    /// We have given up the lead of our own will, so the next leader should get our waiting requests early.
    HandOverRequests,
    /// A rare path was taken, which the log and the metrics should show.
    Rare(&'static str),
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
            patience: Patience::default(),
            overload: Overload::default(),
            view_sync: ViewSync::default(),
            deposed: BanList::default(),
            leader_resigned: false,
            leader_cheated: false,
        }
    }

    /// A ring that has split off starts with its parent's opinion of the members.
    pub fn inherit(&mut self, parent: &Self) {
        self.peers = parent.peers.for_offshoot();
        self.deposed = parent.deposed.clone();
    }

    pub fn on_epoch(&mut self, now: Instant, committee: Arc<Committee>) {
        // A leaver goes on getting pulses for a moment, to see the ring go on without it.
        for server in self.committee.servers().filter(|server| *server != self.me) {
            self.peers.welcome(now, server);
        }
        self.view = committee.first_view;
        self.committee = committee;
        self.leader_resigned = false;
        self.view_sync.on_epoch();
        self.clocks.on_epoch();
        // The epoch may begin under a leader that was deposed, which must not inherit a longer deadline.
        self.patience.forget_failures();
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
        self.leader_resigned = false;
        self.leader_cheated = false;
        self.view_sync.on_entered_view(ctx.now, self.me, view);
        self.clocks.on_entered_view(ctx.now);
    }

    pub fn on_began_view(&mut self, now: Instant) {
        self.is_changing_view = false;
        self.clocks.on_began_view(now);
    }

    pub fn on_prepared(&mut self, now: Instant, height: Height) {
        self.patience.prepared(now, height);
    }

    pub fn on_finalized(&mut self, now: Instant, height: Height) {
        self.clocks.on_finalized(now);
        self.patience.certified(now, height);
    }

    pub fn on_invalid_proposal(&mut self) {
        self.leader_cheated = true;
    }

    pub fn leader_has_cheated(&self) -> bool {
        self.leader_cheated
    }

    pub fn on_pulse(&mut self, ctx: &mut Ctx, from: ServerId, progress: Progress, our_height: Height) {
        let is_member = self.committee.member(from).is_ok();
        if is_member || progress.epoch > self.committee.epoch {
            self.peers.hear(ctx.now, from, progress, our_height);
        }
        if is_member && progress.epoch == self.committee.epoch {
            self.on_member_entered(ctx, from, progress.view);
        }
    }

    /// A server has asked where the ring stands, and so gets our pulses for a while.
    pub fn on_inquiry(&mut self, now: Instant, from: ServerId) {
        self.peers.welcome(now, from);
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
