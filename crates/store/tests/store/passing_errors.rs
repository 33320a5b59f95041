//! What cannot be read now is not dropped, and what is set aside stays.

use std::fs;
use std::path::Path;
use std::time::Duration;

use keel_machine::{Branch, Dropped, Part, Write};
use keel_proof::state::State;
use keel_proof::{Header, Role, Term};
use keel_store::{Completion, Error};

use crate::fixture::{RING, Server, chunk, saved};
use crate::nodes::{checkpoint_and_collect, size_of_state};
use crate::{files_in, record, scribble, used_primary};

/// Makes all but the first bytes of a file unreadable, until the result is called.
pub fn cut_short(file: &Path, length: usize) -> impl Fn() + use<> {
    let (file, bytes) = (file.to_owned(), fs::read(file).unwrap());
    fs::write(&file, &bytes[..length]).unwrap();
    move || {
        assert!(file.exists(), "{} was deleted", file.display());
        fs::write(&file, &bytes).unwrap();
    }
}

/// Has every read of a file fail with `EIO`, if it is opened before the result is called. No memory is mapped that low.
pub fn fail_reads(file: &Path) -> impl Fn() + use<> {
    let (file, away) = (file.to_owned(), file.with_extension("away"));
    fs::rename(&file, &away).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", &file).unwrap();
    move || fs::rename(&away, &file).unwrap()
}

#[test]
fn a_primary_starts_with_a_state_that_it_cannot_read_and_keeps_it() {
    let server = used_primary();
    drop(server.start());
    let segment = server.path("nodes/0000000000/0000000001");
    let mend = fail_reads(&segment);
    let running = server.start();
    let root = running.recovered.snapshots[0].state.root();
    assert!(size_of_state(&running, root).is_none());
    drop(running);
    mend();
    assert!(size_of_state(&server.start(), root).is_some());

    fs::remove_file(segment).unwrap();
    assert!(server.start().recovered.snapshots.is_empty());
}

#[test]
fn a_state_whose_file_cannot_be_found_at_the_start_is_read_once_that_is_back() {
    let server = used_primary();
    drop(server.start());
    let (segment, away) = (server.path("nodes/0000000000/0000000001"), server.path("away"));
    fs::rename(&segment, &away).unwrap();
    std::os::unix::fs::symlink("nowhere", &segment).unwrap();
    let running = server.start();
    fs::rename(&away, &segment).unwrap();
    assert!(size_of_state(&running, running.recovered.snapshots[0].state.root()).is_some());
}

#[test]
fn a_forked_state_is_set_aside_though_it_cannot_be_read_when_the_fork_shows() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    let nodes = || running.store.disk().nodes(RING);
    let [ours, theirs] =
        [5, 9].map(|height| server.certify(height, &saved(&State::empty(nodes()), [height])));
    let state = State::stored(ours.state.root(), nodes());
    let dropped = |term| {
        let header = Header { term, ..ours.certificate.header.clone() };
        let branch = Branch { epoch_chain: &ours.epoch_chain, header: &header, state: &state };
        Dropped::beside(branch, &theirs).map(|it| it.digest())
    };
    let while_unreadable = [Term(0), Term(1)].map(dropped);
    running.checkpoint(ours.clone());
    assert!(matches!(while_unreadable, [None, Some(_)]));
    assert_eq!(while_unreadable, [Term(0), Term(1)].map(dropped));
}

#[test]
fn the_scrub_forgets_no_node_that_it_could_not_read() {
    let server = used_primary();
    let running = server.start();
    let (nodes, root) = (running.store.disk().nodes(RING), running.recovered.snapshots[0].state.root());
    let mend = cut_short(&server.path("nodes/0000000000/0000000001"), 0);
    assert!(nodes.scrub(&root).is_err());
    mend();
    assert!(nodes.node(&root).is_ok());
}

#[test]
fn a_stray_file_or_folder_costs_nothing() {
    let folders = ["", "log", "nodes", "nodes/0000000000", "packs", "content", "index", "index/keyspaces"];
    for folder in folders.into_iter().chain(["index/keyspaces/1", "index/keyspaces/1/tables"]) {
        for (name, is_folder) in [(".nobackup", false), ("CVS", true), ("2024", false)] {
            let server = used_primary();
            let stray = server.path(folder).join(name);
            if is_folder { fs::create_dir(&stray) } else { fs::write(&stray, "") }.unwrap();
            let running = server.try_start().unwrap_or_else(|error| {
                assert!(matches!(&error, Error::Stray(named) if *named == stray), "{stray:?}: {error}");
                if is_folder { fs::remove_dir(&stray) } else { fs::remove_file(&stray) }.unwrap();
                server.start()
            });
            assert_eq!(
                (running.recovered.snapshots.len(), running.recovered.records.len()),
                (1, 1),
                "{stray:?}"
            );
            assert!(!server.path("index.damaged").exists(), "{stray:?}");
        }
    }
}

#[test]
fn no_folder_that_is_set_aside_replaces_another() {
    let server = Server::new(Role::Primary);
    for _ in 0..3 {
        let running = server.start();
        running.store.write(Part::Consensus, Write::Record(record("vote")));
        drop(running);
        scribble(&files_in(&server.path("log"))[0], 4100);
    }
    assert_eq!(["log.damaged", "log.damaged-2"].map(|name| files_in(&server.path(name)).len()), [1, 1]);
}

#[test]
fn the_index_stands_in_for_a_damaged_file_of_checkpoints() {
    let server = used_primary();
    scribble(&server.path("checkpoints"), 50);
    drop(server.start());
    fs::remove_dir_all(server.path("index")).unwrap();
    assert_eq!(server.start().recovered.snapshots.len(), 1);
}

#[test]
fn a_chunk_that_could_not_be_read_is_kept_again_once_it_can() {
    for restarts in [false, true] {
        let (server, (id, bytes)) = (used_primary(), chunk(3, 1000));
        let mut running = server.start();
        let mend = cut_short(&files_in(&server.path("packs"))[0], 0);
        assert!(running.store.disk().chunk(&id).is_none() && !running.store.disk().keeps(&id));
        assert_eq!(running.store.disk().kept_after(None, 99).len(), 9);
        mend();
        if restarts {
            drop(running);
            running = server.start();
        }
        assert!(running.store.disk().chunk(&id) == Some(bytes) && running.store.disk().keeps(&id));
    }
}

/// A stopped primary whose state has its root in the second segment, and a few of its leaves in the first.
pub fn with_two_segments() -> Server {
    let mut server = used_primary();
    server.config.node_grace = Duration::ZERO;
    let running = server.start();
    let state = saved(&running.recovered.snapshots[0].state, 0..400);
    let nodes = state.map().unflushed().iter().map(|node| (node.hash(), node.bytes().clone())).collect();
    running.store.write(Part::Reads, Write::Nodes(RING, nodes));
    server
}

#[test]
fn a_map_that_cannot_be_opened_stops_the_server_with_the_cause() {
    let server = used_primary();
    drop(server.start());
    let (segment, away) = (server.path("nodes/0000000000/0000000001"), server.path("away"));
    fs::rename(&segment, &away).unwrap();
    std::os::unix::fs::symlink(&segment, &segment).unwrap();
    assert!(matches!(server.try_start(), Err(Error::Disk { .. })), "it starts without its state");
    fs::rename(&away, &segment).unwrap();

    // Only a segment that nothing has read yet must still be opened.
    let server = with_two_segments();
    let (running, segment) = (server.start(), server.path("nodes/0000000000/0000000002"));
    let root = saved(&running.recovered.snapshots[0].state, 0..400).root();
    fs::remove_file(&segment).unwrap();
    std::os::unix::fs::symlink(&segment, &segment).unwrap();
    assert!(running.store.disk().nodes(RING).node(&root).is_err());
    assert!(matches!(running.completions.try_recv(), Ok(Completion::Failed(Error::Disk { .. }))));
}

#[test]
fn the_collector_deletes_no_live_node_that_it_could_not_read() {
    let server = with_two_segments();
    let running = server.start();
    let root = saved(&running.recovered.snapshots[0].state, 0..400).root();
    let state = State::stored(root, running.store.disk().nodes(RING));
    let mend = cut_short(&server.path("nodes/0000000000/0000000001"), 0);
    // A small archive has its first round at the 360th checkpoint.
    for height in 6..380 {
        checkpoint_and_collect(&running, server.certify(height, &state));
    }
    drop((running, state));
    mend();
    assert!(size_of_state(&server.start(), root).is_some());
}
