//! Messages to the reads part of a server, primary or secondary, which holds certified state and serves it.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::ChunkId;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::map::{Address, NodeId};
use keel_proof::state::Mark;
use keel_proof::{Attestation, Blob, Block, Certificate, Delegation, Epoch, Hash, Height, Query, RingId};
use keel_proof::{EpochChange, Era, Header, ProvenOrder, PublicKey, Time};

use crate::consensus::{ReplyTo, Update};
use crate::reply::CarriedVote;
use crate::{Lane, Tag};

/// The most nodes that a read may name as held. That is enough for two paths from the root, in a map of any size.
pub const MOST_HELD_NODES: usize = 32;

/// A member pushes a ring's blocks to its own site once in this time, unless a reader waits for them. Each certificate that
/// it sends out costs every follower, and every reader, 2f+1 signature checks.
pub const PUSH_PACE: Duration = Duration::from_millis(50);

/// A server holds a watcher's read that finds nothing until its clock next shows a multiple of this time. So all such reads
/// of a ring share one round of attestations.
pub const WATCH_BEAT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToReads {
    Read(Box<Read>),
    /// From a client, answered with a slice.
    ReadChunk {
        tag: Tag,
        delegation: Delegation,
        ring: RingId,
        chunk: ChunkId,
        span: Span,
        /// Only a guest needs it.
        place: Option<Box<Place>>,
    },
    /// A member's answer to `Attest`.
    Attested {
        ring: RingId,
        epoch: Epoch,
        nonce: Hash,
        attestation: Attestation,
    },
    /// From another server.
    Mirror {
        ring: RingId,
        message: ToMirror,
    },
    /// From an operator: say what you hold.
    GetStatus(Tag),
    /// From a primary that has started, to a follower: SYNC, which is answered with `Followed` (rule R1).
    GetSyncInfo {
        ring: RingId,
        epoch: Epoch,
        nonce: Hash,
    },
    /// From an operator: show this firm reservation to each member that starts (rule F4), or take this introduction.
    /// Answered as `GetStatus` is.
    Reserve(Tag, Box<ProvenOrder>),
    /// From a server that was refused as unlisted, and calls as a client: the layout that lists it (rule R5). It has no
    /// answer.
    ShowLayout(Box<keel_proof::LayoutProof>),
    /// From an operator: keep this revocation (rule O5). Answered as `GetStatus` is.
    Keep(Tag, Box<keel_proof::Order>),
    /// As [`Self::GetKeptAs`], from a key that does not say whose it is.
    GetKept(Tag, Time),
    /// From a client whose connections to the members are not open yet: take this update to them (rule L13).
    Carry {
        reply_to: ReplyTo,
        update: Update,
    },
    /// From a member to a courier.
    Carried(Tag, CarriedVote),
    /// From a server that answers a guest, to a member: check this lookup, and sign its result (rule Q12).
    Countersign {
        ring: RingId,
        lookup: Box<keel_proof::countersigned::ProvenLookup>,
    },
    Countersigned {
        ring: RingId,
        digest: Hash,
        signature: keel_proof::Signature,
    },
    /// From an operator, at level 4: show the changes of administrators that you have kept, and the revocations from this date
    /// on. Those name people, so they are only for whoever may read the catalog.
    GetKeptAs(Tag, Time, Delegation),
}

/// Where a chunk is: at this offset of the content with this root, which is a version of this file.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub path: String,
    pub root: Hash,
    pub offset: u64,
}

/// A client's query, with the conditions that the answer must meet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub tag: Tag,
    pub delegation: Delegation,
    pub ring: RingId,
    /// The newest epoch that the client knows.
    pub epoch: Epoch,
    pub floor: Floor,
    /// The client accepts no header with an earlier time.
    pub not_before: Time,
    /// A random number makes the read fresh: the answer must then come with the members' attestations of that number.
    pub nonce: Option<Hash>,
    pub query: Query,
    /// Send these bytes of the version found too, if its content is a single chunk.
    pub span: Option<Span>,
    /// For how long the client wants the answer. A server drops a read that has waited longer for its turn. This is
    /// not a time of day, since the two clocks may differ by more.
    pub patience_ms: u16,
    pub held: Held,
}

/// What the reader has seen of the ring (rule T4).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    /// A plain read takes no header that is lower, by era and then by height. A server that is slightly behind holds the
    /// read briefly.
    pub era: Era,
    pub height: Height,
    /// The answer's proof must go on to show whether its header descends from each of these.
    pub marks: Vec<Mark>,
}

impl Floor {
    pub fn at(height: Height) -> Self {
        Self { height, ..Self::default() }
    }

    pub fn is_reached_by(&self, header: &Header) -> bool {
        (header.era, header.height) >= (self.era, self.height)
    }
}

/// What the client has from earlier answers, which a server may leave out of this one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Held {
    /// The header whose certificate the client has checked.
    pub header: Option<(Epoch, Height)>,
    /// At most [`MOST_HELD_NODES`].
    pub nodes: Vec<NodeId>,
}

/// The bytes from `start` up to, and not including, `end`, as far as they exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

/// A message between two servers that hold one ring's state. Neither trusts the other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToMirror {
    /// Asks the receiver to push its new headers to the sender for a while longer. `held` is the sender's height. With
    /// `mend`, the blocks that were sent past that height did not arrive. With `idle`, the ring is saving nothing, and
    /// the sender will not ask again for several seconds.
    Follow {
        held: Option<Height>,
        mend: bool,
        idle: bool,
        wish: Wish,
    },
    Push(Push),
    /// Asks for `Compared`, with the epoch changes from this epoch on.
    Compare(Epoch),
    Compared(Tip),
    /// Asks the receiver to keep its newest state for the sender to copy, and to answer `Pinned`.
    Pin(Epoch),
    Pinned(Tip),
    /// Asks for nodes of the pinned state with this root.
    FetchNodes {
        root: Hash,
        hashes: Vec<Hash>,
    },
    /// The answer to `FetchNodes`. It is empty if the sender no longer holds that state.
    Nodes {
        root: Hash,
        nodes: Vec<(Hash, Blob)>,
    },
    FetchChunks(Purpose, Vec<ChunkId>),
    /// `None` for a chunk that the sender could not get.
    Chunks(Purpose, Vec<(ChunkId, Option<Blob>)>),
    /// From a child: a reader waits for this height, so push it as soon as you have it.
    Hurry(Height),
    /// From a parent that is about to stop, so that the child finds another parent.
    Farewell,
    /// From a child that lacks nodes of a state.
    Fetch(Box<Fetch>),
    /// The answer to the `Fetch` with this number: as many of the nodes as the sender could get.
    Fetched {
        number: u64,
        purpose: Purpose,
        nodes: Vec<Blob>,
    },
}

/// What a child wants to be pushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wish {
    pub share: Share,
    pub pace: Pace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Share {
    Headers,
    Blocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Pace {
    /// Nobody reads the ring there, so saves may be saved up.
    Slow,
    Prompt,
}

impl Wish {
    pub const EVERYTHING: Self = Self { share: Share::Blocks, pace: Pace::Prompt };
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fetch {
    pub number: u64,
    pub purpose: Purpose,
    /// The root of the child's state.
    pub root: Hash,
    pub wanted: Wanted,
}

/// Which nodes a child lacks. It names a reader's whole lookup, so that one round trip brings every level.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Wanted {
    ForRead(Box<Read>),
    ForChunk(ChunkId, PublicKey, Option<Box<Place>>),
    Nodes(Vec<Address>),
}

/// Certified blocks, from a parent to its child.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Push {
    /// Oldest first, ending in the tip's header. Empty if the child has them, or is too far behind.
    pub blocks: Vec<Arc<Block>>,
    /// The certificate of the last block, with any changes of epoch among the blocks.
    pub tip: Tip,
    /// Whether the parent holds later blocks already.
    pub more: bool,
}

/// A certified header, with the changes of epoch that lead to its committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub epoch_changes: Vec<EpochChange>,
    pub certificate: Certificate,
}

/// Why chunks or nodes are asked for, which decides how urgently they are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// A reader is waiting.
    Read,
    /// A reader is waiting for part of a large file, and may have many more chunks on their way. Or a cache is being
    /// filled.
    Stream,
}

impl ToReads {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Read(_)
            | Self::GetStatus(_)
            | Self::GetSyncInfo { .. }
            | Self::Reserve(..)
            | Self::Keep(..)
            | Self::GetKept(..)
            | Self::GetKeptAs(..)
            | Self::ShowLayout(_) => Lane::Batches,
            Self::ReadChunk { .. } => Lane::Bulk,
            Self::Carry { .. } | Self::Countersign { .. } | Self::Countersigned { .. } => Lane::Batches,
            Self::Attested { .. } | Self::Carried(..) => Lane::Votes,
            // A reader waits for these, and the bulk lane is tuned for throughput: it may pause, or be full of a copy.
            Self::Mirror { message: ToMirror::Chunks(Purpose::Read, chunks), .. }
                if chunks
                    .iter()
                    .flat_map(|(_, bytes)| bytes)
                    .all(|bytes| bytes.len() as u64 <= INLINE_BYTES) =>
            {
                Lane::Batches
            }
            Self::Mirror { message: ToMirror::Fetched { purpose: Purpose::Stream, .. }, .. } => Lane::Bulk,
            Self::Mirror { message: ToMirror::Nodes { .. } | ToMirror::Chunks(..), .. } => Lane::Bulk,
            Self::Mirror { .. } => Lane::Batches,
        }
    }
}
