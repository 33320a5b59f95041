//! What a machine asks of the world. Its actions are started in order, and none blocks it.

use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash, KeyRange, RingId, SecretKey, ServerId, Time};
use keel_wire::Message;

use crate::{Event, Job, Lease, Lookup, Notice, Part, Peer, PrefetchClass, Snapshot};

#[derive(Clone)]
pub enum Action {
    /// Best effort: it is dropped if the link is down or too far behind.
    Send(Peer, Message),
    /// As a `Send` to each, encoded once.
    Broadcast(Vec<ServerId>, Message),
    /// Reliable and in order. It is dropped only if this server has no such part.
    Tell(Part, Event),
    Write(Write),
    /// Answered by `Synced` once all of this part's earlier writes are durable.
    Sync(Ticket),
    /// Stores these states as their rings' latest, and is answered by `Checkpointed` once that and this
    /// part's earlier writes are durable. A ring's checkpoint never moves to a lower epoch, or down within one.
    Checkpoint(Ticket, Vec<Snapshot>),
    /// Runs these lookups side by side, on other threads. Answered by `Prefetched`, for this ticket alone.
    Prefetch(Ticket, PrefetchClass, Vec<Lookup>),
    /// Answered by `Signed`. A server makes one signature at a time.
    Sign(SecretKey, Hash),
    /// Runs on a worker thread, and is answered by `Computed`.
    Compute(Job),
    Notice(Notice),
}

/// A part's own rising number for a sync, a checkpoint or a prefetch. The answer to a sync or a checkpoint covers the
/// lower ones of its kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug)]
pub enum Write {
    /// Appends to the vote log. After a crash, the log is a prefix of what was written, and every
    /// chunk that the part wrote before a surviving record is there too.
    Record(Blob),
    /// Marks this place in the vote log.
    Mark,
    /// The records before the latest mark are no longer needed. They may still be recovered.
    Forget,
    /// The records so far hold a key that was given up. Once they are forgotten, no file may keep them.
    Shred,
    /// Content to keep for good. The writer has checked its hash.
    Chunk(ChunkId, Blob),
    /// A kept chunk may not be discarded until a header stamped later than the end of its leases.
    /// Once it is synced so is the chunk, whichever part wrote it.
    Lease(ChunkId, Lease),
    /// Makes a kept chunk count as one of this part's writes, since another part may have written it and not synced it.
    Adopt(ChunkId),
    /// Spares chunks, kept or yet to be written, for a header of this ring with this time. It takes effect at
    /// once, and is not durable.
    Pin(RingId, Time, Pinned),
    /// Some or all of the ring's pins for headers stamped before this time are released.
    Unpin(RingId, Time),
    /// Frees a kept chunk's space, unless it is pinned, or leased until this time or later.
    Discard(ChunkId, Time),
    /// Content that may be evicted. The writer has checked its hash.
    Cache(ChunkId, Blob),
    /// Encoded nodes of a ring's Merkle map, copied from a peer, children before parents.
    Nodes(RingId, Vec<(Hash, Blob)>),
    /// Releases a ring's pins. Deletes its checkpoint and all its nodes, once this part's earlier checkpoints are stored.
    /// A later copy or checkpoint of the ring may call that off.
    Abandon(RingId),
    /// Replaces the note of how far the scrub has come. A crash may bring back an earlier one.
    Scrubbed(Blob),
}

#[derive(Clone, Debug)]
pub enum Pinned {
    Chunks(Vec<ChunkId>),
    /// Every chunk of the projects in this range.
    All(KeyRange),
}
