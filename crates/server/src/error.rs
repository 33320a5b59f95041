//! Why a server could not start, or had to stop.

use std::io;
use std::path::PathBuf;

use keel_proof::{PublicKey, RingId, Ruleset};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is not a server's folder: it has no {missing}", .folder.display())]
    NotAFolder { folder: PathBuf, missing: &'static str },
    #[error("{} already holds a server's keys; a new server needs a new folder", .0.display())]
    AlreadyCreated(PathBuf),
    #[error("cannot use {}: {error}", .path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("{} is not valid: {why}", .path.display())]
    Malformed { path: PathBuf, why: String },
    #[error(
        "the founding document lists no server with this folder's identity, {0}; it was never added, or was removed"
    )]
    NotListed(PublicKey),
    #[error(
        "cannot listen on {address}: {error}; stop what is using it, or change `listen` or `metrics` in server.toml. \
         If the server has moved, give it the founding.keel that `keel admin add` wrote"
    )]
    Listen { address: String, error: io::Error },
    #[error(
        "this version of Keel cannot read a record of the vote log in {}; keep the folder, and start the version that wrote it", .0.display()
    )]
    UnreadableLog(PathBuf),
    #[error(
        "this server has a part in ring {0}, which its founding.keel is too old to list; copy that file from a running \
         server, and start this one again"
    )]
    UnknownRing(RingId),
    #[error("{} holds the data of cluster {theirs}, and not of {ours}; name its founding.keel with --cluster", .folder.display())]
    OtherCluster { folder: PathBuf, theirs: String, ours: String },
    #[error(
        "the cluster is at level {cluster}, and this version of Keel only at {build}; install the release that the other \
         servers run, and start this one again. Its folder is as it should be"
    )]
    Behind { cluster: Ruleset, build: Ruleset },
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error(transparent)]
    Disk(#[from] keel_store::Error),
    #[error("stopped on a bug in the {0} thread; nothing saved is lost, and the server can be started again")]
    Panicked(String),
}
