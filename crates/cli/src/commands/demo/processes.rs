//! The demo's child processes. Pipes tie them to the demo, so even `kill -9` of the demo ends them all, and removes
//! its temporary folder.

use std::fs::{self, File};
use std::future::poll_fn;
use std::io::{self, PipeWriter};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Stdio;
use std::task::Poll;

use anyhow::{Context, Result};
use tokio::process::{Child, Command};

use super::founding::Demo;

const LOG: &str = "server.log";
pub const PID: &str = "server.pid";

/// A temporary folder. A separate process removes it once every copy of `lease`, the write end of a pipe, is
/// closed.
pub struct Scratch {
    path: PathBuf,
    lease: Option<PipeWriter>,
    sweeper: std::process::Child,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("keel-demo-").tempdir();
        let folder = folder.context("cannot make a temporary folder; name one with --dir")?;
        let (ended, lease) = io::pipe()?;
        let mut sweeper = std::process::Command::new("/bin/sh");
        sweeper.args(["-c", r#"read -r _; rm -rf -- "$0""#]).arg(folder.path());
        let sweeper = sweeper.stdin(ended).stdout(Stdio::null()).process_group(0).spawn()?;
        Ok(Self { path: folder.keep(), lease: Some(lease), sweeper })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.lease = None;
        let _ = self.sweeper.wait();
    }
}

pub struct Servers(Vec<Running>);

struct Running {
    name: String,
    folder: PathBuf,
    child: Child,
    /// The server exits when this pipe closes.
    _stdin: PipeWriter,
}

impl Servers {
    pub fn start(demo: &Demo, scratch: Option<&Scratch>) -> Result<Self> {
        let lease = scratch.and_then(|scratch| scratch.lease.as_ref());
        let start = |server: &keel_proof::Server| {
            Running::start(&server.name, demo.folder_of(server), lease)
                .with_context(|| format!("cannot start {}", server.name))
        };
        demo.profile.directory().servers.values().map(start).collect::<Result<_>>().map(Self)
    }

    /// Waits for a server to stop by itself, and says which and why.
    pub async fn next_stopped(&mut self) -> String {
        let (index, status) = poll_fn(|context| {
            let mut exits =
                self.0.iter_mut().map(|server| pin!(server.child.wait()).poll(context)).enumerate();
            let exited = exits.find_map(|(index, exit)| match exit {
                Poll::Ready(status) => Some((index, status)),
                Poll::Pending => None,
            });
            exited.map_or(Poll::Pending, Poll::Ready)
        })
        .await;
        let Running { name, folder, .. } = self.0.swap_remove(index);
        let _ = fs::remove_file(folder.join(PID));
        if status.is_ok_and(|status| status.code().is_none()) {
            return format!("{name} was killed; `keel serve {}` starts it again", folder.display());
        }
        let log = fs::read_to_string(folder.join(LOG)).unwrap_or_default();
        let reason = log.rsplit_once("keel: ").map_or("it gave no reason", |(_, reason)| reason.trim());
        format!("{name} stopped: {reason}")
    }

    pub async fn stop(mut self) {
        for server in &mut self.0 {
            let _ = server.child.start_kill();
        }
        for server in &mut self.0 {
            let _ = server.child.wait().await;
            let _ = fs::remove_file(server.folder.join(PID));
        }
    }
}

impl Running {
    fn start(name: &str, folder: PathBuf, lease: Option<&PipeWriter>) -> io::Result<Self> {
        let (stdin, held) = io::pipe()?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["serve", "--exit-with-parent"]).arg(&folder);
        // A server writes nothing to its standard output, so that descriptor can hold its copy of the lease.
        let stdout = lease.map(PipeWriter::try_clone).transpose()?.map_or_else(Stdio::null, Stdio::from);
        let log = File::options().create(true).append(true).open(folder.join(LOG))?;
        // The server gets its own process group, so that Ctrl-C reaches only the demo.
        let child =
            command.stdin(stdin).stdout(stdout).stderr(log).process_group(0).kill_on_drop(true).spawn()?;
        fs::write(folder.join(PID), format!("{}\n", child.id().unwrap_or_default()))?;
        Ok(Self { name: name.to_owned(), folder, child, _stdin: held })
    }
}
