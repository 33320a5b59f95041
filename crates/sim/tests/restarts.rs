//! Restarts that storms once broke on. See `journal/bugs-found.md`.

use std::time::Duration;

use keel_machine::RareEvent;
use keel_proof::ServerId;
use keel_sim::{Damage, Detail, Shape, Sim};

fn start_and_vote(sim: &mut Sim, server: ServerId) {
    sim.start(server);
    let started = sim.now();
    assert!(sim.run_until(Duration::from_secs(20), |sim| sim.has_voted_since(server, started)));
}

/// The member's next checkpoint would mend its log by chance, so several seeds are tried.
#[test]
fn an_epoch_learnt_from_a_copied_state_outlives_that_state() {
    for seed in 0..4 {
        let (mut sim, server) = (Sim::new(seed, Shape::tolerating(1), Detail::Faults), ServerId(3));
        sim.wipe(ServerId(2));
        start_and_vote(&mut sim, ServerId(2));
        sim.wipe(server);
        sim.run_for(Duration::from_secs(90));
        sim.start(server);
        assert!(
            sim.run_until(Duration::from_secs(20), |sim| sim.rare.contains_key(&RareEvent::CaughtUpByCopy))
        );

        sim.kill(server);
        start_and_vote(&mut sim, server);
        sim.damage(server, Damage::Index);
        start_and_vote(&mut sim, server);
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn a_new_key_outlives_a_crash_just_after_it_was_asked_for() {
    for seed in 0..4 {
        let (mut sim, server) = (Sim::new(seed, Shape::tolerating(1), Detail::Faults), ServerId(3));
        sim.wipe(server);
        sim.start(server);
        assert!(
            sim.run_until(Duration::from_secs(20), |sim| sim.rare.contains_key(&RareEvent::EnteredEpoch))
        );
        sim.cut_power(server);
        start_and_vote(&mut sim, server);
        assert_eq!(sim.rare[&RareEvent::StartedWithoutVoteLog], 1);
    }
}
