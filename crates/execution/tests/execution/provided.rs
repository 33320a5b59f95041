//! Rules X7 to X9: guards, and names that a file and a folder cannot share.

use std::collections::BTreeSet;

use keel_proof::content::Content;
use keel_proof::provided::{Clash, Guard, Names, Stamp};
use keel_proof::*;

use crate::ring::*;

const DELETE: Op = Op::Delete { condition: Condition::Always };
const BROKEN: Outcome = Outcome::Refused(Refusal::Guard);
const SPANS: Outcome = Outcome::Refused(Refusal::SpansRings);

fn any_save() -> Op {
    save(Condition::Always, b"")
}

impl Ring {
    fn with_paths(paths: &[&str]) -> Self {
        let mut ring = Self::with_project();
        for path in paths {
            ring.run(OWNER, file(path), any_save());
        }
        ring
    }

    fn save_provided(&mut self, path: &str, guard: Guard) -> Outcome {
        self.run(OWNER, file(path), any_save().provided(vec![guard]))
    }

    fn save_named(&mut self, path: &str, names: Names) -> Outcome {
        self.run(OWNER, file(path), any_save().with_names(names))
    }

    /// What is in the way, if the save is refused.
    fn save_in_tree(&mut self, path: &str) -> Option<String> {
        match self.save_named(path, Names::Tree) {
            Outcome::Saved(_) => None,
            Outcome::Refused(Refusal::Clash(clash)) => Some(clash.obstacle_of(path)),
            other => panic!("{path}: {other:?}"),
        }
    }

    fn stamp_for(&mut self, path: &str) -> Stamp {
        match self.save_named(path, Names::Tree) {
            Outcome::Refused(Refusal::Uncleared(stamp)) => stamp,
            other => panic!("{path}: {other:?}"),
        }
    }

    fn clear(&mut self, at: &str, name: &str) -> Outcome {
        self.run(OWNER, file(at), Op::ClearName(name.into()))
    }

    pub fn halves_at(mut self, boundary: &str) -> [Self; 2] {
        assert_eq!(self.split(Some(boundary)), DONE);
        let upper = self.child_ring();
        self.rules.committee = self.tip.successors[0].clone().into();
        [self, upper]
    }
}

#[test]
fn an_update_applies_only_if_each_guard_holds() {
    let mut ring = Ring::with_paths(&["lock", "shares/a", "shares/b"]);
    let at = |number| Guard::Path("lock".into(), Condition::Version(VersionNumber(number)));
    let absent = || Guard::Path("lock".into(), Condition::Absent);
    let unshared = || Guard::NothingBelow("shares/".into());
    assert_eq!([at(0), absent(), unshared()].map(|guard| ring.save_provided("f", guard)), [BROKEN; 3]);
    assert_eq!(ring.run(OWNER, file("f"), any_save().provided(vec![at(1), absent()])), BROKEN);
    assert_eq!(ring.save_provided("f", at(1)), saved(1));
    assert_eq!(ring.run(OWNER, file("f"), DELETE.provided(vec![absent()])), BROKEN);
    // A guard sees the earlier entries of its own block.
    let mut draft = ring.draft();
    let mut push = |path, op| draft.push(ring.entry(OWNER, file(path), op)).unwrap();
    push("lock", DELETE);
    push("shares/b", DELETE);
    assert_eq!(push("f", any_save().provided(vec![absent(), unshared()])), BROKEN);
    push("shares/a", DELETE);
    assert_eq!(push("f", any_save().provided(vec![absent(), at(2), unshared()])), saved(2));
    ring.commit(draft);
}

#[test]
fn a_refusal_tells_a_stranger_nothing_and_guards_need_ruleset_3() {
    let mut ring = Ring::with_paths(&["a/b"]);
    let guarded = any_save().provided(vec![Guard::NothingBelow("a/".into())]);
    for op in [guarded.clone(), any_save().with_names(Names::Tree), Op::ClearName("a".into())] {
        assert_eq!(ring.run(GUEST, file("a"), op.clone()), DENIED);
        let mut old = Ring::with_project_under(Ruleset::V2);
        let entry = old.entry(OWNER, file("a"), op);
        assert!(matches!(old.rejection(entry), Invalid::Malformed(why) if why.contains("no such operation")));
    }
    let entry = ring.entry(OWNER, file("a"), guarded.provided(vec![Guard::NothingBelow("".into()); 32]));
    assert!(matches!(ring.rejection(entry), Invalid::Malformed(why) if why.contains("32 guards")));
}

#[test]
fn a_ring_judges_no_guard_on_the_other_halfs_paths() {
    let [mut lower, mut upper] = Ring::with_paths(&["a"]).halves_at("m/5");
    assert_eq!(lower.run(OWNER, file("a"), DELETE), saved(2));
    let present = Guard::Path("a".into(), Condition::Version(VersionNumber(1)));
    assert_eq!(upper.save_provided("z", present), SPANS);
    assert_eq!(upper.save_provided("z", Guard::NothingBelow("m/".into())), SPANS);
    assert_eq!(lower.save_provided("b", Guard::NothingBelow("m/".into())), SPANS);
    assert_eq!(lower.save_provided("b", Guard::NothingBelow("m/4".into())), saved(1));
}

/// What is in the way of a path, by the rule as a user would state it.
fn obstacle_among(live: &BTreeSet<String>, path: &str) -> Option<String> {
    let is_folder = |name: &str| live.iter().any(|it| it.starts_with(&format!("{name}/")));
    if live.contains(path) {
        return None;
    }
    if !path.ends_with('/') && is_folder(path) {
        return Some(format!("{path}/"));
    }
    let mut above = path.rmatch_indices('/').map(|(slash, _)| &path[..slash]);
    above.find(|name| live.contains(*name) && !is_folder(name)).map(String::from)
}

#[test]
fn a_save_is_refused_just_if_it_would_give_a_file_and_a_folder_one_name() {
    let mut ring = Ring::with_project();
    let mut live = BTreeSet::new();
    let mut refused = 0;
    for step in 0..4000_u32 {
        let [depth, act, parts @ ..] = Hash::of("step", &step).0;
        // These sort on both sides of the slash.
        let parts = parts.iter().map(|byte| ["a", "a.x", "a0"][usize::from(byte % 3)]);
        let mut path = Vec::from_iter(parts.take(usize::from(depth % 3) + 1)).join("/");
        if depth > 200 {
            path.push('/');
        }
        if act < 170 {
            ring.run(OWNER, file(&path), DELETE);
            live.remove(&path);
        } else if act < 175 {
            assert!(ring.run(OWNER, file(&path), any_save()).is_applied());
            live.insert(path);
        } else if let Some(obstacle) = obstacle_among(&live, &path) {
            assert_eq!(ring.save_in_tree(&path), Some(obstacle), "{path} in {live:?}");
            refused += 1;
        } else {
            assert_eq!(ring.save_in_tree(&path), None, "{path} in {live:?}");
            live.insert(path);
        }
    }
    assert!((100..1000).contains(&refused), "{refused}");
}

#[test]
fn a_delete_of_the_first_rules_is_no_file_in_a_folder() {
    let mut ring = Ring::with_project_under(Ruleset::V0);
    for path in ["gone/1", "gone/2", "kept/1", "kept/2"] {
        ring.run(OWNER, file(path), any_save());
    }
    for path in ["gone/1", "gone/2", "kept/2"] {
        ring.run(OWNER, file(path), DELETE);
    }
    let raise = Op::RaiseRules { epoch: ring.rules.committee.epoch, ruleset: Ruleset::FIRST_LEVEL };
    assert_eq!(ring.run(IDENTITY, file(""), raise), DONE);
    ring.rules.committee = ring.tip.successors[0].clone().into();
    assert_eq!([ring.save_in_tree("gone"), ring.save_in_tree("kept")], [None, Some("kept/".into())]);
}

#[test]
fn a_move_makes_no_clash_but_may_enter_a_folder_of_its_own_name() {
    let mut ring = Ring::with_paths(&["a", "b", "c", "d/x"]);
    let mut run = |pairs: &[(&str, &str)]| {
        let moves = Vec::from_iter(pairs.iter().map(|(from, to)| Move {
            from: from.to_string(),
            version: VersionNumber(1),
            content: Content::of_chunk(b""),
            to: to.to_string(),
            replaces: VersionNumber(0),
            path_tag: None,
        }));
        match ring.run(OWNER, file(pairs[0].1), Op::Move(moves).with_names(Names::Tree)) {
            Outcome::Refused(Refusal::Clash(it)) => Err(it.obstacle_of(pairs[usize::from(it.path)].1)),
            outcome => Ok(outcome),
        }
    };
    assert_eq!(run(&[("a", "new"), ("b", "d")]), Err("d/".into()));
    assert_eq!(run(&[("a", "new"), ("b", "c/b")]), Err("c".into()));
    assert_eq!(run(&[("a", "a/a")]), Ok(saved(1)));
}

#[test]
fn only_a_name_that_a_boundary_cuts_needs_clearing_and_only_until_its_folder_has_a_file_here() {
    let [mut lower, mut upper] = Ring::with_paths(&["m/1"]).halves_at("m/5");
    assert_eq!(
        [lower.save_in_tree("m/2"), lower.save_in_tree("a"), upper.save_in_tree("z/a")],
        [None, None, None]
    );
    assert_eq!(lower.save_in_tree("m"), Some("m/".into()));
    // The upper ring has yet to shed "m/1", which may have gone since.
    let stamp = upper.stamp_for("m/7");
    assert_eq!(lower.clear("m", "m/"), DONE);
    assert_eq!(upper.save_named("m/7", Names::Cleared(stamp)), saved(1));
    assert_eq!([upper.save_in_tree("m/6"), upper.save_in_tree("m/8/a")], [None, None]);
}

/// One author's progress in saving a path whose name a boundary cuts.
#[derive(Clone, Copy, PartialEq)]
enum Rival {
    New,
    Stamped(Stamp),
    Cleared(Stamp),
    Saved,
    Refused,
}

impl Rival {
    fn step(self, own: &mut Ring, path: &str, other: &mut Ring, [at, name]: [&str; 2]) -> Self {
        let outcome = match self {
            Self::New => own.save_named(path, Names::Tree),
            Self::Cleared(stamp) => own.save_named(path, Names::Cleared(stamp)),
            Self::Stamped(stamp) if other.clear(at, name) == DONE => return Self::Cleared(stamp),
            Self::Stamped(_) => return Self::Refused,
            ended => return ended,
        };
        match outcome {
            Outcome::Refused(Refusal::Uncleared(stamp)) => Self::Stamped(stamp),
            Outcome::Saved(_) => Self::Saved,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn of_a_file_and_a_folder_in_two_rings_just_one_gets_the_name_in_every_order() {
    for order in 0..256 {
        let [mut lower, mut upper] = Ring::with_project().halves_at("m/5");
        let mut of_file = Rival::New;
        let mut of_folder = Rival::New;
        let turns = (0..8).map(|bit| order >> bit & 1 == 1);
        for is_files_turn in turns.chain([true; 5]).chain([false; 5]) {
            if is_files_turn {
                of_file = of_file.step(&mut lower, "m", &mut upper, ["m/5", "m"]);
            } else {
                of_folder = of_folder.step(&mut upper, "m/7", &mut lower, ["m", "m/"]);
            }
        }
        let ends = [of_file, of_folder];
        assert!(ends.contains(&Rival::Saved) && ends.contains(&Rival::Refused), "order {order}");
    }
}

#[test]
fn a_split_voids_a_stamp() {
    let [mut lower, _] = Ring::with_project().halves_at("m/5");
    let stamp = lower.stamp_for("m");
    let [mut lowest, mut middle] = lower.halves_at("m/3");
    assert_eq!(middle.save_named("m/4", Names::Any), saved(1));
    assert!(matches!(lowest.save_named("m", Names::Cleared(stamp)), Outcome::Refused(Refusal::Uncleared(_))));
}

#[test]
fn an_update_that_keeps_a_pair_makes_no_other() {
    let pair = |path, name_bytes| vec![Clash { path, name_bytes }];
    let keeping = |op: Op, pairs| op.with_names(Names::Tree).keeping_pairs(pairs);
    let mut ring = Ring::with_paths(&["a", "b", "one", "two"]);
    let moved = |from: &str, to: &str| Move {
        from: from.into(),
        version: VersionNumber(1),
        content: Content::of_chunk(b""),
        to: to.into(),
        replaces: VersionNumber(0),
        path_tag: None,
    };
    let both = keeping(Op::Move(vec![moved("one", "a/f"), moved("two", "b/f")]), pair(0, 1));
    assert_eq!(ring.run(OWNER, file("a/f"), both), Outcome::Refused(Refusal::Clash(pair(1, 1)[0])));
    assert_eq!(ring.run(OWNER, file("a/f"), keeping(any_save(), pair(0, 1))), saved(1));

    let [mut lower, mut upper] = Ring::with_paths(&["a", "m", "z"]).halves_at("m/p");
    let below_a_file = upper.run(OWNER, file("m/p/f"), keeping(any_save(), pair(0, 3)));
    assert!(matches!(below_a_file, Outcome::Refused(Refusal::Uncleared(_))));
    assert!(matches!(lower.clear("m", "m/"), Outcome::Refused(Refusal::Clash(_))));
    assert_eq!(lower.clear("m/b", "m/b/"), DONE);
}
