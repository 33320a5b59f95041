//! A demo cluster in a temporary folder, and the means to break it.

use std::fs;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use keel_client::{HOME_VARIABLE, Profile};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub const KEEL: &str = env!("CARGO_BIN_EXE_keel");

/// The demo project's ring, in the order in which its members lead.
pub const RING: [&str; 4] = ["hamburg-primary", "bergen-primary", "lisbon-primary", "boston-primary"];

/// `keel status`, whose verdict then does not depend on how full this machine's own disk is.
pub const STATUS: [&str; 3] = ["status", "--full", "100"];

/// A timeout whose only purpose is to end a test that hangs.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A child process, which is killed when dropped.
pub struct Process(pub Child);

pub struct Cluster {
    demo: Process,
    restarted: Vec<Process>,
    folder: TempDir,
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Process {
    /// Runs `keel demo` until it is ready, and gives what it said.
    pub fn demo(command: &mut Command) -> (Self, String) {
        let mut demo = Self(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut said = String::new();
        let mut lines = BufReader::new(demo.0.stdout.as_mut().unwrap());
        while !said.contains("Ready.") {
            if lines.read_line(&mut said).unwrap() == 0 {
                let complaint = demo.0.stderr.take().map(|stderr| io::read_to_string(stderr).unwrap());
                panic!("the demo ended after saying: {said}{}", complaint.unwrap_or_default());
            }
        }
        (demo, said)
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Cluster {
    pub fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { demo: resume(folder.path()), restarted: Vec::new(), folder }
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn server(&self, name: &str) -> PathBuf {
        self.folder().join("servers").join(name)
    }

    pub fn profile(&self) -> Profile {
        Profile::open(self.folder().join("home")).unwrap()
    }

    pub fn address(&self, name: &str) -> String {
        let profile = self.profile();
        profile.directory().servers.values().find(|server| server.name == name).unwrap().address.clone()
    }

    /// A `keel` command of the demo's user, in the demo's folder.
    pub fn keel(&self, arguments: &[&str]) -> Command {
        let mut command = keel(arguments);
        command.env(HOME_VARIABLE, self.folder().join("home")).current_dir(self.folder());
        command
    }

    /// Whether the process that the demo started for this server still runs.
    pub fn is_running(&self, name: &str) -> bool {
        self.server(name).join("server.pid").exists()
    }

    /// `kill -9` of servers that the demo started, all at once.
    pub fn kill(&self, names: &[&str]) {
        let pids: Vec<_> = names.iter().map(|name| pid_in(&self.server(name))).collect();
        pids.into_iter().for_each(|pid| kill_process(pid, Signal::KILL).unwrap());
        eventually("the servers are gone", || !names.iter().any(|name| self.is_running(name)));
    }

    pub fn kill_all(&self) {
        let profile = self.profile();
        self.kill(&Vec::from_iter(profile.directory().servers.values().map(|server| server.name.as_str())));
    }

    pub fn restart(&mut self, name: &str) {
        let mut command = keel(&["serve", "--exit-with-parent"]);
        let log = fs::File::options().append(true).open(self.server(name).join("server.log")).unwrap();
        command.arg(self.server(name)).stdin(Stdio::piped()).stderr(log);
        self.restarted.push(Process(command.spawn().unwrap()));
    }

    /// `kill -9` of every process, and then a new demo on the same folder.
    pub fn crash_and_resume(&mut self) {
        self.kill_all();
        self.resume();
    }

    /// A new demo on the same folder, once all the servers are killed.
    pub fn resume(&mut self) {
        self.demo.signal(Signal::KILL);
        self.demo.0.wait().unwrap();
        self.demo = resume(self.folder());
    }
}

impl Drop for Cluster {
    /// The demo waits for its servers, so that none is still writing when the folder is removed.
    fn drop(&mut self) {
        if let Ok(None) = self.demo.0.try_wait() {
            self.demo.signal(Signal::TERM);
            let _ = self.demo.0.wait();
        }
    }
}

fn resume(folder: &Path) -> Process {
    Process::demo(keel(&["demo", "--dir"]).arg(folder).stderr(Stdio::piped())).0
}

pub fn keel(arguments: &[&str]) -> Command {
    let mut command = Command::new(KEEL);
    command.args(arguments).stdin(Stdio::null());
    command
}

pub fn pid_in(server: &Path) -> Pid {
    Pid::from_raw(fs::read_to_string(server.join("server.pid")).unwrap().trim().parse().unwrap()).unwrap()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Gives what the command printed.
#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {status}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

#[track_caller]
pub fn fails(command: &mut Command, code: i32, saying: &str) {
    let Output { status, stderr, .. } = command.output().unwrap();
    let said = String::from_utf8_lossy(&stderr);
    assert!(status.code() == Some(code) && said.contains(saying), "{command:?}: {status}: {said}");
    assert!(!said.contains("panicked"), "{said}");
}

/// Lets this process, and those that it then starts, open as many connections as the system allows.
pub fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}
