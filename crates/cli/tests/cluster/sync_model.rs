//! Two people edit their copies of one folder at random, and sync them both ways, often at the same time.
//!
//! Every edit writes a text that no other edit does. A text may vanish only if a person who had a copy
//! overwrote or deleted it. After every sync, each other text must still be somewhere.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::Stdio;

use keel_proof::Hash;

use crate::harness::Cluster;
use crate::projects::Shell;

const SEEDS: u64 = 3;
const ROUNDS: u64 = 25;
const PEOPLE: [&str; 2] = ["ada", "bo"];
/// Some names are the folders of other names, so files and folders replace each other.
const NAMES: [&str; 7] = ["a", "b", "a/c", "a/d", "a/c/e", "b/f", "g"];

struct SeededRng {
    seed: u64,
    throws: u64,
}

impl SeededRng {
    fn below(&mut self, limit: usize) -> usize {
        self.throws += 1;
        usize::from(Hash::of("dice", &(self.seed, self.throws)).0[0]) % limit
    }
}

/// The texts of all the files and links at a path or below it.
fn texts(path: &Path) -> BTreeSet<String> {
    match fs::symlink_metadata(path) {
        Ok(it) if it.is_dir() => {
            fs::read_dir(path).unwrap().flat_map(|it| texts(&it.unwrap().path())).collect()
        }
        Ok(it) if it.is_symlink() => [fs::read_link(path).unwrap().display().to_string()].into(),
        Ok(_) => [fs::read_to_string(path).unwrap()].into(),
        Err(_) => BTreeSet::new(),
    }
}

/// Makes one random edit, and updates `wanted`: the texts that nobody has meant to lose.
fn edit(top: &Path, rng: &mut SeededRng, wanted: &mut BTreeSet<String>) {
    let (name, text) = (NAMES[rng.below(NAMES.len())], format!("text{:04}", rng.throws));
    let path = top.join(name);
    let files_on_the_way = Path::new(name).ancestors().map(|it| top.join(it)).filter(|it| !it.is_dir());
    for old in files_on_the_way.chain([path.clone()]).collect::<Vec<_>>() {
        texts(&old).iter().for_each(|text| _ = wanted.remove(text));
        _ = fs::remove_file(&old).or_else(|_| fs::remove_dir_all(&old));
    }
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    match rng.below(6) {
        0 => return,
        1 => return fs::create_dir(path).unwrap(),
        2 => symlink(&text, path).unwrap(),
        kind => {
            fs::write(&path, &text).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(if kind == 3 { 0o700 } else { 0o644 }))
                .unwrap();
        }
    }
    wanted.insert(text);
}

/// Of two files that no sync has copied, the source may replace the destination unless that is newer. So
/// that this never happens, all local times are long before any save, and a downloader's are the latest.
fn set_times(shell: &Shell, folder: &str, round: u64, is_download: bool) {
    let seconds = 2 * round + u64::from(is_download);
    shell.script(&format!("find {folder} ! -type d -exec touch -h -d @{seconds} {{}} +"));
}

fn run(shell: &Shell, seed: u64) {
    let (mut rng, mut wanted) = (SeededRng { seed, throws: 0 }, BTreeSet::new());
    let (shared, folders) = (format!("keel://demo/{seed}"), PEOPLE.map(|name| format!("{name}{seed}")));
    let [first, second] = &folders;
    shell.script(&format!("mkdir {first}; keel sync {first} {shared}; keel sync {shared} {second}"));
    for round in 0..ROUNDS {
        let lines = folders.each_ref().map(|folder| {
            (0..rng.below(3)).for_each(|_| edit(&shell.path(folder), &mut rng, &mut wanted));
            let is_download = rng.below(2) == 0;
            set_times(shell, folder, round, is_download);
            let sync = ["sync", "sync --delete"][rng.below(2)];
            if is_download {
                format!("{sync} {shared} {folder}")
            } else {
                format!("{sync} {folder} {shared}")
            }
        });
        let start = |line: &String| shell.command(line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
        for sync in lines.iter().map(start).collect::<Vec<_>>() {
            let ended = sync.unwrap().wait_with_output().unwrap();
            assert!(matches!(ended.status.code(), Some(0 | 4)), "seed {seed}, round {round}: {ended:?}");
        }
        shell.script(&format!("rm -rf all; keel cp -r {shared} all || true"));
        let kept: BTreeSet<_> = [first, second, "all"].iter().flat_map(|it| texts(&shell.path(it))).collect();
        assert!(wanted.is_subset(&kept), "seed {seed}, round {round}: {lines:?} lost {:?}", &wanted - &kept);
    }
    shell.script(&format!(
        "keel sync --delete --force {first} {shared}; keel sync --delete --force {shared} {second}
         diff -r --no-dereference {first} {second}; keel verify -r {shared} --local {second}"
    ));
}

#[test]
fn no_series_of_edits_and_syncs_loses_an_edit() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..SEEDS).for_each(|seed| run(&shell, seed));
}
