//! When a save is late, and which leaders are under suspicion for it.
//!
//! A leader could hurry just the requests that other members have seen, and so are timing. So while a
//! leader is suspect, its saves go to every member at once. That costs the ring several times the bytes,
//! which an overloaded cluster can least afford. At most f leaders lie, so a delay that f+1 of them share
//! is no lie: it is allowed for, and makes none of them suspect.
//!
//! A suspect that keeps every save just short of late would be cleared, and then sit on the next ones. So it
//! stays suspect for as long as its usual delay stands out.
//!
//! A client that seldom saves would find out about a slow leader afresh each time. So a save that follows a
//! quiet spell goes to every member too, which by its nature costs little.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::Instant;
use keel_proof::ServerId;

use super::lateness::{Slack, follow};

const MOST_ALLOWED: Duration = Duration::from_secs(2);

/// How long a suspect's habit is held against it when no save shows more of it.
const HABIT_MEMORY: Duration = Duration::from_secs(10);

const QUIET_SPELL: Duration = Duration::from_secs(1);

pub(crate) struct Suspicion {
    pub slack: Slack,
    /// The excess of saves over what the network costs.
    delays: Peaks,
    /// As much of it as came after the other members were told, and so was not of our own making.
    excuses: Peaks,
    /// The same, soon forgotten, so that one bad moment does not give a slow leader room for long.
    fresh_excuses: Peaks,
    habits: BTreeMap<ServerId, Habit>,
    last_tried: BTreeMap<ServerId, Instant>,
}

#[derive(Default)]
struct Habit {
    usual: Duration,
    /// When it last answered as a suspect, and its usual delay stood out.
    stood_out: Option<Instant>,
}

/// Each leader's worst figure in this period and the one before.
struct Peaks {
    period: Duration,
    leaders: BTreeMap<ServerId, Peak>,
}

#[derive(Clone, Copy, Default)]
struct Peak {
    period: u128,
    this: Duration,
    last: Duration,
}

impl Suspicion {
    pub fn new() -> Self {
        let peaks = |seconds| Peaks { period: Duration::from_secs(seconds), leaders: BTreeMap::new() };
        Self {
            slack: Slack::for_saves(),
            delays: peaks(5),
            excuses: peaks(5),
            fresh_excuses: peaks(1),
            habits: BTreeMap::new(),
            last_tried: BTreeMap::new(),
        }
    }

    /// How much longer than the network a save may take before it goes to every member.
    pub fn allowed(&self, now: Instant, faults: usize) -> Duration {
        self.slack.allowing(self.fresh_excuses.shared(now, faults)).min(MOST_ALLOWED)
    }

    pub fn suspects(&self, now: Instant, leader: ServerId, faults: usize) -> bool {
        let delay = self.delays.of(now, leader);
        let stood_out = self.habits.get(&leader).and_then(|habit| habit.stood_out);
        stood_out.is_some_and(|at| now.since(at) < HABIT_MEMORY) || self.is_inexcusable(now, delay, faults)
    }

    pub fn is_inexcusable(&self, now: Instant, delay: Duration, faults: usize) -> bool {
        delay >= self.slack.allowing(self.excuse(now, faults))
    }

    /// The delay that honest leaders have lately shown.
    pub fn excuse(&self, now: Instant, faults: usize) -> Duration {
        self.excuses.shared(now, faults)
    }

    /// Notes that a save goes to this leader. Returns whether it follows a quiet spell.
    pub fn tries(&mut self, now: Instant, leader: ServerId) -> bool {
        self.last_tried.insert(leader, now).is_none_or(|last| now.since(last) > QUIET_SPELL)
    }

    /// A save is still waiting.
    pub fn overdue(&mut self, now: Instant, leader: ServerId, excess: Duration) {
        self.delays.note(now, leader, excess);
    }

    pub fn answered(
        &mut self,
        now: Instant,
        leader: ServerId,
        faults: usize,
        excess: Duration,
        since_shown: Duration,
    ) {
        let suspect = self.suspects(now, leader, faults);
        if suspect {
            self.slack.observe_warily(excess)
        } else {
            self.slack.observe(excess)
        }
        let shared = suspect.then(|| shared(self.habits.values().map(|habit| habit.usual), faults));
        let habit = self.habits.entry(leader).or_default();
        habit.usual = follow(habit.usual, excess.min(MOST_ALLOWED));
        habit.stood_out = shared.filter(|shared| self.slack.stands_out(habit.usual, *shared)).map(|_| now);
        self.delays.note(now, leader, excess);
        self.excuses.note(now, leader, since_shown);
        self.fresh_excuses.note(now, leader, since_shown);
    }
}

/// The worst figure that f+1 leaders reached, and so an honest one did.
fn shared(figures: impl Iterator<Item = Duration>, faults: usize) -> Duration {
    let mut figures: Vec<_> = figures.collect();
    figures.sort_unstable();
    figures.into_iter().nth_back(faults).unwrap_or_default()
}

impl Peaks {
    fn note(&mut self, now: Instant, leader: ServerId, figure: Duration) {
        let period = self.period_at(now);
        let peak = self.leaders.entry(leader).or_default();
        *peak = peak.in_period(period);
        peak.this = peak.this.max(figure);
    }

    fn of(&self, now: Instant, leader: ServerId) -> Duration {
        self.leaders.get(&leader).map(|peak| peak.worst(self.period_at(now))).unwrap_or_default()
    }

    fn shared(&self, now: Instant, faults: usize) -> Duration {
        let period = self.period_at(now);
        shared(self.leaders.values().map(|peak| peak.worst(period)), faults)
    }

    fn period_at(&self, now: Instant) -> u128 {
        now.0.as_micros() / self.period.as_micros()
    }
}

impl Peak {
    fn in_period(self, period: u128) -> Self {
        match period.saturating_sub(self.period) {
            0 => self,
            1 => Self { period, this: Duration::ZERO, last: self.this },
            _ => Self { period, ..Self::default() },
        }
    }

    fn worst(self, period: u128) -> Duration {
        let Self { this, last, .. } = self.in_period(period);
        this.max(last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAULTS: usize = 2;
    const SLOW: Duration = Duration::from_millis(600);

    fn at(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    fn after(slow_leaders: u32, since_shown: Duration) -> Suspicion {
        let mut suspicion = Suspicion::new();
        (0..slow_leaders)
            .for_each(|leader| suspicion.answered(at(0), ServerId(leader), FAULTS, SLOW, since_shown));
        suspicion
    }

    #[test]
    fn f_slow_leaders_are_suspect_for_a_while_and_earn_no_room() {
        let suspicion = after(2, SLOW);
        assert!(suspicion.suspects(at(9), ServerId(0), FAULTS));
        assert!(!suspicion.suspects(at(0), ServerId(7), FAULTS));
        assert!(!suspicion.suspects(at(10), ServerId(0), FAULTS));
        assert_eq!(suspicion.allowed(at(0), FAULTS), suspicion.slack.allowed());
    }

    #[test]
    fn a_delay_that_more_leaders_share_is_excused_and_briefly_allowed_for() {
        let suspicion = after(3, SLOW);
        assert!((0..12).all(|second| !suspicion.suspects(at(second), ServerId(0), FAULTS)));
        assert!(suspicion.allowed(at(1), FAULTS) > SLOW);
        assert_eq!(suspicion.allowed(at(2), FAULTS), suspicion.slack.allowed());
    }

    #[test]
    fn a_delay_that_ends_once_the_others_are_told_is_never_excused() {
        let suspicion = after(8, Duration::ZERO);
        assert!(suspicion.suspects(at(0), ServerId(0), FAULTS));
        assert!(suspicion.allowed(at(0), FAULTS) < SLOW);
    }
}
