//! A secondary's store holds any part of a project ring's map (rule Q10).

use std::time::Duration;

use keel_machine::{Part, Snapshot, Write};
use keel_proof::map::MemoryNodes;
use keel_proof::state::State;
use keel_proof::{RingId, Role};

use crate::bytes_in;
use crate::fixture::{RING, Running, Server, certify, key, saved};
use crate::nodes::checkpoint_and_collect;

const CACHED: RingId = RingId(1);

fn secondary() -> Server {
    let mut server = Server::of_rings(Role::Secondary, &[RING, CACHED]);
    (server.config.node_grace, server.config.memory_bytes) = (Duration::ZERO, 16 << 10);
    server
}

fn at(server: &Server, height: u64, state: &State) -> Snapshot {
    certify(server.directory.epoch_chain(CACHED).unwrap(), height, state, None)
}

fn stored(running: &Running, state: &State) -> State {
    State::stored(state.root(), running.store.disk().nodes(CACHED))
}

#[test]
fn a_header_with_no_nodes_outlives_a_restart() {
    let server = secondary();
    let running = server.start();
    let elsewhere = saved(&State::empty(std::sync::Arc::new(MemoryNodes::default())), 0..10);
    checkpoint_and_collect(&running, at(&server, 7, &stored(&running, &elsewhere)));
    drop(running);
    assert_eq!(server.start().recovered.snapshots[0].certificate.header.height.0, 7);
}

#[test]
fn the_garbage_of_a_map_with_holes_is_collected() {
    let server = secondary();
    let running = server.start();
    let whole = saved(&State::empty(std::sync::Arc::new(MemoryNodes::default())), 0..4000);
    let mut nodes = whole.map().unflushed();
    let hole = nodes.iter().position(|node| node.children().count() >= 8).unwrap();
    nodes.remove(hole);
    let nodes = nodes.iter().map(|node| (node.hash(), node.bytes().clone())).collect();
    running.store.write(Part::Reads, Write::Nodes(CACHED, nodes));
    let mut state = stored(&running, &whole);
    let files = Vec::from_iter((0..4000).filter(|nth| state.latest(&key(*nth)).is_ok()));
    assert!((3000..4000).contains(&files.len()));

    let mut written = 0;
    for height in 0..60 {
        state = saved(&state, files.iter().copied().skip(height % 9).step_by(9));
        written += state.map().unflushed().iter().map(|node| node.bytes().len() as u64).sum::<u64>();
        checkpoint_and_collect(&running, at(&server, height as u64, &state));
    }
    assert!(bytes_in(&server.path("nodes")) < written / 3);
    assert!(files.iter().all(|nth| stored(&running, &state).latest(&key(*nth)).is_ok()));
}

#[test]
fn a_full_cache_drops_its_oldest_nodes_and_keeps_the_latest_changes() {
    let mut server = secondary();
    server.config.node_cache_bytes = 4 << 20;
    let running = server.start();
    let member = std::sync::Arc::new(MemoryNodes::default());
    let mut whole = State::empty(member.clone());
    for height in 0..40 {
        whole = saved(&whole, 100_000 + height * 2000..102_000 + height * 2000);
        let new = whole.map().unflushed().iter().map(|node| (node.hash(), node.bytes().clone())).collect();
        member.flush(whole.map());
        running.store.write(Part::Reads, Write::Nodes(CACHED, new));
        checkpoint_and_collect(&running, at(&server, height, &stored(&running, &whole)));
    }
    assert!(bytes_in(&server.path("nodes")) < 8 << 20);
    let is_held = |nth| stored(&running, &whole).latest(&key(nth)).is_ok();
    assert!(!is_held(100_100) && (178_000..180_000).all(is_held));
}

#[test]
fn a_cache_that_takes_only_headers_soon_forgets_its_old_nodes() {
    let server = secondary();
    let running = server.start();
    let old = saved(&State::empty(running.store.disk().nodes(CACHED)), 0..100);
    checkpoint_and_collect(&running, at(&server, 0, &old));
    for height in 1..10 {
        assert_eq!(stored(&running, &old).latest(&key(0)).is_ok(), height < 9);
        let elsewhere = saved(&State::empty(std::sync::Arc::new(MemoryNodes::default())), 0..height);
        checkpoint_and_collect(&running, at(&server, height, &stored(&running, &elsewhere)));
    }
}

#[test]
fn the_state_that_a_cache_keeps_outlives_later_headers_and_a_restart() {
    let server = secondary();
    let running = server.start();
    let old = saved(&State::empty(running.store.disk().nodes(CACHED)), 0..4000);
    let member = std::sync::Arc::new(MemoryNodes::default());
    for height in 1..30 {
        // The later states' nodes are fetched, and give the collector work.
        let elsewhere = saved(&State::empty(member.clone()), 10_000 * height..10_000 * height + 4000);
        let nodes =
            elsewhere.map().unflushed().iter().map(|node| (node.hash(), node.bytes().clone())).collect();
        if height > 12 {
            running.store.write(Part::Reads, Write::Nodes(CACHED, nodes));
        }
        running.store.write(Part::Reads, Write::Keeping(CACHED, Some(at(&server, 0, &old).into())));
        checkpoint_and_collect(&running, at(&server, height, &stored(&running, &elsewhere)));
    }
    drop(running);
    let running = server.start();
    assert_eq!(running.recovered.keeping[&CACHED].as_ref().unwrap().header.root, old.root());
    assert!((0..4000).all(|nth| stored(&running, &old).latest(&key(nth)).is_ok()));
}
