//! A secondary's cache outlives a restart, and not the versions whose content it holds.

use std::fs;

use keel_machine::{Part, Write};
use keel_proof::content::{ChunkId, split};
use keel_proof::state::{Note, State};
use keel_proof::{Blob, ProjectId, Role};

use crate::fixture::{RING, Running, Server, chunk, key, saved};
use crate::reclaim::wait_until;
use crate::{bytes_in, files_in, scribble};

fn secondary() -> Server {
    let mut server = Server::new(Role::Secondary);
    (server.config.cache_bytes, server.config.memory_bytes) = (40 << 20, 32 << 20);
    server
}

impl Running {
    fn cache(&self, (id, bytes): (ChunkId, Blob)) {
        self.store.write(Part::Reads, Write::Cache(id, bytes));
        self.sync(Part::Reads);
    }
}

#[test]
fn the_cache_outlives_restarts_but_for_what_is_damaged_or_no_longer_fits() {
    let mut server = secondary();
    let running = server.start();
    (0..500).for_each(|nth| running.cache(chunk(nth, 10_000)));
    drop(running);
    let cached = |server: &Server| {
        let running = server.start();
        let read = |nth| {
            running
                .store
                .disk()
                .chunk(&chunk(nth, 10_000).0)
                .inspect(|it| assert!(*it == chunk(nth, 10_000).1))
        };
        Vec::from_iter((0..500).filter(|nth| read(*nth).is_some() && read(*nth).is_some()))
    };
    assert_eq!(cached(&server), Vec::from_iter(0..500));
    scribble(&server.path("cache/0000000001"), 500);
    assert_eq!(cached(&server), Vec::from_iter(1..500));
    (server.config.cache_bytes, server.config.memory_bytes) = (4 << 20, 1 << 20);
    assert!(cached(&server).contains(&499) && bytes_in(&server.path("cache")) <= 4 << 20);
}

#[test]
fn what_no_version_has_any_more_is_erased_from_the_cache_and_nothing_else() {
    let server = secondary();
    let files = [0, 1].map(|nth| split(chunk(nth, 3_000_000).1));
    let id = |hash| ChunkId { project: ProjectId::CATALOG, hash };
    let [kept, erased] =
        files.each_ref().map(|(_, all)| Vec::from_iter(all.iter().map(|it| (id(it.hash), it.bytes.clone()))));
    let running = server.start();
    kept.iter().chain(&erased).for_each(|chunk| running.cache(chunk.clone()));
    drop(running);

    let running = server.start();
    let has = |(id, _): &(ChunkId, Blob)| running.store.disk().chunk(id).is_some();
    assert!(erased.iter().all(has));
    let state = saved(&State::empty(running.store.disk().nodes(RING)), [0]);
    let (mut changes, mut version) = (state.change(), state.latest(&key(0)).unwrap().unwrap());
    version.content = Some(files[0].0);
    changes.add_version(&key(1), None, &version).unwrap();
    changes.set_note(Note::Released, &3_000_000u64).unwrap();
    running.checkpoint(server.certify(1, &changes.finish().unwrap()));
    let later = (id(chunk(2, 1000).0.hash), chunk(2, 1000).1);
    running.cache(later.clone());

    let is_on_disk = |(_, bytes): &(ChunkId, Blob)| {
        let holds =
            |file| fs::read(file).unwrap().windows(32).any(|window| *window == bytes[bytes.len() - 32..]);
        files_in(&server.path("cache")).into_iter().any(holds)
    };
    wait_until(|| !erased.iter().any(has) && !erased.iter().any(is_on_disk));
    assert!(kept.iter().chain([&later]).all(has));
}

#[test]
fn the_cache_lists_no_more_chunks_than_its_memory_allows() {
    let mut server = secondary();
    (server.config.cache_bytes, server.config.memory_bytes) = (1 << 30, 1 << 20);
    let running = server.start();
    (0..20_000)
        .map(|nth| chunk(nth, 50))
        .for_each(|(id, bytes)| running.store.write(Part::Reads, Write::Cache(id, bytes)));
    // The first is answered before the cache has taken the chunks in.
    (0..2).for_each(|_| running.sync(Part::Reads));
    let has = |nth| running.store.disk().chunk(&chunk(nth, 50).0).is_some();
    assert!(running.store.memory().cache_entries <= 1 << 19 && (16_000..20_000).all(has));
}

#[test]
fn what_a_download_caches_after_its_version_was_erased_is_erased_too() {
    let server = secondary();
    let running = server.start();
    let state = saved(&State::empty(running.store.disk().nodes(RING)), [0]);
    let mut changes = state.change();
    changes.set_note(Note::Released, &2000u64).unwrap();
    let state = changes.finish().unwrap();
    for round in 1..3 {
        let chunks = Vec::from_iter((round * 100..round * 100 + 50).map(|nth| chunk(nth, 1000)));
        for (id, bytes) in chunks.clone() {
            let id = ChunkId { project: ProjectId::CATALOG, hash: id.hash };
            running.store.write(Part::Reads, Write::Cache(id, bytes));
        }
        // An idle follower takes only this one, and those writes may still be queued.
        running.checkpoint(server.certify(round, &state));
        let size = |file| fs::metadata(file).unwrap().len();
        wait_until(|| files_in(&server.path("cache")).into_iter().map(size).sum::<u64>() >= round * 50_000);
        let is_an_end = |window: &[u8]| chunks.iter().any(|(_, bytes)| window == &bytes[968..]);
        let holds = |file| fs::read(file).unwrap().windows(32).any(is_an_end);
        wait_until(|| !files_in(&server.path("cache")).into_iter().any(holds));
    }
}
