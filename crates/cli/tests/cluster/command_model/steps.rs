//! What the users do. Each step gives a command line together with its meaning.

use std::thread;
use std::time::Duration;

use serde_json::{Value, json};

use super::Step;
use super::record::{Ask, BUNDLE_FOLDERS, Condition, FOLDERS, NAMES, PROJECT, paths_in, url};
use super::terminal::Terminal;
use crate::harness::eventually;

const OF_FILES: [Step; 20] = [
    save,
    save,
    save,
    save_and_retry,
    save_and_ask,
    save_folder,
    copy,
    delete,
    move_file,
    move_folder,
    move_bundle,
    list_bundle,
    restore,
    sync,
    read,
    read,
    list,
    download_and_verify,
    log,
    certify,
];
const OF_PROJECT: [Step; 5] = [set, set, share, set_owner, show];

/// Runs a command of the set-up until it is answered, which on a crowded machine may take several tries.
fn insist(user: &mut Terminal, line: &str, ask: &Ask) {
    eventually(line, || !user.run(line, ask.clone()).is_unknown());
}

pub fn set_up(owner: &mut Terminal, colleague: &mut Terminal) {
    insist(owner, &format!("project create {PROJECT} --faults 1"), &Ask::Nothing);
    insist(
        owner,
        &format!("share {PROJECT} {} --right write", colleague.profile.key().public()),
        &Ask::Nothing,
    );
    for (path, name) in paths_in(BUNDLE_FOLDERS[0]).into_iter().zip(NAMES) {
        let size = colleague.write(name);
        let line = format!("cp --if-version 0 {name} {}", url(&path));
        insist(colleague, &line, &Ask::Save(vec![(path, size, Condition::Version(0))]));
    }
}

/// The set-up saves the bundle's files one by one. A stale read may rightly show only some, until the profile has seen all.
pub fn see_the_whole_bundle(user: &mut Terminal) {
    insist(user, &format!("ls -r {}", url("p/")), &Ask::ReadBundle);
}

pub fn of_writer(user: &mut Terminal) {
    user.pick(&OF_FILES)(user);
}

pub fn of_owner(user: &mut Terminal) {
    if user.below(3) == 0 { user.pick(&OF_PROJECT)(user) } else { of_writer(user) }
}

/// The owners keep changing the guest's right.
pub fn of_guest(user: &mut Terminal) {
    let path = any_path(user);
    let read = Ask::AsGuest(&["read", "write", "own"], Ask::Read(vec![path.clone()]).into());
    user.run_to_output(&format!("cat {}", url(&path)), read, &path);
    let save = Ask::Save(vec![(path.clone(), user.write("file"), Condition::Always)]);
    user.run(&format!("cp file {}", url(&path)), Ask::AsGuest(&["write", "own"], save.into()));
}

pub fn look_at_everything(owner: &mut Terminal) {
    show(owner);
    list_bundle(owner);
    for folder in FOLDERS {
        download(owner, "cp -r", folder);
        owner.run(&format!("du -s {}", url(folder)), Ask::Total(paths_in(folder)));
    }
}

fn any_path(user: &mut Terminal) -> String {
    format!("{}/{}", user.pick(&FOLDERS), user.pick(&NAMES))
}

fn two_of(user: &mut Terminal, choices: &[&'static str]) -> [&'static str; 2] {
    let first = user.pick(choices);
    [first, user.pick(&Vec::from_iter(choices.iter().copied().filter(|it| *it != first)))]
}

/// Half of all reads take what any site has, so that only the profile keeps them from going backward.
fn staleness(user: &mut Terminal) -> String {
    let sites = Vec::from_iter(user.profile.directory().sites.values().map(|site| site.name.clone()));
    let stale = format!(" --max-stale 1h --site {}", user.pick(&sites));
    user.pick(&[stale, String::new()])
}

fn latest_number(user: &mut Terminal, path: &str) -> u64 {
    let log = user.run(&format!("log -n 1 {}", url(path)), Ask::Log(path.into()));
    log.lines.first().and_then(|line| line["version"].as_u64()).unwrap_or(0)
}

fn absent_or_always(user: &mut Terminal) -> (&'static str, Condition) {
    user.pick(&[(" --if-absent", Condition::Absent), ("", Condition::Always), ("", Condition::Always)])
}

fn save(user: &mut Terminal) {
    let (path, size, (option, condition)) = (any_path(user), user.write("file"), absent_or_always(user));
    user.at_risk().run(&format!("cp file {}{option}", url(&path)), Ask::Save(vec![(path, size, condition)]));
}

fn save_and_retry(user: &mut Terminal) {
    let (path, size, moment) = (any_path(user), user.write("file"), user.moment());
    let number = latest_number(user, &path);
    let line = format!("cp --if-version {number} file {}", url(&path));
    let ask = Ask::Save(vec![(path, size, Condition::Version(number))]);
    user.kill_after(moment).run(&line, ask.clone());
    user.run(&line, ask);
}

/// Shortens the timeout until a save is sent but not answered, and asks what became of that save.
fn save_and_ask(user: &mut Terminal) {
    let (path, mut timeout) = (any_path(user), user.moment());
    for _ in 0..4 {
        let size = user.write("file");
        let line = format!("cp --timeout {} file {}", timeout.as_secs_f64(), url(&path));
        let save = user.run(&line, Ask::Save(vec![(path.clone(), size, Condition::Always)]));
        if let Some(request) =
            serde_json::from_str::<Value>(&save.errors).unwrap_or_default()["request"].as_str()
        {
            let patience = (user.pace * 4).max(Duration::from_millis(500)).as_secs_f64();
            user.run(
                &format!("outcome --timeout {patience} {} {request}", url(&path)),
                Ask::Outcome(path, size),
            );
            return;
        }
        timeout /= 2;
    }
}

fn save_folder(user: &mut Terminal) {
    let (folder, (option, condition)) = (user.pick(&FOLDERS), absent_or_always(user));
    let mut file = |name| (format!("{folder}/{name}"), user.write(&format!("up/{name}")), condition.clone());
    let files = NAMES.map(&mut file).into();
    user.at_risk().run(&format!("cp -r up {}{option}", url(folder)), Ask::Save(files));
}

fn copy(user: &mut Terminal) {
    let [from, to] = two_of(user, &FOLDERS).map(|folder| format!("{folder}/{}", user.pick(&NAMES)));
    user.at_risk().run(&format!("cp {} {}", url(&from), url(&to)), Ask::Copy(from, to));
}

fn delete(user: &mut Terminal) {
    let (path, folder) = (any_path(user), user.pick(&FOLDERS));
    let (line, paths, condition) = match user.below(4) {
        0 => (format!("rm -r {}", url(folder)), paths_in(folder), Condition::Always),
        1 => {
            let number = latest_number(user, &path);
            (format!("rm --if-version {number} {}", url(&path)), vec![path], Condition::Version(number))
        }
        _ => (format!("rm {}", url(&path)), vec![path], Condition::Always),
    };
    user.at_risk().run(&line, Ask::Delete(paths, condition));
}

fn move_file(user: &mut Terminal) {
    let [from, to] = two_of(user, &NAMES).map(|name| format!("{}/{name}", user.pick(&FOLDERS)));
    let (option, condition) = absent_or_always(user);
    user.at_risk().run(
        &format!("mv --yes {} {}{option}", url(&from), url(&to)),
        Ask::Move(vec![(from, to)], condition),
    );
}

fn move_between(user: &mut Terminal, [from, to]: [&str; 2]) {
    let pairs = paths_in(from).into_iter().zip(paths_in(to)).collect();
    user.at_risk()
        .run(&format!("mv --yes -r {} {}", url(from), url(to)), Ask::Move(pairs, Condition::Always));
}

fn move_folder(user: &mut Terminal) {
    let folders = two_of(user, &FOLDERS);
    move_between(user, folders);
}

/// Tries each folder in turn, so the bundle is found wherever it is.
fn move_bundle(user: &mut Terminal) {
    let first = user.below(3) as usize;
    (first..first + 3).for_each(|at| move_between(user, [at, at + 2].map(|it| BUNDLE_FOLDERS[it % 3])));
}

fn list_bundle(user: &mut Terminal) {
    let line = format!("ls -r {}{}", url("p/"), staleness(user));
    user.run(&line, Ask::ReadBundle);
}

fn restore(user: &mut Terminal) {
    let (path, folder) = (any_path(user), user.pick(&FOLDERS));
    let (line, ask) = match user.below(3) {
        0 => (format!("restore -r {}", url(folder)), Ask::Restore(paths_in(folder), None)),
        1 => (format!("restore {}", url(&path)), Ask::Restore(vec![path], None)),
        _ => {
            let latest = latest_number(user, &path);
            let number = 1 + user.below(latest + 1);
            (format!("restore --version {number} {}", url(&path)), Ask::Restore(vec![path], Some(number)))
        }
    };
    user.at_risk().run(&line, ask);
}

/// Downloads a folder to a new place. Gives that place, and the size of each file that arrived.
fn download(user: &mut Terminal, command: &str, folder: &str) -> Option<(String, [Option<u64>; 3])> {
    let local = format!("down{}", user.recorder.unique());
    let files = Vec::from_iter(paths_in(folder).into_iter().zip(paths_in(&local)));
    let done =
        user.run_to_files(&format!("{command} {} {local}", url(folder)), Ask::Read(paths_in(folder)), &files);
    let size = |name| done.line_of(&format!("{folder}/{name}"))?["size"].as_u64();
    (done.code == Some(0)).then(|| (local, NAMES.map(size)))
}

/// Syncs a folder down, edits one file and syncs back, while others write to that folder.
fn sync(user: &mut Terminal) {
    let (folder, edited) = (user.pick(&FOLDERS), user.pick(&NAMES));
    let Some((local, sizes)) = download(user, "sync", folder) else { return };
    let new_size = user.write(&format!("{local}/{edited}"));
    let file = |(name, old_size): (&str, Option<u64>)| {
        let size = if name == edited { new_size } else { old_size? };
        Some((
            format!("{folder}/{name}"),
            size,
            Condition::AbsentOrOneOf(old_size.into_iter().chain([size]).collect()),
        ))
    };
    let (line, ask) = (
        format!("sync {local} {}", url(folder)),
        Ask::Save(NAMES.into_iter().zip(sizes).filter_map(file).collect()),
    );
    if user.at_risk().run(&line, ask.clone()).is_unknown() {
        user.run(&line, ask);
    }
}

fn read(user: &mut Terminal) {
    let (path, staleness) = (any_path(user), staleness(user));
    let ask = Ask::Read(vec![path.clone()]);
    user.run(&format!("stat {}{staleness}", url(&path)), ask.clone());
    user.at_risk().run_to_output(&format!("cat {}{staleness}", url(&path)), ask, &path);
}

fn list(user: &mut Terminal) {
    let (folder, staleness) = (user.pick(&FOLDERS), staleness(user));
    user.run(&format!("ls {}/{staleness}", url(folder)), Ask::Read(paths_in(folder)));
    user.run(&format!("du -s {}{staleness}", url(folder)), Ask::Total(paths_in(folder)));
}

fn download_and_verify(user: &mut Terminal) {
    let (path, local) = (any_path(user), format!("file{}", user.recorder.unique()));
    let line = format!("cp {} {local}", url(&path));
    let done =
        user.at_risk().run_to_files(&line, Ask::Read(vec![path.clone()]), &[(path.clone(), local.clone())]);
    if let Some(size) = done.line_of(&path).and_then(|line| line["size"].as_u64()) {
        user.run(&format!("verify --read {} --local {local}", url(&path)), Ask::Verify(path, size));
    }
}

fn log(user: &mut Terminal) {
    let (path, staleness) = (any_path(user), staleness(user));
    let log = user.run(&format!("log -n 5 {}{staleness}", url(&path)), Ask::Log(path.clone()));
    let number = 1 + user.below(log.lines.first().and_then(|line| line["version"].as_u64()).unwrap_or(0) + 1);
    user.run_to_output(
        &format!("cat --version {number} {}", url(&path)),
        Ask::ReadVersion(path.clone(), number),
        &path,
    );
}

fn certify(user: &mut Terminal) {
    let path = any_path(user);
    let export = user.run(&format!("certificate export {} proof", url(&path)), Ask::Read(vec![path.clone()]));
    if let Some(number) = export.line_of(&path).and_then(|line| line["version"].as_u64()) {
        user.run("certificate check proof", Ask::ReadVersion(path, number));
    }
}

/// No value is set twice, and each is so large that no version expires.
fn set(owner: &mut Terminal) {
    let (option, setting, unit) = owner.pick(&[
        ("keep-versions", "keep_versions", ""),
        ("keep-for", "keep_seconds", "s"),
        ("quota", "quota", "B"),
    ]);
    let value = 4_000_000_000 + owner.recorder.unique();
    owner
        .at_risk()
        .run(&format!("project set {PROJECT} --{option} {value}{unit}"), Ask::Set(setting, json!(value)));
    show(owner);
}

fn share(owner: &mut Terminal) {
    let (guest, right) = (owner.recorder.guest, owner.pick(&[None, Some("read"), Some("write")]));
    let line = match right {
        Some(right) => format!("share {PROJECT} {guest} --right {right}"),
        None => format!("unshare {PROJECT} {guest}"),
    };
    owner.at_risk().run(&line, Ask::Set("right", json!(right)));
}

/// Only the owner's first profile has the administrator's key.
fn set_owner(owner: &mut Terminal) {
    if owner.profile.folder().ends_with("home") {
        let line = format!("admin set-owner {PROJECT} {} --yes", owner.recorder.guest);
        owner.at_risk().run(&line, Ask::SetOwner);
    } else {
        share(owner);
    }
}

fn show(owner: &mut Terminal) {
    owner.run(&format!("project show {PROJECT}"), Ask::ShowSettings);
    owner.run(&format!("project members {PROJECT}"), Ask::ShowMembers(owner.recorder.guest.to_string()));
}

/// Makes a project of two rings with an old version in it, and removes it: undisturbed, killed, or racing a save.
pub fn remove_a_project(owner: &mut Terminal, rival: &mut Terminal, turn: u64) {
    let name = format!("spare{}", owner.recorder.unique());
    let (remove, uses) = (format!("project rm --erase-history {name}"), Ask::UseProject(name.clone()));
    let save = |path| format!("cp file keel://{name}/{path}");
    owner.write("file");
    rival.write("file");
    insist(owner, &format!("project create {name} --faults 1"), &Ask::Nothing);
    insist(owner, &format!("cp --if-version 0 file keel://{name}/old"), &Ask::Nothing);
    insist(owner, &format!("rm keel://{name}/old"), &Ask::Nothing);
    owner.run(&format!("admin split --at {name}/m --yes"), Ask::Nothing);

    // A removal takes about ten requests.
    let moment = owner.moment() * 10;
    let (is_killed, is_raced) = (turn & 1 != 0, turn & 2 != 0);
    thread::scope(|threads| {
        if is_raced {
            let delay = owner.moment() * 10;
            let (line, ask) = (save("z"), uses.clone());
            threads.spawn(move || {
                thread::sleep(delay);
                rival.run(&line, ask)
            });
        }
        if is_killed {
            owner.kill_after(moment);
        }
        owner.run(&remove, Ask::RemoveProject(name.clone()));
    });

    // The first save settles a removal that is under way. The second removal finishes one that was decided.
    insist(owner, &save("b"), &uses);
    insist(owner, &remove, &Ask::RemoveProject(name.clone()));
    for line in [save("y"), format!("stat --version 1 keel://{name}/old"), format!("project show {name}")] {
        owner.run(&line, uses.clone());
    }
}
