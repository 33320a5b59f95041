//! Small chunks give their space back, and take no other chunk with them.

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use keel_machine::{Kept, Lease, Part, Pinned, Write};
use keel_proof::{Role, Time};

use crate::files_in;
use crate::fixture::{RING, Running, Server, chunk};
use crate::leases::space;

const CHUNKS: u64 = 2000;
const SIZE: usize = 1500;
const LATER: Time = Time(60_000_000);

/// A stopped primary with one pack. Its first chunk is large.
fn packed() -> Server {
    let server = Server::new(Role::Primary);
    let running = server.start();
    (0..CHUNKS).for_each(|number| running.save(number));
    running.sync(Part::Consensus);
    server
}

fn nth(number: u64) -> (keel_proof::content::ChunkId, keel_proof::Blob) {
    chunk(number, if number == 0 { 100_000 } else { SIZE })
}

impl Running {
    fn save(&self, number: u64) {
        let (id, bytes) = nth(number);
        self.store.write(Part::Consensus, Write::Pin(RING, LATER, Pinned::Chunks(vec![id])));
        self.store.write(Part::Consensus, Write::Chunk(id, bytes));
    }

    fn discard(&self, number: u64) {
        self.store.write(Part::Chunks, Write::Discard(nth(number).0, LATER));
    }

    fn readable(&self) -> Vec<u64> {
        (0..CHUNKS).filter(|number| self.store.disk().chunk(&nth(*number).0).is_some()).collect()
    }
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(120), "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_wasteful_pack_is_rewritten_while_its_other_chunks_stay_readable() {
    let server = packed();
    let (running, first) = (server.start(), files_in(&server.path("packs")).remove(0));
    let (survivors, waste): (Vec<_>, Vec<_>) = (0..CHUNKS).partition(|number| number % 4 == 1);
    waste.into_iter().for_each(|number| running.discard(number));
    wait_until(|| {
        assert!(survivors.iter().all(|number| running.store.disk().keeps(&nth(*number).0)));
        !first.exists()
    });
    assert!(space(&server) < CHUNKS * SIZE as u64 * 3 / 10);
    assert_eq!(running.readable(), survivors);
    drop(running);
    assert_eq!(server.start().readable(), survivors);
}

#[test]
fn a_pack_is_rewritten_after_a_power_cut_has_left_the_end_of_a_hole_as_it_was() {
    let server = packed();
    let first = files_in(&server.path("packs")).remove(0);
    let before = std::fs::read(&first).unwrap();
    server.start().discard(0);
    // The file system frees a hole's whole blocks at once, and zeroes the rest only in the page cache.
    let last_block = nth(0).1.len() / 4096 * 4096;
    let pack = std::fs::File::options().write(true).open(&first).unwrap();
    pack.write_all_at(&before[last_block..], last_block as u64).unwrap();
    let running = server.start();
    (1..CHUNKS / 2).for_each(|number| running.discard(number));
    wait_until(|| !first.exists());
    assert_eq!(running.readable(), Vec::from_iter(CHUNKS / 2..CHUNKS));
}

#[test]
fn a_pack_with_a_damaged_label_is_left_alone() {
    let server = packed();
    drop(server.start());
    let first = files_in(&server.path("packs")).remove(0);
    std::fs::File::options().write(true).open(&first).unwrap().write_at(b"rot", 30).unwrap();
    let running = server.start();
    (1..CHUNKS / 2).for_each(|number| running.discard(number));
    drop(running);
    // A compactor looks for work as it starts, and finishes that step before it stops.
    drop(server.start());
    assert_eq!(server.start().readable(), Vec::from_iter(CHUNKS / 2..CHUNKS));
    assert_eq!(files_in(&server.path("packs")), [first]);
}

#[test]
fn a_chunk_that_is_saved_again_while_it_is_being_discarded_is_kept() {
    let server = packed();
    let running = server.start();
    let (store, step) = (&running.store, std::sync::Barrier::new(2));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for id in (0..CHUNKS).map(|number| nth(number).0) {
                step.wait();
                store.write(Part::Chunks, Write::Discard(id, LATER));
            }
        });
        for number in 0..CHUNKS {
            step.wait();
            running.save(number);
            store.sync(Part::Consensus, keel_machine::Ticket(number));
        }
    });
    drop(running);
    assert_eq!(server.start().readable().len() as u64, CHUNKS);
}

#[test]
fn a_pin_spares_a_chunk_until_it_is_released() {
    let (server, id) = (packed(), nth(1).0);
    let running = server.start();
    running.store.write(Part::Consensus, Write::Pin(RING, LATER, Pinned::Chunks(vec![id])));
    for (before, kept) in [(LATER, true), (Time(2 * LATER.0), false)] {
        running.store.write(Part::Chunks, Write::Unpin(RING, before));
        running.discard(1);
        assert_eq!(running.store.disk().keeps(&id), kept);
    }
}

#[test]
fn a_rebuilt_index_says_that_it_has_lost_the_leases() {
    let (server, id) = (packed(), nth(1).0);
    server.start().store.write(Part::Chunks, Write::Lease(id, Lease::Firm(LATER)));
    std::fs::remove_dir_all(server.path("index")).unwrap();
    assert_eq!(server.start().store.disk().kept(&id).unwrap().lease, Some(Kept::LOST_LEASE));
}

#[test]
fn the_newest_chunks_of_an_abandoned_ring_can_be_discarded() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    for (part, number) in [Part::Consensus, Part::Reads, Part::Chunks].into_iter().zip(0..) {
        let (id, bytes) = nth(number);
        running.store.write(part, Write::Chunk(id, bytes));
    }
    running.store.write(Part::Consensus, Write::Abandon(RING));
    wait_until(|| {
        (0..3).for_each(|number| running.discard(number));
        running.readable().is_empty()
    });
}

#[test]
fn the_newest_chunks_of_a_quiet_server_can_be_discarded() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    for (part, number) in [Part::Consensus, Part::Chunks].into_iter().zip(0..) {
        let (id, bytes) = nth(number);
        running.store.write(part, Write::Chunk(id, bytes));
    }
    wait_until(|| {
        (0..2).for_each(|number| running.discard(number));
        running.readable().is_empty()
    });
}

#[test]
fn chunks_that_were_written_thrice_at_once_give_all_their_space_back() {
    for (size, count) in [(200_000, 5), (10_000, 100)] {
        let server = Server::new(Role::Primary);
        let (running, (go, wait)) = (server.start(), std::sync::mpsc::channel::<()>());
        let (has_begun, begun) = std::sync::mpsc::channel();
        running.store.write_beside(Part::Chunks, move || _ = (has_begun.send(()), wait.recv()));
        begun.recv().unwrap();
        for (id, bytes) in (0..3 * count).map(|number| chunk(number / 3, size)) {
            running.store.write(Part::Chunks, Write::Chunk(id, bytes));
        }
        running.store.write(Part::Chunks, Write::Abandon(RING));
        drop((go, running));
        assert!(size < 200_000 || space(&server) < 1_200_000, "a large chunk was written twice");
        let running = server.start();
        (1..count).for_each(|number| {
            running.store.write(Part::Chunks, Write::Discard(chunk(number, size).0, LATER))
        });
        wait_until(|| space(&server) < 300_000);
        assert!(running.store.disk().chunk(&chunk(0, size).0).is_some());
    }
}
