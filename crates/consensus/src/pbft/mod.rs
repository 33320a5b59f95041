//! The safety rules: chained PBFT within one epoch of one ring. `docs/protocol.md` states the numbered rules, and
//! argues why they are safe.
//!
//! Only this module writes a member's view, tip and lock. It has no timers. The [`crate::pacemaker`] decides when
//! to leave a view, and every such decision is safe, so a bug there can cost time but cannot cause a fork.
//!
//! - [`vote`] has the normal case: rules H1, P1, P2, C1 and C2.
//! - [`view_change`] has rules V2 to V4.
//! - [`tally`] counts votes.
//! - [`evidence`] finds members that signed conflicting statements (rule A1).
//!
//! Each rule reads a [`Ctx`], and adds to that context's [`Effects`]. Safety also depends on the caller in two
//! ways. The caller must sync the effects' records before it signs their statements (rule D1). And it may set
//! [`Ctx::may_sign`] only while the vote log is known to hold every vote that this member has cast (rules R1 to
//! R3).

mod evidence;
mod tally;
mod view_change;
mod vote;

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_machine::RareEvent;
use keel_proof::{
    Certificate, Claim, Committee, Epoch, Evidence, Hash, Height, Position, QuorumCert, ServerId,
};
use keel_proof::{Phase, Statement, Time, Verified, Verifier, View, VoteTarget};
use keel_wire::consensus::{ToMember, Vote};

use self::tally::Tally;
use self::view_change::ViewChanges;
use crate::blocks::{BlockId, BlockTree};

/// The most blocks that a leader has in flight. Members accept proposals and votes up to twice as far ahead (rule
/// H1).
pub(crate) const PIPELINE_DEPTH: u64 = 256;

/// 2f+1 verified votes of one phase for one header.
pub(crate) type VerifiedQuorumCert = Verified<Arc<QuorumCert>>;

/// One member's PBFT state for one epoch of one ring.
pub(crate) struct Pbft {
    me: ServerId,
    committee: Arc<Committee>,
    /// The header that the epoch builds on.
    start: BlockId,
    state: VoteState,
    /// The lock: the highest header, by position, that we know to be prepared, with the proof of that.
    lock: Option<VerifiedQuorumCert>,
    /// The highest prepared header that we also hold, which means that we have executed and logged its block and
    /// all its ancestors. A recovery chooses among the members' held locks (rule F3).
    held_lock: Option<VerifiedQuorumCert>,
    /// The leader's first proposal for each height in this view.
    proposals: BTreeMap<Height, Hash>,
    tally: Tally,
    /// The quorums that have become complete since the last poll, and are not verified yet.
    complete: Vec<(Phase, VoteTarget)>,
    view_changes: ViewChanges,
    /// The last vote of each phase that we have sent.
    last_votes: BTreeMap<Phase, Vote>,
}

/// The part of a member's state that limits which votes it may still cast. It is synced to the vote log before each
/// vote. The lock limits votes too, and has a record of its own.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteState {
    pub epoch: Epoch,
    /// The member votes in no lower view.
    pub view: View,
    /// In this view the member prepares only descendants of this header. `None` during a view change.
    pub tip: Option<BlockId>,
    /// The position of the member's last prepare vote.
    pub prepared: Option<Position>,
    /// Whether the administrators have stopped the member from voting in this epoch, for a recovery (rule F1).
    pub fenced: bool,
}

/// The rules' read-only view of the rest of the member, and the place for their output.
pub(crate) struct Ctx<'a> {
    /// The blocks that the member holds.
    pub blocks: &'a BlockTree,
    pub verifier: &'a Verifier,
    /// The member's clock, which a proposal's time must be close to (rule H3).
    pub time: Time,
    /// When the member started, unless its log is known to be whole. It may have forgotten votes from before then (rule T3).
    pub in_doubt_before: Time,
    /// The highest height that the member knows to be certified, whether or not it holds that block.
    pub certified: Height,
    /// Whether the member has caught up since it started (rule R1), and has the voting key that the committee names
    /// for it (rule R3).
    pub may_sign: bool,
    pub effects: Effects,
}

/// What the caller must do after a rule has run, in the order of these fields.
#[derive(Default)]
pub(crate) struct Effects {
    /// Records to append to the vote log.
    pub records: Vec<Record>,
    /// Statements to sign once the log is synced, and then to pass to [`Pbft::on_signed`].
    pub statements: Vec<Statement>,
    pub messages: Vec<(Recipient, ToMember)>,
    pub events: Vec<Event>,
    /// Certificates that may make blocks final. They are applied last, because one may end the epoch. The flag says
    /// whether the certificate is among `records` already.
    pub certificates: Vec<(Verified<Certificate>, bool)>,
}

/// What the rules write to the vote log.
pub(crate) enum Record {
    State(VoteState),
    Lock(Arc<QuorumCert>),
}

pub(crate) enum Recipient {
    Member(ServerId),
    AllMembers,
}

/// What the rules report to the rest of the member.
pub(crate) enum Event {
    /// We have stopped voting in the views below this one.
    EnteredView(View),
    /// The view has its base, and voting starts. `should_propose` says that we should propose: we are the view's leader, and
    /// have proposed nothing in it yet.
    BeganView { view: View, base: BlockId, should_propose: bool },
    /// Two statements of one member that may conflict. Nothing in them is verified yet.
    Suspected(Box<Evidence>),
    /// A rare path was taken, which the log and the metrics should show.
    Rare(RareEvent),
}

impl Pbft {
    pub fn new(me: ServerId, committee: Arc<Committee>, start: BlockId) -> Self {
        let (epoch, view) = (committee.epoch, committee.first_view);
        Self {
            me,
            committee,
            start,
            state: VoteState { epoch, view, tip: Some(start), prepared: None, fenced: false },
            lock: None,
            held_lock: None,
            proposals: BTreeMap::new(),
            tally: Tally::default(),
            complete: Vec::new(),
            view_changes: ViewChanges::default(),
            last_votes: BTreeMap::new(),
        }
    }

    /// Restores the last vote state from the vote log. Call this after the log's locks have been replayed. If one
    /// of those locks has already moved the member to a later view, it stays in that view.
    pub fn restore(&mut self, ctx: &mut Ctx, logged: VoteState) {
        assert_eq!(logged.epoch, self.state.epoch, "a vote state is restored into its own epoch");
        if logged.view >= self.state.view {
            self.state = logged;
        }
        self.state.prepared = logged.prepared;
        self.state.fenced = logged.fenced;
        if let Some(lock) = self.lock.clone() {
            self.on_quorum_cert(ctx, &lock);
        }
    }

    /// Rule F1: stops voting in this epoch for good.
    pub fn fence(&mut self, ctx: &mut Ctx) {
        self.state.fenced = true;
        self.persist(ctx);
    }

    /// Replaces the lock with the header that a recovery has chosen, even if that header is lower. This does not
    /// break rule C2: a fenced member never votes in this epoch again, so its lock only says which blocks to fetch.
    pub fn lock_for_recovery(&mut self, ctx: &mut Ctx, chosen: VerifiedQuorumCert) {
        assert!(self.state.fenced, "only a fenced member's lock may move down");
        self.on_quorum_cert(ctx, &chosen);
        self.lock = Some(chosen);
    }

    /// Forgets the proposals at or below the new final height, and the votes that are far below it.
    pub fn on_finalized(&mut self, height: Height) {
        self.tally.drop_long_before(height);
        self.proposals = self.proposals.split_off(&height.next());
    }

    /// Forgets the held lock, because the member has left the ring and deleted its blocks.
    pub fn on_blocks_deleted(&mut self) {
        self.held_lock = None;
    }

    /// Sends and counts one of our own statements, which is now synced and signed.
    pub fn on_signed(&mut self, ctx: &mut Ctx, claim: Claim, batch_signature: keel_proof::BatchSignature) {
        match claim {
            Claim::Vote(phase, vote_target) => {
                let vote = Vote { phase, vote_target, batch_signature };
                ctx.effects.messages.push((Recipient::AllMembers, ToMember::Vote(vote.clone())));
                self.last_votes.insert(phase, vote.clone());
                self.on_vote(ctx, self.me, vote);
                // A sync ends between two polls, and clients may be waiting for this vote alone.
                if self.complete.last() == Some(&(Phase::Commit, vote_target)) {
                    self.count_complete(ctx);
                }
            }
            Claim::ViewChange { view, lock } => self.on_view_change_signed(ctx, view, lock, batch_signature),
            claim => unreachable!("{claim:?} is no statement of PBFT's"),
        }
    }

    /// Sends our last word in this view again, in case it was lost: our VIEW-CHANGE, or our votes once the view has begun.
    pub fn repeat(&self, ctx: &mut Ctx) {
        if self.is_changing_view() {
            return self.send_view_change(ctx);
        }
        let votes = self.last_votes.values().filter(|vote| vote.vote_target.position.view == self.view());
        ctx.effects.messages.extend(votes.map(|vote| (Recipient::AllMembers, ToMember::Vote(vote.clone()))));
    }

    fn may_vote(&self, ctx: &Ctx) -> bool {
        ctx.may_sign && !self.state.fenced
    }

    fn persist(&self, ctx: &mut Ctx) {
        ctx.effects.records.push(Record::State(self.state));
    }

    fn sign(&self, ctx: &mut Ctx, claim: Claim) {
        ctx.effects.statements.push(self.committee.statement(claim));
    }
}

/// Read-only access, for the rest of the member.
impl Pbft {
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    pub fn state(&self) -> VoteState {
        self.state
    }

    pub fn view(&self) -> View {
        self.state.view
    }

    pub fn leader(&self) -> ServerId {
        self.committee.leader(self.view()).server
    }

    /// Whether we have left the last view, and the present view has no base yet.
    pub fn is_changing_view(&self) -> bool {
        self.state.tip.is_none()
    }

    pub fn lock(&self) -> Option<&VerifiedQuorumCert> {
        self.lock.as_ref()
    }

    pub fn held_lock(&self) -> Option<&VerifiedQuorumCert> {
        self.held_lock.as_ref()
    }

    /// The lock's position, which is at or past every commit vote that we have cast (rule C2). Fresh reads rely on that.
    pub fn locked_at(&self) -> Option<Position> {
        self.lock.as_ref().map(|lock| lock.position())
    }

    /// Whether this block is the present view's first proposal for its height.
    pub fn is_proposed(&self, block: BlockId) -> bool {
        self.proposals.get(&block.height) == Some(&block.hash)
    }

    pub fn last_proposal(&self) -> Option<BlockId> {
        self.proposals.last_key_value().map(|(&height, &hash)| BlockId { height, hash })
    }

    /// The highest header that f+1 members have voted for in this view. At least one honest member holds it, so it
    /// can be fetched.
    pub fn highest_with_honest_vote(&self) -> Option<BlockId> {
        let (height, hash) = self.tally.highest_with_honest_vote(self.view(), self.committee.faults())?;
        Some(BlockId { height, hash })
    }

    /// The highest votes that we have from a member. After a restart, that member compares them with its log (rule R2).
    pub fn highest_votes_of(&self, member: ServerId) -> Vec<Vote> {
        self.tally.highest_of(member)
    }
}
