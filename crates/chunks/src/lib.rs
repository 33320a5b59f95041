//! The chunks part of a primary. It takes in large content, and keeps a member's copy of all content complete.
//!
//! Content that is too large to travel in a block is uploaded before its update, so it never holds up agreement:
//!
//! 1. The client sends each chunk to one member, with a plan for relaying it to the others (`intake`).
//! 2. While the links have room, chunks are pushed along that plan, which is quickest. Otherwise they are pulled, so
//!    that each member sets its own pace. A chunk that does not arrive is requested from the other members in turn
//!    (`fetch`). A pushed chunk waits in memory until the client names it (`unstored`).
//! 3. A member that has every chunk (`gather`) leases and syncs them, and its consensus part signs a receipt. A
//!    chunk that it had before counts only once it has been read back (`read_back`).
//!
//! In the background, a member:
//!
//! - fetches content that was saved on other members' receipts (`backfill`);
//! - checks that it has every chunk of every version, and collects the chunks that no version needs (`reconcile`);
//! - fetches what that check or a state transfer finds missing (`refill`), and gives others what they ask for (`supply`);
//! - counts what each project with a quota has uploaded and not saved (`unsaved`);
//! - reads its chunks back to find damage (`scrub`);
//! - checks that the other members still have their chunks (`challenge`);
//! - passes unfinished uploads to a member that is new, or has lost its disk (`handoff`);
//! - deletes the chunks of a ring that it has left (`purge`), after passing unfinished uploads on (`handoff`).
//!
//! The store's threads do the reading (`aside`), and give all the background work one bounded share of the disk.

#![warn(clippy::disallowed_methods, clippy::iter_over_hash_type)]

mod aside;
mod backfill;
mod by_size;
mod challenge;
mod ctx;
mod drop_boxes;
mod errands;
mod fetch;
mod gather;
mod handoff;
mod intake;
mod listing;
mod local_chunks;
mod periods;
mod purge;
mod pushes;
mod read_back;
mod reconcile;
mod refill;
mod scrub;
mod seats;
mod sent;
mod shortfall;
mod supply;
mod unsaved;
mod unstored;
mod walked;
mod window;

use keel_machine::{Action, Context, Event, Input, Instant, Machine, Now, Peer, Snapshot};
use keel_proof::Hash;
use keel_wire::Message;
use keel_wire::chunks::{ToChunks, Transfer};

use backfill::Backfill;
use challenge::{Challenger, Responder};
use ctx::Ctx;
use gather::Gap;
use handoff::Newcomers;
use intake::Intake;
pub use periods::Periods;
use purge::Purge;
pub use reconcile::Mark;
use reconcile::Reconciler;
use refill::Transfers;
use scrub::Scrub;
use shortfall::Shortfalls;

/// The [`Machine`] of the chunks part.
pub struct ChunkServer {
    ctx: Ctx,
    intake: Intake,
    backfill: Backfill,
    reconciler: Reconciler,
    scrub: Scrub,
    challenger: Challenger,
    responder: Responder,
    shortfalls: Shortfalls,
    transfers: Transfers,
    purge: Purge,
    newcomers: Newcomers,
}

impl ChunkServer {
    pub fn new(context: Context, now: Now, periods: Periods) -> Self {
        Self {
            intake: Intake::default(),
            backfill: Backfill::default(),
            reconciler: Reconciler::new(
                Hash::of("keel/census/1", &context.entropy),
                periods,
                context.disk.clone(),
            ),
            scrub: Scrub::resuming(now.instant, context.disk.scrubbed(), periods),
            challenger: Challenger::new(
                now.instant,
                Hash::of("keel/challenger/1", &context.entropy),
                periods,
            ),
            responder: Responder::default(),
            shortfalls: Shortfalls::default(),
            transfers: Transfers::default(),
            purge: Purge::default(),
            newcomers: Newcomers::default(),
            ctx: Ctx::new(context, periods),
        }
    }

    /// Tells it of the checkpoints at the start, since versions may have expired in the logged blocks that follow them.
    pub fn starting_from(mut self, checkpoints: &[Snapshot]) -> Self {
        checkpoints.iter().for_each(|snapshot| self.reconciler.on_held(snapshot));
        self
    }

    fn on_event(&mut self, now: Instant, event: Event, out: &mut Vec<Action>) {
        match event {
            Event::Certified { snapshot, blocks } => {
                let ring = snapshot.ring();
                let queued = self.backfill.queue(now, self.ctx.seats.get(ring), &snapshot, &blocks);
                self.reconciler.take_in(&snapshot, &blocks);
                let range = &snapshot.epoch_chain.committee().range;
                if self.ctx.seats.get(ring).is_some_and(|last| last.epoch_chain.committee().range != *range) {
                    self.purge.take_back_from(ring);
                }
                if let Some(last) = self.ctx.seats.get(ring) {
                    let (before, now) = (last.epoch_chain.committee(), snapshot.epoch_chain.committee());
                    self.newcomers.on_committee(self.ctx.seats.me, before, now);
                }
                let before = self.ctx.seats.continued_by(&snapshot, &blocks);
                let has_content = queued && before.is_some_and(|before| self.reconciler.has_content(before));
                let time = snapshot.certificate.header.time;
                let unbroken = self.ctx.seats.advance(snapshot, &blocks);
                if !(queued && unbroken) {
                    self.reconciler.on_gap(now, ring, time, &self.ctx, out);
                    self.purge.cancel(ring);
                    self.reconciler.start_over(now, ring, has_content, out);
                }
            }
            Event::Held(snapshot) => self.reconciler.on_held(&snapshot),
            Event::Checkpointed(ring, header) => {
                self.reconciler.on_checkpoint(now, ring, header.time, &self.ctx, out);
                self.reconciler.move_mark(now, ring, *header, &self.ctx, &self.backfill, out);
            }
            Event::CopiedWhole { ring, header, versions, bytes } => {
                self.reconciler.on_copied_whole(ring, *header, versions, bytes, out)
            }
            Event::Lacking(ring, chunk) => self.ctx.mend(now, ring, chunk),
            Event::Directory(directory) => self.ctx.seats.directory = directory,
            Event::Behind { epoch_chain, .. } => {
                self.purge.cancel(epoch_chain.committee().ring);
                self.reconciler.on_behind(epoch_chain.committee().ring);
            }
            Event::Displaced(ring, epoch) => _ = self.ctx.seats.displaced.insert(ring, epoch),
            Event::Refill(order) => self.transfers.on_order(*order),
            Event::Left(epoch_chain) => {
                self.reconciler.void_mark(epoch_chain.committee().ring, out);
                self.transfers.leave(epoch_chain.committee().ring);
                self.scrub.leave(epoch_chain.committee().ring);
                self.ctx.seats.leave(epoch_chain.committee().ring);
                self.intake.leave(epoch_chain.committee().ring);
                self.purge.begin(epoch_chain.committee());
                self.reconciler.on_left(now, epoch_chain.committee(), &self.ctx);
            }
            Event::Copied(_)
            | Event::Replacing(_)
            | Event::SetAsideFirst(..)
            | Event::Stored { .. }
            | Event::Counted(..)
            | Event::Introduced(_)
            | Event::Tick(_)
            | Event::Stamps(_)
            | Event::Hurry
            | Event::Closed(_)
            | Event::Stop => {}
            Event::Doubts(_)
            | Event::Damaged(_)
            | Event::Stranded(..)
            | Event::Ailing(_)
            | Event::Refilled(..)
            | Event::Repairing(..) => {}
        }
    }
}

impl Machine for ChunkServer {
    fn handle(&mut self, now: Now, input: Input, out: &mut Vec<Action>) {
        let now = now.instant;
        match input {
            Input::Message(Peer::Client(link), Message::Chunks(ToChunks::Upload(uploader, step))) => {
                self.intake.on_step(now, link, uploader, step, &mut self.ctx, out);
            }
            Input::Message(
                Peer::Server(from),
                Message::Chunks(ToChunks::Member { ring, chunk, message }),
            ) => match message {
                Transfer::Taken => {
                    self.purge.on_taken(from, ring, chunk);
                    self.newcomers.on_taken(from, ring, chunk);
                }
                Transfer::SentBy(guest) => self.intake.on_sent(from, ring, chunk, guest, &mut self.ctx),
                message => self.ctx.on_transfer(now, from, ring, chunk, message, out),
            },
            Input::Message(Peer::Server(from), Message::Chunks(ToChunks::Challenge(tag, asked))) => {
                let has_all_content =
                    || self.reconciler.lacks_nothing(asked.ring) && !self.backfill.is_filling(asked.ring);
                // In a ring that we are copying or checking, we do not claim to have the content.
                self.shortfalls
                    .on_challenge(from, asked.is_doubted && self.reconciler.has_content(asked.ring));
                self.responder.on_challenge((from, tag), asked, has_all_content, &self.ctx, out);
            }
            Input::Message(Peer::Server(from), Message::Chunks(ToChunks::Response(tag, response))) => {
                self.challenger.on_response(from, tag, response, out);
            }
            Input::Message(
                Peer::Server(from),
                Message::Chunks(ToChunks::Errand { errand, signature, source }),
            ) if errand.courier == from => {
                self.intake.on_errand(now, *errand, signature, source, &self.ctx);
            }
            Input::Message(Peer::Server(from), Message::Chunks(ToChunks::Receipt(tag, receipt))) => {
                self.intake.errands.on_receipt(from, tag, receipt, out);
            }
            Input::Event(event) => self.on_event(now, event, out),
            Input::Synced(ticket) => {
                self.ctx.local_chunks.on_synced(ticket);
                self.transfers.on_synced(ticket, out);
                self.intake.on_synced(ticket, out);
                self.reconciler.on_synced(ticket, out);
            }
            Input::Prefetched(ticket) => {
                if ticket != aside::TICKET {
                    self.ctx.local_chunks.readings.on_prefetched();
                }
                self.intake.on_read_back(now, &mut self.ctx, out);
            }
            Input::Computed(_) => {}
            Input::Gone(link) => self.intake.on_gone(link),
            Input::Message(..) | Input::Checkpointed(_) | Input::Signed(_) => {}
        }
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Action>) {
        let (clocks, now, ctx) = (now, now.instant, &mut self.ctx);
        ctx.local_chunks.count_discards(out);
        ctx.fetcher.give_up_on_silence(now, out);
        self.intake.poll(now, ctx, out);
        for (ring, gap) in self.backfill.poll(now, ctx, out) {
            self.reconciler.retry(now, ring, gap, out);
        }
        self.shortfalls.poll(now, &ctx.seats, &self.backfill, out);
        for ring in ctx.take_unmended() {
            self.intake.stop_renewing(ring);
            self.reconciler.retry(now, ring, Gap::default(), out);
        }
        if let Some(ring) = ctx.count_unsaved(now, out) {
            self.reconciler.collect(now, ring);
        }
        ctx.serve_from_disk(now, out);
        for ring in self.responder.poll(now, ctx, out) {
            self.reconciler.expedite(now, ring);
            self.scrub.expedite(now);
        }
        for ring in self.scrub.poll(now, ctx, out) {
            self.reconciler.check(ring, now);
        }
        ctx.fetched = std::mem::take(&mut ctx.fetcher.fetched);
        self.transfers.poll(now, ctx, out);
        self.challenger.poll(now, &self.reconciler.by_size, ctx, out);
        self.newcomers.poll(now, ctx, out);
        // These two discard chunks, so they come after everything that looks chunks up: a discarded chunk still
        // looks present until the action has been carried out.
        self.reconciler.poll(now, ctx, &self.backfill, &mut self.scrub, out);
        self.purge.poll(clocks, ctx, out);
        ctx.fetcher.ask(now, out);
        ctx.local_chunks.readings.poll(out);
        ctx.local_chunks.tidy(now, out);
        ctx.unstored.tidy(now);
    }

    fn deadline(&self) -> Option<Instant> {
        let challenge = Some(self.challenger.deadline());
        let background = [
            self.backfill.deadline(),
            self.reconciler.deadline(),
            self.ctx.unsaved.deadline(),
            self.scrub.deadline(),
            self.shortfalls.deadline(),
        ];
        let foreground =
            [self.intake.deadline(), self.ctx.fetcher.deadline(), self.ctx.local_chunks.deadline()];
        foreground
            .into_iter()
            .chain(background)
            .chain([self.purge.deadline(), self.newcomers.deadline(), self.ctx.supply.deadline(), challenge])
            .flatten()
            .min()
    }
}
