//! Joining a ring, leaving it, and stepping down before a stop.
//!
//! - M1. A joiner follows the ring without voting. It asks for its seat only once it has a recent state and the
//!   content of every version.
//! - M2. A server that has lost its seat deletes the ring's data only on a recent certificate of an epoch that
//!   leaves it out. Until then the ring may still need a recovery, and this copy of the data. It also needs proof
//!   that the ring has gone on from all that it has voted to commit, or else it sets its versions aside first (rule F6).
//! - M3. The leaver also waits until 2f+1 members have read back all the content from its time, in this ring and in
//!   each that has split off from it. Large files that were saved just before the handover rely on the leavers'
//!   receipts, and the joiners have yet to fetch them.
//! - M4. A member sends SYNC to each member that is silent. The ring may have replaced it while it was cut off, and
//!   nobody sends heartbeats to a former member.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use keel_execution::{ENTRY_WEIGHT, READY_FOR, weight};
use keel_machine::{Action, Branch, Count, Dropped, Event, Instant, Part, RareEvent, Ticket, Write};
use keel_proof::limits::CLOCK_TOLERANCE;
use keel_proof::state::{Mark, Past};
use keel_proof::{
    Certificate, Entry, Hash, Header, Invalid, Op, Phase, Proof, ProvenOrder, RingId, ServerId, Time,
};
use keel_wire::admin::{Handicap, Inventory};
use keel_wire::consensus::ToMember;

use super::Replica;
use super::size::Sizes;
use crate::blocks::block_tree::Held;
use crate::ctx::Ctx;
use crate::wal::record::ReplicaRecord;

/// A joiner asks for its seat only while its state trails the newest certificate that it knows by at most this much.
const JOINER_LAG: Duration = Duration::from_secs(3);

/// How much older than it is a header may look to a joiner. The leader's stamp may be early by the members' clocks
/// (rule H3), and those may be behind the joiner's.
const STAMP_ERROR: Duration = CLOCK_TOLERANCE.saturating_mul(2);

/// How long after an order has lapsed a request under it may still count, by the ring's time.
const LAST_REQUEST_COUNTS: Duration = READY_FOR.saturating_add(STAMP_ERROR);

/// After this many failed searches, a joiner takes its seat although it lacks some content. That content is gone,
/// and staying out would not bring it back.
const SEARCHES: u32 = 3;

/// A leaver acts only on a certificate that is at most this old. Otherwise a liar could show a server that lost its
/// log an epoch from before that server joined.
const LEAVER_LAG: Duration = Duration::from_secs(30);

/// How often SYNC is sent for rule M4, or by a server that is not a member.
const VISIT_SPACING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Membership {
    /// The proven order that gives us a seat, for as long as a request under it may count.
    pub joining: Option<ProvenOrder>,
    /// When we found that the ring can no longer take `joining`.
    lapsed: Option<Time>,
    /// Whether `joining`, or an order that it has displaced, has other joiners.
    may_be_noted: bool,
    /// The sync that makes `joining` durable. A server that forgot the order in a crash could retire, and erase the
    /// key that it had offered.
    joining_sync: Ticket,
    /// The chunks part's last check of the ring's content.
    pub inventory: Option<Inventory>,
    /// Whether we are known to have all of that content.
    pub has_content: bool,
    /// See [`Count::Shortfall`].
    pub shortfall: Option<Handicap>,
    pub sizes: RefCell<Sizes>,
    /// How many requests have become final since the server started.
    pub updates: u64,
    /// The same, with a heavy request counted as several small saves.
    weighed_updates: u64,
    /// How many checks of the ring's content in a row have ended with something missing.
    failed_searches: u32,
    /// Our headers that the ring is proved to have gone on from, or whose saves we have set aside (rule M2).
    pub settled: BTreeSet<Hash>,
    /// Whether we have left the ring, and deleted its data.
    left: bool,
    /// Whether the server is about to stop.
    pub stopping: bool,
    next_visit: Instant,
    pub next_renewal: Instant,
    pub next_upgrade: Instant,
}

impl Membership {
    pub fn hold(&mut self, proven_order: ProvenOrder) {
        let has_others = proven_order.member_change().is_some_and(|change| change.joiners().count() > 1);
        self.may_be_noted = has_others || (self.may_be_noted && self.joining.is_some());
        (self.joining, self.lapsed) = (Some(proven_order), None);
    }

    pub fn count(&mut self, held: &Held) {
        self.updates += held.executed.outcomes.len() as u64;
        self.weighed_updates += held.block.batch.entries.iter().map(in_small_saves).sum::<u64>();
        if !held.block.batch.entries.is_empty() {
            self.sizes.get_mut().changed = held.block.header.height;
        }
    }
}

/// An entry's weight, in small saves. Content is left out, since it does not wait in memory for a checkpoint.
fn in_small_saves(entry: &Entry) -> u64 {
    let content = entry.signed.request.inline_content().map_or(0, |content| content.size);
    (weight(entry) as u64 - content) / ENTRY_WEIGHT as u64
}

impl Replica {
    /// How many updates this replica has made final since the server started. A heavy update counts as several.
    pub fn weighed_updates(&self) -> u64 {
        self.membership.weighed_updates
    }

    pub(super) fn begin_joining(&mut self, ctx: &mut Ctx, proven_order: ProvenOrder) {
        let held = self.membership.joining.as_ref().filter(|_| self.membership.lapsed.is_none());
        if held.is_none_or(|held| proven_order.supersedes(held)) {
            ctx.log(self.ring(), ReplicaRecord::Joining(Box::new(proven_order.clone())));
            self.membership.hold(proven_order);
            self.membership.joining_sync = ctx.batch_signer.sync_soon();
        }
    }

    pub(super) fn tick_membership(&mut self, ctx: &mut Ctx) {
        let (committee, time) = (self.pbft.committee(), ctx.now.time);
        let applies = |proven_order: &ProvenOrder| {
            proven_order.member_change().is_some_and(|change| change.applies_to(committee, time))
                && !proven_order.is_retired_by(committee.appointment)
                && proven_order.is_anchored_in(committee)
        };
        let lapsed = self.membership.joining.as_ref().filter(|proven_order| !applies(proven_order));
        // The ring notes a request that waits for other joiners, whatever its order. And it may have ordered a request
        // just before the order expired. Either could still seat us, so we keep our copy and our key.
        let may_be_seated = !self.is_member()
            && lapsed.and_then(ProvenOrder::member_change).is_some_and(|change| {
                self.membership.may_be_noted || (change.is_for(committee) && change.expires < time)
            });
        // Only a later certificate rules that out, since a handover may take any time to commit.
        let certified = self.certified_time();
        let now = time.max(certified);
        self.membership.lapsed = lapsed.map(|_| self.membership.lapsed.map_or(now, |at| at.min(now)));
        let is_over = |at: &mut Time| !may_be_seated || *at + LAST_REQUEST_COUNTS <= certified;
        if self.membership.lapsed.take_if(is_over).is_some() {
            self.membership.joining = None;
        }
        self.membership.left &= !self.wants_a_seat();
        if !self.membership.left && self.membership.next_visit <= ctx.instant() {
            self.membership.next_visit = ctx.instant() + VISIT_SPACING;
            let now = ctx.instant();
            // Rule M4. A SYNC is also what makes the members send their heartbeats to a server that is not a
            // member.
            let is_asked =
                |server: &ServerId| !self.is_member() || !self.pacemaker.peers().is_alive(now, *server);
            // Rule F6. A recovery may have given the ring to servers that none of our members knows.
            let announced = ctx.context.directory.newest_committee(self.ring());
            let later = announced.filter(|it| it.era > self.pbft.committee().era).into_iter();
            let later = later.flat_map(|it| it.servers()).filter(|server| *server != self.me);
            for server in BTreeSet::from_iter(self.others().filter(is_asked).chain(later)) {
                self.send(ctx, server, ToMember::GetSyncInfo { nonce: Default::default() });
            }
        }
    }

    pub fn on_counted(&mut self, count: Count) {
        (self.membership.inventory, self.membership.has_content) = match count {
            Count::Found(found) => (Some(found), found.awaited() == 0),
            Count::Withdrawn { has_content } => (None, has_content),
            Count::Shortfall(shortfall) => return self.membership.shortfall = shortfall,
        };
        match self.membership.inventory {
            // Content that we had no room for is not gone.
            Some(Inventory { lacking: 0, .. } | Inventory { lacks_room: true, .. }) => {
                self.membership.failed_searches = 0
            }
            Some(_) => self.membership.failed_searches += 1,
            None => {}
        }
    }

    /// Rule M1: asks for our seat, if we are ready for it.
    pub(super) fn ask_to_join(&mut self, ctx: &mut Ctx) {
        let Membership { joining: Some(proven_order), lapsed: None, inventory: Some(inventory), .. } =
            &self.membership
        else {
            return;
        };
        let has_content = inventory.awaited() == 0 || self.membership.failed_searches >= SEARCHES;
        let newest = self.certified_time();
        let recent = newest.since(self.blocks.last().header.time) <= JOINER_LAG
            && ctx.now.time.since(newest) <= JOINER_LAG + STAMP_ERROR;
        let logged = ctx.batch_signer.is_synced(self.membership.joining_sync);
        if has_content && recent && logged && self.restart.is_done() && !self.catch_up.is_copying() {
            ctx.rare(self.ring(), RareEvent::AskedToJoin);
            let (epoch, voting) = (self.pbft.committee().epoch, ctx.offer(self.ring()));
            self.ask_for_epoch(ctx, Op::Join { proven_order: Box::new(proven_order.clone()), epoch, voting });
        }
    }

    /// Rules M2 and M3: deletes the ring's data, if the ring has gone on without us. `certified` is a header that a
    /// quorum of this ring has certified. If it may be on another branch than our state, its sender is asked.
    pub(super) fn consider_departing(&mut self, ctx: &mut Ctx, from: ServerId, certified: &Header) {
        if !self.may_depart(ctx, certified) {
            return;
        }
        match self.header_in_doubt(certified) {
            None => self.depart(ctx),
            Some(ours) if self.pbft.committee().member(from).is_ok() => {
                self.send(ctx, from, ToMember::GetPast(Mark::of(ours)))
            }
            Some(_) => {}
        }
    }

    /// The highest of our headers that may have saves which the history of `certified` lacks.
    fn header_in_doubt(&self, certified: &Header) -> Option<&Header> {
        // What a recovery has dropped of a lost state was judged when we followed it.
        let lost = self.lost_header().filter(|it| !self.epoch_chain.has_lost(it.epoch, it.height));
        let mut ours = lost.into_iter().chain(self.voted_states().into_iter().map(|it| it.header));
        ours.find(|it| !self.membership.settled.contains(&it.hash()) && !self.plainly_leads_to(it, certified))
    }

    /// Whether this header of the present epoch descends from ours, by its term or by handovers alone.
    fn plainly_leads_to(&self, ours: &Header, certified: &Header) -> bool {
        let changes = self.epoch_chain.since(ours.epoch);
        let next = changes.first().map_or(certified, |change| change.last_header());
        changes.iter().all(|change| change.recovery_order().is_none())
            && Mark::of(next).reaches(Mark::of(ours))
    }

    pub(super) fn on_get_past(&self, ctx: &mut Ctx, from: ServerId, mark: Mark) {
        let Some(ours) = self.snapshot() else { return };
        let mut proof = Proof(Vec::new());
        if ours.state.prove_past(&ours.certificate.header, &[mark], &mut proof).is_ok() {
            self.send(ctx, from, ToMember::Past { certificate: ours.certificate.into_inner(), proof });
        }
    }

    /// An answer that settles nothing is ignored, since every member is asked again each second.
    pub(super) fn on_past(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        certificate: Certificate,
        proof: &Proof,
    ) -> Result<(), Invalid> {
        let certified = &certificate.header;
        if certificate.phase != Phase::Commit || !self.may_depart(ctx, certified) {
            return Ok(());
        }
        self.on_unverified_quorum_cert(ctx, certificate.0.clone())?;
        let Some(ours) = self.header_in_doubt(certified).cloned() else { return Ok(()) };
        // A joiner whose order has lapsed may be ahead of the sender.
        let is_stale = ours.epoch == certified.epoch && ours.height > certified.height;
        let holds = Past::new(certified, &proof.0)?.holds(Mark::of(&ours));
        let Some(holds) = holds.filter(|_| !is_stale && self.may_depart(ctx, certified)) else {
            return Ok(());
        };
        if !holds && self.lost_header() == Some(&ours) {
            self.set_unlisted_aside(ctx, certified.epoch);
        } else if !holds {
            let (last, by) = (&self.blocks.last().header, certified.epoch);
            let dropped = |it: Branch| {
                if ours == *last { Dropped::whole(it, by) } else { Dropped::above(it, last, by) }
            };
            self.set_aside(ctx, |it| (*it.header == ours).then(|| dropped(it)));
        }
        self.membership.settled.insert(ours.hash());
        self.consider_departing(ctx, from, certified);
        Ok(())
    }

    fn may_depart(&self, ctx: &Ctx, certified: &Header) -> bool {
        let without_us = !self.wants_a_seat() && certified.epoch == self.pbft.committee().epoch;
        let recent = ctx.now.time.since(certified.time) <= LEAVER_LAG && certified.handover.is_none();
        !self.membership.left && without_us && recent && self.successors_have_all_content(ctx.instant())
    }

    fn depart(&mut self, ctx: &mut Ctx) {
        ctx.rare(self.ring(), RareEvent::LeftRing);
        self.membership =
            Membership { left: true, stopping: self.membership.stopping, ..Membership::default() };
        self.forget_state(ctx);
        // Every server keeps the catalog's state, since its reads part follows the catalog.
        if self.ring() != RingId::CATALOG {
            ctx.out.push(Action::Write(Write::Abandon(self.ring())));
        }
        let tell = |part| Action::Tell(part, Event::Left(self.epoch_chain.clone()));
        ctx.out.extend([Part::Reads, Part::Chunks].map(tell));
    }

    /// Rule M3, for the keys that this ring has now. Each ring that has split off has a replica of its own, whose pin
    /// keeps the chunks that the two share.
    fn successors_have_all_content(&self, now: Instant) -> bool {
        let claim =
            |member| self.pacemaker.peers().has_content_before(now, member, self.pbft.committee().epoch);
        // A child ring that we have only just learnt of has no pin yet.
        self.child_starts.is_empty() && !self.epoch_chain.needs_copy_of(self.me, claim)
    }

    /// Whether the ring is proven to have gone on without us.
    pub fn has_left(&self) -> bool {
        self.membership.left
    }

    /// Prepares for a stop. Our heartbeats now say that we are unfit, so that nobody makes us leader. We still
    /// vote.
    pub fn step_down(&mut self) {
        self.membership.stopping = true;
    }

    /// Whether the ring would stall if we stopped now: we lead it, or its members are not all in one view yet.
    pub fn is_needed(&self, ctx: &Ctx) -> bool {
        let has_strays = !self.pacemaker.strays(&self.pacemaker_ctx(ctx)).is_empty();
        self.may_vote(ctx) && (self.pbft.leader() == self.me || self.pbft.is_changing_view() || has_strays)
    }
}
