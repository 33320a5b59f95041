//! When a save is late, and which leaders are under suspicion for it.
//!
//! A leader could hurry just the requests that other members have seen, and so are timing. So while a
//! leader is suspect, its saves go to others at once. At most f leaders lie, so a delay that f+1 of them
//! share is no lie: it is allowed for, and makes none of them suspect.
//!
//! Showing a save to every member costs the ring thirteen messages for one, which a busy cluster can least
//! afford. A few a second keep every member's clock running, so there is a ration of those.
//!
//! A suspect that keeps every save just short of late would be cleared, and then sit on the next ones. So it
//! stays suspect for as long as its usual delay stands out.
//!
//! A client that seldom saves would find out about a slow leader afresh each time. So a save that follows a
//! quiet spell goes to every member too, which by its nature costs little. So does the ration, while
//! a leader looks slower than the rest, and until a leader that has replaced the home's has answered a few saves.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_machine::{Instant, Worst};
use keel_proof::ServerId;

use super::lateness::{Slack, follow};

const MOST_ALLOWED: Duration = Duration::from_secs(2);

/// How long a suspect's habit is held against it when no save shows more of it.
const HABIT_MEMORY: Duration = Duration::from_secs(10);

const QUIET_SPELL: Duration = Duration::from_secs(1);

/// The ration grows by one save in this time, up to this many.
const RATION: (Duration, u32) = (Duration::from_millis(250), 8);

/// A leader's habit is known once it has answered this many saves.
const KNOWN_AFTER: u8 = 8;

pub(crate) struct Suspicion {
    pub slack: Slack,
    /// The excess of saves over what the network costs.
    delays: Peaks<5000>,
    /// As much of it as came after the other members were told, and so was not of our own making.
    excuses: Peaks<5000>,
    /// The same, soon forgotten, so that one bad moment does not give a slow leader room for long.
    fresh_excuses: Peaks<1000>,
    habits: BTreeMap<ServerId, Habit>,
}

#[derive(Default)]
struct Habit {
    usual: Duration,
    answers: u8,
    /// When it last answered as a suspect, and its usual delay stood out.
    stood_out: Option<Instant>,
    last_tried: Option<Instant>,
    last_excess: Duration,
    /// When it last answered, if that save and the one before both stood out.
    looked_slow: Option<Instant>,
    /// When the ration will be whole again.
    ration_whole: Instant,
}

/// Each leader's worst figure.
#[derive(Default)]
struct Peaks<const PERIOD_MS: u128>(BTreeMap<ServerId, Worst<PERIOD_MS>>);

impl Suspicion {
    pub fn new() -> Self {
        Self {
            slack: Slack::for_saves(),
            delays: Peaks::default(),
            excuses: Peaks::default(),
            fresh_excuses: Peaks::default(),
            habits: BTreeMap::new(),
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
        let last = self.habits.entry(leader).or_default().last_tried.replace(now);
        last.is_none_or(|last| now.since(last) > QUIET_SPELL)
    }

    pub fn knows(&self, leader: ServerId) -> bool {
        self.habits.get(&leader).is_some_and(|habit| habit.answers >= KNOWN_AFTER)
    }

    pub fn looks_slow(&self, now: Instant, leader: ServerId) -> bool {
        self.habits
            .get(&leader)
            .and_then(|habit| habit.looked_slow)
            .is_some_and(|at| now.since(at) < HABIT_MEMORY)
    }

    /// Returns whether the ration allows one more save to be shown to every member.
    pub fn take_ration(&mut self, now: Instant, leader: ServerId) -> bool {
        let (whole, (spacing, most)) = (&mut self.habits.entry(leader).or_default().ration_whole, RATION);
        let allowed = whole.since(now) < spacing * most;
        if allowed {
            *whole = now.max(*whole) + spacing;
        }
        allowed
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
        let shared = shared(self.habits.values().map(|habit| habit.usual), faults);
        let habit = self.habits.entry(leader).or_default();
        habit.usual = follow(habit.usual, excess.min(MOST_ALLOWED));
        habit.stood_out = (suspect && self.slack.stands_out(habit.usual, shared)).then_some(now);
        habit.looked_slow = self.slack.is_well_above(excess.min(habit.last_excess), shared).then_some(now);
        (habit.last_excess, habit.answers) = (excess, habit.answers.saturating_add(1));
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

impl<const PERIOD_MS: u128> Peaks<PERIOD_MS> {
    fn note(&mut self, now: Instant, leader: ServerId, figure: Duration) {
        self.0.entry(leader).or_default().note(now, figure);
    }

    fn of(&self, now: Instant, leader: ServerId) -> Duration {
        self.0.get(&leader).map(|worst| worst.lately(now)).unwrap_or_default()
    }

    fn shared(&self, now: Instant, faults: usize) -> Duration {
        shared(self.0.values().map(|worst| worst.lately(now)), faults)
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
