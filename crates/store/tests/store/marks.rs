//! Rule X10: the note that a ring's content is whole outlives a restart, and no loss of a chunk.

use std::fs;

use keel_machine::{Part, Write};
use keel_proof::state::State;
use keel_proof::{Blob, Role};

use crate::fixture::{RING, Running, Server, chunk, saved};
use crate::{files_in, scribble};

fn note() -> Blob {
    vec![7].into()
}

fn mark(running: &Running, losses: u64) {
    running.store.write(Part::Chunks, Write::Whole(RING, note(), losses));
}

/// A stopped primary whose few chunks would not be in the index but for the note.
fn marked() -> Server {
    let server = Server::new(Role::Primary);
    let running = server.start();
    running.keep(0..10, 1000);
    mark(&running, 0);
    drop(running);
    server
}

#[test]
fn a_note_outlives_restarts() {
    let server = marked();
    (0..2).for_each(|_| assert_eq!(server.start().store.disk().whole(RING), Some(note())));
}

#[test]
fn a_lost_or_short_pack_or_a_rebuilt_index_voids_the_note_for_good() {
    for loss in ["lost", "short", "index"] {
        let server = marked();
        let pack = files_in(&server.path("packs")).pop().unwrap();
        match loss {
            "lost" => fs::remove_file(pack).unwrap(),
            "short" => fs::File::options().write(true).open(pack).unwrap().set_len(9000).unwrap(),
            _ => fs::remove_dir_all(server.path("index")).unwrap(),
        }
        (0..2).for_each(|_| assert_eq!(server.start().store.disk().whole(RING), None, "{loss}"));
    }
}

#[test]
fn a_lost_or_short_file_of_the_map_voids_the_note() {
    for loss in ["none", "first", "last", "short"] {
        let server = Server::new(Role::Primary);
        let running = server.start();
        let mut state = State::empty(running.store.disk().nodes(RING));
        for (height, files) in [(1, 0..20_000), (2, 20_000..20_100)] {
            state = saved(&state, files);
            running.checkpoint(server.certify(height, &state));
        }
        mark(&running, 0);
        drop(running);
        let mut segments = files_in(&server.path("nodes"));
        segments.retain(|path| path.extension().is_none());
        segments.sort();
        let [first, .., last] = &segments[..] else { panic!("the map has one file") };
        match loss {
            "first" => fs::remove_file(first).unwrap(),
            "last" => fs::remove_file(last).unwrap(),
            "short" => fs::File::options().write(true).open(first).unwrap().set_len(100_000).unwrap(),
            _ => {}
        }
        (0..2).for_each(|_| {
            assert_eq!(server.start().store.disk().whole(RING).is_some(), loss == "none", "{loss}")
        });
    }
}

#[test]
fn a_damaged_chunk_voids_the_note_and_any_that_was_made_without_knowing_of_it() {
    let server = marked();
    scribble(&files_in(&server.path("packs"))[0], 500);
    let running = server.start();
    assert_eq!(running.store.disk().chunk(&chunk(0, 1000).0), None);
    assert!(running.store.disk().losses() > 0);
    mark(&running, 0);
    drop(running);
    assert_eq!(server.start().store.disk().whole(RING), None);
}

#[test]
fn a_note_that_is_voided_while_it_waits_is_never_stored() {
    let server = marked();
    let running = server.start();
    mark(&running, 0);
    running.store.write(Part::Chunks, Write::NotWhole(RING));
    drop(running);
    assert_eq!(server.start().store.disk().whole(RING), None);
}
