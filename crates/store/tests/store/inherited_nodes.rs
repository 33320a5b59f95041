//! A child ring's nodes, which are its parent's at first.

use std::time::Duration;

use keel_machine::{Part, Snapshot, Write};
use keel_proof::state::State;
use keel_proof::{Epoch, EpochChain, EpochChange, Header, Role, Verifier, View};

use crate::fixture::{RING, Server, certify, key, saved};

#[test]
fn a_child_ring_keeps_its_state_through_restarts_when_its_parent_moves_on_or_is_abandoned() {
    let mut server = Server::new(Role::Primary);
    server.config.node_grace = Duration::ZERO;
    let mut running = server.start();
    let flushed = saved(&State::empty(running.store.disk().nodes(RING)), 0..2000);
    running.checkpoint(server.certify(1, &flushed));

    let (mut epoch_chain, state) = (server.directory.epoch_chain(RING).unwrap(), saved(&flushed, 900..1100));
    let successors = epoch_chain.committee().halves(&key(1000), View(0)).unwrap().to_vec();
    let last = certify(epoch_chain.clone(), 2, &state, Some(Header::digest_of_successors(&successors)));
    let (certificate, split) = (last.certificate.clone().into_inner(), Some(server.order_split()));
    let handover = EpochChange::Handover { certificate, successors, order: split };
    epoch_chain.extend(&Verifier::default(), &[handover]).unwrap();
    let child_ring = epoch_chain.child_rings(Epoch(0)).next().unwrap();
    let (ring, branch) = (child_ring.ring(), state.branch(running.store.disk().nodes(child_ring.ring())));
    running.checkpoint(Snapshot { epoch_chain: child_ring, state: branch, certificate: last.certificate });

    // The nodes that the two shared in memory have been flushed for the child ring alone.
    running.checkpoint(certify(epoch_chain.clone(), 3, &state, None));
    let root = state.root();
    drop((flushed, state, last.state));
    for height in 4..9 {
        drop(running);
        running = server.start();
        let parent = saved(&running.recovered.snapshots[0].state, 0..2000);
        running.checkpoint(certify(epoch_chain.clone(), height, &parent, None));
    }
    // Space is given back only by a process that has outlived the grace.
    let mut parent = running.recovered.snapshots[0].state.clone();
    for height in 9..25 {
        parent = saved(&parent, 0..2000);
        running.checkpoint(certify(epoch_chain.clone(), height, &parent, None));
    }
    drop((running, parent));
    running = server.start();
    let whole = |state: State| (0..2000).all(|file| state.latest(&key(file)).is_ok());
    assert!(
        !whole(State::stored(root, running.store.disk().nodes(RING))),
        "the parent's nodes are collected"
    );
    running.store.write(Part::Reads, Write::Abandon(RING));
    drop(running);
    let running = server.start();
    let [snapshot] = &running.recovered.snapshots[..] else { panic!("one ring is left") };
    assert_eq!((snapshot.ring(), snapshot.state.root()), (ring, root));
    assert!(whole(snapshot.state.clone()));
}

#[test]
fn a_child_ring_with_the_id_of_a_dropped_one_inherits_its_nodes_too() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    let split = |mut epoch_chain: EpochChain, state: &State| {
        running.checkpoint(certify(epoch_chain.clone(), 2, state, None));
        let successors = epoch_chain.committee().halves(&key(1000), View(0)).unwrap().to_vec();
        let last = certify(epoch_chain.clone(), 3, state, Some(Header::digest_of_successors(&successors)));
        let (certificate, order) = (last.certificate.clone().into_inner(), Some(server.order_split()));
        let handover = EpochChange::Handover { certificate, successors, order };
        epoch_chain.extend(&Verifier::default(), &[handover]).unwrap();
        let epoch_chain = epoch_chain.child_rings(Epoch(0)).next().unwrap();
        let state = state.branch(running.store.disk().nodes(epoch_chain.ring()));
        running.checkpoint(Snapshot { epoch_chain, state, certificate: last.certificate });
    };
    let kept = server.certify(1, &saved(&State::empty(running.store.disk().nodes(RING)), 0..10));
    split(kept.epoch_chain.clone(), &kept.state);
    split(server.recover(&kept), &saved(&kept.state, 0..2000));
    drop((kept, running));

    let running = server.start();
    let [_, child] = &running.recovered.snapshots[..] else { panic!("a ring has lost its state") };
    assert!((1000..2000).all(|file| matches!(child.state.latest(&key(file)), Ok(Some(_)))));
}

#[test]
fn a_parents_nodes_stay_while_its_child_ring_cannot_read_them() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    running.checkpoint(server.certify(1, &saved(&State::empty(running.store.disk().nodes(RING)), 0..2000)));
    drop(running);
    let running = server.start();
    let Snapshot { mut epoch_chain, state, .. } = running.recovered.snapshots[0].clone();
    let successors = epoch_chain.committee().halves(&key(1000), View(0)).unwrap().to_vec();
    let last = certify(epoch_chain.clone(), 2, &state, Some(Header::digest_of_successors(&successors)));
    let (certificate, order) = (last.certificate.clone().into_inner(), Some(server.order_split()));
    epoch_chain
        .extend(&Verifier::default(), &[EpochChange::Handover { certificate, successors, order }])
        .unwrap();
    let child_ring = epoch_chain.child_rings(Epoch(0)).next().unwrap();
    let branch = state.branch(running.store.disk().nodes(child_ring.ring()));

    let mend = crate::passing_errors::cut_short(&server.path("nodes/0000000000/0000000001"), 0);
    running.checkpoint(Snapshot { epoch_chain: child_ring, state: branch, certificate: last.certificate });
    running.store.write(Part::Reads, Write::Abandon(RING));
    drop((running, state, last.state));
    mend();
    let running = server.start();
    assert!((0..2000).all(|file| running.recovered.snapshots[0].state.latest(&key(file)).is_ok()));
}
