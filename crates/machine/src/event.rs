//! What the parts of one server tell each other, and its operator.

use std::sync::Arc;

use keel_proof::content::{ChunkId, Content};
use keel_proof::state::State;
use keel_proof::{
    Block, Certificate, Directory, Epoch, EpochChain, Invalid, ProjectId, RingId, ServerId, Time,
};
use keel_proof::{EpochChange, Header, Height, Verified, View};
use keel_wire::Tag;
use keel_wire::admin::{Doubt, Inventory};

use crate::admission::KnownUser;
use crate::{Context, Link, Peer, RareEvent};

/// A ring's state at a certified header: all that it takes to answer a query. Clones are cheap.
#[derive(Clone)]
pub struct Snapshot {
    /// Reaches the certificate's epoch, or the next one if the header is a handover.
    pub epoch_chain: EpochChain,
    pub certificate: Verified<Certificate>,
    pub state: State,
}

impl Snapshot {
    /// A child ring's first snapshot has a header of its parent.
    pub fn ring(&self) -> RingId {
        self.epoch_chain.ring()
    }

    /// The first snapshot of the ring that split off at `header`, if one did. `state` is that header's.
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
        let certificate = Some(certificate.clone()).filter(|it| it.header == *header)?;
        let certificate =
            context.verifier.certificate(parent.committee_at(header.epoch)?, certificate).ok()?;
        Some(Self { state: state.branch(context.disk.nodes(epoch_chain.ring())), epoch_chain, certificate })
    }
}

#[derive(Clone)]
pub enum Event {
    /// Ring to tree and depot: these blocks, oldest first, are final and end in this snapshot. They
    /// follow the last ones told, except after a start or a copy, when there may be a gap and no blocks.
    Certified { snapshot: Snapshot, blocks: Vec<Arc<Block>> },
    /// Ring to depot: the ring's state as of this time is checkpointed, so no restart needs an earlier block.
    Checkpointed(RingId, Time),
    /// Ring to tree: this member cannot catch up by blocks. Copy a recent state from the others, with
    /// all its content. If `damaged`, a node on our own disk does not vouch for those below it.
    /// It is repeated until it is answered.
    Behind { epoch_chain: EpochChain, damaged: bool },
    /// Tree to ring: this state is checkpointed, and all its content is synced.
    Copied(Snapshot),
    /// Depot to ring: every chunk is synced and leased. Sign a receipt, and send it to this peer.
    Stored { to: Peer, tag: Tag, ring: RingId, project: ProjectId, content: Content, expires: Time },
    /// Any part to depot: a chunk that this member should keep is missing or damaged.
    Lacking(RingId, ChunkId),
    /// Tree to every other part, and to the network: the catalog changed the layout.
    Directory(Arc<Directory>),
    /// Depot to ring: it has gone through all the ring's versions, and has added up the sizes of those that were saved
    /// up to this height. With `None`, it must do so again.
    Counted(RingId, Option<(Inventory, Height)>),
    /// Depot to ring, for its reports: all the members that it doubts now.
    Doubts(Vec<Doubt>),
    /// Depot to tree: a node of this ring's map is missing or damaged.
    Damaged(RingId),
    /// Ring to tree and depot: the ring has certified a header without this server, which wants no seat in
    /// it. Its data is to be deleted.
    Left(EpochChain),
    /// To ring: the server is about to stop. Hand over every leadership, and then notice [`Notice::SteppedDown`].
    Stop,
}

/// For [admission](crate::admission), logs, metrics and the simulator's count of rare paths. No machine hears of one.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A peer sent something that an honest one would not have. A peer that keeps doing so is throttled.
    Misbehaved { peer: Peer, why: Invalid },
    /// This connection showed the pass of an administrator, an enrolled user, or a user with a right in a project.
    Recognised { link: Link, user: KnownUser },
    /// Another member could not show a chunk that it must keep. Its disk may be to blame.
    FailedChallenge(RingId, ServerId),
    /// This member began a view. It may not be fit to vote yet.
    View { ring: RingId, epoch: Epoch, view: View, leader: ServerId },
    /// This member voted for the first time since it started.
    FirstVote(RingId, Epoch),
    /// Something that seldom happens in a healthy ring.
    Rare(RingId, RareEvent),
    /// After [`Event::Stop`]: this server leads no ring, and nothing waits on it.
    SteppedDown,
}
