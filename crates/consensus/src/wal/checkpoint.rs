//! Checkpoints, which bound the size of the vote log. A checkpoint has four steps:
//!
//! 1. Mark the end of the log.
//! 2. Log again everything that a restart needs beyond the final states: keys, fences, vote states, and blocks that
//!    are not yet final or [could not be replayed](super::unreplayed).
//! 3. Store each ring's final state, even a damaged one.
//! 4. Once those states are durable, forget the records before the mark.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Action, Event, Instant, Part, RareEvent, Snapshot, Ticket, Write};
use keel_proof::{Header, RingId};

use super::unreplayed::Unreplayed;
use crate::ctx::Ctx;
use crate::replica::{Replica, disk_room};
use crate::replicas::Replicas;

/// The time between checkpoints, and so about how much work a restart replays. With a shorter period, the same map
/// nodes would be rewritten more often.
const PERIOD: Duration = Duration::from_secs(10);

/// A disk that is short of room has checkpoints up to this often (rule X3). It then keeps an old state only for the next two,
/// and that state may still be being read.
pub(crate) const SHORTEST_PERIOD: Duration = Duration::from_millis(500);

/// A checkpoint is taken early after this many updates, so that neither memory nor the time for a restart grows
/// with the load.
const UPDATES: u64 = 40_000;

/// In a large map each update has a leaf of its own, so fewer of them fill the store's memory for nodes that wait. A
/// checkpoint is then taken sooner, down to this many updates.
const LEAST_UPDATES: u64 = 4_000;

/// A replay pauses once this many checkpoints' worth of updates wait for the one that is being stored (rule X5).
const OVERDUE: u64 = 2;

/// Once this many updates have become final while one checkpoint is being stored, the server executes no more until
/// that is done (rule X5). Their nodes are only in memory.
pub const UNSTORED_UPDATES: u64 = 10 * UPDATES;

/// It also stops once their nodes would take this much of the memory for nodes that wait, going by the last checkpoint that
/// took at least the second share.
const LATE_PERCENT: u64 = 800;
const TELLING_PERCENT: u64 = 50;

/// Rule R7: how long final blocks stay on the disk. While a server is catching up, they stay up to the second time.
pub const BLOCKS_KEPT_FOR: Duration = Duration::from_secs(3600);
const BLOCKS_HELD_FOR: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct Checkpoints {
    /// The ticket of the last checkpoint that was asked for.
    last: Ticket,
    /// When the next checkpoint is due. `None` while one is being stored.
    due: Option<Instant>,
    /// How many updates the replicas had made final at the last checkpoint.
    updates: u64,
    /// How many updates the last checkpoint had, and after how many the next is taken.
    last_updates: u64,
    next_updates: u64,
    /// [`UPDATES`], or fewer on a server with little memory.
    most_updates: u64,
    /// Whether the store has been told to hurry.
    is_hurried: bool,
    /// The ticket of the checkpoint whose completion lets us forget the records before the mark.
    marked: Option<Ticket>,
    /// The first states of new child rings. They are stored at once, since a child ring has no log from which to
    /// rebuild its state.
    pub child_states: Vec<Snapshot>,
    /// For each ring in the checkpoint that is being stored, its header.
    storing: Vec<(RingId, Box<Header>)>,
    /// See [`UNSTORED_UPDATES`].
    pub most_unstored: u64,
    /// The same bound in bytes, as so many updates like the last ones.
    late_updates: u64,
    pub unreplayed: Unreplayed,
    pub blocks_kept_for: Duration,
}

impl Checkpoints {
    /// `phase` sets the first checkpoint's place in the period, in 256ths. It differs between servers, so that a
    /// quorum is seldom busy with checkpoints at the same moment.
    pub fn new(now: Instant, phase: u8) -> Self {
        Self {
            last: Ticket(0),
            updates: 0,
            last_updates: 0,
            // Nothing shows yet how much memory an update takes.
            next_updates: LEAST_UPDATES,
            most_updates: UPDATES,
            is_hurried: false,
            marked: None,
            child_states: Vec::new(),
            due: Some(now + PERIOD * u32::from(phase) / 256),
            storing: Vec::new(),
            most_unstored: UNSTORED_UPDATES,
            late_updates: UNSTORED_UPDATES,
            unreplayed: Unreplayed::default(),
            blocks_kept_for: BLOCKS_KEPT_FOR,
        }
    }

    pub fn limit_updates(&mut self, updates: u64) {
        self.most_updates = self.most_updates.min(updates);
        self.next_updates = self.next_updates.min(updates);
    }

    /// Starts a checkpoint if one is due.
    pub fn tick(&mut self, ctx: &mut Ctx, replicas: &Replicas) {
        let updates = replicas.iter().map(Replica::weighed_updates).sum();
        let most_unstored = self.most_unstored.min(self.late_updates);
        let is_late =
            self.due.is_none() && self.updates + most_unstored <= updates || ctx.context.disk.is_stuck();
        if is_late && !*ctx.waits_for_checkpoint {
            ctx.rare(RingId::CATALOG, RareEvent::WaitedForCheckpoint);
        }
        *ctx.waits_for_checkpoint = is_late;
        let is_full = self.updates + self.next_updates <= updates;
        let needs_room = disk_room::calls_for_a_checkpoint(ctx);
        let is_hurried =
            self.due.is_none() && (is_full || needs_room || replicas.iter().any(Replica::is_in_the_past));
        if !std::mem::replace(&mut self.is_hurried, is_hurried) && is_hurried {
            ctx.out.push(Action::Write(Write::HurryCheckpoint));
        }
        *ctx.checkpoint_is_overdue = is_hurried && self.updates + OVERDUE * self.next_updates <= updates;
        let sooner = if needs_room { PERIOD - SHORTEST_PERIOD } else { Duration::ZERO };
        if self.due.take_if(|due| *due <= ctx.instant() + sooner || is_full).is_none() {
            return;
        }
        ctx.unstored.on_checkpoint_begun();
        (self.last_updates, self.updates) = (updates.saturating_sub(self.updates), updates);
        ctx.out.push(Action::Write(Write::Mark));
        ctx.log_key();
        ctx.log_fences();
        self.unreplayed.drop_replaced(replicas);
        for replica in replicas.iter() {
            replica.log_again(ctx);
            self.unreplayed.log_again(ctx, replica.ring());
        }
        self.last.0 += 1;
        self.marked = Some(self.last);
        let snapshots: Vec<_> = replicas.iter().filter_map(Replica::snapshot_to_store).collect();
        self.storing = snapshots
            .iter()
            .map(|snapshot| (snapshot.ring(), snapshot.certificate.header.clone().into()))
            .collect();
        ctx.out.push(Action::Checkpoint(self.last, snapshots));
        self.expire_blocks(ctx, replicas);
    }

    fn expire_blocks(&self, ctx: &mut Ctx, replicas: &Replicas) {
        let mut times = BTreeMap::new();
        for replica in replicas.iter().filter(|replica| replica.blocks().certificate().is_some()) {
            let age =
                if replica.has_stragglers(ctx.instant()) { BLOCKS_HELD_FOR } else { self.blocks_kept_for };
            times.insert(replica.ring(), ctx.now.time - age..=replica.blocks().last().header.time);
        }
        ctx.out.push(Action::Write(Write::KeepRuns(times)));
    }

    /// Stores the first states of new child rings. This must come before any later checkpoint of a parent ring, and
    /// before a parent's data is abandoned.
    pub fn store_child_states(&mut self, ctx: &mut Ctx) {
        if !self.child_states.is_empty() {
            self.last.0 += 1;
            ctx.out.push(Action::Checkpoint(self.last, std::mem::take(&mut self.child_states)));
        }
    }

    /// Handles the completion of a checkpoint.
    pub fn stored(&mut self, ctx: &mut Ctx, ticket: Ticket) {
        if self.marked.take_if(|marked| *marked <= ticket).is_none() {
            return;
        }
        ctx.out.push(Action::Write(Write::Forget));
        ctx.unstored.on_checkpoint_stored();
        let tell = |(ring, header)| Action::Tell(Part::Chunks, Event::Checkpointed(ring, header));
        ctx.out.extend(self.storing.drain(..).map(tell));
        self.due = Some(ctx.instant() + PERIOD);
        // Both bounds shrink with the memory.
        let smaller = UPDATES.div_ceil(self.most_updates);
        let percent = ctx.context.disk.checkpoint_percent();
        self.next_updates = updates_that_fit(self.last_updates * smaller, percent) / smaller;
        // A few updates tell little, since each has all the nodes above its leaf to itself.
        if percent >= TELLING_PERCENT {
            self.late_updates = (LATE_PERCENT * self.last_updates / percent).max(self.next_updates);
        }
    }
}

/// How many updates fill the memory for nodes that wait, if these took this much of it.
fn updates_that_fit(updates: u64, percent: u64) -> u64 {
    (updates * 100).checked_div(percent).unwrap_or(UPDATES).clamp(LEAST_UPDATES, UPDATES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_comes_when_its_nodes_fill_their_memory() {
        let next = [(40_000, 0), (40_000, 50), (40_000, 400), (2_000, 20), (40_000, 9_000)];
        assert_eq!(
            next.map(|(updates, percent)| updates_that_fit(updates, percent)),
            [40_000, 40_000, 10_000, 10_000, 4_000]
        );
    }
}
