//! A client whose connections to other sites are not open yet saves through its own site's member.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use keel_adversary::Attack;
use keel_proof::content::{ChunkId, Content};
use keel_proof::{Blob, Condition, Epoch, Outcome, RingId, ServerId};
use keel_sim::{Ask, Detail, Node, START_TIME, SeededRng, Shape, Sim, key};
use keel_wire::Message;
use keel_wire::chunks::{Errand, ToChunks, Transfer};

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
