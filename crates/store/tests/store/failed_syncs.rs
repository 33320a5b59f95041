//! A sync really fails, and the fault passes. After a restart, the store must not take the lost bytes, which are
//! still in the page cache, for stored. Nor must it take bytes that have rotted beneath that cache, or that the
//! device can no longer read.
//!
//! These tests mount a file system, and where that is not allowed they only say so.

use std::fs;
use std::io::Write as _;
use std::os::unix::fs::FileExt;
use std::process::Command;

use keel_machine::{Kept, Lease, Part, Ticket, Write};
use keel_proof::state::State;
use keel_proof::{Blob, Role, Time};
use keel_store::Completion;

use crate::fixture::{RING, Running, Server, chunk, key, saved};

const SEGMENT: &str = "log/0000000001";

/// A thinly provisioned volume under one of the store's folders. Writes to it fail while its pool is full.
struct Volume {
    pool: tempfile::TempDir,
    folder: std::path::PathBuf,
}

impl Volume {
    fn under(server: &Server, name: &str) -> Option<Self> {
        let volume = Self { pool: tempfile::tempdir().unwrap(), folder: server.path(name) };
        let is_made = volume.run(
            "mkdir $FOLDER && mount -t tmpfs -o size=40m pool $POOL && truncate -s 32M $POOL/volume &&
             mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0 $POOL/volume &&
             fallocate -l 32M $POOL/volume && mount -o loop $POOL/volume $FOLDER && fstrim $FOLDER",
        );
        if !is_made {
            // Unlike `eprintln!`, this is shown for a test that passes.
            let test = std::thread::current().name().unwrap_or_default().to_owned();
            let line = format!("NOT RUN, since no loop device can be mounted: {test}\n");
            std::io::stderr().write_all(line.as_bytes()).unwrap();
        }
        is_made.then_some(volume)
    }

    fn run(&self, script: &str) -> bool {
        let mut command = Command::new("sh");
        command.args(["-c", script]).env("POOL", self.pool.path()).env("FOLDER", &self.folder);
        command.status().is_ok_and(|status| status.success())
    }

    /// Where on the device these bytes begin.
    fn offset_of(&self, bytes: &[u8]) -> u64 {
        let stored = fs::read(self.pool.path().join("volume")).unwrap();
        stored.windows(32).position(|window| *window == bytes[..32]).unwrap() as u64
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        self.run("umount -l $FOLDER; umount -l $POOL");
    }
}

/// Does `save` for round 0. Round 1 then fails, and is done again after a restart, with round 2. Last, the page cache
/// is lost, and every round must be `is_stored`.
fn fail_a_sync(
    folder: &str,
    save: impl Fn(&Server, &Running, u64),
    is_stored: impl Fn(&Running, u64) -> bool,
) {
    let server = Server::new(Role::Primary);
    drop(server.start());
    fs::remove_dir_all(server.path(folder)).unwrap();
    let Some(volume) = Volume::under(&server, folder) else { return };
    let succeeds = |running: &Running, round| {
        save(&server, running, round);
        !matches!(running.completions.recv().unwrap(), Completion::Failed(_))
    };

    let running = server.start();
    assert!(succeeds(&running, 0));
    assert!(volume.run("sync -f $FOLDER && ! cat /dev/zero > $POOL/ballast 2> /dev/null"));
    assert!(!succeeds(&running, 1), "no sync failed");
    drop(running);
    assert!(volume.run("rm $POOL/ballast"));

    let running = server.start();
    assert!(succeeds(&running, 1) && succeeds(&running, 2));
    drop(running);
    // A process that another test is starting may hold the files open for a moment.
    assert!(volume.run(
        "for _ in $(seq 600); do umount $FOLDER && exec mount -o loop $POOL/volume $FOLDER; sleep 0.1; done; false"
    ));
    let running = server.start();
    (0..3).for_each(|round| assert!(is_stored(&running, round), "round {round} was confirmed, and is lost"));
}

#[test]
fn chunks_that_a_failed_sync_lost_are_written_again() {
    let save = |_: &Server, running: &Running, round| {
        let (id, bytes) = chunk(round, 1 << 20);
        running.store.write(Part::Chunks, Write::Chunk(id, bytes));
        running.store.sync(Part::Chunks, Ticket(1));
    };
    fail_a_sync("packs", save, |running, round| running.store.disk().is_sound(&chunk(round, 1 << 20).0));
}

#[test]
fn the_log_builds_on_no_group_that_a_failed_sync_lost() {
    let record = |round| chunk(round, 1 << 20).1;
    let save = |_: &Server, running: &Running, round| {
        running.store.write(Part::Consensus, Write::Record(record(round)));
        running.store.sync(Part::Consensus, Ticket(1));
    };
    fail_a_sync("log", save, |running, round| running.recovered.records.contains(&record(round)));
}

#[test]
fn nodes_that_a_failed_sync_lost_are_written_again() {
    let save = |server: &Server, running: &Running, round| {
        let empty = State::empty(running.store.disk().nodes(RING));
        let state = (0..=round).fold(empty, |state, round| saved(&state, round * 1000..(round + 1) * 1000));
        running.store.checkpoint(Part::Reads, Ticket(1), vec![server.certify(round + 1, &state)]);
    };
    fail_a_sync("nodes", save, |running, round| {
        let has = |file| {
            running.recovered.snapshots.iter().any(|it| matches!(it.state.latest(&key(file)), Ok(Some(_))))
        };
        (round * 1000..(round + 1) * 1000).all(has)
    });
}

#[test]
fn the_index_builds_on_no_entry_that_a_failed_sync_lost() {
    let chunks = |round| (round * 2000..(round + 1) * 2000).map(|number| chunk(number, 100));
    let save = |_: &Server, running: &Running, round| {
        for (id, bytes) in chunks(round) {
            running.store.write(Part::Chunks, Write::Chunk(id, bytes));
            running.store.write(Part::Chunks, Write::Lease(id, Lease::Firm(Time(7))));
        }
        running.store.sync(Part::Chunks, Ticket(1));
    };
    fail_a_sync("index", save, |running, round| {
        chunks(round)
            .all(|(id, _)| running.store.disk().kept(&id).is_some_and(|kept| kept.lease == Some(Time(7))))
    });
}

#[test]
fn a_chunk_is_sound_only_if_the_device_has_it() {
    let server = Server::new(Role::Primary);
    let Some(volume) = Volume::under(&server, "packs") else { return };
    let chunks = [chunk(0, 100_000), chunk(1, 100_000)];
    let write = |running: &Running, (id, bytes): &(_, Blob)| {
        running.store.write(Part::Chunks, Write::Chunk(*id, bytes.clone()));
        running.sync(Part::Chunks);
    };
    let running = server.start();
    chunks.iter().for_each(|chunk| write(&running, chunk));
    drop(running);

    // The page cache has both chunks when they rot beneath it.
    let (running, device) = (server.start(), volume.pool.path().join("volume"));
    let (stored, device) =
        (fs::read(&device).unwrap(), fs::File::options().write(true).open(device).unwrap());
    for (id, bytes) in &chunks {
        assert!(running.store.disk().chunk(id).is_some());
        let at = stored.windows(32).position(|window| *window == bytes[..32]).unwrap();
        device.write_all_at(&[0; 32], at as u64).unwrap();
    }
    assert!(!running.store.disk().is_sound(&chunks[0].0));
    write(&running, &chunks[1]);
    assert!(running.store.disk().is_sound(&chunks[1].0));
}

/// A stopped primary with two synced votes, and its log's header as it was after the first.
fn with_two_votes() -> Option<(Server, Volume, [Blob; 2], Vec<u8>)> {
    let server = Server::new(Role::Primary);
    drop(server.start());
    fs::remove_dir_all(server.path("log")).unwrap();
    let volume = Volume::under(&server, "log")?;
    let (running, votes) = (server.start(), [chunk(0, 100).1, chunk(1, 100_000).1]);
    let [header, _] = votes.clone().map(|vote| {
        running.store.write(Part::Consensus, Write::Record(vote));
        running.sync(Part::Consensus);
        fs::read(server.path(SEGMENT)).unwrap()[..512].to_vec()
    });
    Some((server, volume, votes, header))
}

#[test]
fn a_read_error_in_the_last_vote_does_not_pass_for_a_torn_write() {
    let Some((server, volume, votes, header)) = with_two_votes() else { return };
    // A header is written after its group's sync, so a power cut may leave it one group behind.
    fs::File::options().write(true).open(server.path(SEGMENT)).unwrap().write_all_at(&header, 0).unwrap();
    // The device now ends within the last vote.
    let end = volume.offset_of(&votes[1][50_000..]).next_multiple_of(4096);
    let shrink = "losetup -c $(findmnt -n -o SOURCE $FOLDER)";
    assert!(volume.run(&format!("sync -f $FOLDER && truncate -s {end} $POOL/volume && {shrink}")));

    // A log that is a mount point cannot be set aside, so the start may fail.
    let kept = server.try_start().map_or(0, |running| running.recovered.records.len());
    assert_eq!(kept, 0, "the last vote is forgotten, and its key is kept");
}

#[test]
fn the_log_is_read_from_the_device() {
    let Some((server, volume, votes, _)) = with_two_votes() else { return };
    let device = fs::File::options().write(true).open(volume.pool.path().join("volume")).unwrap();
    device.write_all_at(&[0; 32], volume.offset_of(&votes[1])).unwrap();
    let kept = server.try_start().map_or(0, |running| running.recovered.records.len());
    assert_eq!(kept, 0, "the votes came from the page cache");
}

/// The newest journal has a defence of its own, so this takes another file.
#[test]
fn the_index_is_read_from_the_device() {
    let server = Server::new(Role::Primary);
    drop(server.start());
    fs::remove_dir_all(server.path("index")).unwrap();
    let Some(volume) = Volume::under(&server, "index") else { return };
    (0..2).for_each(|_| drop(server.start()));
    assert!(volume.run("sync -f $FOLDER"));
    let mut version = fs::read(server.path("index/version")).unwrap();
    version.resize(32, 0);
    let device = fs::File::options().write(true).open(volume.pool.path().join("volume")).unwrap();
    device.write_all_at(&[0; 32], volume.offset_of(&version)).unwrap();
    // An index that is a mount point cannot be set aside.
    assert!(server.try_start().is_err(), "the index came from the page cache");
}

/// Does `save` with a volume under this folder. The device then ends before the bytes that `save` returns, so that
/// reading those fails, though the page cache still has them.
fn fail_reads(folder: &str, save: impl Fn(&Server, &Running) -> Blob) -> Option<(Running, Volume, Server)> {
    let server = Server::new(Role::Primary);
    drop(server.start());
    fs::remove_dir_all(server.path(folder)).unwrap();
    let volume = Volume::under(&server, folder)?;
    let running = server.start();
    let lost = save(&server, &running);
    assert!(volume.run("sync -f $FOLDER"));
    let end = volume.offset_of(&lost) / 4096 * 4096;
    assert!(
        volume.run(&format!("truncate -s {end} $POOL/volume && losetup -c $(findmnt -n -o SOURCE $FOLDER)"))
    );
    Some((running, volume, server))
}

#[test]
fn a_chunk_that_cannot_be_read_is_no_longer_kept() {
    let (id, bytes) = chunk(0, 100_000);
    let save = |_: &Server, running: &Running| {
        running.store.write(Part::Chunks, Write::Chunk(id, bytes.clone()));
        running.sync(Part::Chunks);
        bytes[50_000..].to_vec().into()
    };
    let Some(failing) = fail_reads("packs", save) else { return };
    let disk = failing.0.store.disk();
    assert!(!disk.is_sound(&id) && !disk.keeps(&id));
}

#[test]
fn a_node_that_cannot_be_read_is_no_longer_stored() {
    let stored = std::cell::OnceCell::new();
    let save = |server: &Server, running: &Running| {
        let state = saved(&State::empty(running.store.disk().nodes(RING)), 0..100);
        running.checkpoint(server.certify(1, &state));
        // A node's frame begins with part of its hash, and its parent has all of it.
        let section = state.map().pin().node(&state.root()).unwrap().children().next().unwrap();
        stored.get_or_init(|| state);
        section.0.to_vec().into()
    };
    let Some(failing) = fail_reads("nodes", save) else { return };
    let missing = stored.get().unwrap().read_back(&Default::default(), usize::MAX).unwrap_err();
    assert!(failing.0.store.disk().nodes(RING).node(&missing.0).is_err());
}

#[test]
fn an_index_that_cannot_be_read_does_not_pass_for_one_without_leases() {
    let (id, bytes) = chunk(0, 100);
    let save = |_: &Server, running: &Running| {
        running.store.write(Part::Chunks, Write::Chunk(id, bytes.clone()));
        running.store.write(Part::Chunks, Write::Lease(id, Lease::Firm(Time(7))));
        running.sync(Part::Chunks);
        id.hash.0.to_vec().into()
    };
    let Some((running, _volume, server)) = fail_reads("index", save) else { return };
    drop(running);
    // An index that is a mount point cannot be set aside, so the start may fail.
    if let Ok(running) = server.try_start() {
        let lease = running.store.disk().kept(&id).and_then(|kept| kept.lease);
        assert!([Some(Time(7)), Some(Kept::LOST_LEASE)].contains(&lease), "its lease is {lease:?}");
    }
}

#[test]
fn an_open_pack_is_left_once_its_own_disk_is_full() {
    let mut server = Server::new(Role::Primary);
    let [Some(a), Some(b)] = ["a", "b"].map(|name| Volume::under(&server, name)) else { return };
    server.config.content_folders = vec![server.path("a"), server.path("b")];
    let running = server.start();
    let keep = |nth| {
        let (id, bytes) = chunk(nth, 1 << 20);
        running.store.write(Part::Chunks, Write::Chunk(id, bytes));
        running.sync(Part::Chunks);
    };
    keep(0);
    let used = if crate::files_in(&server.path("a/packs")).is_empty() { &b } else { &a };
    assert!(used.run("! cat /dev/zero > $FOLDER/ballast 2> /dev/null"));
    (1..4).for_each(keep);
    drop(running);
    let running = server.start();
    assert!((0..4).all(|nth| running.store.disk().is_sound(&chunk(nth, 1 << 20).0)));
}

#[test]
fn each_disk_is_judged_by_itself() {
    let mut server = Server::new(Role::Primary);
    let [Some(full), Some(_empty)] = ["a", "b"].map(|name| Volume::under(&server, name)) else { return };
    server.config.content_folders = vec![server.path("a"), server.path("b")];
    let running = server.start();
    assert!(full.run("! cat /dev/zero > $FOLDER/ballast 2> /dev/null"));
    let disk = running.store.disk();
    assert!(disk.space().unwrap().room() > 0 && disk.fullest().unwrap().room() == 0);
}
