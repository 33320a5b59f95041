//! The folders that hold packs: the data folder, or else those that the operator names, one on each disk.
//!
//! ```text
//! FOLDER/packs/, FOLDER/tables/   packs, and their tables
//! FOLDER/content-ID               an empty file, whose name is the folder's identity
//! data/content/ID                 the path at which that folder was last found
//! ```
//!
//! ⚠ A disk that is not mounted looks like a new, empty folder. So the data folder remembers every content folder before
//! a pack goes there, and the store does not open until it has found them all. A folder that is found, and is no longer
//! named, is *retiring*: the compactor moves its chunks to the others.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use keel_machine::Space;
use parking_lot::Mutex;

use keel_proof::Ruleset;

use crate::chunks::PackTable;
use crate::device::{self, Device};
use crate::owner::{Owner, names_in};
use crate::{Error, Lock};

const MARK: &str = "content-";
const RECORDS: &str = "content";

/// The number of a pack outside the data folder ends in this many random bits. Disks may be lost, restored or brought
/// back one by one, and a number must never name two packs.
const RANDOM_BITS: u32 = 24;

pub struct ContentFolders {
    /// The data folder is the first.
    folders: Vec<ContentFolder>,
    /// The folder of each pack.
    homes: Mutex<BTreeMap<u64, usize>>,
}

struct ContentFolder {
    path: PathBuf,
    is_retiring: bool,
    file_system: u64,
    /// Its record and its lock, until it has retired. The data folder has neither.
    claim: Mutex<Option<(PathBuf, Lock)>>,
}

/// Where the data folder last found its content folders.
pub fn recorded(data: &Path) -> io::Result<Vec<PathBuf>> {
    let records = data.join(RECORDS);
    let ids = device::if_found(names_in(&records))?.unwrap_or_default().into_iter().filter(|id| is_id(id));
    ids.map(|id| Ok(OsString::from_vec(fs::read(records.join(id))?).into())).collect()
}

impl ContentFolders {
    pub fn open(data: &Path, named: &[PathBuf], owners: &[Owner]) -> Result<Self, Error> {
        let at_data = |error| Error::at(data, error);
        let mut found = BTreeMap::new();
        for path in named {
            let real =
                path.canonicalize().map_err(|why| Error::NoContentFolder { folder: path.clone(), why })?;
            found.insert(real, false);
        }
        let is_named = found.remove(&data.canonicalize().map_err(at_data)?).is_some() || named.is_empty();
        fs::create_dir_all(data.join(RECORDS)).map_err(at_data)?;
        let named_ids = found.keys().map(|path| id_of(path)).collect::<Result<Vec<_>, _>>()?;
        for id in names_in(&data.join(RECORDS)).map_err(at_data)?.into_iter().filter(|id| is_id(id)) {
            let (record, id) = (data.join(RECORDS).join(&id), Some(id));
            if !named_ids.contains(&id) {
                let folder = PathBuf::from(OsString::from_vec(fs::read(&record).map_err(at_data)?));
                if id_of(&folder)? != id {
                    return Err(Error::ContentIsMissing { folder, record });
                }
                found.insert(folder, true);
            }
        }
        let mut folders = vec![ContentFolder::open(data, !is_named).map_err(at_data)?];
        let mut opened = BTreeMap::from_iter(id_of(data)?.map(|id| (id, data.to_owned())));
        for (path, is_retiring) in found {
            let (lock, at) = (crate::lock(&path, owners, Ruleset::NEWEST, Ruleset::FIRST_LEVEL)?, |error| {
                Error::at(&path, error)
            });
            let id = id_of(&path)?.unwrap_or_else(|| format!("{:016x}", random()));
            if let Some(other) = opened.insert(id.clone(), path.clone()) {
                return Err(Error::ContentIsCopied { folder: path, other });
            }
            File::create(path.join(format!("{MARK}{id}"))).map_err(at)?;
            let (folder, record) =
                (ContentFolder::open(&path, is_retiring).map_err(at)?, data.join(RECORDS).join(id));
            Device::default().replace(&record, path.as_os_str().as_bytes()).map_err(at_data)?;
            folders.push(ContentFolder { claim: Some((record, lock)).into(), ..folder });
        }
        Ok(Self { folders, homes: Mutex::default() })
    }

    /// Finds the packs, and returns their lengths. Of two copies of a pack, the longer counts.
    pub fn find_packs(&self) -> io::Result<BTreeMap<u64, u64>> {
        let mut lengths = BTreeMap::new();
        for (home, folder) in self.folders.iter().enumerate() {
            for pack in device::numbers_in(&folder.packs())? {
                let length = fs::metadata(device::numbered(&folder.packs(), pack))?.len();
                if lengths.get(&pack) <= Some(&length) {
                    lengths.insert(pack, length);
                    self.homes.lock().insert(pack, home);
                }
            }
        }
        Ok(lengths)
    }

    /// The folder with the most free space, of those with most of their reserve left, for [`Self::add_pack`].
    pub fn emptiest(&self) -> usize {
        let free = |(_, folder): &(_, &ContentFolder)| {
            device::space_under(&folder.path).map(|it| (reserve_left(it), it.free))
        };
        let named = self.folders.iter().enumerate().filter(|(_, folder)| !folder.is_retiring);
        named.max_by_key(free).map_or(0, |(home, _)| home)
    }

    /// Whether this pack's disk is down to its reserve, while another is better off. The pack must then grow no more,
    /// since content is admitted by the [best of the disks](Self::space).
    pub fn is_crowded_out(&self, pack: u64) -> bool {
        let left = |folder: &ContentFolder| match folder.is_retiring {
            true => 0,
            false => device::space_under(&folder.path).map_or(WHOLE_RESERVE, reserve_left),
        };
        self.folders.iter().filter(|folder| !folder.is_retiring).count() > 1
            && is_worse_off(left(self.home(pack)), self.folders.iter().map(left))
    }

    /// Gives a new pack in this folder a number above `last`.
    pub fn add_pack(&self, home: usize, last: u64) -> u64 {
        let unique = ((last >> RANDOM_BITS) + 1) << RANDOM_BITS | random() >> (u64::BITS - RANDOM_BITS);
        let pack = if home == 0 { last + 1 } else { unique };
        self.homes.lock().insert(pack, home);
        pack
    }

    /// Durably deletes any table that an earlier pack of this number has left. A restart would take it for the new pack's.
    pub fn clear_table(&self, pack: u64) -> io::Result<()> {
        self.table(pack).remove()?;
        Device::default().sync_folder(&self.home(pack).path.join("tables"))
    }

    /// Deletes a pack durably, and its table.
    pub fn remove_pack(&self, pack: u64, device: Device) -> io::Result<()> {
        self.table(pack).remove()?;
        fs::remove_file(self.pack(pack))?;
        self.sync_name(pack, device)?;
        self.homes.lock().remove(&pack);
        Ok(())
    }

    pub fn pack(&self, pack: u64) -> PathBuf {
        device::numbered(&self.home(pack).packs(), pack)
    }

    pub fn table(&self, pack: u64) -> PackTable {
        PackTable { path: device::numbered(&self.home(pack).path.join("tables"), pack), pack }
    }

    /// Makes the existence of a pack durable.
    pub fn sync_name(&self, pack: u64, device: Device) -> io::Result<()> {
        device.sync_folder(&self.home(pack).packs())
    }

    /// Has an error name the folder of this pack, since the operator must know which disk has failed.
    pub fn blame(&self, pack: u64, error: io::Error) -> io::Error {
        io::Error::new(error.kind(), Error::at(&self.home(pack).path, error))
    }

    /// Fails if a content folder has gone, as it does when its disk is unmounted. Its chunks are not damaged then.
    pub fn check(&self) -> io::Result<()> {
        for folder in self.folders.iter().filter(|folder| folder.claim.lock().is_some()) {
            fs::metadata(folder.packs()).map_err(|error| io::Error::other(Error::at(&folder.path, error)))?;
        }
        Ok(())
    }

    /// The packs that are still in retiring folders. A retiring folder that has none left is forgotten.
    pub fn retiring_packs(&self) -> io::Result<Vec<u64>> {
        let mut packs = Vec::new();
        for (home, folder) in self.folders.iter().enumerate().filter(|(_, folder)| folder.is_retiring) {
            let before = packs.len();
            packs.extend(self.homes.lock().iter().filter(|(_, of)| **of == home).map(|(pack, _)| *pack));
            if let Some((record, _lock)) = folder.claim.lock().take_if(|_| packs.len() == before) {
                fs::remove_file(&record)?;
                Device::default().sync_folder(&self.folders[0].path.join(RECORDS))?;
                tracing::info!("{} holds no content any more, and can be removed", folder.path.display());
            }
        }
        Ok(packs)
    }

    /// The space for content, as that of one disk. It has room while any of the disks has, and beyond that as much of its
    /// reserve as the best of them.
    pub fn space(&self) -> Option<Space> {
        let named = self.folders.iter().filter(|folder| !folder.is_retiring);
        let disks = named.filter_map(|folder| Some((folder.file_system, device::space_under(&folder.path)?)));
        together(&Vec::from_iter(BTreeMap::from_iter(disks).into_values()))
    }

    /// The space of the fullest disk that is still written to, which may be the data folder's.
    pub fn fullest(&self) -> Option<Space> {
        let used = self.folders.iter().filter(|folder| !folder.is_retiring).chain(self.folders.first());
        let disks = used.filter_map(|folder| device::space_under(&folder.path)).filter(|it| it.total > 0);
        disks.min_by_key(|disk| (u128::from(disk.free) << 32) / u128::from(disk.total))
    }

    fn home(&self, pack: u64) -> &ContentFolder {
        &self.folders[self.homes.lock().get(&pack).copied().unwrap_or(0)]
    }
}

impl ContentFolder {
    fn open(path: &Path, is_retiring: bool) -> io::Result<Self> {
        ["packs", "tables"].iter().try_for_each(|name| fs::create_dir_all(path.join(name)))?;
        Device::default().sync_folder(path)?;
        Ok(Self {
            path: path.into(),
            is_retiring,
            file_system: fs::metadata(path)?.dev(),
            claim: Mutex::default(),
        })
    }

    fn packs(&self) -> PathBuf {
        self.path.join("packs")
    }
}

const WHOLE_RESERVE: u64 = 1024;

fn reserve_left(disk: Space) -> u64 {
    ((disk.free - disk.room()) * WHOLE_RESERVE).checked_div(disk.reserve()).unwrap_or(WHOLE_RESERVE)
}

/// Saves stop when the best disk has a quarter of its reserve. The margin is less, and keeps the packs from being tiny.
fn is_worse_off(left: u64, mut others: impl Iterator<Item = u64>) -> bool {
    left < WHOLE_RESERVE && others.any(|other| other >= (left + WHOLE_RESERVE / 16).min(WHOLE_RESERVE))
}

fn together(disks: &[Space]) -> Option<Space> {
    let (total, room) =
        (disks.iter().map(|disk| disk.total).sum(), disks.iter().map(|disk| disk.room()).sum::<u64>());
    let reserve = u128::from(Space { free: 0, total }.reserve());
    let left =
        |disk: &Space| reserve * u128::from(disk.free - disk.room()) / u128::from(disk.reserve().max(1));
    Some(Space { free: room + disks.iter().map(left).max()? as u64, total })
}

fn id_of(folder: &Path) -> Result<Option<String>, Error> {
    let names = device::if_found(names_in(folder)).map_err(|error| Error::at(folder, error))?;
    Ok(names
        .iter()
        .flatten()
        .find_map(|name| Some(name.strip_prefix(MARK).filter(|id| is_id(id))?.to_owned())))
}

fn is_id(name: &str) -> bool {
    name.len() == 16 && name.bytes().all(|digit| digit.is_ascii_hexdigit())
}

fn random() -> u64 {
    RandomState::new().hash_one(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pack_leaves_a_full_disk_whenever_the_disks_together_still_take_saves() {
        let disk = |free_mib: u64| Space { free: free_mib << 20, total: 1 << 40 };
        let leaves =
            |ours, other| is_worse_off(reserve_left(disk(ours)), [reserve_left(disk(other))].into_iter());
        for other in (0..3000).filter(|other| !together(&[disk(300), disk(*other)]).unwrap().is_exhausted()) {
            assert!(leaves(300, other), "beside {other} MiB");
        }
        assert!(leaves(2040, 2050) && !leaves(1000, 1010) && !leaves(2050, 9000));
    }

    #[test]
    fn disks_together_have_room_only_while_one_of_them_has() {
        let disk = |free_mib: u64| Space { free: free_mib << 20, total: 1 << 40 };
        assert_eq!(together(&[disk(5000)]), Some(disk(5000)));
        assert_eq!(together(&[disk(2000); 8]).unwrap().room(), 0);
        assert_eq!(together(&[disk(0), disk(2049), disk(2050)]).unwrap().room(), 3 << 20);
        assert!(together(&[disk(500); 8]).unwrap().is_exhausted());
        assert!(!together(&[disk(0), disk(600)]).unwrap().is_exhausted());
    }
}
