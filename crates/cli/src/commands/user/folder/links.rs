//! The links that downloads have made. Another user chose where each leads, so a folder that is named through one
//! may be any folder on this machine.
//!
//! The profile has an empty file for each such link. It knows a link by its own name and its target, which stay the
//! same when the folder that holds the link is moved or copied.
//!
//! The account's state directory has the same files, for the account's other profiles.
//!
//! For the sake of other accounts, the folder that holds such links also lists them in an extended attribute, if its
//! file system has those. The list is a Bloom filter, so no number of links can overflow it. And each link
//! has [`MARK_TIME`] as its access time, which needs no such attribute.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{env, io};

use anyhow::Result;
use keel_client::Profile;
use keel_proof::Hash;
use rustix::fs::XattrFlags;

use super::LocalPath;
use crate::commands::user::exit::usage;

const FOLDER: &str = "links";
const ACCOUNTS_FOLDER: &str = "keel-links";

const ATTRIBUTE: &str = "user.keel.links";
/// With 100 downloaded links in a folder, one in a thousand of the user's own links there is taken for one.
const FILTER_BYTES: usize = 256;

/// The start of the year 2100, in seconds. Linux leaves an access time alone while it is in the future, unless the
/// file system is mounted with `strictatime`, or the modification time is as late. The link's writer chooses that
/// time, so such a time counts as a mark too.
pub(super) const MARK_TIME: i64 = 4_102_444_800;

/// The most links that Linux follows in one path.
const MOST_LINKS: usize = 40;

pub struct DownloadedLinks {
    of_profile: PathBuf,
    of_account: Option<PathBuf>,
}

impl DownloadedLinks {
    pub fn of(profile: &Profile) -> Self {
        let of_account = Profile::state_directory().map(|state| state.join(ACCOUNTS_FOLDER));
        Self { of_profile: profile.folder().join(FOLDER), of_account }
    }

    /// Notes a link durably. Call it before the link is made.
    pub fn note(&self, link: &LocalPath, target: &OsStr) -> Result<()> {
        let (folder, name) = link.open_parent()?;
        let mark = mark(&name, target);
        add_to_notes(&self.of_profile, mark)?;
        // Not every account has a home to write in, and not every folder can have the attribute.
        _ = self.of_account.as_ref().map(|notes| add_to_notes(notes, mark));
        _ = add_to_filter(&folder.into(), mark);
        Ok(())
    }

    /// Opens a folder that the user named, which need not exist yet. It is opened before it is checked, so a link
    /// that another command makes meanwhile is either refused or not followed.
    pub fn open(&self, folder: &Path) -> Result<LocalPath> {
        let top = LocalPath::anchored(folder)?;
        self.check(folder).map(|()| top)
    }

    /// ⚠ Refuses a path that the user named, if a downloaded link is on the way to it or at its end.
    pub fn check(&self, named: &Path) -> Result<()> {
        let (mut reached, mut rest) = (PathBuf::new(), working_folder().join(named));
        let mut followed = 0;
        loop {
            let mut parts = rest.components();
            let Some(part) = parts.next().filter(|_| followed <= MOST_LINKS) else { return Ok(()) };
            let (path, after) = (reached.join(part), parts.as_path());
            let Ok(target) = fs::read_link(&path) else {
                (reached, rest) = (path, after.into());
                continue;
            };
            let mark = mark(part.as_os_str(), target.as_os_str());
            let has_mark_time = path
                .symlink_metadata()
                .is_ok_and(|link| link.atime() == MARK_TIME || link.mtime() >= MARK_TIME);
            let is_noted = self.of_profile.join(mark.to_string()).try_exists()?
                || self.of_account.as_ref().is_some_and(|notes| notes.join(mark.to_string()).exists());
            if is_noted || is_in_filter(&reached, mark) || has_mark_time {
                let [link, target] = [&path, &target].map(|path| LocalPath::top(path));
                return usage(format!(
                    "{link} is a link to {target}, which came from Keel; remove it, or name what you \
                     mean by its own path"
                ));
            }
            (rest, followed) = (target.join(after), followed + 1);
        }
    }
}

fn mark(name: &OsStr, target: &OsStr) -> Hash {
    Hash::of("downloaded link 1", &(name.as_encoded_bytes(), target.as_encoded_bytes()))
}

fn add_to_notes(notes: &Path, mark: Hash) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(notes)?;
    File::create(notes.join(mark.to_string()))?;
    File::open(notes)?.sync_all()?;
    File::open(notes.join(".."))?.sync_all()
}

/// The four bits that stand for a mark in a filter, each as a byte's index and a mask.
fn bits(Hash(mark): Hash) -> [(usize, u8); 4] {
    [0, 2, 4, 6].map(|at| (usize::from(mark[at]), 1 << (mark[at + 1] % 8)))
}

fn add_to_filter(folder: &File, mark: Hash) -> io::Result<()> {
    // Many links are downloaded at once.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let mut filter = [0; FILTER_BYTES];
    _ = rustix::fs::fgetxattr(folder, ATTRIBUTE, &mut filter);
    bits(mark).into_iter().for_each(|(at, mask)| filter[at] |= mask);
    Ok(rustix::fs::fsetxattr(folder, ATTRIBUTE, &filter, XattrFlags::empty())?)
}

fn is_in_filter(folder: &Path, mark: Hash) -> bool {
    let mut filter = [0; FILTER_BYTES];
    _ = rustix::fs::getxattr(Path::new(".").join(folder), ATTRIBUTE, &mut filter);
    bits(mark).into_iter().all(|(at, mask)| filter[at] & mask != 0)
}

/// The working folder as the shell names it, since a `cd` may have gone through a link. It is empty if the shell
/// does not say.
fn working_folder() -> PathBuf {
    let is_current = |named: &PathBuf| named.canonicalize().ok() == env::current_dir().ok();
    env::var_os("PWD").map(PathBuf::from).filter(is_current).unwrap_or_default()
}

/// Refuses a destination that is a link to a folder, unless it ends in a slash. Another tool's download may have
/// made that link.
pub fn require_slash_on_link(destination: &Path) -> Result<()> {
    // After a slash, this asks about the link's target.
    if destination.is_symlink() && destination.is_dir() {
        let link = LocalPath::top(destination);
        return usage(format!("{link} is a link to a folder; to copy into that folder, end it with /"));
    }
    Ok(())
}
