//! Two people edit their copies of one folder at random, and sync them both ways, often at the same time.
//!
//! Every edit writes a text that no other edit does. Two things are checked after each round of syncs.
//!
//! - No sync destroys a text. Each that existed before, in a folder or in any version in Keel, still exists. Nothing
//!   excuses a breach of this: not a backup, a forced sync, or a project that keeps no history.
//! - A text stays a current one unless a person who had a copy overwrote or deleted it, or forced a sync.
//!
//! Meanwhile folders come back from backups, copies fail, syncs are killed, programs keep files open or mapped, and
//! links lead to a folder that no sync may touch.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use keel_client::{Draft, Lister, Recency, User, WHOLE};
use keel_proof::limits::PAGE_ITEMS;
use keel_proof::{Hash, Key, Listed, Version};

use crate::harness::{Cluster, PATIENCE};
use crate::projects::Shell;

const SEEDS: u64 = 4;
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
    texts_without(path, Draft::is_hidden_name)
}

/// As [`texts`], less the kept files. A text that a sync has moved there is no longer a current one.
fn current_texts(path: &Path) -> BTreeSet<String> {
    texts_without(path, |name| Draft::is_hidden_name(name) || name.starts_with(".keel-kept-"))
}

fn texts_without(path: &Path, is_skipped: fn(&str) -> bool) -> BTreeSet<String> {
    match fs::symlink_metadata(path) {
        _ if path.file_name().is_some_and(|name| is_skipped(&name.to_string_lossy())) => BTreeSet::new(),
        Ok(it) if it.is_dir() => fs::read_dir(path)
            .unwrap()
            .flat_map(|it| texts_without(&it.unwrap().path(), is_skipped))
            .collect(),
        Ok(it) if it.is_symlink() => [fs::read_link(path).unwrap().display().to_string()].into(),
        Ok(_) => [fs::read_to_string(path).unwrap()].into(),
        Err(_) => BTreeSet::new(),
    }
}

/// Calls `visit` with every version that a seed's folder in Keel has, and whether that is its file's latest.
fn each_version(shell: &Shell, seed: u64, mut visit: impl AsyncFnMut(&User, &Key, Version, bool)) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let user = shell.profile.connect().unwrap().with_patience(PATIENCE);
        let project = user.project("demo", Recency::Fresh).await.unwrap().id;
        let mut lister = Lister::new(&user, Key::new(project, format!("{seed}/")), "", Recency::Fresh);
        lister.deleted = true;
        while let Some(items) = lister.next().await.unwrap() {
            for item in items {
                let Listed::File { path, .. } = item else { continue };
                let key = Key::new(project, path);
                let versions =
                    user.history(&key, None, PAGE_ITEMS, Recency::NEVER_BACKWARD).await.unwrap().value;
                for (at, version) in versions.into_iter().enumerate() {
                    visit(&user, &key, version, at == 0).await;
                }
            }
        }
    });
}

/// Every text that exists: in the two folders, among their kept files, and in any version in Keel.
fn all_texts(shell: &Shell, seed: u64, folders: &[String]) -> BTreeSet<String> {
    let mut all = BTreeSet::from_iter(folders.iter().flat_map(|name| texts(&shell.path(name))));
    each_version(shell, seed, async |user, key, version, _| {
        if let Some(content) = version.content {
            all.insert(String::from_utf8(user.fetch(key, content, WHOLE).await.unwrap().into()).unwrap());
        }
    });
    all.remove("");
    all
}

/// A third person saves or deletes a file in Keel, or erases the history. Either may leave a local file the only copy.
fn meddle(shell: &Shell, seed: u64, rng: &mut SeededRng) {
    let path = format!("{seed}/{}", NAMES[rng.below(NAMES.len())]);
    if rng.below(3) == 0 {
        shell.script(&format!("keel rm keel://demo/{path} || true"));
    } else {
        let text = format!("third{seed}-{:03}", rng.throws);
        let save = format!("printf {text} | keel cp - keel://demo/{path} 2>&1 || test $? = 2 -o $? = 4");
        // S3 can still save below a file.
        if shell.script(&save).contains("is in the way") {
            shell.save_by_any_name(&path, &text);
        }
    }
    if rng.below(2) == 0 {
        each_version(shell, seed, async |user, key, version, is_latest| {
            if !is_latest {
                user.erase(key, version.number).await.unwrap();
            }
        });
    }
}

/// One person's copy of the folder.
struct Folder {
    name: String,
    backups: usize,
}

/// Makes one random edit, and updates `wanted`: the texts that nobody has meant to lose.
fn edit(shell: &Shell, folder: &Folder, rng: &mut SeededRng, wanted: &mut BTreeSet<String>) {
    let (name, text) = (NAMES[rng.below(NAMES.len())], format!("text{}-{:04}", rng.seed, rng.throws));
    let (top, kind) = (shell.path(&folder.name), rng.below(7));
    let path = top.join(name);
    let is_in_folders = Path::new(name).ancestors().skip(1).all(|it| !top.join(it).is_symlink());
    let is_in_place = kind == 6 && is_in_folders && path.symlink_metadata().is_ok_and(|it| it.is_file());
    // Outermost first, so that nothing is removed through a link.
    for old in Vec::from_iter(Path::new(name).ancestors()).into_iter().rev() {
        if old != name && top.join(old).symlink_metadata().is_ok_and(|it| it.is_dir()) {
            continue;
        }
        texts(&top.join(old)).iter().for_each(|text| _ = wanted.remove(text));
        if !is_in_place {
            _ = fs::remove_file(top.join(old)).or_else(|_| fs::remove_dir_all(top.join(old)));
        }
    }
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    match kind {
        0 => return,
        1 => return fs::create_dir(path).unwrap(),
        2 => {
            let target = shell.path("outside").join(&text);
            fs::create_dir(&target).unwrap();
            symlink(&target, path).unwrap();
            wanted.insert(target.display().to_string());
            return;
        }
        _ if is_in_place => {
            let write = "import mmap, sys; file = open(sys.argv[1], 'r+b'); mmap.mmap(file.fileno(), 0)[:] = \
                         sys.argv[2].encode()";
            shell.script(&format!("python3 -c \"{write}\" {} {text}", path.display()));
        }
        kind => {
            fs::write(&path, &text).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(if kind == 3 { 0o700 } else { 0o644 }))
                .unwrap();
        }
    }
    wanted.insert(text);
}

/// Now and then takes a backup, or puts one in the folder's place. That is an edit of each file that differs.
fn back_up_or_restore(
    shell: &Shell,
    folder: &mut Folder,
    rng: &mut SeededRng,
    wanted: &mut BTreeSet<String>,
) {
    let Folder { name, backups } = folder;
    match rng.below(8) {
        0 | 1 => {
            shell.script(&format!("cp -a {name} {name}.{backups}"));
            *backups += 1;
        }
        2 if *backups > 0 => {
            let before = texts(&shell.path(name));
            shell.script(&format!("mv {name} lost; cp -a {name}.{} {name}; rm -r lost", rng.below(*backups)));
            (&before - &texts(&shell.path(name))).iter().for_each(|text| _ = wanted.remove(text));
        }
        _ => {}
    }
}

/// Chooses a sync, and the exit codes that it may have.
fn choose_sync(shell: &Shell, folder: &str, shared: &str, rng: &mut SeededRng) -> (String, &'static [i32]) {
    let sync = ["sync --yes", "sync --yes --delete"][rng.below(2)];
    match rng.below(12) {
        // Either side may be missing, a file or a link.
        0 => (format!("{sync} {shared}/a {folder}/a"), &[0, 1, 2, 3, 4]),
        1 => {
            fs::write(unstorable(shell, folder), "").unwrap();
            (format!("{sync} {folder} {shared}"), &[1])
        }
        2..7 => (format!("{sync} {shared} {folder}"), &[0, 4]),
        _ => (format!("{sync} {folder} {shared}"), &[0, 4]),
    }
}

/// A program that has a file open, and overwrites it with what it is given later. All texts have one length.
struct Writer {
    program: Child,
    name: &'static str,
    inode: u64,
    old: BTreeSet<String>,
}

/// A [`Writer`] that has only a mapping, and no descriptor.
const MAPPER: &str = "
import mmap, os, sys
mapped = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
os.closerange(3, 100)
print(flush=True)
text = sys.stdin.buffer.read()
mapped[:len(text)] = text
os._exit(0)";

/// Has each of a folder's files opened or mapped by a program.
fn open_files(top: &Path, maps: bool) -> Vec<Writer> {
    let is_file = |name: &&str| {
        top.join(name).is_file() && !Path::new(name).ancestors().any(|it| top.join(it).is_symlink())
    };
    let open = |name| {
        let line =
            if maps { ["python3", "-c", MAPPER] } else { ["sh", "-ec", "exec 3<>\"$0\"; echo; cat >&3"] };
        let (path, mut command) = (top.join(name), Command::new(line[0]));
        command.args(&line[1..]).arg(&path);
        let mut program = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        program.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        Writer { program, name, inode: path.metadata().unwrap().ino(), old: texts(&path) }
    };
    NAMES.into_iter().filter(is_file).map(open).collect()
}

fn unstorable(shell: &Shell, folder: &str) -> PathBuf {
    shell.path(folder).join(OsStr::from_bytes(b"\xe9"))
}

/// Makes every upload of bytes fail, and the downloads of some names, or lets them work again.
fn break_copies(shell: &Shell, folders: &[String], is_broken: bool) {
    shell.run(&format!("project set demo --quota {}", if is_broken { "1B" } else { "unlimited" }));
    for (folder, name) in folders.iter().flat_map(|folder| ["a", "g"].map(|name| (folder, name))) {
        let draft = shell.path(folder).join(Draft::hidden_name(name.as_ref()));
        _ = if is_broken { fs::create_dir(draft) } else { fs::remove_dir(draft) };
    }
}

#[derive(Clone, Copy, PartialEq)]
enum More {
    Nothing,
    /// Programs keep files open during the syncs, and the project is now and then made anew.
    OpenFilesAndReusedNames,
    /// Programs keep files mapped during the syncs, and copies that a sync has begun fail.
    MappingsAndFailedCopies,
    /// Programs keep files open, syncs are forced, and the history is erased, or for an odd seed never kept.
    ForceAndNoHistory,
}

fn run(shell: &Shell, seed: u64, more: More) {
    let (mut rng, mut wanted) = (SeededRng { seed, throws: 0 }, BTreeSet::new());
    let mut more_rng = SeededRng { seed: !seed, throws: 0 };
    let (shared, names) = (format!("keel://demo/{seed}"), PEOPLE.map(|name| format!("{name}{seed}")));
    let mut folders = names.clone().map(|name| Folder { name, backups: 0 });
    let [first, second] = &names;
    shell.script(&format!(
        "mkdir -p {first} outside; keel sync {first} {shared}; keel sync {shared} {second}"
    ));
    if more == More::ForceAndNoHistory {
        shell.run(&format!(
            "project set demo --yes --keep-versions {}",
            ["unlimited", "0"][seed as usize % 2]
        ));
    }
    // Only force or a third person can send a wanted text to the kept files.
    let wanted_in = if more == More::ForceAndNoHistory { texts } else { current_texts };
    let kept = || {
        shell.script(&format!("rm -rf all; keel cp -r {shared} all || true"));
        BTreeSet::from_iter([first, second, "all"].iter().flat_map(|it| wanted_in(&shell.path(it))))
    };
    for round in 0..ROUNDS {
        if more == More::OpenFilesAndReusedNames && more_rng.below(10) == 0 {
            shell.script(&format!(
                "keel rm -r keel://demo; keel project rm --erase-history demo; keel project create demo
                 mkdir -p empty; keel cp -r empty {shared}"
            ));
            wanted = &wanted & &kept();
        }
        let mut syncs = folders.each_mut().map(|folder| {
            back_up_or_restore(shell, folder, &mut rng, &mut wanted);
            (0..rng.below(3)).for_each(|_| edit(shell, folder, &mut rng, &mut wanted));
            choose_sync(shell, &folder.name, &shared, &mut rng)
        });
        let mut is_forced = false;
        if more == More::ForceAndNoHistory {
            meddle(shell, seed, &mut more_rng);
            wanted = &wanted & &kept();
            for (line, _) in syncs.iter_mut().filter(|_| more_rng.below(3) == 0) {
                (*line, is_forced) = (format!("{line} --force"), true);
            }
        }
        let writers = names.each_ref().map(|name| {
            let has_writers = more != More::Nothing && more_rng.below(2) == 0;
            if has_writers {
                open_files(&shell.path(name), more == More::MappingsAndFailedCopies)
            } else {
                Vec::new()
            }
        });
        let is_broken = more == More::MappingsAndFailedCopies && more_rng.below(3) == 0;
        if is_broken {
            break_copies(shell, &names, true);
        }
        let before = all_texts(shell, seed, &names);
        let start = |line| shell.command(line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        for (mut sync, codes) in syncs.each_ref().map(|(line, codes)| (start(line), codes)) {
            if rng.below(10) == 0 {
                std::thread::sleep(Duration::from_millis(rng.below(60) as u64));
                sync.kill().unwrap();
                sync.wait().unwrap();
                continue;
            }
            let ended = sync.wait_with_output().unwrap();
            let is_expected = ended
                .status
                .code()
                .is_some_and(|code| codes.contains(&code) || is_broken && [1, 6].contains(&code));
            assert!(is_expected, "seed {seed}, round {round}: {ended:?}");
        }
        let destroyed = &before - &all_texts(shell, seed, &names);
        assert!(destroyed.is_empty(), "seed {seed}, round {round}: {syncs:?} destroyed {destroyed:?}");
        if is_broken {
            break_copies(shell, &names, false);
        }
        if is_forced {
            wanted = &wanted & &kept();
        }
        // What is written through an open file replaces its text, as any edit does.
        for (folder, writers) in folders.iter().zip(writers) {
            for Writer { mut program, name, inode, old } in writers {
                // A program always writes if that would do harm.
                let is_unlinked =
                    !shell.path(&folder.name).join(name).metadata().is_ok_and(|it| it.ino() == inode);
                if more_rng.below(8) == 0 || is_unlinked {
                    let text = format!("open{seed}-{:04}", more_rng.throws);
                    program.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
                    old.iter().for_each(|text| _ = wanted.remove(text));
                    wanted.insert(text);
                }
                assert!(program.wait().unwrap().success());
            }
        }
        names.iter().for_each(|name| _ = fs::remove_file(unstorable(shell, name)));
        let kept = kept();
        assert!(wanted.is_subset(&kept), "seed {seed}, round {round}: {syncs:?} lost {:?}", &wanted - &kept);
        assert_eq!(shell.script("find outside -mindepth 2"), "", "seed {seed}, round {round}: {syncs:?}");
    }
    // A sync that was killed may have left drafts, which are never uploaded.
    shell.script(&format!(
        "find {first} {second} -name '.keel-kept-*' -prune -exec rm -r {{}} +
         keel sync --delete --force --discard {first} {shared}; keel sync --delete --force --discard {shared} {second}
         diff -r --no-dereference -x '.keel-*' {first} {second}; keel verify -r {shared} --local {second}"
    ));
}

#[test]
fn syncs_without_faults_lose_no_edit_and_leave_no_draft() {
    run_without_faults(false);
}

#[test]
fn syncs_without_faults_lose_no_edit_though_every_local_time_is_long_past() {
    run_without_faults(true);
}

/// No fault excuses anything here: every sync ends with 0 or 4, and none leaves a draft. The links lead nowhere.
/// With `sets_times`, every file is dated to 1970 before each sync, whether it has changed or not.
fn run_without_faults(sets_times: bool) {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    for seed in 0..3 {
        let (mut rng, mut wanted) = (SeededRng { seed, throws: 0 }, BTreeSet::new());
        let (shared, names) = (format!("keel://demo/{seed}"), PEOPLE.map(|name| format!("{name}{seed}")));
        let folders = names.clone().map(|name| Folder { name, backups: 0 });
        let [first, second] = &names;
        shell.script(&format!(
            "mkdir -p {first} outside; keel sync {first} {shared}; keel sync {shared} {second}"
        ));
        for round in 0..ROUNDS {
            let lines = folders.each_ref().map(|folder| {
                (0..rng.below(3)).for_each(|_| edit(&shell, folder, &mut rng, &mut wanted));
                let (sync, name) = (["sync --yes", "sync --yes --delete"][rng.below(2)], &folder.name);
                let is_download = rng.below(2) == 0;
                if sets_times {
                    let seconds = 2 * round + u64::from(is_download);
                    shell.script(&format!("find {name} ! -type d -exec touch -h -d @{seconds} {{}} +"));
                }
                if is_download {
                    format!("{sync} {shared} {name}")
                } else {
                    format!("{sync} {name} {shared}")
                }
            });
            shell.script("rm -rf outside/*");
            let start =
                |line| shell.command(line).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
            for sync in lines.each_ref().map(|line| start(line)) {
                let ended = sync.wait_with_output().unwrap();
                assert!(matches!(ended.status.code(), Some(0 | 4)), "seed {seed}, round {round}: {ended:?}");
            }
            shell.script(&format!("rm -rf all; keel cp -r {shared} all || true"));
            let kept =
                BTreeSet::from_iter([first, second, "all"].iter().flat_map(|it| texts(&shell.path(it))));
            assert!(
                wanted.is_subset(&kept),
                "seed {seed}, round {round}: {lines:?} lost {:?}",
                &wanted - &kept
            );
        }
        shell.script(&format!(
            "keel sync --delete --force --discard {first} {shared}; keel sync --delete --force --discard {shared} {second}
             diff -r --no-dereference {first} {second}; keel verify -r {shared} --local {second}"
        ));
    }
}

#[test]
fn no_series_of_edits_and_syncs_loses_an_edit() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..SEEDS).for_each(|seed| run(&shell, seed, More::Nothing));
}

#[test]
fn no_series_of_forced_syncs_destroys_a_last_copy_though_there_is_no_history() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..SEEDS).for_each(|seed| run(&shell, seed, More::ForceAndNoHistory));
}

#[test]
fn no_series_of_edits_and_syncs_loses_an_edit_with_open_files_and_reused_names() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..SEEDS).for_each(|seed| run(&shell, seed, More::OpenFilesAndReusedNames));
}

#[test]
fn no_series_of_edits_and_syncs_loses_an_edit_with_mapped_files_and_failed_copies() {
    let cluster = Cluster::start();
    let shell = Shell::new(&cluster);
    (0..SEEDS).for_each(|seed| run(&shell, seed, More::MappingsAndFailedCopies));
}
