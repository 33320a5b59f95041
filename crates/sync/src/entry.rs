//! One file, link or folder, on this machine or in Keel, and how two of them are compared.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::{Attributes, Error, Kind, Timestamp, User};
use keel_proof::content::Content;
use keel_proof::{Era, Hash, Key, ProjectId, VersionNumber, extension};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;

use crate::database::{LeftOut, is_empty_log};
use crate::local::may_change_unseen;
use crate::{LocalPath, Stored, on_disk};

/// The coarsest tick of a file system's clock. Two writes within one tick can leave the same stamp.
pub(crate) const TICK_SECONDS: i64 = 2;

#[derive(Clone)]
pub enum Entry {
    Local(LocalEntry),
    Keel(Stored),
    /// A folder in Keel that has no marker, and exists because of the files in it.
    Implied,
}

#[derive(Clone)]
pub struct LocalEntry {
    pub path: LocalPath,
    pub attributes: Attributes,
    pub stamp: Stamp,
    /// Whether any later change shows: the last was over a tick before the stamp was taken, and no writer has been found.
    pub(crate) is_settled: bool,
    /// Whether it was listed in a file system that may live in memory. There a write through a mapping may leave the
    /// stamp as it was.
    pub(crate) is_in_memory: bool,
    /// Whether it is a file with several hard links.
    pub(crate) has_other_names: bool,
    /// The bytes that it had with this stamp, if they were read then.
    pub(crate) pinned: Option<Arc<[u8]>>,
    /// Whether it is from a listing of [one moment](crate::Listing::of_one_moment), so that no later state may go for it.
    pub(crate) is_of_a_moment: bool,
    pub(crate) left_out_logs: LeftOut,
}

/// The results of `stat` that change when a local file is written. Every write after a [`write_back`] moves
/// `changed`, which no program can set back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    pub(crate) inode: u64,
    pub size: u64,
    modified: Timestamp,
    pub(crate) changed: Timestamp,
}

impl Stamp {
    /// Whether the two are the same but for the change time, which a rename moves.
    pub(crate) fn is_renamed_from(self, earlier: Self) -> bool {
        Self { changed: earlier.changed, ..self } == earlier
    }

    /// Whether the two are the same but for the inode, which some file systems make up for each spelling of a name.
    pub(crate) fn is_like(self, other: Self) -> bool {
        Self { inode: other.inode, ..self } == other
    }

    pub(crate) fn numbers(self) -> [u64; 6] {
        let Self { inode, size, modified, changed } = self;
        [
            inode,
            size,
            modified.seconds as u64,
            modified.nanos.into(),
            changed.seconds as u64,
            changed.nanos.into(),
        ]
    }

    /// A short text that a write changes, and a rename does not.
    pub(crate) fn digest(self) -> String {
        format!("{:.16}", Hash::of("kept file 1", &(self.size, self.modified)))
    }
}

/// Something local that holds no bytes of its own.
#[derive(Debug, thiserror::Error)]
#[error("it is a {0}")]
pub(crate) struct Special(&'static str);

/// What an entry held at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct State {
    pub attributes: Attributes,
    pub content: Content,
    /// A local file that still has this stamp still has this content.
    pub stamp: Option<Stamp>,
    /// The number of a version in Keel.
    pub version: Option<VersionNumber>,
    /// The last era in which that version's ring was known to have its bytes.
    pub stored_in: Era,
}

impl BorshSerialize for State {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.attributes, self.content, self.stamp).serialize(writer)?;
        extension::write(&self.version, self.stored_in, writer)
    }
}

impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (attributes, content, stamp) = BorshDeserialize::deserialize_reader(reader)?;
        let (version, stored_in) = extension::read(reader)?;
        Ok(Self { attributes, content, stamp, version, stored_in })
    }
}

impl State {
    /// The state of something that is not a version in Keel, and has no stamp.
    pub(crate) fn new(attributes: Attributes, content: Content) -> Self {
        Self { attributes, content, stamp: None, version: None, stored_in: Era::default() }
    }
}

impl Entry {
    pub fn attributes(&self) -> Attributes {
        match self {
            Self::Local(local) => local.attributes,
            Self::Keel(file) => file.attributes(),
            Self::Implied => Attributes::bare(Kind::Folder),
        }
    }

    pub fn stored(&self) -> Option<&Stored> {
        if let Self::Keel(file) = self { Some(file) } else { None }
    }

    pub(crate) fn local(&self) -> Option<&LocalEntry> {
        if let Self::Local(local) = self { Some(local) } else { None }
    }

    pub(crate) fn stamp(&self) -> Option<Stamp> {
        if let Self::Local(local) = self { Some(local.stamp) } else { None }
    }

    pub fn is_folder(&self) -> bool {
        self.attributes().kind == Kind::Folder
    }

    pub fn size(&self) -> u64 {
        match self {
            Self::Local(local) => local.size(),
            Self::Keel(file) => file.content.size,
            Self::Implied => 0,
        }
    }

    /// The entry's state, given that its bytes are known to be `bytes`.
    pub fn state(&self, bytes: Content) -> State {
        match self {
            Self::Local(local) => local.state(bytes),
            Self::Keel(file) => file.state(),
            Self::Implied => State::new(self.attributes(), bytes),
        }
    }

    /// Whether the entry certainly has the bytes of an earlier state, judged without reading it.
    pub fn looks_like(&self, earlier: &State) -> bool {
        self.attributes().kind == earlier.attributes.kind
            && match self {
                Self::Local(local) => {
                    self.is_folder() || (earlier.stamp == Some(local.stamp) && !local.is_in_memory)
                }
                Self::Keel(file) => file.content == earlier.content,
                Self::Implied => true,
            }
    }

    /// Whether the entry has the bytes of an earlier state, which had this key in Keel. A local file is read
    /// whatever its stamp says, since it is about to be destroyed.
    pub async fn still_holds(&self, earlier: &State, user: &User, key: &Key) -> Result<bool> {
        let local = match self {
            Self::Local(local) if !self.is_folder() => local,
            // The same bytes have another root under a private project's next key.
            Self::Keel(file) if file.key.project.is_private() && !self.looks_like(earlier) => {
                let Some(then) = file.earlier(user, earlier.version.unwrap_or_default()).await? else {
                    return Ok(false);
                };
                return Ok(self.shared_content(&Self::Keel(then), user).await?.is_some());
            }
            _ => return Ok(self.looks_like(earlier)),
        };
        let State { attributes, content, .. } = *earlier;
        if !local.could_hold(attributes.kind, content) {
            return Ok(false);
        }
        if local.contents(user, key.project).await?.contains(&content) {
            return Ok(true);
        }
        // Content that was joined from S3 parts has other chunks, which only its index shows. If that version has
        // expired, the file counts as changed.
        let path = local.path.to_path();
        Ok(content.depth > 0 && user.matches_file(key, content, &path).await.unwrap_or(false))
    }

    /// When a local file was last changed, or a version was saved. Unlike the modification time, no program chooses
    /// it.
    pub(crate) fn changed(&self) -> Option<Timestamp> {
        match self {
            Self::Local(local) => Some(local.stamp.changed),
            Self::Keel(file) => Some(file.time.into()),
            Self::Implied => None,
        }
    }

    /// Call this before reading bytes for which the entry's stamp is to stand.
    pub(crate) async fn look_for_writer(&mut self) -> Result<()> {
        if let Self::Local(local) = self
            && local.is_settled
            && local.attributes.kind == Kind::File
        {
            local.is_settled = is_at_rest(local.path.to_path()).await?;
        }
        Ok(())
    }

    /// The content that two entries share, if they are of one kind and have the same bytes.
    pub async fn shared_content(&self, other: &Self, user: &User) -> Result<Option<Content>> {
        if self.attributes().kind != other.attributes().kind {
            return Ok(None);
        }
        let shared = match (self, other) {
            _ if self.is_folder() => Some(Content::of_chunk(&[])),
            (Self::Keel(a), Self::Keel(b)) => {
                user.have_same_bytes((&a.key, a.content), (&b.key, b.content)).await?.then_some(a.content)
            }
            (Self::Keel(file), Self::Local(local)) | (Self::Local(local), Self::Keel(file)) => {
                local.has_bytes_of(file, user).await?.then_some(file.content)
            }
            _ => unreachable!("one side is in Keel"),
        };
        for file in [self, other].into_iter().filter_map(Self::stored) {
            if shared.is_some() && !file.is_kept(user).await? {
                return Ok(None);
            }
        }
        Ok(shared)
    }
}

impl LocalEntry {
    /// What is at `path` now, if anything. A socket, a pipe or a device is an error.
    pub fn at(path: &LocalPath) -> Result<Option<Self>> {
        let (folder, name) = path.open_parent()?;
        Self::in_folder(&folder, &name, path)
    }

    pub(crate) fn in_folder(folder: impl AsFd, name: &OsStr, path: &LocalPath) -> Result<Option<Self>> {
        match rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            stat => Self::of_stat(path, &stat.map_err(io::Error::from)?).map(Some),
        }
    }

    #[allow(clippy::unnecessary_cast, reason = "the fields' types differ between platforms")]
    pub(crate) fn of_stat(path: &LocalPath, stat: &Stat) -> Result<Self> {
        let kind = match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile => Kind::File,
            FileType::Symlink => Kind::Link,
            FileType::Directory => Kind::Folder,
            FileType::Socket => bail!(Special("socket")),
            FileType::Fifo => bail!(Special("pipe")),
            _ => bail!(Special("device")),
        };
        let modified = Timestamp { seconds: stat.st_mtime as i64, nanos: stat.st_mtime_nsec as u32 };
        let changed = Timestamp { seconds: stat.st_ctime as i64, nanos: stat.st_ctime_nsec as u32 };
        Ok(Self {
            path: path.clone(),
            attributes: Attributes::new(kind, stat.st_mode as u32, modified),
            stamp: Stamp { inode: stat.st_ino as u64, size: stat.st_size as u64, modified, changed },
            is_settled: is_over_a_tick_ago(changed),
            is_in_memory: false,
            has_other_names: kind == Kind::File && stat.st_nlink > 1,
            pinned: None,
            is_of_a_moment: false,
            left_out_logs: LeftOut::default(),
        })
    }

    /// Adjusts an entry that a download has just written. Its change time is recent, but its modification time is
    /// old, and any later write would move that.
    pub(crate) fn just_downloaded(self) -> Self {
        Self { is_settled: is_over_a_tick_ago(self.stamp.modified), ..self }
    }

    pub fn state(&self, content: Content) -> State {
        State {
            attributes: self.attributes,
            content,
            stamp: self.is_settled.then_some(self.stamp),
            version: None,
            stored_in: Era::default(),
        }
    }

    /// The bytes that a copy of it has. A folder has none, whatever it takes on its disk.
    pub fn size(&self) -> u64 {
        if self.attributes.kind == Kind::Folder { 0 } else { self.stamp.size }
    }

    /// The bytes of a link's target.
    pub fn read_link(&self) -> Result<Vec<u8>> {
        let (folder, name) = self.path.open_parent()?;
        Ok(rustix::fs::readlinkat(folder, name, Vec::new()).map_err(io::Error::from)?.into_bytes())
    }

    fn could_hold(&self, kind: Kind, content: Content) -> bool {
        self.attributes.kind == kind && self.stamp.size == content.size
    }

    async fn has_bytes_of(&self, file: &Stored, user: &User) -> Result<bool> {
        if !self.could_hold(file.attributes().kind, file.content) {
            Ok(false)
        } else if is_empty_log(self) {
            // It may have gone since, with the reader that made it.
            Ok(true)
        } else if self.attributes.kind == Kind::Link {
            Ok(self.contents(user, file.key.project).await?.contains(&file.content))
        } else {
            write_back(self.path.to_path()).await?;
            match user.matches_file(&file.key, file.content, &self.path.to_path()).await {
                // Without the version's indexes, only its root can be compared.
                Err(Error::BytesLost(_)) => {
                    Ok(self.contents(user, file.key.project).await?.contains(&file.content))
                }
                matches => Ok(matches?),
            }
        }
    }

    /// The content that an upload of this file or link would have had, under each key that the project has had.
    pub(crate) async fn contents(&self, user: &User, project: ProjectId) -> Result<Vec<Content>> {
        let (entry, user) = (self.clone(), user.clone());
        if entry.attributes.kind == Kind::File {
            write_back(self.path.to_path()).await?;
        }
        let read = move || match entry.attributes.kind {
            Kind::Link => Ok(user.contents_of(project, io::Cursor::new(entry.read_link()?))?),
            _ => Ok(user.contents_of(project, File::open(entry.path.to_path())?)?),
        };
        on_disk(read).await.with_context(|| format!("cannot read {}", self.path))
    }
}

/// ⚠ Writes a file's dirty pages and attributes to its disk. Call it after taking the file's stamp, and before reading its bytes.
/// A write through a mapping moves the file's times only if the page was clean.
pub(crate) async fn write_back(path: PathBuf) -> Result<()> {
    on_disk(move || {
        let file = open(&path);
        match file.and_then(rustix::fs::fsync) {
            // A file system that cannot sync has no pages to write.
            Ok(()) | Err(Errno::INVAL | Errno::ROFS | Errno::NOTSUP | Errno::NOSYS) => Ok(()),
            Err(error) => {
                Err(io::Error::from(error)).with_context(|| format!("cannot read {}", LocalPath::top(&path)))
            }
        }
    })
    .await
}

/// ⚠ Whether a file's stamp will show every change of its bytes. Call it after taking the stamp, and before reading them.
pub(crate) async fn is_at_rest(path: PathBuf) -> Result<bool> {
    on_disk(move || Ok(open(&path).is_ok_and(|file| !may_change_unseen(&file.into())))).await
}

fn open(path: &Path) -> rustix::io::Result<OwnedFd> {
    rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
}

pub(crate) fn is_over_a_tick_ago(time: Timestamp) -> bool {
    time.seconds < Timestamp::from(keel_net::now()).seconds - TICK_SECONDS
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An earlier release recorded such stamps.
    #[test]
    fn a_recorded_stamp_vouches_for_no_file_in_memory() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let local =
            LocalEntry::of_stat(&LocalPath::top(file.path()), &rustix::fs::fstat(&file).unwrap()).unwrap();
        let earlier = State {
            attributes: local.attributes,
            content: keel_proof::content::split(Vec::new().into()).0,
            stamp: Some(local.stamp),
            version: None,
            stored_in: Default::default(),
        };
        for is_in_memory in [false, true] {
            let entry = Entry::Local(LocalEntry { is_in_memory, ..local.clone() });
            assert_eq!(entry.looks_like(&earlier), !is_in_memory);
        }
    }
}
