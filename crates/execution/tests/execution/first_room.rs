//! Blocks that divided a limit under the first rules replay, and the upgrade counts that limit again.

use keel_proof::first_rules::{GiveRoom, Limit, QuotaShares, TakeRoom};
use keel_proof::room::HoldRoom;
use keel_proof::*;

use crate::ring::*;
use crate::shared_limit::{FULL, Project};
use crate::splits::numbered;

fn divide(project: &mut Project, quota: u64, shares: [u64; 2]) {
    let shares = QuotaShares { quota, shares: vec![("".into(), shares[0]), ("0030".into(), shares[1])] };
    assert_eq!(project.run(0, OWNER, Op::ConfigureRings(vec![Setting::Quota(Some(quota))], shares)), DONE);
}

/// Three rings that have divided, given, held, shed, expired and overdrawn.
fn old_project() -> Project {
    let mut project = Project::of(Ring::with_project_under(Ruleset::V0));
    for path in numbered(50).chain(numbered(50)) {
        assert!(project.save(&path, 5).is_applied());
    }
    project.set_quota(400);
    project.split("0030");
    divide(&mut project, 2000, [1500, 500]);
    project.split("0040");
    project.keep_no_history();
    let give = GiveRoom { limit: Limit::Quota, keep: 100, to: project.announcement(1) };
    assert_eq!(project.run(0, OWNER, Op::GiveRoom(give.into())), DONE);
    let transfers = project.rings[0].evidence(&Query::Transfers(file(""), Limit::Quota));
    let take = TakeRoom { limit: Limit::Quota, from: project.announcement(0), transfers };
    assert_eq!(project.run(1, OWNER, Op::TakeRoom(take.into())), DONE);
    assert_eq!(project.save("0035", 55), FULL);
    let request = project.rings[1].entry(OWNER, file("0035"), save(Condition::Always, b"")).signed.request;
    assert_eq!(
        project.run(1, OWNER, Op::HoldRoom(HoldRoom { request: request.request_key(), bytes: 9 })),
        DONE
    );
    project.shed();
    assert_eq!(project.save("0035", 55), saved(3));
    let cap = project.rings[0].cap_order(Some(3000), &ADMINISTRATORS);
    assert_eq!(project.run(0, GUEST, cap), DONE);
    project.follow_log();
    project
}

/// The roots are those that the code of the first rules gave.
#[test]
fn e5_divisions_under_the_first_rules_come_to_the_same_roots() {
    let roots = old_project().rings.into_iter().map(|ring| ring.tip.header.root.to_string()[..16].to_owned());
    assert_eq!(Vec::from_iter(roots), ["6a5f8836ae539c9a", "e80415e952b1cb1e", "e9a96cff25dc280f"]);
}

/// Whichever ring goes first, the others are still under the first rules when they apply its entries.
#[test]
fn e5_the_upgrade_counts_each_split_project_again() {
    for order in [[0, 1, 2], [2, 1, 0], [1, 0, 2]] {
        let mut project = old_project();
        for ring in order {
            let raise =
                Op::RaiseRules { epoch: project.rings[ring].rules.committee.epoch, ruleset: Ruleset::V1 };
            assert_eq!(project.run(ring, IDENTITY, raise), DONE);
            project.rings[ring].idle(1);
            project.follow_log();
        }
        assert_eq!(project.shares(), [0; 3]);
        project.settle();
        assert_eq!((project.stored(), project.shares().iter().sum::<u64>()), (300, 2000));
        assert!(project.rings.iter().all(|ring| ring.counted().settings.reserved == 0));
    }
}
