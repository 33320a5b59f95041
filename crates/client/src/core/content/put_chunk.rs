//! Storing one chunk of a large file on a quorum of the ring.
//!
//! The client offers the chunk's hash to the entry member, and sends the bytes only if that member lacks them. So
//! an interrupted upload resumes, and an edited file sends only its new chunks. The other members are then told
//! which peer to pull the chunk from. If the [`PushWindow`](super::PushWindow) has room, the chunk is also pushed, and
//! the push answers their requests in advance. The client keeps the bytes until 2f+1 members say that they hold them,
//! since f members may be lying.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::content::Chunk;
use keel_proof::{Key, ServerId};
use keel_wire::chunks;
use keel_wire::reply::{Declined, Reply};

use super::detours::ChunkTiming;
use super::quorum_call::{BYTE_TIME, QuorumCall};
use super::relays::Shape;
use crate::Error;
use crate::core::operation::{Done, Stored};
use crate::core::session::Session;
use crate::core::task::{Ctx, Step, Task};

/// The time allowed for the entry member to answer an offer, including the time to connect.
const OFFER_TIME: Duration = Duration::from_millis(1500);

/// The time allowed for the bytes to move. Members get around a silent relay by themselves in less time.
const MOVE_TIME: Duration = Duration::from_secs(5);

pub(crate) struct PutChunk {
    quorum_call: QuorumCall,
    chunk: Chunk,
    stage: Stage,
    began: Instant,
    was_sent: bool,
    /// If the first round pushes the chunk: how long the chain would have taken.
    chain_time: Option<Duration>,
    /// The members that say that they hold the chunk, and when each said so.
    holders: BTreeMap<ServerId, Instant>,
    /// The members that declined this round's offer, because they were behind or found no source. They will not
    /// fetch the chunk unless it is offered again.
    behind: BTreeSet<ServerId>,
    /// `waiting` is set while this round waits for the bytes to move. `overdue` counts the rounds in which that
    /// wait timed out, and each of them lengthens the next wait.
    waiting: bool,
    overdue: u32,
}

/// How far the current round has got: the hash was offered to the entry member, the bytes were sent to it, or the
/// other members were told to pull them.
#[derive(PartialEq, Eq)]
enum Stage {
    Offered,
    Put,
    Spreading,
}

impl PutChunk {
    pub fn new(ctx: &mut Ctx, session: Session, key: &Key, chunk: Chunk) -> Result<Self, Error> {
        let quorum_call = QuorumCall::new(ctx, session, key, Shape::Chain)?;
        let ((holders, behind), began) = (Default::default(), ctx.now.instant);
        Ok(Self {
            quorum_call,
            chunk,
            stage: Stage::Offered,
            began,
            was_sent: false,
            chain_time: None,
            holders,
            behind,
            waiting: false,
            overdue: 0,
        })
    }

    fn offer(&self, ctx: &mut Ctx, to: ServerId) {
        let source = self.quorum_call.relay_plan.source_of(to);
        self.quorum_call.send(ctx, to, chunks::Step::Offer { hashes: vec![self.chunk.hash], source });
    }

    fn offer_to_the_rest(&self, ctx: &mut Ctx) {
        let rest =
            self.quorum_call.relay_plan.relays.iter().filter(|relay| !self.holders.contains_key(&relay.to));
        rest.for_each(|relay| self.offer(ctx, relay.to));
    }

    /// Sends the bytes to the entry member. Only the first round may push them.
    fn put(&mut self, ctx: &mut Ctx) {
        let is_eligible = self.quorum_call.rounds == 1 && ctx.cluster_view.may_push;
        let window = &mut ctx.cluster_view.ring(self.quorum_call.committee.ring).push_window;
        let may_push = is_eligible && window.begin(ctx.now.instant, ctx.tag, self.chunk.bytes.len() as u64);
        self.chain_time = if may_push { self.quorum_call.switch_to_tree(ctx) } else { None };
        let relays = self.chain_time.map(|_| self.quorum_call.relay_plan.relays.clone());
        (self.stage, self.was_sent) = (Stage::Put, true);
        self.quorum_call.put(ctx, self.chunk.bytes.clone(), relays.unwrap_or_default());
    }

    fn on_held_chunks(&mut self, ctx: &mut Ctx, from: ServerId, held: bool) -> Step {
        if held {
            self.holders.entry(from).or_insert(ctx.now.instant);
            self.quorum_call.copy_ended(ctx, from, true);
        }
        let committee = &self.quorum_call.committee;
        if committee.servers().filter(|server| self.holders.contains_key(server)).count()
            >= committee.quorum()
        {
            self.note_timing(ctx);
            ctx.cluster_view.ring(committee.ring).push_window.on_stored(ctx.now.instant, ctx.tag);
            return Some(Ok(Done::ChunkStored(match self.quorum_call.rounds {
                1 if self.was_sent => Stored::Sent,
                1 => Stored::Unsent,
                _ => Stored::Retried,
            })));
        }
        if from != self.quorum_call.relay_plan.entry {
            return None;
        }
        if held && self.stage != Stage::Spreading {
            self.stage = Stage::Spreading;
            self.behind.clear();
            self.offer_to_the_rest(ctx);
            if let Some(chain_time) = self.chain_time.take() {
                let allowed = chain_time + ctx.cluster_view.save_slack.allowed();
                ctx.cluster_view.ring(committee.ring).push_window.on_pushed(
                    ctx.now.instant,
                    ctx.tag,
                    allowed,
                );
            }
        } else if self.stage == Stage::Offered {
            self.put(ctx);
        } else {
            // An entry that denies the bytes which it was sent will not spread them.
            if self.stage == Stage::Put {
                self.hurry(ctx);
            }
            return None;
        }
        self.waiting = true;
        self.quorum_call.wake = ctx.now.instant + MOVE_TIME * (1 + self.overdue);
        if self.cannot_spread(ctx) {
            self.hurry(ctx);
        }
        None
    }

    /// Reports the chunk's timing to [`Detours`](super::detours::Detours). A chunk that needed a second round is
    /// left out, since its relays have already been blamed.
    fn note_timing(&self, ctx: &mut Ctx) {
        let QuorumCall { committee, relay_plan, rounds, .. } = &self.quorum_call;
        if *rounds != 1 {
            return;
        }
        let now = ctx.now.instant;
        let reached = |server| self.holders.get(&server).unwrap_or(&now).since(self.began);
        let queued = ctx
            .cluster_view
            .ring(committee.ring)
            .push_window
            .queued(ctx.tag)
            .max(self.chunk.bytes.len() as u32);
        let allowed = 3 * relay_plan.quorum_time + BYTE_TIME * queued + ctx.cluster_view.save_slack.allowed();
        let detours = ctx.cluster_view.detours.entry(committee.ring).or_default();
        let slowest = relay_plan.slow_hop(committee.faults(), reached, |server| detours.avoids(now, server));
        let bytes = self.chunk.bytes.len() as u64;
        let holders = self.holders.keys().copied().collect();
        detours.note(
            now,
            committee.faults(),
            ChunkTiming { began: self.began, bytes, allowed, slowest, holders },
        );
    }

    /// Whether too many members are down or behind for this round to reach a quorum.
    fn cannot_spread(&self, ctx: &Ctx) -> bool {
        let committee = &self.quorum_call.committee;
        let lacking = committee.servers().filter(|server| !self.holders.contains_key(server));
        let absent =
            lacking.filter(|server| self.behind.contains(server) || ctx.cluster_view.is_down(*server));
        self.stage == Stage::Spreading && absent.count() > committee.faults()
    }

    /// Ends the round after a short pause, without waiting for its timeout.
    fn hurry(&mut self, ctx: &mut Ctx) {
        self.waiting = false;
        self.quorum_call.wake = self.quorum_call.wake.min(self.quorum_call.after_a_pause(ctx));
    }
}

impl Task for PutChunk {
    fn advance(&mut self, ctx: &mut Ctx) -> Step {
        if self.quorum_call.waits_for_copy(ctx) {
            return None;
        }
        if self.quorum_call.rounds > 0 && !self.quorum_call.is_outdated(ctx) {
            self.quorum_call.blame(ctx, |server| self.holders.contains_key(&server));
        }
        if std::mem::take(&mut self.waiting) {
            self.overdue += 1;
        }
        // A member that holds the chunk has had its chance to relay it, so the new plan prefers the others.
        self.quorum_call.next_round(ctx, |server| self.holders.contains_key(&server));
        self.stage = Stage::Offered;
        self.offer(ctx, self.quorum_call.relay_plan.entry);
        // Among f+1 holders, one is honest. With fewer holders, the other members might search in vain, and still
        // be waiting for a silent member when the chunk does arrive.
        if self.holders.len() > self.quorum_call.committee.faults() {
            self.offer_to_the_rest(ctx);
        }
        self.quorum_call.wake = ctx.now.instant + OFFER_TIME;
        None
    }

    fn hear(&mut self, ctx: &mut Ctx, from: ServerId, reply: Reply) -> Step {
        match reply {
            Reply::HeldChunks { held, .. } => {
                return self.on_held_chunks(ctx, from, held.contains(&self.chunk.hash));
            }
            Reply::Declined(why) => {
                if matches!(why, Declined::Behind(_) | Declined::NoContent) {
                    self.behind.insert(from);
                }
                self.quorum_call.copy_ended(ctx, from, false);
                self.quorum_call.declined(ctx, from, why);
            }
            _ => {}
        }
        let stuck = from == self.quorum_call.relay_plan.entry || self.cannot_spread(ctx);
        if stuck || self.quorum_call.is_blocked() || self.quorum_call.is_outdated(ctx) {
            self.hurry(ctx);
        }
        self.quorum_call.is_hopeless().then(|| Err(self.give_up(ctx)))
    }

    fn lost(&mut self, ctx: &mut Ctx, server: ServerId) -> Step {
        self.quorum_call.copy_ended(ctx, server, false);
        if server == self.quorum_call.relay_plan.entry || self.cannot_spread(ctx) {
            self.hurry(ctx);
        }
        None
    }

    fn is_spreading(&self) -> bool {
        self.stage == Stage::Spreading
    }

    fn wake(&self) -> Instant {
        self.quorum_call.wake
    }

    fn give_up(&mut self, ctx: &mut Ctx) -> Error {
        self.quorum_call.failure(ctx, |server| self.holders.contains_key(&server))
    }
}
