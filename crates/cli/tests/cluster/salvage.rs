//! `keel admin salvage` exports the files of a folder that no server uses.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{eventually, fails, succeeds};
use crate::set_aside::has_set_aside;
use crate::site_by_site::Installation;

/// The hash, the name and the time of change of everything in the folder.
pub fn fingerprint(folder: &Path) -> String {
    let script = "find . -printf '%p %s %T@\\n' -type f -exec sha256sum {} ';'";
    succeeds(Command::new("sh").args(["-c", script]).current_dir(folder))
}

/// Stops the server, and returns the folder into which its older versions have been exported.
pub fn older_versions(cluster: &mut Installation, server: &str) -> PathBuf {
    cluster.stop(server, Signal::KILL);
    let to = format!("{server}.salvaged");
    succeeds(&mut cluster.admin(&["salvage", server, "--older", "--to", &to]));
    cluster.path(&to)
}

fn with_a_project() -> Installation {
    let cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    cluster
}

fn save(cluster: &Installation, address: &str, text: &str) {
    fs::write(cluster.path("f"), text).unwrap();
    succeeds(&mut cluster.keel("una", &["cp", "f", address, "--metadata", "sample=REEF-42"]));
}

fn large_text() -> String {
    String::from_iter((0..500_000).map(|it| format!("{it} ")))
}

#[test]
fn a_folder_gives_every_confirmed_save_and_stays_as_it_is() {
    let mut cluster = with_a_project();
    succeeds(&mut cluster.keel("una", &["project", "create", "q", "--private", "--no-recovery-key"]));
    // The others must sign every save.
    cluster.stop("d-1", Signal::KILL);
    let long_name = "n".repeat(300);
    let large = large_text();
    let files =
        [("a/large", &*large), ("empty", ""), ("notes", "first"), ("notes", "second"), (&long_name, "long")];
    for (path, text) in files {
        save(&cluster, &format!("keel://p/{path}"), text);
    }
    save(&cluster, "keel://q/secret", &large);
    save(&cluster, "keel://p/deleted", "gone");
    succeeds(&mut cluster.keel("una", &["rm", "keel://p/deleted"]));
    fails(&mut cluster.admin(&["salvage", "a-1"]), 1, "stop it");
    ["a-1", "b-1", "c-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));

    let before = fingerprint(&cluster.path("a-1"));
    fails(&mut cluster.admin(&["salvage", "a-1", "--to", "a-1/data/out"]), 2, "outside");
    fails(&mut cluster.admin(&["salvage", "a-1", "--project", "r"]), 2, "no state of a project r");
    fails(&mut cluster.admin(&["salvage", "una"]), 2, "no server's folder");
    assert!(succeeds(&mut cluster.admin(&["salvage", "a-1"])).contains("5 latest versions and 0 older"));
    fails(&mut cluster.admin(&["salvage", "a-1"]), 1, "name another with --to");
    assert!(
        succeeds(&mut cluster.admin(&["salvage", "a-1/data", "--project", "q", "--to", "q"]))
            .contains("1 latest")
    );
    assert_eq!(fingerprint(&cluster.path("a-1")), before);

    let read = |name: &str| fs::read_to_string(cluster.path("salvaged").join(name)).unwrap();
    assert!(read("latest/p/a/large") == large);
    assert_eq!([read("latest/p/empty"), read("latest/p/notes")], ["", "second"]);
    let list = read("versions.tsv");
    let place_of =
        |path: &str| list.lines().find(|it| it.contains(path)).unwrap().rsplit('\t').next().unwrap();
    assert_eq!(read(place_of(&long_name)), "long");
    assert!(read("labels.tsv").contains("sample\tREEF-42"));
    let sealed = format!("salvaged/{}", place_of("secret"));
    assert!(succeeds(&mut cluster.keel("una", &["project", "decrypt", &sealed])) == large);
}

/// The backup has no list of checkpoints, no index and no log that would lead to its map.
#[test]
fn a_backup_of_only_nodes_and_packs_gives_its_files_if_their_certificates_are_true() {
    let cluster = with_a_project();
    let large = large_text();
    save(&cluster, "keel://p/f", &large);
    let sh = |script: &str| {
        Command::new("sh").args(["-c", script]).current_dir(cluster.path("")).status().unwrap()
    };
    let salvaged = cluster.path("salvaged/latest/p/f");
    eventually("a checkpoint has the file", || {
        sh("rm -rf backup salvaged; mkdir backup; cp -a a-1/data/nodes a-1/data/packs backup");
        cluster.admin(&["salvage", "backup"]).output().unwrap();
        fs::read(&salvaged).is_ok_and(|it| it == large.as_bytes())
    });

    let rings = fs::read_dir(cluster.path("backup/nodes")).unwrap();
    for segment in rings.flat_map(|ring| fs::read_dir(ring.unwrap().path()).unwrap()) {
        let path = segment.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        let tags = Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(b"keelcert")));
        for at in tags {
            let size = u32::from_le_bytes(*bytes[..at].last_chunk().unwrap()) as usize;
            bytes[at + 8 + size - 20] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }
    fails(&mut cluster.admin(&["salvage", "backup", "--to", "forged"]), 1, "can be proved");
    assert!(!cluster.path("forged/latest").exists());
}

#[test]
fn a_folder_that_has_a_part_of_a_split_project_names_the_rest_and_fails() {
    let mut cluster = with_a_project();
    succeeds(&mut cluster.keel("una", &["project", "set", "p", "--split-by-name", "yes", "--yes"]));
    ["a", "b", "y", "z"].iter().for_each(|name| save(&cluster, &format!("keel://p/{name}"), name));
    for at in ["p/b", "p/y", "p/z"] {
        succeeds(&mut cluster.order(&["split", "--at", at]));
    }
    cluster.add(&["d-2"]);
    cluster.await_all_well();
    succeeds(&mut cluster.order(&["rebalance"]));
    cluster.await_all_well();
    cluster.stop("d-2", Signal::TERM);
    let lack = "this folder lacks the part of a project from \"p/";
    fails(&mut cluster.admin(&["salvage", "d-2", "--to", "all"]), 1, lack);
    fails(&mut cluster.admin(&["salvage", "d-2", "--project", "p", "--to", "one"]), 1, lack);
    assert!((1..4).contains(&fs::read_dir(cluster.path("one/latest/p")).unwrap().count()));
}

#[test]
fn a_folder_that_lacks_a_project_of_the_catalog_names_it_and_fails() {
    let mut cluster = with_a_project();
    save(&cluster, "keel://p/f", "text");
    for (project, home) in [("q", "b"), ("r", "c"), ("s", "d")] {
        succeeds(&mut cluster.keel("una", &["project", "create", project, "--home", home]));
    }
    cluster.add(&["d-2"]);
    // It takes some of the four projects' rings.
    succeeds(&mut cluster.order(&["rebalance"]));
    cluster.await_all_well();
    cluster.stop("d-2", Signal::TERM);
    let salvaged = cluster.admin(&["salvage", "d-2"]).output().unwrap();
    let said = String::from_utf8_lossy(&salvaged.stderr);
    let lacking = said.matches("this folder lacks the project").count();
    let exported = String::from_utf8_lossy(&salvaged.stdout).matches(": height ").count();
    assert!(
        salvaged.status.code() == Some(1) && exported > 0 && exported + lacking == 4,
        "{salvaged:?}, {said}"
    );
}

#[test]
fn a_copy_of_a_ring_that_is_older_than_a_project_does_not_pass_for_it() {
    let mut cluster = Installation::prepared();
    cluster.sites.extend(["e", "f", "g"]);
    ["e-1", "f-1", "g-1"].iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.admin(&["init", "cluster.toml"]));
    cluster.sites.clone().iter().for_each(|site| cluster.install(&format!("{site}-1")));
    succeeds(&mut cluster.keel("ann", &["login", "keel-servers/founding.keel", "--site", "a"]));
    cluster.await_all_well();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p", "-f", "1"]));
    save(&cluster, "keel://p/f", "text");
    let mut members = Vec::new();
    eventually("the ring has a size", || {
        let status = cluster.keel("ann", &["status", "--json"]).output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
        let rings = status["rings"].as_array().unwrap();
        let ring = rings.iter().find(|ring| ring["claimed"]["bytes"].as_u64() > Some(0));
        members = ring.map_or(Vec::new(), |ring| ring["members"].as_array().unwrap().clone());
        ring.is_some()
    });
    cluster.stop("a-1", Signal::TERM);
    succeeds(&mut cluster.keel("una", &["project", "create", "new", "-f", "1"]));
    // So a-1 catches up with the catalog alone.
    for name in members.iter().map(|it| it.as_str().unwrap()).filter(|name| *name != "a-1") {
        cluster.stop(name, Signal::KILL);
    }
    let mut salvaged = None;
    eventually("a-1's catalog lists the project", || {
        cluster.start("a-1");
        std::thread::sleep(std::time::Duration::from_secs(5));
        cluster.stop("a-1", Signal::TERM);
        salvaged = cluster.admin(&["salvage", "a-1", "--project", "new", "--to", "one"]).output().ok();
        salvaged.as_ref().is_some_and(|it| it.status.code() != Some(2))
    });
    assert_eq!(salvaged.unwrap().status.code(), Some(1));
    fails(&mut cluster.admin(&["salvage", "a-1"]), 1, "this folder lacks the project \"new\"");
}

#[test]
fn f6_a_folder_gives_nothing_of_a_split_that_a_recovery_has_dropped() {
    let (mut cluster, lost) = (with_a_project(), ["a-1", "b-1", "c-1"]);
    cluster.add(&["a-2", "b-2", "c-2"]);
    cluster.stop("d-1", Signal::KILL);
    succeeds(&mut cluster.order(&["split", "--at", "p/m"]));
    save(&cluster, "keel://p/unsure", "dropped");
    lost.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("d-1");
    succeeds(&mut cluster.order(&["recover", "--lost", &lost.join(",")]));
    for person in ["ann", "una"] {
        succeeds(&mut cluster.keel(person, &["accept-loss"]));
    }
    lost.iter().for_each(|name| cluster.start(name));
    eventually("a-1 has heard of the recovery", || has_set_aside(&cluster, "a-1", "dropped"));
    save(&cluster, "keel://p/survey", "true");
    eventually("a-1 has its seats back", || {
        cluster.order(&["drain", "a-2"]).output().unwrap().status.success()
    });
    cluster.stop("a-1", Signal::TERM);
    succeeds(&mut cluster.admin(&["salvage", "a-1"]));
    let latest = fs::read_dir(cluster.path("salvaged/latest/p")).unwrap();
    assert_eq!(Vec::from_iter(latest.map(|it| it.unwrap().file_name())), ["survey"]);
}

/// Changes one byte wherever this text is in the folder's files.
fn spoil(folder: &Path, text: &[u8]) {
    for path in fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
        if path.is_dir() {
            spoil(&path, text);
            continue;
        }
        let mut bytes = fs::read(&path).unwrap();
        for at in Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(text))) {
            bytes[at] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn a_damaged_node_costs_only_its_own_files() {
    let cluster = with_a_project();
    fs::create_dir(cluster.path("in")).unwrap();
    let names = (0..100).map(|nth| format!("file-{nth}")).chain(["a-spoilt-name".into()]);
    names.for_each(|name| fs::write(cluster.path("in").join(name), "text").unwrap());
    succeeds(&mut cluster.keel("una", &["cp", "-r", "in/", "keel://p/"]));
    let exported = |to: &str| fs::read_dir(cluster.path(to).join("latest/p")).map_or(0, Iterator::count);
    eventually("a checkpoint has the files", || {
        let script = "rm -rf backup salvaged; mkdir backup; cp -a a-1/data/nodes a-1/data/packs backup";
        Command::new("sh").args(["-c", script]).current_dir(cluster.path("")).status().unwrap();
        cluster.admin(&["salvage", "backup"]).output().unwrap();
        exported("salvaged") == 101
    });
    spoil(&cluster.path("backup/nodes"), b"a-spoilt-name");
    fails(&mut cluster.admin(&["salvage", "backup", "--to", "rest"]), 1, "may be missing");
    assert!((101 - 16..101).contains(&exported("rest")), "{}", exported("rest"));
}

#[test]
fn a_folder_whose_log_is_damaged_or_gone_is_exported_and_fails() {
    let mut cluster = with_a_project();
    cluster.stop("d-1", Signal::KILL);
    save(&cluster, "keel://p/f", "first");
    cluster.stop("a-1", Signal::TERM);
    succeeds(&mut cluster.admin(&["salvage", "a-1", "--to", "sound"]));
    let log = cluster.path("a-1/data/log");
    for segment in fs::read_dir(&log).unwrap() {
        fs::write(segment.unwrap().path(), [7; 9000]).unwrap();
    }
    fails(&mut cluster.admin(&["salvage", "a-1", "--to", "damaged"]), 1, "cannot read a-1/data/log");
    fs::remove_dir_all(log).unwrap();
    fails(&mut cluster.admin(&["salvage", "a-1", "--to", "gone"]), 1, "cannot read a-1/data/log");
}
