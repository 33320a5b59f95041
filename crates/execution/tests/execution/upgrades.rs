//! Rules E5 and E11: a ring goes on to later rules by a handover. Rule E12: sites take turns.

use std::time::Duration;

use keel_proof::catalog::{Record, Turn, turn_key};
use keel_proof::content::Content;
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
    let mut ring = Ring::with_project_under(Ruleset::V0);
    assert_eq!(ring.run(OWNER, file("old"), save(Condition::Always, b"")), saved(1));
    let founders = ring.rules.committee.clone();

    assert_eq!(ring.run(IDENTITY + 2, file(""), raise(0, Ruleset::V1)), DONE);
    assert_eq!(ring.tip.header.ruleset, Ruleset::V0);
    let mut chain = EpochChain::new(founders.clone());
    chain.extend(&Verifier::default(), &ring.epoch_changes).unwrap();
    assert_eq!(**chain.committee(), Committee { ruleset: Ruleset::V1, ..founders.successor(VIEW) });

    assert_eq!(ring.run(OWNER, file("new"), save(Condition::Always, b"")), saved(1));
    assert_eq!(ring.tip.header.ruleset, Ruleset::V1);
    assert_eq!((born(&ring, "old"), born(&ring, "new")), (Height(0), ring.tip.header.height));
}

#[test]
fn e5_only_a_member_raises_the_rules_and_only_to_later_ones_that_are_known() {
    let mut ring = Ring::with_project_under(Ruleset::V0);
    assert_eq!(ring.run(OWNER, file(""), raise(0, Ruleset::V1)), DENIED);
    assert_eq!(ring.run(IDENTITY, file(""), raise(1, Ruleset::V1)), OUTDATED);
    let unknown = Ruleset(Ruleset::NEWEST.0 + 1);
    let entry = ring.entry(IDENTITY, file(""), raise(0, unknown));
    assert_eq!(ring.rejection(entry), Invalid::Ruleset(unknown));

    assert_eq!(ring.run(IDENTITY, file(""), raise(0, Ruleset::V1)), DONE);
    for ruleset in [Ruleset::V0, Ruleset::V1] {
        assert_eq!(ring.run(IDENTITY, file(""), raise(1, ruleset)), OUTDATED);
    }
}

#[test]
fn e5_a_ring_goes_on_to_the_first_level_from_any_earlier_rules() {
    for earlier in (0..Ruleset::FIRST_LEVEL.0).map(Ruleset) {
        let mut ring = Ring::with_project_under(earlier);
        assert_eq!(ring.put("a", 1), saved(1));
        assert_eq!(ring.run(IDENTITY, file(""), raise(0, Ruleset::FIRST_LEVEL)), DONE);
        assert_eq!(ring.put("a", 2), saved(2));
        assert_eq!((ring.tip.header.ruleset, ring.numbers("a")), (Ruleset::FIRST_LEVEL, vec![2, 1]));
    }
}

/// The levels at which a catalog that was founded at level 3 proves a project's record from a copy.
fn has_copies_at_each_level() -> [bool; 3] {
    let mut catalog = Ring::catalog_under(Ruleset::V3);
    [3, 4, 5].map(|level| {
        if catalog.rules.committee.ruleset < Ruleset(level) {
            catalog.raise_level();
        }
        catalog.idle(2);
        catalog.tip.state.is_open_to_all(&Query::Latest(Record::Project(project()).key())).unwrap()
    })
}

#[test]
fn q13_the_catalog_proves_from_copies_only_once_it_serves_no_client_of_level_3() {
    assert_eq!(has_copies_at_each_level(), [false, false, true]);
    let founded_later = Ring::catalog_under(Ruleset::V4).tip.state;
    assert_eq!(founded_later.is_open_to_all(&Query::Latest(Record::Project(project()).key())), Ok(true));
}

const NEXT: Ruleset = Ruleset::MADE_UP;
const STRANGER: u32 = 999;

fn upgraded(mut ring: Ring) -> Ring {
    ring.rules.verifier = Verifier::default().at_level(NEXT);
    ring
}

fn order(catalog: &Ring, level: Ruleset, signers: &[u32]) -> ProvenOrder {
    let directory = &catalog.rules.directory;
    let order = directory.order(catalog.time, Command::RaiseLevel(level));
    let order = signers.iter().fold(order, |order, signer| order.signed_by(&key(*signer)));
    ProvenOrder::new(directory.founding.founding_summary(), Vec::new(), order)
}

fn obey(ring: &mut Ring, order: &ProvenOrder) -> Outcome {
    ring.run(STRANGER, ring.rules.committee.range.start.clone(), Op::RaiseLevel(order.clone().into()))
}

#[test]
fn e11_only_an_order_that_the_catalog_has_obeyed_raises_a_ring() {
    let (mut catalog, mut ring) = (upgraded(Ring::catalog()), upgraded(Ring::with_project()));
    let founders = ring.rules.committee.clone();
    let (unsigned, signed) =
        (order(&catalog, NEXT, &ADMINISTRATORS[..1]), order(&catalog, NEXT, &ADMINISTRATORS));
    let of_a_member = ring.entry(IDENTITY, file(""), raise(0, NEXT));
    assert_eq!(ring.rejection(of_a_member), Invalid::Ruleset(NEXT));
    assert_eq!([obey(&mut catalog, &unsigned), obey(&mut ring, &signed)], [DENIED, OUTDATED]);

    assert_eq!([obey(&mut catalog, &signed), obey(&mut catalog, &signed)], [DONE, OUTDATED]);
    ring.wait(limits::ORDER_LIFETIME * 2);
    assert_eq!(ring.run(STRANGER, file(""), Op::FollowCatalog(catalog.epoch_changes.clone())), DONE);
    assert_eq!([obey(&mut ring, &unsigned), obey(&mut ring, &signed)], [DENIED, DONE]);

    let mut chain = EpochChain::new(founders);
    chain.extend(&Verifier::default(), &ring.epoch_changes).unwrap();
    assert_eq!((chain.committee().ruleset, chain.order_for_level(NEXT)), (NEXT, Some(&signed)));
}

#[test]
fn e11_an_order_that_was_given_up_raises_nothing() {
    let mut catalog = upgraded(Ring::catalog());
    let signed = order(&catalog, NEXT, &ADMINISTRATORS);
    catalog.wait(limits::ORDER_LIFETIME * 2);
    assert_eq!(obey(&mut catalog, &signed), OUTDATED);
}

#[test]
fn e11_a_member_neither_votes_for_a_level_that_it_does_not_know_nor_executes_it() {
    let mut catalog = Ring::catalog();
    let signed = order(&catalog, NEXT, &ADMINISTRATORS);
    let entry = catalog.entry(STRANGER, turn_key(), Op::RaiseLevel(signed.clone().into()));
    assert_eq!(catalog.rejection(entry), Invalid::Ruleset(NEXT));

    let mut catalog = upgraded(catalog);
    assert_eq!(obey(&mut catalog, &signed), DONE);
    let (block, _) = catalog.draft().finish().unwrap();
    catalog.rules.verifier = Verifier::default();
    assert_eq!(catalog.check(&block).err(), Some(Invalid::Ruleset(NEXT).into()));
}

#[test]
fn e11_no_ring_is_founded_above_the_level() {
    let mut catalog = upgraded(Ring::catalog());
    let ahead = [(0, Record::Ring(RingPlan { ruleset: NEXT, ..plan(2) }))];
    assert_eq!(catalog.publish(&ahead), INVALID);
    let signed = order(&catalog, NEXT, &ADMINISTRATORS);
    assert_eq!([obey(&mut catalog, &signed), catalog.publish(&ahead)], [DONE, DONE]);
}

#[test]
fn e11_a_chain_takes_no_level_from_stolen_keys() {
    let mut ring = Ring::with_project();
    let founders = ring.rules.committee.clone();
    ring.tip.successors = vec![Committee { ruleset: NEXT, ..founders.successor(VIEW) }];
    ring.tip.header.handover = Some(Header::digest_of_successors(&ring.tip.successors));
    let forged = ring.tip.handover(&ring.evidence(&Query::Latest(file("a"))).0).unwrap();
    assert_eq!(
        EpochChain::new(founders).extend(&Verifier::default(), &[forged]),
        Err(Invalid::Malformed("no order raises a handover's level"))
    );
}

#[test]
fn e11_a_recovery_that_has_not_heard_of_the_level_drops_it() {
    let mut catalog = upgraded(Ring::catalog());
    let (founders, last) = (catalog.rules.committee.clone(), catalog.tip.header.clone());
    let signed = order(&catalog, NEXT, &ADMINISTRATORS);
    assert_eq!(obey(&mut catalog, &signed), DONE);
    assert_eq!(catalog.run(IDENTITY, turn_key(), Op::MadeUp), DONE);
    let mut chain = EpochChain::new(founders.clone());
    chain.extend(&Verifier::default(), &catalog.epoch_changes).unwrap();

    for (last, is_taken) in [(catalog.tip.header.clone(), false), (last, true)] {
        let next = founders.successor(VIEW).recovering_from(last.hash());
        let command = Command::Recover { last: last.into(), next: next.into(), position: None };
        let order = catalog.rules.directory.order(catalog.time, command);
        let order = ADMINISTRATORS.iter().fold(order, |order, signer| order.signed_by(&key(*signer)));
        let recovery = EpochChange::Recovery(ProvenOrder { order, ..signed.clone() }.into());
        assert_eq!(chain.extend(&Verifier::default(), &[recovery]).is_ok(), is_taken);
    }
    assert_eq!(chain.committee().ruleset, Ruleset::NEWEST);
}

fn take_turn(catalog: &mut Ring, (author, holder): (u32, u32), server: u32, minutes: u64) -> Outcome {
    let until = catalog.time + Duration::from_secs(minutes * 60);
    let turn = Record::Turn(Turn { holder: public(holder), servers: [ServerId(server)].into(), until });
    let (content, metadata) = (Content::of_chunk(&[]), turn.to_metadata());
    catalog.run(author, turn_key(), Op::Save { condition: Condition::Always, content, metadata })
}

#[test]
fn e12_a_turn_bars_every_other_until_it_ends() {
    const BARRED: Outcome = Outcome::Refused(Refusal::Overtaken);
    let catalog = &mut Ring::catalog();
    assert_eq!(take_turn(catalog, (STRANGER, STRANGER), 0, 10), DENIED);
    assert_eq!(take_turn(catalog, (OWNER, OWNER), 0, 13 * 60), INVALID);
    assert_eq!(take_turn(catalog, (OWNER, OWNER), 0, 10), saved(1));
    assert_eq!(take_turn(catalog, (GUEST, OWNER), 0, 0), DENIED);
    assert_eq!(take_turn(catalog, (GUEST, GUEST), 0, 0), BARRED);
    assert_eq!(take_turn(catalog, (OWNER, OWNER), 1, 10), BARRED);
    assert_eq!(take_turn(catalog, (OWNER, OWNER), 0, 0), saved(2));
    assert_eq!(take_turn(catalog, (GUEST, GUEST), 1, 10), saved(3));
    catalog.wait(Duration::from_secs(600));
    assert_eq!(take_turn(catalog, (OWNER, OWNER), 0, 10), saved(4));
    assert_eq!(take_turn(catalog, (GUEST, GUEST), 1, 10), BARRED);
    assert_eq!(catalog.publish(&[(1, user(OWNER, true))]), DONE);
    assert_eq!(take_turn(catalog, (GUEST, GUEST), 1, 10), saved(5));
}
