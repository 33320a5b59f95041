//! What the parts of one server tell each other, and its operator.

use std::sync::Arc;

use keel_proof::content::{ChunkId, Content};
use keel_proof::state::State;
use keel_proof::{
    Block, Certificate, Directory, Epoch, EpochChain, Invalid, ProjectId, RingId, ServerId, Time,
};
use keel_proof::{EpochChange, Header, Height, PublicKey, Verified, View};
use keel_wire::Tag;
use keel_wire::admin::{Copying, Doubt, Inventory};

use crate::peer::KnownUser;
use crate::{Context, Instant, Link, Peer, RareEvent, Tick};

/// A ring's state at a certified header.
#[derive(Clone)]
pub struct Snapshot {
    /// Reaches at least [`Self::epoch`]. A member that lags may know of later epochs too.
    pub epoch_chain: EpochChain,
    pub certificate: Verified<Certificate>,
    pub state: State,
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.certificate.header.fmt(formatter)
    }
}

impl Snapshot {
    /// The ring that this state belongs to. Do not take it from the header: a child ring's first snapshot has the
    /// parent ring's handover as its header.
    pub fn ring(&self) -> RingId {
        self.epoch_chain.ring()
    }

    /// The epoch that this state has reached, so that it has every save of the earlier ones.
    pub fn epoch(&self) -> Epoch {
        let header = &self.certificate.header;
        if header.handover.is_some() { header.epoch.next() } else { header.epoch }
    }

    /// Whether some of this state's nodes may be stored only under the ring's ancestors, given the ring's last checkpoint.
    ///
    /// ⚠ That checkpoint may be of an earlier child ring with the same id, whose split a recovery has dropped (rule S7).
    pub fn may_inherit_nodes(&self, stored: Option<(Epoch, Height)>) -> bool {
        let header = &self.certificate.header;
        self.ring() != self.ring().founded()
            && stored.is_none_or(|(epoch, height)| {
                let mut later = self.epoch_chain.since(epoch).iter().map(|it| it.last_header());
                let is_before_split = later.any(|it| it.ring != self.ring() && it.height > height);
                self.epoch_chain.has_lost(epoch, height)
                    || (header.ring != self.ring() || is_before_split)
                        && (epoch, height) < (header.epoch, header.height)
            })
    }

    /// If `header` is a split, returns the first snapshot of the new child ring. `state` is the state at `header`.
    pub fn of_child_ring(
        context: &Context,
        parent: &EpochChain,
        header: &Header,
        state: &State,
    ) -> Option<Self> {
        header.handover?;
        let epoch_chain = parent.child_rings(header.epoch).next()?;
        let [EpochChange::Handover { certificate, .. }] = epoch_chain.since(header.epoch) else {
            return None;
        };
        let certificate = Some(certificate.clone()).filter(|certificate| certificate.header == *header)?;
        let certificate =
            context.verifier.certificate(parent.committee_at(header.epoch)?, certificate).ok()?;
        Some(Self { state: state.branch(context.disk.nodes(epoch_chain.ring())), epoch_chain, certificate })
    }
}

/// A message from one part of a server to another.
#[derive(Clone)]
pub enum Event {
    /// Consensus to reads and chunks: these blocks, oldest first, are final and lead to this snapshot. They follow
    /// on from the previous event's blocks, except after a restart or a state transfer, when there may be a gap and
    /// no blocks.
    Certified { snapshot: Snapshot, blocks: Vec<Arc<Block>> },
    /// Consensus to reads and chunks, in place of `Certified` until it has caught up after a start (rule R1): this state is final,
    /// and may be old. Other members may copy it, but readers get it only under `Stranded`.
    Held(Snapshot),
    /// Consensus to reads: whether plain reads are to be answered from the held state, since no quorum has let this member
    /// catch up (rule R4).
    Stranded(RingId, bool),
    /// Consensus to chunks: the ring's state at this header is checkpointed, so no restart needs an earlier block.
    Checkpointed(RingId, Box<Header>),
    /// Consensus to reads: this member is too far behind to catch up by fetching blocks. Copy a recent state from
    /// the other members, with all its content. If `damaged` is set, finding a map node on our own disk does not
    /// imply that its subtree is there too. The event is repeated until `Copied` answers it.
    /// `from_anyone` is set if a recovery goes on from a header that perhaps only a follower has.
    ///
    /// While our vote `is_needed`, the transfer does not wait for the content (rule R6).
    Behind { epoch_chain: EpochChain, damaged: bool, from_anyone: bool, is_needed: bool },
    /// Reads to consensus: this copied state is about to be checkpointed, in place of ours. `SetAsideFirst` always answers it.
    Replacing(Snapshot),
    /// Consensus to reads: make these writes, and only then checkpoint the state with this root (rules F6 and F10). A restart
    /// from that checkpoint could no longer find what they keep.
    SetAsideFirst(RingId, keel_proof::Hash, Vec<crate::Write>),
    /// Reads to consensus, in answer to `Behind`: this state is checkpointed, and all its content is synced.
    Copied(Snapshot),
    /// Reads to chunks, before `Copied`: a copy has listed every version at this header, and none lacked a chunk (rule X10).
    CopiedWhole { ring: RingId, header: Box<Header>, versions: u64, bytes: u64 },
    /// Reads to chunks: fetch these contents of a state that is being copied.
    Refill(Box<RefillOrder>),
    /// Chunks to reads, in answer to `Refill`.
    Refilled(RingId, Refilled),
    /// Chunks to reads, for status reports: how far a reconciliation has come that has found chunks missing. It is
    /// repeated each second.
    Repairing(RingId, Copying),
    /// Chunks to consensus: every chunk of this content is synced and leased. Sign a receipt, and send it to this
    /// peer.
    Stored { to: Peer, tag: Tag, ring: RingId, project: ProjectId, content: Content, expires: Time },
    /// Any part to chunks: a chunk that this member should keep is missing or damaged.
    Lacking(RingId, ChunkId),
    /// Consensus to reads: the administrators [introduce](Directory::introduce) new servers.
    Introduced(Box<keel_proof::ProvenOrder>),
    /// Reads to every other part, and to the network: the catalog has a new directory.
    Directory(Arc<Directory>),
    /// Chunks to consensus: news of the check of all the ring's versions against the chunks on disk.
    Counted(RingId, Count),
    /// Chunks to consensus, for status reports: the full list of members that fail or ignore storage challenges.
    Doubts(Vec<Doubt>),
    /// Chunks to reads: a node of this ring's map is missing or damaged.
    Damaged(RingId),
    /// Consensus to reads and chunks: the ring has certified a header in an epoch without this server, and this
    /// server is not trying to join. Delete the ring's data.
    Left(EpochChain),
    /// From consensus to the chunks part: a recovery has dropped this child ring's split, and the store has been told to set its
    /// saves aside. It saves nothing more in this epoch.
    Displaced(RingId, keel_proof::Epoch),
    /// The driver to consensus: the server is about to stop. Resign as leader in every ring, and then report
    /// [`Notice::SteppedDown`].
    Stop,
    /// The driver to a part: the server's tick has changed. It is zero at first.
    Tick(Tick),
    /// The driver to consensus: clients' updates come late, or far more than usual come (rule L10).
    Stamps(crate::inbound::stamps::Lateness),
    /// A busy driver to consensus, before a poll: answer and propose now, so that neither waits for the execution of other
    /// leaders' blocks. Without this event, the poll does both.
    Hurry,
    /// The network to consensus: the connection that brought this server's votes has closed.
    Closed(ServerId),
    /// Consensus to reads: whether this server ails, so that its readers would do better elsewhere (rule L14).
    Ailing(bool),
}

#[derive(Clone)]
pub struct RefillOrder {
    /// When the state transfer began, which tells it from the ring's others.
    pub began: Instant,
    /// How many contents the transfer has ordered, with these.
    pub number: u64,
    pub epoch_chain: EpochChain,
    /// Whether the ring is being recovered, so that any number of its members may be gone.
    pub is_recovering: bool,
    pub contents: Vec<(ProjectId, Content)>,
}

#[derive(Clone, Copy)]
pub struct Refilled {
    pub began: Instant,
    /// The number of the last order that has been taken up, so that more may follow.
    pub taken: u64,
    /// Whether all that can be had of the orders up to that one is synced.
    pub is_synced: bool,
    /// Whether some chunk has been left out.
    pub lacks_any: bool,
    /// The size of the chunks that have been found or fetched since the last such event.
    pub bytes: u64,
}

/// Something that a machine reports for [admission](crate::admission), logs, metrics and the simulator's
/// statistics. Notices are never delivered to a machine.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A peer sent something that an honest one would not have. A peer that keeps doing so is throttled.
    Misbehaved { peer: Peer, why: Invalid },
    /// This connection showed a delegation from an administrator, an enrolled user, or a user with a right in a
    /// project.
    Recognised { link: Link, user: KnownUser },
    /// The catalog has revoked these keys.
    Revoked(Vec<PublicKey>),
    /// Another member could not show a chunk that it must keep. Its disk may be to blame.
    FailedChallenge(RingId, ServerId),
    /// This member began a view. It may not be allowed to vote yet, for example while it catches up.
    View { ring: RingId, epoch: Epoch, view: View, leader: ServerId },
    /// This member voted for the first time since it started.
    FirstVote(RingId, Epoch),
    /// This server's copy of the catalog has a new epoch, or a new end of the log that every ring must apply.
    Catalog { epoch_chain: EpochChain, end_of_news: u64 },
    /// Something that seldom happens in a healthy ring.
    Rare(RingId, RareEvent),
    /// After [`Event::Stop`]: this server leads no ring, and nothing waits on it. A secondary has stored its states.
    SteppedDown,
    /// This order belongs in the file beside the server's key (rule O5).
    Kept(Box<keel_proof::Order>),
}

/// See [`Event::Counted`].
#[derive(Clone, Copy, Debug)]
pub enum Count {
    Found(Inventory),
    /// The last result is withdrawn until the check has been repeated. The member still `has_content` if that result lacked
    /// nothing, and only the ring's members or range have changed.
    Withdrawn {
        has_content: bool,
    },
    /// Why the member may lack content all the same, if it may.
    Shortfall(Option<keel_wire::admin::Handicap>),
}
