//! An offshoot's nodes, which are its parent's at first.

use std::time::Duration;

use keel_machine::{Part, Snapshot, Write};
use keel_proof::state::State;
use keel_proof::{Epoch, Head, Role, Succession, Verifier, View};

use crate::fixture::{RING, Server, certify, key, saved};

#[test]
fn an_offshoot_keeps_its_state_through_restarts_when_its_parent_moves_on_or_is_abandoned() {
    let mut server = Server::new(Role::Primary);
    server.config.node_grace = Duration::ZERO;
    let mut running = server.start();
    let flushed = saved(&State::empty(running.store.disk().nodes(RING)), 0..2000);
    running.checkpoint(server.certify(1, &flushed));

    let (mut lineage, state) = (server.directory.lineage(RING).unwrap(), saved(&flushed, 900..1100));
    let successors = lineage.committee().halves(&key(1000), View(0)).unwrap().to_vec();
    let last = certify(lineage.clone(), 2, &state, Some(Head::digest_of_successors(&successors)));
    let (certificate, split) = (last.certificate.clone().into_inner(), Some(server.order_split()));
    let handover = Succession::Handover { certificate, successors, split };
    lineage.extend(&Verifier::default(), &[handover]).unwrap();
    let offshoot = lineage.offshoots(Epoch(0)).next().unwrap();
    let (ring, branch) = (offshoot.ring(), state.branch(running.store.disk().nodes(offshoot.ring())));
    running.checkpoint(Snapshot { lineage: offshoot, state: branch, certificate: last.certificate });

    // The nodes that the two shared in memory have been flushed for the offshoot alone.
    running.checkpoint(certify(lineage.clone(), 3, &state, None));
    let root = state.root();
    drop((flushed, state, last.state));
    for height in 4..9 {
        drop(running);
        running = server.start();
        let parent = saved(&running.recovered.snapshots[0].state, 0..2000);
        running.checkpoint(certify(lineage.clone(), height, &parent, None));
    }
    // Space is given back only by a process that has outlived the grace.
    let mut parent = running.recovered.snapshots[0].state.clone();
    for height in 9..25 {
        parent = saved(&parent, 0..2000);
        running.checkpoint(certify(lineage.clone(), height, &parent, None));
    }
    drop((running, parent));
    running = server.start();
    let whole = |state: State| (0..2000).all(|file| state.latest(&key(file)).is_ok());
    assert!(
        !whole(State::stored(root, running.store.disk().nodes(RING))),
        "the parent's nodes are collected"
    );
    running.store.write(Part::Tree, Write::Abandon(RING));
    drop(running);
    let running = server.start();
    let [snapshot] = &running.recovered.snapshots[..] else { panic!("one ring is left") };
    assert_eq!((snapshot.ring(), snapshot.state.root()), (ring, root));
    assert!(whole(snapshot.state.clone()));
}
