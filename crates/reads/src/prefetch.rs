//! The work that waits for other threads to read the disk: cold reads, pushes, and the messages that are
//! [prefetched](Prefetcher) for. A message whose lookups find everything in memory does not wait.

use std::collections::BTreeSet;
use std::sync::Arc;

use keel_execution::{Rules, has_upkeep};
use keel_machine::{Action, Context, Lookup, Peer, PrefetchClass, Prefetcher, Snapshot, Ticket};
use keel_proof::content::ChunkId;
use keel_proof::{Block, Hash, RingId};
use keel_wire::reads::{Purpose, ToMirror, ToReads, Wanted};

use crate::cache::lender::Loan;
use crate::serve::cold::ColdRead;

/// What each large chunk is charged against the prefetcher's memory. About 250 chunks of downloads can then wait.
/// The rest are read on the machine's own thread.
const BULK_CHUNK_BYTES: usize = 128 << 10;
/// The same for the nodes of about one lookup.
const SMALL_LOAN_BYTES: usize = 24 << 10;
const SMALL_LOAN_NODES: usize = 16;

#[derive(Default)]
pub struct Prefetches {
    prefetcher: Prefetcher<Waiting>,
    cold_reads: BTreeSet<Ticket>,
}

pub enum Waiting {
    Message(Peer, Box<ToReads>),
    Read(Box<ColdRead>),
    Pushes(RingId),
    Refill(Peer, RingId, ChunkId),
    Loan(RingId, Loan),
    /// A step of the fill with this number.
    Fill(RingId, u64),
    /// A state transfer's look at our own disk. It holds a clone of this, and goes on once that is the only one.
    Look(RingId, Arc<()>),
}

impl Prefetches {
    /// How many cold reads are under way.
    pub fn cold_reads(&self) -> usize {
        self.cold_reads.len()
    }

    /// Starts a cold read's lookup. Returns whether there was room.
    pub fn read(&mut self, read: ColdRead, lookup: Lookup, out: &mut Vec<Action>) -> bool {
        let has_room = self.prefetcher.start(Waiting::Read(Box::new(read)), 0, vec![lookup], out).is_none();
        if has_room && let Some(Action::Prefetch(ticket, ..)) = out.last() {
            self.cold_reads.insert(*ticket);
        }
        has_room
    }

    /// Starts looking for the nodes that a child lacks. Returns whether there was room.
    pub fn lend(&mut self, ring: RingId, loan: Loan, lookup: Lookup, out: &mut Vec<Action>) -> bool {
        let (class, bytes) = match &loan.fetch.wanted {
            Wanted::Nodes(addresses) if addresses.len() > SMALL_LOAN_NODES => {
                (PrefetchClass::Bulk, BULK_CHUNK_BYTES)
            }
            _ => (PrefetchClass::Small, SMALL_LOAN_BYTES),
        };
        self.prefetcher.start_in(class, Waiting::Loan(ring, loan), bytes, vec![lookup], out).is_none()
    }

    /// Starts a step of a fill. Returns whether there was room.
    pub fn fill(&mut self, ring: RingId, number: u64, step: Lookup, out: &mut Vec<Action>) -> bool {
        let waiting = Waiting::Fill(ring, number);
        self.prefetcher.start_in(PrefetchClass::Bulk, waiting, BULK_CHUNK_BYTES, vec![step], out).is_none()
    }

    /// Starts reading the nodes that a state transfer may have already, unless they are in memory or there is no room.
    /// `token` is held until they have been read.
    pub fn look(
        &mut self,
        context: &Context,
        ring: RingId,
        hashes: Vec<Hash>,
        token: &Arc<()>,
        out: &mut Vec<Action>,
    ) {
        let read = Lookup::new(move |disk| disk.load_nodes(ring, &hashes));
        if !context.disk.try_in_memory(&read) {
            let waiting = Waiting::Look(ring, Arc::clone(token));
            self.prefetcher.start_in(PrefetchClass::Bulk, waiting, BULK_CHUNK_BYTES, vec![read], out);
        }
    }

    /// Starts reading a chunk for a member's refill. Returns whether there was room.
    pub fn refill(&mut self, from: Peer, ring: RingId, chunk: ChunkId, out: &mut Vec<Action>) -> bool {
        let (waiting, read) =
            (Waiting::Refill(from, ring, chunk), Lookup::new(move |disk| drop(disk.chunk(&chunk))));
        self.prefetcher.start_in(PrefetchClass::Bulk, waiting, BULK_CHUNK_BYTES, vec![read], out).is_none()
    }

    /// Starts dry runs of these blocks. Returns false if they need none, or there is no room.
    pub fn dry_run(
        &mut self,
        context: &Context,
        base: &Snapshot,
        blocks: &[Arc<Block>],
        out: &mut Vec<Action>,
    ) -> bool {
        self.prefetcher.start(Waiting::Pushes(base.ring()), 0, dry_runs(context, base, blocks), out).is_none()
    }

    /// Starts these lookups for a message, or returns it if it can be handled now.
    pub fn hold(
        &mut self,
        context: &Context,
        mut lookups: Vec<Lookup>,
        (from, message): (Peer, ToReads),
        out: &mut Vec<Action>,
    ) -> Option<(Peer, ToReads)> {
        lookups.retain(|lookup| !context.disk.try_in_memory(lookup));
        if lookups.is_empty() {
            return Some((from, message));
        }
        let (class, bytes_each) = class_of(&message);
        let bytes = size_of(&message) + lookups.len() * bytes_each;
        let waiting = Waiting::Message(from, Box::new(message));
        match self.prefetcher.start_in(class, waiting, bytes, lookups, out)? {
            Waiting::Message(from, message) => Some((from, *message)),
            Waiting::Read(_)
            | Waiting::Pushes(_)
            | Waiting::Refill(..)
            | Waiting::Loan(..)
            | Waiting::Fill(..)
            | Waiting::Look(..) => None,
        }
    }

    /// Returns what waited for this prefetch.
    pub fn finish(&mut self, ticket: Ticket) -> Option<Waiting> {
        self.cold_reads.remove(&ticket);
        self.prefetcher.finish(ticket)
    }

    pub fn cancel(&mut self, peer: Peer) {
        self.prefetcher.cancel(|work| match work {
            Waiting::Message(from, _) => *from == peer,
            Waiting::Read(read) => Peer::Client(read.reader.link) == peer,
            Waiting::Pushes(_)
            | Waiting::Refill(..)
            | Waiting::Loan(..)
            | Waiting::Fill(..)
            | Waiting::Look(..) => false,
        });
    }
}

/// A message's class, and the bytes that each of its lookups is charged for what it may bring into memory.
fn class_of(message: &ToReads) -> (PrefetchClass, usize) {
    match message {
        ToReads::Mirror { message: ToMirror::FetchChunks(Purpose::Read, _), .. } => (PrefetchClass::Small, 0),
        ToReads::ReadChunk { .. } | ToReads::Mirror { message: ToMirror::FetchChunks(..), .. } => {
            (PrefetchClass::Bulk, BULK_CHUNK_BYTES)
        }
        _ => (PrefetchClass::Bulk, 0),
    }
}

fn size_of(message: &ToReads) -> usize {
    borsh::object_length(message).unwrap_or(0)
}

/// One dry run for each request in these blocks, and one for the ring's periodic upkeep.
fn dry_runs(context: &Context, base: &Snapshot, blocks: &[Arc<Block>]) -> Vec<Lookup> {
    let (directory, verifier) = (Arc::clone(&context.directory), context.verifier.clone());
    let committee = Arc::clone(base.epoch_chain.committee());
    let rules = Rules { directory, committee, verifier };
    let shared = Arc::new((rules, base.certificate.header.clone(), base.state.clone()));
    let entries = blocks.iter().flat_map(|block| (0..block.batch.entries.len()).map(move |at| (block, at)));
    let dry_run = |(block, at): (&Arc<Block>, usize)| {
        let (shared, block) = (Arc::clone(&shared), Arc::clone(block));
        Lookup::new(move |_| shared.0.dry_run(&shared.1, &shared.2, &block.batch.entries[at]))
    };
    let mut lookups: Vec<_> = entries.map(dry_run).collect();
    if let Some(time) = blocks.last().map(|last| last.header.time)
        && has_upkeep(&base.certificate.header, &base.state, time)
    {
        lookups.push(Lookup::new(move |_| shared.0.dry_run_upkeep(&shared.1, &shared.2, time)));
    }
    lookups
}
