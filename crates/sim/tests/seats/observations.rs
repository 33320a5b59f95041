//! What a member of the catalog reports for balancing, when servers lie or cannot be asked.

use keel_admin::balance::Observer;
use keel_adversary::Attack;
use keel_proof::balance::Observation;
use keel_proof::{ServerId, Time};
use keel_sim::Sim;

use crate::{JOB, RING, cluster, save, secs};

/// The survey gets no answer from `unreachable`, as under a flood of strangers' requests.
fn observe(sim: &mut Sim, observer: &mut Observer, unreachable: Option<ServerId>) -> Observation {
    let (asked, job) = (Time(0) + sim.now(), sim.operate(async |operator| operator.survey().await));
    let mut survey = sim.finish(&job, JOB).unwrap();
    survey.voting.retain(|server, _| Some(*server) != unreachable);
    observer.observe(&sim.directory, (asked, &survey), &Default::default())
}

#[test]
fn a_primary_is_silent_only_if_its_fellow_members_miss_it_too() {
    let (mut sim, mut observer, victim) = (cluster(1, []), Observer::default(), ServerId(2));
    sim.attack(&[ServerId(1)], Attack::FalseLoad);
    sim.run_for(secs(3));
    assert_eq!(observe(&mut sim, &mut observer, Some(victim)).silent, [].into());
    sim.cut_power(victim);
    sim.run_for(secs(3));
    assert_eq!(observe(&mut sim, &mut observer, None).silent, [victim].into());
}

#[test]
fn a_lying_member_bends_neither_the_rate_nor_the_size_of_its_ring() {
    let (mut sim, mut observer) = (cluster(1, []), Observer::default());
    sim.attack(&[sim.leader(RING)], Attack::FalseLoad);
    sim.run_for(secs(3));
    let end = sim.now() + secs(10);
    assert!(observe(&mut sim, &mut observer, None).rings.is_empty(), "a rate takes two surveys");
    (0..25).for_each(|_| _ = save(&mut sim, 1, 100));
    sim.run_for(end - sim.now());
    let load = observe(&mut sim, &mut observer, None).rings[&RING].load;
    assert_eq!((load.updates_per_s, load.bytes), (2, 2500));
}
