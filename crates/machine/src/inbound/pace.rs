//! When the loop's next pass begins, and how much of it clients may have. It reads no clock.
//!
//! A longer [`Tick`] saves the work that each pass, sync and block costs. It saves none of the work that each client's
//! message costs. So on a primary that work does not lengthen the tick, or anyone could slow all saves by sending reads.

use std::time::Duration;

use crate::{Instant, Part, Tick, TickMeter};

/// The bounds of the time for reading clients in one pass. Handling them gets twice that, and so does writing to them.
pub const MOST_FOR_CLIENTS: Duration = Duration::from_millis(1);
const LEAST_FOR_CLIENTS: Duration = Duration::from_micros(250);

pub struct Pace {
    /// The part that runs on the loop.
    part: Part,
    meter: TickMeter,
}

impl Pace {
    pub fn new(part: Part) -> Self {
        Self { part, meter: TickMeter::default() }
    }

    /// Counts the loop's work since the last call, and the part of it that was for clients. Returns the tick if it has
    /// changed.
    pub fn on_pass(&mut self, now: Instant, busy: Duration, of_clients: Duration) -> Option<Tick> {
        self.meter
            .on_busy(now, if self.part == Part::Consensus { busy.saturating_sub(of_clients) } else { busy })
    }

    pub fn tick(&self) -> Duration {
        self.meter.tick().length()
    }

    /// All clients' work in a pass then takes about one tick, which a vote may have to wait anyway.
    pub fn for_clients(&self) -> Duration {
        (self.tick() / 3).clamp(LEAST_FOR_CLIENTS, MOST_FOR_CLIENTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
