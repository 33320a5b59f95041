//! What a copy or a sync of a folder leaves alone: profiles, and the files in which Keel keeps a secret key.
//!
//! They are known by what they hold, so that those of the user's other profiles are found too.

use std::ffi::OsStr;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::path::Path;

use keel_client::{Kind, Profile};
use keel_proof::Hash;

use super::path::stat_in;
use super::write::open_file;

/// The files that hold a user's and a server's key, and nothing else.
const BARE_KEYS: [&str; 2] = ["user.key", "identity.key"];

/// How the other files with a key begin, and how the manual ends their names.
const FIRST_WORDS: [&str; 3] = ["keel key-backup ", "keel recovery-key ", "keel invite "];
const ENDINGS: [&str; 3] = [".key", ".recovery", ".invite"];

pub(super) fn is_secret(folder: &OwnedFd, name: &OsStr, kind: Kind) -> bool {
    match kind {
        Kind::Folder => {
            Profile::FILES.iter().all(|file| stat_in(folder, Path::new(name).join(file).as_ref()).is_ok())
        }
        Kind::File => name.to_str().is_some_and(|name| is_key(folder, name)),
        Kind::Link => false,
    }
}

fn is_key(folder: &OwnedFd, name: &str) -> bool {
    if !ENDINGS.iter().any(|ending| name.ends_with(ending)) {
        return false;
    }
    // What cannot be read cannot be uploaded either.
    let mut start = String::new();
    _ = open_file(folder, name.as_ref()).and_then(|file| file.take(100).read_to_string(&mut start));
    FIRST_WORDS.iter().any(|words| start.starts_with(words))
        || BARE_KEYS.contains(&name) && start.trim().parse::<Hash>().is_ok()
}
