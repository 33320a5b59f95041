//! Every primary is put back to a backup, as after ransomware.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{eventually, fails, succeeds};
use crate::site_by_site::Installation;

const PRIMARIES: [&str; 4] = ["a-1", "b-1", "c-1", "d-1"];

fn save(cluster: &Installation, person: &str, text: &str, options: &[&str]) -> Command {
    fs::write(cluster.path(text), text).unwrap();
    cluster.keel(person, &[&["cp", text, "keel://p/f"], options].concat())
}

fn copy(cluster: &Installation, from: String, to: String) {
    succeeds(Command::new("cp").arg("-a").args([cluster.path(&from), cluster.path(&to)]));
}

/// Version 1 is in the backups. Una has saved version 2 since, and the primaries are off.
fn restored(secondaries: &[&str], reboots: bool) -> Installation {
    restored_after(secondaries, reboots, |_, _| {})
}

/// `work` runs before the backups and after them, and is told whether they will have what it saves.
fn restored_after(secondaries: &[&str], reboots: bool, work: impl Fn(&Installation, bool)) -> Installation {
    restored_among(secondaries, &[], reboots, work)
}

fn add(cluster: &mut Installation, names: &[&str], options: &[&str]) {
    if !names.is_empty() {
        names.iter().for_each(|name| cluster.prepare(name, options));
        succeeds(&mut cluster.order(&["add", "cluster.toml"]));
        names.iter().for_each(|name| cluster.install(name));
    }
}

/// The `older` secondaries are added before the backups, and the `newer` ones after them.
fn restored_among(
    older: &[&str],
    newer: &[&str],
    reboots: bool,
    work: impl Fn(&Installation, bool),
) -> Installation {
    let mut cluster = Installation::running();
    add(&mut cluster, older, &["--secondary"]);
    for person in ["una", "ada"] {
        succeeds(&mut cluster.order(&["invite", person]));
        succeeds(&mut cluster.keel(person, &["login", &format!("{person}.invite")]));
    }
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    succeeds(&mut cluster.keel("una", &["share", "p", "ada", "--right", "write"]));
    work(&cluster, true);
    succeeds(&mut save(&cluster, "una", "one", &[]));
    for name in PRIMARIES {
        cluster.stop(name, Signal::KILL);
        copy(&cluster, format!("{name}/data"), format!("{name}.backup"));
        copy(&cluster, format!("{name}/founding.keel"), format!("{name}.layout"));
    }
    PRIMARIES.iter().for_each(|name| cluster.start(name));
    cluster.await_all_well();
    add(&mut cluster, newer, &["--secondary"]);
    work(&cluster, false);
    succeeds(&mut save(&cluster, "una", "two", &["--if-version", "1"]));
    let heights = |name| {
        let metrics = cluster.get(name, "/metrics");
        let lines =
            metrics.lines().filter_map(|line| line.strip_prefix("keel_ring_height{")?.split_once("} "));
        Vec::from_iter(lines.map(|(ring, height)| (ring.to_owned(), height.parse::<f64>().unwrap())))
    };
    let reached = heights("a-1");
    for name in older.iter().chain(newer) {
        let has =
            |(ring, height): &(String, f64)| heights(name).iter().any(|it| it.0 == *ring && it.1 > *height);
        eventually("the secondary has the save", || reached.iter().all(has));
    }
    PRIMARIES.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    for name in PRIMARIES {
        fs::remove_dir_all(cluster.path(name).join("data")).unwrap();
        copy(&cluster, format!("{name}.backup"), format!("{name}/data"));
        copy(&cluster, format!("{name}.layout"), format!("{name}/founding.keel"));
        if reboots {
            let identity = keel_server::Folder::new(cluster.path(name)).identity().unwrap().public();
            fs::remove_file(format!("/dev/shm/keel-{identity}")).unwrap();
        }
    }
    cluster
}

/// The rings wait, the operator is told why, and nobody gets other bytes as version 2.
fn waits_for_a_recovery(mut cluster: Installation) -> (Installation, String) {
    PRIMARIES.iter().for_each(|name| cluster.start(name));
    fails(&mut save(&cluster, "ada", "another", &["--if-version", "1"]), 5, "");
    cluster.await_status(5, "came back with old or empty disks");
    let doctor = cluster.keel("ann", &["doctor"]).output().unwrap();
    assert!(String::from_utf8_lossy(&doctor.stdout).contains("run `keel admin recover`"), "{doctor:?}");
    let said = succeeds(&mut cluster.order(&["recover"]));
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));
    succeeds(&mut cluster.order(&["confirm"]));
    succeeds(&mut save(&cluster, "ada", "another", &[]));
    fails(&mut cluster.keel("una", &["cat", "--version", "2", "keel://p/f"]), 7, "lost");
    (cluster, said)
}

#[test]
fn secondaries_show_that_all_the_primaries_are_old() {
    let (cluster, said) = waits_for_a_recovery(restored(&["a-s"], true));
    assert!(said.contains("The bytes of 1 versions reached no new member"), "{said}");
    assert_eq!(succeeds(&mut cluster.keel("una", &["cat", "--version", "1", "keel://p/f"])), "one");
}

#[test]
fn a_recovery_goes_on_from_a_secondary_though_the_primaries_have_new_addresses() {
    let mut cluster = restored(&["a-s"], true);
    PRIMARIES.iter().for_each(|name| cluster.readdress(name));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    PRIMARIES.iter().for_each(|name| cluster.install(name));
    cluster.await_status(5, "came back with old or empty disks");
    let said = succeeds(&mut cluster.order(&["recover"]));
    assert!(said.contains("The bytes of 1 versions reached no new member"), "{said}");
}

#[test]
fn r5_a_secondary_that_is_newer_than_the_backups_shows_that_the_primaries_are_old() {
    waits_for_a_recovery(restored_among(&[], &["a-s"], true, |_, _| {}));
}

#[test]
fn r5_servers_that_return_after_a_recovery_hear_of_it_from_members_that_they_never_listed() {
    let (mut cluster, lost) = (Installation::running(), &PRIMARIES[..3]);
    lost.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    add(&mut cluster, &["a-2", "b-2", "c-2"], &[]);
    for name in ["a-2", "b-2", "c-2"] {
        eventually("the new server runs", || !cluster.get(name, "/metrics").is_empty());
    }
    succeeds(&mut cluster.order(&["recover", "--lost", &lost.join(",")]));
    cluster.stop("d-1", Signal::KILL);
    lost.iter().for_each(|name| cluster.start(name));
    for name in lost {
        // `/metrics` cannot show this, since it has no line for a seat that is given up.
        eventually("each of its rings has left the first era", || {
            let log = fs::read_to_string(cluster.path(name).join("log")).unwrap();
            let epochs = BTreeMap::from_iter(log.lines().filter_map(|line| {
                let line: serde_json::Value = serde_json::from_str(line).ok()?;
                let number = |field: &str| line[field].as_str()?.parse::<u64>().ok();
                number("ring").zip(number("epoch"))
            }));
            epochs.len() == 1 + PRIMARIES.len() && epochs.values().all(|epoch| *epoch >= 100)
        });
    }
}

#[test]
fn primaries_that_have_not_rebooted_know_that_their_folders_are_old() {
    waits_for_a_recovery(restored(&[], false));
}

/// Nothing can show that the disks are old, so the operator does as the runbook says. The backups were made just after
/// version 1, which only the vote logs need have.
#[test]
fn primaries_that_are_marked_as_restored_wait_for_a_recovery_and_keep_what_the_backups_have() {
    let cluster = restored(&[], true);
    PRIMARIES.iter().for_each(|name| fs::write(cluster.path(name).join("data/restored"), "").unwrap());
    let (cluster, _) = waits_for_a_recovery(cluster);
    assert_eq!(succeeds(&mut cluster.keel("ada", &["cat", "--version", "1", "keel://p/f"])), "one");
}

#[test]
fn primaries_that_start_without_their_logs_wait_for_a_recovery() {
    let cluster = restored(&[], true);
    for name in PRIMARIES {
        fs::rename(cluster.path(name).join("data/log"), cluster.path(name).join("old-log")).unwrap();
    }
    let mut cluster = cluster;
    PRIMARIES.iter().for_each(|name| cluster.start(name));
    cluster.await_status(5, "came back with old or empty disks");
}

#[test]
fn a_sync_keeps_a_file_whose_version_has_lost_its_bytes() {
    let mut cluster = restored(&["a-s"], true);
    PRIMARIES.iter().for_each(|name| cluster.start(name));
    cluster.await_status(5, "came back with old or empty disks");
    succeeds(&mut cluster.order(&["recover"]));
    succeeds(&mut cluster.order(&["confirm"]));
    fs::create_dir(cluster.path("work")).unwrap();
    fs::write(cluster.path("work/f"), "two").unwrap();
    let sync = || succeeds(&mut cluster.keel("una", &["sync", "keel://p", "work"]));
    sync();
    for text in ["three", "four"] {
        succeeds(&mut save(&cluster, "ada", text, &[]));
        sync();
        assert_eq!(fs::read_to_string(cluster.path("work/f")).unwrap(), text);
    }
    assert_eq!(kept_in_work(&cluster), ["two"]);
}

fn kept_in_work(cluster: &Installation) -> Vec<String> {
    let paths = |folder| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let kept = paths(cluster.path("work")).filter(|path| path.is_dir()).flat_map(paths);
    Vec::from_iter(kept.map(|path| fs::read_to_string(path).unwrap()))
}

fn recovered(mut cluster: Installation) -> Installation {
    PRIMARIES.iter().for_each(|name| cluster.start(name));
    cluster.await_status(5, "came back with old or empty disks");
    succeeds(&mut cluster.order(&["recover"]));
    succeeds(&mut cluster.order(&["confirm"]));
    cluster
}

#[test]
fn a_local_file_does_not_verify_against_a_version_that_has_lost_its_bytes() {
    let cluster = recovered(restored(&["a-s"], true));
    fails(
        &mut cluster.keel("una", &["verify", "keel://p/f", "--local", "two"]),
        7,
        "1 local files are not saved",
    );

    succeeds(&mut cluster.keel("ada", &["mv", "keel://p/f", "keel://p/g"]));
    fails(&mut cluster.keel("una", &["verify", "-r", "keel://p"]), 7, "the bytes of 1 files are lost");
    fs::create_dir(cluster.path("work")).unwrap();
    copy(&cluster, "two".into(), "work/g".into());
    succeeds(&mut cluster.keel("una", &["sync", "keel://p", "work"]));
    succeeds(&mut cluster.keel("ada", &["cp", "one", "keel://p/g"]));
    succeeds(&mut cluster.keel("una", &["sync", "keel://p", "work"]));
    assert_eq!(kept_in_work(&cluster), ["two"]);
}

#[test]
fn s3_shows_a_version_that_has_lost_its_bytes_as_unlike_any_copy() {
    let cluster = recovered(restored(&["a-s"], true));
    let gateway = crate::s3::Gateway::run(cluster.keel("ada", &["s3", "--json", "--listen", "127.0.0.1:0"]));
    let (listing, lost) = (|| gateway.ask("GET /p?prefix=f", &[], "").1, "0".repeat(32));
    assert!(listing().contains(&lost) && listing().contains("1970-01-01"), "{}", listing());
    assert_eq!(gateway.status("HEAD /p/f", &[&format!("if-match:\"{lost}\"")], ""), 200);
    assert_eq!(gateway.status("PUT /p/f", &[], "two"), 200);
    assert!(!listing().contains(&lost));
}

#[test]
fn s3_lists_no_history_of_a_project_whose_saves_a_recovery_may_have_lost() {
    let mut cluster = restored(&[], false);
    PRIMARIES.iter().for_each(|name| cluster.start(name));
    cluster.await_status(5, "came back with old or empty disks");
    succeeds(&mut cluster.order(&["recover"]));
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    let gateway = crate::s3::Gateway::run(cluster.keel("una", &["s3", "--json", "--listen", "127.0.0.1:0"]));
    for prefix in ["f", "never-seen"] {
        let (status, page) = gateway.ask(&format!("GET /p?prefix={prefix}&versions="), &[], "");
        assert!(status == 410 && page.contains("keel s3 --at"), "{page}");
    }
    assert_eq!(gateway.ask("GET /p/f", &[], "").1, "one");
    succeeds(&mut cluster.keel("una", &["project", "create", "later"]));
    assert_eq!(gateway.status("GET /later?versions=", &[], ""), 200);
}

#[test]
fn a_gateway_that_may_be_stale_shows_lost_bytes_too_and_still_needs_no_quorum() {
    let mut cluster = recovered(restored(&["a-s"], true));
    let words = ["s3", "--json", "--listen", "127.0.0.1:0", "--max-stale", "1h"];
    succeeds(&mut cluster.keel("ada", &["ls", "keel://p"]));
    let gateway = crate::s3::Gateway::run(cluster.keel("ada", &words));
    eventually("it is shown as lost", || gateway.ask("GET /p?prefix=f", &[], "").1.contains(&"0".repeat(32)));
    ["b-1", "c-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    assert_eq!(gateway.status("GET /p?prefix=f", &[], ""), 200);
}

#[test]
fn a_mount_shows_a_version_that_has_lost_its_bytes_as_older_than_any_copy() {
    let cluster = recovered(restored_after(&["a-s"], true, |cluster, is_in_backups| {
        if is_in_backups {
            succeeds(&mut cluster.keel("una", &["cp", "cluster.toml", "keel://p/safe"]));
        }
    }));
    let script = r#""$@" mount -b keel://p m; test $(stat -c %Y m/f) = 0; test $(stat -c %Y m/safe) != 0
        cp -u two m/f; "$@" unmount m"#;
    let (keel, mut shell) = (cluster.keel("ada", &[]), Command::new("unshare"));
    shell.args(["--mount", "--pid", "--fork", "--mount-proc", "bash", "-exc", script, "-"]);
    shell.arg(keel.get_program()).args(keel.get_args()).current_dir(cluster.path(""));
    succeeds(shell.envs(keel.get_envs().filter_map(|(name, value)| Some((name, value?)))));
    assert_eq!(succeeds(&mut cluster.keel("ada", &["cat", "keel://p/f"])), "two");
}

#[test]
fn a_sync_saves_again_a_file_whose_version_has_lost_its_bytes() {
    let cluster = recovered(restored(&["a-s"], true));
    fs::create_dir(cluster.path("work")).unwrap();
    copy(&cluster, "two".into(), "work/f".into());
    succeeds(&mut cluster.keel("una", &["sync", "work", "keel://p"]));
    assert_eq!(succeeds(&mut cluster.keel("ada", &["cat", "keel://p/f"])), "two");
}

#[test]
fn a_sync_saves_again_what_it_had_saved_itself_and_only_what_is_lost() {
    let files = [("small", "s".repeat(9)), ("large", "l".repeat(3 << 20))];
    let sync = |cluster: &Installation, person| {
        succeeds(&mut cluster.keel(person, &["sync", folder_of(person), &format!("keel://p/{person}")]))
    };
    let cluster = recovered(restored_after(&["a-s"], true, |cluster, is_in_backups| {
        for person in ["una", "ada"] {
            let folder = cluster.path(folder_of(person));
            fs::create_dir_all(&folder).unwrap();
            match is_in_backups {
                true => fs::write(folder.join("safe"), "safe").unwrap(),
                false => files.iter().for_each(|(name, text)| {
                    fs::write(folder.join(name), format!("{person}{text}")).unwrap()
                }),
            }
            sync(cluster, person);
        }
    }));
    // Ada's sync has no record to go by, and compares the large file with a version whose index is lost.
    fs::remove_dir_all(cluster.path("ada").join("syncs")).unwrap();
    for person in ["una", "ada"] {
        let (there, here) = (format!("keel://p/{person}"), folder_of(person));
        let verify = || cluster.keel(person, &["verify", "-r", &there, "--local", here, "--read"]);
        fails(&mut verify(), 7, "2 local files are not saved");
        let said = sync(&cluster, person);
        assert_eq!(said.trim(), "copied 2 of 2 files");
        succeeds(&mut verify());
    }
}

fn folder_of(person: &str) -> &'static str {
    if person == "una" { "work" } else { "other" }
}
