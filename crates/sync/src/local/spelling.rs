//! Disks that take several spellings for one name, as exFAT, SMB shares and a Mac's do.
//!
//! No rule says which spellings those are. So [`fold`] only finds the names that some disk might confuse, and this disk
//! is then asked about each. A folder with no such names costs no system call.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::os::fd::OwnedFd;

use anyhow::{Result, anyhow};
use keel_client::{Draft, Kind, printable};
use rustix::fs::{AtFlags, Dir, Mode, mkdirat, unlinkat};
use rustix::io::Errno;
use unicode_normalization::UnicodeNormalization;

use super::path::{open_subfolder, stat_in};
use crate::listing::split;
use crate::{Entry, Listing, LocalEntry, LocalPath};

/// One part of a name without its case, the form of its accents, and the dots and spaces at its end.
pub fn fold(part: &str) -> String {
    let part = Some(part.trim_end_matches(['.', ' '])).filter(|rest| !rest.is_empty()).unwrap_or(part);
    if part.is_ascii() {
        part.to_ascii_uppercase()
    } else {
        part.to_lowercase().to_uppercase().nfd().collect()
    }
}

impl LocalPath {
    /// Takes out of `entries` the names that this top would take for one, with all that is below them. Returns an
    /// error for each such group.
    pub fn refuse_twins<T>(&self, entries: &mut BTreeMap<String, T>) -> Vec<anyhow::Error> {
        let mut groups = HashMap::<_, Vec<_>>::with_capacity(entries.len());
        for (folder, part) in entries.keys().map(|name| split(name)) {
            let twins = groups.entry((folder, fold(part))).or_default();
            if !twins.contains(&part) {
                twins.push(part);
            }
        }
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for ((folder, _), twins) in groups.into_iter().filter(|(_, twins)| twins.len() > 1) {
            folders.entry(folder).or_default().push(twins);
        }
        let mut refused = BTreeSet::new();
        for (folder, mut groups) in folders {
            let Ok(path) = self.below(folder, Kind::Folder) else { continue };
            path.retain_confused(&mut groups);
            refused.extend(
                groups.iter().map(|twins| Vec::from_iter(twins.iter().map(|part| format!("{folder}{part}")))),
            );
        }
        for name in refused.iter().flatten() {
            entries.remove(name);
            // "0" is the character after the slash, so the range is all that a folder holds.
            entries.extract_if(format!("{name}/")..format!("{name}0"), |_, _| true).for_each(drop);
        }
        let error = |twins: &Vec<String>| {
            anyhow!(
                "{}: not copied, because this disk takes these names for one; `keel mv` or --exclude all but one",
                printable(&twins.join(" and "))
            )
        };
        refused.iter().map(error).collect()
    }

    /// Leaves the groups of names in which this folder would take two for one.
    fn retain_confused(&self, groups: &mut Vec<Vec<&str>>) {
        let folder = self.open_folder().ok();
        let items = folder.iter().flat_map(Dir::read_from).flatten().flatten();
        let listed = BTreeSet::from_iter(items.map(|item| item.file_name().to_bytes().to_vec()));
        groups.retain(|twins| {
            let exists = |part: &&&str| folder.iter().any(|folder| stat_in(folder, part.as_ref()).is_ok());
            let found = Vec::from_iter(twins.iter().filter(exists));
            match found.len() {
                0 => self.open_nearest_folder().and_then(|folder| try_out(&folder, twins)).unwrap_or(false),
                1 => false,
                _ => found.iter().any(|part| !listed.contains(part.as_bytes())),
            }
        });
    }
}

/// Makes the names in a hidden folder of their own, and tells whether one was taken by then.
fn try_out(folder: &OwnedFd, twins: &[&str]) -> Result<bool> {
    let hidden = Draft::hidden_name(super::kept::aside_name("".as_ref()).as_ref());
    mkdirat(folder, &hidden, Mode::RWXU)?;
    let tried = open_subfolder(folder, hidden.as_ref()).map(|trial| {
        let is_taken = twins.iter().any(|part| mkdirat(&trial, *part, Mode::RWXU) == Err(Errno::EXIST));
        twins.iter().for_each(|part| _ = unlinkat(&trial, *part, AtFlags::REMOVEDIR));
        is_taken
    });
    _ = unlinkat(folder, &hidden, AtFlags::REMOVEDIR);
    tried
}

/// Lists each local entry under Keel's spelling of its name, if that leads to it too. Returns each such name with the
/// spelling that it had.
///
/// ⚠ Otherwise one file would be both missing and in excess, and would be deleted.
pub fn respell(top: &LocalPath, local: &mut Listing, in_keel: &Listing) -> BTreeMap<String, String> {
    let only = |ours: &Listing, theirs: &Listing| {
        let is_missing = |name: &&String| {
            !theirs.entries.contains_key(*name) && !theirs.has_name(name.trim_end_matches('/'))
        };
        Vec::from_iter(ours.entries.keys().filter(is_missing).cloned())
    };
    let (spare, mut respelt) = (only(local, in_keel), BTreeMap::<String, String>::new());
    let mut missing = if spare.is_empty() { Vec::new() } else { only(in_keel, local) };
    if missing.is_empty() {
        return respelt;
    }
    missing.retain(|name| local.unstorable.iter().all(|entry| entry.name != name.trim_end_matches('/')));
    let wanted = HashMap::<_, _>::from_iter(
        missing.iter().map(|name| split(name)).map(|(folder, part)| ((folder, fold(part)), part)),
    );
    // A folder comes before all that it holds.
    for name in spare {
        let (folder, part) = split(&name);
        let folder = respelt.get(folder).map_or(folder, String::as_str);
        let leads_here = |part: &&str| {
            let found =
                top.below(&format!("{folder}{part}"), Kind::File).and_then(|path| LocalEntry::at(&path));
            matches!((found, &local.entries[&name]), (Ok(Some(found)), Entry::Local(own)) if found.stamp.is_like(own.stamp))
        };
        let part = wanted.get(&(folder, fold(part))).copied().filter(leads_here).unwrap_or(part);
        let new = format!("{folder}{part}{}", if name.ends_with('/') { "/" } else { "" });
        if new != name && !local.entries.contains_key(&new) {
            let entry = local.entries.remove(&name).expect("it was listed");
            local.entries.insert(new.clone(), entry);
            respelt.insert(name, new);
        }
    }
    respelt.into_iter().map(|(old, new)| (new, old)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_some_disk_confuses_fold_alike() {
        for [one, other] in
            [["Sod1.fa", "SOD1.FA"], ["José", "JOSE\u{301}"], ["end. ", "end"], ["\u{212a}", "k"]]
        {
            assert_eq!(fold(one), fold(other));
        }
        assert_ne!(fold("..."), fold(" "));
    }

    #[test]
    fn a_disk_that_tells_spellings_apart_refuses_none_and_keeps_no_trace() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("a"), "").unwrap();
        let mut names =
            BTreeMap::from(["a", "A", "b", "B", "new/", "new/c", "new/C"].map(|name| (name.to_owned(), ())));
        assert!(LocalPath::top(folder.path()).refuse_twins(&mut names).is_empty());
        assert_eq!((names.len(), std::fs::read_dir(&folder).unwrap().count()), (7, 1));
    }
}
