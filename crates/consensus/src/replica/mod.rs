//! One server's replica of one ring. It connects [`crate::pbft`], the [`crate::pacemaker`], the blocks and the
//! pool. PBFT's state is replaced with each epoch, and all the rest carries on.
//!
//! Calls go one way. A file calls only the files that come later in this table, and the helpers in this file.
//!
//! | files | what they do |
//! |---|---|
//! | [`dispatch`], [`orders`], [`split`] | take the inputs |
//! | [`catch_up`], [`fetch_ranges`], [`restart`], [`membership`] | catch up, restart, join and leave |
//! | [`intake`], [`propose`], [`execute`], [`liveness`] | turn requests into blocks, and time the leader |
//! | [`certify`], [`epoch`], [`effects`] | run PBFT, and act on its certificates |
//! | [`renewal`], [`forward`], [`answer`], [`evidence`], [`set_aside`] | send or store what the files above have decided |
//! | [`prefetch`], [`serve_blocks`], [`offload`], [`proposer`], [`roll_call`] | read blocks, run jobs, and keep the state of a leader or a restart |

mod answer;
mod catch_up;
mod certify;
mod choices;
pub(crate) mod disk_room;
mod dispatch;
mod effects;
mod epoch;
mod evidence;
mod execute;
mod fetch_ranges;
mod forward;
mod intake;
mod liveness;
mod membership;
mod offload;
mod orders;
mod output;
mod prefetch;
mod propose;
mod proposer;
mod renewal;
mod restart;
mod roll_call;
mod serve_blocks;
mod set_aside;
mod size;
mod split;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use keel_execution::{Executed, Rules};
use keel_machine::flow::Rate;
use keel_machine::{Action, Instant, Peer, Snapshot, Ticket};
use keel_proof::{
    Claim, Committee, Epoch, EpochChain, Evidence, Hash, Height, RequestKey, RingId, ServerId, Time, Verified,
};
use keel_wire::consensus::{Progress, ToConsensus, ToMember};
use keel_wire::{Message, Tag};

use self::catch_up::CatchUp;
use self::membership::Membership;
use self::offload::RunningJob;
pub(crate) use self::orders::{Opens, check_order};
pub(crate) use self::output::Output;
use self::proposer::Proposer;
use self::restart::Restart;
pub use self::roll_call::SILENCE;
pub(crate) use self::split::ChildStart;
use crate::blocks::BlockTree;
use crate::blocks::block_tree::{RECENT, RECENT_BLOCKS};
use crate::blocks::orphans::Orphans;
use crate::ctx::Ctx;
use crate::fences::Reservations;
use crate::pacemaker::{self, Pacemaker};
use crate::pbft::Pbft;
use crate::pool::Pool;
use crate::pool::waiters::{Waiter, Waiters};
use crate::turnout::Turnout;

/// One server's state machine for one ring.
pub(crate) struct Replica {
    me: ServerId,
    epoch_chain: EpochChain,
    /// PBFT's state in the newest epoch that we know of.
    pbft: Pbft,
    /// The held locks of earlier terms, the latest first, while their blocks are not final (rule F6).
    earlier_locks: Vec<Arc<keel_proof::QuorumCert>>,
    pacemaker: Pacemaker,
    /// Set while we lead, and may propose.
    proposer: Option<Proposer>,
    /// The weight that the ring has lately certified, under any leader.
    certified_weight: Rate,
    certified_updates: Rate,
    /// The final header, and the executed blocks above it.
    blocks: BlockTree,
    /// The blocks that wait to be executed.
    orphans: Orphans,
    /// The execution that is under way, on this thread or on a worker.
    job: Option<RunningJob>,
    pool: Pool,
    /// What the pool held when the ring became provisional.
    postponed: Vec<(keel_proof::RequestKey, keel_wire::consensus::Update, crate::pool::Account)>,
    waiters: Waiters,
    /// See [`Self::note_witnessed`]. The oldest is first.
    witnessed: VecDeque<(Instant, RequestKey, Waiter)>,
    writers: intake::Writers,
    catch_up: CatchUp,
    restart: Restart,
    /// Whether we have voted since this process started.
    has_voted: bool,
    turnout: Turnout,
    /// See [`Self::on_watched`].
    watched_until: keel_machine::Instant,
    membership: Membership,
    /// For each member that was caught lying, the proof.
    evidence: BTreeMap<ServerId, Verified<Evidence>>,
    next_relayed_votes: Instant,
    /// What this replica has prepared for its child rings, until the host collects it.
    child_starts: Vec<ChildStart>,
    /// Messages that arrived before we had entered their epoch, oldest first.
    early: Vec<(ServerId, Epoch, ToMember)>,
    /// The sync that makes our fence and reservations durable. Until it ends, we do not report that we are fenced
    /// (rules F1 and F4).
    fence_sync: Ticket,
    reservations: Reservations,
    /// Whether a recovery has dropped the split that made this ring. Its saves are set aside, and its state is kept (rule F6).
    is_displaced: bool,
}

impl Replica {
    /// Rule Q3: signs the position of our lock for a fresh read. The lock is at or past every commit vote that we
    /// have cast.
    pub fn attest(&self, ctx: &mut Ctx, to: Peer, nonce: Hash) {
        self.sign_for_peer(
            ctx,
            Claim::Fresh { nonce, position: self.pbft.locked_at().unwrap_or_default() },
            to,
            Tag(0),
        );
    }

    /// Signs an attestation or a receipt for a peer, if we may vote.
    pub fn sign_for_peer(&self, ctx: &mut Ctx, claim: Claim, to: Peer, tag: Tag) {
        if self.may_vote(ctx) {
            ctx.batch_signer.at_once(ctx.now.instant, self.pbft.committee().statement(claim), to, tag);
        }
    }

    /// What our heartbeats say about this ring.
    pub fn progress(&self, ctx: &Ctx) -> Progress {
        Progress {
            ring: self.ring(),
            epoch: self.pbft.committee().epoch,
            view: self.pbft.view(),
            certified: self.blocks.height(),
            fit: self.may_vote(ctx)
                && !self.catch_up.is_copying()
                && !self.is_replaying()
                && !self.membership.stopping,
            busy: self.is_busy(ctx.instant()),
            delay_ms: ctx
                .delay
                .on_a_save(ctx.instant(), self.pbft.committee())
                .as_millis()
                .try_into()
                .unwrap_or(u16::MAX),
            has_content_before: self.membership.inventory.and_then(|found| found.has_content_before()),
            is_nearly_full: ctx.context.disk.nearly_full(),
        }
    }

    pub fn ring(&self) -> RingId {
        self.pbft.committee().ring
    }

    pub fn epoch_chain(&self) -> &EpochChain {
        &self.epoch_chain
    }

    pub fn is_member(&self) -> bool {
        self.pbft.committee().member(self.me).is_ok()
    }

    pub fn others(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.pbft.committee().servers().filter(|server| *server != self.me)
    }

    /// The servers that get our heartbeats: the other members, and any server that has lately sent us a SYNC.
    pub fn audience(&self, now: Instant) -> impl Iterator<Item = ServerId> + '_ {
        self.others().chain(
            self.pacemaker.peers().guests(now).filter(|guest| self.pbft.committee().member(*guest).is_err()),
        )
    }

    /// The final state, unless there is none yet or it is damaged.
    pub fn snapshot(&self) -> Option<Snapshot> {
        self.snapshot_to_store().filter(|_| !self.catch_up.is_damaged())
    }

    /// The final state, even if it is damaged. The node that it lacks is an earlier checkpoint's, and may be read or copied
    /// later. But its newer nodes are only in memory once the log is forgotten.
    pub fn snapshot_to_store(&self) -> Option<Snapshot> {
        let certificate = self.blocks.certificate()?.clone();
        Some(Snapshot {
            epoch_chain: self.epoch_chain.clone(),
            certificate,
            state: self.blocks.last().state.clone(),
        })
    }

    fn rules(&self, ctx: &Ctx) -> Rules {
        rules(ctx, self.pbft.committee())
    }

    fn envelope(&self, message: ToMember) -> Message {
        Message::Consensus(ToConsensus::Member {
            ring: self.ring(),
            epoch: self.pbft.committee().epoch,
            message,
        })
    }

    fn send(&self, ctx: &mut Ctx, to: ServerId, message: ToMember) {
        ctx.out.push(Action::Send(Peer::Server(to), self.envelope(message)));
    }

    fn broadcast(&self, ctx: &mut Ctx, message: ToMember) {
        ctx.out.push(Action::Broadcast(self.others().collect(), self.envelope(message)));
    }

    fn may_vote(&self, ctx: &Ctx) -> bool {
        self.may_sign(ctx) && !self.pbft.state().fenced
    }

    /// Whether we may sign anything in this ring: we have caught up (rule R1), our state is intact, we have the key
    /// that the committee names (rule R3).
    fn may_sign(&self, ctx: &Ctx) -> bool {
        let able = self.restart.is_done() && !self.catch_up.is_damaged() && !self.is_displaced;
        able && self.holds_the_rings_key(ctx)
    }

    fn holds_the_rings_key(&self, ctx: &Ctx) -> bool {
        ctx.batch_signer.keys.key_in(self.ring()).is_some()
    }

    /// Whether the blocks that we lack are older than any peer keeps in memory.
    fn is_far_behind(&self) -> bool {
        let last = &self.blocks.last().header;
        self.catch_up.best().is_some_and(|best| {
            best.header.time.since(last.time) > RECENT
                && best.header.height.0 > last.height.0 + RECENT_BLOCKS as u64
        })
    }

    /// Whether we are fetching such blocks, or are about to (rule R7).
    fn is_replaying(&self) -> bool {
        self.wants_a_seat()
            && self.is_far_behind()
            && (self.catch_up.ranges.is_some() || !self.catch_up.is_copying())
    }

    /// Whether a replay has begun and not ended.
    pub fn is_in_the_past(&self) -> bool {
        self.catch_up.is_in_the_past
    }

    /// Whether some server may be catching up with the ring. Just after a start we cannot tell.
    pub fn has_stragglers(&self, now: Instant) -> bool {
        !self.restart.is_done() || self.pacemaker.peers().any_straggles(now)
    }

    /// The highest height that we know to be certified, whether or not we hold that block.
    fn highest_certified(&self) -> Height {
        self.catch_up.best().map_or(Height(0), |best| best.header.height).max(self.blocks.height())
    }

    /// The time of the highest header that we know to be certified.
    pub fn certified_time(&self) -> Time {
        let best = self.catch_up.best().filter(|best| best.header.height > self.blocks.height());
        best.map_or(self.blocks.last().header.time, |best| best.header.time)
    }

    pub fn set_room_for_orphans(&mut self, bytes: usize) {
        self.orphans.room = bytes;
    }

    pub fn orphans_mut(&mut self) -> &mut Orphans {
        &mut self.orphans
    }

    pub fn blocks(&self) -> &BlockTree {
        &self.blocks
    }

    pub fn blocks_mut(&mut self) -> &mut BlockTree {
        &mut self.blocks
    }

    /// The members that are proven to have lied with the key that they still vote with.
    fn convicted(&self) -> BTreeSet<ServerId> {
        let key_in = |epoch, server| Some(self.epoch_chain.committee_at(epoch)?.member(server).ok()?.voting);
        let current = self.pbft.committee().epoch;
        let proofs = self.evidence.values();
        proofs
            .filter(|proof| key_in(proof.epoch, proof.culprit) == key_in(current, proof.culprit))
            .map(|proof| proof.culprit)
            .collect()
    }

    fn pacemaker_ctx<'a>(&self, ctx: &'a Ctx) -> pacemaker::Ctx<'a> {
        pacemaker::Ctx {
            now: ctx.instant(),
            context: ctx.context,
            delay: ctx.delay,
            throughput: ctx.throughput,
            vitals: ctx.vitals,
            liars: ctx.liars,
            suspects: ctx.suspects,
            convicted: self.convicted(),
            is_caught_up: self.restart.is_done(),
            may_vote: self.may_vote(ctx),
            is_proposing: self.proposer.is_some(),
            is_stopping: self.membership.stopping,
            effects: Vec::new(),
        }
    }

    /// Whether the request has an outcome in the final state.
    fn is_decided(&self, request: &RequestKey) -> bool {
        matches!(self.blocks.last().state.outcome(request), Ok(Some(_)))
    }

    /// Whether we are a member, or are joining.
    pub fn wants_a_seat(&self) -> bool {
        self.is_member() || self.membership.joining.is_some()
    }

    /// Whether we lead, and have lately had more requests than we could propose.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.proposer.as_ref().is_some_and(|proposer| now < proposer.busy_until)
    }
}

fn genesis(ctx: &Ctx, epoch_chain: &EpochChain) -> Executed {
    let founders = epoch_chain.committee_at(Epoch(0)).expect("an epoch chain starts with its founders");
    rules(ctx, founders).genesis(ctx.context.disk.nodes(epoch_chain.ring()))
}

fn rules(ctx: &Ctx, committee: &Arc<Committee>) -> Rules {
    Rules {
        directory: Arc::clone(&ctx.context.directory),
        committee: Arc::clone(committee),
        verifier: ctx.context.verifier.clone(),
    }
}
