//! Getting what a member has missed, from any peer.
//!
//! Pulses say who is ahead, a `Standing` proves it, and blocks are fetched by hash from the newest
//! back, so that each is checked by its child before it takes any memory. A gap that one answer does not close
//! is left to [`super::fetch_ranges`]. A member that is too far behind for either, or whose state is damaged, asks the tree for a copy of a whole state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Part, RareEvent, Snapshot};
use keel_proof::{
    Certificate, Epoch, Hash, Height, Invalid, Phase, Quorum, ServerId, Succession, Time, Verified,
};
use keel_wire::ring::{Parcel, Standing, ToMember};

use super::Seat;
use crate::blocks::Tip;
use crate::blocks::chain::{Chain, RECENT, RECENT_BLOCKS};
use crate::blocks::orphans::{Origin, parcel_bytes};
use crate::blocks::ranges::Ranges;
use crate::step::Step;

/// An answer to a fetch stops once it has this much.
pub(super) const FETCH_BYTES: usize = 2 * 1024 * 1024;

/// Beyond the round trip.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// What one peer may fetch from one ring, in bytes a microsecond, and how far it may run ahead of that.
const SERVE_RATE: u64 = 64;
const SERVE_BURST: Duration = Duration::from_millis(100);

/// While proposals come at least this often, and trail the certificates by no more, the rest are on their
/// way. Fetching them too would double the traffic just when it is heaviest.
const FEEDING: Duration = Duration::from_millis(200);

const INQUIRY_SPACING: Duration = Duration::from_millis(100);

const COPY_REPEAT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CatchUp {
    /// The certificate that we are fetching the chain of. It stays until reached, or we would never arrive.
    goal: Option<Verified<Certificate>>,
    best: Option<Verified<Certificate>>,
    /// What was missing at the last tick. It may only have been on its way.
    noticed: Option<Wanted>,
    fetch: Option<Fetch>,
    /// Set while the gap is fetched in ranges, and not by hash.
    pub ranges: Option<Ranges>,
    /// The ranges that peers have asked of us and not yet been sent, oldest first.
    pub range_requests: Vec<(ServerId, Height, Height)>,
    /// Picks the peer to ask.
    turn: usize,
    failures: usize,
    inquiries: usize,
    next_inquiry: Instant,
    /// When to ask the tree again, while we wait for a copy.
    copying: Option<Instant>,
    damaged: bool,
    served_until: BTreeMap<ServerId, Instant>,
    /// When we last executed a proposal, and its stamp.
    fed: Option<(Instant, Time)>,
    /// A proposal came for a block that we held already.
    pub revisit: bool,
}

#[derive(Clone, Copy)]
struct Wanted {
    hash: Hash,
    origin: Origin,
}

struct Fetch {
    wanted: Wanted,
    from: ServerId,
    until: Instant,
}

impl CatchUp {
    pub fn aim_for(&mut self, certificate: Verified<Certificate>) {
        self.goal.get_or_insert_with(|| certificate.clone());
        if self.best.as_ref().is_none_or(|best| best.head.height < certificate.head.height) {
            self.best = Some(certificate);
        }
    }

    /// For when a recovery cuts the chain here: whatever was certified above is lost.
    pub fn give_up_above(&mut self, height: Height) {
        self.ranges = None;
        self.goal.take_if(|goal| goal.head.height > height);
        self.best.take_if(|best| best.head.height > height);
    }

    pub fn best(&self) -> Option<&Verified<Certificate>> {
        self.best.as_ref()
    }

    /// A certificate whose chain is now held.
    pub fn take_reached(&mut self, chain: &Chain) -> Option<Verified<Certificate>> {
        self.best.take_if(|best| best.head.height <= chain.height());
        if self.goal.as_ref().is_none_or(|goal| goal.head.height <= chain.height()) {
            self.goal = self.best.clone();
        }
        let held = |certificate: &mut Verified<Certificate>| chain.holds(&certificate.head.hash());
        let reached = self.best.take_if(held).or_else(|| self.goal.take_if(held))?;
        self.goal = None;
        self.failures = 0;
        Some(reached)
    }

    pub fn fed(&mut self, now: Instant, stamp: Time) {
        self.fed = Some((now, stamp));
    }

    fn is_being_fed(&self, now: Instant) -> bool {
        let trails = |stamp| self.best.as_ref().is_some_and(|best| best.head.time.since(stamp) > FEEDING);
        // Proposals that went past our goal without reaching it are on a fork.
        let forked = |stamp| self.goal.as_ref().is_some_and(|goal| goal.head.time < stamp);
        self.fed.is_some_and(|(at, stamp)| now.since(at) <= FEEDING && !trails(stamp) && !forked(stamp))
    }

    pub fn may_serve(&self, now: Instant, peer: ServerId) -> bool {
        self.served_until.get(&peer).is_none_or(|until| *until <= now + SERVE_BURST)
    }

    pub fn on_served(&mut self, now: Instant, peer: ServerId, bytes: usize) {
        let until = self.served_until.entry(peer).or_default();
        *until = now.max(*until) + Duration::from_micros(bytes as u64 / SERVE_RATE);
    }

    pub fn is_copying(&self) -> bool {
        self.copying.is_some()
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged
    }
}

impl Seat {
    pub(super) fn tick_catch_up(&mut self, step: &mut Step) {
        self.orphans.drop_up_to(self.chain.height());
        self.inquire_of_those_ahead(step);
        self.serve_ranges(step);
        if !self.wants_a_seat() || self.catch_up.damaged || self.is_out_of_reach() {
            self.catch_up.ranges = None;
        }
        if !self.wants_a_seat() {
            return;
        }
        self.fetch_ranges(step);
        if self.catch_up.damaged || self.is_too_far_behind() {
            self.ask_for_copy(step);
        } else if self.catch_up.goal.is_none() {
            self.catch_up.copying = None;
        }
        if self.catch_up.fetch.take_if(|fetch| fetch.until <= step.instant()).is_some() {
            self.try_another_peer();
        }
        let noticed = self.catch_up.noticed.take();
        self.catch_up.noticed = self.wanted();
        if let Some(wanted) = self.catch_up.noticed
            && !self.catch_up.is_being_fed(step.instant())
            && noticed.is_some_and(|noticed| self.first_missing(Height(u64::MAX), noticed.hash).is_some())
        {
            self.fetch(step, wanted);
        }
    }

    fn inquire_of_those_ahead(&mut self, step: &mut Step) {
        // Without a seat only a later epoch matters: a wiped server may have a seat in it.
        let certified = if self.wants_a_seat() { self.highest_certified() } else { Height(u64::MAX) };
        let ahead = self.pacemaker.peers().ahead_of(step.instant(), self.pbft.committee().epoch, certified);
        if !ahead.is_empty() && self.catch_up.next_inquiry <= step.instant() {
            self.catch_up.next_inquiry = step.instant() + INQUIRY_SPACING;
            self.catch_up.inquiries += 1;
            self.send(
                step,
                ahead[self.catch_up.inquiries % ahead.len()],
                ToMember::Inquire { nonce: Hash::default() },
            );
        }
    }

    pub(super) fn on_inquire(&mut self, step: &mut Step, from: ServerId, epoch: Epoch, nonce: Hash) {
        self.pacemaker.on_inquiry(step.instant(), from);
        let standing = Standing {
            nonce,
            successions: self.lineage.since(epoch).to_vec(),
            certificate: self
                .catch_up
                .best
                .as_ref()
                .or(self.chain.certificate())
                .cloned()
                .map(Verified::into_inner),
            lock: self.pbft.lock().cloned().map(Verified::into_inner),
            your_votes: self.pbft.highest_votes_of(from),
            your_view_change: self.pbft.view_change_of(from),
        };
        self.send(step, from, ToMember::Standing(Box::new(standing)));
    }

    pub(super) fn on_standing(
        &mut self,
        step: &mut Step,
        from: ServerId,
        epoch: Epoch,
        standing: Standing,
    ) -> Result<(), Invalid> {
        // An answer to what we asked before a restart may start from an epoch that we have since lost.
        let from_epoch = standing.successions.first().map_or(Ok(epoch), Succession::ends)?;
        if from_epoch > self.pbft.committee().epoch {
            return Ok(());
        }
        self.follow(step, &standing.successions)?;
        self.look_for_lost_votes(step, epoch, &standing);
        for quorum in standing.certificate.iter().map(|certificate| &certificate.0).chain(&standing.lock) {
            self.learn_unverified(step, Arc::clone(quorum))?;
        }
        if let Some(certificate) = standing.certificate.filter(|it| it.phase == Phase::Commit) {
            self.consider_departing(step, &certificate.head);
        }
        self.rejoin.answered(from, standing.nonce);
        self.tick_rejoin(step);
        Ok(())
    }

    pub(super) fn learn_unverified(&mut self, step: &mut Step, quorum: Arc<Quorum>) -> Result<(), Invalid> {
        let unknown = Invalid::Epoch { expected: self.pbft.committee().epoch, found: quorum.head.epoch };
        let committee = self.lineage.committee_at(quorum.head.epoch).ok_or(unknown)?;
        let quorum = step.context.verifier.quorum(committee, quorum)?;
        self.learn(step, &quorum);
        Ok(())
    }

    /// The block that we most need and do not have.
    fn wanted(&self) -> Option<Wanted> {
        let locks = self.pbft.lock().into_iter().chain(self.pbft.candidate_bases());
        let prepared = locks.filter(|lock| self.chain.lacks(lock)).map(|lock| &lock.head);
        let certified = self.catch_up.goal.iter().map(|goal| &goal.head);
        let vouched = certified.chain(prepared).map(Tip::from).chain(self.pbft.state().tip);
        let unvouched = self.pbft.highest_seconded().into_iter().chain(self.pbft.last_proposal());
        let mut all =
            vouched.map(|tip| (tip, Origin::Vouched)).chain(unvouched.map(|tip| (tip, Origin::Fetched)));
        all.find_map(|(tip, origin)| Some(Wanted { hash: self.first_missing(tip.height, tip.hash)?, origin }))
    }

    pub(super) fn first_missing(&self, height: Height, hash: Hash) -> Option<Hash> {
        let (height, hash) = self.orphans.first_absent((height, hash));
        let is_here =
            self.chain.block(&hash).is_some() || self.chain.holds(&hash) || self.is_executing(&hash);
        (height > self.chain.height() && !is_here).then_some(hash)
    }

    /// The leader of a view that has just begun is being timed, and must not fail because others withhold its base.
    pub(super) fn fetch_base(&mut self, step: &mut Step) {
        let Some(base) = self.pbft.state().tip else { return };
        if let Some(hash) = self.first_missing(base.height, base.hash) {
            // What we hold above the final head may be the old leader's fork.
            (self.catch_up.fetch, self.catch_up.turn, self.catch_up.failures) = (None, 0, 1);
            self.fetch(step, Wanted { hash, origin: Origin::Vouched });
        }
    }

    /// Asks the nearest peer that is in good standing, but a new leader first.
    fn fetch(&mut self, step: &mut Step, wanted: Wanted) {
        let is_fetching = self.catch_up.fetch.is_some() || self.catch_up.ranges.is_some();
        if is_fetching || self.catch_up.damaged || self.is_out_of_reach() {
            return;
        }
        let mut peers: Vec<_> =
            self.others().filter(|server| self.pacemaker.peers().is_alive(step.instant(), *server)).collect();
        let is_new = self.pbft.state().prepared.is_none_or(|prepared| prepared.view < self.pbft.view());
        let ctx = self.pacemaker_ctx(step);
        peers.sort_by_key(|&server| {
            let holds_the_base = is_new && server == self.pbft.leader();
            (!holds_the_base, self.pacemaker.is_barred(&ctx, server), step.delay_to(server))
        });
        let Some(&from) = peers.get(self.catch_up.turn % peers.len().max(1)) else { return };
        let until = step.instant() + step.delay_to(from) * 2 + FETCH_TIMEOUT;
        self.catch_up.fetch = Some(Fetch { wanted, from, until });
        // What we hold above the final head is most likely on the same chain, so try that first.
        let highest_held = self.chain.candidates().map(|held| held.block.head.height).max();
        let above = highest_held.filter(|_| self.catch_up.failures == 0).unwrap_or(self.chain.height());
        self.send(step, from, ToMember::Fetch { head: wanted.hash, above });
    }

    pub(super) fn try_another_peer(&mut self) {
        self.catch_up.turn += 1;
        self.catch_up.failures += 1;
    }

    pub(super) fn on_fetch(&mut self, step: &mut Step, from: ServerId, head: Hash, above: Height) {
        if !self.catch_up.may_serve(step.instant(), from) {
            return;
        }
        let (mut parcels, mut bytes, mut next) = (Vec::new(), 0, head);
        while bytes < FETCH_BYTES
            && let Some(block) =
                self.chain.block(&next).filter(|block| parcels.is_empty() || block.head.height > above)
        {
            let parcel = self.parcel(step, block);
            bytes += parcel_bytes(&parcel);
            next = block.head.parent;
            parcels.push(parcel);
        }
        self.catch_up.on_served(step.instant(), from, bytes);
        self.send(step, from, ToMember::Fetched { head, parcels });
    }

    pub(super) fn on_fetched(
        &mut self,
        step: &mut Step,
        from: ServerId,
        head: Hash,
        parcels: Vec<Parcel>,
    ) -> Result<(), Invalid> {
        let Some(fetch) =
            self.catch_up.fetch.take_if(|fetch| fetch.from == from && fetch.wanted.hash == head)
        else {
            return Ok(());
        };
        let (mut next, mut bytes, count) = (head, 0, parcels.len());
        for parcel in parcels {
            if parcel.block.head.hash() != next {
                self.try_another_peer();
                return Err(Invalid::Malformed("fetched blocks that are not the chain asked for"));
            }
            bytes += parcel_bytes(&parcel);
            let hash = std::mem::replace(&mut next, parcel.block.head.parent);
            self.receive(hash, parcel, fetch.wanted.origin);
        }
        step.rare(self.ring(), RareEvent::FetchedBlocks);
        // A peer that feeds us drop by drop is as good as none.
        if count == 0 || bytes < FETCH_BYTES && self.first_missing(Height(u64::MAX), next).is_some() {
            self.try_another_peer();
        }
        if bytes >= FETCH_BYTES {
            self.catch_up.ranges = Some(Ranges::new(count, bytes));
            self.fetch_ranges(step);
        }
        if let Some(wanted) = self.wanted().filter(|_| count > 0) {
            self.fetch(step, wanted);
        }
        Ok(())
    }

    /// A peer gave us a block whose batch or content was wrong.
    pub(super) fn on_bad_block(&mut self, step: &mut Step) {
        step.rare(self.ring(), RareEvent::FetchedInvalidBlock);
        self.try_another_peer();
    }

    /// Whether the blocks that we lack are older than any peer keeps.
    fn is_out_of_reach(&self) -> bool {
        let last = &self.chain.last().head;
        self.catch_up.best.as_ref().is_some_and(|best| {
            best.head.time.since(last.time) > RECENT
                && best.head.height.0 > last.height.0 + RECENT_BLOCKS as u64
        })
    }

    fn is_too_far_behind(&self) -> bool {
        self.is_out_of_reach()
            || self.catch_up.goal.is_some() && self.catch_up.failures >= self.pbft.committee().members.len()
    }

    pub(super) fn on_damage(&mut self, step: &mut Step) {
        step.rare(self.ring(), RareEvent::FoundStateDamaged);
        self.catch_up.damaged = true;
        self.lead = None;
        self.ask_for_copy(step);
    }

    fn ask_for_copy(&mut self, step: &mut Step) {
        if self.catch_up.copying.is_none_or(|due| due <= step.instant()) {
            self.catch_up.copying = Some(step.instant() + COPY_REPEAT);
            let behind = Event::Behind { lineage: self.lineage.clone(), damaged: self.catch_up.damaged };
            step.out.extend([Part::Tree, Part::Depot].map(|part| Action::Tell(part, behind.clone())));
        }
    }

    pub fn on_copied(&mut self, step: &mut Step, snapshot: &Snapshot) {
        self.catch_up.copying = None;
        self.catch_up.failures = 0;
        let height = snapshot.certificate.head.height;
        if height < self.chain.height() || height == self.chain.height() && !self.catch_up.damaged {
            return;
        }
        step.rare(self.ring(), RareEvent::CaughtUpByCopy);
        self.jump_to(step, snapshot);
    }

    pub(super) fn jump_to(&mut self, step: &mut Step, snapshot: &Snapshot) {
        // More than f liars can fork a ring's epochs. That must not stop this server's other rings.
        if self.lineage.conflicts_with(&snapshot.lineage) {
            return step.rare(self.ring(), RareEvent::SawForkedEpochs);
        }
        // The candidates were built on the old state. They may be prepared, so they are executed again.
        let candidates = self.chain.take_candidates();
        self.catch_up.damaged = false;
        self.chain.jump_to(snapshot);
        self.on_state_replaced();
        self.orphans.parent_is_held(snapshot.certificate.head.hash());
        for block in candidates {
            self.receive(block.head.hash(), self.parcel(step, &block), Origin::Vouched);
        }
        self.moved_on(step, 0);
        self.follow(step, snapshot.lineage.since(self.pbft.committee().epoch))
            .expect("a lineage is verified");
        self.learn(step, &snapshot.certificate.as_quorum());
        self.finalize_known(step);
        self.settle_all(step);
        self.publish(step, Vec::new());
    }

    /// Looks up every waiting request, after a jump over the blocks that would have settled them.
    pub(super) fn settle_all(&mut self, step: &mut Step) {
        let waiting = self.pool.keys().into_iter().chain(self.waiters.requests());
        let decided = Vec::from_iter(waiting.filter(|request| self.is_decided(request)));
        self.settle(step, decided);
    }
}
