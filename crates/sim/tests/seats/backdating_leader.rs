//! A leader whose stamps are within the tolerance must not keep a joiner out.

use std::time::Duration;

use keel_adversary::Attack;
use keel_proof::{Condition, ServerId, SiteId};
use keel_sim::{Ask, Detail, Shape, Sim, key};

use crate::RING;

/// The leader stamps its headers this much early, and is otherwise honest. The operator replaces it.
fn replace_the_leader(early_ms: i64) {
    replace_the_leader_after(|sim, leader| sim.set_clock(leader, -early_ms));
}

fn replace_the_leader_after(fault: impl FnOnce(&mut Sim, ServerId)) {
    let mut sim = Sim::new(1, Shape { spares: vec![SiteId(1)], ..Shape::tolerating(1) }, Detail::Nothing);
    let leader = sim.leader(RING);
    fault(&mut sim, leader);
    sim.run_for(Duration::from_secs(10));
    let job = sim.operate(async move |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &[leader])?;
        moves.retain(|planned| planned.member_change.ring == RING);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    let result = sim.finish(&job, Duration::from_secs(600)).expect("the job ends");
    let saves =
        sim.call(0, Ask::Save(sim.file("file"), vec![1].into(), Condition::Always)).outcome().is_some();
    assert!(
        result.is_ok(),
        "{result:?}; it still leads: {}; the ring saves: {saves}",
        sim.leader(RING) == leader
    );
}

#[test]
fn control_a_leader_that_stamps_one_second_early_is_replaced() {
    replace_the_leader(1000);
}

#[test]
fn a_leader_that_stamps_2_8_seconds_early_is_replaced() {
    replace_the_leader(2800);
}

#[test]
fn a_leader_that_stamps_two_seconds_early_is_replaced() {
    replace_the_leader(2000);
}

#[test]
fn a_liar_that_backdates_its_headers_is_replaced() {
    replace_the_leader_after(|sim, leader| _ = sim.attack(&[leader], Attack::Backdate));
}
