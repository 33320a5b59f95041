//! A ring whose leader sat on a save until the other members were told.
//!
//! Such a save costs the network twice over, so it must stay among the slowest 1%. So the ring's saves go to
//! a witness too, whoever leads it, since the next may be an accomplice. If one is sat on even so, they go to all.
//!
//! Letting that lapse would not do: a busy client has many saves open by the time it finds out that the leader
//! is at it again. So one save goes alone first, as a test. A leader can pass the test and then relapse,
//! so releases are a hundred times as far apart as it takes to catch it, and further if it relapses at once.

use std::time::Duration;

use keel_machine::Instant;

use super::lateness::follow;

/// Before the first test, and between later ones, each of which may be sat on.
const SAVES_PER_TEST: [u32; 2] = [200, 1000];

const TERM: Duration = Duration::from_secs(5);
const TERM_AFTER_RELAPSE: Duration = Duration::from_secs(60);
const BETWEEN_RELEASES: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Probation {
    term: Option<Term>,
    released: Option<Instant>,
}

struct Term {
    until: Instant,
    saves_left: u32,
    scrutiny: Scrutiny,
    /// While it may all have been a coincidence: the excess of the save that was sat on.
    doubted: Option<Duration>,
    usual: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scrutiny {
    Free,
    Witnessed,
    ShownToAll,
    Test,
}

impl Probation {
    /// How the next save goes.
    pub fn next_save(&mut self, now: Instant) -> Scrutiny {
        let Some(term) = &mut self.term else { return Scrutiny::Free };
        term.saves_left = term.saves_left.saturating_sub(1);
        if term.saves_left > 0 || now < term.until {
            return term.scrutiny;
        }
        (term.saves_left, term.doubted) = (SAVES_PER_TEST[1], None);
        Scrutiny::Test
    }

    pub fn sat_on(&mut self, now: Instant, excess: Duration, witnessed: bool) {
        let relapse = self.released.is_some_and(|at| now.since(at) < TERM);
        let until = now + if relapse { TERM_AFTER_RELAPSE } else { TERM };
        let term = self.term.get_or_insert(Term {
            scrutiny: Scrutiny::Witnessed,
            until: self.released.map_or(until, |at| until.max(at + BETWEEN_RELEASES)),
            saves_left: SAVES_PER_TEST[0],
            doubted: (!relapse).then_some(excess),
            usual: Duration::ZERO,
        });
        if witnessed {
            term.scrutiny = Scrutiny::ShownToAll;
        }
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
            probation.next_save(now) == Scrutiny::Test
        })
    }

    fn caught() -> Probation {
        let mut probation = Probation::default();
        probation.sat_on(at(0), SAT_ON, false);
        probation
    }

    #[test]
    fn only_a_test_ends_it() {
        let mut probation = caught();
        assert_eq!(tested_after(&mut probation, at(5), 10, 0), Some(SAVES_PER_TEST[0]));
        assert_eq!(probation.next_save(at(5)), Scrutiny::Witnessed);
        probation.passed_the_test(at(5));
        assert_eq!(probation.next_save(at(5)), Scrutiny::Free);
    }

    #[test]
    fn a_delay_that_is_not_the_leaders_doing_brings_only_the_first_test_forward() {
        assert!(tested_after(&mut caught(), at(0), 600, 0).is_some_and(|saves| saves < 30));
        let mut probation = caught();
        assert_eq!(tested_after(&mut probation, at(0), 10, 400), Some(1));
        assert_eq!(tested_after(&mut probation, at(0), 10, 400), Some(SAVES_PER_TEST[1]));
    }

    #[test]
    fn a_witness_that_does_not_help_gives_way_to_all() {
        let mut probation = caught();
        probation.sat_on(at(1), SAT_ON, true);
        assert_eq!(probation.next_save(at(1)), Scrutiny::ShownToAll);
    }

    #[test]
    fn a_relapse_costs_a_long_term() {
        let mut probation = caught();
        probation.passed_the_test(at(5));
        probation.sat_on(at(6), SAT_ON, false);
        assert_eq!(tested_after(&mut probation, at(60), 10, 400), None);
        assert_eq!(probation.next_save(at(66)), Scrutiny::Test);
    }

    /// A hundred saves a second, of which those of 300 ms are open by the time that the leader is caught.
    #[test]
    fn however_long_it_lies_low_a_leader_sits_on_at_most_one_save_in_a_hundred() {
        const SAVES: u64 = 300_000;
        for lies_low_s in [0, 4, 5, 6, 10, 20, 29, 31] {
            let (mut probation, mut free_saves, mut sat_on) = (caught(), 0, 0);
            for now in (0..SAVES).map(|save| Instant(Duration::from_millis(10 * save))) {
                match probation.next_save(now) {
                    Scrutiny::Test => probation.passed_the_test(now),
                    Scrutiny::Free => free_saves += 1,
                    _ => {}
                }
                if free_saves == 100 * lies_low_s + 30 {
                    probation.sat_on(now, SAT_ON, false);
                    (free_saves, sat_on) = (0, sat_on + 30);
                }
            }
            assert!(sat_on <= SAVES / 100, "{sat_on} after lying low for {lies_low_s} s");
        }
    }
}
