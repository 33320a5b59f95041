//! What a copy or a sync of a folder leaves alone: profiles, and the files in which Keel keeps a secret key.
//!
//! They are known by what they hold, so that those of the user's other profiles are found too.

use std::ffi::OsStr;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use keel_client::{Kind, Profile, User};
use keel_proof::Hash;

use super::path::stat_in;
use super::write::open_file;
use crate::{LocalEntry, LocalPath, on_disk};

/// The files that hold a user's and a server's key, and nothing else.
const BARE_KEYS: [&str; 2] = ["user.key", "identity.key"];

/// How the manual ends the names of the other files with a key.
const ENDINGS: [&str; 3] = [".key", ".recovery", ".invite"];

pub(super) fn is_secret(folder: &OwnedFd, name: &OsStr, kind: Kind) -> bool {
    match kind {
        Kind::Folder => {
            Profile::FILES.iter().all(|file| stat_in(folder, Path::new(name).join(file).as_ref()).is_ok())
        }
        Kind::File => name
            .to_str()
            .is_some_and(|text| ENDINGS.iter().any(|ending| text.ends_with(ending)) && is_key(folder, name)),
        Kind::Link => false,
    }
}

impl LocalEntry {
    /// A listing reads only the files that are named like keys. This is for any other, when it is about to be saved.
    pub(crate) async fn require_no_key(&self, user: &User) -> Result<()> {
        let Self { path, pinned, .. } = self.clone();
        let start = on_disk(move || {
            if let Some(bytes) =
                pinned.filter(|_| !path.name().file_name().is_some_and(is_named_like_a_bare_key))
            {
                return Ok(start_in(&bytes[..]));
            }
            let (folder, name) = path.open_parent()?;
            // A listing has a bare key only if the user named its profile.
            Ok(if is_named_like_a_bare_key(&name) { String::new() } else { start_of(&folder, &name) })
        });
        let start = start.await?;
        let path = &self.path;
        let unknown =
            || format!("{path} may hold a secret key, and the catalog's list of users cannot be read");
        ensure!(
            !user.is_secret(start.as_bytes()).await.with_context(unknown)?,
            "{path} holds a secret key of Keel's; exclude it, or save it by a copy that names it"
        );
        Ok(())
    }
}

impl LocalPath {
    /// Whether this is a profile or a key, for an interface that lists folders itself.
    pub fn holds_a_secret(path: &Path) -> bool {
        let found = path.canonicalize().ok().and_then(|path| Self::typed(&path).ok()?.open_parent().ok());
        found.is_some_and(|(folder, name)| {
            if path.is_file() { is_key(&folder, &name) } else { is_secret(&folder, &name, Kind::Folder) }
        })
    }
}

fn is_key(folder: &OwnedFd, name: &OsStr) -> bool {
    let start = start_of(folder, name);
    Profile::begins_like_a_key(start.as_bytes())
        || is_named_like_a_bare_key(name) && start.trim().parse::<Hash>().is_ok()
}

fn is_named_like_a_bare_key(name: &OsStr) -> bool {
    BARE_KEYS.iter().any(|bare| name == *bare)
}

/// It is empty if the file cannot be read, and so cannot be uploaded either.
fn start_of(folder: &OwnedFd, name: &OsStr) -> String {
    open_file(folder, name).map(start_in).unwrap_or_default()
}

fn start_in(file: impl Read) -> String {
    let mut start = String::new();
    _ = file.take(100).read_to_string(&mut start);
    start
}
