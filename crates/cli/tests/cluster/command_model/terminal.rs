//! Runs the binary for one user, at times kills it, and records each run.

use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use keel_client::{HOME_VARIABLE, Profile};
use keel_proof::{Hash, PublicKey};
use serde_json::{Value, json};

use super::record::{Ask, Event, text, url};
use crate::harness::Cluster;

/// Content over 64 KiB is uploaded as chunks, and does not travel in a batch.
const LARGE: u64 = 100_000;

pub struct Recorder<'a> {
    cluster: &'a Cluster,
    seed: u64,
    pub guest: PublicKey,
    /// Orders the events, and gives out unique names and sizes.
    counter: AtomicU64,
    events: Mutex<Vec<Event>>,
}

pub struct Terminal<'a> {
    pub recorder: &'a Recorder<'a>,
    pub profile: &'a Profile,
    /// The working folder.
    pub folder: PathBuf,
    rng: Hash,
    /// How long the last whole command took. Kills are spread over that time, however busy the machine is.
    pub pace: Duration,
    kill_after: Option<Duration>,
}

impl<'a> Recorder<'a> {
    pub fn new(cluster: &'a Cluster, seed: u64, guest: PublicKey) -> Self {
        Self { cluster, seed, guest, counter: AtomicU64::new(1), events: Mutex::default() }
    }

    pub fn terminal(&'a self, profile: &'a Profile) -> Terminal<'a> {
        let terminals = self.cluster.folder().join("terminals");
        let number = fs::read_dir(&terminals).map_or(0, Iterator::count) as u64;
        let (folder, rng) = (terminals.join(number.to_string()), Hash::of("dice", &(self.seed, number)));
        fs::create_dir_all(&folder).unwrap();
        Terminal { recorder: self, profile, folder, rng, pace: Duration::ZERO, kill_after: None }
    }

    pub fn unique(&self) -> u64 {
        self.counter.fetch_add(1, Ordering::SeqCst)
    }

    pub fn events(&self) -> Vec<Event> {
        self.events.lock().unwrap().clone()
    }
}

impl Terminal<'_> {
    pub fn below(&mut self, limit: u64) -> u64 {
        self.rng = Hash::of("dice", &self.rng);
        u64::from_le_bytes(self.rng.0[..8].try_into().unwrap()) % limit
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize].clone()
    }

    /// A random time up to the length of a command.
    pub fn moment(&mut self) -> Duration {
        self.pace * self.below(100) as u32 / 100
    }

    /// Writes a local file with a new text, and gives its size. Its time is older than any save.
    pub fn write(&mut self, name: &str) -> u64 {
        // Large sizes are odd and small sizes even, so no two sizes are the same.
        let size = 2 * self.recorder.unique() + if self.below(8) == 0 { LARGE + 1 } else { 0 };
        let path = self.folder.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text(size)).unwrap();
        fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        size
    }

    /// The next command is killed after this long.
    pub fn kill_after(&mut self, delay: Duration) -> &mut Self {
        self.kill_after = Some(delay);
        self
    }

    /// One time in five, the next command is killed.
    pub fn at_risk(&mut self) -> &mut Self {
        let moment = self.moment();
        if self.below(5) == 0 { self.kill_after(moment) } else { self }
    }

    pub fn run(&mut self, line: &str, ask: Ask) -> Event {
        self.record(line, ask, |output| {
            let lines = String::from_utf8_lossy(&output.stdout);
            lines.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
        })
    }

    /// For a command that prints the bytes of the file at `path`.
    pub fn run_to_output(&mut self, line: &str, ask: Ask, path: &str) -> Event {
        self.record(line, ask, |output| {
            Vec::from_iter(output.status.success().then(|| arrived(path, &output.stdout)))
        })
    }

    /// For a command that downloads paths in Keel to new local names.
    pub fn run_to_files(&mut self, line: &str, ask: Ask, files: &[(String, String)]) -> Event {
        let folder = self.folder.clone();
        let read =
            |(path, local): &(String, String)| Some(arrived(path, &fs::read(folder.join(local)).ok()?));
        self.record(line, ask, |_| files.iter().filter_map(read).collect())
    }

    fn record(&mut self, line: &str, ask: Ask, lines: impl FnOnce(&Output) -> Vec<Value>) -> Event {
        let mut command = self.recorder.cluster.keel(&Vec::from_iter(line.split(' ').chain(["--json"])));
        command.current_dir(&self.folder).env(HOME_VARIABLE, self.profile.folder());
        let (start, started) = (self.recorder.unique(), Instant::now());
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let kill_after = self.kill_after.take();
        if let Some(delay) = kill_after {
            thread::sleep(delay);
            child.kill().unwrap();
        }
        let output = child.wait_with_output().unwrap();
        let (end, code) = (self.recorder.unique(), output.status.code());
        assert!(code.is_some() || kill_after.is_some(), "{line}: {output:?}");
        if code == Some(0) && !line.starts_with("admin") {
            self.pace = started.elapsed();
        }
        let event = Event {
            profile: self.profile.folder().file_name().unwrap().display().to_string(),
            user: self.profile.key().public().to_string(),
            line: line.into(),
            lines: lines(&output),
            errors: String::from_utf8_lossy(&output.stderr).into(),
            ask,
            start,
            end,
            code,
        };
        self.recorder.events.lock().unwrap().push(event.clone());
        event
    }
}

fn arrived(path: &str, bytes: &[u8]) -> Value {
    json!({ "url": url(path), "size": bytes.len(), "damaged": bytes != text(bytes.len() as u64) })
}
