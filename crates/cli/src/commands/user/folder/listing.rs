//! Everything in a folder and below it, by name.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;

use anyhow::{Context, Result, anyhow, ensure};
use keel_client::{Draft, Error};
use keel_proof::limits::PATH_BYTES;
use rustix::fs::{Access, AtFlags, Dir};

use super::entry::Special;
use super::{Entry, Excludes, Kind, LocalEntry, LocalPath, kept};
use crate::commands::user::address::Address;
use crate::commands::user::user_ctx::UserCtx;

/// The `statfs` types of tmpfs, ramfs and hugetlbfs.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];

/// The entries of a folder, by name. A name is a path from the top of the folder, and the top's own name is empty.
/// A folder's name ends in a slash, so it sorts just before everything that the folder holds.
#[derive(Default)]
pub struct Listing {
    pub entries: BTreeMap<String, Entry>,
    pub unstorable: Vec<Unstorable>,
    pub excluded: Vec<String>,
    /// The hidden files of downloads that are under way, or were cut short.
    pub drafts: Vec<(String, LocalPath)>,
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

impl Listing {
    pub async fn of_keel(user_ctx: &UserCtx, folder: &Address, excludes: &Excludes) -> Result<Self> {
        let (mut entries, mut excluded) = (BTreeMap::from([(String::new(), Entry::Implied)]), Vec::new());
        for file in user_ctx.files_in(folder).await? {
            let name = file.address.name_in(folder).to_owned();
            if excludes.cover(&name) {
                excluded.push(name);
                continue;
            }
            for above in folders_above(&name) {
                if !entries.contains_key(above) {
                    entries.insert(above.to_owned(), Entry::Implied);
                }
            }
            entries.insert(name, Entry::Keel(file));
        }
        Ok(Self { entries, excluded, ..Self::default() })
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

    /// Lists a local folder, and follows no link below it. `in_keel` is the folder's address in Keel, which
    /// limits the length of its names.
    pub fn of_local(path: &LocalPath, in_keel: &Address, excludes: &Excludes) -> Result<Self> {
        let top = path.to_path();
        if !top.try_exists()? {
            return Err(Error::NotFound(format!("{}: there is no such local folder", top.display())).into());
        }
        let mut walk = Walk { listing: Self::default(), folders: Vec::new(), in_keel, excludes };
        walk.list("", path).with_context(|| format!("cannot list {path}"))?;
        while let Some((name, path)) = walk.folders.pop() {
            if let Err(error) = walk.list(&name, &path) {
                walk.refuse(name, &path, error);
            }
        }
        Ok(walk.listing)
    }
}

/// The names of the folders on the way to `name`, outermost first, without the top.
pub fn folders_above(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(at, _)| &name[..=at]).filter(move |above| *above != name)
}

struct Walk<'a> {
    listing: Listing,
    /// The folders that are still to be listed.
    folders: Vec<(String, LocalPath)>,
    in_keel: &'a Address,
    excludes: &'a Excludes,
}

impl Walk<'_> {
    /// Adds a folder and the files and links in it, and notes its subfolders.
    fn list(&mut self, name: &str, path: &LocalPath) -> Result<()> {
        let folder = path.open_folder()?;
        let items: Vec<_> = Dir::read_from(&folder).and_then(Iterator::collect).map_err(io::Error::from)?;
        let entry = LocalEntry::of_stat(path, &rustix::fs::fstat(&folder).map_err(io::Error::from)?)?;
        self.listing.entries.insert(name.to_owned(), Entry::Local(entry));
        let is_in_memory =
            rustix::fs::fstatfs(&folder).is_ok_and(|it| IN_MEMORY.contains(&(it.f_type as u32)));
        for item in &items {
            let part = OsStr::from_bytes(rustix::fs::DirEntry::file_name(item).to_bytes());
            let text = part.to_string_lossy();
            let (name, path) = (format!("{name}{text}"), path.join(part));
            if matches!(&*text, "." | "..") {
                continue;
            }
            if self.excludes.cover(&name) || kept::is_folder_name(&text) {
                self.listing.excluded.push(name);
            } else if Draft::is_hidden_name(&text) {
                self.listing.drafts.push((name, path));
            } else if let Err(error) = self.add(&folder, part, &name, &path, is_in_memory) {
                self.refuse(name, &path, error);
            }
        }
        Ok(())
    }

    fn add(
        &mut self,
        folder: &OwnedFd,
        part: &OsStr,
        name: &str,
        path: &LocalPath,
        is_in_memory: bool,
    ) -> Result<()> {
        ensure!(part.to_str().is_some(), "its name is not UTF-8");
        let Some(mut entry) = LocalEntry::in_folder(folder, part, path)? else { return Ok(()) };
        entry.is_in_memory = is_in_memory;
        let kind = entry.attributes.kind;
        let name = if kind == Kind::Folder { format!("{name}/") } else { name.to_owned() };
        let in_keel = self.in_keel.join(&name).path;
        ensure!(in_keel.len() <= PATH_BYTES, "its path in Keel would have over {PATH_BYTES} bytes");
        if kind == Kind::File {
            rustix::fs::accessat(folder, part, Access::READ_OK, AtFlags::empty()).map_err(io::Error::from)?;
        }
        if kind == Kind::Folder {
            self.folders.push((name, entry.path));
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
