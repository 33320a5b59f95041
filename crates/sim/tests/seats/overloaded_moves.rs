//! What a move, such as balancing orders, costs a ring whose links are full.

use std::time::Duration;

use keel_proof::{Condition, Outcome, SiteId};
use keel_sim::{Ask, Capacity, Detail, Shape, Sim};

use crate::{RING, begin_replacing, save};

/// How many saves succeed in 20 s, while users send more than twice what the leader's link carries.
fn saved_in_an_overload(seed: u64, has_move: bool) -> usize {
    let links = Some(Capacity { primary_mbit_s: Some(10), ..Capacity::default() });
    let shape = Shape {
        links,
        spares: (0..4).map(SiteId).collect(),
        secondaries: Vec::new(),
        ..Shape::tolerating(1)
    };
    let mut sim = Sim::new(seed, shape, Detail::Nothing);
    (0..20).for_each(|_| _ = save(&mut sim, 0, 1_000_000));
    let leader = sim.leader(RING);
    let _job = has_move.then(|| begin_replacing(&mut sim, vec![leader]));
    let calls = Vec::from_iter((0..1000).map(|nth| {
        let bytes = sim.rng.bytes(20_000).into();
        sim.run_for(Duration::from_millis(20));
        sim.ask(nth % 4, Ask::Save(sim.file(&nth.to_string()), bytes, Condition::Always))
    }));
    calls.iter().filter(|call| matches!(sim.history.call(**call).outcome(), Some(Outcome::Saved(_)))).count()
}

// Known issue K36.
#[test]
#[should_panic(expected = "a move makes the overload worse")]
fn a_move_costs_an_overloaded_ring_under_a_tenth_of_its_saves() {
    for seed in 1..=6 {
        let [without, with] = [false, true].map(|has_move| saved_in_an_overload(seed, has_move));
        assert!(
            with * 10 > without * 9,
            "a move makes the overload worse: {with} saves, and {without} without it"
        );
    }
}
