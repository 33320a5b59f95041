//! Where the site keeps the keys that it holds. Each is a profile in `people/` of the site's own.
//!
//! An account's first key is in `ACCOUNT`, and its later ones in `ACCOUNT.2` and so on. No path is used for a second key,
//! so a request of one that has ended cannot write into the next one's profile. An heir may still need an ended key.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use axum::http::StatusCode;
use keel::Keel;
use keel::raw::{EndedRight, Profile};
use keel_proof::device::Device;
use keel_proof::{Hash, SecretKey};

use crate::failure::{Failure, Result};

pub struct HeldKeys(PathBuf);

impl HeldKeys {
    pub fn of(site: &Profile) -> Self {
        Self(site.folder().join("people"))
    }

    pub fn accounts(&self) -> Result<BTreeSet<Hash>> {
        let mut accounts = BTreeSet::new();
        if self.0.try_exists().map_err(cannot_keep)? {
            for entry in fs::read_dir(&self.0).map_err(cannot_keep)? {
                let name = entry.map_err(cannot_keep)?.file_name();
                accounts.extend(name.to_str().and_then(|name| name.parse::<Hash>().ok()));
            }
        }
        Ok(accounts)
    }

    /// The folders of this account's keys, oldest first.
    pub fn folders_of(&self, account: Hash) -> Result<Vec<PathBuf>> {
        let mut folders = Vec::new();
        while self.folder(account, folders.len()).try_exists().map_err(cannot_keep)? {
            folders.push(self.folder(account, folders.len()));
        }
        Ok(folders)
    }

    pub fn newest_of(&self, account: Hash) -> Result<Option<Profile>> {
        Ok(self.folders_of(account)?.pop().map(Profile::open).transpose()?)
    }

    /// Writes the profile of this account's next key.
    pub fn add(&self, site: &Keel, account: Hash, key: &SecretKey, device: &Device) -> Result<Profile> {
        let earlier = self.folders_of(account)?;
        let folder = self.folder(account, earlier.len());
        let draft = folder.with_extension("new");
        if draft.exists() {
            fs::remove_dir_all(&draft).map_err(cannot_keep)?;
        }
        Profile::join(&draft, &site.directory(), key, site.site())?.become_device(device.clone())?;
        if let Some(last) = earlier.last() {
            inherit_notes(last, &draft).map_err(cannot_keep)?;
        }
        fs::rename(&draft, &folder).and_then(|()| sync(&self.0)).map_err(cannot_keep)?;
        Ok(Profile::open(folder)?)
    }

    /// For a key that the catalog has refused, and that nobody has used.
    pub fn discard(&self, profile: Profile) -> Result<()> {
        fs::remove_dir_all(profile.folder()).map_err(cannot_keep)
    }

    fn folder(&self, account: Hash, earlier: usize) -> PathBuf {
        match earlier {
            0 => self.0.join(account.to_string()),
            _ => self.0.join(format!("{account}.{}", earlier + 1)),
        }
    }
}

/// After a recovery, only a live key can repeat the removals that an ended one has made.
fn inherit_notes(ended: &Path, next: &Path) -> io::Result<()> {
    let (from, to) = (EndedRight::folder_in(ended), EndedRight::folder_in(next));
    if !from.try_exists()? {
        return Ok(());
    }
    fs::create_dir_all(&to)?;
    for note in fs::read_dir(from)? {
        let note = note?;
        let copy = to.join(note.file_name());
        fs::copy(note.path(), &copy)?;
        sync(&copy)?;
    }
    sync(&to).and_then(|()| sync(next))
}

fn sync(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

fn cannot_keep(error: io::Error) -> Failure {
    Failure::new(StatusCode::INTERNAL_SERVER_ERROR, format!("the site cannot keep your key: {error}"))
}
