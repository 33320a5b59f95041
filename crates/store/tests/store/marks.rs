//! Rule X10: the note that a ring's content is whole outlives a restart, and no loss of a chunk.

use std::fs;

use keel_machine::{Part, Write};
use keel_proof::{Blob, Role};

use crate::fixture::{RING, Running, Server, chunk};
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
