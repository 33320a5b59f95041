//! Rule U5: a bundle makes all its changes in one block, or none, beside other writers.

use std::time::Duration;

use keel_proof::bundle::{Bundled, NO_FOLDER, bundle_id};
use keel_proof::content::Content;
use keel_proof::grant::GrantChange;
use keel_proof::limits::OPEN_PUBLICATIONS;
use keel_proof::provided::Names;
use keel_proof::publication::Publish;
use keel_proof::*;

use crate::ring::*;
use crate::snapshots::sized;

const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Overtaken);

fn save_if(nonce: u64, condition: Condition, size: usize) -> Op {
    let op = Op::Save { condition, content: Content::of_chunk(&vec![7; size]), metadata: Metadata::new() };
    Op::Bundled(Bundled { nonce, folder_bytes: 2, op }.into()).with_names(Names::Tree)
}

fn bundled(nonce: u64, size: usize) -> Op {
    save_if(nonce, Condition::Always, size)
}

fn publish(author: u32, nonce: u64, changes: u32) -> Op {
    let publication = bundle_id(&public(author), nonce);
    Op::Publish(Publish { publication, changes, era: Era(0) }).with_names(Names::Tree)
}

fn number(count: u64) -> Outcome {
    Outcome::Saved(VersionNumber(count))
}

#[test]
fn u5_nothing_shows_until_everything_does_whatever_else_is_written() {
    let mut ring = Ring::with_project();
    ring.put("d/a", 1);
    assert_eq!(
        ["d/a", "d/z"].map(|path| ring.run(OWNER, file(path), bundled(1, 10))),
        [number(2), number(1)]
    );
    assert!(matches!(
        ring.run(OWNER, file("d/a"), save_if(2, Condition::Absent, 1)),
        Outcome::Conflict { .. }
    ));
    assert_eq!(["d/a", "e/a", "dd/a"].map(|path| ring.run(OWNER, file(path), bundled(1, 1))), [INVALID; 3]);
    ring.put("d/other", 3);
    assert_eq!([1, 3].map(|count| ring.run(OWNER, file("d/"), publish(OWNER, 1, count))), [OUTDATED; 2]);
    assert_eq!(ring.present_files(), sized(&[("d/a", 1), ("d/other", 3)]));

    assert_eq!([0, 1].map(|_| ring.run(OWNER, file("d/"), publish(OWNER, 1, 2))), [DONE, OVERTAKEN]);
    assert_eq!(ring.present_files(), sized(&[("d/a", 10), ("d/other", 3), ("d/z", 10)]));
    assert_eq!(ring.counted().bytes(), 24);
}

#[test]
fn u5_a_bundle_can_begin_and_end_in_one_block() {
    let mut ring = Ring::with_project();
    let mut draft = ring.draft();
    let ops = [("d/a", bundled(1, 1)), ("d/b", bundled(1, 2)), ("d/", publish(OWNER, 1, 2))];
    let outcomes = ops.map(|(path, op)| draft.push(ring.entry(OWNER, file(path), op)));
    assert_eq!(outcomes, [Ok(number(1)), Ok(number(1)), Ok(DONE)]);
    ring.commit(draft);
    assert_eq!((ring.present_files(), ring.counted().bytes()), (sized(&[("d/a", 1), ("d/b", 2)]), 3));
}

#[test]
fn u5_a_write_to_a_staged_name_ends_it() {
    for rival in ["d/a/b", "d/a/b/c", "d/a"] {
        let mut ring = Ring::with_project();
        ["d/a/b", "d/z"].into_iter().for_each(|path| _ = ring.run(OWNER, file(path), bundled(1, 10)));
        ring.put(rival, 1);
        assert_eq!(ring.run(OWNER, file("d/"), publish(OWNER, 1, 2)), OVERTAKEN, "{rival}");
        assert_eq!(ring.present_files(), sized(&[(rival, 1)]));
    }
}

#[test]
fn u5_an_adder_bundles_only_what_she_may_save_and_only_while_she_may() {
    let mut ring = Ring::with_project();
    ring.put("d/theirs", 1);
    let grant = |right| {
        Op::Grant(
            GrantChange { who: public(GUEST), folder: "d/".into(), right, until: None, link: None }.into(),
        )
    };
    assert_eq!(ring.run(OWNER, file(""), grant(Some(Right::Add))), DONE);
    let outcomes = ["d/theirs", "e/a", "d/a"].map(|path| ring.run(GUEST, file(path), bundled(1, 2)));
    assert_eq!(outcomes, [DENIED, DENIED, number(1)]);
    assert_eq!(ring.run(OWNER, file("d/"), publish(GUEST, 1, 1)), DENIED);
    assert_eq!(ring.run(GUEST, file("d/"), publish(GUEST, 1, 1)), DONE);

    assert_eq!(ring.run(GUEST, file("d/b"), bundled(2, 2)), number(1));
    assert_eq!(ring.run(OWNER, file(""), grant(None)), DONE);
    assert_eq!(ring.run(GUEST, file("d/"), publish(GUEST, 2, 1)), DENIED);
    assert_eq!(ring.present_files(), sized(&[("d/a", 2), ("d/theirs", 1)]));
}

/// OU3.
#[test]
fn u5_each_change_is_judged_by_the_right_that_its_author_has_when_it_is_published() {
    let delete = Op::Delete { condition: Condition::Always };
    let delete = Op::Bundled(Bundled { nonce: 1, folder_bytes: 2, op: delete }.into());
    let changes = [
        ("d/theirs", bundled(1, 2), DENIED),
        ("d/theirs", delete, DENIED),
        ("d/in/", bundled(1, 0), DENIED),
        ("d/new", bundled(1, 2), DONE),
    ];
    for ruleset in [Ruleset::V3, Ruleset::V4] {
        for (path, change, outcome) in changes.clone() {
            let mut ring = Ring::with_project_under(ruleset);
            ring.put("d/theirs", 1);
            ring.put("d/in/theirs", 1);
            let grant = |right| {
                let change = GrantChange {
                    who: public(GUEST),
                    folder: "d/".into(),
                    right: Some(right),
                    until: None,
                    link: None,
                };
                Op::Grant(change.into())
            };
            assert_eq!(ring.run(OWNER, file(""), grant(Right::Write)), DONE);
            assert!(matches!(ring.run(GUEST, file(path), change), Outcome::Saved(_)));
            assert_eq!(ring.run(OWNER, file(""), grant(Right::Add)), DONE);
            let outcome = if ruleset == Ruleset::V3 { DONE } else { outcome };
            assert_eq!(ring.run(GUEST, file("d/"), publish(GUEST, 1, 1)), outcome, "{path}");
        }
    }
}

#[test]
fn u5_one_authors_bundles_end_neither_anothers_nor_a_publication() {
    let mut ring = Ring::with_project();
    ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(Right::Write))] });
    let publication = ring.begin_publication(OWNER, "p/");
    ring.run(OWNER, file("d/a"), bundled(1, 1));
    (0..2 * OPEN_PUBLICATIONS as u64).for_each(|nonce| _ = ring.run(GUEST, file("d/b"), bundled(nonce, 1)));
    assert_eq!(ring.counted().bytes(), OPEN_PUBLICATIONS as u64);
    assert_eq!(ring.run(OWNER, file("d/"), publish(OWNER, 1, 1)), DONE);
    assert_eq!(
        ring.run(OWNER, file("p/"), Op::Publish(Publish { publication, changes: 0, era: Era(0) })),
        DONE
    );
}

#[test]
fn u5_a_killed_commands_bundle_gives_its_room_to_the_next() {
    let mut ring = Ring::with_project();
    ring.set(Setting::Quota(Some(100_000)));
    assert_eq!(ring.run(OWNER, file("d/a"), bundled(1, 60_000)), number(1));
    assert_eq!(ring.run(OWNER, file("d/a"), bundled(2, 60_000)), Outcome::Refused(Refusal::Quota));
    ring.wait(Duration::from_secs(11));
    assert_eq!(ring.run(OWNER, file("d/a"), bundled(2, 60_000)), number(1));
    assert_eq!([1, 2].map(|nonce| ring.run(OWNER, file("d/"), publish(OWNER, nonce, 1))), [OVERTAKEN, DONE]);
    assert_eq!(ring.counted().bytes(), 60_000);
}

#[test]
fn u5_a_killed_commands_bundle_ends_within_minutes() {
    let mut ring = Ring::with_project();
    assert_eq!(ring.run(OWNER, file("d/a"), bundled(1, 60_000)), number(1));
    ring.beat(240);
    assert_eq!(ring.counted().bytes(), 60_000);
    ring.beat(130);
    assert_eq!(ring.counted().bytes(), 0);
}

fn without_folder(nonce: u64) -> Op {
    let content = Content::of_chunk(&[7; 10]);
    let op = Op::Save { condition: Condition::Always, content, metadata: Metadata::new() };
    Op::Bundled(Bundled { nonce, folder_bytes: NO_FOLDER, op }.into()).with_names(Names::Tree)
}

/// DS2a.
#[test]
fn u5_a_bundle_without_a_folder_takes_any_paths_of_one_ring_from_ruleset_4() {
    assert_eq!(Ring::with_project_under(Ruleset::V3).run(OWNER, file("a/out"), without_folder(1)), INVALID);
    let mut lower = Ring::with_project();
    lower.split(Some("m"));
    let upper = lower.child_ring();
    for (mut ring, paths) in [(lower, ["a/out", "done"]), (upper, ["n/out", "z"])] {
        assert_eq!(paths.map(|path| ring.run(OWNER, file(path), without_folder(1))), [number(1); 2]);
        assert_eq!(ring.present_files(), sized(&[]));
        assert_eq!(ring.run(OWNER, file(paths[1]), publish(OWNER, 1, 2)), DONE);
        assert_eq!((ring.present_files(), ring.counted().bytes()), (sized(&paths.map(|it| (it, 10))), 20));
    }
}

#[test]
fn u5_a_split_that_takes_a_change_from_a_bundle_without_a_folder_refuses_it() {
    let spans_rings = Outcome::Refused(Refusal::SpansRings);
    for (at, outcome, bytes) in [("z", DONE, 20), ("m", spans_rings, 0)] {
        let mut lower = Ring::with_project();
        ["a/out", "n/done"].into_iter().for_each(|path| _ = lower.run(OWNER, file(path), without_folder(1)));
        lower.split(Some(at));
        let mut halves = [lower.child_ring(), lower];
        assert_eq!(halves[0].run(OWNER, file("zz"), without_folder(1)), spans_rings);
        assert_eq!(halves[0].run(OWNER, file("zz"), publish(OWNER, 1, 2)), spans_rings);
        assert_eq!(halves[1].run(OWNER, file("a/out"), publish(OWNER, 1, 2)), outcome);
        halves.iter_mut().for_each(|ring| ring.idle(400));
        assert_eq!(halves.iter().map(|ring| ring.counted().bytes()).sum::<u64>(), bytes);
    }
}

#[test]
fn u5_each_name_of_a_bundle_without_a_folder_needs_the_stamp_that_a_plain_save_would() {
    let mut ring = Ring::with_project();
    ring.split(Some("m/5"));
    ["a", "m"].into_iter().for_each(|path| _ = ring.run(OWNER, file(path), without_folder(1)));
    let Outcome::Refused(Refusal::Uncleared(stamp)) = ring.run(OWNER, file("a"), publish(OWNER, 1, 2)) else {
        panic!("another ring may have a folder of that name");
    };
    assert_eq!(ring.run(OWNER, file("a"), publish(OWNER, 1, 2).with_names(Names::Cleared(stamp))), DONE);
}

#[test]
fn u5_a_guest_publishes_a_bundle_without_a_folder_only_while_she_may_make_each_change() {
    for right in [Right::Add, Right::Write] {
        let mut ring = Ring::with_project();
        let grant = |folder: &str, right| {
            let change =
                GrantChange { who: public(GUEST), folder: folder.into(), right, until: None, link: None };
            Op::Grant(change.into())
        };
        ["d/", "e/"].into_iter().for_each(|folder| _ = ring.run(OWNER, file(""), grant(folder, Some(right))));
        let outcomes = ["d/a", "e/a", "f/a"].map(|path| ring.run(GUEST, file(path), without_folder(1)));
        assert_eq!(outcomes, [number(1), number(1), DENIED]);
        assert_eq!(ring.run(OWNER, file(""), grant("e/", None)), DONE);
        assert_eq!(ring.run(GUEST, file("d/a"), publish(GUEST, 1, 2)), DENIED);
        assert_eq!(ring.run(OWNER, file(""), grant("e/", Some(right))), DONE);
        assert_eq!(ring.run(GUEST, file("d/a"), publish(GUEST, 1, 2)), DONE);
    }
}
