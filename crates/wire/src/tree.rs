//! Messages to the part of a server, primary or secondary, that holds certified state and serves it.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::ChunkId;
use keel_proof::{Attestation, Epoch, Hash, Height, Pass, Query, RingId, Time};

use crate::{Lane, Tag};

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
}

/// The bytes from `start` up to, and not including, `end`, as far as they exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub start: u64,
    pub end: u64,
}

impl ToTree {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Read(_) => Lane::Batches,
            Self::ReadChunk { .. } => Lane::Bulk,
            Self::Attested { .. } => Lane::Votes,
        }
    }
}
