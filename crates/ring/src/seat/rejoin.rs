//! Coming back after a start. A member that forgot a vote and signs again is a liar, so:
//!
//! - R1. It replays its log, and then asks the others where the ring stands. It neither votes nor answers
//!   until all have replied, or 2f after a short grace, and it has caught up with what they showed.
//! - R2. If they show a signature that it made in this ring, beyond what its log held, the disk was rolled back. It
//!   then erases its voting keys, and signs nothing in any ring until that ring has admitted a new key.
//! - R3. A member whose key is not the ring's does not vote. It asks that ring for a new epoch with its newest key.
//!
//! [`crate::keyring`] says why R2 reaches every ring, and R3 only one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Instant, RareEvent};
use keel_proof::{Blob, Block, Claim, Entry, Epoch, Hash, Height, Member, Op, Phase, Position, Request};
use keel_proof::{Seal, ServerId, View};
use keel_wire::ring::{Standing, ToMember, Update};

use super::Seat;
use super::execute::{pin, saved_inline};
use crate::blocks::Tip;
use crate::blocks::chain::Held;
use crate::keyring::Keyring;
use crate::pbft::VoteState;
use crate::record::SeatRecord;
use crate::step::Step;

const GRACE: Duration = Duration::from_millis(700);

const REPEAT: Duration = Duration::from_millis(250);

/// A request for a new epoch is made anew this often, since the ring may refuse one that comes too soon.
const EPOCH_REPEAT: Duration = Duration::from_secs(1);

const EPOCH_REQUEST_LIFETIME: Duration = Duration::from_secs(30);

pub(super) struct Rejoin {
    stage: Stage,
    nonce: Hash,
    /// The most that our key can have signed, by our log. `None` if it shows nothing for this ring.
    high_water: Option<HighWater>,
    next_try: Instant,
}

enum Stage {
    Asking { since: Option<Instant>, answered: BTreeSet<ServerId> },
    CatchingUp(Height),
    Done,
}

#[derive(Clone, Copy)]
struct HighWater {
    promise: VoteState,
    lock: Option<Position>,
}

impl Rejoin {
    pub fn new(step: &Step) -> Self {
        Self {
            stage: Stage::Asking { since: None, answered: BTreeSet::new() },
            nonce: Hash::of("keel/rejoin/1", &step.context.entropy),
            high_water: None,
            next_try: step.instant(),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    pub fn skip(&mut self) {
        self.stage = Stage::Done;
    }

    pub fn answered(&mut self, from: ServerId, nonce: Hash) {
        if let Stage::Asking { answered, .. } = &mut self.stage
            && nonce == self.nonce
        {
            answered.insert(from);
        }
    }

    pub fn expect_no_more_than(&mut self, most: Height) {
        if let Stage::CatchingUp(height) = &mut self.stage {
            *height = most.min(*height);
        }
    }

    /// Whether our log accounts for this claim of ours.
    fn remembers(&self, epoch: Epoch, claim: Claim) -> bool {
        let Some(HighWater { promise, lock }) = self.high_water else { return false };
        match claim {
            _ if epoch != promise.epoch => epoch < promise.epoch,
            // The fence was logged after every vote of its epoch, and a recovery may since have lowered the lock.
            _ if promise.fenced => true,
            Claim::Vote(Phase::Prepare, ballot) => Some(ballot.position) <= promise.prepared,
            Claim::Vote(Phase::Commit, ballot) => Some(ballot.position) <= lock,
            Claim::ViewChange { view, .. } => view <= promise.view,
            _ => true,
        }
    }
}

impl Seat {
    pub(super) fn may_vote(&self, step: &Step) -> bool {
        self.may_sign(step) && !self.pbft.state().fenced
    }

    pub(super) fn may_sign(&self, step: &Step) -> bool {
        let able = self.rejoin.is_done() && !self.catch_up.is_damaged();
        able && self.holds_the_rings_key(step) && !step.fences.carry_into(&self.lineage)
    }

    fn holds_the_rings_key(&self, step: &Step) -> bool {
        step.sealer.keys.key_in(self.ring()).is_some()
    }

    /// Replays this ring's records on top of its checkpoint.
    pub fn recover(&mut self, step: &mut Step, log: Vec<SeatRecord>) {
        let (mut promised, mut prefetched, mut log) = (None, 0, log.into_iter());
        loop {
            if prefetched == 0 && step.context.disk.is_cold() {
                prefetched = self.prefetch_log(step, log.as_slice());
            }
            let Some(record) = log.next() else { break };
            prefetched = prefetched.saturating_sub(1);
            // What fails here is merely not recovered, and is fetched from the others.
            match record {
                SeatRecord::Block(block) => self.recover_block(step, block),
                SeatRecord::Promise(promise) => promised = Some(promise),
                SeatRecord::Quorum(quorum) => _ = self.learn_unverified(step, quorum),
                SeatRecord::Succession(succession) => _ = self.follow(step, &[succession]),
                SeatRecord::Evidence(evidence) => _ = self.on_evidence(step, *evidence),
                SeatRecord::Joining(mandate) => self.membership.joining = Some(*mandate),
            }
        }
        let epoch = self.pbft.committee().epoch;
        assert!(
            promised.is_none_or(|promise| promise.epoch <= epoch),
            "an epoch is logged before its promises"
        );
        if let Some(promise) = promised.filter(|promise| promise.epoch == epoch) {
            self.agree(step, |pbft, ctx| pbft.restore(ctx, promise));
            self.pacemaker.on_restored(self.pbft.view(), self.pbft.is_changing_view());
        }
        if promised.is_some() {
            self.rejoin.high_water =
                Some(HighWater { promise: self.pbft.state(), lock: self.pbft.locked_at() });
        }
    }

    fn recover_block(&mut self, step: &mut Step, block: Arc<Block>) {
        let hash = block.head.hash();
        if block.head.height > self.chain.height()
            && !self.chain.holds(&hash)
            && let Some((rules, parent)) =
                self.rules_for(step, &block).zip(self.chain.executed(&block.head.parent))
            && let Ok(executed) = rules.replay(&parent.head, &parent.state, &block)
            && saved_inline(&block, &executed).all(|(_, chunk, _)| step.context.disk.keeps(&chunk))
        {
            pin(step, &block, &executed);
            let tip = Tip { height: block.head.height, hash };
            self.chain.hold(hash, Held::new(block, executed, None));
            self.agree(step, |pbft, ctx| pbft.on_block_held(ctx, tip));
            self.finalize_known(step);
        }
    }

    /// A start may learn of an epoch from a checkpoint, or by executing its handover again. The log must
    /// show that epoch by itself before it holds promises made in it, since the state may be lost.
    pub(super) fn log_lineage(&self, step: &mut Step) {
        for succession in self.lineage.since(Epoch(0)) {
            step.log(self.ring(), SeatRecord::Succession(succession.clone()));
        }
    }

    /// Logs again everything that a checkpoint of the final state does not hold.
    pub fn restate(&self, step: &mut Step) {
        let mut blocks: Vec<_> = self.chain.candidates().map(|held| Arc::clone(&held.block)).collect();
        blocks.sort_by_key(|block| block.head.height);
        self.log_lineage(step);
        let locks = self
            .pbft
            .held_lock()
            .into_iter()
            .chain(self.pbft.lock())
            .map(|lock| SeatRecord::Quorum(Arc::clone(lock)));
        let evidence =
            self.evidence.values().map(|proof| SeatRecord::Evidence(Box::new(proof.clone().into_inner())));
        let joining = self.membership.joining.clone().map(|mandate| SeatRecord::Joining(Box::new(mandate)));
        let blocks = blocks.into_iter().map(SeatRecord::Block);
        for record in joining.into_iter().chain(blocks).chain(locks).chain(evidence) {
            step.log(self.ring(), record);
        }
        step.log(self.ring(), SeatRecord::Promise(self.pbft.state()));
    }

    pub(super) fn tick_rejoin(&mut self, step: &mut Step) {
        self.call_the_roll(step);
        if matches!(self.rejoin.stage, Stage::CatchingUp(height) if self.chain.height() >= height) {
            self.rejoin.stage = Stage::Done;
            self.resume(step);
        }
        let is_due = self.is_in_touch() && self.rejoin.next_try <= step.instant();
        if is_due && !self.holds_the_rings_key(step) {
            self.rejoin.next_try = step.instant() + EPOCH_REPEAT;
            if self.is_member() { self.ask_for_new_key(step) } else { self.ask_to_join(step) }
        }
    }

    fn is_in_touch(&self) -> bool {
        !matches!(self.rejoin.stage, Stage::Asking { .. })
    }

    /// Rule R1.
    fn call_the_roll(&mut self, step: &mut Step) {
        let now = step.instant();
        let others: Vec<_> = self.others().collect();
        let Stage::Asking { since, answered } = &mut self.rejoin.stage else { return };
        let absent: Vec<_> = others.iter().filter(|server| !answered.contains(server)).copied().collect();
        let enough = others.len() - absent.len() >= 2 * self.pbft.committee().faults();
        if absent.is_empty() || enough && now.since(*since.get_or_insert(now)) >= GRACE {
            self.rejoin.stage = Stage::CatchingUp(self.highest_certified());
        } else if self.rejoin.next_try <= now {
            self.rejoin.next_try = now + REPEAT;
            for server in absent {
                self.send(step, server, ToMember::Inquire { nonce: self.rejoin.nonce });
            }
        }
    }

    fn resume(&mut self, step: &mut Step) {
        // After a restart we cannot know what we proposed last, so we lead again only in a new view.
        let untouched = self.rejoin.high_water.is_none_or(|high| high.promise.prepared.is_none())
            && self.pbft.view() == View(0)
            && self.pbft.lock().is_none();
        let may_lead = untouched && self.pbft.state().tip == Some(Tip::from(&self.chain.last().head));
        self.agree(step, |pbft, ctx| pbft.resume(ctx, may_lead));
        self.pacemaker.on_caught_up(step.instant());
        self.settle_all(step);
        self.publish(step, Vec::new());
    }

    /// Rule R2.
    pub(super) fn look_for_lost_votes(&mut self, step: &mut Step, epoch: Epoch, standing: &Standing) {
        // Once we vote again, our own new votes are past the mark.
        if self.rejoin.is_done() {
            return;
        }
        let votes = standing
            .your_votes
            .iter()
            .take(2)
            .map(|vote| (epoch, Claim::Vote(vote.phase, vote.ballot), &vote.seal));
        let changes = standing.your_view_change.iter();
        let changes = changes.map(|it| (epoch, Claim::ViewChange { view: it.view, lock: it.lock }, &it.seal));
        let quorums = standing.certificate.iter().map(|certificate| &certificate.0).chain(&standing.lock);
        let in_quorums = quorums.filter_map(|quorum| {
            let (_, seal) = quorum.votes.iter().find(|(server, _)| *server == self.me)?;
            Some((quorum.head.epoch, Claim::Vote(quorum.phase, quorum.ballot()), seal))
        });
        let mut shown = votes.chain(changes).chain(in_quorums);
        if shown.any(|(epoch, claim, seal)| {
            !self.rejoin.remembers(epoch, claim) && self.is_ours(step, epoch, claim, seal)
        }) {
            step.rare(self.ring(), RareEvent::FoundDiskRolledBack);
            step.change_keys(Keyring::replace_all);
        }
    }

    /// Whether this claim was signed in this ring, by a key that we might still use in it.
    fn is_ours(&self, step: &Step, epoch: Epoch, claim: Claim, seal: &Seal) -> bool {
        // ⚠ An offshoot's early epochs are its parent's. Votes in those epochs are in the parent's log, not this one.
        let committee = self.lineage.committee_at(epoch).filter(|committee| committee.ring == self.ring());
        committee.is_some_and(|committee| {
            let Ok(Member { voting, .. }) = committee.member(self.me) else { return false };
            step.sealer.keys.usable_in(self.ring(), *voting).is_some()
                && step.context.verifier.seal(voting, &committee.statement(claim), seal).is_ok()
        })
    }

    /// Rule R3.
    fn ask_for_new_key(&self, step: &mut Step) {
        if !self.rejoin.is_done() || self.catch_up.is_copying() {
            return;
        }
        // A key from a backup may come back again, without its later votes. A key that was made since the start cannot,
        // and replacing that key would let one ring withdraw the offers that other rings are about to accept.
        if step.sealer.keys.newest_is_from_log() && self.sat_under_this_key(step) {
            step.rare(self.ring(), RareEvent::CameBackWithRetiredKey);
            step.change_keys(Keyring::add_key);
        }
        step.rare(self.ring(), RareEvent::AskedForNewKey);
        self.ask_for_epoch(
            step,
            Op::Rekey { epoch: self.pbft.committee().epoch, voting: step.offer(self.ring()) },
        );
    }

    pub fn sat_under_this_key(&self, step: &Step) -> bool {
        let earlier =
            (0..self.pbft.committee().epoch.0).filter_map(|epoch| self.lineage.committee_at(Epoch(epoch)));
        earlier
            .filter_map(|committee| committee.member(self.me).ok())
            .any(|member| member.voting == step.sealer.keys.newest().public())
    }

    /// Shows every member a request of this server's own, so that the leader is timed on it.
    pub(super) fn ask_for_epoch(&self, step: &mut Step, op: Op) {
        if !step.sealer.key_is_synced() {
            return;
        }
        let request = Request {
            cluster: self.pbft.committee().cluster,
            author: step.context.identity.public(),
            expires: step.now.time + EPOCH_REQUEST_LIFETIME,
            nonce: 0,
            key: self.pbft.committee().range.start.clone(),
            op,
        };
        let entry = Entry { signed: request.sign(&step.context.identity), receipts: Vec::new() };
        self.broadcast(
            step,
            ToMember::Forward { update: Update { entry, content: Blob::default() }, guaranteed: true },
        );
    }
}
