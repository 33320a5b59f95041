//! Makes random secrets, and keeps a secret in a user's profile.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use keel_client::Error;

/// The length of a secret, in hex digits.
const LENGTH: usize = 40;

pub fn new_secret() -> String {
    hex::encode(&keel_net::entropy().0[..LENGTH / 2])
}

/// The secret in this file of a profile's folder. If there is no such file, it is made now.
pub fn secret(folder: &Path, file_name: &str) -> Result<String, Error> {
    let path = folder.join(file_name);
    read_or_make(folder, &path).map_err(Error::io(format!("cannot use {}", path.display())))
}

/// The file is never overwritten, so two programs that start at once get the same secret.
fn read_or_make(folder: &Path, path: &Path) -> io::Result<String> {
    if !path.exists() {
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        writeln!(draft, "{}", new_secret())?;
        draft.as_file().sync_data()?;
        match draft.persist_noclobber(path) {
            Err(failed) if failed.error.kind() != ErrorKind::AlreadyExists => return Err(failed.error),
            _ => {}
        }
    }
    let secret = fs::read_to_string(path)?.trim().to_owned();
    if secret.len() < LENGTH {
        return Err(io::Error::other("the secret is too short; remove the file to get a new one"));
    }
    Ok(secret)
}
