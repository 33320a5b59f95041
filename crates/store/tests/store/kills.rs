//! A real process is killed while it votes and flushes, or while it collects, again and again.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use keel_machine::{Part, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::state::State;
use keel_proof::{Blob, Role, Time, encode};
use keel_store::{Completion, Store};

use crate::fixture::{IDENTITY, RING, Server, chunk, saved};
use crate::nodes::size_of_state;

/// The test runs itself as the victim, with the folder in this variable.
const FOLDER: &str = "KEEL_VICTIM_FOLDER";

const IN_FLIGHT: u64 = 4;

/// A flush is due every hundred votes or so, and now and then one has too much for the log to carry.
fn content(vote: u64) -> impl Iterator<Item = (ChunkId, Blob)> {
    let chunks = if vote % 150 == 149 { 40 } else { vote % 4 };
    (0..chunks).map(move |nth| chunk(vote * 64 + nth, 15_000))
}

/// Starts the process to be killed. Returns it, with the numbers that it reports as synced.
fn start_victim(test: &str, server: &Server) -> (Child, impl Iterator<Item = u64> + use<>) {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args([&format!("kills::{test}"), "--exact", "--nocapture"]).env(FOLDER, server.folder.path());
    let mut victim = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
    (victim, lines.filter_map(|line| line.rsplit_once("synced ")?.1.parse().ok()))
}

/// Copies the folder for inspection, so that the next process finds the original as the last one left it.
fn copy_of(server: &Server) -> Server {
    copy_into(server, tempfile::tempdir().unwrap())
}

pub fn copy_into(server: &Server, folder: tempfile::TempDir) -> Server {
    let copy = Server { folder, ..Server::new(Role::Primary) };
    for file in crate::files_in(server.folder.path()) {
        let to = copy.folder.path().join(file.strip_prefix(server.folder.path()).unwrap());
        fs::create_dir_all(to.parent().unwrap()).and_then(|()| fs::copy(&file, &to)).unwrap();
    }
    copy
}

/// Votes until it is killed, and prints the number of each vote that is synced.
fn vote_for_ever(folder: &str) -> ! {
    let mut server = Server::new(Role::Primary);
    server.config.sync_delay = Duration::from_millis(1);
    let (sender, synced) = std::sync::mpsc::channel();
    let report = move |completion| match completion {
        Completion::Synced(_, Ticket(vote)) => sender.send(vote).unwrap(),
        other => panic!("{other:?}"),
    };
    let (store, recovered) = Store::open(
        folder.as_ref(),
        IDENTITY,
        &server.config,
        &server.directory,
        &Default::default(),
        report,
    )
    .unwrap();
    drop(server);
    let (mut next, mut done) = (recovered.records.len() as u64, recovered.records.len() as u64);
    loop {
        while next < done + IN_FLIGHT {
            content(next).for_each(|(id, bytes)| store.write(Part::Consensus, Write::Chunk(id, bytes)));
            store.write(Part::Consensus, Write::Record(encode(&next).into()));
            next += 1;
            store.sync(Part::Consensus, Ticket(next));
        }
        done = synced.recv().unwrap();
        println!("synced {done}");
    }
}

#[test]
fn a_killed_process_has_every_chunk_that_it_synced() {
    if let Ok(folder) = env::var(FOLDER) {
        vote_for_ever(&folder);
    }
    let (server, mut votes) = (Server::new(Role::Primary), 0);
    for round in 0..12 {
        let (mut victim, mut synced) =
            start_victim("a_killed_process_has_every_chunk_that_it_synced", &server);
        let goal = votes + 40 + round * 17;
        votes = synced.find(|vote| *vote >= goal).expect("the victim lives until it is killed");
        victim.kill().and_then(|()| victim.wait()).unwrap();
        votes = synced.last().unwrap_or(votes);

        let copy = copy_of(&server);
        let running = copy.start();
        let records = &running.recovered.records;
        assert!(records.len() as u64 >= votes, "round {round} forgot a vote");
        for (vote, record) in (0..).zip(records) {
            assert_eq!(record[..], encode(&vote));
            let is_kept = |(id, bytes)| running.store.disk().chunk(&id) == Some(bytes);
            assert!(content(vote).all(is_kept), "round {round} lost content of vote {vote}");
        }
    }
}

const FILES: u64 = 3000;

/// The chunks that are written at this height. Only every fourth is kept for long.
fn chunks_at(height: u64) -> impl Iterator<Item = (bool, ChunkId, Blob)> {
    (0..100)
        .map(move |nth| (nth % 4 == 0, chunk(height * 100 + nth, 3000)))
        .map(|(kept, (id, bytes))| (kept, id, bytes))
}

/// Checkpoints new nodes and chunks, and prints each height. The chunks that earlier victims no longer need are
/// discarded, so both collectors have work when the kill comes.
fn churn_for_ever(folder: &str) -> ! {
    let mut server = Server::new(Role::Primary);
    (server.config.node_grace, server.config.sync_delay) = (Duration::ZERO, Duration::from_millis(1));
    let running = server.try_start_in(folder.as_ref()).unwrap();
    let last = running.recovered.snapshots.first();
    let first = || saved(&State::empty(running.store.disk().nodes(RING)), 0..FILES);
    let mut state = last.map_or_else(first, |last| last.state.clone());
    let mut height = last.map_or(0, |last| last.certificate.header.height.0);
    for (_, id, _) in (1..=height).flat_map(chunks_at).filter(|(kept, ..)| !kept) {
        running.store.write(Part::Chunks, Write::Discard(id, Time(1)));
    }
    // A killed process would leave its own temporary folder behind.
    fs::remove_dir(server.folder.path()).unwrap();
    loop {
        height += 1;
        chunks_at(height)
            .for_each(|(_, id, bytes)| running.store.write(Part::Reads, Write::Chunk(id, bytes)));
        state = saved(&state, (0..FILES / 10).map(|nth| (height * 997 + nth * nth) % FILES));
        running.checkpoint(server.certify(height, &state));
        println!("synced {height}");
    }
}

#[test]
fn a_process_that_is_killed_while_it_collects_loses_nothing_that_it_needs() {
    if let Ok(folder) = env::var(FOLDER) {
        churn_for_ever(&folder);
    }
    let (server, mut height) = (Server::new(Role::Primary), 0);
    for round in 0..10 {
        let test = "a_process_that_is_killed_while_it_collects_loses_nothing_that_it_needs";
        let (mut victim, mut synced) = start_victim(test, &server);
        let goal = height + 1 + round * 3 % 7;
        height = synced.find(|height| *height >= goal).expect("the victim lives until it is killed");
        std::thread::sleep(Duration::from_millis(3 * round));
        victim.kill().and_then(|()| victim.wait()).unwrap();
        height = synced.last().unwrap_or(height);

        let copy = copy_of(&server);
        let running = copy.start();
        let header = &running.recovered.snapshots[0].certificate.header;
        assert!(header.height.0 >= height, "round {round} lost a checkpoint");
        assert!(size_of_state(&running, header.root).is_some(), "round {round} lost a node");
        for (_, id, bytes) in (1..=header.height.0).flat_map(chunks_at).filter(|(kept, ..)| *kept) {
            assert!(running.store.disk().chunk(&id) == Some(bytes), "round {round} lost a chunk");
        }
    }
    assert!(!server.path("packs/0000000001").exists(), "no pack was ever rewritten");
    assert!(
        !server.path(&format!("nodes/{:010}/0000000001", RING.0)).exists(),
        "no segment was ever collected"
    );
}
