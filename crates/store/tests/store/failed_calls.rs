//! An error is not damage. Each call that a store makes on its disk fails in turn, in a process that starts, reads, votes,
//! checkpoints and collects. Once the fault is gone, all that was confirmed is there, with no help from a peer.
//!
//! The calls that do not go through the C library never fail here. `KEEL_EVERY_CALL=1` tries all the others, and not a sample.

use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use keel_machine::{Part, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::state::State;
use keel_proof::{Blob, Role, Time, encode};
use keel_store::Completion;
use libc::{EIO, EMFILE, ENOSPC};

use crate::fixture::{RING, Running, Server, chunk, saved};
use crate::kills::copy_into;
use crate::nodes::size_of_state;
use crate::reclaim::wait_until;

/// The rounds that the folder has had before the fault, and after the victim's run.
const BEFORE: u64 = 3;
const AFTER: u64 = 7;

fn content(round: u64) -> [(ChunkId, Blob); 2] {
    [chunk(2 * round, 1000), chunk(2 * round + 1, 9000)]
}

/// One vote with its content, an upload, and a checkpoint. Returns whether all of it was confirmed.
fn save(server: &Server, running: &Running, state: &mut State, round: u64) -> bool {
    let (store, [small, large], garbage) = (&running.store, content(round), chunk(1000 + round, 20_000));
    store.write(Part::Consensus, Write::Chunk(small.0, small.1));
    store.write(Part::Consensus, Write::Record(encode(&round).into()));
    store.write(Part::Chunks, Write::Chunk(large.0, large.1));
    store.write(Part::Chunks, Write::Chunk(garbage.0, garbage.1));
    store.write(Part::Chunks, Write::Discard(chunk(999 + round, 20_000).0, Time(1)));
    store.sync(Part::Chunks, Ticket(round));
    *state = saved(state, round * 100..(round + 1) * 100);
    store.checkpoint(Part::Consensus, Ticket(round), vec![server.certify(round, state)]);
    (0..2).all(|_| !matches!(running.completions.recv().unwrap(), Completion::Failed(_)))
}

/// Like a server, it ends at the first failure that the store reports.
fn be_the_victim(folder: &str) -> Option<Running> {
    let mut server = Server::new(Role::Primary);
    server.config.node_grace = Duration::ZERO;
    let running = server.try_start_in(folder.as_ref()).inspect_err(|error| eprintln!("{error}")).ok()?;
    (1..=BEFORE).flat_map(content).for_each(|(id, _)| drop(running.store.disk().chunk(&id)));
    let state = running.recovered.snapshots.first().map(|snapshot| snapshot.state.clone());
    if state.is_none() {
        println!("\nstateless");
    }
    let reads_heal = env::var("FAULT_ONLY_READS").unwrap() == "1"
        && env::var("FAULT_COUNT").unwrap() != u32::MAX.to_string();
    if let Some(state) = state.as_ref().filter(|_| reads_heal) {
        println!("\nwaiting");
        wait_until(|| size_of_state(&running, state.root()).is_some());
        println!("\nwhole");
    }
    if let Some(mut state) = state.filter(|state| size_of_state(&running, state.root()).is_some()) {
        let confirmed = (BEFORE + 1..=AFTER).take_while(|round| save(&server, &running, &mut state, *round));
        confirmed.for_each(|round| println!("\nconfirmed {round}"));
    }
    Some(running)
}

/// Gives the folder the index of format 8, which is all that has its checkpoint.
fn make_old(server: &Server) {
    fs::remove_file(server.path("checkpoints")).ok();
    let database = fjall::Database::builder(server.path("index")).open().unwrap();
    let [new, old] = ["pinned", "entries"].map(|name| database.keyspace(name, Default::default).unwrap());
    new.iter()
        .map(|entry| entry.into_inner().unwrap())
        .for_each(|(key, value)| old.insert(key, value).unwrap());
    database.delete_keyspace(new).unwrap();
}

fn check(server: &Server, confirmed: u64, case: &str) {
    let running = server.try_start().unwrap_or_else(|error| panic!("{case}: {error}"));
    let header = running.recovered.snapshots.first().map(|snapshot| &snapshot.certificate.header);
    let header =
        header.filter(|it| it.height.0 >= confirmed).unwrap_or_else(|| panic!("{case} lost a checkpoint"));
    assert!(size_of_state(&running, header.root).is_some(), "{case} lost a node");
    for round in 1..=confirmed {
        assert!(running.recovered.records.contains(&encode(&round).into()), "{case} lost a vote");
        for (id, bytes) in content(round) {
            assert!(running.store.disk().chunk(&id) == Some(bytes), "{case} lost a chunk");
        }
    }
}

/// `count` calls in a row fail, or that many reads.
fn fail_in_turn(errno: i32, count: u32, only_reads: bool) {
    if let Ok(folder) = env::var("FAULT_FOLDER") {
        let _never_closed = be_the_victim(&folder);
        std::process::exit(0);
    }
    let (build, test) = (tempfile::tempdir().unwrap(), std::thread::current().name().unwrap().to_owned());
    let (library, source) = (
        build.path().join("faults.so"),
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/failed_calls.c"),
    );
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .arg(&library)
            .arg(source)
            .status()
            .unwrap()
            .success()
    );

    let original = Server::new(Role::Primary);
    for round in 1..=BEFORE {
        let running = original.start();
        let state = running.recovered.snapshots.first().map(|snapshot| snapshot.state.clone());
        let mut state = state.unwrap_or_else(|| State::empty(running.store.disk().nodes(RING)));
        assert!(save(&original, &running, &mut state, round));
    }
    let step = if only_reads || env::var("KEEL_EVERY_CALL").is_ok() { 1 } else { 7 };
    for is_upgrade in [false, true] {
        if is_upgrade {
            make_old(&original);
        }
        for first in (errno as usize % step..).step_by(step) {
            let server = copy_into(&original, tempfile::tempdir_in("/dev/shm").unwrap());
            let mut victim = Command::new(env::current_exe().unwrap());
            victim.args([&test, "--exact", "--nocapture"]).env("LD_PRELOAD", &library);
            victim.env("FAULT_FOLDER", server.folder.path()).env("FAULT_ERRNO", errno.to_string());
            victim.env("FAULT_FIRST", first.to_string()).env("FAULT_COUNT", count.to_string());
            let output = victim.env("FAULT_ONLY_READS", u8::from(only_reads).to_string()).output().unwrap();
            let said = String::from_utf8(output.stdout).unwrap();
            assert!(!said.contains("\nstateless\n"), "after call {first} it runs without its state");
            assert_eq!(
                said.contains("\nwaiting\n"),
                said.contains("\nwhole\n"),
                "call {first} needs a restart"
            );
            let confirmed =
                said.lines().filter_map(|line| line.strip_prefix("confirmed ")?.parse().ok()).max();
            check(
                &server,
                confirmed.unwrap_or(BEFORE),
                &format!("call {first} (in an upgrade: {is_upgrade})"),
            );
            if !said.contains("\nfault\n") {
                assert!(
                    first > 20 && confirmed == Some(AFTER),
                    "call {first}, with no fault, ended with {}: {said}{}",
                    output.status,
                    String::from_utf8_lossy(&output.stderr)
                );
                break;
            }
        }
    }
}

#[test]
fn a_call_that_finds_the_disk_full_loses_nothing() {
    fail_in_turn(ENOSPC, 1, false);
}

#[test]
fn a_call_that_gets_no_descriptor_loses_nothing() {
    fail_in_turn(EMFILE, 1, false);
}

#[test]
fn a_call_that_the_device_fails_loses_nothing() {
    fail_in_turn(EIO, 1, false);
}

#[test]
fn a_few_failed_reads_in_a_row_lose_nothing() {
    fail_in_turn(EIO, 4, true);
}

#[test]
fn reads_that_fail_until_a_restart_lose_nothing() {
    fail_in_turn(EIO, u32::MAX, true);
}
