//! Every server follows the catalog, so a recovery's joiners may have followed a handover that no survivor heard of.

use keel_machine::RareEvent;
use keel_proof::{Epoch, Era, RingId, ServerId};
use keel_sim::key;
use keel_wire::Message;
use keel_wire::consensus::ToConsensus;

use crate::{JOB, cluster, secs, servers};

/// Server 3 is down while a spare takes server 0's seat. Then that spare and servers 0 to 2 are lost, and the catalog is
/// recovered from server 3.
fn recover_the_catalog(followers_hear_of_it: bool) {
    let mut sim = cluster(1, [0, 0, 1, 2]);
    let lost = servers([0, 1, 2, sim.shape.spare(0).0]);
    let mut absent = vec![ServerId(3), sim.shape.spare(1)];
    if !followers_hear_of_it {
        absent = sim.shape.servers().into_iter().filter(|server| !lost.contains(server)).collect();
    }
    // Long enough that the joiners cannot catch up by blocks.
    sim.run_for(secs(40));
    absent.iter().for_each(|server| sim.kill(*server));
    let job = sim.operate(async |operator| {
        let mut moves = operator.plan_replacement(&operator.survey().await, &servers([0]))?;
        moves.retain(|it| it.member_change.ring == RingId::CATALOG);
        operator.carry_out(&vec![key("administrator", 0)], &moves, |_| {}).await
    });
    sim.finish(&job, JOB).expect("the job ends").unwrap();
    sim.run_for(secs(2));
    lost.iter().for_each(|server| sim.cut_power(*server));
    // Otherwise the followers tell server 3 of the handover, and the recovery keeps it.
    sim.lose(|_, _, message| matches!(message, Message::Consensus(ToConsensus::Followed { tip: Some(tip), .. }) if tip.certificate.header.era == Era(0)));
    absent.iter().for_each(|server| sim.start(*server));
    sim.run_for(secs(2));

    let job = sim.operate(async move |operator| {
        let mut plans = operator.plan_recovery(&operator.survey().await, &lost).await;
        let plan = plans.remove(&RingId::CATALOG).unwrap().unwrap();
        assert_eq!(plan.next.epoch, Epoch(1), "the recovery keeps the handover");
        operator.recover(&vec![key("administrator", 0)], &[plan], |_| {}).await.unwrap().remove(0).unwrap();
    });
    let has_ended = sim.finish(&job, JOB).is_some();
    let has_conflict = sim.rare.contains_key(&RareEvent::SawForkedEpochs);
    assert!(has_ended || !has_conflict, "the joiners copy the dropped epoch again and again");
    assert!(has_ended, "the recovery does not end");
    let job = sim.operate(async |operator| {
        operator.watch(&operator.survey().await, &[RingId::CATALOG], &[]).await.stopped
    });
    assert_eq!(sim.finish(&job, JOB).unwrap(), [].into(), "the catalog is still stopped");
    sim.run_for(secs(20));
    let job = sim.operate(async |operator| operator.holdings(&servers([4, 5])).await);
    for (server, (held, _)) in sim.finish(&job, JOB).unwrap() {
        let shown = held.rings[0].certificate.as_ref().unwrap();
        assert!(shown.header.era > Era(0), "s{server} still follows the dropped epoch");
    }
}

#[test]
fn control_the_catalog_is_recovered_from_before_a_handover_that_no_follower_heard_of() {
    recover_the_catalog(false);
}

#[test]
fn the_catalog_is_recovered_though_its_joiners_have_followed_the_handover_that_it_lost() {
    recover_the_catalog(true);
}
