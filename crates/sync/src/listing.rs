//! Everything in a folder and below it, by name.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use keel_client::{Error, Kind, Timestamp, User};
use rustix::fs::Access;
use rustix::io::Errno;

use crate::entry::Special;
use crate::local::Disks;
use crate::scope::Subtrees;
use crate::turns::has_gone;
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
    /// The local names that were left out because their state at the listing's [moment](Self::of_one_moment) is not known.
    pub later: BTreeSet<String>,
    /// Those that did not exist then, so that the destination must not have them either.
    pub(crate) born_later: BTreeSet<String>,
    /// In a listing of one moment, nothing from before this time is later than that.
    pub(crate) moment: Option<Timestamp>,
    /// The hidden files of downloads that are under way, or were cut short.
    pub(crate) drafts: Vec<(String, LocalPath)>,
    /// The files that a killed sync had moved aside.
    pub(crate) asides: Vec<LocalPath>,
    /// The names of the folders of kept files.
    pub(crate) kept: Vec<String>,
    /// The file with the key of each secret that was left out.
    pub(crate) keys: Vec<LocalEntry>,
    /// Some of the excluded files in Keel, each by its own name. Only [`Parts`](crate::Parts) notes them.
    pub(crate) passed_over: Vec<String>,
    pub(crate) disks: Disks,
}

/// A listing has been given up, because it would take too much memory.
#[derive(thiserror::Error, Debug)]
#[error("the folder has too many names to list at once")]
pub(crate) struct TooMany;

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
    /// Whether a marker may tell of it: it is a file, or a folder that holds any. ⚠ What cannot be examined may be either.
    pub fn holds_others_back(&self) -> bool {
        let path = self.path.to_path();
        let kind = match LocalEntry::at(&self.path) {
            Ok(Some(entry)) => entry.attributes.kind,
            Ok(None) => return false,
            Err(error) => return !error.is::<Special>() && !has_gone(&error),
        };
        match kind {
            Kind::File => true,
            // It may be one that was to be followed.
            Kind::Link => rustix::fs::access(&path, Access::READ_OK) == Err(Errno::ACCESS),
            Kind::Folder => match path.read_dir() {
                Ok(mut items) => items.next().is_some(),
                // Only root may read that folder, which the top of a disk has.
                Err(_) => !path.ends_with("lost+found"),
            },
        }
    }
}

impl Listing {
    pub async fn of_keel(session: Session<'_>, folder: &Remote, excludes: &Excludes) -> Result<Self> {
        Ok(Self::of_stored(session.files_in(folder).await?, folder, excludes))
    }

    /// As [`Self::of_keel`], for a source. No file in it is later than one that it lacks, in whichever ring.
    pub async fn of_source_in_keel(
        session: Session<'_>,
        folder: &Remote,
        excludes: &Excludes,
    ) -> Result<Self> {
        if !session.can_follow(folder) {
            return Self::of_keel(session, folder, excludes).await;
        }
        Ok(Self::of_stored(session.files_at_one_moment(folder, usize::MAX).await?, folder, excludes))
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

    /// Takes out these names that the other side has left out, so that they are left alone on both.
    pub fn spare(&mut self, names: &BTreeSet<String>) {
        let mut spared = Subtrees::default();
        names.iter().for_each(|name| spared.insert(name));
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

    /// Takes in all that another listing has found besides its entries.
    pub(crate) fn add_findings(&mut self, other: Self) {
        self.excluded.extend(&other.excluded);
        self.unstorable.extend(other.unstorable);
        self.outward_links.extend(other.outward_links);
        self.drafts.extend(other.drafts);
        self.asides.extend(other.asides);
        self.passed_over.extend(other.passed_over);
    }

    /// Whether a file or a folder has this name, which has no slash at its end.
    pub(crate) fn has_name(&self, name: &str) -> bool {
        self.entries.contains_key(name) || self.entries.contains_key(&format!("{name}/"))
    }
}

/// `None` if the folder is missing.
pub fn if_found<T>(listed: Result<T>) -> Result<Option<T>> {
    match listed {
        Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound(_))) => Ok(None),
        listed => listed.map(Some),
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
