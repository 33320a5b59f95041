//! The whole store, on the real file system.

mod cache;
mod content_folders;
mod failed_calls;
mod failed_syncs;
mod fixture;
mod inherited_nodes;
mod kills;
mod leases;
mod marks;
mod nodes;
mod partial_maps;
mod passing_errors;
mod prefetch;
mod reclaim;
mod set_aside;
mod tables;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fixture::{IDENTITY, RING, Server, chunk, key, saved};
use keel_machine::{Part, Provenance, Ticket, Write};
use keel_proof::state::State;
use keel_proof::{Blob, Height, Role};
use keel_store::{Completion, Error};

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn bytes_in(folder: &Path) -> u64 {
    files_in(folder).iter().map(|file| fs::metadata(file).unwrap().len()).sum()
}

fn scribble(file: &Path, offset: u64) {
    fs::File::options().write(true).open(file).unwrap().write_all_at(&[0x5a; 16], offset).unwrap();
}

fn record(text: &str) -> Blob {
    text.as_bytes().to_vec().into()
}

/// A stopped primary with ten chunks of 1000 bytes, one record, and a checkpoint of 500 files.
fn used_primary() -> Server {
    let server = Server::new(Role::Primary);
    let running = server.start();
    (0..10)
        .map(|n| chunk(n, 1000))
        .for_each(|(id, bytes)| running.store.write(Part::Consensus, Write::Chunk(id, bytes)));
    // Sync the chunks without any record, so that the log does not carry them and the pack has the only copies.
    running.sync(Part::Consensus);
    running.store.write(Part::Consensus, Write::Record(record("vote")));
    running.sync(Part::Consensus);
    running.checkpoint(server.certify(5, &saved(&State::empty(running.store.disk().nodes(RING)), 0..500)));
    server
}

#[test]
fn a_founded_folder_yields_its_record_and_is_not_founded_twice() {
    let server = Server::new(Role::Primary);
    keel_store::found(server.folder.path(), IDENTITY, record("key")).unwrap();
    assert!(matches!(
        keel_store::found(server.folder.path(), IDENTITY, record("other")),
        Err(Error::Founded(_))
    ));
    assert_eq!(server.start().recovered.records, [record("key")]);
}

#[test]
fn a_streak_outlasts_a_restart_but_not_an_old_log_or_a_reboot() {
    let (mut server, memory) = (Server::new(Role::Primary), tempfile::tempdir_in("/dev/shm").unwrap());
    server.config.memory = Some(memory.path().into());
    let vote = || {
        let running = server.start();
        running.store.write(Part::Consensus, Write::Record(record("vote")));
        running.sync(Part::Consensus);
        running.recovered.provenance.streak.unwrap()
    };
    let first = vote();
    let snapshot = Vec::from_iter(
        files_in(&server.path("log")).into_iter().map(|file| (fs::read(&file).unwrap(), file)),
    );
    assert_eq!(vote(), first);
    snapshot.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    let second = vote();
    assert!(second != first && vote() == second);
    files_in(memory.path()).iter().for_each(|file| fs::remove_file(file).unwrap());
    assert_ne!(vote(), second);
}

/// A primary with a tally, whose log has one vote. The function puts that log back, over the same files.
fn primary_with_a_snapshot() -> (Server, tempfile::TempDir, impl Fn()) {
    let (mut server, memory) = (Server::new(Role::Primary), tempfile::tempdir_in("/dev/shm").unwrap());
    server.config.memory = Some(memory.path().into());
    start_and_vote(&server);
    let snapshot = Vec::from_iter(
        files_in(&server.path("log")).into_iter().map(|file| (fs::read(&file).unwrap(), file)),
    );
    (server, memory, move || snapshot.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap()))
}

fn start_and_vote(server: &Server) -> Provenance {
    let running = server.start();
    running.store.write(Part::Consensus, Write::Record(record("vote")));
    running.sync(Part::Consensus);
    running.recovered.provenance
}

#[test]
fn an_old_log_that_is_put_back_is_short_until_a_run_has_synced_a_record() {
    let (server, _memory, restore) = primary_with_a_snapshot();
    assert!(!start_and_vote(&server).is_short);
    restore();
    assert!(server.start().recovered.provenance.is_short);
    assert!(start_and_vote(&server).is_short, "a run that has erased no key forgets the loss");
    assert!(!start_and_vote(&server).is_short);
}

#[test]
fn a_folder_that_is_marked_as_restored_keeps_its_log_and_is_short_until_a_run_has_synced_a_record() {
    let server = Server::new(Role::Primary);
    assert!(!start_and_vote(&server).is_short);
    fs::write(server.path("restored"), "").unwrap();
    assert_eq!(server.start().recovered.records, [record("vote")]);
    assert!(start_and_vote(&server).is_short, "a run that has erased no key forgets the mark");
    assert!(!start_and_vote(&server).is_short);
}

/// Moves the stamp of the only tally in this folder by so many seconds.
fn move_stamp(memory: &tempfile::TempDir, seconds: i64) {
    let path = &files_in(memory.path())[0];
    let mut bytes = fs::read(path).unwrap();
    let stamp = bytes.last_chunk_mut().unwrap();
    *stamp = u64::from_le_bytes(*stamp).wrapping_add_signed(seconds).to_le_bytes();
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_streak_lapses_a_minute_after_its_server_has_stopped_and_a_short_log_still_shows() {
    let (server, memory, restore) = primary_with_a_snapshot();
    for (seconds, goes_on) in [(-1, true), (-60, false), (3600, false)] {
        let before = start_and_vote(&server).streak;
        move_stamp(&memory, seconds);
        let after = start_and_vote(&server);
        assert_eq!((after.streak == before, after.is_short), (goes_on, false), "{seconds} s");
    }
    move_stamp(&memory, -60);
    restore();
    assert!(server.start().recovered.provenance.is_short);
}

#[test]
fn a_server_that_runs_and_writes_nothing_keeps_its_streak() {
    let (server, memory, _) = primary_with_a_snapshot();
    let running = server.start();
    move_stamp(&memory, -60);
    let read = || fs::read(&files_in(memory.path())[0]).unwrap();
    let stamp = |bytes: Vec<u8>| u64::from_le_bytes(*bytes.last_chunk().unwrap());
    let old = stamp(read());
    let is_stamped = (0..1200).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        stamp(read()) != old
    });
    let streak = running.recovered.provenance.streak;
    drop(running);
    assert!(is_stamped && server.start().recovered.provenance.streak == streak);
}

#[test]
fn the_tally_of_an_earlier_release_shows_a_short_log_and_vouches_for_none() {
    for is_restored in [false, true] {
        let (server, memory, restore) = primary_with_a_snapshot();
        let before = start_and_vote(&server).streak;
        let tally = fs::File::options().write(true).open(&files_in(memory.path())[0]).unwrap();
        tally.set_len(48).unwrap();
        if is_restored {
            restore();
        }
        let after = server.start().recovered.provenance;
        assert_eq!((after.streak == before, after.is_short), (false, is_restored));
    }
}

/// Some systems let any user link to another's file, and a server uses no tally that has a second name.
#[test]
fn a_tally_that_has_missed_a_run_vouches_for_no_log() {
    let (server, memory, restore) = primary_with_a_snapshot();
    let streak = server.start().recovered.provenance.streak;
    let link = memory.path().join("link");
    fs::hard_link(&files_in(memory.path())[0], &link).unwrap();
    start_and_vote(&server);
    fs::remove_file(link).unwrap();
    restore();
    assert_ne!(start_and_vote(&server).streak, streak, "an old log passes for whole");
}

/// Two clusters on one machine may have the same keys, as the lab's do.
#[test]
fn the_tally_of_another_folder_neither_vouches_for_a_log_nor_accuses_it() {
    let (server, memory, restore) = primary_with_a_snapshot();
    let mut other = Server::new(Role::Primary);
    other.config.memory = Some(memory.path().into());
    let running = other.start();
    let before = start_and_vote(&server);
    running.store.write(Part::Consensus, Write::Record(record("vote")));
    running.sync(Part::Consensus);
    drop(running);
    restore();
    let restored = start_and_vote(&server);
    assert_ne!(restored.streak, before.streak, "an old log passes for whole");

    for _ in 0..3 {
        start_and_vote(&other);
    }
    assert!(!start_and_vote(&server).is_short && !start_and_vote(&other).is_short);
}

#[test]
fn two_servers_cannot_share_a_folder() {
    let server = Server::new(Role::Secondary);
    let first = server.start();
    assert!(matches!(server.try_start(), Err(Error::Locked(_))));
    drop(first);
    server.start();
}

#[test]
fn chunks_are_readable_at_once_written_once_and_survive_a_restart() {
    let server = Server::new(Role::Primary);
    let chunks = || (0..9000).map(|number| chunk(number, 1000));
    for _ in 0..2 {
        let running = server.start();
        for ((id, bytes), part) in chunks().zip([Part::Consensus, Part::Chunks].into_iter().cycle()) {
            running.store.write(part, Write::Chunk(id, bytes.clone()));
            assert!(running.store.disk().keeps(&id));
            assert_eq!(running.store.disk().chunk(&id), Some(bytes));
        }
        running.sync(Part::Consensus);
        running.sync(Part::Chunks);
    }
    assert!(bytes_in(&server.path("packs")) < 9000 * 1100);
    let running = server.start();
    assert!(
        chunks()
            .all(|(id, bytes)| running.store.disk().keeps(&id)
                && running.store.disk().chunk(&id) == Some(bytes))
    );
}

#[test]
fn a_damaged_chunk_is_forgotten_and_can_be_written_again() {
    let server = used_primary();
    drop(server.start());
    scribble(&files_in(&server.path("packs"))[0], 500);
    let (running, (id, bytes)) = (server.start(), chunk(0, 1000));
    assert_eq!(running.store.disk().chunk(&id), None);
    assert!(!running.store.disk().keeps(&id));
    running.store.write(Part::Chunks, Write::Chunk(id, bytes.clone()));
    drop(running);
    assert_eq!(server.start().store.disk().chunk(&id), Some(bytes));
}

#[test]
fn the_scrub_sees_past_the_cache_and_its_note_outlives_a_restart() {
    let server = used_primary();
    let (running, (id, bytes)) = (server.start(), chunk(0, 1000));
    assert!(running.store.disk().chunk(&id).is_some() && running.store.disk().is_sound(&id));
    scribble(&files_in(&server.path("packs"))[0], 500);
    assert!(!running.store.disk().is_sound(&id) && !running.store.disk().keeps(&id));
    running.store.write(Part::Chunks, Write::Scrubbed(bytes.clone()));
    drop(running);
    assert_eq!(server.start().store.disk().scrubbed(), Some(bytes));
}

#[test]
fn a_rotten_copy_does_not_stand_in_for_a_new_write() {
    let server = used_primary();
    drop(server.start());
    scribble(&files_in(&server.path("packs"))[0], 500);
    let (id, bytes) = chunk(0, 1000);
    server.start().store.write(Part::Consensus, Write::Chunk(id, bytes.clone()));
    assert_eq!(server.start().store.disk().chunk(&id), Some(bytes));
}

#[test]
fn a_lost_pack_is_not_claimed_to_be_kept() {
    let server = used_primary();
    drop(server.start());
    fs::remove_dir_all(server.path("packs")).unwrap();
    assert!(!server.start().store.disk().keeps(&chunk(0, 1000).0));
}

#[test]
fn synced_content_that_never_reached_its_pack_comes_back_from_the_log() {
    let (server, (id, bytes)) = (Server::new(Role::Primary), chunk(0, 1000));
    let running = server.start();
    running.store.write(Part::Consensus, Write::Chunk(id, bytes.clone()));
    running.store.write(Part::Consensus, Write::Record(record("vote")));
    running.sync(Part::Consensus);
    drop(running);
    fs::remove_dir_all(server.path("packs")).unwrap();
    assert_eq!(server.start().store.disk().chunk(&id), Some(bytes));
}

#[test]
fn a_ruined_index_is_rebuilt_from_the_packs_past_any_damage() {
    let server = used_primary();
    files_in(&server.path("index")).iter().for_each(|file| scribble(file, 0));
    scribble(&files_in(&server.path("packs"))[0], 10);
    let running = server.start();
    assert_eq!(running.recovered.snapshots.len(), 1, "the checkpoint went with the index");
    assert_eq!(running.recovered.records, [record("vote")]);
    assert!((0..10).all(|number| running.store.disk().keeps(&chunk(number, 1000).0) == (number > 0)));
}

#[test]
fn a_lost_index_gets_back_the_fallbacks_of_the_last_checkpoint() {
    let server = used_primary();
    let running = server.start();
    let state = running.recovered.snapshots[0].state.clone();
    let [kept, dropped] = [1, 2].map(|number| {
        let version = state.latest(&key(number)).unwrap().unwrap();
        keel_machine::Fallback { key: key(number), expired: version.time, version }
    });
    for fallback in [&kept, &dropped] {
        running.store.write(Part::Consensus, Write::KeepFallback(fallback.clone().into()));
    }
    running.checkpoint(server.certify(6, &state));
    running.store.write(Part::Consensus, Write::DropFallback(dropped.id()));
    running.checkpoint(server.certify(7, &state));
    drop((state, running));
    fs::remove_dir_all(server.path("index")).unwrap();
    assert_eq!(server.start().store.disk().fallbacks_after(None, 9), Some(vec![kept]));
}

#[test]
fn damage_to_any_one_file_does_not_stop_a_start() {
    let files = files_in(used_primary().folder.path()).len();
    for (nth, offset) in (0..files).flat_map(|nth| [(nth, 0), (nth, 40)]) {
        let server = used_primary();
        let mut files = files_in(server.folder.path());
        files.sort();
        scribble(&files[nth], offset);
        let running = server.start();
        running.store.write(Part::Consensus, Write::Record(record("next")));
        running.sync(Part::Consensus);
        running.checkpoint(server.certify(6, &saved(&State::empty(running.store.disk().nodes(RING)), 0..5)));
    }
}

/// A kill while the index is being made leaves some of its files missing or empty, and so may a repair of the file
/// system.
#[test]
fn a_missing_or_empty_file_of_the_index_does_not_stop_a_start() {
    let files = files_in(&used_primary().path("index")).len();
    for (nth, is_missing) in (0..files).flat_map(|nth| [(nth, false), (nth, true)]) {
        let server = used_primary();
        let mut files = files_in(&server.path("index"));
        files.sort();
        if is_missing { fs::remove_file(&files[nth]) } else { fs::write(&files[nth], "") }.unwrap();
        let running = server.try_start().unwrap_or_else(|error| panic!("{:?}: {error}", files[nth]));
        assert_eq!(running.recovered.records, [record("vote")]);
        assert!(running.store.disk().keeps(&chunk(0, 1000).0));
    }
}

#[test]
fn another_servers_log_is_refused_and_untouched() {
    let (ours, theirs) = (used_primary(), tempfile::tempdir().unwrap());
    keel_store::found(theirs.path(), keel_proof::PublicKey([9; 32]), record("their key")).unwrap();
    let segment = &files_in(&ours.path("log"))[0];
    fs::copy(&files_in(&theirs.path().join("log"))[0], segment).unwrap();
    let before = fs::read(segment).unwrap();
    let refusal = ours.try_start().err().expect("the store has another server's voting key");
    assert!(refusal.to_string().contains("Delete the copied folder `log`"), "{refusal}");
    assert!(fs::read(segment).unwrap() == before);

    fs::remove_dir_all(ours.path("log")).unwrap();
    assert_eq!(ours.start().recovered.records, []);
}

#[test]
fn a_damaged_log_is_set_aside() {
    let server = used_primary();
    scribble(&files_in(&server.path("log"))[0], 4100);
    assert_eq!(server.start().recovered.records, []);
    assert_eq!(files_in(&server.path("log.damaged")).len(), 1);
}

#[test]
fn a_checkpoint_comes_back_and_never_moves_down() {
    let server = used_primary();
    let running = server.start();
    running.checkpoint(server.certify(4, &State::empty(running.store.disk().nodes(RING))));
    drop(running);
    let running = server.start();
    let [snapshot] = &running.recovered.snapshots[..] else { panic!("one ring was checkpointed") };
    assert_eq!(snapshot.certificate.header.height, Height(5));
    assert!((0..500).all(|file| snapshot.state.latest(&key(file)).unwrap().is_some()));
}

#[test]
fn copied_nodes_are_readable_at_once_and_make_a_state() {
    let server = Server::new(Role::Secondary);
    let running = server.start();
    let theirs = saved(&State::empty(running.store.disk().nodes(RING)), 0..500);
    let nodes = theirs.map().unflushed().iter().map(|node| (node.hash(), node.bytes().clone())).collect();
    running.store.write(Part::Reads, Write::Nodes(RING, nodes));
    let ours = State::stored(theirs.root(), running.store.disk().nodes(RING));
    assert!(ours.latest(&key(7)).unwrap().is_some());
    running.checkpoint(server.certify(9, &ours));
    drop((running, theirs, ours));
    let running = server.start();
    assert!((0..500).all(|file| running.recovered.snapshots[0].state.latest(&key(file)).unwrap().is_some()));
}

#[test]
fn the_cache_is_bounded_and_keeps_what_is_read() {
    let mut server = Server::new(Role::Secondary);
    (server.config.cache_bytes, server.config.memory_bytes) = (2 << 20, 16 << 10);
    let running = server.start();
    let favourite = chunk(0, 10_000);
    for (id, bytes) in (0..1000).map(|number| chunk(number, 10_000)) {
        running.store.write(Part::Reads, Write::Cache(id, bytes.clone()));
        assert_eq!(running.store.disk().chunk(&favourite.0).as_ref(), Some(&favourite.1));
        assert!(!running.store.disk().keeps(&id));
        running.sync(Part::Reads);
    }
    assert_eq!(running.store.disk().chunk(&chunk(1, 10_000).0), None);
    assert!(running.store.disk().chunk(&chunk(990, 10_000).0).is_some());
    drop(running);
    assert!(bytes_in(&server.path("cache")) <= 2 << 20);
}

#[test]
fn a_full_disk_is_reported_and_confirms_nothing() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    std::os::unix::fs::symlink("/dev/full", server.path("log/0000000000")).unwrap();
    running.store.write(Part::Consensus, Write::Record(record("vote")));
    running.store.sync(Part::Consensus, Ticket(1));
    assert!(matches!(running.completions.recv(), Ok(Completion::Failed(Error::Full(_)))));
    running.store.sync(Part::Consensus, Ticket(2));
    drop(running.store);
    assert!(running.completions.try_recv().is_err());
}

#[test]
fn a_pack_that_fails_under_a_vote_is_reported_once_with_its_cause() {
    let (server, (id, bytes)) = (Server::new(Role::Primary), chunk(0, 1 << 20));
    let running = server.start();
    fs::remove_dir(server.path("packs")).unwrap();
    running.store.write(Part::Consensus, Write::Chunk(id, bytes));
    running.store.write(Part::Consensus, Write::Record(record("vote")));
    running.store.sync(Part::Consensus, Ticket(1));
    drop(running.store);
    let reported = Vec::from_iter(running.completions.try_iter());
    let is_the_cause = |why: &std::io::Error| why.kind() == std::io::ErrorKind::NotFound;
    assert!(
        matches!(&reported[..], [Completion::Failed(Error::Disk { why, .. })] if is_the_cause(why)),
        "{reported:?}"
    );
}

#[test]
fn a_writer_that_gets_no_further_shows_as_a_stalled_disk() {
    let server = Server::new(Role::Primary);
    let running = server.start();
    let held_up = running.reporting.lock().unwrap();
    running.store.sync(Part::Chunks, Ticket(1));
    reclaim::wait_until(|| running.store.disk().is_stalled());
    drop(held_up);
    reclaim::wait_until(|| !running.store.disk().is_stalled());
}
