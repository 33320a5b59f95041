//! Tells whether the cores that this thread may use are full, and for how long it has had none.
//!
//! A thread's own wait for a core does not tell that. In a virtual machine it waits as long while a third of the time is idle.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Cores that are idle for less of their time are full.
const LEAST_IDLE: f64 = 0.2;

/// Linux counts in hundredths of a second, so a shorter period would be coarse.
const PERIOD: Duration = Duration::from_millis(500);

/// Reading a thread's processor time takes a system call, so it is done once for this much work.
const WORK_A_READING: Duration = Duration::from_millis(20);

/// Compares the time that this thread's work takes with the processor time that it gets.
#[derive(Default)]
pub(crate) struct Starvation {
    worked: Duration,
    used: Duration,
}

impl Starvation {
    /// Returns how much of the work that it has not yet reported on was spent without a core.
    pub fn on_pass(&mut self, worked: Duration) -> Duration {
        self.worked += worked;
        if self.worked < WORK_A_READING {
            return Duration::ZERO;
        }
        let used = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        let last = std::mem::replace(self, Self { worked: Duration::ZERO, used });
        last.worked.saturating_sub(used.saturating_sub(last.used))
    }
}

#[derive(Default)]
pub(crate) struct Cores {
    last: Option<(Instant, Times)>,
    are_full: bool,
}

/// The time of some cores since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Times {
    idle: u64,
    all: u64,
}

impl Cores {
    /// False if the kernel does not say.
    pub fn are_full(&mut self, now: Instant) -> bool {
        if self.last.is_none_or(|(at, _)| at + PERIOD <= now) {
            let times = Times::of_our_cores().unwrap_or_default();
            self.are_full =
                self.last.replace((now, times)).is_some_and(|(_, last)| times.is_full_since(last));
        }
        self.are_full
    }
}

impl Times {
    #[cfg(target_os = "linux")]
    fn of_our_cores() -> Option<Self> {
        use rustix::thread::{CpuSet, sched_getaffinity};

        let (ours, stat) = (sched_getaffinity(None).ok()?, std::fs::read_to_string("/proc/stat").ok()?);
        Some(Self::parse(&stat, |core| core < CpuSet::MAX_CPU && ours.is_set(core)))
    }

    #[cfg(not(target_os = "linux"))]
    fn of_our_cores() -> Option<Self> {
        None
    }

    #[cfg(any(target_os = "linux", test))]
    fn parse(stat: &str, is_ours: impl Fn(usize) -> bool) -> Self {
        let mut sum = Self::default();
        let cores = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
        for (_, counts) in cores.filter(|(core, _)| core.parse().is_ok_and(&is_ours)) {
            // The fourth and fifth are idle, the latter while a disk is busy. Those after the eighth repeat earlier ones.
            for (index, count) in counts.split(' ').take(8).flat_map(str::parse::<u64>).enumerate() {
                sum.all += count;
                sum.idle += count * u64::from(matches!(index, 3 | 4));
            }
        }
        sum
    }

    fn is_full_since(self, last: Self) -> bool {
        (self.idle.saturating_sub(last.idle) as f64) < LEAST_IDLE * self.all.saturating_sub(last.all) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_cores_count_and_stolen_time_is_not_idle() {
        let stat = "cpu  70 0 10 55 45 0 0 20 9 0\ncpu0 60 0 10 5 5 0 0 20 9 0\ncpu1 10 0 0 50 40 0 0 0 0 0\nintr 1 2\n";
        let (first, both) = (Times::parse(stat, |core| core == 0), Times::parse(stat, |_| true));
        assert_eq!([first, both], [Times { idle: 10, all: 100 }, Times { idle: 100, all: 200 }]);
        assert!(first.is_full_since(Times::default()));
        assert!(!both.is_full_since(Times::default()));
        assert!(!Times::default().is_full_since(first));
    }
}
