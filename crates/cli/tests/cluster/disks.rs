//! A primary's content folders, and a secondary's cache, as an operator meets them.

use std::fs;
use std::path::{Path, PathBuf};

use keel_proof::Hash;

use crate::harness::{Cluster, RING, eventually, fails, keel, succeeds};

/// Saves 3 MB of noise under this name. Returns a sample of every 100 kB of it.
fn save(cluster: &Cluster, name: &str) -> Vec<[u8; 32]> {
    let noise = Vec::from_iter((0..100_000).map(|at| Hash::of("noise", &(name, at)).0));
    fs::write(cluster.folder().join(name), noise.concat()).unwrap();
    succeeds(&mut cluster.keel(&["cp", name, &format!("keel://demo/{name}")]));
    noise.into_iter().step_by(3125).collect()
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

/// How many of the samples are in the files of this folder.
fn found_in(folder: &Path, samples: &[[u8; 32]]) -> usize {
    let bytes = Vec::from_iter(files_in(folder).into_iter().flat_map(fs::read)).concat();
    samples
        .iter()
        .filter(|sample| bytes.windows(32).any(|window| window[0] == sample[0] && window == *sample))
        .count()
}

#[test]
fn content_moves_to_its_own_disk_and_is_fetched_again_once_that_is_given_up() {
    let mut cluster = Cluster::start();
    let (samples, server, disk) =
        (save(&cluster, "file"), cluster.server(RING[1]), cluster.folder().join("disk"));
    let has_all = |folder: &Path| found_in(&folder.join("packs"), &samples) == samples.len();
    eventually("the member has the file", || has_all(&server.join("data")));
    fs::create_dir(&disk).unwrap();
    fs::write(server.join("server.toml"), format!("content_folders = [{disk:?}]")).unwrap();
    cluster.crash_and_resume();
    eventually("the content has moved", || files_in(&server.join("data/packs")).is_empty());
    assert!(has_all(&disk));

    cluster.kill(&RING[1..2]);
    fs::remove_dir_all(&disk).and_then(|()| fs::create_dir(&disk)).unwrap();
    let record = files_in(&server.join("data/content")).remove(0);
    fails(keel(&["serve"]).arg(&server), 1, &format!("lost for good, delete {}", record.display()));
    fs::remove_file(record).unwrap();
    cluster.restart(RING[1]);
    eventually("the content is back", || has_all(&disk));
}

#[test]
fn a_secondary_serves_from_its_cache_after_a_kill_and_erases_from_it_what_is_erased() {
    const SECONDARY: &str = "hamburg-secondary";
    let mut cluster = Cluster::start();
    let (kept, erased) = (save(&cluster, "kept"), save(&cluster, "erased"));
    let cache = cluster.server(SECONDARY).join("data/cache");
    let read = |cluster: &Cluster, name: &str| {
        let read = cluster.keel(&["cat", &format!("keel://demo/{name}")]).output().unwrap();
        assert!(read.stdout == fs::read(cluster.folder().join(name)).unwrap());
    };
    eventually("both files are cached", || {
        ["kept", "erased"].iter().for_each(|name| read(&cluster, name));
        found_in(&cache, &kept) == kept.len() && found_in(&cache, &erased) > erased.len() / 2
    });
    cluster.kill(&[SECONDARY]);
    let packs = || files_in(&cache).into_iter().filter(|file| file.extension().is_none());
    let size = || packs().map(|pack| pack.metadata().unwrap().len()).sum::<u64>();
    let before = size();
    cluster.restart(SECONDARY);

    succeeds(&mut cluster.keel(&["rm", "keel://demo/erased"]));
    succeeds(&mut cluster.keel(&["rm", "--erase-version", "1", "keel://demo/erased"]));
    eventually("the erased file has left the cache", || {
        read(&cluster, "kept");
        found_in(&cache, &erased) == 0
    });
    assert_eq!((found_in(&cache, &kept), size()), (kept.len(), before), "nothing is fetched again");
}
