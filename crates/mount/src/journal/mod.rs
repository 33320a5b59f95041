//! A mount's *journal*: a local folder with the changes that Keel does not have yet.
//!
//! | file | |
//! |---|---|
//! | `about` | what is mounted where. The running mount holds a lock on it. |
//! | `log` | the changes, without their bytes |
//! | `bytes-*` | the bytes |
//! | `notices` | what the user has yet to be told |
//! | `moving-*` | the renames of folders that are under way |
//! | `failed-*` | the changes for which `fsync` fails |
//! | `skipped` | the changes that the user lets later ones pass, if Keel refuses them |
//! | `lockless`, `owner-*` | what stands for that lock on a disk that has none |
//! | `unmounted` | empty. It tells the running mount to end. |

mod change;
mod closes;
mod contents;
mod failures;
mod log;
mod moves;
mod notice;
mod owners;
mod power_cut;
mod rescue;
mod spool;

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
pub use change::{Attempt, Change, Event, Token, UnderLease};
pub use closes::Closes;
pub(crate) use contents::{Contents, Plan, Reader, Source};
pub use failures::{Failures, Undismissed};
pub use log::Log;
pub use moves::{Move, MovingFile};
pub use notice::Notice;
pub use rescue::Rescued;
pub use spool::Spool;

const ABOUT: &str = "about";
const NOTICES: &str = "notices";
const SKIPPED: &str = "skipped";
const UNMOUNTED: &str = "unmounted";

#[derive(Clone, Debug)]
pub struct Journal {
    pub folder: PathBuf,
    pub about: About,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct About {
    /// The cluster, the project and the user. A project's name may pass to another.
    pub identity: [u8; 32],
    /// The mounted folder's path in the project.
    pub top: String,
    pub project: String,
    /// The machine's name. Several may share a profile.
    pub(crate) machine: Vec<u8>,
    pub(crate) mounted_at: Vec<u8>,
}

/// A journal is its holder's until this is dropped.
pub(crate) struct Hold {
    about: File,
    _claim: Option<owners::Claim>,
}

/// A change that Keel does not have yet.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Unsaved {
    pub path: String,
    /// `None` for a removal or a move. If an attempt has failed, it is that of the state which is tried next.
    pub size: Option<u64>,
    /// The new path, if this is a folder that has moved in part.
    pub moves_to: Option<String>,
    /// Why the last attempt failed.
    pub trouble: Option<String>,
}

impl About {
    pub(crate) fn this_machine() -> Vec<u8> {
        rustix::system::uname().nodename().to_bytes().into()
    }

    pub fn mounted_at(&self) -> &Path {
        OsStr::from_bytes(&self.mounted_at).as_ref()
    }
}

impl Journal {
    /// This account's journals in a folder. Whoever owns one can read it, and choose what is saved from it.
    pub fn all(place: &Path) -> io::Result<Vec<Self>> {
        let mut journals = Vec::new();
        for entry in or_none(fs::read_dir(place))?.into_iter().flatten() {
            let folder = entry?.path();
            if !is_own(&folder)? {
                continue;
            }
            let about = or_none(fs::read(folder.join(ABOUT)))?.unwrap_or_default();
            // A journal that is being made or removed has none.
            journals.extend(About::deserialize(&mut &about[..]).ok().map(|about| Self { folder, about }));
        }
        journals.sort_by(|one, other| one.about.mounted_at.cmp(&other.about.mounted_at));
        Ok(journals)
    }

    /// Takes over a journal of the same folder of Keel that has no mount, and has changes, or failures of a mount at
    /// this local folder. Otherwise makes a new one.
    pub(crate) fn claim(place: &Path, about: About) -> io::Result<(Self, Hold)> {
        let mut journals = Self::all(place)?;
        journals
            .retain(|journal| (journal.about.identity, &journal.about.top) == (about.identity, &about.top));
        journals.sort_by_key(|journal| journal.about.mounted_at != about.mounted_at);
        for journal in journals {
            if let Some(lock) = journal.lock_soon()?
                && (!journal.unsaved()?.is_empty()
                    || (journal.about.mounted_at == about.mounted_at && !journal.failures()?.is_empty()))
            {
                return Self { about, ..journal }.describe(lock);
            }
        }
        let folder = place.join(format!("{:016x}", fastrand::u64(..)));
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        if !is_own(&folder)? {
            fs::remove_dir(&folder)?;
            let why =
                format!("the disk of {} gives your files another owner; use --journals", place.display());
            return Err(io::Error::other(why));
        }
        let mut lock = Hold { about: File::create_new(folder.join(ABOUT))?, _claim: None };
        if lock.about.lock().is_err() {
            owners::mark(&folder)?;
            lock._claim = Some(owners::claim(&folder)?.ok_or(io::ErrorKind::NotFound)?);
        }
        Self { folder, about }.describe(lock)
    }

    /// A name that no other running mount has. The next mount at this folder gets the same, and so need not wait for
    /// the leases of one that was killed.
    pub(crate) fn name_of_mount(&self, place: &Path) -> io::Result<u64> {
        let About { identity, machine, mounted_at, .. } = &self.about;
        for other in Self::all(place)?.into_iter().filter(|other| other.folder != self.folder) {
            if (&other.about.machine, &other.about.mounted_at) == (machine, mounted_at)
                && other.is_in_use()?
            {
                return Ok(fastrand::u64(..));
            }
        }
        // Machines and containers that were made from one image have all else in common.
        let (boot, place) = (fs::read("/proc/sys/kernel/random/boot_id")?, fs::metadata(place)?);
        Ok(crc_fast::crc64_nvme(&borsh::to_vec(&(
            identity,
            machine,
            mounted_at,
            boot,
            place.dev(),
            place.ino(),
        ))?))
    }

    /// Whether a process is working on this journal.
    pub fn is_in_use(&self) -> io::Result<bool> {
        let is_taken = match owners::is_marked(&self.folder)? {
            true => owners::free_link(&self.folder)?.is_none(),
            false => self.try_lock()?.is_none(),
        };
        Ok(is_taken && fs::exists(self.folder.join(ABOUT))?)
    }

    /// What the user must do, if nothing here can tell whether this journal's mount has ended.
    pub fn doubt(&self) -> io::Result<Option<String>> {
        Ok(owners::doubtful_link(&self.folder)?.map(|link| {
            format!(
                "a mount at {} in another container may have unsaved changes, and its journal's disk has no locks to \
                 tell whether it still runs. If it has ended, remove {}, and run `keel unmount`",
                self.about.mounted_at().display(),
                link.display()
            )
        }))
    }

    /// Whether this is of a mount at this folder, which is not running on another machine.
    pub fn is_at(&self, folder: &Path) -> bool {
        self.about.mounted_at() == folder
            && (self.about.machine == About::this_machine() || !self.is_in_use().unwrap_or(true))
    }

    /// Tells the running mount that its folder is unmounted. The kernel does not, while a container that began after
    /// the mount has a copy of it.
    pub fn note_unmounted(&self) -> io::Result<()> {
        File::create(self.folder.join(UNMOUNTED)).map(drop)
    }

    pub fn is_unmounted(&self) -> bool {
        self.folder.join(UNMOUNTED).exists()
    }

    pub fn unsaved(&self) -> io::Result<Vec<Unsaved>> {
        let mut all = Vec::new();
        for (_, present, closes) in Log::peek(&self.folder)? {
            let failed = closes.states().next().map(|(_, first)| first).filter(|it| it.trouble.is_some());
            let Change { path, contents, is_removal, trouble, .. } =
                failed.filter(|_| !present.is_removal).unwrap_or(present);
            let size = if is_removal { None } else { Some(contents.size()) };
            all.push(Unsaved { path, size, moves_to: None, trouble });
        }
        let moving =
            |Move { from, to, .. }| Unsaved { path: from, size: None, moves_to: Some(to), trouble: None };
        all.extend(Move::all(&self.folder)?.into_iter().map(moving));
        all.sort();
        Ok(all)
    }

    /// The path of the change that others wait for, if its last attempt has failed.
    pub fn obstacle(&self) -> io::Result<Option<String>> {
        let changes = Log::peek(&self.folder)?;
        let failed = changes.iter().filter(|(_, change, _)| change.trouble.is_some());
        let first =
            failed.filter_map(|(token, change, closes)| Some((closes.first_number()?, token, change)));
        let Some((number, token, change)) = first.min_by_key(|(number, ..)| *number) else { return Ok(None) };
        let is_alone = !change.is_removal
            && changes.iter().all(|(other, _, it)| {
                other == token || it.last_number().unwrap_or(0).max(it.follows) < number
            });
        Ok(if is_alone { None } else { Some(change.path.clone()) })
    }

    /// Lets later changes pass each that is pending now, if Keel refuses it.
    pub fn skip_refused(&self) -> io::Result<()> {
        let tokens = Vec::from_iter(Log::peek(&self.folder)?.into_iter().map(|(token, ..)| token));
        fs::write(self.folder.join(SKIPPED), borsh::to_vec(&tokens)?)
    }

    pub fn notices(&self) -> io::Result<Vec<Notice>> {
        let bytes = or_none(fs::read(self.folder.join(NOTICES)))?.unwrap_or_default();
        let mut rest = &bytes[..];
        Ok(Vec::from_iter(std::iter::from_fn(|| Notice::deserialize(&mut rest).ok())))
    }

    pub(crate) fn add_notice(&self, notice: &Notice) -> io::Result<()> {
        let mut file = File::options().create(true).append(true).open(self.folder.join(NOTICES))?;
        file.write_all(&borsh::to_vec(notice)?)
    }

    /// Removes the journal with its notices, unless it is in use or has changes.
    pub fn remove_if_finished(&self) -> io::Result<()> {
        match self.try_lock()? {
            Some(lock) if self.unsaved()?.is_empty() => {
                // Nobody takes over a journal without changes, and NFS cannot remove a file that is open.
                drop(lock);
                or_none(fs::remove_file(self.folder.join(ABOUT)))?;
                match or_none(fs::remove_dir_all(&self.folder)) {
                    // Another process has just claimed it, and finds nothing to save.
                    Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
                    result => result.map(drop),
                }
            }
            _ => Ok(()),
        }
    }

    fn describe(self, lock: Hold) -> io::Result<(Self, Hold)> {
        or_none(fs::remove_file(self.folder.join(UNMOUNTED)))?;
        lock.about.write_all_at(&borsh::to_vec(&self.about)?, 0)?;
        lock.about.sync_data()?;
        Ok((self, lock))
    }

    /// A command that only looks at the journal holds its lock for a moment.
    fn lock_soon(&self) -> io::Result<Option<Hold>> {
        for _ in 0..3 {
            if let Some(lock) = self.try_lock()? {
                return Ok(Some(lock));
            }
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        Ok(None)
    }

    fn try_lock(&self) -> io::Result<Option<Hold>> {
        // In this order, since `about` is the first to be removed.
        let is_lockless = owners::is_marked(&self.folder)?;
        let opened = File::options().read(true).write(true).open(self.folder.join(ABOUT));
        let Some(about) = or_none(opened)? else { return Ok(None) };
        if is_lockless {
            return Ok(owners::claim(&self.folder)?.map(|claim| Hold { about, _claim: Some(claim) }));
        }
        match about.try_lock() {
            Ok(()) => Ok(Some(Hold { about, _claim: None })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

/// See [`Journal::skip_refused`]. A file that is being written counts the next time.
pub fn skipped_changes(folder: &Path) -> Vec<Token> {
    fs::read(folder.join(SKIPPED)).and_then(|bytes| borsh::from_slice(&bytes)).unwrap_or_default()
}

fn files_named(folder: &Path, prefix: &str) -> io::Result<Vec<PathBuf>> {
    let entries = or_none(fs::read_dir(folder))?.into_iter().flatten().collect::<io::Result<Vec<_>>>()?;
    let named =
        entries.into_iter().filter(|entry| entry.file_name().as_bytes().starts_with(prefix.as_bytes()));
    Ok(Vec::from_iter(named.map(|entry| entry.path())))
}

fn is_own(folder: &Path) -> io::Result<bool> {
    let owner = or_none(fs::symlink_metadata(folder))?.map(|metadata| metadata.uid());
    Ok(owner == Some(rustix::process::geteuid().as_raw()))
}

fn or_none<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}
