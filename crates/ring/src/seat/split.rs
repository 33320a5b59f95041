//! A split, as one seat sees it. The rules decide it; here the offshoot's seat gets its start.
//!
//! - S1. A member of an offshoot's first epoch opens a seat in it as soon as it learns of the split.
//! - S2. That seat gets the state at the split when the parent's seat executes it. A member that jumps
//!   over the split copies the offshoot's state from the others, like any member that is behind.
//! - S3. It calls no roll if the parent's seat had called its own before it learnt of the split. We can
//!   have voted in the offshoot only after the split, and that roll would have shown it.
//! - S4. ⚠ The halves of a project share its chunks. So a seat pins all of its own from when it is opened until
//!   the depot knows its versions.

use std::collections::BTreeSet;

use keel_machine::{Action, Pinned, RareEvent, Snapshot, Write};
use keel_proof::{Epoch, Lineage, RingId, Succession, Time};
use keel_wire::reply::{Declined, Reply};

use super::Seat;
use crate::blocks::chain::Held;
use crate::pool::waiters::Waiter;
use crate::step::Step;

/// What a seat leaves for the seat of an offshoot.
pub(crate) enum Bequest {
    /// `in_touch` is for rule S3.
    Lineage {
        lineage: Lineage,
        in_touch: bool,
    },
    State(Snapshot),
}

impl Seat {
    pub fn take_bequests(&mut self) -> Vec<Bequest> {
        std::mem::take(&mut self.bequests)
    }

    /// Rule S1, for the splits that ended this epoch or later ones.
    pub(super) fn announce_offshoots(&mut self, since: Epoch) {
        let in_touch = self.rejoin.is_done() && self.sat_in(since);
        let ours = self.lineage.offshoots(since).filter(|it| it.committee().member(self.me).is_ok());
        self.bequests.extend(ours.map(|lineage| Bequest::Lineage { lineage, in_touch }));
    }

    fn sat_in(&self, epoch: Epoch) -> bool {
        self.lineage.committee_at(epoch).is_some_and(|committee| committee.member(self.me).is_ok())
    }

    /// Rule S2, for a block that has just become final.
    pub(super) fn bequeath(&mut self, step: &Step, Held { executed, .. }: &Held) {
        let snapshot = Snapshot::of_offshoot(step.context, &self.lineage, &executed.head, &executed.state);
        self.bequests.extend(snapshot.map(Bequest::State));
    }

    /// For a seat that was just opened or recovered. Rule S4.
    pub fn introduce(&self, step: &mut Step) {
        self.log_lineage(step);
        if self.ring() != RingId::CATALOG && (self.is_member() || self.chain.certificate().is_some()) {
            let all = Pinned::All(self.pbft.committee().range.clone());
            step.out.push(Action::Write(Write::Pin(self.ring(), Time::default(), all)));
        }
    }

    /// Begins an offshoot's first epoch, in a seat that was just opened.
    pub fn begin_offshoot(&mut self, step: &mut Step, parent: &Self, in_touch: bool) {
        self.introduce(step);
        self.pacemaker.inherit(&parent.pacemaker);
        self.membership.stopping = parent.membership.stopping;
        if in_touch {
            step.rare(self.ring(), RareEvent::SplitOff);
            self.rejoin.skip();
            self.agree(step, |pbft, ctx| pbft.resume(ctx, true));
        }
        if let Some(Succession::Handover { certificate, .. }) = self.lineage.since(Epoch(0)).last() {
            self.learn_unverified(step, certificate.0.clone()).expect("a lineage is verified");
        }
    }

    /// Takes the state at the split, unless we have it or a later one, or want none.
    pub fn inherit(&mut self, step: &mut Step, snapshot: &Snapshot) -> bool {
        // A checkpoint from a fork of the epochs would not fit this seat's log at the next start.
        let is_ours = !self.lineage.conflicts_with(&snapshot.lineage);
        let wanted = is_ours && self.wants_a_seat() && self.chain.height() < snapshot.certificate.head.height;
        if wanted {
            self.jump_to(step, snapshot);
        }
        wanted
    }

    /// Shows the way to those who wait for keys that are no longer ours.
    pub(super) fn send_on_the_disowned(&mut self, step: &mut Step) {
        // An overloaded ring has thousands of waiters, and a proof of the split for each would fill every member's link.
        // So each connection gets one, with its newest request, which the client is the least likely to have given up.
        let mut shown = BTreeSet::new();
        for request in self.pool.keys().into_iter().rev() {
            let key = self.pool.get(&request).map(|pending| &pending.update.entry.signed.request.key);
            if key.is_some_and(|key| !self.pbft.committee().range.contains(key)) {
                self.pool.remove(&request);
                for waiter in self.waiters.take(&request) {
                    if shown.insert((waiter.link, waiter.asker.epoch)) {
                        self.send_on(step, &waiter);
                    } else {
                        step.reply(
                            waiter.link,
                            waiter.asker.tag,
                            Reply::Declined(Declined::NotHere(Vec::new())),
                        );
                    }
                }
            }
        }
    }

    pub(super) fn send_on(&self, step: &mut Step, Waiter { link, asker, .. }: &Waiter) {
        let successions = self.lineage.since(asker.epoch).to_vec();
        step.reply(*link, asker.tag, Reply::Declined(Declined::NotHere(successions)));
    }
}
