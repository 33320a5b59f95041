//! Brings a reading's names up to date, by reading again only the folders that change, until none does.
//!
//! ⚠ Without that, a file could come and go between two readings, as an output does that is compressed, and nothing would
//! tell whether a name went before the cut or after it.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use keel_client::printable;

use super::{LocalFolder, Pin, Still};
use crate::listing::split;
use crate::local::Purpose;
use crate::scope::Scope;
use crate::{Entries, Entry, Listing};

/// It gives up after this many, and if names are going only once that time has passed too.
const LEAST_SWEEPS: usize = 16;
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(PartialEq, Eq)]
pub enum Swept {
    /// No folder has changed since it was read.
    Rested,
    /// Some never rest, but have only gained names. The next reading will have all of those.
    Growing,
    /// This one has lost names too.
    Losing(String),
}

/// A folder's change time, from before it was last read.
type Seen = Option<(i64, i64)>;

impl Still<'_> {
    pub(super) fn sweep(&mut self, entries: &mut Entries) -> Result<Swept> {
        let LocalFolder { path, in_keel, excludes, follows_links } = self.folder;
        let mut folders = BTreeMap::from_iter(self.folders_of(entries));
        let (began, mut unrested) = (Instant::now(), Swept::Growing);
        self.swept_folders.clear();
        for sweeps in 0.. {
            let mut scope = Scope::default();
            let mut has_rested = true;
            for (name, (at, seen)) in &mut folders {
                let now = at.metadata().ok().map(|found| (found.ctime(), found.ctime_nsec()));
                if std::mem::replace(seen, now) == now || !entries.contains_key(name) {
                    continue;
                }
                has_rested = false;
                scope.add(name);
                let names = self.add_news(name, at, entries, &mut scope);
                let Some(names) = names else { continue };
                if remove_all_but(name, at, &names, entries) {
                    unrested = Swept::Losing(printable(&at.to_string_lossy()));
                }
                self.swept_folders.insert(name.clone(), names);
            }
            if has_rested {
                return Ok(Swept::Rested);
            }
            let purpose = Purpose::Copying;
            let found = Listing::of_local_part(
                path,
                in_keel,
                excludes,
                follows_links,
                purpose,
                &scope,
                &mut |_, _| {},
            );
            let mut found = found?.entries;
            self.pin(&mut found, Pin::AsItIs);
            for (name, folder) in self.folders_of(&found) {
                folders.entry(name).or_insert(folder);
            }
            self.swept.extend(found.keys().filter(|name| !entries.contains_key(*name)).cloned());
            entries.extend(found);
            if sweeps >= LEAST_SWEEPS && (unrested == Swept::Growing || began.elapsed() >= PATIENCE) {
                break;
            }
        }
        Ok(unrested)
    }

    /// A listing takes a folder's time after its names, so a recent one is read in any case.
    fn folders_of(&self, entries: &Entries) -> Vec<(String, (PathBuf, Seen))> {
        let mut folders = Vec::new();
        for (name, entry) in entries.iter().filter(|(_, entry)| entry.is_folder()) {
            let Entry::Local(folder) = entry else { continue };
            let time = folder.stamp.changed;
            let seen = Some((time.seconds, time.nanos.into())).filter(|_| !self.is_recent(entry));
            folders.push((name.clone(), (folder.path.to_path(), seen)));
        }
        folders
    }

    /// Adds to the scope each name in this folder that is new, replaced or being rewritten. Returns all its names.
    fn add_news(
        &self,
        folder: &str,
        at: &Path,
        entries: &Entries,
        scope: &mut Scope,
    ) -> Option<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for item in at.read_dir().ok()? {
            let item = item.ok()?;
            let name = format!("{folder}{}", item.file_name().to_string_lossy());
            let known = entries.get(&name).or_else(|| entries.get(&format!("{name}/")));
            let inode = known.and_then(Entry::stamp).map(|stamp| stamp.inode);
            let is_new =
                || item.metadata().is_ok_and(|it| it.ctime() >= self.since && Some(it.ino()) != inode);
            if self.rewritten.contains(&name)
                || inode != Some(item.ino()) && !self.folder.excludes.cover(&name) && is_new()
            {
                scope.add(&name);
            }
            names.insert(name);
        }
        Some(names)
    }
}

/// Takes out what is in this folder, and not among its `names`. Returns whether there was any.
fn remove_all_but(folder: &str, at: &Path, names: &BTreeSet<String>, entries: &mut Entries) -> bool {
    let below = entries.range(folder.to_owned()..).map(|(name, _)| name);
    let below = below.take_while(|name| name.starts_with(folder)).skip(1);
    let own = below.filter(|name| split(name).0 == folder).map(|name| name.trim_end_matches('/'));
    // A reading may miss a name that is replaced meanwhile, as on Btrfs.
    let has_gone =
        |name: &&str| !names.contains(*name) && at.join(&name[folder.len()..]).symlink_metadata().is_err();
    let gone = Vec::from_iter(own.filter(has_gone).map(str::to_owned));
    for name in &gone {
        entries.remove(name);
        // "0" is the character after the slash, so the range is all that a folder holds.
        entries.extract_if(format!("{name}/")..format!("{name}0"), |_, _| true).for_each(drop);
    }
    !gone.is_empty()
}
