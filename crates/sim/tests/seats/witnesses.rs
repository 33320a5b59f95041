//! Rule F3: a plan says that nothing saved is lost only if enough survivors still hold all that they voted for.

use keel_admin::{Bytes, Error, Recovery};
use keel_client::core::Recency;
use keel_proof::{Command, Order, ServerId};
use keel_sim::{Damage, Detail, Node, Shape, Sim, key};

use crate::recoveries::recover;
use crate::{JOB, LARGE, RING, read, save, secs, servers};

/// Servers 0 to 2 have signed a save and checkpointed it, and are down. Server 3 has missed it, and runs.
fn after_a_save_without_server_3() -> Sim {
    let spares = [1, 2].map(keel_proof::SiteId).into();
    let mut sim =
        Sim::new(1, Shape { secondaries: Vec::new(), spares, ..Shape::tolerating(1) }, Detail::Faults);
    save(&mut sim, 0, 100);
    sim.run_for(secs(25));
    sim.kill(ServerId(3));
    save(&mut sim, 0, 100);
    sim.run_for(secs(25));
    servers(0..3).into_iter().for_each(|server| sim.kill(server));
    sim.run_for(secs(1));
    sim.start(ServerId(3));
    sim
}

fn lose_state(sim: &mut Sim, server: ServerId) {
    sim.damage(server, Damage::Index);
    sim.start(server);
    sim.run_for(secs(2));
}

fn plan(sim: &mut Sim, lost: Vec<ServerId>) -> Recovery {
    let job =
        sim.operate(async move |operator| operator.plan_recovery(&operator.survey().await, &lost).await);
    sim.finish(&job, JOB).unwrap().remove(&RING).unwrap().unwrap()
}

/// Signs a fence, and nothing after it.
struct Interrupted;

impl keel_admin::Authority for Interrupted {
    fn sign(&self, orders: Vec<Order>) -> Result<Vec<Order>, Error> {
        match orders[0].command {
            Command::Fence { .. } => vec![key("administrator", 0)].sign(orders),
            _ => Err(Error::Signing("interrupted".into())),
        }
    }
}

#[test]
fn a_survivor_that_has_lost_what_it_voted_for_is_no_witness() {
    let mut sim = after_a_save_without_server_3();
    lose_state(&mut sim, ServerId(0));
    let first = plan(&mut sim, servers(1..3));
    assert_eq!((first.witnesses(), first.stateless()), (0, servers([0])));

    // The fence moves the survivor's lock down, and a checkpoint follows.
    let job = sim.operate(async move |operator| operator.recover(&Interrupted, &[first], |_| {}).await);
    assert!(matches!(sim.finish(&job, JOB).unwrap(), Err(Error::Signing(_))));
    sim.run_for(secs(25));
    sim.kill(ServerId(0));
    sim.start(ServerId(0));
    assert_eq!(plan(&mut sim, servers(1..3)).witnesses(), 0);
    recover(&mut sim, &servers(1..3)).unwrap();
    save(&mut sim, 3, 100);
}

#[test]
fn members_that_have_all_lost_their_states_do_not_pass_for_a_ring_that_never_saved() {
    let mut sim = after_a_save_without_server_3();
    sim.kill(ServerId(3));
    servers(0..4).into_iter().for_each(|server| lose_state(&mut sim, server));
    let plan = plan(&mut sim, Vec::new());
    assert_eq!((plan.survivors.len(), plan.witnesses(), plan.held_until()), (4, 0, None));
}

#[test]
fn a_recovery_stops_if_its_witness_has_lost_its_state_since_the_plan() {
    let mut sim = after_a_save_without_server_3();
    sim.cut(&[keel_sim::Node::Server(ServerId(0))], &[keel_sim::Node::Server(ServerId(3))]);
    sim.start(ServerId(0));
    let plan = plan(&mut sim, servers(1..3));
    assert_eq!(plan.witnesses(), 1);
    lose_state(&mut sim, ServerId(0));
    sim.reconnect();
    let keys = vec![key("administrator", 0)];
    let job = sim.operate(async move |operator| operator.recover(&keys, &[plan], |_| {}).await);
    assert!(matches!(sim.finish(&job, JOB).unwrap().unwrap()[..], [Err(Error::FewerWitnesses(RING))]));
    assert!(read(&mut sim, 3, Recency::Fresh).is_err());
}

/// Server 3 has missed a large save, and server 2 has been admitted again with an empty disk. Neither has fetched it yet.
#[test]
fn survivors_that_are_still_fetching_content_do_not_vouch_for_it() {
    for is_wiped in [true, false] {
        let mut sim = crate::cluster(1, 0..2);
        sim.run_for(secs(2));
        sim.kill(ServerId(3));
        save(&mut sim, 0, LARGE);
        sim.run_for(secs(2));
        sim.lose(|_, _, message| matches!(message, keel_wire::Message::Chunks(_)));
        sim.start(ServerId(3));
        sim.run_for(secs(5));
        if is_wiped {
            sim.wipe(ServerId(2));
            sim.start(ServerId(2));
        }
        sim.run_for(secs(10));
        servers(0..2).into_iter().for_each(|server| sim.kill(server));
        let plan = plan(&mut sim, servers(0..2));
        assert_eq!((plan.witnesses(), plan.bytes()), (1, Bytes::Unproven));
    }
}

#[test]
fn a_count_does_not_vouch_for_the_content_of_later_saves() {
    for (is_wiped, bytes) in [(true, Bytes::Unproven), (false, Bytes::Counted)] {
        let mut sim = crate::cluster(1, 0..2);
        let is_cut = |from, to| matches!((from, to), (Node::Server(_), Node::Server(ServerId(3))));
        sim.run_for(secs(10));
        sim.lose(move |from, to, _| is_cut(from, to));
        save(&mut sim, 0, LARGE);
        sim.run_for(secs(2));
        sim.lose(move |from, to, message| {
            matches!(message, keel_wire::Message::Chunks(_)) || is_cut(from, to)
        });
        if is_wiped {
            sim.wipe(ServerId(2));
            sim.start(ServerId(2));
        }
        sim.run_for(secs(10));
        servers(0..2).into_iter().for_each(|server| sim.kill(server));
        assert_eq!(plan(&mut sim, servers(0..2)).bytes(), bytes);
    }
}

#[test]
fn a_survivor_testifies_to_the_votes_whose_state_it_has_lost() {
    let mut sim = after_a_save_without_server_3();
    lose_state(&mut sim, ServerId(0));
    let first = plan(&mut sim, servers(1..3));
    let job = sim.operate(async move |operator| operator.recover(&Interrupted, &[first], |_| {}).await);
    assert!(matches!(sim.finish(&job, JOB).unwrap(), Err(Error::Signing(_))));
    let seats = plan(&mut sim, servers(1..3)).found.seats;
    let [stateless, behind] = [0, 3].map(|it| seats[&ServerId(it)].testimony.unwrap().testimony.held);
    // So its word does not confirm a recovery from the other's header.
    assert!(stateless > behind, "{stateless:?} {behind:?}");
}
