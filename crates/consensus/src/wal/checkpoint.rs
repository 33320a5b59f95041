//! Checkpoints bound the log. Mark it, write again all that is not yet final, store the final states,
//! and once they are safe forget what came before the mark.

use std::time::Duration;

use keel_machine::{Action, Event, Instant, Part, Snapshot, Ticket, Write};
use keel_proof::{RingId, Time};

use crate::ctx::Ctx;
use crate::replica::Replica;
use crate::replicas::Replicas;

/// A restart replays about this much work. Shorter periods rewrite the same nodes more often.
const PERIOD: Duration = Duration::from_secs(10);

/// This many updates cut a period short, so that neither memory nor a restart grows with the load.
const UPDATES: u64 = 40_000;

pub(crate) struct Checkpoints {
    last: Ticket,
    /// `None` while one is being stored.
    due: Option<Instant>,
    /// How many the replicas had made final at the last one.
    updates: u64,
    /// The one after which the log may be cut.
    marked: Option<Ticket>,
    /// The first states of child rings, which have no log to replay.
    pub newborn: Vec<Snapshot>,
    /// The times of the headers that are being stored.
    storing: Vec<(RingId, Time)>,
}

impl Checkpoints {
    /// `phase` spreads the servers' checkpoints over the period, so that no quorum is busy at once.
    pub fn new(now: Instant, phase: u8) -> Self {
        Self {
            last: Ticket(0),
            updates: 0,
            marked: None,
            newborn: Vec::new(),
            due: Some(now + PERIOD * u32::from(phase) / 256),
            storing: Vec::new(),
        }
    }

    pub fn tick(&mut self, ctx: &mut Ctx, replicas: &Replicas) {
        let updates = replicas.iter().map(Replica::weighed_updates).sum();
        if self.due.take_if(|due| *due <= ctx.instant() || self.updates + UPDATES <= updates).is_none() {
            return;
        }
        self.updates = updates;
        ctx.out.push(Action::Write(Write::Mark));
        ctx.log_key();
        ctx.log_fences();
        for replica in replicas.iter() {
            replica.restate(ctx);
        }
        self.last.0 += 1;
        self.marked = Some(self.last);
        let snapshots: Vec<_> = replicas.iter().filter_map(Replica::snapshot).collect();
        self.storing = snapshots.iter().map(|it| (it.ring(), it.certificate.header.time)).collect();
        ctx.out.push(Action::Checkpoint(self.last, snapshots));
    }

    /// Before any later checkpoint of their parents, and before those can be abandoned.
    pub fn store_newborn(&mut self, ctx: &mut Ctx) {
        if !self.newborn.is_empty() {
            self.last.0 += 1;
            ctx.out.push(Action::Checkpoint(self.last, std::mem::take(&mut self.newborn)));
        }
    }

    pub fn stored(&mut self, ctx: &mut Ctx, ticket: Ticket) {
        if self.marked.take_if(|marked| *marked <= ticket).is_none() {
            return;
        }
        ctx.out.push(Action::Write(Write::Forget));
        let tell = |(ring, time)| Action::Tell(Part::Chunks, Event::Checkpointed(ring, time));
        ctx.out.extend(self.storing.drain(..).map(tell));
        self.due = Some(ctx.instant() + PERIOD);
    }
}
