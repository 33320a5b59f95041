//! The Merkle map on disk, and how its space comes back.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use keel_machine::{Part, Snapshot, Ticket, Write};
use keel_proof::map::each_hash;
use keel_proof::state::State;
use keel_proof::{Hash, Role};

use crate::fixture::{RING, Running, Server, certify, saved};
use crate::{bytes_in, files_in, scribble};

const FILES: u64 = 4000;

/// `None` unless every node is there.
pub fn size_of_state(running: &Running, root: Hash) -> Option<u64> {
    let (nodes, mut hashes) = (running.store.disk().nodes(RING), Vec::new());
    each_hash(&*nodes, root, |hash| hashes.push(*hash)).ok()?;
    hashes.iter().map(|hash| Some(nodes.node(hash).ok()?.bytes().len() as u64)).sum()
}

/// With next to no cache, so that every read goes to the disk.
fn server_with(grace: Duration) -> Server {
    let mut server = Server::new(Role::Secondary);
    (server.config.node_grace, server.config.memory_bytes) = (grace, 16 << 10);
    server
}

/// Waits for the collector's thread. A checkpoint's step is queued after its completion, and so before that of an empty one,
/// which does not count towards any grace period.
pub fn wait_for_the_collector(running: &Running) {
    running.store.checkpoint(Part::Reads, Ticket(1), Vec::new());
    running.completions.recv().unwrap();
    while running.store.is_collecting() {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Steps that queue up are run as one, and a grace period begins only at a step. So use this where checkpoints are counted.
pub fn checkpoint_and_collect(running: &Running, snapshot: Snapshot) {
    running.checkpoint(snapshot);
    wait_for_the_collector(running);
}

/// Checkpoints a state for each height, in which a scattered tenth of the files is new. Returns the roots.
fn churn(server: &Server, running: &Running, heights: std::ops::Range<u64>) -> Vec<Hash> {
    let first = || saved(&State::empty(running.store.disk().nodes(RING)), 0..FILES);
    let mut state = running.recovered.snapshots.first().map_or_else(first, |it| it.state.clone());
    let checkpoint = |height: u64| {
        state = saved(&state, (0..FILES / 10).map(|nth| (height * 997 + nth * nth) % FILES));
        running.checkpoint(server.certify(height, &state));
        if height + 4 >= heights.end {
            wait_for_the_collector(running);
        }
        state.root()
    };
    heights.clone().map(checkpoint).collect()
}

#[test]
fn old_nodes_go_after_their_grace_and_live_ones_never() {
    for (grace, collected) in [(Duration::ZERO, true), (Duration::from_secs(3600), false)] {
        let server = server_with(grace);
        let roots = churn(&server, &server.start(), 0..50);
        let running = server.start();
        assert_eq!(size_of_state(&running, roots[5]).is_none(), collected);
        assert!(roots[47..].iter().all(|root| size_of_state(&running, *root).is_some()));
        let live = size_of_state(&running, roots[49]).unwrap();
        assert_eq!(bytes_in(&server.path("nodes")) < 4 * live, collected);
    }
}

#[test]
fn no_restart_cuts_a_grace_short() {
    for (grace, spared) in [(Duration::ZERO, 3), (Duration::from_secs(3600), usize::MAX)] {
        let (mut server, mut roots) = (Server::new(Role::Primary), Vec::new());
        (server.config.node_grace, server.config.memory_bytes) = (grace, 1 << 20);
        for checkpoints in [1, 1, 2, 3, 4].repeat(3) {
            let height = roots.len() as u64;
            roots.extend(churn(&server, &server.start(), height..height + checkpoints));
            let running = server.start();
            let mut recent = roots.iter().rev().take(spared);
            assert!(recent.all(|root| size_of_state(&running, *root).is_some()));
        }
        assert_eq!(size_of_state(&server.start(), roots[5]).is_none(), grace.is_zero());
    }
}

#[test]
fn dead_nodes_leave_a_cache_that_has_room_for_them() {
    let mut server = Server::new(Role::Secondary);
    (server.config.node_grace, server.config.memory_bytes) = (Duration::ZERO, 1 << 30);
    let running = server.start();
    let roots = churn(&server, &running, 0..50);
    assert!(size_of_state(&running, roots[5]).is_none() && size_of_state(&running, roots[49]).is_some());
}

/// A state transfer does not fetch a node that it can read. After a recovery that goes back, it may need a node
/// that was dead.
#[test]
fn a_node_that_was_read_in_its_grace_leaves_the_cache_with_its_segment() {
    let mut server = Server::new(Role::Secondary);
    (server.config.node_grace, server.config.memory_bytes) = (Duration::ZERO, 1 << 30);
    let running = server.start();
    let old = saved(&State::empty(running.store.disk().nodes(RING)), 0..4 * FILES);
    let new = saved(&old, 0..4 * FILES);
    running.checkpoint(server.certify(1, &old));
    running.checkpoint(server.certify(2, &new));
    wait_for_the_collector(&running);
    let root = old.root();
    assert!(size_of_state(&running, root).is_some());

    (3..6).for_each(|height| checkpoint_and_collect(&running, server.certify(height, &new)));
    let while_running = size_of_state(&running, root);
    let has_root = |running: &Running| running.store.disk().nodes(RING).node(&root).is_ok();
    let had_root = has_root(&running);
    drop((running, old, new));
    let restarted = server.start();
    assert_eq!((while_running, size_of_state(&restarted, root)), (None, None));
    assert_eq!(had_root, has_root(&restarted), "the root was only in the cache");
}

#[test]
fn a_recovery_that_goes_back_brings_dead_nodes_to_life() {
    let server = server_with(Duration::ZERO);
    let running = server.start();
    let kept = saved(&State::empty(running.store.disk().nodes(RING)), 0..4 * FILES);
    let last = server.certify(1, &kept);
    running.checkpoint(last.clone());
    // This retires the first nodes, which are due to go two checkpoints later.
    let lost = saved(&kept, 0..4 * FILES);
    running.checkpoint(server.certify(100, &lost));
    wait_for_the_collector(&running);

    // A state transfer would find every node on the disk, and so fetch none.
    let (epoch_chain, root) = (server.recover(&last), kept.root());
    let copied = State::stored(root, running.store.disk().nodes(RING));
    (2..8).for_each(|height| {
        checkpoint_and_collect(&running, certify(epoch_chain.clone(), height, &copied, None))
    });
    drop((running, kept, last, lost, copied));
    let running = server.start();
    assert_eq!(running.recovered.snapshots[0].state.root(), root);
    assert!(size_of_state(&running, root).is_some());
}

#[test]
fn a_state_that_a_recovery_dropped_frees_no_node_under_a_copy() {
    let server = server_with(Duration::ZERO);
    let running = server.start();
    let kept = saved(&State::empty(running.store.disk().nodes(RING)), 0..4 * FILES);
    let last = server.certify(1, &kept);
    running.checkpoint(last.clone());
    let lost = saved(&kept, 0..4 * FILES);
    running.checkpoint(server.certify(100, &lost));
    wait_for_the_collector(&running);

    // The copy finds every node on the disk, and so fetches none. Meanwhile the dropped state is checkpointed again.
    let (epoch_chain, root) = (server.recover(&last), kept.root());
    running.store.write(Part::Reads, Write::BeginCopy(epoch_chain.clone()));
    assert!(size_of_state(&running, root).is_some());
    (0..3).for_each(|_| checkpoint_and_collect(&running, server.certify(100, &lost)));
    let copied = State::stored(root, running.store.disk().nodes(RING));
    running.checkpoint(certify(epoch_chain, 2, &copied, None));
    drop((running, kept, last, lost, copied));
    assert!(size_of_state(&server.start(), root).is_some());
}

#[test]
fn a_ring_that_is_joined_again_at_once_is_not_deleted_for_having_been_left() {
    // The pack writer may reach the `Abandon` in the middle of the state transfer, or after it.
    for is_copied in [false, true] {
        let server = Server::new(Role::Primary);
        let running = server.start();
        let rouse_the_lane = || {
            running.store.checkpoint(Part::Consensus, Ticket(1), Vec::new());
            running.completions.recv().unwrap();
        };
        let old = saved(&State::empty(running.store.disk().nodes(RING)), 0..FILES);
        running.checkpoint(server.certify(1, &old));
        // Before the transfer has begun, the store may rightly delete the ring. So it is held up until then.
        let held_up = running.reporting.lock().unwrap();
        running.store.checkpoint(Part::Consensus, Ticket(1), Vec::new());
        running.store.write(Part::Consensus, Write::Abandon(RING));

        let theirs = saved(&old, 0..10);
        let nodes = theirs.map().unflushed().iter().map(|node| (node.hash(), node.bytes().clone())).collect();
        running.store.write(Part::Reads, Write::Nodes(RING, nodes));
        drop(held_up);
        running.completions.recv().unwrap();
        let copied = server.certify(2, &State::stored(theirs.root(), running.store.disk().nodes(RING)));
        if !is_copied {
            rouse_the_lane();
        }
        running.checkpoint(copied);
        rouse_the_lane();
        let root = theirs.root();
        drop((running, old, theirs));
        let running = server.start();
        assert!(running.recovered.snapshots.len() == 1 && size_of_state(&running, root).is_some());
    }
}

#[test]
fn restarts_in_the_middle_of_a_collection_lose_nothing_and_leak_nothing() {
    let (server, mut root) = (server_with(Duration::ZERO), Hash::default());
    for height in 0..40 {
        let running = server.start();
        root = churn(&server, &running, height..height + 1)[0];
        assert!(size_of_state(&running, root).is_some());
    }
    let running = server.start();
    (40..44).for_each(|height| {
        checkpoint_and_collect(&running, server.certify(height, &running.recovered.snapshots[0].state))
    });
    drop(running);
    assert!(bytes_in(&server.path("nodes")) < 3 * size_of_state(&server.start(), root).unwrap());
}

#[test]
fn a_copy_under_way_is_spared_and_what_its_middle_rounds_fetched_goes_in_the_end() {
    let server = server_with(Duration::ZERO);
    let running = server.start();
    let ours = saved(&State::empty(running.store.disk().nodes(RING)), 0..10);
    running.checkpoint(server.certify(1, &ours));
    let (mut theirs, mut roots) = (ours.clone(), Vec::new());
    for _round in 0..6 {
        theirs = saved(&theirs, 0..FILES);
        let nodes = theirs.map().unflushed().iter().map(|node| (node.hash(), node.bytes().clone())).collect();
        running.store.write(Part::Reads, Write::Nodes(RING, nodes));
        running.checkpoint(server.certify(1, &ours));
        wait_for_the_collector(&running);
        roots.push(theirs.root());
    }
    assert!(roots.iter().all(|root| size_of_state(&running, *root).is_some()));
    let copied = State::stored(theirs.root(), running.store.disk().nodes(RING));
    (2..8).for_each(|height| checkpoint_and_collect(&running, server.certify(height, &copied)));
    assert!(size_of_state(&running, roots[1]).is_none() && size_of_state(&running, roots[5]).is_some());
}

#[test]
fn a_lost_table_costs_nothing_and_a_damaged_node_only_itself() {
    let server = server_with(Duration::ZERO);
    let root = churn(&server, &server.start(), 0..1)[0];
    let nodes = {
        let (source, mut nodes) = (server.start().store.disk().nodes(RING), Vec::new());
        each_hash(&*source, root, |hash| nodes.push((*hash, source.node(hash).unwrap().bytes().clone())))
            .unwrap();
        nodes
    };
    let mut files = files_in(&server.path("nodes"));
    files.sort();
    let certificate = u32::from_le_bytes(*fs::read(&files[0]).unwrap().first_chunk().unwrap());
    scribble(&files[0], 12 + u64::from(certificate) + 100);
    fs::remove_file(files[0].with_extension("table")).unwrap();
    let running = server.start();
    let lost = |(hash, _): &&(Hash, _)| running.store.disk().nodes(RING).node(hash).is_err();
    assert_eq!(nodes.iter().filter(lost).count(), 1);
    let before = bytes_in(&server.path("nodes"));
    running.store.write(Part::Reads, Write::Nodes(RING, nodes));
    drop(running);
    assert!(size_of_state(&server.start(), root).is_some());
    assert!(bytes_in(&server.path("nodes")) < before + 4096, "only that node is written again");
}

#[test]
fn the_scrub_finds_damage_to_a_node_that_is_in_memory() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    let nodes = running.store.disk().nodes(RING);
    let state = saved(&State::empty(nodes.clone()), 0..100);
    let written = state.map().unflushed();
    let scrub = || state.read_back(&Default::default(), usize::MAX).map(|(_, rest)| rest);
    assert_eq!(scrub(), Ok(None), "a node that is not yet stored counts as damaged");
    running.checkpoint(server.certify(1, &state));
    assert_eq!(scrub(), Ok(None));

    let (leaf, segment) = (&written[0], files_in(&server.path("nodes")).remove(0));
    let at = fs::read(&segment).unwrap().windows(leaf.bytes().len()).position(|it| *it == leaf.bytes()[..]);
    fs::File::options()
        .write(true)
        .open(&segment)
        .unwrap()
        .write_all_at(&[7; 32], at.unwrap() as u64)
        .unwrap();
    assert!(nodes.node(&leaf.hash()).is_ok(), "the node is not in memory");
    assert!(scrub().is_err(), "the scrub took the node from memory");
    assert!(nodes.node(&leaf.hash()).is_err(), "a state transfer would not fetch the node");

    running.store.write(Part::Reads, Write::Nodes(RING, vec![(leaf.hash(), leaf.bytes().clone())]));
    running.checkpoint(server.certify(1, &state));
    assert_eq!(scrub(), Ok(None));
    drop(running);
    assert!(size_of_state(&server.start(), state.root()).is_some());
}

#[test]
fn the_nodes_of_a_checkpoint_are_charged_to_the_cache() {
    let mut server = Server::new(Role::Secondary);
    server.config.memory_bytes = 16 << 20;
    let running = server.start();
    let state = saved(&State::empty(running.store.disk().nodes(RING)), 0..25_000);
    let memory = |node: &keel_proof::map::Node| node.bytes().len() as u64 + 384;
    let waiting: u64 = state.map().unflushed().iter().map(|node| memory(node)).sum();
    let nodes = Vec::from_iter(state.map().unflushed().iter().map(std::sync::Arc::downgrade));
    running.checkpoint(server.certify(1, &state));
    let cached: u64 = nodes.iter().filter_map(|node| Some(memory(&*node.upgrade()?))).sum();
    assert!(
        waiting > 9 << 19 && waiting + cached < 17 << 19,
        "{waiting} bytes waited, and {cached} are cached"
    );
    assert_eq!(running.store.disk().checkpoint_percent(), waiting * 300 / (8 << 20));
}

#[test]
fn the_places_of_a_large_map_stay_out_of_memory_and_the_caches_give_way() {
    let mut server = Server::new(Role::Secondary);
    server.config.memory_bytes = 256 << 10;
    let mut running = server.start();
    let state = saved(&State::empty(running.store.disk().nodes(RING)), 0..40_000);
    let (root, nodes) = (state.root(), state.map().unflushed().len() as u64);
    running.checkpoint(server.certify(1, &state));
    drop(state);
    for _ in 0..2 {
        assert!(nodes > 2000 && running.store.memory().node_places < 24 << 10);
        assert!(size_of_state(&running, root).is_some() && running.store.memory().map_cache > 20_000);
        running.store.limit_caches(20_000);
        assert!(size_of_state(&running, root).is_some() && running.store.memory().map_cache <= 20_000);
        drop(running);
        running = server.start();
    }
}
