//! Rule H5: a leap of the ring's time expires nothing, and can be taken back.

use std::time::Duration;

use keel_proof::call::{Action, Call};
use keel_proof::limits::*;
use keel_proof::*;

use crate::ring::*;

const SECOND: Duration = Duration::from_secs(1);
const DAY: u64 = 24 * 3600;
const YEAR: Duration = Duration::from_secs(365 * DAY);

impl Ring {
    /// Sets the clocks, and makes one empty block. Returns whether that block has their time.
    pub fn set_clocks(&mut self, time: Time) -> bool {
        self.time = time;
        self.commit(self.draft()).header.time == time
    }
}

#[test]
fn a_leap_adds_nothing_to_a_versions_age() {
    let mut ring = Ring::with_project();
    (0..2).for_each(|_| _ = ring.put("a", 1));
    ring.beat(29 * DAY);
    // A change of settings makes the ring look at every old version at once.
    let sweep = |ring: &mut Ring| {
        ring.run(OWNER, file(""), Op::Configure(vec![Setting::Quota(None)]));
        ring.beat(1);
        ring.numbers("a")
    };
    assert!(ring.set_clocks(ring.time + YEAR));
    ring.beat(DAY / 2);
    assert_eq!(sweep(&mut ring), [2, 1]);
    ring.beat(DAY / 2);
    assert_eq!(sweep(&mut ring), [2]);
}

#[test]
fn a_jump_that_is_too_short_for_a_leap_adds_nothing_to_a_versions_age() {
    let mut ring = Ring::with_project();
    ring.run(OWNER, file(""), Op::Configure(vec![Setting::KeepSeconds(Some(300))]));
    (0..2).for_each(|_| _ = ring.put("a", 1));
    (0..100).for_each(|_| assert!(ring.set_clocks(ring.time + 400 * SECOND)));
    (0..290).for_each(|_| ring.beat(1));
    assert_eq!(ring.numbers("a"), [2, 1]);
    (0..50).for_each(|_| ring.beat(1));
    assert_eq!(ring.numbers("a"), [2]);
}

/// The assumption on clocks: ages count the time for which a ring has run. It cannot tell this case from the last test's.
#[test]
fn a_version_expires_once_its_ring_has_run_for_its_limit_however_long_it_was_switched_off() {
    let mut ring = Ring::with_project();
    (0..2).for_each(|_| _ = ring.put("a", 1));
    assert!(ring.set_clocks(ring.time + YEAR));
    ring.beat(30 * DAY - 1);
    assert_eq!(ring.numbers("a"), [2, 1]);
    ring.beat(30 * DAY / 8);
    assert_eq!(ring.numbers("a"), [2], "a version is served past its limit");
}

#[test]
fn h7_a_fall_of_the_rings_time_ends_its_epoch() {
    for (ruleset, epochs) in [(Ruleset::V0, 0), (Ruleset::V1, 1)] {
        let mut ring = Ring::with_project_under(ruleset);
        let right = ring.time;
        assert!(ring.set_clocks(right + YEAR) && ring.epoch_changes.is_empty());
        assert!(ring.set_clocks(right + SECOND));
        assert_eq!(ring.put("a", 1), saved(1));
        assert_eq!(ring.tip.header.epoch, Epoch(epochs));
    }
}

/// The members take only requests that agree with their clocks, so an owner's signature says nothing of the true time.
#[test]
fn an_owner_who_sets_the_limit_again_under_wrong_clocks_erases_nothing() {
    let mut ring = Ring::with_project();
    (0..2).for_each(|_| _ = ring.put("a", 1));
    let limit = || Op::Configure(vec![Setting::KeepSeconds(Some(30 * DAY))]);
    let (right, by_a_right_clock) = (ring.time, ring.entry(OWNER, file(""), limit()));
    assert!(ring.set_clocks(right + YEAR));
    assert!(ring.draft().push(by_a_right_clock).is_err());
    assert_eq!(ring.run(OWNER, file(""), limit()), DONE);
    ring.beat(5);
    assert!(ring.set_clocks(right + SECOND * 5));
    assert_eq!(ring.numbers("a"), [2, 1], "a version that is seconds old was erased");
}

#[test]
fn a_version_that_was_replaced_under_wrong_clocks_expires_after_its_true_age() {
    let mut ring = Ring::with_project();
    let right = ring.time;
    assert!(ring.set_clocks(right + YEAR));
    (0..2).for_each(|_| _ = ring.put("a", 1));
    assert!(ring.set_clocks(right + SECOND));
    ring.beat(30 * DAY - 1);
    assert_eq!(ring.numbers("a"), [2, 1]);
    ring.beat(1);
    assert_eq!(ring.numbers("a"), [2]);
}

#[test]
fn a_leap_is_taken_back_at_once_and_no_request_or_call_applies_twice() {
    let mut ring = Ring::with_project();
    let action = Action::BeginUpload { metadata: Metadata::new() };
    let call = Op::Call(Box::new(Call { token: Some(Hash::default()), alias: None, action }));
    let (entry, right) = (ring.entry(OWNER, file("a"), call.clone()), ring.time);
    let Outcome::Applied(effect) = ring.submit(entry.clone()) else { panic!() };

    assert!(ring.set_clocks(right + YEAR));
    ring.beat(5);
    assert!(ring.set_clocks(right + SECOND * 5));
    assert_eq!(ring.rejection(entry), Invalid::Malformed("a request has an outcome already"));
    assert_eq!(ring.run(OWNER, file("a"), call), Outcome::Repeated(effect));
}

#[test]
fn a_ring_never_comes_to_a_time_whose_outcomes_it_has_forgotten() {
    let mut ring = Ring::with_project();
    let (right, mut forgotten) = (ring.time, Vec::new());
    for _ in 0..2 {
        let entry = ring.entry(OWNER, file("a"), save(Condition::Always, b"a"));
        forgotten.push(entry.signed.request.request_key());
        ring.submit(entry);
        assert!(ring.set_clocks(ring.time + YEAR));
    }
    (0..8).for_each(|_| ring.beat(60));
    assert!(ring.set_clocks(right + LEAP));
    for request in forgotten {
        assert_eq!(ring.tip.state.outcome(&request), Ok(None));
        // The ring could apply the request again at the first two, and would prove that it never had at the third.
        for time in [request.expires - REQUEST_LIFETIME, request.expires, request.expires + SECOND * 299] {
            assert!(!ring.set_clocks(time));
        }
    }
    assert!(ring.set_clocks(right + YEAR + LEAP));
}

/// The assumption on clocks. The wrong clocks lasted for 5 s.
#[test]
fn a_ring_pauses_at_a_time_that_it_took_back_for_as_long_as_that_lasted_and_14_minutes() {
    let mut ring = Ring::with_project();
    let right = ring.time;
    assert!(ring.set_clocks(right + YEAR));
    ring.beat(5);
    assert!(ring.set_clocks(right + SECOND * 5));
    assert!(ring.set_clocks(right + (YEAR - SECOND * 3600)));
    let paused = (0..7200).filter(|_| !ring.set_clocks(ring.time + SECOND)).count();
    assert_eq!((paused, ring.tip.header.time), (5 + 14 * 60, ring.time));
    assert_eq!(ring.put("a", 1), saved(1));
}

#[test]
fn a_members_wait_for_a_new_key_does_not_last_until_a_time_that_was_taken_back() {
    let mut ring = Ring::with_project();
    let right = ring.time;
    assert!(ring.set_clocks(right + YEAR));
    assert_eq!(ring.rekey(50), DONE);
    assert!(ring.set_clocks(right));
    ring.beat(10);
    assert_eq!(ring.rekey(51), DONE);
}
