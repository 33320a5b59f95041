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
//! The crate also has what several parts share: [`admission`] checks every incoming message, [`inbound`] orders them,
//! and [`flow`] has the queues, rate limits and hedging that servers and clients use.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod action;
pub mod admission;
mod backlog;
mod clock;
mod context;
mod disk;
mod dropped;
mod event;
mod fallback;
pub mod flow;
mod idle;
pub mod inbound;
mod job;
mod lease;
mod peer;
mod prefetch;
mod rare_event;
mod run;
mod tcp_feedback;
mod tick;

use keel_proof::{Blob, Signature};
use keel_wire::Message;

pub use crate::flow::fair_queue::FairQueue;
pub use crate::flow::group_fair_queue::GroupFairQueue;
pub use crate::flow::hedges::{HedgeTimer, Hedges};
pub use crate::flow::peer_health::PeerHealth;
pub use action::{Action, Part, Pinned, PrefetchClass, Ticket, Write};
pub use backlog::{Backlog, Next, Patience};
pub use clock::{Instant, Now};
pub use context::Context;
pub use disk::{Disk, Kept, Lookup, Scrubbed, kept_runs};
pub use dropped::{Branch, Dropped};
pub use event::{Count, Event, Notice, RefillOrder, Refilled, Snapshot};
pub use fallback::{Fallback, Jump, chunks_of, is_whole};
pub use flow::uplink::{BulkLast, Spare, Uplink};
pub use idle::{IDLE_BLOCK_INTERVAL, idle_block_interval, is_unused, until_idle_block};
pub use inbound::queue::Payer;
pub use job::{Job, JobOutput};
pub use keel_wire::admin::Space;
pub use lease::{Lease, Leases, Owner};
pub use peer::{Link, Peer};
pub use prefetch::Prefetcher;
pub use rare_event::RareEvent;
pub use run::{Run, Save};
pub use tcp_feedback::{LinkProbe, TcpFeedback};
pub use tick::{Tick, TickMeter};

/// Protocol logic without IO. A driver feeds it inputs, and carries out the actions that it appends to `out`.
pub trait Machine: Send {
    /// Takes one input.
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>);

    /// Called after each run of inputs, and at the deadline. A machine fires its timers here, and does the work
    /// that it has batched up.
    fn poll(&mut self, now: Now, out: &mut Vec<Action>);

    /// When to poll next if no input comes.
    fn deadline(&self) -> Option<Instant>;

    /// Asked before a client's message is taken from the queue. Without room, the account's line waits, and soon its
    /// connections are not read.
    fn has_room_for(&mut self, _now: Instant, _payer: Payer, _message: &Message) -> bool {
        true
    }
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
    /// Answers [`Action::Compute`]. One ring's jobs finish in order, and different rings' in any.
    Computed(JobOutput),
}

/// What a server's disk held when it started.
#[derive(Clone, Default)]
pub struct Recovered {
    /// The latest checkpoint of each ring.
    pub snapshots: Vec<Snapshot>,
    /// What a cache [keeps](Write::Keeping) beside each checkpoint. An earlier release noted nothing, and kept it all.
    pub keeping: std::collections::BTreeMap<keel_proof::RingId, Option<keel_proof::Certificate>>,
    /// The vote log, oldest first. Empty if it was lost, or damaged anywhere before its tail.
    pub records: Vec<Blob>,
    pub provenance: Provenance,
}

/// What a server can tell of its vote log's past, from outside the log.
#[derive(Clone, Copy, Debug, Default)]
pub struct Provenance {
    /// Whether the machine's memory, or the operator's mark, shows that the log has lost records that were synced (rule R2).
    pub is_short: bool,
    /// A number that stays the same for as long as the machine's memory shows that the log has lost no record, and that the
    /// server has not been stopped for [`keel_proof::limits::SOUND_FOR`] (rule R1).
    pub streak: Option<u64>,
}
