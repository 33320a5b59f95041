//! Rule E5: a ring goes on to later rules by a handover.

use keel_proof::*;

use crate::ring::*;

fn raise(epoch: u64, ruleset: Ruleset) -> Op {
    Op::RaiseRules { epoch: Epoch(epoch), ruleset }
}

fn born(ring: &Ring, path: &str) -> Height {
    ring.tip.state.latest(&file(path)).unwrap().unwrap().born
}

#[test]
fn e5_the_new_rules_begin_with_the_next_epoch() {
    let mut ring = Ring::with_project_under(Ruleset::FIRST);
    assert_eq!(ring.run(OWNER, file("old"), save(Condition::Always, b"")), saved(1));
    let founders = ring.rules.committee.clone();

    assert_eq!(ring.run(IDENTITY + 2, file(""), raise(0, Ruleset::SECOND)), DONE);
    assert_eq!(ring.tip.header.ruleset, Ruleset::FIRST);
    let mut chain = EpochChain::new(founders.clone());
    chain.extend(&Verifier::default(), &ring.epoch_changes).unwrap();
    assert_eq!(**chain.committee(), Committee { ruleset: Ruleset::SECOND, ..founders.successor(VIEW) });

    assert_eq!(ring.run(OWNER, file("new"), save(Condition::Always, b"")), saved(1));
    assert_eq!(ring.tip.header.ruleset, Ruleset::SECOND);
    assert_eq!((born(&ring, "old"), born(&ring, "new")), (Height(0), ring.tip.header.height));
}

#[test]
fn e5_only_a_member_raises_the_rules_and_only_to_later_ones_that_are_known() {
    let mut ring = Ring::with_project_under(Ruleset::FIRST);
    assert_eq!(ring.run(OWNER, file(""), raise(0, Ruleset::SECOND)), DENIED);
    assert_eq!(ring.run(IDENTITY, file(""), raise(1, Ruleset::SECOND)), OUTDATED);
    let unknown = Ruleset(Ruleset::NEWEST.0 + 1);
    let entry = ring.entry(IDENTITY, file(""), raise(0, unknown));
    assert_eq!(ring.rejection(entry), Invalid::Ruleset(unknown));

    assert_eq!(ring.run(IDENTITY, file(""), raise(0, Ruleset::SECOND)), DONE);
    for ruleset in [Ruleset::FIRST, Ruleset::SECOND] {
        assert_eq!(ring.run(IDENTITY, file(""), raise(1, ruleset)), OUTDATED);
    }
}

#[test]
fn e5_a_ring_goes_on_to_the_newest_rules_from_any_earlier_ones() {
    for earlier in (0..Ruleset::NEWEST.0).map(Ruleset) {
        let mut ring = Ring::with_project_under(earlier);
        assert_eq!(ring.put("a", 1), saved(1));
        assert_eq!(ring.run(IDENTITY, file(""), raise(0, Ruleset::NEWEST)), DONE);
        assert_eq!(ring.put("a", 2), saved(2));
        assert_eq!((ring.tip.header.ruleset, ring.numbers("a")), (Ruleset::NEWEST, vec![2, 1]));
    }
}
