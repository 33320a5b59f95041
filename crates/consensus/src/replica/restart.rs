//! Coming back after a start. A member that forgot a vote and signed again would be a liar, so:
//!
//! - R1. The member replays its vote log, and then sends SYNC to the other members and to the ring's followers. It
//!   neither votes nor answers until [enough have replied](super::roll_call), and it has caught up with what they showed.
//! - R2. If a reply shows a statement that the member signed in this ring and that its log does not account for,
//!   the disk was rolled back. The server then erases its voting keys, and signs nothing in any ring until that
//!   ring has admitted a new key. So for a time after a start, each ring waits for the replies in the others.
//! - R3. A member that lacks the key which the committee names does not vote. It asks that ring for a new epoch
//!   with its newest key.
//!
//! [`crate::signer::keyring`] says why R2 affects every ring, and R3 only one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Part, RareEvent};
use keel_proof::{
    BatchSignature, Block, Claim, Epoch, EpochChain, Hash, Header, Height, Member, Op, Phase, Position,
    ProvenOrder, QuorumCert, ServerId, Time, View,
};
use keel_wire::Message;
use keel_wire::consensus::{SyncInfo, ToMember};
use keel_wire::reads::ToReads;

use super::Replica;
use super::execute::{pin, saved_inline};
use super::roll_call::{Roll, RollCall};
use crate::blocks::BlockId;
use crate::blocks::block_tree::Held;
use crate::blocks::orphans::Origin;
use crate::ctx::Ctx;
use crate::pbft::VoteState;
use crate::signer::keyring::Keyring;
use crate::wal::record::{InTouch, ReplicaRecord};

/// How often SYNC is sent again to the members that have not answered, or were not in touch when they did.
const REPEAT: Duration = Duration::from_millis(250);

/// How often a request for a new epoch is made again, since the ring may refuse one that comes too soon.
const EPOCH_REPEAT: Duration = Duration::from_secs(1);

/// Rule R4: as long as rule R1 gives a silent server, and a second for the first replies.
const STRANDED_AFTER: Duration = crate::SILENCE.saturating_add(Duration::from_secs(1));

/// How far a replica has come since the server started.
pub(super) struct Restart {
    stage: Stage,
    /// Marks the answers to this start's SYNC, so that older answers do not count.
    nonce: Hash,
    /// The most that our key can have signed, according to our log. `None` if the log has no vote state for this
    /// ring.
    high_water: Option<HighWater>,
    /// The log's lock, if the disk did not lead to its header. We may have voted to commit that.
    unheld_lock: Option<Arc<QuorumCert>>,
    /// The log's latest word of having been in touch.
    last_in_touch: Option<InTouch>,
    /// Whether the log has lost nothing since then, so that the member is like one that was only paused.
    is_whole: bool,
    /// When this replica was opened.
    opened: Time,
    /// From when the reads part may serve our state although we have not caught up, and whether it does (rule R4).
    stranded_at: Instant,
    is_stranded: bool,
    /// The lowest and the highest place of the statements that we have signed since the start.
    signed: Option<(Place, Place)>,
    /// The members that had not answered when we went on without them. They are asked until they do (rule R2).
    unheard: BTreeSet<ServerId>,
    /// Whether we have waited long for silent servers, which has given the others their time to start.
    has_waited: bool,
    next_sync: Instant,
    next_try: Instant,
}

enum Stage {
    /// Waiting for the answers to our SYNC.
    Asking(RollCall),
    /// Fetching the blocks up to this height, the highest that the answers showed to be certified.
    CatchingUp(Height),
    Done,
}

#[derive(Clone, Copy)]
struct HighWater {
    vote_state: VoteState,
    lock: Option<Position>,
}

impl Restart {
    pub fn new(ctx: &Ctx) -> Self {
        Self {
            stage: Stage::Asking(RollCall::default()),
            nonce: Hash::of("keel/rejoin/1", &ctx.context.entropy),
            high_water: None,
            unheld_lock: None,
            last_in_touch: None,
            is_whole: false,
            opened: ctx.now.time,
            stranded_at: ctx.instant() + STRANDED_AFTER,
            is_stranded: false,
            signed: None,
            unheard: BTreeSet::new(),
            has_waited: false,
            next_sync: ctx.instant(),
            next_try: ctx.instant(),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// The time before which we may have signed votes that our log lacks.
    pub fn in_doubt_before(&self) -> Time {
        if self.is_whole { Time(0) } else { self.opened }
    }

    pub fn answered(&mut self, from: ServerId, nonce: Hash, is_in_touch: bool) {
        self.unheard.remove(&from);
        if let Stage::Asking(roll_call) = &mut self.stage
            && nonce == self.nonce
        {
            roll_call.on_answer(from, is_in_touch);
        }
    }

    /// The silent servers that hold us up, for the operator.
    pub fn awaited(&self) -> Vec<ServerId> {
        if let Stage::Asking(roll_call) = &self.stage { roll_call.awaited.clone() } else { Vec::new() }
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
    /// Rule S7: if the checkpoint is of a dropped child ring, takes that ring's records out of the log and replays them. Then
    /// follows `logged`, the log's chain up to the latest split. Its epoch changes cannot be followed one at a time.
    pub fn recover_dropped_ring(&mut self, ctx: &mut Ctx, logged: &EpochChain, log: &mut Vec<ReplicaRecord>) {
        if !self.is_made_again_by(logged) {
            return;
        }
        let news = logged.since(self.pbft.committee().epoch);
        let is_new = |it: &ReplicaRecord| matches!(it, ReplicaRecord::EpochChange(it) if news.contains(it));
        let dropped = log.drain(..log.iter().position(is_new).unwrap_or(0)).collect();
        self.recover(ctx, dropped);
        self.begin_again(ctx, logged);
    }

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
                ReplicaRecord::Block(block) => self.recover_block(ctx, block, Origin::Vouched),
                ReplicaRecord::PartialBlock(block) => self.recover_block(ctx, block, Origin::Certified),
                ReplicaRecord::VoteState(vote_state) => logged_state = Some(vote_state),
                ReplicaRecord::QuorumCert(quorum) => self.recover_quorum_cert(ctx, quorum),
                ReplicaRecord::EpochChange(epoch_change) => {
                    self.note_unheld_lock();
                    let logged = [epoch_change];
                    // Rule O5. We logged a recovery by retired keys only once their successors had vouched for it.
                    if self.follow(ctx, &logged).is_err()
                        && let Some(replaced) =
                            self.epoch_chain.by_retired_keys(&ctx.context.verifier, &logged)
                    {
                        self.take_epoch_chain(ctx, replaced);
                    }
                }
                ReplicaRecord::Evidence(evidence) => _ = self.on_evidence(ctx, *evidence),
                ReplicaRecord::Joining(proven_order) => self.membership.hold(*proven_order),
                ReplicaRecord::ReservedVotes(votes) => _ = self.reservations.keep(&votes),
                ReplicaRecord::Reservation(proven_order) => self.reservations.take(*proven_order),
                ReplicaRecord::InTouch(in_touch) => self.restart.last_in_touch = Some(in_touch),
            }
        }
        // The height is too low if a checkpoint was lost.
        let (streak, height) = (ctx.provenance.streak, self.blocks.height());
        self.restart.is_whole = (self.restart.last_in_touch)
            .is_some_and(|then| streak.is_some() && streak == then.streak && height >= then.height);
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
        self.note_unheld_lock();
    }

    fn note_unheld_lock(&mut self) {
        if let Some(lock) = self.pbft.lock() {
            self.restart.unheld_lock = self.blocks.lacks(lock).then(|| Arc::clone(lock));
        }
    }

    /// The header of [`Restart::unheld_lock`], in any epoch, until we hold it or a later one is final.
    pub(super) fn lost_header(&self) -> Option<&Header> {
        self.restart.unheld_lock.as_ref().filter(|lock| self.blocks.lacks(lock)).map(|lock| &lock.header)
    }

    /// [`Restart::unheld_lock`], until we hold that header or a later one, or its epoch ends.
    fn unheld_lock(&self) -> Option<&Arc<QuorumCert>> {
        self.restart.unheld_lock.as_ref().filter(|lock| {
            lock.header.epoch == self.pbft.committee().epoch
                && self.blocks.lacks(lock)
                && Some(lock.position()) > self.pbft.held_lock().map(|held| held.position())
        })
    }

    /// Rule F3: how far we may have voted to commit, unless we still hold all of that.
    pub(super) fn lost_position(&self) -> Option<Position> {
        let damaged = self.catch_up.is_damaged().then(|| self.pbft.locked_at().unwrap_or_default());
        self.unheld_lock().map(|lock| lock.position()).max(damaged)
    }

    fn recover_quorum_cert(&mut self, ctx: &mut Ctx, quorum: Arc<QuorumCert>) {
        if self.on_unverified_quorum_cert(ctx, Arc::clone(&quorum)).is_ok()
            && self.blocks.holds(&quorum.header.hash())
            && quorum.header.height > self.blocks.height()
            && self.held_locks().all(|lock| lock.header.term != quorum.header.term)
        {
            self.earlier_locks.push(quorum);
        }
    }

    /// Executes a logged block again, if we hold its parent and the disk has the content that came with it.
    fn recover_block(&mut self, ctx: &mut Ctx, block: Arc<Block>, origin: Origin) {
        let hash = block.header.hash();
        if block.header.height > self.blocks.height()
            && !self.blocks.holds(&hash)
            && let Some((rules, parent)) =
                self.rules_for(ctx, &block).zip(self.blocks.executed(&block.header.parent))
            && let Ok(executed) = rules.replay(&parent.header, &parent.state, &block)
            && (origin == Origin::Certified
                || saved_inline(&block, &executed).all(|(_, chunk, _)| ctx.context.disk.keeps(&chunk)))
        {
            pin(ctx, self.ring(), &self.blocks.last().header, &block, &executed);
            let tip = BlockId { height: block.header.height, hash };
            let mut held = Held::new(block, executed, None);
            held.is_partial = origin == Origin::Certified;
            self.blocks.hold(hash, held);
            self.agree(ctx, |pbft, ctx| pbft.on_block_held(ctx, tip));
            self.finalize_known(ctx);
        }
    }

    /// Takes in a logged block that the start [could not replay](crate::wal::unreplayed), as if it had been fetched.
    pub fn replay_late(
        &mut self,
        ctx: &mut Ctx,
        block: Arc<Block>,
        origin: Origin,
        certificate: Option<Arc<QuorumCert>>,
    ) {
        self.receive_own(block, origin);
        if let Some(certificate) = certificate {
            _ = self.on_unverified_quorum_cert(ctx, certificate);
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
        let mut blocks = Vec::from_iter(self.blocks.candidates());
        blocks.sort_by_key(|held| held.block.header.height);
        self.log_epoch_chain(ctx);
        let locks = self
            .pbft
            .held_lock()
            .into_iter()
            .chain(self.pbft.lock())
            .map(|lock| &**lock)
            .chain(&self.earlier_locks)
            // A recovery that is not finished may have moved the lock down.
            .chain(self.unheld_lock())
            .map(|lock| ReplicaRecord::QuorumCert(Arc::clone(lock)));
        let evidence =
            self.evidence.values().map(|proof| ReplicaRecord::Evidence(Box::new(proof.clone().into_inner())));
        let joining = self
            .membership
            .joining
            .clone()
            .map(|proven_order| ReplicaRecord::Joining(Box::new(proven_order)));
        let blocks = blocks.into_iter().map(ReplicaRecord::of_block);
        for record in joining.into_iter().chain(blocks).chain(locks).chain(evidence) {
            ctx.log(self.ring(), record);
        }
        for proven_order in self.reservations.after(self.pbft.committee().epoch) {
            ctx.log(self.ring(), ReplicaRecord::Reservation(Box::new(proven_order.clone())));
        }
        for votes in self.reservations.votes() {
            ctx.log(self.ring(), ReplicaRecord::ReservedVotes(votes.clone()));
        }
        ctx.log(self.ring(), ReplicaRecord::VoteState(self.pbft.state()));
        self.log_in_touch(ctx);
    }

    /// Until rule R1 has ended, this repeats the earlier record, so that a whole log stays whole through further restarts.
    fn log_in_touch(&self, ctx: &mut Ctx) {
        let present = InTouch { retired: None, streak: ctx.provenance.streak, height: self.blocks.height() };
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
        self.restart.high_water.is_some() && !self.restart.is_whole && self.holds_the_rings_key(ctx)
    }

    /// Whether the log is known to have every vote of the newest epoch: it is whole, or the order that began that epoch
    /// was made after our start. The latter is how an operator ends a wait for silent servers.
    fn has_sound_log(&self) -> bool {
        let order = self.epoch_chain.since(Epoch(0)).last().and_then(|it| it.recovery_order());
        let is_new = |it: &ProvenOrder| it.order.planned > self.restart.opened;
        self.restart.is_whole || self.pbft.committee().recovered_from.is_some() && order.is_some_and(is_new)
    }

    pub(super) fn tick_restart(&mut self, ctx: &mut Ctx) {
        self.send_sync(ctx);
        if matches!(self.restart.stage, Stage::CatchingUp(height) if self.has_caught_up_to(height))
            && !self.is_replaying()
            && ctx.unchecked.is_empty()
        {
            self.finish_restart(ctx);
            self.resume(ctx);
        }
        self.tell_if_stranded(ctx);
        let is_due = self.has_had_answers() && self.restart.next_try <= ctx.instant();
        if is_due && !self.holds_the_rings_key(ctx) {
            self.restart.next_try = ctx.instant() + EPOCH_REPEAT;
            if self.is_member() { self.ask_for_new_key(ctx) } else { self.ask_to_join(ctx) }
        }
    }

    /// Rule R4. A member without its key has an old or empty disk, as far as anyone can tell (rule R2).
    fn tell_if_stranded(&mut self, ctx: &mut Ctx) {
        let last = &self.blocks.last().header;
        let is_stranded = (!self.restart.is_done() || self.catch_up.is_copying())
            && self.restart.stranded_at <= ctx.instant()
            && self.holds_the_rings_key(ctx)
            && !self.epoch_chain.has_lost(last.epoch, last.height);
        if std::mem::replace(&mut self.restart.is_stranded, is_stranded) != is_stranded {
            ctx.out.push(Action::Tell(Part::Reads, Event::Stranded(self.ring(), is_stranded)));
        }
    }

    /// The header that a recovery goes on from may have no certificate. It then becomes final only once we vote again, so
    /// holding it is enough.
    fn has_caught_up_to(&self, height: Height) -> bool {
        let recovery = self.epoch_chain.since(Epoch(0)).last().filter(|it| it.recovery_order().is_some());
        let start = recovery.map(|it| it.last_header());
        self.blocks.height() >= height
            || start.is_some_and(|it| it.height >= height && self.blocks.holds(&it.hash()))
    }

    /// Whether enough members have answered our SYNC.
    fn has_had_answers(&self) -> bool {
        !matches!(self.restart.stage, Stage::Asking(_))
    }

    /// Whether others may rely on our answer to their SYNC.
    pub(super) fn is_in_touch(&self) -> bool {
        self.has_had_answers() || self.has_sound_log()
    }

    /// Rule R1: sends SYNC until enough servers have answered.
    fn send_sync(&mut self, ctx: &mut Ctx) {
        let (now, ring) = (ctx.instant(), self.ring());
        if self.has_had_answers() {
            // Rule M4 asks those that are silent.
            let is_alive = |server: &ServerId| self.pacemaker.peers().is_alive(now, *server);
            let members = self.restart.unheard.iter().copied().filter(is_alive).collect();
            return self.repeat_sync(ctx, members, Vec::new());
        }
        let (faults, has_voted) = (self.pbft.committee().faults(), self.may_have_lost_votes(ctx));
        let roll = Roll::new(&ctx.context.directory, ring, self.others().collect(), faults, has_voted);
        let is_sound = self.has_sound_log();
        let Stage::Asking(roll_call) = &mut self.restart.stage else { return };
        let has_reported = !roll_call.awaited.is_empty();
        let (unheard, followers) =
            (roll_call.silent(&roll.members), roll_call.silent(roll.followers.iter().flatten()));
        if roll_call.is_over(now, &roll, is_sound) {
            self.restart.has_waited = has_reported && !(unheard.is_empty() && followers.is_empty());
            if self.restart.has_waited {
                ctx.rare(ring, RareEvent::WentOnWithoutSilentServers);
            }
            ctx.unchecked.remove(&ring);
            self.restart.unheard = unheard;
            self.restart.stage = Stage::CatchingUp(self.highest_certified());
            return;
        }
        if !has_reported && !roll_call.awaited.is_empty() {
            ctx.rare(ring, RareEvent::WaitedForSilentServers);
        }
        let unsure = roll_call.unsure(&roll);
        self.repeat_sync(ctx, unsure, Vec::from_iter(followers));
    }

    fn repeat_sync(&mut self, ctx: &mut Ctx, members: Vec<ServerId>, followers: Vec<ServerId>) {
        if self.restart.next_sync > ctx.instant() {
            return;
        }
        self.restart.next_sync = ctx.instant() + REPEAT;
        let (ring, epoch, nonce) = (self.ring(), self.pbft.committee().epoch, self.restart.nonce);
        members.into_iter().for_each(|member| self.send(ctx, member, ToMember::GetSyncInfo { nonce }));
        if !followers.is_empty() {
            ctx.out.push(Action::Broadcast(
                followers,
                Message::Reads(ToReads::GetSyncInfo { ring, epoch, nonce }),
            ));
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
        self.pacemaker.on_caught_up(ctx.instant(), self.restart.has_waited);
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
        // Rule R7. We may have signed for content that a replay has left out.
        let may_lack_content = self.catch_up.has_left_content_out && self.membership.inventory.is_none();
        if !self.restart.is_done() || self.catch_up.is_copying() || self.is_replaying() || may_lack_content {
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
        let earlier = self.epoch_chain.committees().iter().rev().skip(1);
        earlier
            .filter_map(|committee| committee.member(self.me).ok())
            .any(|member| member.voting == ctx.batch_signer.keys.newest().public())
    }
}
