//! Messages to the part of a primary that takes in large content and gives receipts for it.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::{ChunkId, Content, Slice};
use keel_proof::{Blob, Epoch, Hash, Height, Pass, ProjectId, RingId, ServerId, Time};

use crate::{Lane, Tag};

/// The most hashes in one offer.
pub const OFFER_HASHES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToDepot {
    /// From a client, which must be one of the project's writers.
    Upload(Uploader, Step),
    /// From another member of the ring, or a server that is joining it or has left it.
    Member {
        ring: RingId,
        chunk: ChunkId,
        message: Transfer,
    },
    /// From another member: show that you still have this.
    Challenge(Tag, Challenge),
    Response(Tag, Response),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Uploader {
    pub tag: Tag,
    pub pass: Pass,
    pub ring: RingId,
    /// The newest that the client knows.
    pub epoch: Epoch,
    pub project: ProjectId,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Which of these chunks do you hold? Answered by `Stock`. With a source, fetch the others, from
    /// that member if it will, and tell of each as it arrives.
    Offer { hashes: Vec<Hash>, source: Option<ServerId> },
    /// Keep this chunk, and push it along these relays. Answered by `Stock`.
    Put { relays: Vec<Relay>, bytes: Blob },
    /// Answered by a receipt, once every chunk has arrived and is synced.
    Claim { content: Content, source: Option<ServerId> },
}

/// One hop of the way that the client chose for its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Relay {
    pub from: ServerId,
    pub to: ServerId,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Transfer {
    /// Unasked, with the relays that are still to be made.
    Push {
        bytes: Blob,
        relays: Vec<Relay>,
    },
    /// With `wait`, a member that is itself about to get the chunk answers when it has.
    Want {
        wait: bool,
    },
    Here(Blob),
    Lack,
    /// The chunk follows. This goes at once and on the small messages' lane, so it shows how long they queue.
    Coming,
    /// From a server that has left the ring: fetch this chunk of an unfinished upload, before I delete it.
    Take,
    /// The answer to `Take`, if the member has the chunk by then.
    Taken,
}

/// One byte of a chunk of a kept version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    pub ring: RingId,
    pub chunk: ChunkId,
    pub offset: u64,
    /// When the version was saved.
    pub saved: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Slice(Slice),
    /// With the sender's head, at which the version may have expired.
    Lack(Height),
    /// The sender is behind, or is still fetching the ring's content.
    NotYet,
}

impl ToDepot {
    /// What steers the content does not queue behind it.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Upload(_, Step::Put { .. })
            | Self::Member { message: Transfer::Push { .. } | Transfer::Here(_), .. } => Lane::Bulk,
            Self::Upload(..) | Self::Member { .. } | Self::Challenge(..) | Self::Response(..) => {
                Lane::Batches
            }
        }
    }
}
