//! A real process is killed while it votes and flushes, again and again.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs};

use keel_machine::{Part, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Role, encode};
use keel_store::{Completion, Store};

use crate::fixture::{Server, chunk};

/// The test runs itself as the victim, with the folder in this variable.
const FOLDER: &str = "KEEL_VICTIM_FOLDER";
const TEST: &str = "kills::a_killed_process_has_every_chunk_that_it_synced";

const IN_FLIGHT: u64 = 4;

/// A flush is due every hundred votes or so, and now and then one has too much for the log to carry.
fn content(vote: u64) -> impl Iterator<Item = (ChunkId, Blob)> {
    let chunks = if vote % 150 == 149 { 40 } else { vote % 4 };
    (0..chunks).map(move |nth| chunk(vote * 64 + nth, 15_000))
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
    let (store, recovered) =
        Store::open(folder.as_ref(), &server.config, &server.directory, &Default::default(), report).unwrap();
    drop(server);
    let (mut next, mut done) = (recovered.records.len() as u64, recovered.records.len() as u64);
    loop {
        while next < done + IN_FLIGHT {
            content(next).for_each(|(id, bytes)| store.write(Part::Ring, Write::Chunk(id, bytes)));
            store.write(Part::Ring, Write::Record(encode(&next).into()));
            next += 1;
            store.sync(Part::Ring, Ticket(next));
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
        let mut command = Command::new(env::current_exe().unwrap());
        command.args([TEST, "--exact", "--nocapture"]).env(FOLDER, server.folder.path());
        let mut victim = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut synced = lines.filter_map(|line| line.rsplit_once("synced ")?.1.parse::<u64>().ok());
        let goal = votes + 40 + round * 17;
        votes = synced.find(|vote| *vote >= goal).expect("the victim lives until it is killed");
        victim.kill().and_then(|()| victim.wait()).unwrap();
        votes = synced.last().unwrap_or(votes);

        // A copy is looked at, so that the next victim finds the folder as this one left it.
        let copy = Server::new(Role::Primary);
        for file in crate::files_in(server.folder.path()) {
            let to = copy.folder.path().join(file.strip_prefix(server.folder.path()).unwrap());
            fs::create_dir_all(to.parent().unwrap()).and_then(|()| fs::copy(&file, &to)).unwrap();
        }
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
