//! Serves content to readers and to other servers, and pulls it by hash on a cache miss.
//!
//! Concurrent misses of one chunk share one pull, and a site's secondaries pull through their parents. So a cold
//! file crosses to a site about once.

use std::collections::VecDeque;

use keel_machine::{Action, Event, Instant, Part, Write};
use keel_proof::content::{ChunkId, Slicer};
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Blob, Role, ServerId};
use keel_wire::reads::{Purpose, Span, ToMirror};
use keel_wire::reply::{Declined, Reply};

use super::answers::Recipient;
use super::lookup::Proved;
use crate::ctx::Ctx;
use crate::pulls::{CHUNKS_A_FETCH, Pulls};

const WAITERS: usize = 8192;
/// Cutting the first slice of a large chunk means hashing the whole chunk. So the inner hashes of this many recent
/// chunks are kept.
const HOT_CHUNKS: usize = 4;
/// A message of chunks is closed as soon as it reaches this size.
const MESSAGE_BYTES: usize = 256 << 10;

pub struct Contents {
    reads: Pulls<Waiter>,
    streams: Pulls<Waiter>,
    /// The most recently read large chunks, newest first.
    hot: VecDeque<(ChunkId, Slicer)>,
    /// Whether a chunk has been cached since the owner last cleared this.
    pub has_cached: bool,
}

enum Waiter {
    Reader(Box<Delivery>),
    Server(ServerId),
    /// A prefetch for a read that is still waiting for its header.
    Nobody,
}

/// A reply that lacks only its bytes.
pub struct Delivery {
    pub to: Recipient,
    pub span: Span,
    /// `None` for a read of a bare chunk.
    pub answer: Option<Proved>,
}

impl Delivery {
    /// Replies to a read whose span is empty.
    pub fn send_nothing(self, ctx: &mut Ctx) {
        self.send(ctx, &Slicer::new(Blob::default()));
    }

    fn send(self, ctx: &mut Ctx, chunk: &Slicer) {
        let slice = chunk.cut(self.span.start..self.span.end);
        let reply = match self.answer {
            Some(proved) => proved.into_reply(Some(slice)),
            None => Reply::Slice(slice),
        };
        ctx.answer(self.to, reply);
    }
}

impl Contents {
    pub fn new() -> Self {
        Self {
            reads: Pulls::new(Purpose::Read),
            streams: Pulls::new(Purpose::Stream),
            hot: VecDeque::new(),
            has_cached: false,
        }
    }

    fn pulls(&mut self, purpose: Purpose) -> &mut Pulls<Waiter> {
        if purpose == Purpose::Stream { &mut self.streams } else { &mut self.reads }
    }

    /// Sends the chunk if it is hot or `stored` gives it, and otherwise pulls it.
    pub fn deliver(
        &mut self,
        ctx: &mut Ctx,
        chunk: ChunkId,
        stored: impl FnOnce() -> Option<Blob>,
        delivery: Delivery,
    ) {
        let hot = self.hot.iter().position(|(id, _)| *id == chunk).and_then(|at| self.hot.remove(at));
        let found = hot.map(|(_, slicer)| slicer).or_else(|| stored().map(Slicer::new));
        let purpose = if delivery.answer.is_some() { Purpose::Read } else { Purpose::Stream };
        match found {
            Some(slicer) => {
                delivery.send(ctx, &slicer);
                self.keep_hot(chunk, slicer);
            }
            None if self.pulls(purpose).waiting() >= WAITERS => {
                ctx.decline(delivery.to.link, delivery.to.tag, Declined::Busy)
            }
            None => self.pulls(purpose).want(ctx.now.instant, chunk, Waiter::Reader(Box::new(delivery))),
        }
    }

    pub fn prefetch(&mut self, ctx: &Ctx, chunk: ChunkId) {
        let disk = &ctx.topology.context.disk;
        if self.reads.waiting() < WAITERS / 2 && disk.if_in_memory(|| disk.chunk(&chunk)) == Some(None) {
            self.reads.want(ctx.now.instant, chunk, Waiter::Nobody);
        }
    }

    pub fn hot_chunks(&self) -> impl Iterator<Item = ChunkId> + '_ {
        self.hot.iter().map(|(chunk, _)| *chunk)
    }

    fn keep_hot(&mut self, chunk: ChunkId, slicer: Slicer) {
        if slicer.chunk().len() as u64 > INLINE_BYTES {
            self.hot.truncate(HOT_CHUNKS - 1);
            self.hot.push_front((chunk, slicer));
        }
    }

    /// Answers another server's request for chunks. With `relay`, we pull the chunks that we lack on its behalf.
    pub fn on_fetch(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        purpose: Purpose,
        chunks: &[ChunkId],
        relay: bool,
    ) {
        let mut answers = Vec::new();
        for &chunk in chunks.iter().take(CHUNKS_A_FETCH) {
            match ctx.topology.context.disk.chunk(&chunk) {
                None if relay && self.pulls(purpose).waiting() < WAITERS => {
                    self.pulls(purpose).want(ctx.now.instant, chunk, Waiter::Server(from));
                }
                bytes => answers.push((chunk, bytes)),
            }
        }
        send_chunks(ctx, from, purpose, answers);
    }

    pub fn on_chunk(
        &mut self,
        ctx: &mut Ctx,
        from: ServerId,
        purpose: Purpose,
        chunk: ChunkId,
        bytes: Option<Blob>,
    ) {
        let Some((bytes, waiters)) = self.pulls(purpose).receive(ctx, from, chunk, bytes) else { return };
        let slicer = Slicer::new(bytes.clone());
        for waiter in waiters {
            match waiter {
                Waiter::Nobody => {}
                Waiter::Reader(delivery) => delivery.send(ctx, &slicer),
                Waiter::Server(to) => send_chunks(ctx, to, purpose, vec![(chunk, Some(bytes.clone()))]),
            }
        }
        self.keep_hot(chunk, slicer);
        self.has_cached = true;
        ctx.out.push(Action::Write(Write::Cache(chunk, bytes)));
        if ctx.topology.role == Role::Primary {
            ctx.out.push(Action::Tell(Part::Chunks, Event::Lacking(ctx.ring, chunk)));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.reads.deadline().into_iter().chain(self.streams.deadline()).min()
    }

    pub fn poll(&mut self, ctx: &mut Ctx, sources: impl Fn(Purpose) -> Vec<ServerId>) {
        for purpose in [Purpose::Read, Purpose::Stream] {
            self.poll_pulls(ctx, purpose, || sources(purpose));
        }
    }

    fn poll_pulls(&mut self, ctx: &mut Ctx, purpose: Purpose, sources: impl FnOnce() -> Vec<ServerId>) {
        for failure in self.pulls(purpose).poll(ctx, sources) {
            for waiter in failure.waiters {
                match waiter {
                    Waiter::Nobody => {}
                    Waiter::Reader(delivery) => {
                        ctx.decline(delivery.to.link, delivery.to.tag, Declined::NoContent)
                    }
                    Waiter::Server(to) => send_chunks(ctx, to, purpose, vec![(failure.chunk, None)]),
                }
            }
        }
    }
}

/// Sends chunks, in as many messages as they need. A primary paces what secondaries pull for small reads, as it does its
/// answers to such reads. Otherwise pulls that are late, and so hedged, would keep its link full.
fn send_chunks(ctx: &mut Ctx, to: ServerId, purpose: Purpose, chunks: Vec<(ChunkId, Option<Blob>)>) {
    let (mut message, mut bytes, mut chunks) = (Vec::new(), 0, chunks.into_iter().peekable());
    while let Some(chunk) = chunks.next() {
        bytes += chunk.1.as_ref().map_or(0, |chunk| chunk.len());
        message.push(chunk);
        if bytes >= MESSAGE_BYTES || chunks.peek().is_none() {
            let chunks = ToMirror::Chunks(purpose, std::mem::take(&mut message));
            let is_for_readers = purpose == Purpose::Read && !ctx.topology.is_primary(to);
            if is_for_readers && ctx.topology.role == Role::Primary {
                let is_at_our_site =
                    ctx.topology.site_of(to) == ctx.topology.site_of(ctx.topology.context.me);
                ctx.shared.answers.send_pulled(
                    ctx.now.instant,
                    ctx.ring,
                    to,
                    is_at_our_site,
                    chunks,
                    ctx.out,
                );
            } else {
                ctx.send(to, chunks);
            }
            bytes = 0;
        }
    }
}
