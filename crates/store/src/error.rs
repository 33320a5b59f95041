//! Why a store cannot open, or cannot go on. Damaged data is not among the reasons: it is dropped, and fetched
//! again from peers.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("another server is using {0}: stop it, or give this one a folder of its own")]
    Locked(PathBuf),
    #[error("a server is using {0}: stop it first")]
    InUse(PathBuf),
    #[error("{0} already holds a vote log: found a server only in a new folder")]
    Founded(PathBuf),
    #[error(
        "{folder} holds the data of cluster {theirs}, but founding.keel is that of cluster {ours}; nothing was changed. \
         Put the right founding.keel back, from any server that still has it. Servers are added with `keel admin add`, \
         and `keel admin init` founds another cluster"
    )]
    OtherCluster { folder: PathBuf, theirs: String, ours: String },
    #[error(
        "{folder} holds the data of the server {theirs}, but identity.key is that of {ours}; nothing was changed. \
         Give this server its own data, or an empty folder, which it fills from the others"
    )]
    OtherServer { folder: PathBuf, theirs: String, ours: String },
    #[error(
        "{folder} holds data, and does not say which {kind}'s; nothing was changed. Give this server an empty folder. \
         Only if you are sure that the data is its own, create the empty file {mark} there"
    )]
    NoOwner { folder: PathBuf, kind: &'static str, mark: String },
    #[error(
        "cannot use the content folder {folder}: {why}; mount its disk and make the folder, or correct content_folders"
    )]
    NoContentFolder { folder: PathBuf, why: io::Error },
    #[error(
        "the content that was in {folder} is not there; nothing was changed. Mount its disk, or name its new place in \
         content_folders. Only if that disk is lost for good, delete {record}: the server then fetches the content from the others"
    )]
    ContentIsMissing { folder: PathBuf, record: PathBuf },
    #[error("the content folder {folder} is a copy of {other}: name only one of them in content_folders")]
    ContentIsCopied { folder: PathBuf, other: PathBuf },
    #[error(
        "{0} is not Keel's, and keeps the index from opening; nothing was changed. Remove it, and anything else that was put \
         in the index's folders, and start the server again"
    )]
    Stray(PathBuf),
    #[error(
        "cannot read {path}: {why}; nothing was changed. Check the disk, and start the server again. Only if that lasts, \
         and `keel status` shows every ring saving, move it out of its folder: the server then does without it"
    )]
    Unreadable { path: PathBuf, why: io::Error },
    #[error(
        "cannot use {folder}: {why}; raise that limit, and start the server again; nothing saved is lost"
    )]
    Shortage { folder: PathBuf, why: io::Error },
    #[error("the working directory is gone: `cd` to another, and start the server again")]
    NoWorkingDirectory,
    #[error("cannot use {folder}: {why}")]
    Format { folder: PathBuf, why: io::Error },
    #[error("the disk under {0} is full: free some space and start the server again; nothing saved is lost")]
    Full(PathBuf),
    #[error("the disk under {folder} failed: {why}; check it before starting the server again")]
    Disk { folder: PathBuf, why: io::Error },
}

impl Error {
    /// The error for a failure under this folder, unless it names a folder already.
    pub(crate) fn at(folder: &Path, source: io::Error) -> Self {
        let source = match source.downcast() {
            Ok(named) => return named,
            Err(source) => source,
        };
        match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => {
                Self::Full(folder.into())
            }
            io::ErrorKind::Unsupported => Self::Format { folder: folder.into(), why: source },
            _ if matches!(
                Errno::from_io_error(&source),
                Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM)
            ) =>
            {
                Self::Shortage { folder: folder.into(), why: source }
            }
            _ => Self::Disk { folder: folder.into(), why: source },
        }
    }

    /// Names a part of the store that a start needs, if this error says that it is [unreadable](crate::device::is_unreadable).
    pub(crate) fn reading(path: &Path, why: io::Error) -> io::Error {
        match crate::device::is_unreadable(&why) {
            true => io::Error::other(Self::Unreadable { path: path.into(), why }),
            false => why,
        }
    }
}
