//! `keel serve`

use std::path::PathBuf;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::Context;
use futures_util::future::try_join_all;
use keel_server::{Folder, Hooks, Server};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

/// As in the systemd unit.
const RESTART_AFTER: Duration = Duration::from_secs(2);

/// Run a server until it is stopped. Any way of stopping it is safe; SIGTERM hands over its rings first.
#[derive(clap::Args)]
pub struct Args {
    /// The server's folder, which holds its server.toml. Or a machine's, which holds a folder for each primary.
    folder: PathBuf,
    /// Stop when standard input closes, as it does when the program that started this one dies.
    #[arg(long)]
    exit_with_parent: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    keel_server::log_to_stderr();
    if args.exit_with_parent {
        keel_server::exit_with_parent();
    }
    if args.folder.is_absolute() {
        // The index needs a valid working directory, and the current one may be deleted later.
        std::env::set_current_dir("/")?;
    }
    let folder = Folder::new(&args.folder);
    let primaries = primaries_in(&folder);
    if !primaries.is_empty() {
        return runtime::Builder::new_current_thread().enable_all().build()?.block_on(run_all(&primaries));
    }
    folder.check_config()?;
    let server = Server::start(&folder, Hooks::default())?;
    server.stop_on_sigterm();
    Err(server.wait().into())
}

/// The folders of a machine's several primaries. There are none in the folder of one server.
pub fn primaries_in(folder: &Folder) -> Vec<Folder> {
    let numbered = (1..=super::admin::MOST_PRIMARIES).map(|number| folder.nth(number));
    numbered.filter(|it| it.is_created() && !folder.is_created()).collect()
}

/// Runs each of a machine's primaries as a process of its own, so that one's failure costs the others nothing.
async fn run_all(primaries: &[Folder]) -> anyhow::Result<ExitCode> {
    for folder in primaries {
        folder.check_config()?;
    }
    try_join_all(primaries.iter().map(keep_running)).await?;
    Ok(ExitCode::SUCCESS)
}

/// Starts a primary again whenever it fails, until either it or this process gets SIGTERM.
async fn keep_running(folder: &Folder) -> anyhow::Result<()> {
    let mut terminated = signal(SignalKind::terminate())?;
    // After an upgrade, the running program has no path.
    let program = std::env::current_exe().context("cannot find this program")?;
    loop {
        let mut command = Command::new(&program);
        command.args(["serve", "--exit-with-parent", "--"]).arg(folder.path()).stdin(Stdio::piped());
        let mut child = command.spawn().with_context(|| format!("cannot start {}", program.display()))?;
        // `wait` would close it.
        let _lifeline = child.stdin.take();
        let status = tokio::select! {
            status = child.wait() => status?,
            _ = terminated.recv() => {
                if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
                    kill_process(pid, Signal::TERM)?;
                }
                child.wait().await?;
                return Ok(());
            }
        };
        if status.success() {
            return Ok(());
        }
        super::user::exit::note!(
            "keel: the primary in {} ended with {status}, and will be started again",
            folder.path().display()
        );
        if timeout(RESTART_AFTER, terminated.recv()).await.is_ok() {
            return Ok(());
        }
    }
}
