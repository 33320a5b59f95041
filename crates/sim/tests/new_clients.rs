//! A client whose connections to other sites are not open yet saves through its own site's member, or a secondary there.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use keel_adversary::Attack;
use keel_proof::content::{ChunkId, Content};
use keel_proof::{Blob, Condition, Epoch, Outcome, RingId, ServerId, SiteId};
use keel_sim::{Ask, Detail, Node, START_TIME, SeededRng, Shape, Sim, key};
use keel_wire::Message;
use keel_wire::chunks::{Errand, ToChunks, Transfer};
use keel_wire::consensus::ToConsensus;

/// A user and a member at one site, which is not the project's home.
const USER: usize = 2;
const LOCAL: ServerId = ServerId(2);

fn cluster() -> Sim {
    let mut sim = Sim::new(1, Shape::tolerating(2), Detail::Faults);
    sim.run_for(Duration::from_secs(30));
    sim
}

#[track_caller]
fn save(sim: &mut Sim, length: usize) -> Duration {
    let bytes = Blob::from(SeededRng::new(sim.history.calls.len() as u64).bytes(length));
    let began = sim.now();
    let call = sim.call(USER, Ask::Save(sim.file("a"), bytes, Condition::Always));
    assert!(matches!(call.outcome(), Some(Outcome::Saved(_))), "{:?}", call.ended);
    sim.now() - began
}

#[test]
fn a_save_waits_for_no_connection_to_another_site() {
    for length in [4096, 100_000] {
        let connected = save(&mut cluster(), length);
        let mut sim = cluster();
        sim.forget_connections(USER);
        sim.lose(|from, to, _| from == Node::User(USER) && to != Node::Server(LOCAL));
        for _ in 0..4 {
            let took = save(&mut sim, length);
            assert!(
                took < connected + Duration::from_millis(25),
                "{length} bytes: {took:?}, and {connected:?}"
            );
        }
        assert_eq!((sim.leader(RingId(1)), sim.check()), (ServerId(1), Ok(())));
    }
}

#[test]
fn a_faulty_courier_costs_no_more_than_a_faulty_entry() {
    for attack in [Attack::Lie, Attack::Silent, Attack::FalseBusy] {
        let [connected, new] = [false, true].map(|is_new| {
            let mut sim = cluster();
            sim.attack(&[LOCAL], attack);
            if is_new {
                sim.forget_connections(USER);
            }
            save(&mut sim, 100_000)
        });
        assert!(new < connected + Duration::from_millis(25), "{attack:?}: {new:?}, and {connected:?}");
    }
}

#[test]
fn a_member_takes_an_errand_once_and_only_from_the_courier_that_a_writer_has_just_named() {
    let (writer, stranger) = (key("user", USER as u32), key("stranger", 0));
    for (user, signer, courier, age_s, expected) in [
        (&writer, &writer, LOCAL, 0, 1),
        (&writer, &stranger, LOCAL, 0, 0),
        (&stranger, &stranger, LOCAL, 0, 0),
        (&writer, &writer, ServerId(3), 0, 0),
        (&writer, &writer, LOCAL, 25, 0),
    ] {
        let (mut sim, member, bytes) = (cluster(), ServerId(0), Blob::from(vec![7; 100_000]));
        let (ring, project, content) = (RingId(1), sim.projects[0], Content::of_chunk(&bytes));
        let time = START_TIME + sim.now() - Duration::from_secs(age_s);
        let errand = Errand { user: user.public(), courier, ring, epoch: Epoch(0), project, content, time };
        let signature = signer.sign(&errand.digest(sim.directory.cluster));
        let receipts = Rc::new(RefCell::new(0));
        let seen = Rc::clone(&receipts);
        sim.lose(move |_, _, message| {
            *seen.borrow_mut() += usize::from(matches!(message, Message::Chunks(ToChunks::Receipt(..))));
            false
        });
        let (chunk, message) =
            (ChunkId { project, hash: content.root }, Transfer::Push { bytes, relays: Vec::new() });
        let asked = ToChunks::Errand { errand: Box::new(errand), signature, source: LOCAL };
        for message in [ToChunks::Member { ring, chunk, message }, asked.clone(), asked] {
            sim.forge(LOCAL, Node::Server(member), Message::Chunks(message));
            sim.run_for(Duration::from_secs(1));
        }
        assert_eq!((receipts.take(), sim.holds(member, project, content.root)), (expected, expected == 1));
    }
}

/// A cluster, a user at a site with no member, and the secondary there.
fn site_without_a_member(faults: usize) -> (Sim, usize, ServerId) {
    let user = 3 * faults + 1;
    let shape = Shape { memberless: 1, secondaries: vec![SiteId(user as u16)], ..Shape::tolerating(faults) };
    let mut sim = Sim::new(1, shape, Detail::Nothing);
    sim.run_for(Duration::from_secs(5));
    (sim, user, ServerId(user as u32))
}

#[track_caller]
fn small_save(sim: &mut Sim, user: usize) -> Duration {
    let began = sim.now();
    let call = sim.call(user, Ask::Save(sim.file("a"), vec![1; 4096].into(), Condition::Always));
    assert!(matches!(call.outcome(), Some(Outcome::Saved(_))), "{:?}", call.ended);
    sim.now() - began
}

#[test]
fn a_save_from_a_site_with_no_member_waits_for_no_connection_to_another_site() {
    for faults in [1, 2] {
        let (mut sim, user, courier) = site_without_a_member(faults);
        let connected = small_save(&mut sim, user);
        sim.forget_connections(user);
        sim.lose(move |from, to, _| from == Node::User(user) && to != Node::Server(courier));
        let took = small_save(&mut sim, user);
        assert!(took < connected + Duration::from_millis(10), "{took:?}, and {connected:?}");
        // The client still takes the home for the leader, and the courier knows better.
        sim.kill(ServerId(1));
        sim.run_for(Duration::from_secs(5));
        assert!(small_save(&mut sim, user) < Duration::from_millis(400));
        assert_eq!(sim.check(), Ok(()));
    }
}

/// The simulator's check fails if anybody accuses an honest server.
#[test]
fn a_faulty_courier_or_voter_delays_no_save_and_gets_nobody_blamed() {
    for attack in [Attack::Lie, Attack::Silent, Attack::ReplayOld, Attack::Mutate] {
        for liar in [ServerId(4), ServerId(3)] {
            let (mut sim, user, _) = site_without_a_member(1);
            sim.attack(&[liar], attack);
            let connected = (0..5).map(|_| small_save(&mut sim, user)).max().unwrap();
            sim.forget_connections(user);
            for _ in 0..12 {
                assert!(
                    small_save(&mut sim, user) < connected + Duration::from_millis(100),
                    "{attack:?} by {liar}"
                );
            }
            assert_eq!(sim.check(), Ok(()));
        }
    }
}

#[test]
fn a_courier_carries_only_the_first_few_saves_of_a_burst() {
    let (mut sim, user, _) = site_without_a_member(1);
    let carried = Rc::new(RefCell::new(0));
    let counted = Rc::clone(&carried);
    sim.lose(move |_, _, message| {
        let has_update = matches!(message, Message::Consensus(ToConsensus::Carried { update: Some(_), .. }));
        *counted.borrow_mut() += usize::from(has_update);
        false
    });
    sim.forget_connections(user);
    let save = Ask::Save(sim.file("a"), vec![1].into(), Condition::Always);
    for call in Vec::from_iter((0..20).map(|_| sim.ask(user, save.clone()))) {
        assert!(sim.wait(call).outcome().is_some());
    }
    assert_eq!(carried.take(), 8);
}
