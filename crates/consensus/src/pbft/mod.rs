//! All of safety: chained PBFT within one epoch of one ring. `docs/protocol.md` states and argues the numbered rules.
//!
//! Only this module writes a member's view, tip and lock. It has no timers. When to leave a view is the
//! [`crate::pacemaker`]'s decision, and any decision is safe, so a bug there can cost time but never cause a fork.
//!
//! - [`vote`] has the normal case: rules P1, P2, C1 and C2.
//! - [`view_change`] has rules V2 to V4.
//! - [`tally`] counts votes, and [`evidence`] finds members that signed conflicting statements.
//!
//! Each rule reads a [`Ctx`] and adds to its [`Effects`]. Safety also needs two things of the caller: it syncs the
//! effects' records before it signs their statements (rule D1), and it sets [`Ctx::may_sign`] only while the vote log
//! is whole (rules R1 to R3).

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
use keel_proof::{Statement, Time, Verified, Verifier, View};
use keel_wire::consensus::{ToMember, Vote};

use self::tally::Tally;
use self::view_change::ViewChanges;
use crate::blocks::{BlockTree, Tip};

/// A leader has at most this many blocks in flight, and members look twice as far ahead.
pub(crate) const PIPELINE_DEPTH: u64 = 256;

/// 2f+1 verified votes of one phase for one header.
pub(crate) type VerifiedQuorumCert = Verified<Arc<QuorumCert>>;

pub(crate) struct Pbft {
    me: ServerId,
    committee: Arc<Committee>,
    /// The header that the epoch builds on.
    start: Tip,
    state: VoteState,
    /// The highest header that we know to be prepared.
    lock: Option<VerifiedQuorumCert>,
    /// The highest prepared header whose chain we also hold. A recovery chooses among these (rule F3).
    held_lock: Option<VerifiedQuorumCert>,
    /// The leader's first proposal for each height in this view.
    proposals: BTreeMap<Height, Hash>,
    tally: Tally,
    view_changes: ViewChanges,
}

/// What a member's signatures have bound it to, beside its lock.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteState {
    pub epoch: Epoch,
    /// The member votes in no lower view.
    pub view: View,
    /// In this view the member prepares only descendants of this header. `None` during a view change.
    pub tip: Option<Tip>,
    /// The member's highest prepare vote.
    pub prepared: Option<Position>,
    /// The administrators have stopped the member from voting in this epoch, for a recovery.
    pub fenced: bool,
}

/// What the rules read of the rest of the member.
pub(crate) struct Ctx<'a> {
    pub chain: &'a BlockTree,
    pub verifier: &'a Verifier,
    /// The member's clock, which a proposal's stamp must be close to.
    pub time: Time,
    /// The highest height that the member knows to be certified, whether or not it holds that block.
    pub certified: Height,
    /// Whether the member has caught up since it started, and has the key that the ring knows it by.
    pub may_sign: bool,
    pub effects: Effects,
}

/// What the caller must do, in the order of these fields.
#[derive(Default)]
pub(crate) struct Effects {
    /// To append to the vote log.
    pub records: Vec<Record>,
    /// To sign once the log is synced, and then to hand to [`Pbft::on_signed`].
    pub statements: Vec<Statement>,
    pub messages: Vec<(Recipient, ToMember)>,
    pub events: Vec<Event>,
    /// To apply last, because a certificate may end the epoch. The flag says whether `records` holds the certificate.
    pub certificates: Vec<(Verified<Certificate>, bool)>,
}

pub(crate) enum Record {
    State(VoteState),
    Lock(Arc<QuorumCert>),
}

pub(crate) enum Recipient {
    Member(ServerId),
    AllMembers,
}

pub(crate) enum Event {
    /// We have stopped voting in the views below this one.
    EnteredView(View),
    /// The view has its base, and voting starts. With `lead`, we are its leader and have proposed nothing in it.
    BeganView { view: View, base: Tip, lead: bool },
    /// Two statements of one member that may conflict. Nothing in them is verified yet.
    Suspected(Box<Evidence>),
    /// A rare path was taken, which the log and the metrics should show.
    Rare(RareEvent),
}

impl Pbft {
    pub fn new(me: ServerId, committee: Arc<Committee>, start: Tip) -> Self {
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
            view_changes: ViewChanges::default(),
        }
    }

    /// Takes up the last vote state in the log, after the log's locks have been replayed. A lock may have moved
    /// the view further.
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

    /// Replaces the lock with the header that a recovery has chosen, even a lower header. A fenced member never votes
    /// again in this epoch, so its lock only says which blocks to fetch.
    pub fn lock_for_recovery(&mut self, ctx: &mut Ctx, chosen: VerifiedQuorumCert) {
        assert!(self.state.fenced, "only a fenced member's lock may move down");
        self.on_quorum_cert(ctx, &chosen);
        self.lock = Some(chosen);
    }

    /// Forgets the votes and proposals that the final header has passed.
    pub fn on_finalized(&mut self, height: Height) {
        self.tally.drop_long_before(height);
        self.proposals = self.proposals.split_off(&height.next());
    }

    /// The member has left the ring and deleted its blocks.
    pub fn on_blocks_deleted(&mut self) {
        self.held_lock = None;
    }

    /// Sends and counts one of our own statements, which is now synced and signed.
    pub fn on_signed(&mut self, ctx: &mut Ctx, claim: Claim, batch_signature: keel_proof::BatchSignature) {
        match claim {
            Claim::Vote(phase, vote_target) => {
                let vote = Vote { phase, vote_target, batch_signature };
                ctx.effects.messages.push((Recipient::AllMembers, ToMember::Vote(vote.clone())));
                self.on_vote(ctx, self.me, vote);
            }
            Claim::ViewChange { view, lock } => self.on_view_change_signed(ctx, view, lock, batch_signature),
            claim => unreachable!("{claim:?} is no statement of PBFT's"),
        }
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

/// What the rest of the member may read.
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

    pub fn is_proposed(&self, block: Tip) -> bool {
        self.proposals.get(&block.height) == Some(&block.hash)
    }

    pub fn last_proposal(&self) -> Option<Tip> {
        self.proposals.last_key_value().map(|(&height, &hash)| Tip { height, hash })
    }

    /// The highest header of this view that f+1 members have voted for, so that an honest member holds it.
    pub fn highest_seconded(&self) -> Option<Tip> {
        let (height, hash) = self.tally.highest_seconded(self.view(), self.committee.faults())?;
        Some(Tip { height, hash })
    }

    /// The highest votes that we have from a member. After a restart, that member compares them with its log (rule R2).
    pub fn highest_votes_of(&self, member: ServerId) -> Vec<Vote> {
        self.tally.highest_of(member)
    }
}
