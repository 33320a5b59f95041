//! What the collector and the receipts need of the disk.

use std::os::unix::fs::MetadataExt;

use keel_machine::{Kept, Lease, Part, Write};
use keel_proof::content::ChunkId;
use keel_proof::{ProjectId, Role, Time};

use crate::files_in;
use crate::fixture::{Server, chunk};

const SIZE: u64 = 300_000;

/// A stopped primary with chunk n leased until time n.
fn leased(chunks: u64) -> Server {
    let server = Server::new(Role::Primary);
    let running = server.start();
    for number in 0..chunks {
        let (id, bytes) = chunk(number, SIZE as usize);
        running.store.write(Part::Chunks, Write::Chunk(id, bytes));
        running.store.write(Part::Chunks, Write::Lease(id, Lease::Firm(Time(number))));
        running.store.write(Part::Chunks, Write::Lease(id, Lease::Upload(Time(99))));
        running.store.write(Part::Chunks, Write::Lease(id, Lease::Saved(Time(0))));
    }
    running.sync(Part::Chunks);
    server
}

pub fn space(server: &Server) -> u64 {
    let taken = |pack: std::path::PathBuf| match pack.metadata() {
        // The compactor has deleted it since the listing.
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => 0,
        found => found.unwrap().blocks() * 512,
    };
    files_in(&server.path("packs")).into_iter().map(taken).sum()
}

#[test]
fn a_lease_outlives_a_restart_and_spares_its_chunk_and_the_rest_give_their_space_back() {
    let server = leased(20);
    assert!(space(&server) < 20 * SIZE * 11 / 10);
    let ids: Vec<_> = (0..20).map(|number| chunk(number, SIZE as usize).0).collect();
    let running = server.start();
    for id in &ids {
        assert!(running.store.disk().chunk(id).is_some());
        running.store.write(Part::Chunks, Write::Discard(*id, Time(15)));
    }
    assert_eq!(ids.iter().filter(|id| running.store.disk().chunk(id).is_some()).count(), 5);
    drop(running);
    if cfg!(target_os = "linux") {
        assert!(space(&server) < 6 * SIZE);
    }
    let running = server.start();
    for (id, number) in ids.iter().zip(0..) {
        let kept = Kept { size: SIZE, lease: Some(Time(number)), owner: None };
        assert_eq!(running.store.disk().kept(id), (number >= 15).then_some(kept));
        assert_eq!(running.store.disk().chunk(id).is_some(), number >= 15);
    }
}

/// The index's journal ends at a bad sector. The packs are then ahead of the index, which has lost leases too.
#[test]
fn chunks_that_the_index_has_forgotten_are_not_taken_for_unleased() {
    let (server, later) = (leased(1), leased(2));
    drop(server.start());
    std::fs::copy(&files_in(&later.path("packs"))[0], &files_in(&server.path("packs"))[0]).unwrap();
    let kept = server.start().store.disk().kept(&chunk(1, SIZE as usize).0).unwrap();
    assert_eq!(kept.lease, Some(Kept::LOST_LEASE));
}

#[test]
fn a_synced_lease_vouches_for_a_chunk_that_another_part_has_not_written_out() {
    let server = Server::new(Role::Primary);
    let (running, (id, bytes)) = (server.start(), chunk(0, 1000));
    running.store.write(Part::Reads, Write::Chunk(id, bytes));
    running.store.write(Part::Chunks, Write::Lease(id, Lease::Firm(Time(1))));
    running.sync(Part::Chunks);
    assert!(space(&server) > 0);
}

#[test]
fn kept_chunks_are_listed_in_the_order_of_their_ids() {
    let server = Server::new(Role::Primary);
    let (running, (id, bytes)) = (server.start(), chunk(0, 10));
    let ids = [1, 255, 256, 1 << 96].map(|project| ChunkId { project: ProjectId(project), ..id });
    ids.iter().for_each(|id| running.store.write(Part::Chunks, Write::Chunk(*id, bytes.clone())));
    drop(running);
    let running = server.start();
    let list = |after, limit| {
        Vec::from_iter(running.store.disk().kept_after(after, limit).iter().map(|kept| kept.0))
    };
    assert_eq!(list(None, 3), ids[..3]);
    assert_eq!(list(Some(ids[1]), 9), ids[2..]);
}

/// A server that leaves a ring finds the chunks of unfinished uploads by this list.
#[test]
fn chunks_are_listed_before_they_are_indexed() {
    let server = Server::new(Role::Primary);
    let (id, bytes) = chunk(0, 10);
    let ids = [1, 2, 3, 4].map(|project| ChunkId { project: ProjectId(project), ..id });
    let write = |store: &keel_store::Store, id| store.write(Part::Chunks, Write::Chunk(id, bytes.clone()));
    let running = server.start();
    [ids[0], ids[2]].into_iter().for_each(|id| write(&running.store, id));
    drop(running);
    let running = server.start();
    [ids[1], ids[2], ids[3]].into_iter().for_each(|id| write(&running.store, id));
    running.sync(Part::Chunks);
    let list = |after, limit| {
        Vec::from_iter(running.store.disk().kept_after(after, limit).iter().map(|kept| kept.0))
    };
    assert_eq!(list(None, 3), ids[..3]);
    assert_eq!(list(Some(ids[1]), 9), ids[2..]);
}
