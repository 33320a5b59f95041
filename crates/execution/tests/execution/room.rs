//! Rules W10, W12 and W13: credit under a limit moves between a project's rings, is held, and is halved in a split.

use keel_proof::room::{HOLD, HoldRoom, ShowAccount};
use keel_proof::*;

use crate::ring::*;
use crate::shared_limit::{FULL, Project};
use crate::splits::numbered;

impl Project {
    /// Asks the lower half to hold room for a save of this size, and returns the outcome and that save.
    fn hold(&mut self, author: u32, bytes: usize) -> (Outcome, Entry) {
        let entry = self.rings[0].entry(OWNER, file("held"), save(Condition::Always, &vec![0; bytes]));
        let hold = HoldRoom { request: entry.signed.request.request_key(), bytes: bytes as u64 };
        (self.run(0, author, Op::HoldRoom(hold)), entry)
    }
}

#[test]
fn room_that_one_ring_has_given_up_is_taken_once_however_late() {
    let mut halves = Project::halves(0);
    let [first, _, last] = [30, 30, 10].map(|keep| halves.gift(0, 1, keep));
    assert_eq!((halves.shares(), halves.free_room()), (vec![10, 50], Some(100)));
    for (take, share) in [(&first, 70), (&first, 70), (&last, 90), (&first, 90), (&last, 90)] {
        assert_eq!((halves.run(1, OWNER, take.clone()), halves.shares()), (DONE, vec![10, share]));
    }
}

#[test]
fn only_a_projects_members_read_its_totals_and_only_its_writers_show_them_even_after_a_recovery() {
    let mut halves = Project::halves(0);
    // The proof of the totals shows their neighbours in the map, which name the project's members.
    let directory = &halves.rings[1].rules.directory;
    let guarded = Query::Account(file("m")).guarded_project(&public(ADMINISTRATORS[0]), directory);

    let kept = halves.rings[0].tip.clone();
    halves.bring(0, 1, 0);
    halves.recover(0, kept);
    let show = halves.show(1);
    assert_eq!((guarded, halves.run(0, GUEST, show)), (Some(project().id), DENIED));
}

#[test]
fn a_ring_gives_only_free_room_and_only_to_another_ring_and_for_a_writer() {
    let mut halves = Project::halves(20);
    let [to_itself, upwards] = [0, 1].map(|to| halves.give(0, to));
    assert_eq!(halves.run(0, OWNER, to_itself), INVALID);
    assert_eq!([GUEST, IDENTITY].map(|author| halves.run(0, author, upwards.clone())), [DENIED; 2]);
    halves.gift(0, 1, 0);
    assert_eq!(halves.shares()[0], 20);
}

#[test]
fn room_that_was_given_before_a_recount_or_without_a_quorum_is_not_taken() {
    let mut halves = Project::halves(0);
    let kept_back = halves.gift(0, 1, 0);
    let Op::ShowAccount(shown) = kept_back.clone() else { unreachable!() };
    let mut certificate = QuorumCert::clone(&shown.account.0.0);
    certificate.votes.pop();
    let forged =
        ShowAccount { account: (Certificate(certificate.into()), shown.account.1), from: shown.from };
    assert_eq!(halves.run(1, OWNER, Op::ShowAccount(forged.into())), INVALID);
    halves.set_quota(100);
    halves.settle();
    assert_eq!((halves.run(1, OWNER, kept_back), halves.shares()), (OUTDATED, vec![50, 50]));
    halves.bring(0, 1, 0);
    assert_eq!(halves.shares(), [0, 100]);
}

#[test]
fn only_one_half_of_a_ring_that_has_split_takes_what_the_ring_was_given() {
    let mut project = Project::halves(0);
    let take = project.gift(0, 1, 0);
    project.split("t");
    assert_eq!([1, 2].map(|ring| project.run(ring, OWNER, take.clone())), [DONE; 2]);
    assert_eq!(project.shares(), [0, 75, 25]);
}

#[test]
fn a_ring_that_splits_off_passes_on_none_of_its_parents_gifts() {
    let mut project = Project::halves(0);
    project.bring(1, 0, 10);
    project.split("t");
    let show = project.show(2);
    assert_eq!((project.run(0, OWNER, show), project.shares()), (DONE, vec![90, 5, 5]));
}

#[test]
fn room_that_is_held_for_a_save_goes_to_no_other_ring_and_to_no_other_save() {
    let mut halves = Project::halves(0);
    let [first, second, third] = [20; 3].map(|bytes| halves.hold(OWNER, bytes));
    assert_eq!([first.0, second.0, third.0, halves.hold(GUEST, 1).0], [DONE, DONE, FULL, DENIED]);
    halves.gift(0, 1, 0);
    assert_eq!(halves.save("b", 1), FULL);
    halves.split("j");
    assert_eq!([second.1, first.1].map(|entry| halves.rings[0].submit(entry)), [saved(1), saved(2)]);
}

#[test]
fn a_hold_ends_with_its_request_or_in_time() {
    let mut halves = Project::halves(0);
    let (_, entry) = halves.hold(OWNER, 20);
    assert_eq!(halves.rings[0].submit(entry), saved(1));
    assert_eq!([30, 1].map(|bytes| halves.hold(OWNER, bytes).0), [DONE, FULL]);
    halves.rings[0].wait(HOLD);
    assert_eq!(halves.save("b", 30), saved(1));
}

#[test]
fn the_halves_of_a_project_have_exactly_its_quota_between_them() {
    for quota in [500, 501, 601, u64::MAX] {
        let mut project = Project::of(Ring::holding(numbered(50)));
        project.set_quota(quota);
        project.split("0045");
        project.split("0020");
        project.shed();
        assert_eq!(project.shares().iter().sum::<u64>(), quota);
    }
}

/// Old versions of the other half expire here too, if that comes before they are shed.
#[test]
fn what_expires_in_both_halves_is_freed_once() {
    for recounts in [false, true] {
        let mut project = Project::of(Ring::holding(numbered(3000)));
        project.set_quota(2_000_000);
        project.split("1000");
        if recounts {
            project.set_quota(2_000_000);
        }
        project.keep_no_history();
        project.settle();
        project.shed();
        project.shed();
        let stored = 15_000 + 2 * 132 * 3000 - 2 * 65_536;
        assert_eq!((project.stored(), project.free_room()), (stored, Some((2_000_000 - stored).into())));
    }
}
