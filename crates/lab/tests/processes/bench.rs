//! A folder with a small topology and workload, and helpers that read what the lab wrote there.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use keel_lab::formats::run_info::RunInfo;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const SITES: &str = "sites = { a = {}, b = {}, c = {}, d = {} }
    round_trip_ms = { a = { b = 20, c = 20, d = 20 }, b = { c = 20, d = 20 }, c = { d = 20 } }";

const BASE: &str = "warmup_s = 0.5\nduration_s = 3\nusers = 20\nprojects = 4\nfiles = 120
    faults_tolerated = 1\ncluster.secondaries_per_site = 1";

/// Only a test that has failed waits this long.
const PATIENCE: Duration = Duration::from_secs(180);

pub struct Bench(TempDir);

impl Bench {
    pub fn new(workload: &str) -> Self {
        let bench = Self(TempDir::new().unwrap());
        for (name, text) in [("sites.toml", SITES), ("base.toml", BASE), ("test.toml", workload)] {
            fs::write(bench.path(name), text).unwrap();
        }
        bench
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn lab(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_keel-lab"));
        command.current_dir(self.0.path()).stdin(Stdio::null());
        command
    }

    pub fn run(&self, out: &str) -> Command {
        let mut command = self.lab();
        command.args(["run", "base.toml", "test.toml", "--topology", "sites.toml", "--out", out]);
        command
    }

    pub fn info(&self, out: &str) -> RunInfo {
        RunInfo::read_all(&[self.path(out)]).unwrap()
    }

    pub fn report(&self, out: &str) -> Value {
        serde_json::from_str(&lines(&self.path(out).join("report.json"))).unwrap()
    }

    /// Every line of the history, as plain JSON, the way that an outside checker would read it.
    pub fn history(&self, out: &str) -> Vec<Value> {
        let files = self.path(out).read_dir().unwrap().map(|entry| entry.unwrap().path());
        let text: String = files
            .filter(|file| file.extension().is_some_and(|end| end == "jsonl"))
            .map(|file| lines(&file))
            .collect();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

pub fn succeed(command: &mut Command) {
    let output = command.output().unwrap();
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{out}{err}");
}

/// A file's text, which is empty if there is no such file.
pub fn lines(file: &Path) -> String {
    fs::read_to_string(file).unwrap_or_default()
}

pub fn wait_until(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "the condition never came true");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn signal(process: u32, signal: Signal) {
    kill_process(Pid::from_raw(process.cast_signed()).unwrap(), signal).unwrap();
}

pub fn children(parent: u32) -> Vec<u32> {
    let all =
        fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    all.filter(|process| status(*process).contains(&format!("\nPPid:\t{parent}\n"))).collect()
}

/// Whether the process runs. A dead orphan that is not reaped stays listed as a zombie, and does not count.
/// But a process looks like one as soon as its first thread has ended, and the others may still hold its files.
pub fn is_alive(process: u32) -> bool {
    let status = status(process);
    let is_zombie = status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    !status.is_empty() && !is_zombie
}

fn status(process: u32) -> String {
    lines(Path::new(&format!("/proc/{process}/status")))
}
