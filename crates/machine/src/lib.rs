//! The shape of all protocol logic: inputs in, actions out, with no IO and no clock.
//!
//! A server is up to three machines, its [`Part`]s. The real server runs them side by side, the simulator
//! runs them in turn, and an adversary wraps them. Reads of the [`Disk`] are the one thing that a
//! machine does for itself: what is read is named by its hash, so it cannot change an answer. A
//! [`Prefetcher`] keeps those reads from waiting for the device.
//!
//! Whoever asks servers that may be slow, as clients and secondaries do, keeps [`Hedges`] and each one's [`PeerHealth`].
//! [`FairQueue`] is the fair queue that servers and clients share, and [`WindowedMax`] their memory of delays.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod action;
pub mod admission;
mod backlog;
mod clock;
mod event;
pub mod flow;
mod job;
mod lease;
mod prefetch;
mod rare_event;
mod tcp_feedback;

use std::sync::Arc;
use std::time::Duration;

use keel_proof::content::ChunkId;
use keel_proof::map::NodeSource;
use keel_proof::{Blob, Directory, Hash, PublicKey, RingId, SecretKey, ServerId, Signature, Time, Verifier};
use keel_wire::Message;

pub use crate::flow::fair_queue::{FairQueue, GroupFairQueue};
pub use crate::flow::hedges::{HedgeTimer, Hedges};
pub use crate::flow::peer_health::PeerHealth;
pub use crate::flow::windowed_max::WindowedMax;
pub use action::{Action, Pinned, Ticket, Write};
pub use backlog::{Backlog, Next};
pub use clock::{Instant, Now};
pub use event::{Event, Notice, Snapshot};
pub use job::{Job, JobOutput};
pub use keel_wire::admin::Space;
pub use lease::{Lease, Leases};
pub use prefetch::{Lookup, PrefetchClass, Prefetcher};
pub use rare_event::RareEvent;
pub use tcp_feedback::TcpFeedback;

pub trait Machine: Send {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>);

    /// Called after every run of inputs, and at the deadline. Timers fire here, and work is batched here.
    fn poll(&mut self, now: Now, out: &mut Vec<Action>);

    /// When to poll next if no input comes.
    fn deadline(&self) -> Option<Instant>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// Orders and certifies updates. Primaries only.
    Consensus,
    /// Holds certified state and serves it. On a primary, it is the root of the tree.
    Reads,
    /// Takes in large content, and keeps a member's content whole. Primaries only.
    Chunks,
}

#[derive(Clone)]
pub enum Input {
    Message(Peer, Message),
    /// A client's connection closed.
    Gone(Link),
    /// From another part of this server.
    Event(Event),
    Synced(Ticket),
    Checkpointed(Ticket),
    /// Prefetches finish in any order.
    Prefetched(Ticket),
    /// Signatures come back in the order in which they were asked for.
    Signed(Signature),
    /// Jobs finish in any order.
    Computed(JobOutput),
}

/// Who is at the other end, as the link proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// May be this server itself.
    Server(ServerId),
    Client(Link),
}

/// One connection of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    pub number: u64,
    pub key: PublicKey,
}

/// What every part is made with.
#[derive(Clone)]
pub struct Context {
    pub me: ServerId,
    pub identity: SecretKey,
    pub directory: Arc<Directory>,
    pub verifier: Verifier,
    pub disk: Arc<dyn Disk>,
    pub tcp_feedback: TcpFeedback,
    /// Secret, and different at every start. Keys, nonces and jitter are drawn from it.
    pub entropy: Hash,
    /// How long the operator says that a signature and a sync take. Leaders are allowed for both.
    pub sign_time: Duration,
    pub sync_time: Duration,
}

/// What a server's disk held when it started.
#[derive(Clone, Default)]
pub struct Recovered {
    /// The latest checkpoint of each ring.
    pub snapshots: Vec<Snapshot>,
    /// The vote log, oldest first. Empty if it was lost, or damaged anywhere before its tail.
    pub records: Vec<Blob>,
}

/// A write can be read here, by any part, once its action has been carried out.
pub trait Disk: Send + Sync {
    fn nodes(&self, ring: RingId) -> Arc<dyn NodeSource>;

    /// Checked against its hash. A damaged chunk is forgotten, and is `None`.
    fn chunk(&self, id: &ChunkId) -> Option<Blob>;

    /// As [`Self::chunk`], for a kept chunk, but past every cache.
    fn is_sound(&self, id: &ChunkId) -> bool {
        self.chunk(id).is_some()
    }

    /// The last [`Write::Scrubbed`].
    fn scrubbed(&self) -> Option<Blob> {
        None
    }

    /// `None` unless the chunk is kept for good, rather than cached. It is not read.
    fn kept(&self, id: &ChunkId) -> Option<Kept>;

    fn size(&self, id: &ChunkId) -> Option<u64> {
        self.kept(id).map(|kept| kept.size)
    }

    fn keeps(&self, id: &ChunkId) -> bool {
        self.size(id).is_some()
    }

    /// The next kept chunks, in order.
    fn kept_after(&self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, Kept)>;

    /// Whether so little space is left that new content should be declined.
    fn nearly_full(&self) -> bool;

    /// Whether reads have lately had to wait for the device. Only then is prefetching worth its cost.
    fn is_cold(&self) -> bool {
        false
    }

    /// Runs a lookup as far as it gets without waiting for the device, and tells whether it got to its end.
    fn try_in_memory(&self, _: &Lookup) -> bool {
        true
    }

    /// Runs lookups side by side, and returns after the last. It is for recovery, when nothing else can go on.
    fn prefetch_and_wait(&self, _: Vec<Lookup>) {}

    /// For operators. `None` if the disk cannot tell.
    fn space(&self) -> Option<Space> {
        None
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kept {
    pub size: u64,
    /// When its leases end. `None` for a chunk that the depot never handled.
    pub lease: Option<Time>,
}

impl Kept {
    /// The lease of a chunk that may have had one, on a disk that has lost the record.
    pub const LOST_LEASE: Time = Time(0);
}

impl Part {
    /// Who handles a message. No part handles a reply.
    pub fn of(message: &Message) -> Option<Self> {
        match message {
            Message::Consensus(_) => Some(Self::Consensus),
            Message::Reads(_) => Some(Self::Reads),
            Message::Chunks(_) => Some(Self::Chunks),
            Message::Reply(..) => None,
        }
    }
}
