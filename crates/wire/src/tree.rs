//! Messages to the part of a server, primary or secondary, that holds certified state and serves it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::ChunkId;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::map::NodeId;
use keel_proof::{Attestation, Blob, Block, Certificate, Epoch, Hash, Height, Pass, Query, RingId};
use keel_proof::{Succession, Time};

use crate::{Lane, Tag};

/// Enough for two paths in a map of any size.
pub const MOST_HELD_NODES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToTree {
    Read(Box<Read>),
    /// From a client, answered with a slice.
    ReadChunk {
        tag: Tag,
        pass: Pass,
        ring: RingId,
        chunk: ChunkId,
        span: Span,
    },
    /// A member's answer to `Attest`.
    Attested {
        ring: RingId,
        epoch: Epoch,
        nonce: Hash,
        attestation: Attestation,
    },
    /// From another server.
    Holder {
        ring: RingId,
        message: ToHolder,
    },
    /// From an operator: say what you hold.
    Survey(Tag),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub tag: Tag,
    pub pass: Pass,
    pub ring: RingId,
    /// The newest epoch that the client knows.
    pub epoch: Epoch,
    /// The client accepts no lower head. A server that is slightly behind holds the read briefly.
    pub floor: Height,
    /// Nor a head stamped before this.
    pub not_before: Time,
    /// Makes the read fresh.
    pub nonce: Option<Hash>,
    pub query: Query,
    /// Send these bytes of the version found too, if its content is a single chunk.
    pub span: Option<Span>,
    /// For how long the client wants the answer. A server drops a read that has waited longer for its turn. This is
    /// not a time of day, since the two clocks may differ by more.
    pub patience_ms: u16,
    pub held: Held,
}

/// What the client has from earlier answers, which a server may leave out of this one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Held {
    /// The head whose certificate the client has checked.
    pub head: Option<(Epoch, Height)>,
    /// At most [`MOST_HELD_NODES`].
    pub nodes: Vec<NodeId>,
}

/// The bytes from `start` up to, and not including, `end`, as far as they exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

/// Between two servers that hold one ring's state. Neither believes the other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToHolder {
    /// "Be my parent for a while longer." With `mend`, what was sent past `held` did not arrive.
    Follow {
        held: Option<Height>,
        mend: bool,
    },
    Push(Push),
    /// Asks for `Compared`, with the successions from this epoch on.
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
    /// Empty if that state is no longer held.
    Nodes {
        root: Hash,
        nodes: Vec<(Hash, Blob)>,
    },
    FetchChunks(Purpose, Vec<ChunkId>),
    /// `None` for a chunk that the sender could not get.
    Chunks(Purpose, Vec<(ChunkId, Option<Blob>)>),
    /// From a child: a reader waits for this height, so push it as soon as you have it.
    Hurry(Height),
    /// From a parent that is about to stop: find another.
    Farewell,
}

/// Certified blocks, from a parent to its child.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Push {
    /// Oldest first, ending in the tip's head. Empty if the child has them, or is too far behind.
    pub blocks: Vec<Arc<Block>>,
    /// With the successions among the blocks.
    pub tip: Tip,
    /// Whether the parent holds later blocks already.
    pub more: bool,
}

/// A certified head, with what it takes to know its signers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub successions: Vec<Succession>,
    pub certificate: Certificate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// A reader is waiting.
    Read,
    /// A member is refilling its disk, which waits its turn.
    Copy,
    /// A reader is waiting for part of a large file, and may have many more chunks on their way.
    Stream,
}

impl ToTree {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Read(_) | Self::Survey(_) => Lane::Batches,
            Self::ReadChunk { .. } => Lane::Bulk,
            Self::Attested { .. } => Lane::Votes,
            // A reader waits for these, and the bulk lane is tuned for throughput: it may pause, or be full of a copy.
            Self::Holder { message: ToHolder::Chunks(Purpose::Read, chunks), .. }
                if chunks
                    .iter()
                    .flat_map(|(_, bytes)| bytes)
                    .all(|bytes| bytes.len() as u64 <= INLINE_BYTES) =>
            {
                Lane::Batches
            }
            Self::Holder { message: ToHolder::Nodes { .. } | ToHolder::Chunks(..), .. } => Lane::Bulk,
            Self::Holder { .. } => Lane::Batches,
        }
    }
}
