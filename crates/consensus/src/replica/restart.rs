//! Coming back after a start. A member that forgot a vote and signed again would be a liar, so:
//!
//! - R1. The member replays its vote log, and then sends SYNC to the others. It neither votes nor answers until
//!   enough have replied, and it has caught up with what they showed. Enough is all of them; or 2f that are *in touch*,
//!   which is to have had enough replies themselves, after a short time; or any 2f, after a long time. A member
//!   that can tell that it has lost nothing since it was last in touch still is, and needs any 2f and the short time.
//!   One that can tell that its folder is a copy never makes do with any 2f.
//! - R2. If a reply shows a statement that the member signed in this ring and that its log does not account for,
//!   the disk was rolled back. The server then erases its voting keys, and signs nothing in any ring until that
//!   ring has admitted a new key. So for a time after a start, each ring waits for the replies in the others.
//! - R3. A member that lacks the key which the committee names does not vote. It asks that ring for a new epoch
//!   with its newest key.
//!
//! [`crate::signer::keyring`] says why R2 affects every ring, and R3 only one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Instant, Provenance, RareEvent};
use keel_proof::{
    BatchSignature, Block, Claim, Epoch, Hash, Height, Member, Op, Phase, Position, ServerId, View,
};
use keel_wire::consensus::{SyncInfo, ToMember};

use super::Replica;
use super::execute::{pin, saved_inline};
use crate::blocks::BlockId;
use crate::blocks::block_tree::Held;
use crate::ctx::Ctx;
use crate::pbft::VoteState;
use crate::signer::keyring::Keyring;
use crate::wal::record::{InTouch, ReplicaRecord};

/// How long to wait for the remaining answers to our SYNC, once 2f have arrived from members that are in touch.
const GRACE: Duration = Duration::from_millis(700);

/// How long to wait if some of the 2f come from members that have just started too. Their disks may be as old as ours,
/// and a silent member may be the only one that knows better. But it may also be gone for good after a power cut, and
/// the ring must then start without it.
pub const LONG_GRACE: Duration = Duration::from_secs(60);

/// How often SYNC is sent again to the members that have not answered, or were not in touch when they did.
const REPEAT: Duration = Duration::from_millis(250);

/// How often a request for a new epoch is made again, since the ring may refuse one that comes too soon.
const EPOCH_REPEAT: Duration = Duration::from_secs(1);

/// How far a replica has come since the server started.
pub(super) struct Restart {
    stage: Stage,
    /// Marks the answers to this start's SYNC, so that older answers do not count.
    nonce: Hash,
    /// The most that our key can have signed, according to our log. `None` if the log has no vote state for this
    /// ring.
    high_water: Option<HighWater>,
    /// The log's latest word of having been in touch, and what that shows.
    last_in_touch: Option<InTouch>,
    log_is: LogIs,
    /// The lowest and the highest place of the statements that we have signed since the start.
    signed: Option<(Place, Place)>,
    /// The members that had not answered when we went on without them. They are asked until they do (rule R2).
    unheard: BTreeSet<ServerId>,
    next_sync: Instant,
    next_try: Instant,
}

enum Stage {
    /// Waiting for the answers to our SYNC.
    Asking {
        /// When 2f had arrived.
        since: Option<Instant>,
        /// Whether we have reported that we are waiting for [`LONG_GRACE`].
        has_reported: bool,
        /// The members that have answered, and whether each was in touch.
        answered: BTreeMap<ServerId, bool>,
    },
    /// Fetching the blocks up to this height, the highest that the answers showed to be certified.
    CatchingUp(Height),
    Done,
}

/// What has become of the vote log since the member was last in touch with this ring.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LogIs {
    /// It has lost nothing, so the member is like one that was only paused.
    Whole,
    /// Its files were copied, perhaps from a backup.
    Copied,
    /// A reboot and a snapshot of the device both look like this.
    Unknown,
}

impl LogIs {
    /// `height` is that of the final header which the log has led to. It is too low if a checkpoint was lost.
    fn since(then: InTouch, now: Provenance, height: Height) -> Self {
        if now.streak.is_some() && now.streak == then.streak && height >= then.height {
            Self::Whole
        } else if !now.is_newborn && now.born.zip(then.born).is_some_and(|(now, then)| now != then) {
            Self::Copied
        } else {
            Self::Unknown
        }
    }
}

#[derive(Clone, Copy)]
struct HighWater {
    vote_state: VoteState,
    lock: Option<Position>,
}

impl Restart {
    pub fn new(ctx: &Ctx) -> Self {
        Self {
            stage: Stage::Asking { since: None, has_reported: false, answered: BTreeMap::new() },
            nonce: Hash::of("keel/rejoin/1", &ctx.context.entropy),
            high_water: None,
            last_in_touch: None,
            log_is: LogIs::Unknown,
            signed: None,
            unheard: BTreeSet::new(),
            next_sync: ctx.instant(),
            next_try: ctx.instant(),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    pub fn answered(&mut self, from: ServerId, nonce: Hash, is_in_touch: bool) {
        self.unheard.remove(&from);
        if let Stage::Asking { answered, .. } = &mut self.stage
            && nonce == self.nonce
        {
            *answered.entry(from).or_default() |= is_in_touch;
        }
    }

    /// Notes a vote or a VIEW-CHANGE that we have signed, whether or not it is sent.
    pub fn on_signed(&mut self, epoch: Epoch, claim: Claim) {
        let place = place_of(epoch, claim);
        let (lowest, highest) = self.signed.unwrap_or((place, place));
        self.signed = Some((lowest.min(place), highest.max(place)));
    }

    /// Whether we must have signed this statement before the start, and our log does not account for it. `nonce` is
    /// that of the answer which shows it. A statement above ours counts only in an answer to rule R1's SYNC.
    fn has_forgotten(&self, epoch: Epoch, claim: Claim, nonce: Hash) -> bool {
        let place = place_of(epoch, claim);
        self.signed.is_none_or(|(lowest, highest)| place < lowest || place > highest && nonce == self.nonce)
            && !self.remembers(epoch, claim)
    }

    /// Lowers the height that we must catch up to, because a recovery has cut the chain there.
    pub fn expect_no_more_than(&mut self, most: Height) {
        if let Stage::CatchingUp(height) = &mut self.stage {
            *height = most.min(*height);
        }
    }

    /// Whether our log accounts for this statement of ours.
    fn remembers(&self, epoch: Epoch, claim: Claim) -> bool {
        let Some(HighWater { vote_state, lock }) = self.high_water else { return false };
        match claim {
            _ if epoch != vote_state.epoch => epoch < vote_state.epoch,
            // The fence was logged after every vote of its epoch, so no vote can have been lost. And the lock is no
            // guide, since a recovery may have lowered it.
            _ if vote_state.fenced => true,
            Claim::Vote(Phase::Prepare, vote_target) => Some(vote_target.position) <= vote_state.prepared,
            Claim::Vote(Phase::Commit, vote_target) => Some(vote_target.position) <= lock,
            Claim::ViewChange { view, .. } => view <= vote_state.view,
            _ => true,
        }
    }
}

/// A statement's place in the ring's history. A VIEW-CHANGE comes before the votes of its view.
type Place = (Epoch, Position);

fn place_of(epoch: Epoch, claim: Claim) -> Place {
    match claim {
        Claim::Vote(_, vote_target) => (epoch, vote_target.position),
        Claim::ViewChange { view, .. } => (epoch, Position { view, height: Height(0) }),
        _ => (epoch, Position::default()),
    }
}

impl Replica {
    /// Replays this ring's records on top of its checkpoint.
    pub fn recover(&mut self, ctx: &mut Ctx, log: Vec<ReplicaRecord>) {
        let (mut logged_state, mut prefetched, mut log) = (None, 0, log.into_iter());
        loop {
            if prefetched == 0 && ctx.context.disk.is_cold() {
                prefetched = self.prefetch_log(ctx, log.as_slice());
            }
            let Some(record) = log.next() else { break };
            prefetched = prefetched.saturating_sub(1);
            // A record that fails here is simply not recovered. What it held is fetched from the other members.
            match record {
                ReplicaRecord::Block(block) => self.recover_block(ctx, block),
                ReplicaRecord::VoteState(vote_state) => logged_state = Some(vote_state),
                ReplicaRecord::QuorumCert(quorum) => _ = self.on_unverified_quorum_cert(ctx, quorum),
                ReplicaRecord::EpochChange(epoch_change) => _ = self.follow(ctx, &[epoch_change]),
                ReplicaRecord::Evidence(evidence) => _ = self.on_evidence(ctx, *evidence),
                ReplicaRecord::Joining(proven_order) => self.membership.hold(*proven_order),
                ReplicaRecord::Reservation(proven_order) => self.reservations.take(*proven_order),
                ReplicaRecord::InTouch(in_touch) => self.restart.last_in_touch = Some(in_touch),
            }
        }
        if let Some(then) = self.restart.last_in_touch {
            self.restart.log_is = LogIs::since(then, ctx.provenance, self.blocks.height());
        }
        self.pass_on_uncertified_splits(ctx);
        let epoch = self.pbft.committee().epoch;
        assert!(
            logged_state.is_none_or(|vote_state| vote_state.epoch <= epoch),
            "an epoch is logged before its vote states"
        );
        if let Some(vote_state) = logged_state.filter(|vote_state| vote_state.epoch == epoch) {
            self.agree(ctx, |pbft, ctx| pbft.restore(ctx, vote_state));
            self.pacemaker.on_restored(self.pbft.view(), self.pbft.is_changing_view());
        }
        if logged_state.is_some() {
            self.restart.high_water =
                Some(HighWater { vote_state: self.pbft.state(), lock: self.pbft.locked_at() });
        }
    }

    /// Executes a logged block again, if we hold its parent and its content is on the disk.
    fn recover_block(&mut self, ctx: &mut Ctx, block: Arc<Block>) {
        let hash = block.header.hash();
        if block.header.height > self.blocks.height()
            && !self.blocks.holds(&hash)
            && let Some((rules, parent)) =
                self.rules_for(ctx, &block).zip(self.blocks.executed(&block.header.parent))
            && let Ok(executed) = rules.replay(&parent.header, &parent.state, &block)
            && saved_inline(&block, &executed).all(|(_, chunk, _)| ctx.context.disk.keeps(&chunk))
        {
            pin(ctx, self.ring(), &self.blocks.last().header, &block, &executed);
            let tip = BlockId { height: block.header.height, hash };
            self.blocks.hold(hash, Held::new(block, executed, None));
            self.agree(ctx, |pbft, ctx| pbft.on_block_held(ctx, tip));
            self.finalize_known(ctx);
        }
    }

    /// Logs the whole epoch chain. A restart may learn of an epoch from a checkpoint, or by executing its handover
    /// again. The log must show that epoch by itself before it holds any vote state of that epoch, since the
    /// checkpoint may be lost.
    pub(super) fn log_epoch_chain(&self, ctx: &mut Ctx) {
        for epoch_change in self.epoch_chain.since(Epoch(0)) {
            ctx.log(self.ring(), ReplicaRecord::EpochChange(epoch_change.clone()));
        }
    }

    /// Logs again everything that a checkpoint of the final state does not hold, so that the older records can be
    /// forgotten.
    pub fn log_again(&self, ctx: &mut Ctx) {
        let mut blocks: Vec<_> = self.blocks.candidates().map(|held| Arc::clone(&held.block)).collect();
        blocks.sort_by_key(|block| block.header.height);
        self.log_epoch_chain(ctx);
        let locks = self
            .pbft
            .held_lock()
            .into_iter()
            .chain(self.pbft.lock())
            .map(|lock| ReplicaRecord::QuorumCert(Arc::clone(lock)));
        let evidence =
            self.evidence.values().map(|proof| ReplicaRecord::Evidence(Box::new(proof.clone().into_inner())));
        let joining = self
            .membership
            .joining
            .clone()
            .map(|proven_order| ReplicaRecord::Joining(Box::new(proven_order)));
        let blocks = blocks.into_iter().map(ReplicaRecord::Block);
        for record in joining.into_iter().chain(blocks).chain(locks).chain(evidence) {
            ctx.log(self.ring(), record);
        }
        for proven_order in self.reservations.after(self.pbft.committee().epoch) {
            ctx.log(self.ring(), ReplicaRecord::Reservation(Box::new(proven_order.clone())));
        }
        ctx.log(self.ring(), ReplicaRecord::VoteState(self.pbft.state()));
        self.log_in_touch(ctx);
    }

    /// Until rule R1 has ended, this repeats the earlier record, so that a copy stays one through further restarts.
    fn log_in_touch(&self, ctx: &mut Ctx) {
        let Provenance { born, streak, .. } = ctx.provenance;
        let present = InTouch { born, streak, height: self.blocks.height() };
        if let Some(in_touch) = self.restart.is_done().then_some(present).or(self.restart.last_in_touch) {
            ctx.log(self.ring(), ReplicaRecord::InTouch(in_touch));
        }
    }

    /// Ends rule R1, or skips it, as rule S3 allows for a new child ring.
    pub(super) fn finish_restart(&mut self, ctx: &mut Ctx) {
        self.restart.stage = Stage::Done;
        self.log_in_touch(ctx);
    }

    /// Whether the answers to our SYNC could show that the log is old (rule R2).
    pub fn may_have_lost_votes(&self, ctx: &Ctx) -> bool {
        self.restart.high_water.is_some()
            && self.restart.log_is != LogIs::Whole
            && self.holds_the_rings_key(ctx)
    }

    pub(super) fn tick_restart(&mut self, ctx: &mut Ctx) {
        // A joiner must hear from the members of the epoch that it is about to enter, and not from the old ones.
        if self.pending_order.is_some() && !self.is_member() {
            return;
        }
        self.send_sync(ctx);
        if matches!(self.restart.stage, Stage::CatchingUp(height) if self.blocks.height() >= height)
            && ctx.unchecked.is_empty()
        {
            self.finish_restart(ctx);
            self.resume(ctx);
        }
        let is_due = self.has_had_answers() && self.restart.next_try <= ctx.instant();
        if is_due && !self.holds_the_rings_key(ctx) {
            self.restart.next_try = ctx.instant() + EPOCH_REPEAT;
            if self.is_member() { self.ask_for_new_key(ctx) } else { self.ask_to_join(ctx) }
        }
    }

    /// Whether enough members have answered our SYNC.
    fn has_had_answers(&self) -> bool {
        !matches!(self.restart.stage, Stage::Asking { .. })
    }

    /// Whether others may rely on our answer to their SYNC.
    pub(super) fn is_in_touch(&self) -> bool {
        self.has_had_answers() || self.restart.log_is == LogIs::Whole
    }

    /// Rule R1: sends SYNC until enough members have answered.
    fn send_sync(&mut self, ctx: &mut Ctx) {
        let (now, ring, needed) = (ctx.instant(), self.ring(), 2 * self.pbft.committee().faults());
        let others: Vec<_> = self.others().collect();
        let Stage::Asking { since, has_reported, answered } = &mut self.restart.stage else {
            // Rule M4 asks those that are silent.
            let is_alive = |server: &ServerId| self.pacemaker.peers().is_alive(now, *server);
            return self.repeat_sync(ctx, self.restart.unheard.iter().copied().filter(is_alive).collect());
        };
        let unheard =
            BTreeSet::from_iter(others.iter().copied().filter(|server| !answered.contains_key(server)));
        let (in_touch, unsure): (Vec<ServerId>, Vec<_>) =
            others.iter().partition(|server| answered.get(server) == Some(&true));
        let waited = (others.len() - unheard.len() >= needed).then(|| now.since(*since.get_or_insert(now)));
        let grace = match self.restart.log_is {
            _ if in_touch.len() >= needed => GRACE,
            LogIs::Whole => GRACE,
            LogIs::Unknown => LONG_GRACE,
            LogIs::Copied => Duration::MAX,
        };
        if unheard.is_empty() || waited >= Some(grace) {
            if !unheard.is_empty() && grace > GRACE {
                ctx.rare(ring, RareEvent::GaveUpOnSilentMember);
            } else if *has_reported {
                ctx.rare(ring, RareEvent::HeardFromEnoughMembers);
            }
            ctx.unchecked.remove(&ring);
            self.restart.unheard = unheard;
            self.restart.stage = Stage::CatchingUp(self.highest_certified());
            return;
        }
        if waited > Some(GRACE) && !std::mem::replace(has_reported, true) {
            let is_copy = self.restart.log_is == LogIs::Copied;
            ctx.rare(
                ring,
                if is_copy { RareEvent::WaitedWithCopiedFolder } else { RareEvent::WaitedForSilentMember },
            );
        }
        self.repeat_sync(ctx, unsure);
    }

    fn repeat_sync(&mut self, ctx: &mut Ctx, servers: Vec<ServerId>) {
        if self.restart.next_sync <= ctx.instant() {
            self.restart.next_sync = ctx.instant() + REPEAT;
            for server in servers {
                self.send(ctx, server, ToMember::GetSyncInfo { nonce: self.restart.nonce });
            }
        }
    }

    /// Starts to vote and to answer, now that we have caught up.
    fn resume(&mut self, ctx: &mut Ctx) {
        // After a restart we cannot know what we proposed last. So we propose only in view 0, and only if we have
        // no prepare vote and no lock in this epoch.
        let untouched = self.restart.high_water.is_none_or(|high| high.vote_state.prepared.is_none())
            && self.pbft.view() == View(0)
            && self.pbft.lock().is_none();
        let may_propose =
            untouched && self.pbft.state().tip == Some(BlockId::from(&self.blocks.last().header));
        self.agree(ctx, |pbft, ctx| pbft.resume(ctx, may_propose));
        self.pacemaker.on_caught_up(ctx.instant());
        self.settle_all(ctx);
        self.publish(ctx, Vec::new());
    }

    /// Rule R2: erases our keys if a SYNC answer shows a signature of ours that our log does not account for. An answer
    /// that comes after rule R1 has ended counts too, since the log of our other rings is as old.
    pub(super) fn look_for_lost_votes(&mut self, ctx: &mut Ctx, epoch: Epoch, sync_info: &SyncInfo) {
        let votes = sync_info
            .your_votes
            .iter()
            .take(2)
            .map(|vote| (epoch, Claim::Vote(vote.phase, vote.vote_target), &vote.batch_signature));
        let changes = sync_info.your_view_change.iter();
        let changes = changes.map(|signed| {
            (epoch, Claim::ViewChange { view: signed.view, lock: signed.lock }, &signed.batch_signature)
        });
        let quorums = sync_info.certificate.iter().map(|certificate| &certificate.0).chain(&sync_info.lock);
        let in_quorums = quorums.filter_map(|quorum| {
            let (_, batch_signature) = quorum.votes.iter().find(|(server, _)| *server == self.me)?;
            Some((quorum.header.epoch, Claim::Vote(quorum.phase, quorum.vote_target()), batch_signature))
        });
        let mut shown = votes.chain(changes).chain(in_quorums);
        if shown.any(|(epoch, claim, batch_signature)| {
            self.restart.has_forgotten(epoch, claim, sync_info.nonce)
                && self.is_ours(ctx, epoch, claim, batch_signature)
        }) {
            ctx.rare(self.ring(), RareEvent::FoundDiskRolledBack);
            ctx.change_keys(Keyring::replace_all);
        }
    }

    /// Whether we signed this statement in this ring, with a key that we might still use here.
    fn is_ours(&self, ctx: &Ctx, epoch: Epoch, claim: Claim, batch_signature: &BatchSignature) -> bool {
        // ⚠ A child ring's early epochs are its parent's. Votes in those epochs are in the parent's log, not this one.
        let committee =
            self.epoch_chain.committee_at(epoch).filter(|committee| committee.ring == self.ring());
        committee.is_some_and(|committee| {
            let Ok(Member { voting, .. }) = committee.member(self.me) else { return false };
            ctx.batch_signer.keys.usable_in(self.ring(), *voting).is_some()
                && ctx
                    .context
                    .verifier
                    .batch_signature(voting, &committee.statement(claim), batch_signature)
                    .is_ok()
        })
    }

    /// Rule R3: asks the ring for an epoch with our newest key.
    fn ask_for_new_key(&self, ctx: &mut Ctx) {
        if !self.restart.is_done() || self.catch_up.is_copying() {
            return;
        }
        // A key from the log that an earlier epoch named must not be offered again: it may have come from a backup,
        // without its later votes. A key that was made since the start has no such history. Replacing that one
        // would let one ring withdraw the offers that other rings are about to accept.
        if ctx.batch_signer.keys.newest_is_from_log() && self.was_member_with_newest_key(ctx) {
            ctx.rare(self.ring(), RareEvent::CameBackWithRetiredKey);
            ctx.change_keys(Keyring::add_key);
        }
        ctx.rare(self.ring(), RareEvent::AskedForNewKey);
        self.ask_for_epoch(
            ctx,
            Op::Rekey { epoch: self.pbft.committee().epoch, voting: ctx.offer(self.ring()) },
        );
    }

    /// Whether an earlier epoch of this ring named our newest key.
    pub fn was_member_with_newest_key(&self, ctx: &Ctx) -> bool {
        let earlier = (0..self.pbft.committee().epoch.0)
            .filter_map(|epoch| self.epoch_chain.committee_at(Epoch(epoch)));
        earlier
            .filter_map(|committee| committee.member(self.me).ok())
            .any(|member| member.voting == ctx.batch_signer.keys.newest().public())
    }
}
