//! Lists a folder on this machine.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex, PoisonError};

use anyhow::{Context, Result, ensure};
use keel_client::{Draft, Error, Kind, Profile};
use keel_proof::content::CONTENT_BYTES;
use keel_proof::limits::PATH_BYTES;
use rustix::fs::{Access, AtFlags, FileType, Stat};
use rustix::io::Errno;

use super::disks::Disk;
use super::links::has_inward_form;
use super::parts::all_parts;
use super::path::stat_in;
use super::secrets::is_secret;
use super::{fold, kept};
use crate::database::{LeftOut, has_whole_pages};
use crate::entry::Special;
use crate::listing::{TooMany, split, take_before};
use crate::scope::Scope;
use crate::{
    Address, Entries, Entry, Excludes, Listing, LocalEntry, LocalPath, Outdated, OutwardLink, Unstorable,
};

/// The `statfs` types of tmpfs, ramfs and hugetlbfs, and of an overlay, which does not say what is below it.
pub(super) const IN_MEMORY: [u32; 4] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6, 0x794c_7630];

const OWNER_READS: u32 = 0o400;

/// A folder that is still to be listed.
struct Folder {
    name: String,
    path: LocalPath,
    /// The file system of the folder above it.
    disk: Option<Disk>,
    /// Where the links are that were followed on the way to it.
    links: Vec<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Secrets and kept files are left out.
    Copying,
    /// Those are listed like any other file.
    Comparing,
}

/// How many threads share a [survey](Listing::survey) at most, and how many folders are found before they begin.
const SURVEYORS: usize = 8;
const SHARES: usize = 256;

static WHOLE: LazyLock<Scope> = LazyLock::new(Scope::whole);

type OnFolder<'a> = &'a mut dyn FnMut(&str, &LocalPath);

pub(crate) struct Walk<'a> {
    pub listing: Listing,
    /// The last is listed next.
    folders: Vec<Folder>,
    /// The top, with its links resolved.
    top: PathBuf,
    user: u32,
    /// How much longer each name is in Keel.
    prefix_bytes: usize,
    excludes: &'a Excludes,
    follows_links: bool,
    purpose: Purpose,
    spares_secrets: bool,
    scope: &'a Scope,
    on_folder: Option<OnFolder<'a>>,
}

impl Listing {
    /// Lists a local folder. `in_keel` is the folder's address in Keel, which limits the length of its names. With
    /// `follows_links`, a link that leads out of the folder is listed as what it leads to. No other link is followed.
    pub fn of_local(
        path: &LocalPath,
        in_keel: &Address,
        excludes: &Excludes,
        follows_links: bool,
    ) -> Result<Self> {
        Self::of_local_up_to(path, in_keel, excludes, follows_links, usize::MAX)
    }

    /// As [`Self::of_local`], or [`TooMany`].
    pub(crate) fn of_local_up_to(
        path: &LocalPath,
        in_keel: &Address,
        excludes: &Excludes,
        follows_links: bool,
        most: usize,
    ) -> Result<Self> {
        let mut walk = Walk::whole(path, in_keel, excludes, follows_links, Purpose::Copying)?;
        loop {
            ensure!(walk.listing.entries.len() <= most, TooMany);
            if !walk.list_next() {
                walk.sort_links();
                return Ok(walk.listing);
            }
        }
    }

    /// ⚠ Asks by name for each file that only `in_keel` has, and adds those that are there. Call it before those are deleted,
    /// since every reading of a busy folder may have missed one. One that may be later than the listing's moment is [`Outdated`].
    pub fn look_again(
        &mut self,
        path: &LocalPath,
        (address, in_keel): (&Address, &Self),
        follows_links: bool,
    ) -> Result<()> {
        let is_missing = |(name, entry): &(&String, &Entry)| {
            !entry.is_folder()
                && !self.later.contains(*name)
                && !self.born_later.contains(*name)
                && !self.entries.contains_key(*name)
                && self.entries.contains_key(split(name).0)
        };
        let mut missing = Vec::from_iter(in_keel.entries.iter().filter(is_missing).map(|(name, _)| name));
        if missing.is_empty() {
            return Ok(());
        }
        // A disk that ignores case finds a listed file under any spelling.
        let listed = HashSet::<_>::from_iter(self.entries.keys().map(|name| fold(name)));
        missing.retain(|name| !listed.contains(&fold(name)));
        let (mut scope, all) = (Scope::default(), Excludes::default());
        missing.iter().for_each(|name| scope.add(name));
        let mut found = Self::of_local_part(
            path,
            address,
            &all,
            follows_links,
            Purpose::Copying,
            &scope,
            &mut |_, _| {},
        )?;
        let found = Vec::from_iter(missing.into_iter().filter_map(|name| found.entries.remove_entry(name)));
        if let Some(moment) = self.moment
            && let Some((name, _)) = found.iter().find(|(_, entry)| entry.changed() >= Some(moment))
        {
            return Err(anyhow::Error::new(Outdated).context(keel::printable(name)));
        }
        self.entries.extend(found);
        Ok(())
    }

    /// As [`Self::of_local`], for a part of the folder. `on_folder` is called before each folder is read.
    pub(crate) fn of_local_part(
        path: &LocalPath,
        in_keel: &Address,
        excludes: &Excludes,
        follows_links: bool,
        purpose: Purpose,
        scope: &Scope,
        on_folder: &mut dyn FnMut(&str, &LocalPath),
    ) -> Result<Self> {
        let mut walk = Walk::begin(path, in_keel, excludes, follows_links, purpose, scope, Some(on_folder))?;
        while walk.list_next() {}
        walk.sort_links();
        Ok(walk.listing)
    }
}

impl Listing {
    /// As [`Self::of_local`], but it keeps no entry. Several threads show each to `look`, with its [disk](super::Disks::of).
    /// It gives up once `look` returns false.
    pub(crate) fn survey(
        path: &LocalPath,
        in_keel: &Address,
        excludes: &Excludes,
        follows_links: bool,
        look: &(dyn Fn(&str, &Entry, Option<u64>) -> bool + Sync),
    ) -> Result<Option<Self>> {
        let mut first = Walk::begin(path, in_keel, excludes, follows_links, Purpose::Copying, &WHOLE, None)?;
        while first.show(look) && (1..SHARES).contains(&first.folders.len()) {
            // The shallowest goes first.
            first.folders.rotate_left(1);
            first.list_next();
        }
        if !first.listing.entries.is_empty() {
            return Ok(None);
        }
        let Walk { mut listing, folders, top, user, prefix_bytes, spares_secrets, .. } = first;
        let shares = Mutex::new(folders);
        let survey = || {
            let mut walk = Walk {
                listing: Self { disks: listing.disks.clone(), ..Self::default() },
                folders: Vec::new(),
                top: top.clone(),
                user,
                prefix_bytes,
                excludes,
                follows_links,
                purpose: Purpose::Copying,
                spares_secrets,
                scope: &WHOLE,
                on_folder: None,
            };
            loop {
                let Some(share) = shares.lock().unwrap_or_else(PoisonError::into_inner).pop() else {
                    return Some(walk.listing);
                };
                walk.folders.push(share);
                while walk.list_next() {
                    if !walk.show(look) {
                        return None;
                    }
                }
            }
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(SURVEYORS);
        let found = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(survey)));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().ok().flatten()))
        });
        for part in found {
            let Some(part) = part else { return Ok(None) };
            listing.add_findings(part);
        }
        listing.outward_links.sort_by_cached_key(|link| link.path.to_path());
        Ok(Some(listing))
    }
}

impl<'a> Walk<'a> {
    /// Takes out the entries so far, unless `look` refuses one.
    fn show(&mut self, look: &dyn Fn(&str, &Entry, Option<u64>) -> bool) -> bool {
        let Listing { entries, disks, .. } = &mut self.listing;
        // They are one folder and its files.
        let first_file = entries.iter().find(|(_, entry)| !entry.is_folder());
        let disk_of_files = first_file.and_then(|(name, _)| disks.of(name));
        let goes_on = entries.iter().all(|(name, entry)| {
            look(name, entry, if entry.is_folder() { disks.of(name) } else { disk_of_files })
        });
        if goes_on {
            entries.clear();
        }
        goes_on
    }

    /// Lists the top.
    fn begin(
        path: &LocalPath,
        in_keel: &'a Address,
        excludes: &'a Excludes,
        follows_links: bool,
        purpose: Purpose,
        scope: &'a Scope,
        on_folder: Option<OnFolder<'a>>,
    ) -> Result<Self> {
        let top = path.to_path();
        if !top.try_exists()? {
            return Err(Error::NotFound(format!("{}: there is no such local folder", top.display())).into());
        }
        let (top, user) = (top.canonicalize()?, rustix::process::geteuid().as_raw());
        let is_named_profile = Profile::FILES.iter().all(|file| top.join(file).exists());
        let mut walk = Walk {
            spares_secrets: purpose == Purpose::Copying && !is_named_profile,
            listing: Listing::default(),
            folders: Vec::new(),
            top,
            user,
            prefix_bytes: in_keel.join("").path.len(),
            excludes,
            follows_links,
            purpose,
            scope,
            on_folder,
        };
        let top = Folder { name: String::new(), path: path.clone(), disk: None, links: Vec::new() };
        walk.list(&top).with_context(|| format!("cannot list {path}"))?;
        walk.sort_folders_from(0);
        Ok(walk)
    }

    pub fn whole(
        path: &LocalPath,
        in_keel: &'a Address,
        excludes: &'a Excludes,
        follows_links: bool,
        purpose: Purpose,
    ) -> Result<Self> {
        Self::begin(path, in_keel, excludes, follows_links, purpose, &WHOLE, None)
    }

    /// Lists about `wanted` more entries, and takes out all that no later one can come before. `None` at the end.
    pub fn next_part(&mut self, wanted: usize) -> Option<Entries> {
        let enough = self.listing.entries.len() + wanted;
        while self.listing.entries.len() < enough && self.list_next() {}
        let mut part = match self.folders.last() {
            Some(next) => take_before(&mut self.listing.entries, &next.name),
            None if self.listing.entries.is_empty() => {
                self.sort_links();
                return None;
            }
            None => std::mem::take(&mut self.listing.entries),
        };
        part.retain(|name, entry| !(entry.is_folder() && name.split('/').any(kept::is_folder_name)));
        Some(part)
    }

    /// Lists the folder with the least name, if any is left.
    fn list_next(&mut self) -> bool {
        let Some(folder) = self.folders.pop() else { return false };
        let others = self.folders.len();
        if let Err(error) = self.list(&folder) {
            self.refuse(folder.name, &folder.path, error);
        }
        self.sort_folders_from(others);
        true
    }

    /// All that is in a folder comes before each later folder, so only the newest need sorting.
    fn sort_folders_from(&mut self, first: usize) {
        self.folders[first..].sort_unstable_by(|a, b| b.name.cmp(&a.name));
    }

    fn sort_links(&mut self) {
        self.listing.outward_links.sort_by_cached_key(|link| link.path.to_path());
    }

    /// Adds a folder and the files and links in it, and notes its subfolders.
    fn list(&mut self, at: &Folder) -> Result<()> {
        let folder = at.path.open_folder()?;
        if let Some(on_folder) = &mut self.on_folder {
            on_folder(&at.name, &at.path);
        }
        let items = match self.scope.parts_in(&at.name) {
            Some(parts) => parts_found(&folder, parts),
            None => all_parts(&folder).map_err(io::Error::from)?,
        };
        let stat = rustix::fs::fstat(&folder).map_err(io::Error::from)?;
        let disk = self.listing.disks.add(&at.name, &folder, &stat, at.disk)?;
        self.listing.entries.insert(at.name.clone(), Entry::Local(LocalEntry::of_stat(&at.path, &stat)?));
        for (part, kind) in &items {
            let text = part.to_string_lossy();
            // ⚠ A scope can have these too, since a hostile writer chooses the names in Keel.
            if matches!(&*text, "." | "..") {
                continue;
            }
            let name = [&*at.name, &text].concat();
            let kind = match *kind {
                FileType::Unknown => {
                    stat_in(&folder, part).map_or(FileType::Unknown, |it| FileType::from_raw_mode(it.st_mode))
                }
                kind => kind,
            };
            let is_copying = self.purpose == Purpose::Copying;
            if is_copying && kept::is_folder_name(&text) {
                self.listing.kept.push(name);
            } else if is_copying && kept::is_aside_name(&text) {
                self.listing.asides.push(at.path.join(part));
            } else if Draft::is_hidden_name(&text) {
                self.listing.drafts.push((name, at.path.join(part)));
            } else if !self.leaves_out(&name, kind.is_dir())
                && let Err(error) = self.add(at, disk, &folder, part, &name)
            {
                self.refuse(name, &at.path.join(part), error);
            }
        }
        Ok(())
    }

    fn leaves_out(&mut self, name: &str, is_folder: bool) -> bool {
        let name = if is_folder { &format!("{name}/") } else { name };
        self.excludes.leave_out_in_folder(name, &mut self.listing.excluded)
    }

    fn add(&mut self, at: &Folder, disk: Disk, folder: &OwnedFd, part: &OsStr, name: &str) -> Result<()> {
        ensure!(part.to_str().is_some(), "its name is not UTF-8");
        let stat = match stat_in(folder, part) {
            Err(Errno::NOENT) => return Ok(()),
            stat => stat.map_err(io::Error::from)?,
        };
        let entry = LocalEntry::of_stat(&at.path.join(part), &stat)?;
        if entry.attributes.kind == Kind::Link {
            let target = rustix::fs::readlinkat(folder, part, Vec::new()).map_err(io::Error::from)?;
            let link = OutwardLink {
                path: entry.path.clone(),
                target: OsString::from_vec(target.into_bytes()).into(),
            };
            if self.leads_out(at, &link) {
                if self.follows_links {
                    let followed = self.follow(at, &link, name);
                    return followed
                        .with_context(|| format!("it is a link to {}", LocalPath::top(&link.target)));
                }
                self.listing.outward_links.push(link);
            }
        }
        self.add_entry(entry, &stat, (folder, part), name, disk, at.links.clone())
    }

    /// A link of the inward form can lead out only through another link, which is then found too. Any other may come
    /// back into the top, but not from a folder that was reached through a link, since a copy moves that folder.
    fn leads_out(&self, at: &Folder, OutwardLink { path, target }: &OutwardLink) -> bool {
        let comes_back = || path.to_path().canonicalize().is_ok_and(|end| end.starts_with(&self.top));
        !(has_inward_form(path.name(), target) || at.links.is_empty() && comes_back())
    }

    /// Adds what a link leads to, under the link's name.
    fn follow(&mut self, at: &Folder, link: &OutwardLink, name: &str) -> Result<()> {
        let end = link.path.to_path().canonicalize()?;
        let links = [&at.links[..], &[at.path.to_path().canonicalize()?]].concat();
        ensure!(
            !links.iter().any(|link| link.starts_with(&end)),
            "that folder holds the link, so its copy would have no end"
        );
        let path = if end.is_dir() { LocalPath::top(&end) } else { LocalPath::typed(&end)? };
        let (folder, part) = path.open_parent()?;
        let stat = stat_in(&folder, &part).map_err(io::Error::from)?;
        let entry = LocalEntry::of_stat(&path, &stat)?;
        if entry.attributes.kind == Kind::Folder && self.leaves_out(name, true) {
            return Ok(());
        }
        let disk = Disk::of(&folder, stat.st_dev)?;
        self.add_entry(entry, &stat, (&folder, &part), name, disk, links)
    }

    fn add_entry(
        &mut self,
        mut entry: LocalEntry,
        stat: &Stat,
        (folder, part): (&OwnedFd, &OsStr),
        name: &str,
        disk: Disk,
        links: Vec<PathBuf>,
    ) -> Result<()> {
        entry.is_in_memory = disk.is_in_memory;
        let kind = entry.attributes.kind;
        let name = if kind == Kind::Folder { format!("{name}/") } else { name.to_owned() };
        if self.spares_secrets && is_secret(folder, part, kind) {
            self.listing.excluded.secrets.insert(name);
            let of_profile = || LocalEntry::at(&entry.path.join(Profile::FILES[0].as_ref())).ok().flatten();
            self.listing.keys.extend(if kind == Kind::Folder { of_profile() } else { Some(entry) });
            return Ok(());
        }
        ensure!(
            self.prefix_bytes + name.len() <= PATH_BYTES,
            "its path in Keel would have over {PATH_BYTES} bytes"
        );
        ensure!(kind != Kind::File || entry.stamp.size <= CONTENT_BYTES, "a file may have at most 4 TiB");
        let is_own_to_read = stat.st_uid == self.user && stat.st_mode & OWNER_READS != 0;
        if kind == Kind::File && !is_own_to_read {
            rustix::fs::accessat(folder, part, Access::READ_OK, AtFlags::empty()).map_err(io::Error::from)?;
        }
        if kind == Kind::File && has_whole_pages(entry.stamp.size) {
            entry.left_out_logs = LeftOut::of(|ending| self.excludes.cover(&format!("{name}{ending}")));
        }
        if kind == Kind::Folder {
            self.folders.push(Folder { name, path: entry.path, disk: Some(disk), links });
        } else {
            self.listing.entries.insert(name, Entry::Local(entry));
        }
        Ok(())
    }

    fn refuse(&mut self, name: String, path: &LocalPath, why: anyhow::Error) {
        let name = name.trim_end_matches('/').to_owned();
        self.listing.unstorable.push(Unstorable {
            name,
            path: path.clone(),
            why: format!("{why:#}"),
            may_hold_bytes: !why.is::<Special>(),
        });
    }
}

fn parts_found<'a>(folder: &OwnedFd, parts: impl Iterator<Item = &'a String>) -> Vec<(OsString, FileType)> {
    let found = parts.filter(|part| stat_in(folder, part.as_ref()).err() != Some(Errno::NOENT));
    found.map(|part| (part.into(), FileType::Unknown)).collect()
}
