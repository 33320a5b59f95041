//! A member's side of credit: how much weight of requests it holds for one ring.

use std::time::Duration;

use keel_wire::reply::Wait;

use super::{QUEUE_TIME, Spell};
use crate::Instant;

/// There is room for this weight however little was certified, which is 256 saves of 4 KiB.
const LEAST_WEIGHT: usize = 3 << 20;

#[derive(Default)]
pub struct Room {
    /// The weight a second that the ring certified, up to its last certificate. A stall does not lower it.
    rate: f64,
    certified: Instant,
    /// How long a block takes when nothing queues.
    round: Duration,
    leads: bool,
    /// How long the requests of the last block that had any of ours were held, and when that was.
    held_for: (Duration, Instant),
    full: Spell,
    now: Instant,
}

impl Room {
    /// Blocks of this weight are certified. `held_for` is the mean wait of those of their requests that we held.
    pub fn on_certified(&mut self, now: Instant, weight: usize, round: Duration, held_for: Option<Duration>) {
        let memory = 2 * QUEUE_TIME;
        let decay = (-now.since(self.certified).min(QUEUE_TIME).div_duration_f64(memory)).exp();
        self.rate = self.rate * decay + weight as f64 / memory.as_secs_f64();
        (self.certified, self.round) = (now, round);
        self.held_for = held_for.map_or(self.held_for, |time| (time, now));
    }

    /// A view has begun. The backlog of the last leader does not show that this one is overloaded.
    pub fn on_view(&mut self, leads: bool) {
        self.leads = leads;
        self.full.restart(self.now);
    }

    /// Notes the weight that is held, queued or in flight. Call it whenever that grows, and on each tick.
    pub fn observe(&mut self, now: Instant, held: usize) {
        let limit = self.limit(false);
        self.now = now;
        if held >= limit {
            self.full.extend(now, now + QUEUE_TIME);
        } else if held < limit / 4 {
            self.full = Spell::default();
        }
        self.full.end_if_over(now);
        // A ring that certifies nothing is stalled, and not overloaded.
        if now.since(self.certified) > QUEUE_TIME + self.held_for.0 {
            self.full.restart(self.now);
        }
    }

    /// The most weight to hold. The queue's last quarter is for requests that were refused before. A witness sees only some
    /// of the requests, so its queue is half as long.
    pub fn limit(&self, is_repeated: bool) -> usize {
        let quarters = 3 + u32::from(is_repeated);
        let queue = QUEUE_TIME * quarters / if self.leads { 4 } else { 8 };
        ((self.rate * (self.round + queue).as_secs_f64()) as usize).max(LEAST_WEIGHT * quarters as usize / 4)
    }

    /// Whether the limits apply. A burst may pass them for a second, since a ring that was idle has shown no rate yet.
    pub fn is_short(&self) -> bool {
        self.full.has_begun(self.now)
    }

    /// Whether requests are held for so long that their clients would ask again.
    pub fn is_slow(&self) -> bool {
        self.is_short() || self.usual_wait() > self.round + QUEUE_TIME / 4
    }

    fn usual_wait(&self) -> Duration {
        let (time, at) = self.held_for;
        if self.now.since(at) < QUEUE_TIME + time { time } else { Duration::ZERO }
    }

    /// What to tell the client of a request that is refused.
    pub fn refusal(&self) -> Wait {
        self.full.wait(self.now)
    }

    /// What to tell the client of a request that is kept. The server calls itself full only if there is a `crowd`, since others
    /// learn of that from refusals.
    pub fn estimate(&self, crowd: Wait) -> Wait {
        let in_the_ring = (2 * self.usual_wait()).max(QUEUE_TIME * u32::from(self.is_short()));
        Wait::new(in_the_ring.max(crowd.retry()), crowd.full_for())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);
    const A_SECOND: usize = 100 << 20;

    /// A leader that certifies `A_SECOND`, and is offered `offered` in each step. Returns what it holds, and what it refused.
    fn run(room: &mut Room, steps: u32, offered: impl Fn(u32) -> usize) -> (usize, usize) {
        let (mut held, mut refused) = (0, 0);
        room.on_view(true);
        for step in 0..steps {
            let is_refused = room.is_short() && held >= room.limit(true);
            *if is_refused { &mut refused } else { &mut held } += offered(step);
            room.observe(Instant(STEP * step), held);
            let certified = held.min(A_SECOND / 100);
            held -= certified;
            room.on_certified(Instant(STEP * step), certified, STEP, None);
        }
        (held, refused)
    }

    #[test]
    fn at_four_times_the_load_a_leader_holds_a_second_of_it() {
        let mut room = Room::default();
        let (held, _) = run(&mut room, 1000, |_| 4 * A_SECOND / 100);
        assert!((A_SECOND * 9 / 10..A_SECOND * 11 / 10).contains(&held), "{held}");
        assert!(room.refusal().full_for() > Duration::from_secs(8));
    }

    #[test]
    fn bursts_that_drain_are_never_refused() {
        let bursts = |step| if step % 150 == 0 { A_SECOND * 4 / 10 } else { A_SECOND / 10_000 };
        assert_eq!(run(&mut Room::default(), 1000, bursts).1, 0);
    }

    #[test]
    fn neither_a_stall_nor_the_last_leaders_backlog_counts_as_a_long_overload() {
        for is_stalled in [true, false] {
            let mut room = Room::default();
            let (held, _) = run(&mut room, 1000, |_| 4 * A_SECOND / 100);
            if is_stalled {
                room.observe(Instant(STEP * 1200), held)
            } else {
                room.on_view(false)
            }
            assert!(room.is_short() && room.refusal().full_for().is_zero());
        }
    }
}
