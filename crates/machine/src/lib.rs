//! The interface of all protocol logic: a [`Machine`] takes inputs and returns actions. It does no IO and reads no
//! clock.
//!
//! A server is made of up to three machines, its [`Part`]s. The real server runs each part on its own thread, the
//! simulator runs them one after another, and tests wrap them to make faulty servers.
//!
//! Reading the [`Disk`] is the one thing that a machine does directly. Map nodes and chunks are named by their
//! hashes, so the moment of a read cannot change its result. A [`Prefetcher`] keeps such reads from waiting for the
//! device.
//!
//! The crate also has two things that several parts share: [`admission`] checks every incoming message, and
//! [`flow`] has the queues, rate limits and hedging that servers and clients use.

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

/// Protocol logic without IO. A driver feeds it inputs, and carries out the actions that it appends to `out`.
pub trait Machine: Send {
    /// Takes one input.
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>);

    /// Called after each run of inputs, and at the deadline. A machine fires its timers here, and does the work
    /// that it has batched up.
    fn poll(&mut self, now: Now, out: &mut Vec<Action>);

    /// When to poll next if no input comes.
    fn deadline(&self) -> Option<Instant>;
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

/// Something that happened outside a machine: a message, or the completion of an earlier [`Action`].
#[derive(Clone)]
pub enum Input {
    Message(Peer, Message),
    /// A client's connection closed.
    Gone(Link),
    /// From another part of this server.
    Event(Event),
    /// Answers [`Action::Sync`].
    Synced(Ticket),
    /// Answers [`Action::Checkpoint`].
    Checkpointed(Ticket),
    /// Answers [`Action::Prefetch`]. Prefetches finish in any order.
    Prefetched(Ticket),
    /// Answers [`Action::Sign`]. Signatures come back in the order in which they were asked for.
    Signed(Signature),
    /// Answers [`Action::Compute`]. Jobs finish in any order.
    Computed(JobOutput),
}

/// The other end of a connection, as authenticated by the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// May be this server itself.
    Server(ServerId),
    Client(Link),
}

/// One connection of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link {
    /// Tells this connection from the server's other connections.
    pub number: u64,
    /// The key that the client proved in the handshake. A user's delegation ties this key to the user.
    pub key: PublicKey,
}

/// What each part of a server is given at its start.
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
    /// The time that a signature and a sync take, as configured by the operator. A leader's deadlines allow for
    /// both.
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

/// Read access to the server's storage. Every part can read a [`Write`] here once the action has been carried out.
///
/// A chunk is either *kept*, which means stored durably until it is discarded, or only *cached*.
pub trait Disk: Send + Sync {
    /// The nodes of a ring's Merkle map.
    fn nodes(&self, ring: RingId) -> Arc<dyn NodeSource>;

    /// Reads a kept or cached chunk, and checks its hash. A damaged chunk is dropped from the store, and gives
    /// `None`.
    fn chunk(&self, id: &ChunkId) -> Option<Blob>;

    /// Whether a kept chunk is intact on the device. Unlike [`Self::chunk`], this bypasses every cache.
    fn is_sound(&self, id: &ChunkId) -> bool {
        self.chunk(id).is_some()
    }

    /// The scrub's position, as last stored by [`Write::Scrubbed`].
    fn scrubbed(&self) -> Option<Blob> {
        None
    }

    /// The size and lease of a kept chunk, without reading its bytes. `None` if the chunk is absent or only cached.
    fn kept(&self, id: &ChunkId) -> Option<Kept>;

    fn size(&self, id: &ChunkId) -> Option<u64> {
        self.kept(id).map(|kept| kept.size)
    }

    fn keeps(&self, id: &ChunkId) -> bool {
        self.size(id).is_some()
    }

    /// Up to `limit` kept chunks whose ids follow `after`, in the order of their ids.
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

    /// Runs lookups in parallel, and blocks until all have finished. Only for startup, when there is no other work
    /// to hold up.
    fn prefetch_and_wait(&self, _: Vec<Lookup>) {}

    /// Used and free space, for status reports. `None` if the disk cannot tell.
    fn space(&self) -> Option<Space> {
        None
    }
}

/// What the disk knows about a kept chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kept {
    pub size: u64,
    /// When the chunk's last [`Lease`] ends. `None` if it never had one, as with content that came inside a block.
    pub lease: Option<Time>,
}

impl Kept {
    /// Reported for a chunk whose lease is unknown, because the disk lost the record of it.
    pub const LOST_LEASE: Time = Time(0);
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
}
