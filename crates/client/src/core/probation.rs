//! A ring whose leader sat on a save until the other members were told.
//!
//! Such a save costs the network twice over, so it must stay among the slowest 1%. So the ring's saves go to
//! every member, whoever leads it, since the next may be an accomplice.
//!
//! Letting that lapse would not do: a busy client has many saves open by the time it finds out that the leader
//! is at it again. So one save goes alone first, as a test. A leader that passes the test and then relapses
//! serves a hundred times as long as it takes to catch it.

use std::time::Duration;

use keel_machine::Instant;

use super::lateness::follow;

/// Before the first test, and between later ones, each of which may be sat on.
const SAVES_PER_TEST: [u32; 2] = [200, 1000];

const TERM: Duration = Duration::from_secs(5);
const TERM_AFTER_RELAPSE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Probation {
    term: Option<Term>,
    released: Option<Instant>,
}

struct Term {
    until: Instant,
    saves_left: u32,
    /// While it may all have been a coincidence: the excess of the save that was sat on.
    doubted: Option<Duration>,
    usual: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Free,
    ShownToAll,
    Test,
}

impl Probation {
    /// How the next save goes.
    pub fn next_save(&mut self, now: Instant) -> Standing {
        let Some(term) = &mut self.term else { return Standing::Free };
        term.saves_left = term.saves_left.saturating_sub(1);
        if term.saves_left > 0 || now < term.until {
            return Standing::ShownToAll;
        }
        (term.saves_left, term.doubted) = (SAVES_PER_TEST[1], None);
        Standing::Test
    }

    pub fn sat_on(&mut self, now: Instant, excess: Duration) {
        let relapse = self.released.is_some_and(|at| now.since(at) < TERM);
        self.term.get_or_insert(Term {
            until: now + if relapse { TERM_AFTER_RELAPSE } else { TERM },
            saves_left: SAVES_PER_TEST[0],
            doubted: (!relapse).then_some(excess),
            usual: Duration::ZERO,
        });
    }

    pub fn passed_the_test(&mut self, now: Instant) {
        (self.term, self.released) = (None, Some(now));
    }

    /// The first test comes early if telling the others turns out not to help, as with a slow signer, or if
    /// honest leaders are as late: `shared` is the delay that f+1 of them have shown.
    pub fn observe(&mut self, now: Instant, excess: Duration, shared: Duration) {
        let Some(term) = &mut self.term else { return };
        term.usual = follow(term.usual, excess);
        if term.doubted.is_some_and(|sat_on| term.usual > sat_on * 2 / 3 || shared > sat_on / 2) {
            (term.until, term.saves_left) = (now, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAT_ON: Duration = Duration::from_millis(600);

    fn at(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    /// How many saves with this excess it takes, if a thousand are enough.
    fn tested_after(probation: &mut Probation, now: Instant, excess_ms: u64, shared_ms: u64) -> Option<u32> {
        let [excess, shared] = [excess_ms, shared_ms].map(Duration::from_millis);
        (1..=1000).find(|_| {
            probation.observe(now, excess, shared);
            probation.next_save(now) == Standing::Test
        })
    }

    fn caught() -> Probation {
        let mut probation = Probation::default();
        probation.sat_on(at(0), SAT_ON);
        probation
    }

    #[test]
    fn only_a_test_ends_it() {
        let mut probation = caught();
        assert_eq!(tested_after(&mut probation, at(5), 10, 0), Some(SAVES_PER_TEST[0]));
        assert_eq!(probation.next_save(at(5)), Standing::ShownToAll);
        probation.passed_the_test(at(5));
        assert_eq!(probation.next_save(at(5)), Standing::Free);
    }

    #[test]
    fn a_delay_that_is_not_the_leaders_doing_brings_only_the_first_test_forward() {
        assert!(tested_after(&mut caught(), at(0), 600, 0).is_some_and(|saves| saves < 30));
        let mut probation = caught();
        assert_eq!(tested_after(&mut probation, at(0), 10, 400), Some(1));
        assert_eq!(tested_after(&mut probation, at(0), 10, 400), Some(SAVES_PER_TEST[1]));
    }

    #[test]
    fn a_relapse_costs_a_long_term() {
        let mut probation = caught();
        probation.passed_the_test(at(5));
        probation.sat_on(at(6), SAT_ON);
        assert_eq!(tested_after(&mut probation, at(60), 10, 400), None);
        assert_eq!(probation.next_save(at(66)), Standing::Test);
    }
}
