//! Everything in a folder and below it, by name.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use keel_client::{Kind, User};

use crate::local::Disks;
use crate::scope::Subtrees;
use crate::{Entry, Excludes, Exclusions, LocalEntry, LocalPath, OutwardLink, Remote, Session, Stored};

pub type Entries = BTreeMap<String, Entry>;

/// The entries of a folder, by name. A name is a path from the top of the folder, and the top's own name is empty.
/// A folder's name ends in a slash, so it sorts just before everything that the folder holds.
#[derive(Default)]
pub struct Listing {
    pub entries: Entries,
    pub unstorable: Vec<Unstorable>,
    pub excluded: Exclusions,
    /// The local links that lead out of the folder, and were not followed.
    pub outward_links: Vec<OutwardLink>,
    /// The hidden files of downloads that are under way, or were cut short.
    pub(crate) drafts: Vec<(String, LocalPath)>,
    /// The files that a killed sync had moved aside.
    pub(crate) asides: Vec<LocalPath>,
    /// The names of the folders of kept files.
    pub(crate) kept: Vec<String>,
    /// The file with the key of each secret that was left out.
    pub(crate) keys: Vec<LocalEntry>,
    pub(crate) disks: Disks,
}

/// Something local that Keel cannot store. Nothing below it is listed.
#[derive(thiserror::Error, Debug)]
#[error("{path} cannot be stored: {why}")]
pub struct Unstorable {
    /// The name has no slash at the end, even for a folder.
    pub name: String,
    pub path: LocalPath,
    pub why: String,
    /// False for a socket, a pipe or a device.
    pub may_hold_bytes: bool,
}

impl Unstorable {
    /// Whether a marker may tell of it: it is a file, or a folder that is seen to hold any. `lost+found` is neither.
    pub fn holds_others_back(&self) -> bool {
        let Ok(Some(entry)) = LocalEntry::at(&self.path) else { return false };
        match entry.attributes.kind {
            Kind::File => true,
            Kind::Link => false,
            Kind::Folder => self.path.to_path().read_dir().is_ok_and(|mut items| items.next().is_some()),
        }
    }
}

impl Listing {
    pub async fn of_keel(session: Session<'_>, folder: &Remote, excludes: &Excludes) -> Result<Self> {
        Ok(Self::of_stored(session.files_in(folder).await?, folder, excludes))
    }

    pub(crate) fn of_stored(
        files: impl IntoIterator<Item = Stored>,
        folder: &Remote,
        excludes: &Excludes,
    ) -> Self {
        let (mut entries, mut excluded) =
            (BTreeMap::from([(String::new(), Entry::Implied)]), Exclusions::default());
        for file in files.into_iter().filter(|it| !keel_client::is_lease(&it.address.path, &it.metadata)) {
            let name = file.address.name_in(&folder.address).to_owned();
            if excludes.leave_out(&name, &mut excluded) {
                continue;
            }
            for above in folders_above(&name) {
                if !entries.contains_key(above) {
                    entries.insert(above.to_owned(), Entry::Implied);
                }
            }
            entries.insert(name, Entry::Keel(file));
        }
        Self { entries, excluded, ..Self::default() }
    }

    /// S3 lets an object that is named like a folder hold bytes, which a disk does not. This takes each such object
    /// for its folder, so that the files in there can be copied, and returns an error for its bytes.
    pub fn fit_to_disk(&mut self) -> Vec<anyhow::Error> {
        let misfits = self
            .entries
            .iter_mut()
            .filter(|(name, entry)| (name.is_empty() || name.ends_with('/')) && !entry.is_folder());
        let files =
            misfits.filter_map(|(_, entry)| std::mem::replace(entry, Entry::Implied).stored().cloned());
        files.map(|file| anyhow!("{}: its name is not safe as a local path, since it holds bytes and is named like a folder; `keel cat` reads it", file.address)).collect()
    }

    /// Lists each entry of this listing of `top` under the spelling that `in_keel` has for it, if the disk takes the two
    /// for one. Returns each such name with the spelling that it had.
    pub fn respell(&mut self, top: &LocalPath, in_keel: &Self) -> BTreeMap<String, String> {
        crate::local::respell(top, self, in_keel)
    }

    /// Takes out these secrets of the other side, so that they are left alone on both.
    pub fn spare(&mut self, secrets: &BTreeSet<String>) {
        let mut spared = Subtrees::default();
        secrets.iter().for_each(|name| spared.insert(name));
        self.entries.retain(|name, _| !spared.hold(name));
    }

    /// Refuses to delete from Keel a file with the bytes of a key that this listing left out. The key may have been moved.
    pub async fn require_not_moved(&self, stray: &Entry, user: &User) -> Result<()> {
        for key in self.keys.iter().filter(|key| stray.stored().is_some() && key.stamp.size == stray.size()) {
            ensure!(
                stray.shared_content(&Entry::Local(key.clone()), user).await?.is_none(),
                "it may be the key {}, which was left out; save that by name, and `keel rm` this",
                key.path
            );
        }
        Ok(())
    }

    /// Whether a file or a folder has this name, which has no slash at its end.
    pub(crate) fn has_name(&self, name: &str) -> bool {
        self.entries.contains_key(name) || self.entries.contains_key(&format!("{name}/"))
    }
}

/// Takes out the entries whose names are less than `past`.
pub(crate) fn take_before(entries: &mut Entries, past: &str) -> Entries {
    let rest = entries.split_off(past);
    std::mem::replace(entries, rest)
}

/// The names of the folders on the way to `name`, outermost first, without the top.
pub fn folders_above(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(at, _)| &name[..=at]).filter(move |above| *above != name)
}

/// The name of the folder that holds `name`, and the last part of `name`, without a slash.
pub fn split(name: &str) -> (&str, &str) {
    let folder = folders_above(name).last().unwrap_or_default();
    (folder, name[folder.len()..].trim_end_matches('/'))
}
