//! `keel mount`

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use keel::Kind;
use keel_client::Recency;
use keel_mount::{Mount, is_mounted};
use tokio::task::JoinHandle;

use super::unmount::save_the_rest;
use super::{Journals, not_started, open_project, real_path, say};
use crate::commands::stop::Stop;
use crate::commands::user::Options;
use crate::commands::user::address::{Address, When};
use crate::commands::user::exit::{note, unavailable, usage};

/// Set for the process that `--background` starts.
const DETACHED: &str = "KEEL_MOUNT_DETACHED";

/// Show a folder of Keel as a local one, until it is unmounted.
///
/// `fsync` returns once a file is saved in Keel. `close` does not wait: the save is kept on this machine until Keel has
/// it, even if the mount is killed. A colleague's save shows within a second. If you both change a file, both copies are
/// kept.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel mount --background keel://demo demo
  keel mount --read-only keel://demo/results results
  keel unmount demo")]
pub struct Args {
    address: Address,
    /// An empty folder. It is made if there is none.
    folder: PathBuf,
    /// Return once the folder is mounted.
    #[arg(short, long)]
    background: bool,
    /// Refuse every change.
    #[arg(long)]
    read_only: bool,
    /// Make each open see every earlier save. That takes a round trip between sites for each file.
    #[arg(long)]
    fresh: bool,
    /// Follow the links that other users saved, even those that lead out of the folder.
    #[arg(long)]
    trust_links: bool,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    journals: Journals,
}

pub async fn run(args: &Args, options: &Options) -> Result<ExitCode> {
    if args.background && std::env::var_os(DETACHED).is_none() {
        return start_detached();
    } else if args.fresh && options.recency() != Recency::Fresh {
        return usage("give either --fresh or --max-stale or --newest");
    }
    // The journal outlives a crash. A mount that went on without one of its tasks would hang, or stop saving.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    let (mut address, journals) = (args.address.join(""), args.journals.place()?);
    args.when.put_into([&mut address])?;
    let project = open_project(&address.project, options).await?;
    if project.stat(&args.address.path).await.is_ok_and(|entry| entry.attributes.kind != Kind::Folder) {
        return usage(format!("{} is a file, and only a folder can be mounted", args.address));
    }
    project.stat(&address.path).await?;
    let folder = prepare(&args.folder)?;
    if journals.starts_with(&folder) {
        return usage("the journals cannot be kept inside the mount");
    }
    let wanted = keel_mount::Options {
        project: address.project.clone(),
        top: address.path.clone(),
        folder: folder.clone(),
        journals: journals.clone(),
        is_read_only: args.read_only,
        is_fresh: args.fresh,
        trusts_links: args.trust_links,
    };
    let (mount, mut stop) = (Mount::start(project, wanted, say).await.map_err(not_started)?, Stop::listen()?);
    let help = || {
        format!(
            "cannot mount at {}, which needs the package fuse3 and the right to open /dev/fuse",
            folder.display()
        )
    };
    let mut session = mount.attach().with_context(help)?;
    let how = if mount.is_read_only() { ", read-only" } else { "" };
    note!("Mounted {address} at {0}{how}. `keel unmount {0}` ends that.", args.folder.display());
    if args.background {
        detach(&journals)?;
    }
    let is_unmounted = tokio::select! {
        ended = &mut session => ended?.map(|()| true)?,
        _ = stop.signalled() => false,
        () = told_to_end(&mount) => false,
    };
    let finish = async {
        if !is_unmounted {
            leave(&mount, &folder, &session).await?;
        }
        save_the_rest(&mount).await
    };
    tokio::select! {
        saved = finish => saved?,
        _ = stop.signalled() => return unavailable("not all is saved; `keel pending` lists the rest, and `keel unmount` saves it"),
    }
    let journal = mount.journal().clone();
    drop(mount);
    // Notices stay for `keel unmount` or `keel pending`.
    if journal.notices()?.is_empty() {
        journal.remove_if_finished()?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Makes sure of an empty folder, and takes away any mount there whose process has died.
fn prepare(folder: &Path) -> Result<PathBuf> {
    if !fs::exists(folder).unwrap_or(true) {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    }
    let folder = real_path(folder)?;
    if is_mounted(&folder)? {
        if !keel_mount::is_dead(&folder)? {
            return usage(format!("{} is mounted already", folder.display()));
        }
        keel_mount::unmount(&folder, true)?;
    }
    match fs::read_dir(&folder).with_context(|| format!("cannot mount at {}", folder.display()))?.next() {
        Some(_) => usage(format!("{} is not empty, and a mount would hide what is in it", folder.display())),
        None => Ok(folder),
    }
}

async fn told_to_end(mount: &Mount) {
    while !mount.journal().is_unmounted() {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Takes the folder away, and waits for the programs that are still writing in it.
async fn leave(mount: &Mount, folder: &Path, session: &JoinHandle<io::Result<()>>) -> Result<()> {
    let folder = folder.to_owned();
    let unmount = move || if is_mounted(&folder)? { keel_mount::unmount(&folder, true) } else { Ok(()) };
    tokio::task::spawn_blocking(unmount).await??;
    // ⚠ The kernel tells of a `close` in the background, and drops that if the session ends first.
    let has_writers = || mount.has_writers() && !session.is_finished();
    if has_writers() {
        note!(
            "Waiting for programs to close the files that they are writing. A second signal stops at once."
        );
    }
    while has_writers() {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// Runs this command again, and waits until that process has mounted the folder or failed.
fn start_detached() -> Result<ExitCode> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).env(DETACHED, "1").stdin(Stdio::null()).stdout(Stdio::piped());
    let mut child = command.spawn()?;
    if BufReader::new(child.stdout.take().expect("it is piped")).lines().next().is_some() {
        return Ok(ExitCode::SUCCESS);
    }
    Ok(ExitCode::from(child.wait()?.code().unwrap_or(1) as u8))
}

/// Leaves the terminal, and tells the waiting command that the folder is mounted.
fn detach(journals: &Path) -> Result<()> {
    let messages = File::options().create(true).append(true).mode(0o600).open(journals.join("messages"))?;
    rustix::process::setsid()?;
    rustix::stdio::dup2_stderr(&messages)?;
    // If the other has been killed, the mount stays all the same.
    _ = writeln!(io::stdout());
    Ok(rustix::stdio::dup2_stdout(&messages)?)
}
