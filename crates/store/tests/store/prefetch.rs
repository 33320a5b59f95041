//! Reads that would wait for the device, and the threads that make them ahead of a machine.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use keel_machine::{Lookup, Part, PrefetchClass, Ticket, Write};
use keel_proof::Role;
use keel_proof::state::State;
use keel_store::Completion;

use crate::files_in;
use crate::fixture::{RING, Server, chunk, key, saved};

#[cfg(target_os = "linux")]
#[test]
fn a_read_that_will_not_wait_takes_nothing_for_damaged() {
    let mut server = Server::new(Role::Primary);
    server.config.memory_bytes = 16 << 10;
    let running = server.start();
    let (kept, cached) = (chunk(1, 50_000), chunk(2, 200_000));
    running.store.write(Part::Reads, Write::Chunk(kept.0, kept.1.clone()));
    running.store.write(Part::Reads, Write::Cache(cached.0, cached.1.clone()));
    let disk = running.store.disk();
    let state = saved(&State::empty(disk.nodes(RING)), 0..1000);
    running.checkpoint(server.certify(1, &state));
    running.sync(Part::Reads);
    let files =
        Vec::from_iter(files_in(server.folder.path()).iter().filter_map(|path| File::open(path).ok()));
    files.iter().for_each(|file| file.sync_data().unwrap());
    let drop_page_cache = || {
        files
            .iter()
            .for_each(|file| rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap())
    };
    drop_page_cache();

    let stored = State::stored(state.root(), disk.nodes(RING));
    let (ids, looked_up) = ([kept.0, cached.0], stored.clone());
    let is_in_memory = disk.try_in_memory(&Lookup::new(move |disk| {
        ids.iter().for_each(|id| drop(disk.chunk(id)));
        _ = looked_up.latest(&key(500));
    }));
    assert!(!is_in_memory);
    assert_eq!(ids.map(|id| disk.chunk(&id)), [Some(kept.1), Some(cached.1)]);
    assert!(stored.latest(&key(500)).unwrap().is_some());

    // Enough such reads make the disk cold, unless no device is behind the file system.
    let (is_tmpfs, began) =
        (rustix::fs::statfs(server.folder.path()).unwrap().f_type == 0x0102_1994, Instant::now());
    while !is_tmpfs && !disk.is_cold() {
        assert!(began.elapsed() < Duration::from_secs(60), "the disk never became cold");
        drop_page_cache();
        assert!(disk.chunk(&kept.0).is_some());
    }
    assert_eq!(disk.is_cold(), !is_tmpfs);
}

#[cfg(target_os = "linux")]
#[test]
fn a_primary_is_made_cold_by_the_waits_of_its_dry_runs_and_not_by_its_readers() {
    let mut server = Server::new(Role::Primary);
    server.config.memory_bytes = 16 << 10;
    if rustix::fs::statfs(server.folder.path()).unwrap().f_type == 0x0102_1994 {
        return;
    }
    let running = server.start();
    let disk = running.store.disk();
    let (id, bytes) = chunk(1, 50_000);
    running.store.write(Part::Reads, Write::Chunk(id, bytes));
    running.checkpoint(server.certify(1, &saved(&State::empty(disk.nodes(RING)), 0..10)));
    running.sync(Part::Reads);
    let files =
        Vec::from_iter(files_in(server.folder.path()).iter().filter_map(|path| File::open(path).ok()));
    files.iter().for_each(|file| file.sync_data().unwrap());
    let read_from_the_device = Lookup::new(move |disk| {
        for _ in 0..100 {
            for file in &files {
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
            assert!(disk.chunk(&id).is_some());
        }
    });
    let read_for = |part| {
        running.store.prefetch(part, Ticket(1), PrefetchClass::Small, vec![read_from_the_device.clone(); 8]);
        assert!(matches!(running.completions.recv().unwrap(), Completion::Prefetched(..)));
    };
    let began = Instant::now();
    while !disk.is_cold() {
        assert!(began.elapsed() < Duration::from_secs(60), "the disk never became cold");
        read_for(Part::Reads);
        assert!(!disk.is_cold());
        read_for(Part::Consensus);
    }
}

#[test]
fn a_prefetch_is_reported_after_its_last_lookup() {
    let (server, count) = (Server::new(Role::Secondary), Arc::new(AtomicUsize::new(0)));
    let (running, counter) = (server.start(), Arc::clone(&count));
    let lookup = Lookup::new(move |_| _ = counter.fetch_add(1, Ordering::SeqCst));
    for round in 1..=20 {
        running.store.prefetch(Part::Reads, Ticket(round), PrefetchClass::Small, vec![lookup.clone(); 100]);
        let completion = running.completions.recv().unwrap();
        assert!(matches!(completion, Completion::Prefetched(Part::Reads, ticket) if ticket.0 == round));
        assert_eq!(count.load(Ordering::SeqCst) as u64, 100 * round);
    }
}
