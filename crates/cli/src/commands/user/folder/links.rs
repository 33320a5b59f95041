//! The links that downloads have made. Another user chose where each leads, so a folder that is named through one
//! may be any folder on this machine.
//!
//! The profile has an empty file for each such link. It knows a link by its own name and its target, which stay the
//! same when the folder that holds the link is moved or copied.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{env, io};

use anyhow::Result;
use keel_client::Profile;
use keel_proof::Hash;

use super::LocalPath;
use crate::commands::user::exit::usage;

const FOLDER: &str = "links";

/// The most links that Linux follows in one path.
const MOST_LINKS: usize = 40;

pub struct DownloadedLinks(PathBuf);

impl DownloadedLinks {
    pub fn of(profile: &Profile) -> Self {
        Self(profile.folder().join(FOLDER))
    }

    /// Notes a link durably. Call it before the link is made.
    pub fn note(&self, link: &Path, target: &OsStr) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        File::create(self.mark(link, target))?;
        File::open(&self.0)?.sync_all()?;
        File::open(self.0.join(".."))?.sync_all()
    }

    /// ⚠ Refuses a folder that the user named, if a downloaded link is on the way to it or at its end.
    pub fn check(&self, folder: &Path) -> Result<()> {
        let (mut reached, mut rest) = (PathBuf::new(), working_folder().join(folder));
        let mut followed = 0;
        loop {
            let mut parts = rest.components();
            let Some(part) = parts.next().filter(|_| followed <= MOST_LINKS) else { return Ok(()) };
            let (path, after) = (reached.join(part), parts.as_path());
            let Ok(target) = fs::read_link(&path) else {
                (reached, rest) = (path, after.into());
                continue;
            };
            if self.mark(&path, target.as_os_str()).try_exists()? {
                let [link, target] = [&path, &target].map(|path| LocalPath::top(path));
                return usage(format!(
                    "{link} is a link to {target}, which came from Keel; remove it, or name the folder that you \
                     mean by its own path"
                ));
            }
            (rest, followed) = (target.join(after), followed + 1);
        }
    }

    fn mark(&self, link: &Path, target: &OsStr) -> PathBuf {
        let name = link.file_name().unwrap_or_default().as_encoded_bytes();
        self.0.join(Hash::of("downloaded link 1", &(name, target.as_encoded_bytes())).to_string())
    }
}

/// The working folder as the shell names it, since a `cd` may have gone through a link. It is empty if the shell
/// does not say.
fn working_folder() -> PathBuf {
    let is_current = |named: &PathBuf| named.canonicalize().ok() == env::current_dir().ok();
    env::var_os("PWD").map(PathBuf::from).filter(is_current).unwrap_or_default()
}

/// Refuses a destination that is a link to a folder, unless it ends in a slash. A download under another profile
/// may have made that link.
pub fn require_slash_on_link(destination: &Path) -> Result<()> {
    // After a slash, this asks about the link's target.
    if destination.is_symlink() && destination.is_dir() {
        let link = LocalPath::top(destination);
        return usage(format!("{link} is a link to a folder; to copy into that folder, end it with /"));
    }
    Ok(())
}
