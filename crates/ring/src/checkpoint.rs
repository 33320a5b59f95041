//! Checkpoints bound the log. Mark it, write again all that is not yet final, store the final states,
//! and once they are safe forget what came before the mark.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Action, Instant, Ticket, Write};
use keel_proof::RingId;

use crate::seat::Seat;
use crate::step::Step;

/// A restart replays about this much work. Shorter periods rewrite the same nodes more often.
const PERIOD: Duration = Duration::from_secs(10);

pub(crate) struct Checkpoints {
    last: Ticket,
    /// `None` while one is being stored.
    due: Option<Instant>,
}

impl Checkpoints {
    /// `phase` spreads the servers' checkpoints over the period, so that no quorum is busy at once.
    pub fn new(now: Instant, phase: u8) -> Self {
        Self { last: Ticket(0), due: Some(now + PERIOD * u32::from(phase) / 256) }
    }

    pub fn tick(&mut self, step: &mut Step, seats: &BTreeMap<RingId, Seat>) {
        if self.due.take_if(|due| *due <= step.instant()).is_none() {
            return;
        }
        step.out.push(Action::Write(Write::Mark));
        step.log_key();
        for seat in seats.values() {
            seat.restate(step);
        }
        self.last.0 += 1;
        step.out.push(Action::Checkpoint(self.last, seats.values().filter_map(Seat::snapshot).collect()));
    }

    pub fn stored(&mut self, step: &mut Step) {
        step.out.push(Action::Write(Write::Forget));
        self.due = Some(step.instant() + PERIOD);
    }
}
