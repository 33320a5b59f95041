//! An error is not damage, even if it hits every primary. The same call on the disk fails in all of them, at a start or under
//! saves. Once the fault is gone and they have restarted, saves go on and every confirmed one is there, with no recovery.
//!
//! The store's test of this name fails each call in turn. This one takes a sample, and a dense one with `KEEL_EVERY_CALL=1`.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs};

use keel_proof::Hash;
use rustix::io::Errno;

use crate::harness::{Cluster, Process, eventually, keel, succeeds};
use crate::writers::Writers;

/// A server that survives its fault runs for this long, so that a checkpoint can make any loss last.
const AFTERMATH: Duration = Duration::from_secs(11);

/// A server's standard output goes to this file in its folder.
const SAID: &str = "said";

fn start(server: &Path, variables: &[(&str, String)]) -> Process {
    let mut command = keel(&["serve", "--exit-with-parent"]);
    command.arg(server).envs(variables.iter().cloned()).stdin(Stdio::piped());
    let log = fs::File::options().append(true).open(server.join("server.log")).unwrap();
    Process(command.stdout(fs::File::create(server.join(SAID)).unwrap()).stderr(log).spawn().unwrap())
}

/// `count` calls in a row fail, or that many reads. The first is somewhere below each of these bounds.
fn fail_on_all(errno: Errno, count: u32, only_reads: bool, bounds: &[u32]) {
    let cluster = Cluster::start();
    let library = cluster.folder().join("faults.so");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../store/tests/store/failed_calls.c");
    succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source));
    let (mut writers, profile) = (Writers::start(&cluster), cluster.profile());
    let names = Vec::from_iter(profile.directory().primaries().map(|server| server.name.as_str()));
    let start_all =
        |variables: &[_]| Vec::from_iter(names.iter().map(|it| start(&cluster.server(it), variables)));
    writers.carry_on();
    cluster.kill(&names);

    let (rounds, mut running) = (if env::var("KEEL_EVERY_CALL").is_ok() { 20 } else { 1 }, Vec::new());
    for (nth, bound) in bounds.repeat(rounds).into_iter().enumerate() {
        let Hash([a, b, c, d, ..]) = Hash::of("failed call", &(errno.raw_os_error(), count, nth));
        let first = u32::from_le_bytes([a, b, c, d]) % bound;
        println!("call {first} fails");
        running.clear();
        running = start_all(&[
            ("LD_PRELOAD", library.display().to_string()),
            ("FAULT_FOLDER", "-primary/data".into()),
            ("FAULT_ERRNO", errno.raw_os_error().to_string()),
            ("FAULT_FIRST", first.to_string()),
            ("FAULT_COUNT", count.to_string()),
            ("FAULT_ONLY_READS", u8::from(only_reads).to_string()),
        ]);
        // The first to fail may leave the others without saves, and so with few calls to make.
        let has_failed =
            |name: &&str| fs::read_to_string(cluster.server(name).join(SAID)).unwrap().contains("fault");
        eventually("a call has failed", || names.iter().any(has_failed));
        let failed = Instant::now();
        eventually("the servers have stopped, or gone on", || {
            failed.elapsed() > AFTERMATH || running.iter_mut().all(|it| it.0.try_wait().unwrap().is_some())
        });
        running.clear();
        running = start_all(&[]);
        writers.carry_on();
    }
    writers.audit();
}

/// A start makes a few hundred calls.
const AT_A_START_AND_LATER: [u32; 3] = [200, 500, 1000];

#[test]
fn a_call_that_finds_every_disk_full_loses_nothing() {
    fail_on_all(Errno::NOSPC, 1, false, &AT_A_START_AND_LATER);
}

#[test]
fn a_call_that_gets_no_descriptor_on_any_primary_loses_nothing() {
    fail_on_all(Errno::MFILE, 1, false, &AT_A_START_AND_LATER);
}

#[test]
fn a_call_that_every_device_fails_loses_nothing() {
    fail_on_all(Errno::IO, 1, false, &AT_A_START_AND_LATER);
}

#[test]
fn a_few_failed_reads_in_a_row_on_every_primary_lose_nothing() {
    fail_on_all(Errno::IO, 4, true, &[20, 30]);
}
