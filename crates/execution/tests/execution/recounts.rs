//! Rules W14 and W15: only a project's first ring divides its limit, and again after a recovery.

use keel_proof::*;

use crate::ring::*;
use crate::shared_limit::{FULL, Project};
use crate::splits::numbered;

#[test]
fn a_ring_that_grows_while_a_quota_is_set_leaves_the_project_within_it() {
    let mut halves = Project::halves(0);
    assert_eq!(halves.save("b", 50), saved(1));
    halves.set_quota(50);
    halves.follow_log();
    assert_eq!(halves.save("z", 25), FULL);
    halves.settle();
    assert_eq!((halves.save("z", 1), halves.shares()), (FULL, vec![50, 0]));
}

/// The upper half has all the room, and has yet to hear of the recount.
#[test]
fn a_project_stays_within_a_quota_that_is_set_again_unchanged() {
    let mut halves = Project::halves(0);
    halves.bring(0, 1, 0);
    halves.set_quota(100);
    assert_eq!([halves.save("b", 50), halves.save("z", 100)], [FULL, saved(1)]);
    halves.settle();
    assert_eq!((halves.save("b", 1), halves.stored()), (FULL, 100));
}

/// The assumption on quotas: a lower limit binds a ring once it has heard of it. Until then the earlier one does.
#[test]
fn a_ring_that_has_not_heard_of_a_lower_quota_keeps_to_the_earlier() {
    let mut halves = Project::halves(0);
    halves.set_quota(10);
    assert_eq!([halves.save("y", 50), halves.save("z", 1), halves.save("b", 1)], [saved(1), FULL, FULL]);
    halves.settle();
    assert_eq!((halves.shares(), halves.free_room()), (vec![0, 0], Some(-40)));
}

#[test]
fn a_recount_ends_only_with_the_count_of_every_ring() {
    let mut project = Project::halves(0);
    project.set_quota(90);
    project.split("t");
    project.follow_log();
    assert_eq!([project.settle_one(1), project.settle_one(1)], [true, false]);
    assert_eq!((project.shares(), project.free_room()), (vec![0; 3], None));
    project.settle();
    assert_eq!(project.shares(), [30; 3]);
}

#[test]
fn a_closed_ring_spends_nothing_that_it_has_freed_and_gives_it_only_to_the_first() {
    let mut project = Project::halves(0);
    project.split("t");
    project.keep_no_history();
    assert_eq!(project.save("n", 20), saved(1));
    project.set_quota(10);
    project.follow_log();
    project.delete("n");
    let sideways = project.give(0, 2);
    assert_eq!([project.save("o", 1), project.run(1, OWNER, sideways)], [FULL, OUTDATED]);
    project.settle();
    assert_eq!(project.shares(), [10, 0, 0]);
}

#[test]
fn a_project_that_is_over_its_quota_cannot_fill_again_what_one_ring_has_freed() {
    let mut halves = Project::halves(0);
    halves.keep_no_history();
    assert_eq!([halves.save("b", 45), halves.save("y", 15)], [saved(1); 2]);
    halves.set_quota(40);
    halves.settle();
    halves.delete("y");
    // A writer may show it anything that is true.
    let first = halves.show(0);
    assert_eq!([halves.run(1, OWNER, first), halves.save("z", 10)], [DONE, FULL]);
    halves.settle();
    assert_eq!((halves.save("z", 1), halves.free_room()), (FULL, Some(-5)));
    halves.delete("b");
    halves.settle();
    halves.bring(0, 1, 0);
    assert_eq!([halves.save("z", 41), halves.save("z", 40)], [FULL, saved(1)]);
}

#[test]
fn the_halves_of_a_project_that_was_over_its_quota_grow_only_once_it_is_within_it() {
    let mut project = Project::of(Ring::with_project());
    assert_eq!([project.save("a", 50), project.save("z", 10)], [saved(1); 2]);
    project.set_quota(40);
    project.keep_no_history();
    project.split("m");
    project.delete("z");
    assert_eq!(project.save("y", 1), FULL);
    project.shed();
    assert_eq!(project.save("y", 1), FULL);
    project.delete("a");
    project.settle();
    assert_eq!((project.save("b", 1), project.free_room()), (saved(1), Some(39)));
}

#[test]
fn a_project_that_was_never_over_its_quota_saves_within_a_share_without_its_other_rings() {
    let mut halves = Project::halves(0);
    assert_eq!([halves.save("b", 50), halves.save("y", 50)], [saved(1); 2]);
    halves.set_quota(100);
    halves.settle();
    halves.keep_no_history();
    for (old, new) in [("b", "c"), ("y", "z")] {
        halves.delete(old);
        // The assumption on quotas: beyond its credit, a ring needs another.
        assert_eq!([halves.save(new, 51), halves.save(new, 50)], [FULL, saved(1)]);
    }
}

#[test]
fn a_change_of_another_setting_begins_no_recount() {
    let mut halves = Project::halves(0);
    halves.keep_no_history();
    assert_eq!(halves.shares(), [50, 50]);
}

#[test]
fn a_quota_that_is_lifted_frees_the_rings_of_a_recount_that_cannot_end() {
    let mut halves = Project::halves(0);
    halves.set_quota(10);
    assert_eq!(halves.run(0, OWNER, Op::Configure(vec![Setting::Quota(None)])), DONE);
    assert_eq!(halves.save("b", 500), saved(1));
    halves.follow_log();
    assert_eq!(halves.save("z", 500), saved(1));
}

/// Each bit says whether one of three splits comes before the recount reaches that ring, and the last whether the rings
/// shed first.
#[test]
fn splits_before_and_after_a_recount_lose_no_room_and_make_none() {
    for order in 0..16 {
        let mut project = Project::of(Ring::holding(numbered(50)));
        project.split("0030");
        let is_early = |at: usize| order >> at & 1 == 1;
        let cuts = || ["0040", "0020", "0010"].into_iter().enumerate();
        cuts().filter(|(at, _)| is_early(*at)).for_each(|(_, path)| project.split(path));
        if is_early(3) {
            project.shed();
        }
        project.set_quota(601);
        project.follow_log();
        cuts().filter(|(at, _)| !is_early(*at)).for_each(|(_, path)| project.split(path));
        project.settle();
        assert!(project.free_room().unwrap() <= 101, "{order}");
        project.shed();
        project.settle();
        assert_eq!((project.stored(), project.shares().iter().sum::<u64>()), (500, 601), "{order}");
    }
}

#[test]
fn a_recovery_that_drops_a_gift_of_room_leaves_that_room_in_one_ring() {
    for (giver, taker, path) in [(0, 1, "b"), (1, 0, "z")] {
        let mut halves = Project::halves(0);
        let kept = halves.rings[giver].tip.clone();
        halves.bring(giver, taker, 0);
        halves.recover(giver, kept);
        assert_eq!((halves.shares().iter().sum::<u64>(), halves.save(path, 1)), (100, FULL));
        halves.settle();
        assert_eq!(halves.shares(), [50, 50]);
    }
}

/// The ring applies the lost recount again, with another count than the first ring has divided by.
#[test]
fn a_recount_from_before_a_recovery_does_not_open_the_recovered_ring() {
    let mut halves = Project::halves(0);
    halves.keep_no_history();
    assert_eq!(halves.save("y", 50), saved(1));
    let kept = halves.rings[1].tip.clone();
    halves.delete("y");
    halves.set_quota(100);
    halves.settle();
    halves.recover(1, kept);
    halves.follow_log();
    let first = halves.show(0);
    assert_eq!([halves.run(1, OWNER, first), halves.save("z", 1)], [OUTDATED, FULL]);
    halves.settle();
    assert_eq!(halves.shares(), [25, 75]);
}

#[test]
fn each_recovery_is_counted_once_however_often_it_is_shown() {
    let mut halves = Project::halves(0);
    for _ in 0..2 {
        halves.recover(1, halves.rings[1].tip.clone());
        let in_doubt = halves.show(1);
        halves.settle();
        assert_eq!((halves.run(0, OWNER, in_doubt), halves.shares()), (OUTDATED, vec![50, 50]));
    }
}

/// A later ring would take an entry whose number it has passed for one that it has.
#[test]
fn a_recount_reaches_the_other_rings_after_a_recovery_that_drops_handovers() {
    let mut halves = Project::halves(0);
    let (kept, committee) = (halves.rings[0].tip.clone(), halves.rings[0].rules.committee.clone());
    for voting in [7, 8] {
        halves.rings[0].wait(std::time::Duration::from_secs(60));
        assert_eq!(halves.rings[0].rekey(voting), DONE);
    }
    halves.rings[1].wait(std::time::Duration::from_secs(120));
    halves.keep_no_history();
    halves.rings[0].rules.committee = committee;
    halves.recover(0, kept);
    halves.settle();
    assert_eq!(halves.shares(), [50, 50]);
}

#[test]
fn w15_a_ring_opens_though_a_recovery_of_the_first_has_lost_the_limit() {
    let mut halves = Project::of(Ring::with_project());
    halves.split("m");
    let kept = halves.rings[0].tip.clone();
    halves.set_quota(100);
    halves.follow_log();
    halves.recover(0, kept);
    halves.settle();
    assert_eq!([halves.save("z", 101), halves.save("z", 100)], [FULL, saved(1)]);
}

#[test]
fn w15_the_first_ring_opens_though_its_recovery_has_lost_the_lifting_of_the_limit() {
    let mut halves = Project::halves(0);
    let kept = halves.rings[0].tip.clone();
    assert_eq!(halves.run(0, OWNER, Op::Configure(vec![Setting::Quota(None)])), DONE);
    halves.follow_log();
    halves.recover(0, kept);
    halves.settle();
    assert!(halves.save("b", 50).is_applied());
}

#[test]
fn w15_a_ring_that_is_recovered_with_a_closed_project_does_not_get_back_room_that_it_gave() {
    for (giver, taker) in [(0, 1), (1, 0)] {
        let mut halves = Project::halves(0);
        halves.rings.iter_mut().for_each(|ring| ring.set_owners(0));
        let kept = halves.rings[giver].tip.clone();
        halves.rings.iter_mut().for_each(|ring| ring.set_owners(1));
        halves.bring(giver, taker, 0);
        halves.recover(giver, kept);
        halves.rings[giver].set_owners(1);
        halves.settle();
        assert_eq!(halves.shares(), [50, 50]);
    }
}

impl Ring {
    /// Closes the project if `owners` is 0, and otherwise restores it, without the catalog.
    fn set_owners(&mut self, owners: u64) {
        let (mut state, id) = (self.tip.state.change(), project().id);
        let closure = removal::Closure { attempt: 0, owners: (owners == 0).then_some(1) };
        state.set_closure(id, closure).unwrap();
        state.set_note(state::Note::Owners(id), &owners).unwrap();
        self.set_state(state.finish().unwrap());
    }
}
