//! When the loop's next pass begins, and how much of it clients may have. It reads no clock.
//!
//! A longer [`Tick`] saves the work that each pass, sync and block costs. It saves none of the work that each client's
//! message costs. So on a primary that work does not lengthen the tick, or anyone could slow all saves by sending reads.
//!
//! A secondary whose cores are full rests for longer still. Others have emptied the processor's caches by each of its
//! passes, and no save waits for it.

use std::time::Duration;

use crate::{Instant, Part, Tick, TickMeter};

/// The bounds of the time for reading clients in one pass. Handling them gets twice that, and so does writing to them.
pub const MOST_FOR_CLIENTS: Duration = Duration::from_millis(1);
const LEAST_FOR_CLIENTS: Duration = Duration::from_micros(250);

/// A primary that is short of cores has long passes, and reads clients for this part of the time of its own work, up to a bound.
/// Every other budget of the pass [grows with that](stretch). With fixed budgets, fewer passes would take in fewer votes and
/// saves than arrive.
const PART_OF_A_LONG_PASS: u32 = 3;
const MOST_IN_A_LONG_PASS: Duration = Duration::from_millis(10);

/// For each such time that it usually waits for a core, a secondary's tick grows by the length of a pass. The bounds keep a
/// lone reader, whose passes are short, from waiting much.
const WAIT_A_STRETCH: Duration = Duration::from_micros(75);
const MOST_STRETCH: f64 = 10.0;
const LEAST_STRETCHED: Duration = Duration::from_millis(1);
const LONGEST_STRETCHED: Duration = Duration::from_millis(8);

/// Half of a shorter pass is not worth another write.
const LONG_PASS: Duration = Duration::from_micros(500);

/// What is usual is averaged over about this many passes.
const PASSES: u32 = 32;

/// By how much a pass that reads clients for this long exceeds each of its usual budgets.
pub fn stretch(for_clients: Duration) -> f64 {
    for_clients.div_duration_f64(MOST_FOR_CLIENTS).max(1.0)
}

pub struct Pace {
    /// The part that runs on the loop.
    part: Part,
    meter: TickMeter,
    usual_pass: Duration,
    usual_wait: Duration,
    stretched: Duration,
    owed_to_clients: Duration,
}

impl Pace {
    pub fn new(part: Part) -> Self {
        let (meter, usual_pass, usual_wait, stretched, owed_to_clients) = Default::default();
        Self { part, meter, usual_pass, usual_wait, stretched, owed_to_clients }
    }

    /// Notes how long a pass waited for a core after its tick, and how long it then took.
    pub fn time_pass(&mut self, waited: Duration, took: Duration, cores_are_full: impl FnOnce() -> bool) {
        for (usual, last) in [(&mut self.usual_wait, waited), (&mut self.usual_pass, took)] {
            *usual = (*usual * (PASSES - 1) + last.min(LONGEST_STRETCHED)) / PASSES;
        }
        let most = if self.part == Part::Consensus { 0.0 } else { MOST_STRETCH };
        let stretched = self.usual_pass.mul_f64(self.usual_wait.div_duration_f64(WAIT_A_STRETCH).min(most));
        let is_needed =
            stretched > self.meter.tick().length(self.part).max(LEAST_STRETCHED) && cores_are_full();
        self.stretched = stretched.min(LONGEST_STRETCHED) * u32::from(is_needed);
    }

    /// Notes how long a pass spent on neither taking messages in nor serving clients, with the wait for a core before it. So no
    /// flood can stretch its own budget.
    pub fn on_own_work(&mut self, time: Duration) {
        if self.part == Part::Consensus {
            let owed = (time / PART_OF_A_LONG_PASS).min(MOST_IN_A_LONG_PASS);
            self.owed_to_clients = owed.max(self.owed_to_clients * 3 / 4);
        }
    }

    /// Notes that the loop spent this much of its work's time without a core.
    pub fn on_starved(&mut self, time: Duration) {
        self.meter.on_starved(time);
    }

    /// Counts the loop's work since the last call, and the part of it that was for clients. Returns the tick if it has
    /// changed.
    pub fn on_pass(&mut self, now: Instant, busy: Duration, of_clients: Duration) -> Option<Tick> {
        self.meter
            .on_busy(now, if self.part == Part::Consensus { busy.saturating_sub(of_clients) } else { busy })
    }

    pub fn tick(&self) -> Duration {
        self.meter.tick().length(self.part).max(self.stretched)
    }

    /// Whether answers and proposals should be [sent in the middle of a pass](crate::Event::Hurry).
    pub fn should_hurry(&self) -> bool {
        self.part == Part::Consensus && self.usual_pass >= LONG_PASS
    }

    /// All clients' work in a pass then takes about one tick, which a vote may have to wait anyway.
    pub fn for_clients(&self) -> Duration {
        (self.tick() / 3).clamp(LEAST_FOR_CLIENTS, MOST_FOR_CLIENTS).max(self.owed_to_clients)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_secondary_that_has_much_to_do_and_waits_for_cores_rests_long() {
        let tick_us = |part, waited_us, took_us| {
            let (mut pace, [waited, took]) =
                (Pace::new(part), [waited_us, took_us].map(Duration::from_micros));
            (0..1000).for_each(|_| pace.time_pass(waited, took, || true));
            pace.tick().as_micros()
        };
        assert_eq!(tick_us(Part::Reads, 2000, 1000), 8000);
        assert_eq!([tick_us(Part::Reads, 0, 1000), tick_us(Part::Consensus, 2000, 1000)], [0, 0]);
        assert!(tick_us(Part::Reads, 2000, 50) <= 500);
    }

    #[test]
    fn a_secondary_that_waits_beside_idle_cores_does_not_rest_long() {
        let mut pace = Pace::new(Part::Reads);
        (0..1000).for_each(|_| pace.time_pass(Duration::from_millis(2), Duration::from_millis(1), || false));
        assert_eq!(pace.tick(), Duration::ZERO);
    }

    #[test]
    fn clients_keep_their_part_of_a_primarys_long_passes() {
        let mut pace = Pace::new(Part::Consensus);
        let mut after = |passes, ms| {
            (0..passes).for_each(|_| pace.on_own_work(Duration::from_millis(ms)));
            pace.for_clients().as_micros()
        };
        assert_eq!([after(1, 0), after(1, 24), after(1, 10_000), after(20, 0)], [250, 8000, 10_000, 250]);
    }

    #[test]
    fn clients_who_fill_a_primarys_loop_lengthen_neither_its_tick_nor_their_own_turn() {
        let pass = Duration::from_millis(1);
        let settle = |of_clients| {
            let mut pace = Pace::new(Part::Consensus);
            (1..2000).for_each(|count| _ = pace.on_pass(Instant(pass * count), pass, of_clients));
            (pace.tick().is_zero(), pace.for_clients())
        };
        assert_eq!(settle(pass), (true, LEAST_FOR_CLIENTS));
        assert!(matches!(settle(Duration::ZERO), (false, time) if time > LEAST_FOR_CLIENTS));
    }
}
