//! One file, link or folder, on this machine or in Keel, and how two of them are compared.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use keel_client::WHOLE;
use keel_proof::ProjectId;
use keel_proof::content::Content;
use rustix::fs::{AtFlags, FileType, Stat};
use rustix::io::Errno;

use super::{Attributes, Kind, LocalPath, Timestamp, on_disk};
use crate::commands::user::user_ctx::{Stored, UserCtx};

/// The longest target of a link that Linux allows.
const LINK_BYTES: u64 = 4095;

/// The coarsest tick of a file system's clock. Two writes within one tick can leave the same stamp.
const TICK_SECONDS: i64 = 2;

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
    /// Whether the last change was over a tick before the stamp was taken, so that any later change shows.
    is_settled: bool,
}

/// The results of `stat` that change when a local file is written. Every write moves `changed`, which no program
/// can set back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    inode: u64,
    pub size: u64,
    modified: Timestamp,
    changed: Timestamp,
}

impl Stamp {
    /// Whether the two are the same but for the change time, which a rename moves.
    pub(super) fn is_renamed_from(self, earlier: Self) -> bool {
        Self { changed: earlier.changed, ..self } == earlier
    }
}

/// What an entry held at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct State {
    pub attributes: Attributes,
    pub content: Content,
    /// A local file that still has this stamp still has this content.
    pub stamp: Option<Stamp>,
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

    pub fn is_folder(&self) -> bool {
        self.attributes().kind == Kind::Folder
    }

    pub fn size(&self) -> u64 {
        match self {
            Self::Local(local) if !self.is_folder() => local.stamp.size,
            Self::Keel(file) => file.content.size,
            _ => 0,
        }
    }

    /// The entry's state, given that its bytes are known to be `bytes`.
    pub fn state(&self, bytes: Content) -> State {
        match self {
            Self::Local(local) => local.state(bytes),
            Self::Keel(file) => State { attributes: file.attributes(), content: file.content, stamp: None },
            Self::Implied => State { attributes: self.attributes(), content: bytes, stamp: None },
        }
    }

    /// Whether the entry certainly has the bytes of an earlier state, judged without reading it.
    pub fn looks_like(&self, earlier: &State) -> bool {
        self.attributes().kind == earlier.attributes.kind
            && match self {
                Self::Local(local) => self.is_folder() || earlier.stamp == Some(local.stamp),
                Self::Keel(file) => file.content == earlier.content,
                Self::Implied => true,
            }
    }

    /// Whether the entry has the bytes of an earlier state. Nothing is fetched, since that version may
    /// have expired. So a file that was joined from S3 parts counts as changed once its stamp has changed.
    ///
    /// `project` is the one whose content the state names.
    pub async fn still_holds(&self, earlier: &State, user_ctx: &UserCtx, project: ProjectId) -> Result<bool> {
        match self {
            _ if self.looks_like(earlier) => Ok(true),
            Self::Local(local) if local.could_hold(earlier.attributes.kind, earlier.content) => {
                local.saves_as(earlier.content, user_ctx, project).await
            }
            _ => Ok(false),
        }
    }

    /// The content that two entries share, if they are of one kind and have the same bytes.
    pub async fn shared_content(&self, other: &Self, user_ctx: &UserCtx) -> Result<Option<Content>> {
        if self.attributes().kind != other.attributes().kind {
            return Ok(None);
        }
        Ok(match (self, other) {
            _ if self.is_folder() => Some(Content::of_chunk(&[])),
            (Self::Keel(a), Self::Keel(b)) => user_ctx
                .user
                .have_same_bytes((&a.key, a.content), (&b.key, b.content))
                .await?
                .then_some(a.content),
            (Self::Keel(file), Self::Local(local)) | (Self::Local(local), Self::Keel(file)) => {
                local.has_bytes_of(file, user_ctx).await?.then_some(file.content)
            }
            _ => unreachable!("one side is in Keel"),
        })
    }
}

impl Stored {
    pub fn attributes(&self) -> Attributes {
        Attributes::of_labels(&self.address.path, self.content.size, &self.metadata)
    }
}

/// Fetches the target of a link in Keel.
pub async fn link_target(user_ctx: &UserCtx, link: &Stored) -> Result<OsString> {
    ensure!(link.content.size <= LINK_BYTES, "it is marked as a link, but is too long to be one");
    Ok(OsString::from_vec(user_ctx.user.fetch(&link.key, link.content, WHOLE).await?.into()))
}

impl LocalEntry {
    /// What is at `path` now, if anything. A socket, a pipe or a device is an error.
    pub fn at(path: &LocalPath) -> Result<Option<Self>> {
        let (folder, name) = path.open_parent()?;
        Self::in_folder(&folder, &name, path)
    }

    pub(super) fn in_folder(folder: impl AsFd, name: &OsStr, path: &LocalPath) -> Result<Option<Self>> {
        match rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            stat => Self::of_stat(path, &stat.map_err(io::Error::from)?).map(Some),
        }
    }

    #[allow(clippy::unnecessary_cast, reason = "the fields' types differ between platforms")]
    pub(super) fn of_stat(path: &LocalPath, stat: &Stat) -> Result<Self> {
        let kind = match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile => Kind::File,
            FileType::Symlink => Kind::Link,
            FileType::Directory => Kind::Folder,
            FileType::Socket => bail!("it is a socket"),
            FileType::Fifo => bail!("it is a pipe"),
            _ => bail!("it is a device"),
        };
        let modified = Timestamp { seconds: stat.st_mtime as i64, nanos: stat.st_mtime_nsec as u32 };
        let changed = Timestamp { seconds: stat.st_ctime as i64, nanos: stat.st_ctime_nsec as u32 };
        Ok(Self {
            path: path.clone(),
            attributes: Attributes::new(kind, stat.st_mode as u32, modified),
            stamp: Stamp { inode: stat.st_ino as u64, size: stat.st_size as u64, modified, changed },
            is_settled: is_over_a_tick_ago(changed),
        })
    }

    /// Adjusts an entry that a download has just written. Its change time is recent, but its modification time is
    /// old, and any later write would move that.
    pub(super) fn just_downloaded(self) -> Self {
        Self { is_settled: is_over_a_tick_ago(self.stamp.modified), ..self }
    }

    pub fn state(&self, content: Content) -> State {
        State { attributes: self.attributes, content, stamp: self.is_settled.then_some(self.stamp) }
    }

    /// The bytes of a link's target.
    pub fn read_link(&self) -> Result<Vec<u8>> {
        let (folder, name) = self.path.open_parent()?;
        Ok(rustix::fs::readlinkat(folder, name, Vec::new()).map_err(io::Error::from)?.into_bytes())
    }

    fn could_hold(&self, kind: Kind, content: Content) -> bool {
        self.attributes.kind == kind && self.stamp.size == content.size
    }

    async fn has_bytes_of(&self, file: &Stored, user_ctx: &UserCtx) -> Result<bool> {
        if !self.could_hold(file.attributes().kind, file.content) {
            Ok(false)
        } else if self.attributes.kind == Kind::Link {
            self.saves_as(file.content, user_ctx, file.key.project).await
        } else {
            Ok(user_ctx.user.matches_file(&file.key, file.content, &self.path.to_path()).await?)
        }
    }

    /// Whether an upload of this file or link to this project would have had this content.
    async fn saves_as(&self, content: Content, user_ctx: &UserCtx, project: ProjectId) -> Result<bool> {
        let (entry, user) = (self.clone(), user_ctx.user.clone());
        let compare = move || match entry.attributes.kind {
            Kind::Link => Ok(user.is_content_of(project, content, io::Cursor::new(entry.read_link()?))?),
            _ => Ok(user.is_content_of(project, content, File::open(entry.path.to_path())?)?),
        };
        on_disk(compare).await.with_context(|| format!("cannot read {}", self.path))
    }
}

fn is_over_a_tick_ago(time: Timestamp) -> bool {
    time.seconds < Timestamp::from(keel_net::now()).seconds - TICK_SECONDS
}
