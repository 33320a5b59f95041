//! Rule E11: an upgrade to the made-up next level, while a user keeps saving.

use std::time::Duration;

use keel_adversary::Attack;
use keel_proof::{RingId, Ruleset};
use keel_sim::{Sim, key};

use crate::*;

/// Restarts each server in turn with this build. Returns the longest wait for a save.
fn roll(sim: &mut Sim, build: Ruleset) -> Duration {
    let mut longest = Duration::ZERO;
    for server in sim.shape.servers() {
        sim.stop_gracefully(server);
        let until = sim.now() + secs(5);
        longest = longest.max(keep_saving(sim, &[100], |sim| !sim.is_running(server) || sim.now() > until));
        sim.install(server, build);
        sim.start(server);
        let until = sim.now() + secs(5);
        longest = longest.max(keep_saving(sim, &[100], |sim| sim.now() > until));
    }
    longest
}

fn begin_to_finish(sim: &mut Sim) -> keel_sim::Job<Result<(), keel_admin::Error>> {
    sim.operate(async |operator| operator.raise_level(&vec![key("administrator", 0)], Ruleset::MADE_UP).await)
}

fn are_all_at(sim: &Sim, level: Ruleset) -> bool {
    sim.rings().into_iter().all(|ring| sim.committee(ring).ruleset == level)
}

#[test]
fn e11_no_save_waits_a_second_while_the_servers_go_forward_back_and_forward_and_the_level_rises() {
    for faults in [1, 2] {
        let sim = &mut cluster(faults, []);
        keep_saving(sim, &[100], |sim| sim.now() > secs(5));
        let rolls = [Ruleset::MADE_UP, Ruleset::NEWEST, Ruleset::MADE_UP].map(|build| roll(sim, build));
        assert!(are_all_at(sim, Ruleset::NEWEST));
        let (job, until) = (begin_to_finish(sim), sim.now() + secs(15));
        let finishing = keep_saving(sim, &[100], |sim| sim.now() > until);
        assert!(matches!(sim.finish(&job, secs(0)), Some(Ok(()))) && are_all_at(sim, Ruleset::MADE_UP));
        println!("f = {faults}: the longest waits were {rolls:?}, and {finishing:?} while the level rose");
        assert!(rolls.into_iter().chain([finishing]).all(|wait| wait < secs(1)));
        assert_eq!(sim.check(), Ok(()));
    }
}

#[test]
fn e11_the_rings_follow_the_catalog_although_the_command_has_died() {
    let sim = &mut cluster(1, []);
    roll(sim, Ruleset::MADE_UP);
    begin_to_finish(sim);
    assert!(sim.run_until(secs(10), |sim| sim.committee(RingId::CATALOG).ruleset == Ruleset::MADE_UP));
    sim.operate(async |_| {});
    assert_eq!(sim.committee(RING).ruleset, Ruleset::NEWEST);
    assert!(sim.run_until(secs(10), |sim| are_all_at(sim, Ruleset::MADE_UP)));
    let latest = save(sim, 0, 100);
    audit(sim, latest);
}

/// The second command begins with the same directory as the first, and so announces each ring again.
#[test]
fn e11_a_faulty_leader_of_the_catalog_cannot_fail_a_command_whose_rings_another_has_announced() {
    let sim = &mut cluster(1, []);
    roll(sim, Ruleset::MADE_UP);
    let first = begin_to_finish(sim);
    assert!(matches!(sim.finish(&first, secs(15)), Some(Ok(()))));
    let liar = sim.leader(RingId::CATALOG);
    sim.attack(&[liar], Attack::CrowdOut);
    sim.run_for(secs(2));
    let second = begin_to_finish(sim);
    assert!(matches!(sim.finish(&second, secs(120)), Some(Ok(()))));
    assert!(sim.history.calls.last().is_some_and(|call| call.told().is_none()), "the attack had no effect");
}
