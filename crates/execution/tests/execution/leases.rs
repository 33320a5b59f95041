//! Rule X12: leases, and the moves and saves that they keep out.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use keel_proof::content::Content;
use keel_proof::lease::LeaseKind::{Exclusive, Shared};
use keel_proof::lease::Want::{End, Renew, Take};
use keel_proof::lease::*;
use keel_proof::provided::Guard;
use keel_proof::*;

use crate::ring::*;

const LOCKED: Outcome = Outcome::Refused(Refusal::Leased(Rival::File));
const MOVING: Outcome = Outcome::Refused(Refusal::Leased(Rival::Folder));
const LAPSED: Outcome = Outcome::Refused(Refusal::Lapsed);

fn change(holder: u64, want: Want, kind: LeaseKind, path: &str) -> Op {
    static SERIAL: AtomicU64 = AtomicU64::new(1);
    let serial = SERIAL.fetch_add(1, Relaxed);
    Op::Lease(Box::new(LeaseChange { path: path.into(), kind, holder: Holder(holder), serial, want }))
}

fn move_of(from: &str, to: &str) -> Op {
    Op::Move(vec![Move {
        from: from.into(),
        version: VersionNumber(1),
        content: Content::of_chunk(b""),
        to: to.into(),
        replaces: VersionNumber(0),
        path_tag: None,
    }])
}

impl Ring {
    fn lease(&mut self, holder: u64, want: Want, kind: LeaseKind, path: &str) -> Outcome {
        self.run(OWNER, file(path), change(holder, want, kind, path))
    }

    fn save_under_lease(&mut self, holder: u64, path: &str) -> Outcome {
        let guarded = save(Condition::Always, b"").provided(vec![Guard::Leased(path.into())]);
        self.run(OWNER, file(path), guarded.by_holder(Holder(holder)))
    }

    fn leases_of(&self, path: &str) -> Vec<Lease> {
        match self.tip.state.prove(&self.tip.header.range, &Query::Leases(file(path))).unwrap().0 {
            Found::Leases(leases, _) => leases,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_lease_keeps_out_just_those_that_it_excludes() {
    for (held, asked, outcome) in [
        ((Exclusive, "a/f"), (Exclusive, "a/f"), LOCKED),
        ((Exclusive, "a/f"), (Shared, "a/f"), LOCKED),
        ((Shared, "a/f"), (Exclusive, "a/f"), LOCKED),
        ((Shared, "a/f"), (Shared, "a/f"), DONE),
        ((Exclusive, "a/f"), (Exclusive, "a/f2"), DONE),
        ((Exclusive, "a/f2"), (Exclusive, "a/f"), DONE),
        ((Shared, "a/b/f"), (Exclusive, "a/"), LOCKED),
        ((Exclusive, "a/"), (Shared, "a/b/f"), MOVING),
        ((Exclusive, "a/"), (Exclusive, "a/"), MOVING),
        ((Exclusive, "a/"), (Exclusive, "a/b/"), MOVING),
        ((Exclusive, "a/b/"), (Exclusive, "a/"), MOVING),
        ((Exclusive, "a/"), (Exclusive, "a"), DONE),
        ((Exclusive, "a0"), (Exclusive, "a/"), DONE),
        ((Shared, "a/f"), (Exclusive, ""), LOCKED),
        ((Exclusive, ""), (Exclusive, "f"), MOVING),
        ((Exclusive, ""), (Shared, "a/b/f"), MOVING),
        ((Exclusive, ""), (Exclusive, ""), MOVING),
    ] {
        let mut ring = Ring::with_project();
        assert_eq!(ring.lease(1, Take, held.0, held.1), DONE);
        assert_eq!(ring.lease(2, Take, asked.0, asked.1), outcome, "{held:?} {asked:?}");
        assert_eq!(ring.lease(1, End, held.0, held.1), DONE);
        assert_eq!(ring.lease(2, Take, asked.0, asked.1), DONE);
        assert_eq!(ring.lease(2, Take, held.0, held.1), DONE);
    }
}

#[test]
fn a_lapsed_lease_is_its_holders_until_a_rival_passes_it() {
    let mut ring = Ring::with_project();
    ring.lease(1, Take, Exclusive, "f");
    ring.wait(LASTS - Duration::from_secs(5));
    assert_eq!(ring.lease(2, Take, Shared, "f"), LOCKED);
    ring.wait(LASTS);
    assert_eq!(ring.save_under_lease(1, "f"), saved(1));
    assert_eq!(ring.lease(1, Renew, Exclusive, "f"), DONE);
    assert_eq!(ring.lease(2, Take, Shared, "f"), LOCKED);
    ring.wait(LASTS);
    assert_eq!([Take, End].map(|want| ring.lease(2, want, Shared, "f")), [DONE; 2]);
    assert_eq!(ring.lease(1, Renew, Exclusive, "f"), LAPSED);
    assert_eq!(ring.save_under_lease(1, "f"), LAPSED);
}

#[test]
fn only_a_writer_has_a_lease_and_only_her_own() {
    let mut ring = Ring::with_project();
    ring.lease(1, Take, Exclusive, "f");
    for (right, outcome) in [(Right::Read, DENIED), (Right::Write, LOCKED)] {
        ring.run(OWNER, file(""), Op::Share { grants: vec![(public(GUEST), Some(right))] });
        ring.run(GUEST, file("f"), change(1, End, Exclusive, "f"));
        assert_eq!(ring.run(GUEST, file("f"), change(1, Take, Exclusive, "f")), outcome);
    }
    let elsewhere = ring.entry(OWNER, file("g"), change(1, Take, Exclusive, "f"));
    assert!(matches!(ring.rejection(elsewhere), Invalid::Malformed(_)));
}

#[test]
fn an_end_that_was_held_up_leaves_a_later_lease() {
    let mut ring = Ring::with_project();
    let end = change(1, End, Exclusive, "f");
    ring.lease(1, Take, Exclusive, "f");
    assert_eq!(ring.run(OWNER, file("f"), end), Outcome::Refused(Refusal::Overtaken));
    assert_eq!(ring.leases_of("f").len(), 1);
}

#[test]
fn only_its_holder_moves_a_file_from_under_a_lease() {
    for (kind, path, outcome) in [(Shared, "a/f", LOCKED), (Exclusive, "a/", MOVING)] {
        let mut ring = Ring::with_project();
        for path in ["a/f", "a/g", "z"] {
            ring.run(OWNER, file(path), save(Condition::Always, b""));
        }
        ring.lease(1, Take, kind, path);
        assert_eq!(ring.run(OWNER, file("b"), move_of("a/f", "b")), outcome);
        assert_eq!(ring.run(OWNER, file("b"), move_of("a/f", "b").by_holder(Holder(2))), outcome);
        let guarded = move_of("z", "y").provided(vec![Guard::Unleased("a/".into())]);
        assert_eq!(ring.run(OWNER, file("y"), guarded.clone()), outcome);
        assert_eq!(ring.run(OWNER, file("b"), move_of("a/f", "b").by_holder(Holder(1))), saved(1));
        ring.wait(LASTS);
        assert_eq!(ring.run(OWNER, file("y"), guarded), saved(1));
        assert_eq!(ring.lease(1, Renew, kind, path), LAPSED);
    }
}

#[test]
fn a_lease_keeps_out_the_delete_that_ends_a_move_between_rings() {
    for (kind, path, outcome) in [(Shared, "a/f", LOCKED), (Exclusive, "a/", MOVING)] {
        let mut ring = Ring::with_project();
        ring.run(OWNER, file("a/f"), save(Condition::Always, b""));
        ring.lease(1, Take, kind, path);
        let delete =
            Op::Delete { condition: Condition::Always }.provided(vec![Guard::Unleased("a/f".into())]);
        assert_eq!(ring.run(OWNER, file("a/f"), delete.clone()), outcome);
        ring.wait(LASTS);
        assert_eq!(ring.run(OWNER, file("a/f"), delete), saved(2));
        assert_eq!(ring.lease(1, Renew, kind, path), LAPSED);
    }
}

#[test]
fn a_folders_lease_keeps_out_anothers_exclusive_create_from_ruleset_4() {
    let create = |holder| {
        save(Condition::Absent, b"").provided(vec![Guard::Unleased("a/f".into())]).by_holder(Holder(holder))
    };
    for holder in [1, 2] {
        let mut ring = Ring::with_project_under(Ruleset::V3);
        assert_eq!(ring.run(OWNER, file("a/f"), create(2)), Outcome::Refused(Refusal::Invalid));
        ring.raise_level();
        ring.lease(1, Take, Exclusive, "a/");
        assert_eq!(ring.run(OWNER, file("a/f"), create(2)), MOVING);
        assert_eq!(ring.run(OWNER, file("a/g"), save(Condition::Absent, b"")), saved(1));
        if holder == 2 {
            ring.wait(LASTS);
        }
        assert_eq!(ring.run(OWNER, file("a/f"), create(holder)), saved(1));
        assert_eq!(ring.lease(1, Renew, Exclusive, "a/"), if holder == 2 { LAPSED } else { DONE });
    }
}

#[test]
fn each_half_of_a_split_keeps_the_leases_that_bear_on_it() {
    let mut ring = Ring::with_project();
    for path in ["m/1", "m/9"] {
        ring.run(OWNER, file(path), save(Condition::Always, b""));
    }
    ring.lease(1, Take, Exclusive, "m/");
    ring.lease(1, Take, Exclusive, "m/9");
    let [mut lower, mut upper] = ring.halves_at("m/5");
    for half in [&mut lower, &mut upper] {
        half.wait(Duration::from_secs(2));
        half.commit(half.draft());
    }
    assert_eq!(lower.lease(2, Take, Shared, "m/1"), MOVING);
    assert_eq!(upper.lease(2, Take, Shared, "m/7"), MOVING);
    assert_eq!(lower.lease(1, End, Exclusive, "m/"), DONE);
    assert_eq!(upper.run(OWNER, file("m/5"), change(1, End, Exclusive, "m/")), DONE);
    assert_eq!(lower.lease(2, Take, Exclusive, "m/"), DONE);
    assert_eq!(upper.run(OWNER, file("m/5"), change(2, Take, Exclusive, "m/")), LOCKED);
}

#[test]
fn e5_a_projects_top_has_no_lease_under_ruleset_3_and_a_later_ring_checks_no_folders() {
    let mut ring = Ring::with_project_under(Ruleset::V3);
    let top = LeaseChange { path: String::new(), kind: Exclusive, holder: Holder(1), serial: 1, want: Take };
    let entry = ring.entry(OWNER, file(""), Op::Lease(top.into()));
    assert!(matches!(ring.rejection(entry), Invalid::Ruleset(_) | Invalid::Malformed(_)));

    ring.run(OWNER, file("m/7"), save(Condition::Always, b""));
    assert_eq!(ring.lease(1, Take, Exclusive, "m/"), DONE);
    let [_, mut upper] = ring.halves_at("m/5");
    let delete = Op::Delete { condition: Condition::Always };
    let delete = delete.provided(vec![Guard::Leased("m/".into())]).by_holder(Holder(1));
    assert_eq!(upper.run(OWNER, file("m/7"), delete.clone()), Outcome::Refused(Refusal::SpansRings));
    upper.raise_level();
    assert_eq!(upper.run(OWNER, file("m/7"), delete), saved(2));
}

#[test]
fn a_folders_lease_guards_a_delete_in_each_of_its_rings_until_a_lock_passes_it() {
    for folder in ["m/", ""] {
        let mut ring = Ring::with_project();
        for path in ["m/7", "m/8"] {
            ring.run(OWNER, file(path), save(Condition::Always, b""));
        }
        ring.lease(1, Take, Exclusive, folder);
        let [_, mut upper] = ring.halves_at("m/5");
        upper.wait(LASTS * 2);
        upper.commit(upper.draft());
        let delete = Op::Delete { condition: Condition::Always };
        let delete = delete.provided(vec![Guard::Leased(folder.into())]).by_holder(Holder(1));
        assert_eq!(upper.run(OWNER, file("m/7"), delete.clone()), saved(2));
        assert_eq!(upper.lease(2, Take, Exclusive, "m/9"), DONE);
        assert_eq!(upper.run(OWNER, file("m/8"), delete), LAPSED);
    }
}

#[test]
fn a_lease_that_nobody_ends_is_dropped_after_a_day() {
    let mut ring = Ring::with_project();
    ring.lease(1, Take, Exclusive, "f");
    for step in 1..=26 * 12 {
        ring.wait(Duration::from_secs(300));
        ring.commit(ring.draft());
        assert!(step > 24 * 12 || ring.leases_of("f").len() == 1);
    }
    assert_eq!(ring.tip.state.change().count_of_leases(file("").project), Ok(None));
}

#[test]
fn a_guest_has_leases_only_where_she_may_write() {
    let mut ring = Ring::with_project();
    for (folder, right) in [("a/hers/", Right::Write), ("drop/", Right::Add), ("read/", Right::Read)] {
        let grant = grant::GrantChange {
            who: public(GUEST),
            folder: folder.into(),
            right: Some(right),
            until: None,
            link: None,
        };
        assert_eq!(ring.run(OWNER, file(""), Op::Grant(grant.into())), DONE);
    }
    for (path, outcome) in [("a/hers/f", DONE), ("a/hers/d/", DONE), ("drop/f", DENIED), ("read/f", DENIED)] {
        assert_eq!(ring.run(GUEST, file(path), change(1, Take, Exclusive, path)), outcome, "{path}");
    }
    assert_eq!(ring.run(GUEST, file("a/hers/f"), change(1, Take, Exclusive, "a/")), DENIED);
}
