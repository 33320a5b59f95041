//! The *tick*: how long a server lets work gather before it does it.
//!
//! A pass of the server's loop, a sync, a signature and a block each cost much the same however little they hold. An idle
//! server pays that for every message, and makes none wait. As its loop fills, it does them less often. The wait grows as a
//! queue's would, and since longer ticks free the loop, it settles by itself.

use std::time::Duration;

use crate::{Instant, Part};

/// A loop that is busy for less of its time has no tick.
const IDLE_PERCENT: u32 = 5;

/// From this share on, ticks [grow](Growth).
const LIGHT_PERCENT: u32 = 10;

/// A save waits for four of the primaries' ticks, so they grow slowly. But one that is shorter than the light tick would
/// cost a waking of its own, and gather nothing.
const PRIMARYS_TICK: Growth = Growth { slope: Duration::from_millis(1), most: Duration::from_micros(2500) };
const LIGHT_TICK: Duration = Duration::from_micros(600);

const SECONDARYS_TICK: Growth = Growth { slope: Duration::from_millis(4), most: Duration::from_millis(4) };

/// A block costs every member far more than a pass does, so blocks are rarer, and go on getting rarer for longer.
const BLOCK_SPACING: Growth = Growth { slope: Duration::from_millis(4), most: Duration::from_millis(40) };

const MOST_PATIENCE: u32 = 4;

/// The load is measured over this long, and each measurement moves the average by a quarter.
const PERIOD: Duration = Duration::from_millis(25);

/// A loop is starved if it has waited for a core for this share of about the last [`STARVED_WITHIN`].
const STARVED_SHARE: f64 = 0.05;
const STARVED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tick {
    /// The share of its time for which the loop is busy.
    pub busy_percent: u32,
    /// Whether its host keeps it waiting for a core. Such waits count as busy too.
    pub is_starved: bool,
}

/// A time that grows as the wait in a queue does. It is about `slope` when the loop is half full.
struct Growth {
    slope: Duration,
    most: Duration,
}

impl Tick {
    /// The least time from the start of one pass to the start of the next, on a loop that runs this part.
    pub fn length(self, part: Part) -> Duration {
        if part != Part::Consensus {
            return self.grown(SECONDARYS_TICK);
        }
        let past_idle = self.busy_percent.clamp(IDLE_PERCENT, LIGHT_PERCENT) - IDLE_PERCENT;
        self.grown(PRIMARYS_TICK).max(LIGHT_TICK * past_idle / (LIGHT_PERCENT - IDLE_PERCENT))
    }

    /// The least time between two small blocks of one ring.
    pub fn block_spacing(self) -> Duration {
        self.grown(BLOCK_SPACING)
    }

    /// How many times as much work the loop does itself, before it hands any to another thread, as when it is idle. The
    /// other thread's result would wait for a core, and then for the next pass.
    pub fn patience(self) -> usize {
        (self.busy_percent / LIGHT_PERCENT).clamp(1, MOST_PATIENCE) as usize
    }

    fn grown(self, Growth { slope, most }: Growth) -> Duration {
        let free_percent = 100_u32.saturating_sub(self.busy_percent).max(1);
        (slope * self.busy_percent.saturating_sub(LIGHT_PERCENT) / free_percent).min(most)
    }
}

/// Sets the tick by how busy the loop has lately been.
#[derive(Default)]
pub struct TickMeter {
    began: Instant,
    busy: Duration,
    average: f64,
    waited: Duration,
    starved_share: f64,
}

impl TickMeter {
    pub fn tick(&self) -> Tick {
        Tick {
            busy_percent: ((self.average * 100.0) as u32).max(IDLE_PERCENT),
            is_starved: self.starved_share >= STARVED_SHARE,
        }
    }

    /// Notes that this much of the busy time was spent without a core.
    pub fn on_starved(&mut self, time: Duration) {
        self.waited += time;
    }

    /// Counts some work that has just ended. Returns the tick if it has changed.
    pub fn on_busy(&mut self, now: Instant, time: Duration) -> Option<Tick> {
        self.busy += time;
        let (before, passed) = (self.tick(), now.since(self.began));
        if passed >= PERIOD {
            let share = std::mem::take(&mut self.busy).div_duration_f64(passed).min(1.0);
            // A long rest counts in full. A long spell of work may have been a pause, and counts as one period.
            let periods = if share < self.average { passed.div_duration_f64(PERIOD) } else { 1.0 };
            self.average += (share - self.average) * (periods / 4.0).min(1.0);
            let waited = std::mem::take(&mut self.waited).div_duration_f64(passed);
            self.starved_share +=
                (waited - self.starved_share) * passed.div_duration_f64(STARVED_WITHIN).min(1.0);
            self.began = now;
        }
        Some(self.tick()).filter(|tick| *tick != before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a loop for 2 s. Messages come `apart`, and a pass takes 200 µs however many it handles.
    fn settle(meter: &mut TickMeter, now: &mut Instant, apart: Duration) -> Duration {
        let (pass, end) = (Duration::from_micros(200), *now + Duration::from_secs(2));
        while *now < end {
            *now = *now + apart.max(pass).max(meter.tick().length(Part::Consensus));
            meter.on_busy(*now, pass);
        }
        meter.tick().length(Part::Consensus)
    }

    #[test]
    fn the_tick_is_zero_when_idle_grows_until_the_loop_has_room_and_goes_when_the_load_does() {
        let (mut meter, mut now) = Default::default();
        assert_eq!(settle(&mut meter, &mut now, Duration::from_millis(5)), Duration::ZERO);
        let loaded = settle(&mut meter, &mut now, Duration::ZERO);
        assert!((600..1000).contains(&loaded.as_micros()), "{loaded:?}");
        assert_eq!(settle(&mut meter, &mut now, Duration::from_millis(100)), Duration::ZERO);
    }

    #[test]
    fn a_full_loop_is_starved_only_while_it_waits_for_cores() {
        let (mut meter, mut now) = (TickMeter::default(), Instant::default());
        for (waited_percent, is_starved) in [(2, false), (20, true), (0, false)] {
            for _ in 0..200 {
                now = now + PERIOD;
                meter.on_starved(PERIOD * waited_percent / 100);
                meter.on_busy(now, PERIOD);
            }
            assert!(meter.tick().busy_percent > 90 && meter.tick().is_starved == is_starved);
        }
    }

    #[test]
    fn a_pause_is_not_taken_for_a_full_loop() {
        let (mut meter, pause) = (TickMeter::default(), Duration::from_secs(10));
        meter.on_busy(Instant(pause), pause);
        assert!(meter.tick().length(Part::Consensus) < Duration::from_millis(1));
    }
}
