//! What a machine asks its driver to do. Actions are started in order, and the machine never blocks on one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keel_proof::content::ChunkId;
use keel_proof::{Blob, EpochChain, Hash, KeyRange, RingId, SecretKey, ServerId, Time};
use keel_wire::Message;

use crate::{Event, Job, Lease, Lookup, Notice, Peer, Snapshot};

#[derive(Clone)]
pub enum Action {
    /// Best effort: it is dropped if the link is down or too far behind.
    Send(Peer, Message),
    /// Like a `Send` to each of the servers, but the message is encoded only once.
    Broadcast(Vec<ServerId>, Message),
    /// Sends an event to another part of this server, reliably and in order. It is dropped only if the server has
    /// no such part.
    Tell(Part, Event),
    Write(Write),
    /// Answered by `Synced` once all of this part's earlier writes are durable.
    Sync(Ticket),
    /// Stores each snapshot as its ring's latest checkpoint. Answered by `Checkpointed` once the snapshots and this
    /// part's earlier writes are durable. A ring's checkpoint never moves to a lower epoch, or to a lower height
    /// within an epoch.
    Checkpoint(Ticket, Vec<Snapshot>),
    /// Runs all these lookups, in parallel, on other threads. Answered by `Prefetched`, which covers only this ticket.
    Prefetch(Ticket, PrefetchClass, Vec<Lookup>),
    /// Answered by `Signed`. A server makes one signature at a time.
    Sign(SecretKey, Hash),
    /// Runs on a worker thread, and is answered by `Computed`.
    Compute(Job),
    Notice(Notice),
}

/// Matches a sync, a checkpoint or a prefetch to its answer. Each part counts its own tickets upwards. The answer
/// to a sync also covers all syncs with lower tickets, and the same holds for checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// A change to the server's storage. It is durable only after a later [`Action::Sync`] has been answered.
#[derive(Clone, Debug)]
pub enum Write {
    /// Appends to the vote log. After a crash, the log is a prefix of what was written, and every
    /// chunk that the part wrote before a surviving record is there too.
    Record(Blob),
    /// Marks the present end of the vote log, for a later `Forget`.
    Mark,
    /// Lets the log delete the records before the latest mark. A restart may still recover some of them.
    Forget,
    /// Says that the records so far contain a retired voting key. Once they are forgotten, they must be erased from
    /// every file.
    Shred,
    /// Stores a chunk durably, until it is discarded. The sender of the action has checked the hash.
    Chunk(ChunkId, Blob),
    /// Protects a kept chunk from `Discard` until the ring's time has passed the lease's end. Syncing the lease
    /// also syncs the chunk, whichever part wrote the chunk.
    Lease(ChunkId, Lease),
    /// Makes this part's next sync cover a kept chunk, which another part may have written and not yet synced.
    Adopt(ChunkId),
    /// Protects chunks from `Discard`, even chunks that are not written yet, on behalf of a header of this ring
    /// with this time. A pin takes effect at once, and is lost in a restart.
    Pin(RingId, Time, Pinned),
    /// Allows the store to release the ring's pins whose times are before this time. The store may keep some of
    /// them longer.
    Unpin(RingId, Time),
    /// Says that the collector goes by the ring's header with this time. If a state transfer has pinned the ring's range for
    /// that very header, the store releases that pin, and the ring's earlier pins of ranges.
    UnpinCopied(RingId, Time),
    /// Frees a kept chunk's space, unless it is pinned, or leased until this time or later.
    Discard(ChunkId, Time),
    /// Puts a chunk in the cache, from which it may be evicted. The sender of the action has checked the hash.
    Cache(ChunkId, Blob),
    /// Announces a state transfer for this ring, which relies on the nodes that it finds on the disk. From now on, no
    /// node is freed because the ring was abandoned, or because a state that a recovery has dropped does not use it.
    BeginCopy(EpochChain),
    /// Encoded nodes of a ring's Merkle map, copied from a peer. A state transfer writes children before parents.
    Nodes(RingId, Vec<(Hash, Blob)>),
    /// For a ring that this server has left. Releases the ring's pins, and deletes its checkpoint and all its nodes
    /// once this part's earlier checkpoints are stored. Later nodes or a later checkpoint of the ring may cancel
    /// the deletion.
    Abandon(RingId),
    /// Stores the position that the scrub has reached. After a crash, an earlier position may come back.
    Scrubbed(Blob),
    /// Copies out the versions that a recovery has dropped, before this part's next checkpoint is stored. Their chunks are
    /// pinned meanwhile. Repeating it changes nothing (rule F6).
    SetAside(Box<crate::Dropped>),
    /// Notes the fallbacks that this jump leaves behind, before this part's next checkpoint is stored (rule F10).
    FindFallbacks(Box<crate::Jump>),
    /// Notes a fallback, in place of any with its id. That takes effect at once, and is durable with the next checkpoint.
    KeepFallback(Box<crate::Fallback>),
    /// Forgets the fallback with this id.
    DropFallback(Hash),
    /// Keeps final blocks for members that are behind, as far as there is room. No sync covers them (rule R7).
    Run(RingId, crate::Run),
    /// Deletes every such block but those of these rings, with these times. A few of those may go too.
    KeepRuns(BTreeMap<RingId, RangeInclusive<Time>>),
    /// Says that a member is copying an earlier state of this ring, so that its nodes should stay a little longer.
    HoldNodes(RingId),
    /// Has the checkpoint that is being stored pause no more, since the next is due or a replay fills the memory.
    HurryCheckpoint,
    /// Stores a note that the ring's content is whole, once this part's earlier writes are durable. The store voids it
    /// whenever it loses a chunk, and ignores it unless its [losses](crate::Disk::losses) still have this count (rule X10).
    Whole(RingId, Blob, u64),
    /// Voids that note.
    NotWhole(RingId),
    /// Names the state whose latest changes a cache has, if any. It is stored with the ring's next checkpoint, and its
    /// nodes are not collected (rule Q10).
    Keeping(RingId, Option<Box<Snapshot>>),
}

/// The chunks that a [`Write::Pin`] protects.
#[derive(Clone, Debug)]
pub enum Pinned {
    Chunks(Vec<ChunkId>),
    /// Every chunk of the projects in this range.
    All(KeyRange),
}

/// The machines that make up a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// Orders and certifies updates. Primaries only.
    Consensus,
    /// Holds certified state and answers reads from it. On a primary, this part also feeds the secondaries.
    Reads,
    /// Takes in large content, and keeps a member's copy of all content complete. Primaries only.
    Chunks,
}

impl Part {
    /// The part that handles a message. `None` for a reply, which only clients receive.
    pub fn of(message: &Message) -> Option<Self> {
        match message {
            Message::Consensus(_) => Some(Self::Consensus),
            Message::Reads(_) => Some(Self::Reads),
            Message::Chunks(_) => Some(Self::Chunks),
            Message::Reply(..) => None,
        }
    }

    /// As [`Self::of`], on a server that may have no part for chunks. A secondary answers a refill from its cache.
    pub fn handling(message: &Message, is_primary: impl FnOnce() -> bool) -> Option<Self> {
        use keel_wire::chunks::{ToChunks, Transfer};
        match message {
            Message::Chunks(ToChunks::Member { message: Transfer::Refill, .. }) if !is_primary() => {
                Some(Self::Reads)
            }
            _ => Self::of(message),
        }
    }
}

/// Each class has its own threads and its own limit, so that no small read waits behind a download or a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchClass {
    Small,
    Bulk,
    /// For the scrub and other scans that nobody waits for. They run one at a time, in a bounded share of the disk's time.
    Background,
}
