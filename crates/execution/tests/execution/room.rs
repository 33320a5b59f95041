//! Writers move room under a quota between a project's rings.

use keel_execution::Executed;
use keel_proof::catalog::{Fact, Record, announcement_key};
use keel_proof::propagation::QuotaShares;
use keel_proof::room::{GiveRoom, HOLD, HoldRoom, Limit, TakeRoom};
use keel_proof::*;

use crate::ring::*;

/// A project with a quota of 100 bytes, which has split at `m`.
struct Halves {
    catalog: Ring,
    lower: Ring,
    upper: Ring,
}

impl Halves {
    /// The lower half holds this many bytes. Neither half has shed anything.
    fn holding(bytes: usize) -> Self {
        let (mut catalog, mut lower) = (Ring::catalog(), Ring::with_project());
        assert_eq!(lower.run(OWNER, file(""), Op::Configure(vec![Setting::Quota(Some(100))])), DONE);
        assert_eq!(lower.run(OWNER, file("a"), save(Condition::Always, &vec![0; bytes])), saved(1));
        assert_eq!(lower.split(Some("m")), DONE);
        let upper = lower.child_ring();
        let announce = Op::Announce { ring: RingId(1), epoch_changes: lower.epoch_changes.clone() };
        assert_eq!(catalog.run(GUEST, Key::new(ProjectId::CATALOG, ""), announce), DONE);
        Self { catalog, lower, upper }
    }

    fn announcement(&self, ring: &Ring) -> Fact {
        let version = self.catalog.tip.state.latest(&announcement_key(ring.rules.committee.ring));
        self.catalog.fact(&Record::from_metadata(&version.unwrap().unwrap().metadata).unwrap())
    }

    fn give(&self, keep: u64, to: &Ring) -> Op {
        Op::GiveRoom(GiveRoom { limit: Limit::Quota, keep, to: self.announcement(to) }.into())
    }

    /// Has the lower half give room, and returns the request by which the upper takes it.
    fn give_upwards(&mut self, keep: u64) -> TakeRoom {
        assert_eq!(self.lower.run(OWNER, file(""), self.give(keep, &self.upper)), DONE);
        let transfers = self.lower.evidence(&Query::Transfers(file(""), Limit::Quota));
        TakeRoom { limit: Limit::Quota, from: self.announcement(&self.lower), transfers }
    }

    fn take(&mut self, take: &TakeRoom) -> Outcome {
        self.upper.run(OWNER, file("m"), Op::TakeRoom(take.clone().into()))
    }

    /// Recovers the lower half from this earlier state.
    fn recover_lower(&mut self, kept: Executed) {
        let next = self.lower.rules.committee.successor(View(0));
        self.lower.rules.committee = next.recovering_from(kept.header.hash()).into();
        self.lower.tip = kept;
        self.lower.idle(3);
    }

    fn divide(&mut self, lower: u64, upper: u64) {
        let shares = QuotaShares { quota: 100, shares: vec![("".into(), lower), ("m".into(), upper)] };
        let op = Op::ConfigureRings(Vec::new(), shares).guarded(guard::Moment::of(&self.lower.tip.header));
        assert_eq!(self.lower.run(OWNER, file(""), op), DONE);
        self.upper.follow_log_of(&self.lower);
    }

    /// Asks the lower half to hold room for a save of this size, and returns the outcome and that save.
    fn hold(&mut self, author: u32, bytes: usize) -> (Outcome, Entry) {
        let entry = self.lower.entry(OWNER, file("held"), save(Condition::Always, &vec![0; bytes]));
        let hold = HoldRoom { request: entry.signed.request.request_key(), bytes: bytes as u64 };
        (self.lower.run(author, file("held"), Op::HoldRoom(hold)), entry)
    }

    fn shares(&self) -> [u64; 2] {
        [&self.lower, &self.upper].map(share_of)
    }
}

fn share_of(ring: &Ring) -> u64 {
    ring.tip.state.change().ledger(project().id).unwrap().allowance().unwrap()
}

#[test]
fn room_that_one_ring_has_given_up_is_taken_once_however_late() {
    let mut halves = Halves::holding(0);
    let [first, _, last] = [30, 30, 10].map(|keep| halves.give_upwards(keep));
    assert_eq!(halves.shares(), [10, 50]);
    for (take, share) in [(&first, 70), (&first, 70), (&last, 90), (&first, 90), (&last, 90)] {
        assert_eq!((halves.take(take), halves.shares()), (DONE, [10, share]));
    }
}

// Known issue K60b.
#[test]
#[should_panic(expected = "the room is in both rings")]
fn a_recovery_that_drops_a_gift_of_room_leaves_that_room_in_one_ring() {
    let mut halves = Halves::holding(0);
    let kept = halves.lower.tip.clone();
    let take = halves.give_upwards(0);
    assert_eq!(halves.take(&take), DONE);
    halves.recover_lower(kept);
    assert_eq!(halves.shares().iter().sum::<u64>(), 100, "the room is in both rings");
}

#[test]
fn only_a_projects_members_read_its_totals_and_only_its_writers_show_them_even_after_a_recovery() {
    let mut halves = Halves::holding(0);
    let query = Query::Transfers(file("m"), Limit::Quota);
    // The proof of the totals shows their neighbours in the map, which name the project's members.
    let guarded = query.guarded_project(&public(ADMINISTRATORS[0]), &halves.upper.rules.directory);

    let kept = halves.lower.tip.clone();
    let take = halves.give_upwards(0);
    assert_eq!(halves.take(&take), DONE);
    halves.recover_lower(kept);
    let (from, transfers) = (halves.announcement(&halves.upper), halves.upper.evidence(&query));
    let shown = halves.lower.run(GUEST, file(""), Op::TakeRoom(TakeRoom { from, transfers, ..take }.into()));
    assert_eq!((guarded, shown), (Some(project().id), DENIED));
}

#[test]
fn a_ring_gives_only_free_room_and_only_to_another_ring_and_for_a_writer() {
    let mut halves = Halves::holding(20);
    let [to_itself, upwards] = [&halves.lower, &halves.upper].map(|to| halves.give(0, to));
    assert_eq!(halves.lower.run(OWNER, file(""), to_itself), INVALID);
    assert_eq!(halves.lower.run(GUEST, file(""), upwards), DENIED);
    halves.give_upwards(0);
    assert_eq!(share_of(&halves.lower), 20);
}

#[test]
fn room_that_was_given_before_a_new_division_or_without_a_quorum_is_not_taken() {
    let mut halves = Halves::holding(0);
    let kept_back = halves.give_upwards(0);
    let mut forged = kept_back.clone();
    let mut certificate = QuorumCert::clone(&forged.transfers.0.0);
    certificate.votes.pop();
    forged.transfers.0 = Certificate(certificate.into());
    assert_eq!(halves.take(&forged), INVALID);
    halves.divide(50, 50);
    assert_eq!((halves.take(&kept_back), halves.shares()), (OUTDATED, [50, 50]));
    let take = halves.give_upwards(0);
    assert_eq!((halves.take(&take), halves.shares()), (DONE, [0, 100]));
}

#[test]
fn only_one_half_of_a_ring_that_has_split_takes_what_the_ring_was_given() {
    let mut halves = Halves::holding(0);
    let take = halves.give_upwards(0);
    assert_eq!(halves.upper.split(Some("t")), DONE);
    let mut last = halves.upper.child_ring();
    assert_eq!([halves.take(&take), last.run(OWNER, file("t"), Op::TakeRoom(take.into()))], [DONE; 2]);
    assert_eq!((halves.shares(), share_of(&last)), ([0, 75], 25));
}

#[test]
fn a_quota_that_is_divided_while_both_halves_count_a_file_loses_no_room() {
    let mut halves = Halves::holding(20);
    halves.divide(50, 50);
    halves.upper.idle(3);
    assert_eq!(halves.shares(), [50, 50]);
}

#[test]
fn a_ring_that_splits_again_before_it_has_shed_what_a_division_counted_loses_no_room() {
    let mut halves = Halves::holding(20);
    halves.divide(50, 50);
    assert_eq!(halves.upper.split(Some("t")), DONE);
    let mut last = halves.upper.child_ring();
    [&mut halves.upper, &mut last].into_iter().for_each(|ring| ring.idle(3));
    assert_eq!(share_of(&halves.upper) + share_of(&last), 50, "room was lost");
}

const FULL: Outcome = Outcome::Refused(Refusal::Quota);

#[test]
fn room_that_is_held_for_a_save_goes_to_no_other_ring_and_to_no_other_save() {
    let mut halves = Halves::holding(0);
    let [first, second, third] = [20; 3].map(|bytes| halves.hold(OWNER, bytes));
    assert_eq!([first.0, second.0, third.0, halves.hold(GUEST, 1).0], [DONE, DONE, FULL, DENIED]);
    halves.give_upwards(0);
    assert_eq!(halves.lower.run(OWNER, file("b"), save(Condition::Always, b"1")), FULL);
    assert_eq!([second.1, first.1].map(|entry| halves.lower.submit(entry)), [saved(1), saved(2)]);
}

#[test]
fn a_hold_ends_with_its_request_or_in_time() {
    let mut halves = Halves::holding(0);
    let (_, entry) = halves.hold(OWNER, 20);
    assert_eq!(halves.lower.submit(entry), saved(1));
    assert_eq!([30, 1].map(|bytes| halves.hold(OWNER, bytes).0), [DONE, FULL]);
    halves.lower.wait(HOLD);
    assert_eq!(halves.lower.run(OWNER, file("b"), save(Condition::Always, &[0; 30])), saved(1));
}

// Known issue H20g.
#[test]
#[should_panic(expected = "the rings hold 75 bytes")]
fn a_ring_that_grows_while_a_quota_is_divided_leaves_the_project_within_it() {
    let Halves { mut lower, mut upper, .. } = Halves::holding(0);
    let shares = QuotaShares { quota: 50, shares: vec![("".into(), 25), ("m".into(), 25)] };
    assert_eq!(lower.run(OWNER, file("b"), save(Condition::Always, &[0; 50])), saved(1));
    assert_eq!(lower.run(OWNER, file(""), Op::ConfigureRings(vec![Setting::Quota(Some(50))], shares)), DONE);
    upper.follow_log_of(&lower);
    upper.run(OWNER, file("z"), save(Condition::Always, &[0; 25]));
    let held = lower.counted().bytes() + upper.counted().bytes();
    assert!(held <= 50, "the rings hold {held} bytes under a quota of 50");
}

// Known issue H20g. The upper half has all the room, and has yet to hear of the new division.
#[test]
#[should_panic(expected = "the rings hold 150 bytes")]
fn a_project_stays_within_a_quota_that_is_set_again_unchanged() {
    let mut halves = Halves::holding(0);
    let take = halves.give_upwards(0);
    assert_eq!(halves.take(&take), DONE);
    let Halves { mut lower, mut upper, .. } = halves;
    let shares = QuotaShares { quota: 100, shares: vec![("".into(), 50), ("m".into(), 50)] };
    assert_eq!(lower.run(OWNER, file(""), Op::ConfigureRings(Vec::new(), shares)), DONE);
    lower.run(OWNER, file("b"), save(Condition::Always, &[0; 50]));
    upper.run(OWNER, file("z"), save(Condition::Always, &[0; 100]));
    let held = lower.counted().bytes() + upper.counted().bytes();
    assert!(held <= 100, "the rings hold {held} bytes under a quota of 100");
}

#[test]
fn a_project_that_is_over_its_quota_cannot_fill_again_what_one_ring_has_freed() {
    let Halves { mut lower, mut upper, .. } = Halves::holding(0);
    assert_eq!(lower.run(OWNER, file("b"), save(Condition::Always, &[0; 45])), saved(1));
    assert_eq!(upper.run(OWNER, file("y"), save(Condition::Always, &[0; 15])), saved(1));
    let shares = QuotaShares { quota: 40, shares: vec![("".into(), 30), ("m".into(), 10)] };
    let changes = vec![Setting::Quota(Some(40)), Setting::KeepVersions(Some(0))];
    assert_eq!(lower.run(OWNER, file(""), Op::ConfigureRings(changes, shares)), DONE);
    upper.follow_log_of(&lower);
    assert_eq!(upper.run(OWNER, file("y"), Op::Delete { condition: Condition::Always }), saved(2));
    let outcome = upper.run(OWNER, file("z"), save(Condition::Always, &[0; 10]));
    let held = lower.counted().bytes() + upper.counted().bytes();
    assert_eq!(outcome, FULL, "the rings hold {held} bytes under a quota of 40");
}

#[test]
fn the_halves_of_a_project_that_was_over_its_quota_grow_only_once_a_writer_has_asked_for_a_hold() {
    let mut lower = Ring::with_project();
    assert_eq!(lower.run(OWNER, file("a"), save(Condition::Always, &[0; 60])), saved(1));
    let changes = vec![Setting::Quota(Some(40)), Setting::KeepVersions(Some(0))];
    assert_eq!(lower.run(OWNER, file(""), Op::Configure(changes)), DONE);
    assert_eq!(lower.split(Some("m")), DONE);
    assert_eq!(lower.run(OWNER, file("a"), Op::Delete { condition: Condition::Always }), saved(2));
    assert_eq!(lower.run(OWNER, file("b"), save(Condition::Always, b"1")), FULL);
    let request = lower.entry(OWNER, file("c"), save(Condition::Always, b"")).signed.request.request_key();
    assert_eq!(lower.run(OWNER, file("c"), Op::HoldRoom(HoldRoom { request, bytes: 0 })), DONE);
    assert_eq!(lower.run(OWNER, file("b"), save(Condition::Always, b"1")), saved(1));
}

// Known issue H20i. The hold that would end the refusal needs every ring of the project to be up.
#[test]
#[should_panic(expected = "the save fits its ring's share")]
fn a_project_that_was_never_over_its_quota_saves_within_a_share_without_its_other_rings() {
    let mut halves = Halves::holding(0);
    assert_eq!(halves.lower.run(OWNER, file("b"), save(Condition::Always, &[0; 50])), saved(1));
    assert_eq!(halves.upper.run(OWNER, file("y"), save(Condition::Always, &[0; 50])), saved(1));
    halves.divide(50, 50);
    let mut lower = halves.lower;
    assert_eq!(lower.run(OWNER, file(""), Op::Configure(vec![Setting::KeepVersions(Some(0))])), DONE);
    assert_eq!(lower.run(OWNER, file("b"), Op::Delete { condition: Condition::Always }), saved(2));
    let outcome = lower.run(OWNER, file("c"), save(Condition::Always, b"1"));
    assert_eq!(outcome, saved(1), "the save fits its ring's share");
}
