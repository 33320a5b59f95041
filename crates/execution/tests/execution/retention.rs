//! Expiry, erasure and quotas.

use std::time::Duration;

use keel_proof::*;

use crate::ring::*;

const DAY: u64 = 24 * 3600;
const FOR_EVER: Settings = Settings {
    split_by_name: false,
    keep_seconds: None,
    keep_versions: None,
    quota: None,
    reserved: 0,
    versioning: Versioning::Never,
};
const OVER_QUOTA: Outcome = Outcome::Refused(Refusal::Quota);

impl Ring {
    fn configured(settings: Settings) -> Self {
        let mut ring = Self::with_project();
        ring.configure(settings);
        ring
    }

    fn configure(&mut self, settings: Settings) {
        let changes = vec![
            Setting::KeepSeconds(settings.keep_seconds),
            Setting::KeepVersions(settings.keep_versions),
            Setting::Quota(settings.quota),
        ];
        assert_eq!(self.run(OWNER, file(""), Op::Configure(changes)), DONE);
    }

    pub fn put(&mut self, path: &str, size: usize) -> Outcome {
        self.run(OWNER, file(path), save(Condition::Always, &vec![7; size]))
    }

    fn delete(&mut self, path: &str) -> Outcome {
        self.run(OWNER, file(path), Op::Delete { condition: Condition::Always })
    }

    /// One empty block, this many seconds after the last block.
    pub fn beat(&mut self, seconds: u64) {
        self.wait(Duration::from_secs(seconds));
        self.commit(self.draft());
    }

    pub fn look_up(&self, query: Query) -> Found {
        self.tip.state.prove(&self.tip.header.range, &query).unwrap().0
    }

    pub fn numbers(&self, path: &str) -> Vec<u64> {
        let history = self.look_up(Query::History { key: file(path), before: None, limit: 1000 });
        let Found::History(versions, _) = history else { panic!("{history:?}") };
        versions.iter().map(|version| version.number.0).collect()
    }

    pub fn ledger(&self) -> Ledger {
        let Found::Ledger(ledger) = self.look_up(Query::Ledger(file(""))) else { panic!() };
        ledger
    }
}

#[test]
fn a_version_is_kept_for_thirty_days_after_it_was_replaced_and_the_latest_for_ever() {
    let mut ring = Ring::with_project();
    ring.put("a", 1);
    ring.beat(100 * DAY);
    ring.put("a", 2);
    ring.beat(10 * DAY);
    ring.put("a", 3);
    ring.beat(20 * DAY - 1);
    assert_eq!(ring.numbers("a"), [3, 2, 1]);
    ring.beat(1);
    assert_eq!(ring.numbers("a"), [3, 2]);
    (0..9).for_each(|_| ring.beat(DAY));
    assert_eq!(ring.numbers("a"), [3, 2]);
    (0..9).for_each(|_| ring.beat(100 * DAY));
    assert_eq!(ring.numbers("a"), [3]);
    let records = records::RecordBytes(2 * 129);
    assert_eq!(ring.ledger(), Ledger { files: 1, live_bytes: 3, records, ..Ledger::default() });
    assert_eq!(ring.tip.state.released_bytes(), Ok(3));
}

#[test]
fn an_expired_version_is_told_apart_from_one_that_never_existed() {
    let mut ring = Ring::configured(Settings { keep_seconds: Some(5), ..FOR_EVER });
    ring.put("a", 1);
    ring.delete("a");
    (0..8).for_each(|_| ring.beat(1));
    let version = |path, number| ring.look_up(Query::Version(file(path), VersionNumber(number)));
    assert_eq!(version("a", 1), Found::Gone(VersionNumber(1)));
    assert_eq!([version("a", 0), version("a", 3), version("b", 1)], [const { Found::Version(None) }; 3]);
    assert_eq!(ring.put("a", 1), saved(3));
}

#[test]
fn a_limit_by_count_applies_to_each_save_and_to_what_was_there() {
    let mut ring = Ring::configured(FOR_EVER);
    (0..6).for_each(|_| _ = ring.put("a", 10));
    ring.configure(Settings { keep_versions: Some(2), ..FOR_EVER });
    ring.beat(1);
    assert_eq!(ring.numbers("a"), [6, 5, 4]);
    ring.put("a", 10);
    assert_eq!(ring.numbers("a"), [7, 6, 5]);
    ring.configure(Settings { keep_versions: Some(0), ..FOR_EVER });
    ring.put("a", 10);
    ring.beat(1);
    assert_eq!((ring.numbers("a"), ring.ledger().bytes(), ring.ledger().next_sweep), (vec![8], 10, None));
}

#[test]
fn a_batch_expires_a_bounded_number_of_versions_and_the_next_goes_on() {
    let mut ring = Ring::configured(Settings { keep_seconds: Some(60), ..FOR_EVER });
    for _ in 0..3 {
        let mut draft = ring.draft();
        for number in 0..500 {
            draft
                .push(ring.entry(OWNER, file(&format!("{}", number % 7)), save(Condition::Always, b"x")))
                .unwrap();
        }
        ring.commit(draft);
    }
    ring.wait(Duration::from_secs(60));
    ring.stand_in_for_a_recent_block();
    ring.beat(0);
    assert_eq!(ring.ledger().old_versions, 1493 - 512);
    (0..2).for_each(|_| ring.beat(1));
    assert_eq!(ring.ledger().old_versions, 0);
    assert_eq!(
        ring.tip.state.contents(&ring.tip.header.range, &Default::default(), 9999).unwrap().0.len(),
        7
    );
}

#[test]
fn only_an_owner_erases_or_configures_and_nobody_erases_the_latest() {
    let mut ring = Ring::with_project();
    ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(Right::Write))] });
    (0..3).for_each(|_| _ = ring.put("a", 1));
    let erase = |number| Op::Erase(VersionNumber(number));
    for op in [erase(2), Op::Configure(Vec::new()), Op::Freeze(removal::History::Erase)] {
        assert_eq!(ring.run(GUEST, file("a"), op), DENIED);
    }
    assert_eq!(ring.run(OWNER, file("a"), erase(3)), Outcome::Refused(Refusal::Latest));
    assert_eq!(ring.run(OWNER, file("a"), erase(2)), DONE);
    assert_eq!(ring.run(OWNER, file("a"), erase(2)), Outcome::Absent(VersionNumber(0)));
    assert_eq!((ring.numbers("a"), ring.ledger().bytes()), (vec![3, 1], 2));
}

#[test]
fn a_quota_counts_old_versions_and_never_stands_in_the_way_of_making_room() {
    let mut ring = Ring::configured(Settings { quota: Some(100), ..FOR_EVER });
    assert_eq!([ring.put("a", 60), ring.put("a", 41), ring.put("a", 40)], [saved(1), OVER_QUOTA, saved(2)]);
    ring.configure(Settings { quota: Some(50), ..FOR_EVER });
    assert_eq!([ring.put("b", 1), ring.delete("a")], [OVER_QUOTA, saved(3)]);
    ring.run(OWNER, file("a"), Op::Erase(VersionNumber(1)));
    assert_eq!([ring.put("b", 11), ring.put("b", 10)], [OVER_QUOTA, saved(1)]);
}

#[test]
fn a_quota_limits_the_room_that_empty_files_take() {
    let mut ring = Ring::configured(Settings { quota: Some(100), ..FOR_EVER });
    let is_refused = (0..1100).any(|number| ring.put(&format!("{number:01000}"), 0) == OVER_QUOTA);
    assert!(is_refused, "a megabyte of names fits in a quota of 100 bytes");
}

#[test]
fn an_erased_version_counts_towards_no_limit() {
    let mut ring = Ring::configured(Settings { keep_versions: Some(3), ..FOR_EVER });
    (0..4).for_each(|_| _ = ring.put("a", 1));
    for number in [2, 3] {
        assert_eq!(ring.run(OWNER, file("a"), Op::Erase(VersionNumber(number))), DONE);
    }
    (0..2).for_each(|_| _ = ring.put("a", 1));
    assert_eq!(ring.numbers("a"), [6, 5, 4, 1]);
    ring.put("a", 1);
    assert_eq!(ring.numbers("a"), [7, 6, 5, 4]);
}

#[test]
fn a_new_limit_keeps_the_newest_of_the_versions_that_are_left() {
    let mut ring = Ring::configured(FOR_EVER);
    (0..7).for_each(|_| _ = ring.put("a", 1));
    for number in [4, 5] {
        assert_eq!(ring.run(OWNER, file("a"), Op::Erase(VersionNumber(number))), DONE);
    }
    ring.configure(Settings { keep_versions: Some(3), ..FOR_EVER });
    ring.beat(1);
    assert_eq!(ring.numbers("a"), [7, 6, 3, 2]);
}

#[test]
fn a_new_limit_is_reached_in_bounded_steps_however_long_the_history() {
    let mut ring = Ring::configured(FOR_EVER);
    for path in ["a", "a", "a", "b"] {
        let mut draft = ring.draft();
        for _ in 0..500 {
            draft.push(ring.entry(OWNER, file(path), save(Condition::Always, b"x"))).unwrap();
        }
        ring.commit(draft);
    }
    ring.configure(Settings { keep_versions: Some(2), ..FOR_EVER });
    for _ in 0..5 {
        let before = ring.ledger().old_versions;
        ring.beat(1);
        assert!(before - ring.ledger().old_versions <= 512);
    }
    assert_eq!((ring.numbers("a"), ring.numbers("b")), (vec![1500, 1499, 1498], vec![500, 499, 498]));
    assert_eq!(ring.ledger().next_sweep, None);
}
