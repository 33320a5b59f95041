//! A mount from its start to its end.

use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Config, INodeNo, MountOption, Session};
use keel::Project;
use keel::exact::Exact;
use rustix::mount::UnmountFlags;
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::error::LOSS;
use crate::fuse::{Fuse, Shared};
use crate::journal::{About, Hold, Journal, Notice};
use crate::remote::Holder;
use crate::volume::{Recency, Settings, Tasks, Volume};
use crate::{Error, Result};

/// The threads that read the kernel's requests, which never wait for the network. ⚠ `close` does not wait for the mount to
/// hear of it, so with two, a program's next call could overtake it.
const THREADS: usize = 1;

/// An outage is no loss, and holds up the question for only this long. That includes connecting, and finding the project.
const ASK_AFTER_A_KILL: Duration = Duration::from_secs(10);

/// The identity in the journal of a mount that only reads. So it takes over no other's.
const READER: [u8; 32] = [0; 32];

pub struct Options {
    /// The project's name, and the path of the folder to mount, which is empty or ends in a slash.
    pub project: String,
    pub top: String,
    /// The local folder, as an absolute path without links.
    pub folder: PathBuf,
    /// The folder that holds the journals of this user's mounts.
    pub journals: PathBuf,
    pub is_read_only: bool,
    pub is_fresh: bool,
    pub trusts_links: bool,
}

/// Something for the user to read.
pub enum Message {
    Notice(Notice),
    /// Why a program's call has failed.
    Failure {
        path: String,
        why: String,
    },
}

pub struct Mount {
    volume: Arc<Volume>,
    _tasks: Tasks,
    journal: Journal,
    _lock: Hold,
    tell: Arc<dyn Fn(Message) + Send + Sync>,
}

impl Mount {
    /// Prepares a mount, and begins to save what an earlier mount of the same folder of Keel has left. The project must
    /// have been opened with a [`keel::Freshness`] other than `Always`, or every read crosses the wide area.
    pub async fn start(
        project: Project,
        options: Options,
        tell: impl Fn(Message) + Send + Sync + 'static,
    ) -> Result<Self> {
        let exact = Exact::new(project.clone());
        let is_fixed = project.is_read_only();
        let may_write_anywhere = !is_fixed && exact.may_write_anywhere().await?;
        let may_write = may_write_anywhere || (!is_fixed && exact.may_write(&options.top).await?);
        let only_reads = options.is_read_only || is_fixed;
        let about = About {
            identity: if only_reads { READER } else { exact.identity() },
            top: options.top.clone(),
            project: options.project,
            machine: About::this_machine(),
            mounted_at: options.folder.as_os_str().as_bytes().into(),
        };
        let (journal, _lock) = Journal::claim(&options.journals, about)?;
        for other in Journal::all(&options.journals)?.iter().filter(|other| other.is_at(&options.folder)) {
            other.doubt()?.into_iter().for_each(|why| tell(Message::Failure { path: String::new(), why }));
        }
        let (tell, notices) = (Arc::new(tell), journal.clone());
        let say = tell.clone();
        let settings = Settings {
            top: options.top.clone(),
            recency: match (is_fixed, options.is_fresh) {
                (true, _) => Recency::Fixed,
                (_, true) => Recency::Fresh,
                _ => Recency::WithinASecond,
            },
            trusts_links: options.trusts_links,
            may_save_links: may_write_anywhere,
            holder: Some(Holder(journal.name_of_mount(&options.journals)?)).filter(|_| may_write),
            is_writable: may_write && !only_reads,
            level: exact.level(),
            tell: Box::new(move |notice| {
                // If the disk is full, it is at least said.
                _ = notices.add_notice(&notice);
                say(Message::Notice(notice));
            }),
        };
        let cluster = Arc::new(Cluster {
            project,
            exact: match settings.holder {
                Some(holder) => exact.as_holder(holder),
                None => exact,
            },
            holder: settings.holder,
            last_serial: Default::default(),
            top: options.top,
            is_writable: settings.is_writable,
            is_recovered: Arc::default(),
            last_place: Default::default(),
        });
        let (volume, _tasks) = Volume::start(cluster, &journal.folder, settings).await?;
        Ok(Self { volume, _tasks, journal, _lock, tell })
    }

    pub fn is_read_only(&self) -> bool {
        !self.volume.is_writable()
    }

    pub fn journal(&self) -> &Journal {
        &self.journal
    }

    /// Mounts the folder. The returned task ends once it is unmounted and nothing in it is open.
    pub fn attach(&self) -> io::Result<JoinHandle<io::Result<()>>> {
        let (about, mut config) = (&self.journal.about, Config::default());
        config.n_threads = Some(THREADS);
        config.mount_options = vec![
            MountOption::FSName(format!("keel://{}", about.project)),
            MountOption::Subtype("keel".into()),
            MountOption::NoAtime,
            MountOption::NoDev,
            MountOption::NoSuid,
            if self.is_read_only() { MountOption::RO } else { MountOption::RW },
        ];
        let shared = Arc::new(Shared {
            volume: self.volume.clone(),
            runtime: tokio::runtime::Handle::current(),
            tell: self.tell.clone(),
            owner: (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw()),
            listings: Default::default(),
            next_handle: Default::default(),
            waiting: Default::default(),
            kernel: Default::default(),
        });
        let session = Session::new(Fuse(shared.clone()), about.mounted_at(), &config)?;
        _ = shared.kernel.set(session.notifier());
        let kernel = session.notifier();
        // The kernel writes a changed page back before it drops it. It fails only for a file that it has forgotten.
        _ = self.volume.write_back.set(Arc::new(move |inode| _ = kernel.inval_inode(INodeNo(inode), 0, 0)));
        Ok(tokio::task::spawn_blocking(|| session.run()))
    }

    /// Whether a program has a file open for writing.
    pub fn has_writers(&self) -> bool {
        self.volume.has_writers()
    }

    /// Returns once Keel has every change, however long that takes. If Keel refuses one, it stays in the journal.
    /// Otherwise the mount takes no more.
    pub async fn finish(&self) -> Result<()> {
        self.volume.finish().await
    }
}

/// Whether a recovery may have dropped the saves of a mount that has stopped, and the user has not accepted that.
/// `project` opens its project.
pub async fn may_have_lost_saves(
    about: &About,
    project: impl Future<Output = keel::Result<Project>>,
) -> bool {
    let ask = async {
        let exact = Exact::new(project.await?);
        if exact.identity() == about.identity {
            exact.round(&about.top).await?;
        }
        Ok(())
    };
    about.identity != READER
        && matches!(tokio::time::timeout(ASK_AFTER_A_KILL, ask).await, Ok(Err(Error::Refused(LOSS, _))))
}

/// Whether a mount of Keel is at this absolute path, even one whose process has died.
pub fn is_mounted(folder: &Path) -> io::Result<bool> {
    let escape =
        |byte: &u8| if b" \t\n\\".contains(byte) { format!("\\{byte:03o}").into() } else { vec![*byte] };
    let wanted = Vec::from_iter(folder.as_os_str().as_bytes().iter().flat_map(escape));
    Ok(fs::read("/proc/self/mounts")?.split(|byte| *byte == b'\n').any(|line| {
        let fields = Vec::from_iter(line.split(|byte| *byte == b' '));
        matches!(fields[..], [source, at, ..] if source.starts_with(b"keel://") && at == wanted)
    }))
}

/// Whether a mount of Keel is at this absolute path, and its process has died.
pub fn is_dead(folder: &Path) -> io::Result<bool> {
    Ok(is_mounted(folder)? && rustix::fs::statvfs(folder).err() == Some(rustix::io::Errno::NOTCONN))
}

/// Unmounts a folder. If it is in use, that fails, unless it is `lazy`: then programs keep what they have open.
pub fn unmount(folder: &Path, is_lazy: bool) -> io::Result<()> {
    // Root mounts without fusermount3, which may not be installed.
    if rustix::process::geteuid().is_root() {
        return Ok(rustix::mount::unmount(
            folder,
            if is_lazy { UnmountFlags::DETACH } else { UnmountFlags::empty() },
        )?);
    }
    let output =
        Command::new("fusermount3").args([if is_lazy { "-uz" } else { "-u" }, "--"]).arg(folder).output();
    let output = output
        .map_err(|why| io::Error::other(format!("cannot run fusermount3, of the package fuse3: {why}")))?;
    if output.status.success() {
        Ok(())
    } else {
        Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim()))
    }
}
