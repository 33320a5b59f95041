//! Every user command of the real binary, at random, against a model of what `docs/reference/cli.md` promises.
//!
//! Several users run commands at once, which are killed, timed out and retried, while the project's rings split
//! and move. `terminal` records what each command was asked and what it answered, and `check` judges that record
//! against the files' final histories.
//!
//! `KEEL_MODEL_SEED` picks the commands, and `KEEL_MODEL_ROUNDS` makes the run longer. The seed does not fix the
//! timing, so a failure prints the commands that touched the same file.

mod check;
mod claims;
mod doctored;
mod record;
mod steps;
mod terminal;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use keel_client::Profile;
use keel_proof::SecretKey;

use crate::harness::{Cluster, eventually};
use record::{Ask, Event, PROJECT, Record, Version, all_paths, url};
use terminal::{Recorder, Terminal};

/// Each user takes at least this many steps a round, and carries on until the rings have split and moved.
const STEPS: u64 = 200;
const REMOVALS: u64 = 4;

type Step = fn(&mut Terminal);

fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |text| text.parse().unwrap())
}

fn new_profile(cluster: &Cluster, name: &str, key: &SecretKey) -> Profile {
    let first = cluster.profile();
    Profile::create(cluster.folder().join(name), &first.directory().founding, key, first.site()).unwrap()
}

/// Splits the project twice, and moves all the seats of its home site away and back.
fn reshape_rings(administrator: &mut Terminal, round: u64) {
    let [first, second] = [format!("m{round}"), format!("{}/1{round}", ["a", "z"][round as usize % 2])];
    for change in [
        format!("split --at {PROJECT}/{first}"),
        "replace hamburg".into(),
        format!("split --at {PROJECT}/{second}"),
        "rebalance --include hamburg".into(),
    ] {
        (0..STEPS / 10).for_each(|_| steps::of_owner(administrator));
        let line = format!("admin {change} --yes");
        eventually(&line, || {
            let done = administrator.run(&line, Ask::Nothing);
            // A split that went unanswered may have happened.
            done.code == Some(0) || done.errors.contains("one half would have no keys")
        });
    }
}

/// Every version of a file, oldest first.
fn history(owner: &mut Terminal, path: &str) -> Vec<Version> {
    let mut lines = Vec::new();
    eventually("the history is read", || {
        let log = owner.run(&format!("log {}", url(path)), Ask::Log(path.into()));
        lines = log.lines;
        matches!(log.code, Some(0 | 3))
    });
    let version = |line: &serde_json::Value| Version {
        size: line["size"].as_u64(),
        author: line["author"].as_str().unwrap().into(),
    };
    lines.iter().rev().map(version).collect()
}

fn run(cluster: &Cluster, seed: u64, rounds: u64) -> Record {
    let owner = cluster.profile();
    let laptop = new_profile(cluster, "laptop", owner.key());
    let colleague = new_profile(cluster, "colleague", &SecretKey::from_seed([1; 32]));
    let guest = new_profile(cluster, "guest", &SecretKey::from_seed([2; 32]));
    let recorder = Recorder::new(cluster, seed, guest.key().public());
    let mut administrator = recorder.terminal(&owner);
    steps::set_up(&mut administrator, &mut recorder.terminal(&colleague));

    let users: [(&Profile, Step); 5] = [
        (&owner, steps::of_owner),
        (&laptop, steps::of_owner),
        (&colleague, steps::of_writer),
        (&colleague, steps::of_writer),
        (&guest, steps::of_guest),
    ];
    let mut users = users.map(|(profile, step)| (recorder.terminal(profile), step));
    users[..2].iter_mut().for_each(|(owner, _)| steps::see_the_whole_bundle(owner));
    let is_reshaping = &AtomicBool::new(true);
    thread::scope(|threads| {
        for (mut terminal, step) in users {
            let taken = (0..)
                .take_while(move |taken| *taken < STEPS * rounds || is_reshaping.load(Ordering::Relaxed));
            threads.spawn(move || taken.for_each(|_| step(&mut terminal)));
        }
        let (mut remover, mut rival) = (recorder.terminal(&owner), recorder.terminal(&laptop));
        threads.spawn(move || {
            (0..REMOVALS * rounds).for_each(|turn| steps::remove_a_project(&mut remover, &mut rival, turn))
        });
        let reshaped =
            threads.spawn(|| (0..rounds).for_each(|round| reshape_rings(&mut administrator, round))).join();
        is_reshaping.store(false, Ordering::Relaxed);
        reshaped.unwrap();
    });

    steps::look_at_everything(&mut administrator);
    let histories =
        all_paths().into_iter().map(|path| (path.clone(), history(&mut administrator, &path))).collect();
    Record { events: recorder.events(), histories }
}

/// A run in which some command never worked would prove nothing of that command.
fn assert_every_command_succeeded(events: &[Event]) {
    let commands = "cp,cat,ls,stat,log,mv,rm,restore,du,sync,verify,share,unshare,outcome,certificate export,\
        certificate check,project create,project set,project show,project members,project rm,admin set-owner";
    let has_succeeded = |command| events.iter().any(|it| it.code == Some(0) && it.line.starts_with(command));
    let missing = BTreeSet::from_iter(commands.split(',').filter(|command| !has_succeeded(*command)));
    assert!(missing.is_empty(), "these never succeeded: {missing:?}");
    assert!(events.iter().any(|event| event.code.is_none()), "no command was killed");
}

#[test]
fn no_mix_of_commands_kills_splits_and_moves_breaks_a_promise() {
    let (seed, rounds) = (setting("KEEL_MODEL_SEED", 0), setting("KEEL_MODEL_ROUNDS", 1));
    let record = run(&Cluster::start(), seed, rounds);
    println!("{}", record.summary());
    if let Err(broken) = check::check(&record) {
        panic!("seed {seed}: {broken}\n{}", record.excerpt(&broken.subject));
    }
    assert_every_command_succeeded(&record.events);
}
