//! Controls one server process from outside: starts, pauses and kills it, and starts it again on a changed disk.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, Result, bail, ensure};
use keel_proof::{Role, SecretKey};
use keel_server::{Config, Folder};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use super::disk;
use super::pipe::{ServerReport, ServerSetup};
use super::tally::Tally;
use crate::clock::Clock;
use crate::cores::CpuAccount;
use crate::folder::RunFolder;
use crate::formats::trace;
use crate::formats::workload::FaultKind;
use crate::plan::{Plan, PlannedFault, PlannedServer};
use crate::wan::{self, ServerLinks};

/// How long the threads of a paused process may take to stop.
const SETTLING: Duration = Duration::from_millis(30);

pub(super) struct Process {
    pub server: &'static PlannedServer,
    plan: &'static Plan,
    folder: Folder,
    log: PathBuf,
    queues: Option<PathBuf>,
    tally: Arc<Mutex<Tally>>,
    start_unix_us: Option<i64>,
    running: Option<Running>,
}

struct Running {
    child: Child,
    stdin: ChildStdin,
    listener: JoinHandle<()>,
    _cpu_account: Option<CpuAccount>,
}

impl Process {
    pub fn new(
        plan: &'static Plan,
        server: &'static PlannedServer,
        run: &RunFolder,
        queues: Option<PathBuf>,
        tally: Arc<Mutex<Tally>>,
    ) -> Self {
        let (folder, log) = (Folder::new(run.server(&server.name)), run.log(&server.name));
        Self { server, plan, folder, log, queues, tally, start_unix_us: None, running: None }
    }

    pub fn found(&self, voting: Option<keel_proof::VotingKeys<SecretKey>>) -> Result<()> {
        let (setup, server) = (&self.plan.setup, self.server);
        let mut config = Config {
            listen: Some(server.listen_address(setup)),
            sign_ms: setup.workload.cluster.sign_ms.ceil() as u64,
            sync_ms: setup.workload.cluster.sync_ms.ceil() as u64,
            metrics: setup
                .workload
                .cluster
                .first_metrics_port
                .map(|first| format!("127.0.0.1:{}", u64::from(first) + u64::from(server.id.0))),
            ..Config::default()
        };
        if server.role == Role::Secondary {
            config.cache_bytes = self.plan.cache_bytes.unwrap_or(config.cache_bytes);
            config.memory_bytes =
                setup.workload.cluster.secondary_memory_bytes.unwrap_or(config.memory_bytes);
        } else {
            config.memory_bytes = setup.workload.cluster.primary_memory_bytes.unwrap_or(config.memory_bytes);
        }
        self.folder.create(&server.identity(setup), voting.as_ref())?;
        self.folder.join(&self.plan.directory.founding, &config)?;
        // The folders above are synced, so that the new folder survives a power cut.
        Ok(self
            .folder
            .path()
            .ancestors()
            .skip(1)
            .take(2)
            .try_for_each(|above| File::open(above)?.sync_all())?)
    }

    /// Starts the server, and returns when it is listening.
    pub async fn start(&mut self) -> Result<()> {
        self.spawn().await?.await.or_else(|_| bail!("{} did not start", self.server.name))
    }

    /// Starts the server. The receiver completes when the server is listening.
    async fn spawn(&mut self) -> Result<oneshot::Receiver<()>> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["serve", &self.server.name]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        // The server gets its own process group, so that the terminal's Ctrl-C reaches only the lab.
        let child = command.process_group(0).kill_on_drop(true).spawn();
        let mut child = child.with_context(|| format!("cannot start {}", self.server.name))?;
        let (stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");

        let (listening, heard) = oneshot::channel();
        let listener =
            tokio::spawn(listen(self.server, self.log.clone(), stdout, self.tally.clone(), listening));
        let _cpu_account = child.id().map(|id| CpuAccount::process(self.server.site, id));
        self.running = Some(Running { child, stdin, listener, _cpu_account });
        self.write_line(&self.server_setup()).await;
        Ok(heard)
    }

    fn server_setup(&self) -> ServerSetup {
        let attacks: Vec<PlannedFault> =
            self.faults().filter(|fault| fault.kind.is_attack()).cloned().collect();
        let alike = self.plan.faults.iter().filter(|fault| attacks.iter().any(|own| own.kind == fault.kind));
        let projects = self.plan.population.projects.iter().filter(|_| !attacks.is_empty());
        ServerSetup {
            writers: projects.map(|project| (project.id.0.to_be_bytes(), project.owner.seed())).collect(),
            folder: self.folder.path().into(),
            namespace: wan::namespace(self.server.node(&self.plan.setup)),
            queues: self.queues.clone(),
            reach: ServerLinks::of(self.plan, self.server),
            has_stamps: self.plan.setup.has_stamps(),
            accomplices: alike.flat_map(|fault| fault.servers.iter().copied()).collect(),
            attacks,
            start_unix_us: self.start_unix_us,
            drop_page_cache_ms: self.plan.setup.workload.cluster.drop_page_cache_ms,
            record_messages: self.plan.setup.workload.cluster.record_messages,
            trace: (self.plan.setup.stages && self.server.role == Role::Primary)
                .then(|| self.log.with_extension(trace::EXTENSION)),
        }
    }

    /// Writes a line to the server. An error is ignored: if the process has died, its listener reports that.
    async fn write_line(&mut self, line: &impl serde::Serialize) {
        let line = serde_json::to_string(line).expect("a line for a server can be encoded") + "\n";
        if let Some(running) = &mut self.running {
            let _ = running.stdin.write_all(line.as_bytes()).await;
        }
    }

    pub async fn kill(&mut self) -> Result<()> {
        let Some(mut running) = self.running.take() else { return Ok(()) };
        running.listener.abort();
        running.child.kill().await.with_context(|| format!("cannot kill {}", self.server.name))
    }

    pub fn id(&self) -> Option<u32> {
        self.running.as_ref()?.child.id()
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let id = self.id().and_then(|id| Pid::from_raw(id.cast_signed()));
        Ok(id.map_or(Ok(()), |id| kill_process(id, signal))?)
    }

    /// Copies the disk, if an `old_disk` fault will need the copy. The copy is what a crash at this moment would
    /// leave.
    pub async fn keep_old_disk(&self) -> Result<()> {
        if self.faults().any(|fault| fault.kind == FaultKind::OldDisk) {
            self.signal(Signal::STOP)?;
            tokio::time::sleep(SETTLING).await;
            self.on_disk(disk::keep_old).await?;
            self.signal(Signal::CONT)?;
        }
        Ok(())
    }

    pub async fn inject_faults(&mut self, clock: Clock) -> Result<()> {
        self.start_unix_us = Some(clock.start_unix_us);
        self.write_line(&clock.start_unix_us).await;
        let now = clock.now();
        self.apply_faults_at(now).await?;
        let edges = self.faults().flat_map(|fault| [Some(fault.at), fault.until]).flatten();
        for edge in edges.filter(|edge| *edge > now).collect::<BTreeSet<_>>() {
            clock.reach(edge).await;
            for fault in self.faults().filter(|fault| fault.at == edge && fault.kind.changes_disk()) {
                self.change_disk(fault).await?;
            }
            if self.faults().any(|fault| fault.at == edge && fault.kind == FaultKind::Restart) {
                self.terminate().await?;
                self.apply_faults_at(clock.now()).await?;
            } else {
                self.apply_faults_at(edge).await?;
            }
        }
        Ok(())
    }

    /// Kills, pauses, resumes or starts the server, to match the faults that are in force at this time.
    async fn apply_faults_at(&mut self, time: i64) -> Result<()> {
        let holds = |kind| self.faults().any(|fault| fault.kind == kind && fault.holds_at(time));
        let (killed, paused) = (holds(FaultKind::Kill), holds(FaultKind::Pause));
        if killed {
            return self.kill().await;
        }
        if self.running.is_none() {
            self.tally.lock().restarted(self.server, time);
            self.spawn().await?;
        }
        self.signal(if paused { Signal::STOP } else { Signal::CONT })
    }

    /// Stops the server with SIGTERM, as an operator would, and waits for it to exit.
    async fn terminate(&mut self) -> Result<()> {
        self.tally.lock().stopping.insert(self.server.id);
        [Signal::TERM, Signal::CONT].into_iter().try_for_each(|signal| self.signal(signal))?;
        let Some(mut running) = self.running.take() else { return Ok(()) };
        let status = running.child.wait().await?;
        running.listener.await?;
        ensure!(status.success(), "{} ended with {status} when it was asked to stop", self.server.name);
        Ok(())
    }

    async fn change_disk(&mut self, fault: &'static PlannedFault) -> Result<()> {
        self.kill().await?;
        let rng = self.plan.setup.rng("corruption", fault.index);
        self.on_disk(move |data| match fault.kind {
            FaultKind::OldDisk => disk::restore_old(data),
            FaultKind::CorruptDisk => disk::corrupt(data, rng),
            _ => disk::remove(data),
        })
        .await
    }

    async fn on_disk(
        &self,
        change: impl FnOnce(&Path) -> std::io::Result<()> + Send + 'static,
    ) -> Result<()> {
        let data = self.folder.data();
        let changed = spawn_blocking(move || change(&data)).await?;
        changed.with_context(|| format!("cannot change the disk of {}", self.server.name))
    }

    pub fn disk_bytes(&self) -> u64 {
        disk::bytes(&self.folder.data())
    }

    fn faults(&self) -> impl Iterator<Item = &'static PlannedFault> + use<> {
        let id = self.server.id;
        self.plan.faults.iter().filter(move |fault| fault.takes(id))
    }
}

/// Passes a server's reports to the tally, and records a crash if the server ends without being asked to. The lab
/// aborts this task before it kills a server, so a kill is not taken for a crash.
async fn listen(
    server: &'static PlannedServer,
    log: PathBuf,
    stdout: ChildStdout,
    tally: Arc<Mutex<Tally>>,
    listening: oneshot::Sender<()>,
) {
    let (mut lines, mut listening) = (BufReader::new(stdout).lines(), Some(listening));
    while let Ok(Some(line)) = lines.next_line().await {
        match serde_json::from_str(&line) {
            Ok(ServerReport::Listening) => drop(listening.take().map(|listening| listening.send(()))),
            Ok(report) => tally.lock().add_report(server, report),
            Err(_) => eprintln!("{}: {line}", server.name),
        }
    }
    if tally.lock().stopping.remove(&server.id) {
        return;
    }
    let why = format!("{} stopped by itself: {} (see {})", server.name, last_log_lines(&log), log.display());
    eprintln!("{why}");
    tally.lock().crashes.push(why);
}

/// The server's panic message, or else the last line of its log.
fn last_log_lines(log: &Path) -> String {
    let text = std::fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<&str> = text.lines().collect();
    let panic = lines.iter().rposition(|line| line.contains("panicked at"));
    let first = panic.unwrap_or(lines.len().saturating_sub(1));
    lines[first..lines.len().min(first + 2)].join(" ")
}
