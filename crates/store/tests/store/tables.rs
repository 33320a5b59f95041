//! The packs' tables: the scrub and the rebuilding of a lost index read little, and miss nothing.

use std::fs;

use keel_machine::{Part, Write};
use keel_proof::content::ChunkId;
use keel_proof::{KeyRange, ProjectId, Role, Time};

use crate::fixture::{RING, Running, Server, chunk};
use crate::{files_in, scribble};

/// A stopped primary with one pack, whose chunks are all indexed.
fn packed(chunks: u64, size: usize) -> Server {
    let server = Server::new(Role::Primary);
    server.start().keep(0..chunks, size);
    drop(server.start());
    server
}

impl Running {
    pub fn keep(&self, numbers: std::ops::Range<u64>, size: usize) {
        numbers
            .map(|nth| chunk(nth, size))
            .for_each(|(id, bytes)| self.store.write(Part::Chunks, Write::Chunk(id, bytes)));
        self.sync(Part::Chunks);
    }

    /// One round over a project's chunks. Returns the bytes read, and the damaged chunks.
    fn scrub(&self, project: u128) -> (u64, Vec<ChunkId>) {
        let (mut place, mut bytes, mut damaged) = (None, 0, Vec::new());
        loop {
            let step = self.store.disk().scrub(place, &[KeyRange::of(ProjectId(project))]);
            assert!(!step.has_unread);
            damaged.extend(step.damaged);
            (place, bytes) = (step.next, bytes + step.bytes);
            if place.is_none() {
                return (bytes, damaged);
            }
        }
    }
}

/// How far one of this thread's counters rises meanwhile: `syscr` for calls that read, or `rchar` for their bytes.
fn count<T>(counter: &str, work: impl FnOnce() -> T) -> (u64, T) {
    let read = || {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix(counter)?[2..].parse::<u64>().ok()).unwrap()
    };
    let (before, result) = (read(), work());
    (read() - before, result)
}

#[test]
fn the_scrub_reads_thousands_of_chunks_at_a_time_and_only_those_of_its_projects() {
    let server = packed(20_000, 440);
    let running = server.start();
    let (reads, found) = count("syscr", || running.scrub(1));
    assert_eq!(found, (20_000 * 500, Vec::new()));
    assert!(reads < 100, "{reads} reads");
    assert_eq!(running.scrub(2), (0, Vec::new()));
}

#[test]
fn the_scrub_finds_damaged_bytes_and_labels_whatever_has_become_of_the_table() {
    for table in ["whole", "missing", "damaged"] {
        let server = packed(10_000, 940);
        let (pack, path) =
            (files_in(&server.path("packs")).remove(0), files_in(&server.path("tables")).remove(0));
        [(7, 500), (5000, 10), (9999, 0)]
            .iter()
            .for_each(|(nth, offset)| scribble(&pack, nth * 1000 + offset));
        match table {
            "missing" => fs::remove_file(path).unwrap(),
            "damaged" => scribble(&path, 100),
            _ => {}
        }
        let running = server.start();
        assert_eq!(running.scrub(1).1, [7, 5000, 9999].map(|nth| chunk(nth, 940).0), "with a {table} table");
        assert_eq!((0..10_000).filter(|nth| running.store.disk().keeps(&chunk(*nth, 940).0)).count(), 9997);
        scribble(&pack, 6000 * 1000);
        assert_eq!(running.scrub(1).1, [chunk(6000, 940).0]);
    }
}

#[test]
fn the_scrub_covers_an_open_pack_indexed_or_not() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    running.keep(0..10, 940);
    running.store.write(Part::Consensus, Write::Abandon(RING));
    running.sync(Part::Chunks);
    running.keep(10..20, 940);
    [3, 13].iter().for_each(|nth| scribble(&files_in(&server.path("packs"))[0], nth * 1000));
    assert_eq!(running.scrub(1).1, [3, 13].map(|nth| chunk(nth, 940).0));
}

#[test]
fn a_lost_index_is_rebuilt_without_reading_the_packs_once_they_have_tables() {
    for is_of_format_8 in [false, true] {
        let server = packed(40, 500_000);
        if is_of_format_8 {
            fs::remove_dir_all(server.path("tables")).unwrap();
            server.start().scrub(1);
        }
        fs::remove_dir_all(server.path("index")).unwrap();
        let (bytes, running) = count("rchar", || server.start());
        assert!(bytes < 500_000, "{bytes} bytes were read");
        assert!((0..40).all(|nth| running.store.disk().is_sound(&chunk(nth, 500_000).0)));
    }
}

#[test]
fn a_rebuilt_index_lists_no_hole_and_prefers_no_rotten_copy() {
    let server = packed(3, 100_000);
    server.start().store.write(Part::Chunks, Write::Discard(chunk(1, 100_000).0, Time(1)));
    // A chunk that seems damaged is written to a second pack. The first copy then recovers, and the second rots.
    let first = files_in(&server.path("packs")).remove(0);
    let before = fs::read(&first).unwrap();
    scribble(&first, 500);
    server.start().keep(0..1, 100_000);
    drop(server.start());
    std::os::unix::fs::FileExt::write_all_at(
        &fs::File::options().write(true).open(&first).unwrap(),
        &before[..1000],
        0,
    )
    .unwrap();
    scribble(&server.path("packs/0000000002"), 500);

    fs::remove_dir_all(server.path("index")).unwrap();
    let running = server.start();
    assert!(!running.store.disk().keeps(&chunk(1, 100_000).0));
    assert!([0, 2].iter().all(|nth| running.store.disk().is_sound(&chunk(*nth, 100_000).0)));
}

#[test]
fn chunks_that_lie_together_are_read_together() {
    let server = packed(64, 940);
    scribble(&files_in(&server.path("packs"))[0], 5500);
    let running = server.start();
    let ids = Vec::from_iter((0..65).rev().map(|nth| chunk(nth, 940).0));
    let (reads, found) = count("syscr", || running.store.disk().chunks(&ids));
    assert!(reads < 16, "{reads} reads");
    assert!(
        found.into_iter().rev().eq((0..65).map(|nth| (nth != 5 && nth != 64).then(|| chunk(nth, 940).1)))
    );
}
