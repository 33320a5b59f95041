//! How long a leader may go on being late before we complain.
//!
//! A slow leader never moves the bound. Patience is spent while the leader is over it, and comes back far
//! more slowly, so nobody can be slow for long by drawing on it. There are three kinds.
//!
//! - For a hiccup: any server now and then stops for a moment. A leader that follows a negligent one may be
//!   its accomplice, and has none until it has proved itself.
//! - For a burst, which covers only requests beyond users' guaranteed shares. A burst meets a small window and
//!   cold connections, and a successor's would be colder still.
//! - A stretch, after more than f leaders have failed in a row, for then the fault is not theirs. It ends as
//!   soon as votes are seen to flow at their usual pace.

use std::time::Duration;

use keel_machine::Instant;
use keel_proof::Height;

const HICCUP: Duration = Duration::from_millis(160);
const BURST: Duration = Duration::from_millis(1000);

/// A step for every f+1 failed leaders, since only one of those is surely honest. It is capped low, because the next
/// f may be liars who each use all of it.
const STRETCHES: [Duration; 3] =
    [Duration::from_millis(400), Duration::from_millis(1200), Duration::from_millis(2800)];

/// Charged at the end of each spell of lateness. A hiccup is rare, and a leader that is always a little late is not.
const SPELL: Duration = Duration::from_millis(50);

/// A leader can be late for one part in this many of the time, which stays out of the slowest 1%.
const EARNED_ONE_IN: u32 = 200;

/// A leader has proved itself once any block that we timed for this long was certified in good time.
const PROOF: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Patience {
    /// On requests beyond the guaranteed shares, and on all else.
    spent: [Duration; 2],
    was_late: [bool; 2],
    as_of: Instant,
    failed_leaders: usize,
    stretch: Duration,
    wary: bool,
    /// One block at a time is timed, from our prepare vote, so the leader's own delays do not count.
    timed_block: Option<(Height, Instant)>,
    pace: Option<Pace>,
}

struct Pace {
    since: Instant,
    until: Instant,
    quickest: Duration,
}

impl Patience {
    /// Accounts for the time since the last call, in which the leader came to be this late with each kind.
    pub fn spend(&mut self, now: Instant, on_the_rest: Duration, on_the_guaranteed: Duration) {
        let passed = now.since(std::mem::replace(&mut self.as_of, now));
        for (guaranteed, lateness) in [(false, on_the_rest), (true, on_the_guaranteed)] {
            let (all, kind) = (self.all(guaranteed), usize::from(guaranteed));
            let was_late = std::mem::replace(&mut self.was_late[kind], !lateness.is_zero());
            let cost = if was_late && lateness.is_zero() { SPELL } else { passed.min(lateness) };
            self.spent[kind] = (self.spent[kind].saturating_sub(passed / EARNED_ONE_IN) + cost).min(all);
        }
    }

    pub fn left(&self, guaranteed: bool) -> Duration {
        self.all(guaranteed).saturating_sub(self.spent[usize::from(guaranteed)])
    }

    fn all(&self, guaranteed: bool) -> Duration {
        self.stretch
            + match guaranteed {
                false => BURST,
                true if self.wary => Duration::ZERO,
                true => HICCUP,
            }
    }

    /// It is added in full to what a view may take to begin.
    pub fn stretch(&self) -> Duration {
        self.stretch
    }

    /// A quorum is being heard while a leader is silent, so little of the stretch is needed.
    pub fn with_silence(&self) -> Duration {
        self.stretch.min(STRETCHES[0])
    }

    pub fn leader_failed(&mut self, faults: usize, negligent: bool) {
        self.failed_leaders = self.failed_leaders.saturating_add(1);
        let surely_honest = self.failed_leaders / (faults + 1);
        self.stretch = STRETCHES.into_iter().take(surely_honest).next_back().unwrap_or_default();
        self.wary = negligent && surely_honest == 0;
    }

    pub fn view_changed(&mut self, new_leader: bool) {
        (self.timed_block, self.pace) = (None, None);
        if new_leader {
            (self.spent, self.was_late) = Default::default();
        }
    }

    pub fn forget_failures(&mut self) {
        (self.failed_leaders, self.stretch, self.wary) = (0, Duration::ZERO, false);
    }

    pub fn prepared(&mut self, now: Instant, height: Height) {
        self.timed_block.get_or_insert((height, now));
    }

    pub fn certified(&mut self, now: Instant, height: Height) {
        if let Some((_, at)) = self.timed_block.take_if(|(timed, _)| *timed <= height) {
            let pace = self.pace.get_or_insert(Pace { since: at, until: now, quickest: Duration::MAX });
            (pace.until, pace.quickest) = (now, now.since(at).min(pace.quickest));
        }
    }

    /// The least that a block has lately taken, each time that enough have been timed.
    pub fn take_pace(&mut self) -> Option<Duration> {
        self.pace.take_if(|pace| pace.until.since(pace.since) >= PROOF).map(|pace| pace.quickest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Or f liars could earn each other the longest stretch, once one honest leader had failed.
    #[test]
    fn each_step_of_the_stretch_takes_an_honest_leaders_failure() {
        let mut patience = Patience::default();
        let mut fail = |_| {
            patience.leader_failed(2, true);
            patience.stretch().as_millis()
        };
        assert_eq!([(); 10].map(&mut fail), [0, 0, 400, 400, 400, 1200, 1200, 1200, 2800, 2800]);
    }
}
