//! While the disk is cold, each message waits until other threads have [prefetched](Prefetcher) what it will read.
//!
//! A message whose lookups find everything in memory does not wait. Pushes keep their order, since each builds on
//! the one before.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_execution::{Rules, has_upkeep};
use keel_machine::{Action, Context, Disk, Lookup, Peer, PrefetchClass, Prefetcher, Snapshot, Ticket};
use keel_proof::content::ChunkId;
use keel_proof::map::{MissingNode, Node};
use keel_proof::state::State;
use keel_proof::{Block, Found, KeyRange, RingId};
use keel_wire::reads::{Purpose, Read, ToMirror, ToReads};

use crate::mirror::Mirror;
use crate::pulls::chunks_a_fetch;
use crate::state_transfer::NODES_A_FETCH;

/// If more bytes of pushes than this are waiting, the oldest is executed at once. That slows the parents down.
const MOST_PUSH_BYTES: usize = 4 << 20;

/// What each large chunk is charged against the prefetcher's memory. About 250 chunks of downloads and state
/// transfers can then wait. The rest are read on the machine's own thread.
const BULK_CHUNK_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Prefetches {
    prefetcher: Prefetcher<Waiting>,
    /// Keyed by their order of arrival.
    pushes: BTreeMap<u64, WaitingPush>,
    last_push: u64,
    push_bytes: usize,
}

enum Waiting {
    Message(Peer, ToReads),
    Push(u64),
}

struct WaitingPush {
    from: Peer,
    message: ToReads,
    bytes: usize,
    is_prefetched: bool,
}

impl Prefetches {
    pub fn any_push(&self) -> bool {
        !self.pushes.is_empty()
    }

    /// Starts prefetching for a message, or returns it if it can be handled now. A push from the parent is always
    /// queued, and comes back from [`Self::next_push`].
    pub fn hold(
        &mut self,
        context: &Context,
        mirror: &Mirror,
        (from, message): (Peer, ToReads),
        out: &mut Vec<Action>,
    ) -> Option<(Peer, ToReads)> {
        if let ToReads::Mirror { message: ToMirror::Push(push), .. } = &message
            && let Some(base) = mirror.followed_from(from)
        {
            let lookups = dry_runs(context, base, &push.blocks);
            self.queue_push(from, message, lookups, out);
            return None;
        }
        let mut lookups = lookups_for(context, mirror, &message);
        lookups.retain(|lookup| !context.disk.try_in_memory(lookup));
        if lookups.is_empty() {
            return Some((from, message));
        }
        let (class, bytes_each) = class_of(&message);
        let bytes = size_of(&message) + lookups.len() * bytes_each;
        match self.prefetcher.start_in(class, Waiting::Message(from, message), bytes, lookups, out)? {
            Waiting::Message(from, message) => Some((from, message)),
            Waiting::Push(_) => None,
        }
    }

    /// Returns the message that waited for this prefetch, unless it is a push.
    pub fn finish(&mut self, ticket: Ticket) -> Option<(Peer, ToReads)> {
        match self.prefetcher.finish(ticket)? {
            Waiting::Message(from, message) => Some((from, message)),
            Waiting::Push(number) => {
                self.pushes.entry(number).and_modify(|push| push.is_prefetched = true);
                None
            }
        }
    }

    pub fn cancel(&mut self, peer: Peer) {
        self.prefetcher.cancel(|work| matches!(work, Waiting::Message(from, _) if *from == peer));
    }

    /// The oldest push, if it is to be handled now.
    pub fn next_push(&mut self) -> Option<(Peer, ToReads)> {
        let oldest = self.pushes.first_entry()?;
        let push =
            (oldest.get().is_prefetched || self.push_bytes > MOST_PUSH_BYTES).then(|| oldest.remove())?;
        self.push_bytes -= push.bytes;
        Some((push.from, push.message))
    }

    fn queue_push(&mut self, from: Peer, message: ToReads, lookups: Vec<Lookup>, out: &mut Vec<Action>) {
        let bytes = size_of(&message);
        self.last_push += 1;
        self.push_bytes += bytes;
        let is_prefetched = self.prefetcher.start(Waiting::Push(self.last_push), 0, lookups, out).is_some();
        self.pushes.insert(self.last_push, WaitingPush { from, message, bytes, is_prefetched });
    }
}

/// Whether the message is prefetched even from a warm disk, so that several threads share the copying and checking.
pub fn reads_large_chunks(message: &ToReads) -> bool {
    matches!(
        message,
        ToReads::ReadChunk { .. }
            | ToReads::Mirror { message: ToMirror::FetchChunks(Purpose::Stream, _), .. }
    )
}

/// A message's class, and the bytes that each of its lookups is charged for what it may bring into memory.
fn class_of(message: &ToReads) -> (PrefetchClass, usize) {
    match message {
        ToReads::Read(_) | ToReads::Mirror { message: ToMirror::FetchChunks(Purpose::Read, _), .. } => {
            (PrefetchClass::Small, 0)
        }
        ToReads::ReadChunk { .. } | ToReads::Mirror { message: ToMirror::FetchChunks(..), .. } => {
            (PrefetchClass::Bulk, BULK_CHUNK_BYTES)
        }
        _ => (PrefetchClass::Bulk, 0),
    }
}

fn size_of(message: &ToReads) -> usize {
    borsh::object_length(message).unwrap_or(0)
}

/// The lookups that handling this message will make. Not for pushes.
fn lookups_for(context: &Context, mirror: &Mirror, message: &ToReads) -> Vec<Lookup> {
    let read_chunk = |&chunk: &ChunkId| Lookup::new(move |disk| drop(disk.chunk(&chunk)));
    match (message, mirror.served()) {
        (ToReads::Read(read), Some(snapshot)) => {
            let (state, range) = (snapshot.state.clone(), snapshot.certificate.header.range.clone());
            let (read, hot) = (read.clone(), Vec::from_iter(mirror.hot_chunks()));
            vec![Lookup::new(move |disk| _ = answer(disk, &state, &range, &read, &hot))]
        }
        (ToReads::ReadChunk { delegation, chunk, .. }, Some(snapshot))
            if mirror.hot_chunks().all(|hot| hot != *chunk) =>
        {
            let (state, user, chunk) = (snapshot.state.clone(), delegation.user, *chunk);
            vec![Lookup::new(move |disk| {
                if matches!(state.right(chunk.project, &user), Ok(Some(_))) {
                    disk.chunk(&chunk);
                }
            })]
        }
        (ToReads::Mirror { message: ToMirror::FetchChunks(purpose, chunks), .. }, _) => {
            chunks.iter().take(chunks_a_fetch(*purpose)).map(read_chunk).collect()
        }
        (ToReads::Mirror { ring, message: ToMirror::FetchNodes { hashes, .. } }, _) => {
            let read_node = |&hash| {
                let nodes = context.disk.nodes(*ring);
                Lookup::new(move |_| drop(nodes.node(&hash)))
            };
            hashes.iter().take(NODES_A_FETCH).map(read_node).collect()
        }
        // A state transfer looks on its own disk for each child of each node that it receives.
        (ToReads::Mirror { ring, message: ToMirror::Nodes { nodes, .. } }, _) if mirror.is_copying() => {
            let branches = nodes.iter().filter_map(|(_, bytes)| Node::decode(bytes.clone()).ok());
            branches.take(NODES_A_FETCH).map(|node| read_children(*ring, node)).collect()
        }
        _ => Vec::new(),
    }
}

/// Makes the lookups that answering this read will make. `hot` are the chunks that are already in memory.
fn answer(
    disk: &dyn Disk,
    state: &State,
    range: &KeyRange,
    read: &Read,
    hot: &[ChunkId],
) -> Result<(), MissingNode> {
    let project = read.query.project();
    if let Some(project) = project
        && state.right(project, &read.delegation.user)?.is_none()
    {
        return Ok(());
    }
    if read.query.within(range)
        && let (Found::Version(Some(version)), _) = state.prove(range, &read.query)?
        && let (Some(project), Some(content), Some(_)) = (project, version.content, read.span)
        && let chunk = (ChunkId { project, hash: content.root })
        && content.depth == 0
        && !hot.contains(&chunk)
    {
        disk.chunk(&chunk);
    }
    Ok(())
}

fn read_children(ring: RingId, node: Node) -> Lookup {
    Lookup::new(move |disk| {
        let nodes = disk.nodes(ring);
        node.children().for_each(|child| drop(nodes.node(&child)));
    })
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
