//! Messages to the chunks part of a primary, which takes in large content and has receipts signed for it.

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::{ChunkId, Content, Slice};
use keel_proof::{Blob, ClusterId, Delegation, Epoch, Hash, Height, ProjectId, PublicKey, Receipt, RingId};
use keel_proof::{ServerId, Signature, Time};

use crate::{Lane, Tag};

/// The most hashes in one offer.
pub const OFFER_HASHES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToChunks {
    /// From a client, which must be one of the project's writers.
    Upload(Uploader, Step),
    /// From another member of the ring, or a server that is joining it or has left it.
    Member {
        ring: RingId,
        chunk: ChunkId,
        message: Transfer,
    },
    /// From another member, which asks for proof that the receiver still has some content.
    Challenge(Tag, Challenge),
    Response(Tag, Response),
    /// From an errand's courier: a request for a receipt, with the user's signature. The chunk comes from `source`.
    Errand {
        errand: Box<Errand>,
        signature: Signature,
        source: ServerId,
    },
    /// The answer, under the errand's tag.
    Receipt(Tag, Receipt),
}

/// A user's request that one member, the *courier*, gather the receipts for a file of one chunk. A new client need then
/// not wait for connections to the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Errand {
    pub user: PublicKey,
    pub courier: ServerId,
    pub ring: RingId,
    pub epoch: Epoch,
    pub project: ProjectId,
    pub content: Content,
    /// When it was signed.
    pub time: Time,
}

impl Errand {
    /// What the user signs.
    pub fn digest(&self, cluster: ClusterId) -> Hash {
        Hash::of("keel/errand/1", &(cluster, self))
    }

    pub fn tag(&self) -> Tag {
        let hash = Hash::of("keel/errand-tag/1", self);
        Tag(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has eight bytes")))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Uploader {
    pub tag: Tag,
    pub delegation: Delegation,
    pub ring: RingId,
    /// The newest epoch that the client knows.
    pub epoch: Epoch,
    pub project: ProjectId,
    /// The [`file_tag`] of the path that will be saved. That save ends this upload's leases.
    pub file: u32,
}

/// Tells one writer's uploads apart.
pub fn file_tag(path: &str) -> u32 {
    u32::from_le_bytes(*Hash::of_bytes(path.as_bytes()).0.first_chunk().expect("a hash has four bytes"))
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Asks which of these chunks the receiver holds, and is answered by `HeldChunks`. With a `source`, the receiver also
    /// fetches the missing chunks, from that member if possible, and reports each as it arrives.
    Offer { hashes: Vec<Hash>, source: Option<ServerId> },
    /// Keep this chunk, and push it along these relays. Answered by `HeldChunks`.
    Put { relays: Vec<Relay>, bytes: Blob },
    /// Answered by a receipt, once every chunk has arrived and is synced. The upload began `age_ms` ago, and the
    /// receiver reads back the chunks that it has neither written nor read back since.
    GetReceipt { content: Content, source: Option<ServerId>, age_ms: u64 },
    /// Gather the other members' receipts, and pass each on. The chunk reaches them along these relays.
    RunErrand { errand: Box<Errand>, signature: Signature, relays: Vec<Relay> },
}

/// One hop of the route that the client chose for its chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Relay {
    pub from: ServerId,
    pub to: ServerId,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Transfer {
    /// A chunk that was not asked for, with the hops that it has yet to make.
    Push {
        relays: Vec<Relay>,
        bytes: Blob,
    },
    /// Asks for the chunk. With `wait`, a member that is itself about to get the chunk answers once the chunk has
    /// arrived.
    Want {
        wait: bool,
    },
    Here(Blob),
    Lack,
    /// Says that an answer will follow. This is sent at once on the lane for small messages, so its delay shows the
    /// requester how long small messages queue.
    Coming,
    /// From a server that has left the ring: asks the receiver to fetch this chunk of an unfinished upload, before the
    /// sender deletes the chunk. A member asks the same of one that is new, or has lost its disk.
    Take,
    /// The answer to `Take`, if the member has the chunk by then.
    Taken,
    /// Like `Want`, for a server that is refilling its disk. Such requests may be made to wait.
    Refill,
    /// Like `Want` with `wait`, for a chunk that the receiver may have pushed already. That push is then the answer.
    Expect,
    /// This guest has sent the chunk to a member (rule X15).
    SentBy(PublicKey),
}

/// Names one byte of a chunk of a kept version, which the challenged member must prove that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    pub ring: RingId,
    pub chunk: ChunkId,
    pub offset: u64,
    /// When the version was saved.
    pub saved: Time,
    /// Whether the sender holds earlier challenges against the receiver, whose `/health` goes by that.
    pub is_doubted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Slice(Slice),
    /// The sender lacks the chunk. The height is that of the sender's header, at which the version may have expired.
    Lack(Height),
    /// The sender is behind, or is still fetching the ring's content.
    NotYet,
}

impl ToChunks {
    /// Messages without content use another lane than chunks, so that they do not queue behind the chunks.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Upload(_, Step::Put { .. })
            | Self::Member { message: Transfer::Push { .. } | Transfer::Here(_), .. } => Lane::Bulk,
            Self::Upload(..)
            | Self::Member { .. }
            | Self::Challenge(..)
            | Self::Response(..)
            | Self::Errand { .. }
            | Self::Receipt(..) => Lane::Batches,
        }
    }
}
