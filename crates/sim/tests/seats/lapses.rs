//! A log stops being sound a minute after its server stops (rule R1), and a recovery that gives up a quorum waits for that
//! (rule F9).

use std::time::Duration;

use keel_proof::limits::SOUND_FOR;
use keel_proof::{Outcome, ServerId, SiteId};
use keel_sim::{Detail, Node, Shape, Sim, key};

use crate::{JOB, begin_save, save, secs, servers};

/// Four members and three spare primaries. No secondary can vouch for a log.
fn cluster() -> Sim {
    let spares = (1..4).map(SiteId).collect();
    let mut sim =
        Sim::new(1, Shape { spares, secondaries: Vec::new(), ..Shape::tolerating(1) }, Detail::Faults);
    sim.run_for(secs(3));
    save(&mut sim, 1, 100);
    sim
}

/// The user has heard of no recovery.
fn confirms_a_save(sim: &mut Sim) -> bool {
    let call = begin_save(sim, 1, 100);
    matches!(sim.wait(call).outcome(), Some(Outcome::Saved(_)))
}

/// Recovers every ring that needs it, as the command does by default. Returns how long that took.
fn recover(sim: &mut Sim, lost: &[ServerId]) -> Duration {
    let began = sim.now();
    let lost = lost.to_vec();
    let job = sim.operate(async move |operator| {
        let plans = operator.plan_recovery(&operator.survey().await, &lost).await;
        let plans = Vec::from_iter(plans.into_values().map(Result::unwrap));
        operator.await_lapse(&plans, drop).await;
        operator.recover(&vec![key("administrator", 0)], &plans, |_| {}).await
    });
    let recovered = sim.finish(&job, SOUND_FOR + JOB).expect("the job ends").unwrap();
    assert!(!recovered.is_empty() && recovered.iter().all(Result::is_ok));
    sim.now() - began
}

#[test]
fn a_quorum_that_a_recovery_gave_up_confirms_nothing_when_it_comes_back() {
    let (mut sim, lost) = (cluster(), servers(1..4));
    lost.iter().for_each(|server| sim.kill(*server));
    recover(&mut sim, &lost);
    sim.shape.primaries().into_iter().for_each(|server| sim.kill(server));
    lost.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(15));
    assert!(!confirms_a_save(&mut sim));
}

#[test]
fn members_that_stop_together_for_a_minute_need_all_the_others_and_no_operator() {
    for (stop, needs_all) in [(SOUND_FOR - secs(2), false), (SOUND_FOR, true)] {
        let mut sim = cluster();
        servers(0..4).into_iter().for_each(|server| sim.kill(server));
        sim.run_for(stop);
        servers(1..4).into_iter().for_each(|server| sim.start(server));
        sim.run_for(secs(15));
        assert_eq!(confirms_a_save(&mut sim), !needs_all);
        sim.start(ServerId(0));
        sim.run_for(secs(8));
        assert!(confirms_a_save(&mut sim));
    }
}

#[test]
fn a_recovery_waits_only_for_a_quorum() {
    let (mut sim, lost) = (cluster(), servers(2..4));
    lost.iter().for_each(|server| sim.kill(*server));
    assert!(recover(&mut sim, &lost) < SOUND_FOR * 2 / 3);
}

#[test]
fn a_quorum_that_was_cut_off_for_long_and_stopped_just_before_the_recovery_confirms_nothing() {
    let (mut sim, lost) = (cluster(), servers(1..4));
    sim.isolate(&Vec::from_iter(lost.iter().copied().map(Node::Server)));
    sim.run_for(SOUND_FOR + secs(5));
    lost.iter().for_each(|server| sim.kill(*server));
    sim.reconnect();
    recover(&mut sim, &lost);
    sim.shape.primaries().into_iter().for_each(|server| sim.kill(server));
    lost.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(15));
    assert!(!confirms_a_save(&mut sim));
}

#[test]
fn a_survivors_clock_that_jumps_shortens_no_wait() {
    let (mut sim, lost) = (cluster(), servers(1..4));
    lost.iter().for_each(|server| sim.kill(*server));
    sim.set_clock(ServerId(0), 100_000);
    assert!(recover(&mut sim, &lost) >= SOUND_FOR);
}
