//! Messages to the consensus part of a primary. `docs/protocol.md` describes those between members.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::state::Mark;
use keel_proof::{BatchSignature, EpochChange, Evidence, ProvenOrder, PublicKey, ServerId, SiteId, View};
use keel_proof::{
    Block, Certificate, Entry, Epoch, Hash, Height, Phase, ProjectId, Proof, QuorumCert, RequestKey, RingId,
    VoteTarget,
};

use crate::Inline;
use crate::admin::{Cursor, Instruction};
use crate::reads::Tip;
use crate::{Lane, Tag};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToConsensus {
    /// From a client: an update, with its content. Its caller waits for `patience_ms` more, and no queue keeps it longer.
    /// `sent_ms` is the client's own clock, which may wrap, and shows how late the update comes (rule L10).
    Submit { reply_to: ReplyTo, update: Update, intent: Intent, patience_ms: u16, sent_ms: u32 },
    /// From a client: answer once this request has a certified outcome. With `early`, also send the
    /// commit vote as it is cast, so that a client with no member nearby can assemble the certificate.
    Await { reply_to: ReplyTo, request: RequestKey, early: bool },
    /// From a server with fresh reads waiting: sign the position of your lock together with this nonce (rule Q3).
    Attest { ring: RingId, nonce: Hash },
    /// From another member.
    Member { ring: RingId, epoch: Epoch, message: ToMember },
    /// From another primary, ten times a second: the sender is alive, and this is its progress in the rings that we
    /// share. One with no rings is only a pulse.
    Heartbeat(Vec<Progress>, Pulse),
    /// From an operator: report on your seats.
    GetStatus(Tag),
    /// From an operator: carry out this proven order, and report on that seat.
    AdminOrder(Tag, Box<Instruction>),
    /// From a client: answer as for `Await`, and if you lack this author's request, say whether you have room for
    /// it. A retry takes this form, so that content is sent again only when a member asks for it.
    Offer { reply_to: ReplyTo, request: RequestKey, author: PublicKey, project: ProjectId, patience_ms: u16 },
    /// From an operator: a later page of the answer to `GetStatus`.
    GetMoreStatus(Tag, Cursor),
    /// From a follower, in answer to a SYNC: its highest certificate, and the firm reservation that it was left (rule R1).
    Followed { ring: RingId, nonce: Hash, tip: Option<Tip>, reservation: Option<Box<ProvenOrder>> },
    /// From an operator: show the `nth` newest layout that you keep, unless your directory's ids have this digest (rule W21).
    GetLayout { tag: Tag, known: Hash, nth: u8 },
    /// From a reader whose floor you are behind: that floor's certificate (rule R4).
    Seen(Certificate),
    /// From a secondary, for a new client: send me your commit vote for this request. The leader is sent the update too (rule L13).
    Carried { reply_to: ReplyTo, request: RequestKey, update: Option<Update> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Intent {
    /// Have the update ordered, and answer as for `Await`. A member that does not lead forwards the update at once.
    Order,
    /// This leader was sent the update too, from this site. Forward it only if the leader does not propose it in time.
    /// If another leads, do as for `Forward`.
    Witness { site: SiteId, leader: ServerId },
    /// The leader lacks the update. Send it on at once, hold nothing against the leader, and answer as for `Await`.
    Forward,
}

/// Where to send the answer to a client's request, and which ring the request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyTo {
    pub tag: Tag,
    pub ring: RingId,
    /// The newest epoch that the client knows.
    pub epoch: Epoch,
    /// A floor of the user's. The outcome's proof goes on to show whether its header descends from that (rule T4).
    pub mark: Option<Mark>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Update {
    pub entry: Entry,
    /// The request's inline content, or empty if it has none.
    pub content: Inline,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToMember {
    /// PROPOSE, which is PBFT's PRE-PREPARE. It is unsigned, since the link authenticates the leader.
    Propose {
        view: View,
        full_block: FullBlock,
    },
    /// PREPARE or COMMIT.
    Vote(Vote),
    /// A client's request, passed on to the leader or relayed to another member. With `guaranteed`, the sender
    /// times the leader on it whatever the load (rule L2).
    Forward {
        update: Update,
        guaranteed: bool,
    },
    /// COMPLAIN: the sender would rather be in this view. It goes on voting in the present one.
    Complain(View),
    /// VIEW-CHANGE, with the proof of the lock that it names.
    ViewChange {
        signed: ViewChange,
        lock: Option<Arc<QuorumCert>>,
    },
    /// NEW-VIEW, from the view's leader.
    NewView(NewView),
    /// Asks for the block with this header, and its ancestors higher than `above`.
    Fetch {
        header: Hash,
        above: Height,
    },
    /// The answer to `Fetch`, newest block first. Empty if the sender does not hold the block.
    Fetched {
        header: Hash,
        full_blocks: Vec<FullBlock>,
    },
    /// SYNC: asks for a `SyncInfo`.
    GetSyncInfo {
        nonce: Hash,
    },
    SyncInfo(Box<SyncInfo>),
    /// Other members' votes, to be checked for lies (rule A1): the disputed votes at one position, or the commit
    /// votes of the sender's last certificate.
    RelayedVotes(Vec<(ServerId, Vote)>),
    Evidence(Box<Evidence>),
    /// To the leader: the sender holds these requests, and has not seen them proposed.
    Have(Vec<RequestKey>),
    /// From the leader: forward these requests, which the leader lacks and has room for.
    Wanted(Vec<RequestKey>),
    /// Asks for the final blocks higher than `above`, to about the height `up_to`.
    FetchRange {
        above: Height,
        up_to: Height,
    },
    /// The answer to `FetchRange`, oldest block first, with the certificate of the last. Empty if the sender does
    /// not have the first block.
    Range {
        above: Height,
        full_blocks: Vec<FullBlock>,
        certificate: Option<Certificate>,
    },
    /// Goes with a complaint: a request of mine has waited for seconds (rule L9).
    Starved,
    /// From a leaver: does the ring's history include my final header (rule M2)?
    GetPast(Mark),
    /// The answer to `GetPast`: the sender's final header, and the nodes of its list of terms that settle the question.
    Past {
        certificate: Certificate,
        proof: Proof,
    },
    /// The leader is silent, so the sender would rather be in this view, for as long as that lasts (rule L12).
    Doubt(View),
    /// Stands for a message that a later level adds. It is sent only at [`keel_proof::Ruleset::MADE_UP`].
    MadeUp,
}

/// A block with its inline content. There is one blob for each entry, which is empty if the entry has no inline
/// content or was not saved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullBlock {
    pub block: Arc<Block>,
    pub contents: Vec<Inline>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub phase: Phase,
    pub vote_target: VoteTarget,
    pub batch_signature: BatchSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewChange {
    pub view: View,
    pub lock: Option<VoteTarget>,
    pub batch_signature: BatchSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewView {
    pub view: View,
    /// From 2f+1 members, in rising order of server.
    pub changes: Vec<(ServerId, ViewChange)>,
    /// The proof of the highest lock among them. Without one, the base is where the epoch began.
    pub base: Option<Arc<QuorumCert>>,
}

/// The answer to a SYNC: everything that a member can prove about its ring's progress.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncInfo {
    pub nonce: Hash,
    /// The epoch changes from the requester's epoch on.
    pub epoch_changes: Vec<EpochChange>,
    pub certificate: Option<Certificate>,
    pub lock: Option<Arc<QuorumCert>>,
    /// The requester's own latest votes and VIEW-CHANGE, from which it can tell that its disk was rolled back (rule
    /// R2).
    pub your_votes: Vec<Vote>,
    pub your_view_change: Option<ViewChange>,
    /// Whether the sender has had enough answers to its own SYNC since it started (rule R1). If not, it shows only what is on
    /// its disk, which may be old.
    pub is_in_touch: bool,
    /// The firm reservation that the sender has taken for its epoch's successor, which fences the requester too (rule
    /// F4).
    pub reservation: Option<Box<ProvenOrder>>,
}

/// A member's progress in one ring, as its heartbeat states it. Nothing here is proven, so it affects only
/// liveness, and when a leaver deletes its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub ring: RingId,
    pub epoch: Epoch,
    pub view: View,
    pub certified: Height,
    /// Whether the member is caught up and voting, and so fit to lead.
    pub fit: bool,
    /// Whether the member leads, and has more requests than it can propose.
    pub busy: bool,
    /// The delay that the member measures, and so allows the leader on each save (rule L4).
    pub delay_ms: u16,
    /// The member has synced the content of every version that was saved before this epoch (rule M3).
    pub has_content_before: Option<Epoch>,
    /// Whether the member takes no more content, though it may vote (rule R6).
    pub is_nearly_full: bool,
}

/// What a heartbeat says of its sender as a whole. Two servers time their round trip by the clock readings, which count
/// microseconds from an arbitrary moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pulse {
    /// The sender's clock.
    pub mine: u64,
    /// The last reading that the sender got from the receiver, plus the time since it arrived.
    pub yours: Option<u64>,
    /// How late the sender wakes for its heartbeats, on average (rule L11).
    pub lateness_us: u32,
    /// Whether the sender will also send a pulse halfway to its next heartbeat (rule L12).
    pub is_quick: bool,
}

impl FullBlock {
    fn content_bytes(&self) -> usize {
        self.contents.iter().map(|content| content.len()).sum()
    }
}

impl ToMember {
    /// Every variant is named, so that a new message with content cannot go uncounted.
    fn save_content_bytes(&self) -> usize {
        match self {
            Self::Propose { full_block, .. } => full_block.content_bytes(),
            Self::Forward { update, .. } => update.content.len(),
            Self::Fetched { full_blocks, .. } | Self::Range { full_blocks, .. } => {
                full_blocks.iter().map(FullBlock::content_bytes).sum()
            }
            Self::Vote(_)
            | Self::Complain(_)
            | Self::ViewChange { .. }
            | Self::NewView(_)
            | Self::Fetch { .. }
            | Self::FetchRange { .. }
            | Self::GetSyncInfo { .. }
            | Self::SyncInfo(_)
            | Self::RelayedVotes(_)
            | Self::Have(_)
            | Self::Wanted(_)
            | Self::Starved
            | Self::MadeUp
            | Self::Doubt(_)
            | Self::GetPast(_)
            | Self::Past { .. }
            | Self::Evidence(_) => 0,
        }
    }
}

impl ToConsensus {
    pub(crate) fn save_content_bytes(&self) -> usize {
        match self {
            Self::Submit { update, .. } | Self::Carried { update: Some(update), .. } => update.content.len(),
            Self::Member { message, .. } => message.save_content_bytes(),
            _ => 0,
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Submit { .. }
            | Self::Offer { .. }
            | Self::Await { .. }
            | Self::GetStatus(_)
            | Self::GetMoreStatus(..)
            | Self::GetLayout { .. }
            | Self::Seen(_)
            | Self::Followed { .. }
            | Self::AdminOrder(..) => Lane::Batches,
            Self::Member { message: ToMember::Propose { .. } | ToMember::Forward { .. }, .. } => {
                Lane::Batches
            }
            Self::Member { message: ToMember::Fetched { .. } | ToMember::Range { .. }, .. } => Lane::Bulk,
            Self::Member { .. } | Self::Attest { .. } | Self::Heartbeat(..) => Lane::Votes,
            // A courier keeps only this lane open.
            Self::Carried { .. } => Lane::Votes,
        }
    }
}
