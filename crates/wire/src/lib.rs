//! The messages that clients and servers exchange. The network may lose, repeat or reorder any of them.
//!
//! No type here is recursive, so decoding takes memory in proportion to the frame: see [`Message::memory_bytes`].

pub mod admin;
pub mod chunks;
pub mod consensus;
pub mod outcomes;
pub mod reads;
pub mod reply;

mod inline;
mod lane;
mod memory;
mod tag;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::{CHUNK_BYTES, Slice};
use keel_proof::{Blob, Entry, Ruleset};

use chunks::{Step, ToChunks, Transfer};
use consensus::{ToConsensus, ToMember};
pub use inline::Inline;
pub use lane::Lane;
pub use memory::{BLOCK_MEMORY, PUSH_MEMORY, memory_bytes};
use reads::{ToMirror, ToReads};
use reply::Reply;
pub use tag::Tag;

/// The version of these types at this build's level.
pub const VERSION: u16 = version_at(Ruleset::NEWEST);

/// Each level has one version of the messages. A link begins with that of its dialer's build.
pub const fn version_at(level: Ruleset) -> u16 {
    8 + (level.0 - Ruleset::FIRST_LEVEL.0) as u16
}

/// The version of Keel that this build is. Many releases share one [`VERSION`].
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");

pub const FRAME_BYTES: usize = 8 * 1024 * 1024;

/// Any message, sorted by the part of a server that handles it. Replies go to clients.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Consensus(ToConsensus),
    Reads(ToReads),
    Chunks(ToChunks),
    Reply(Tag, Reply),
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Consensus(message) => message.lane(),
            Self::Reads(message) => message.lane(),
            Self::Chunks(message) => message.lane(),
            Self::Reply(..) => Lane::Batches,
        }
    }

    /// The bytes of file content that the message carries on a save's way to the ring's members.
    /// Content that is served to readers and caches does not count.
    pub fn save_content_bytes(&self) -> usize {
        match self {
            Self::Consensus(message) => message.save_content_bytes(),
            Self::Chunks(
                ToChunks::Upload(_, Step::Put { bytes, .. })
                | ToChunks::Member { message: Transfer::Push { bytes, .. } | Transfer::Here(bytes), .. },
            ) => bytes.len(),
            Self::Chunks(_) | Self::Reads(_) | Self::Reply(..) => 0,
        }
    }

    /// The chunk at the very end of the message's encoding, if the message is of a kind that carries content.
    pub fn trailing_chunk(&self) -> Option<&Blob> {
        match self {
            Self::Reply(_, Reply::Slice(Slice(bytes)))
            | Self::Reply(_, Reply::Answer { slice: Some(Slice(bytes)), .. })
            | Self::Reply(_, Reply::Abridged { slice: Some(Slice(bytes)), .. })
            | Self::Reply(_, Reply::Countersigned { slice: Some(Slice(bytes)), .. })
            | Self::Chunks(ToChunks::Upload(_, Step::Put { bytes, .. }))
            | Self::Chunks(ToChunks::Member {
                message: Transfer::Push { bytes, .. } | Transfer::Here(bytes),
                ..
            }) => Some(bytes),
            Self::Reads(ToReads::Mirror { message: ToMirror::Chunks(_, chunks), .. }) => {
                chunks.last()?.1.as_ref()
            }
            _ => None,
        }
    }

    /// The updates whose signatures a server checks on the network's threads, ahead of the part that needs them.
    pub fn users_entries(&self) -> &[Entry] {
        match self {
            Self::Consensus(
                ToConsensus::Submit { update, .. }
                | ToConsensus::Member { message: ToMember::Forward { update, .. }, .. },
            ) => std::slice::from_ref(&update.entry),
            Self::Consensus(ToConsensus::Member {
                message: ToMember::Propose { full_block, .. }, ..
            }) => &full_block.block.batch.entries,
            _ => &[],
        }
    }

    /// The content of each of those updates, as far as the sender has given it.
    pub fn users_contents(&self) -> &[Inline] {
        match self {
            Self::Consensus(
                ToConsensus::Submit { update, .. }
                | ToConsensus::Member { message: ToMember::Forward { update, .. }, .. },
            ) => std::slice::from_ref(&update.content),
            Self::Consensus(ToConsensus::Member {
                message: ToMember::Propose { full_block, .. }, ..
            }) => &full_block.contents,
            _ => &[],
        }
    }

    /// How long the message may wait to be handled, if its sender stops waiting after a while.
    pub fn patience(&self) -> Option<Duration> {
        let Self::Reads(ToReads::Read(read)) = self else { return None };
        Some(Duration::from_millis(read.patience_ms.into()))
    }

    /// For a read of a chunk: its tag, and the most content that the reply can hold.
    pub fn chunk_asked_for(&self) -> Option<(Tag, usize)> {
        let Self::Reads(ToReads::ReadChunk { tag, span, .. }) = self else { return None };
        Some((*tag, span.end.saturating_sub(span.start).min(CHUNK_BYTES) as usize))
    }
}
