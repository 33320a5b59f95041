//! Servers come back with saves that a recovery has dropped (rule F6).

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::Signal;

use crate::harness::{Process, eventually, succeeds};
use crate::site_by_site::Installation;

const LOST: [&str; 3] = ["a-1", "b-1", "c-1"];

pub fn has_set_aside(cluster: &Installation, server: &str, text: &str) -> bool {
    let entries = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files = entries(cluster.path(server).join("data/set-aside")).flat_map(entries);
    files.any(|file| fs::read(file).is_ok_and(|bytes| bytes == text.as_bytes()))
}

#[test]
fn the_servers_of_a_dropped_split_set_both_halves_aside_and_are_removed_without_advice_to_wipe_them() {
    let (mut cluster, spares) = (Installation::running(), ["a-2", "b-2", "c-2"]);
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    spares.iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    spares.iter().for_each(|name| cluster.install(name));
    cluster.await_all_well();

    cluster.stop("d-1", Signal::KILL);
    let save = |name: &str| {
        fs::write(cluster.path(name), name).unwrap();
        succeeds(&mut cluster.keel("una", &["cp", name, &format!("keel://p/{name}")]));
    };
    ["apple", "yew"].into_iter().for_each(save);
    succeeds(&mut cluster.order(&["split", "--at", "p/m"]));
    ["birch", "zinnia"].into_iter().for_each(save);
    LOST.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("d-1");
    succeeds(&mut cluster.order(&["recover", "--lost", &LOST.join(",")]));
    succeeds(&mut cluster.keel("ann", &["accept-loss"]));

    LOST.iter().for_each(|name| cluster.start(name));
    for text in ["apple", "yew", "birch", "zinnia"] {
        let is_kept = || LOST.iter().all(|server| has_set_aside(&cluster, server, text));
        eventually(&format!("{text} is set aside"), is_kept);
    }
    for job in ["drain", "remove"] {
        let said = succeeds(&mut cluster.order(&[&[job], &LOST[..]].concat()));
        assert!(said.contains("a-1 keeps saves") && !said.contains("wipe"), "{said}");
    }
}

#[test]
fn a_recovery_that_gives_up_a_quorum_waits_before_it_fences_anyone() {
    let mut cluster = Installation::running();
    cluster.add(&["a-2", "b-2", "c-2"]);
    cluster.await_all_well();
    LOST.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let arguments = ["admin", "--yes", "--key", "bo/user.key", "recover", "--lost", &LOST.join(",")];
    let mut job = Process(cluster.keel("ann", &arguments).stdout(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(job.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|line| line.starts_with("Waiting")));
    drop(job);
    LOST.iter().for_each(|name| cluster.start(name));
    cluster.await_all_well();
}

#[test]
fn a_server_that_has_lost_its_state_sets_aside_the_chunks_of_dropped_saves() {
    let mut cluster = Installation::running();
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["project", "create", "p"]));
    cluster.add(&["a-2", "b-2", "c-2"]);
    cluster.await_all_well();
    let nodes = LOST.map(|name| cluster.path(name).join("data/nodes"));
    eventually("the rings have checkpoints", || {
        nodes.iter().all(|it| fs::read_dir(it).is_ok_and(|rings| rings.count() > 1))
    });

    cluster.stop("d-1", Signal::KILL);
    fs::write(cluster.path("f"), "apple").unwrap();
    succeeds(&mut cluster.keel("una", &["cp", "f", "keel://p/f"]));
    LOST.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    nodes.iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    cluster.start("d-1");
    succeeds(&mut cluster.order(&["recover", "--lost", &LOST.join(",")]));
    LOST.iter().for_each(|name| cluster.start(name));
    eventually("it is set aside", || LOST.iter().all(|server| has_set_aside(&cluster, server, "apple")));
}

#[test]
fn the_author_decrypts_a_private_file_that_was_set_aside_with_its_labels() {
    let (mut cluster, spares) = (Installation::running(), ["a-2", "b-2", "c-2"]);
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    spares.iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    spares.iter().for_each(|name| cluster.install(name));
    // The survivor must sign the project and its key.
    cluster.stop("c-1", Signal::KILL);
    succeeds(&mut cluster.keel("una", &["project", "create", "p", "--private", "--no-recovery-key"]));
    cluster.start("c-1");
    cluster.await_all_well();

    cluster.stop("d-1", Signal::KILL);
    let texts = [0, 3, 500_000].map(|count| String::from_iter((0..count).map(|it| format!("{it} "))));
    for text in &texts {
        fs::write(cluster.path("f"), text).unwrap();
        succeeds(&mut cluster.keel("una", &["cp", "f", "keel://p/f", "--metadata", "sample=REEF-42"]));
        for copy in ["keel://p/e", "keel://p/g"] {
            succeeds(&mut cluster.keel("una", &["cp", "f", copy, "--metadata", "sample=other"]));
        }
    }
    LOST.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("d-1");
    let said = succeeds(&mut cluster.order(&["recover", "--lost", &LOST.join(",")]));
    assert!(said.contains("KEEP OFF"), "{said}");
    LOST.iter().for_each(|name| cluster.start(name));
    succeeds(&mut cluster.keel("una", &["accept-loss"]));

    let entries = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    eventually("each version is decrypted", || {
        let files =
            LOST.iter().flat_map(|it| entries(cluster.path(it).join("data/set-aside"))).flat_map(entries);
        let sealed = files.filter(|file| file.extension().is_some_and(|it| it == "private"));
        let opened =
            sealed.map(|file| cluster.keel("una", &["project", "decrypt"]).arg(file).output().unwrap());
        let whole = opened.filter(|it| {
            it.status.success() && String::from_utf8_lossy(&it.stderr).contains("sample=REEF-42")
        });
        let found = Vec::from_iter(whole.map(|it| it.stdout));
        texts.iter().all(|text| found.iter().any(|it| it == text.as_bytes()))
    });
}

#[test]
fn a_dropped_private_project_opens_with_its_authors_key_alone_and_can_be_created_again() {
    let (mut cluster, spares) = (Installation::running(), ["a-2", "b-2", "c-2"]);
    succeeds(&mut cluster.order(&["invite", "una"]));
    succeeds(&mut cluster.keel("una", &["login", "una.invite"]));
    succeeds(&mut cluster.keel("una", &["back-up-key", "una.key"]));
    spares.iter().for_each(|name| cluster.prepare(name, &[]));
    succeeds(&mut cluster.order(&["add", "cluster.toml"]));
    spares.iter().for_each(|name| cluster.install(name));
    cluster.await_all_well();

    cluster.stop("d-1", Signal::KILL);
    fs::write(cluster.path("f"), "thesis").unwrap();
    succeeds(&mut cluster.keel("una", &["project", "create", "p", "--private", "--no-recovery-key"]));
    succeeds(&mut cluster.keel("una", &["cp", "f", "keel://p/f"]));
    LOST.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    cluster.start("d-1");
    succeeds(&mut cluster.order(&["recover", "--lost", &LOST.join(",")]));
    succeeds(&mut cluster.keel("laptop", &["login", "--backup", "una.key"]));
    succeeds(&mut cluster.keel("una", &["accept-loss"]));
    LOST.iter().for_each(|name| cluster.start(name));

    let entries = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    eventually("a new profile decrypts it", || {
        let files =
            LOST.iter().flat_map(|it| entries(cluster.path(it).join("data/set-aside"))).flat_map(entries);
        let mut sealed = files.filter(|file| file.extension().is_some_and(|it| it == "private"));
        sealed.any(|file| {
            cluster.keel("laptop", &["project", "decrypt"]).arg(file).output().unwrap().stdout == b"thesis"
        })
    });

    succeeds(&mut cluster.keel("una", &["project", "create", "p", "--private", "--no-recovery-key"]));
    succeeds(&mut cluster.keel("una", &["project", "confirm", "p", "--yes"]));
    succeeds(&mut cluster.keel("una", &["cp", "f", "keel://p/f"]));
    assert_eq!(succeeds(&mut cluster.keel("laptop", &["cat", "keel://p/f"])), "thesis");
}
