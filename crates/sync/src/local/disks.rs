//! What is mounted at each folder of a listing. The record keeps that for each file, so a missing mount deletes nothing.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;

use anyhow::Result;
use keel_proof::Hash;
use rustix::fs::{AtFlags, Stat, StatxAttributes, StatxFlags};
use rustix::ioctl::{Getter, Opcode, ioctl, opcode};

use super::walk::IN_MEMORY;
use crate::LocalPath;
use crate::listing::folders_above;

/// The `statfs` type of XFS, which makes its `f_fsid` from the device's number.
const XFS: u32 = 0x5846_5342;

/// The answer to Linux's `FS_IOC_GETFSUUID`: a length, and then the bytes.
type Uuid = [u8; 17];
const GET_UUID: Opcode = opcode::read::<Uuid>(0x15, 0);

#[derive(Clone, Default)]
pub struct Disks(BTreeMap<String, Place>);

/// A mounted file system.
#[derive(Clone, Copy)]
pub(super) struct Disk {
    /// This may change at each boot.
    device: u64,
    /// This does not, on most kinds of file system.
    id: u64,
    /// What an earlier release recorded.
    id_without_uuid: u64,
    pub is_in_memory: bool,
}

/// Where a folder is.
#[derive(Clone, Copy)]
struct Place {
    disk: Disk,
    inode: u64,
    /// The inode of the nearest folder at or above it that is bound there from elsewhere on the same disk.
    bound: Option<u64>,
}

impl Disks {
    /// For a top that is yet to be made.
    pub fn of_missing(top: &LocalPath) -> Self {
        let disk = top.open_nearest_folder().and_then(|folder| Disk::of(&folder, 0));
        Self(disk.map(|disk| (String::new(), Place { disk, inode: 0, bound: None })).into_iter().collect())
    }

    /// Notes a folder, given the disk of the one `above` it.
    pub(super) fn add(
        &mut self,
        name: &str,
        folder: &OwnedFd,
        stat: &Stat,
        above: Option<Disk>,
    ) -> Result<Disk> {
        let (disk, bound) = match above.filter(|disk| disk.device == stat.st_dev) {
            Some(disk) if is_mounted(folder) => (disk, Some(stat.st_ino)),
            Some(disk) => (disk, self.places(name).last().and_then(|place| place.bound)),
            None => (Disk::of(folder, stat.st_dev)?, None),
        };
        self.0.insert(name.into(), Place { disk, inode: stat.st_ino, bound });
        Ok(disk)
    }

    /// The mount that has this name, or would have it. `None` in Keel.
    pub fn of(&self, name: &str) -> Option<u64> {
        let Place { disk, bound, .. } = self.places(name).last()?;
        Some(disk.id ^ bound.unwrap_or_default())
    }

    /// Whether this name is where [`Self::of`] once found it. A folder that was bound may now be there by itself.
    pub fn is_at(&self, name: &str, recorded: u64) -> bool {
        let Some(Place { disk, .. }) = self.places(name).last() else { return false };
        [disk.id, disk.id_without_uuid].contains(&recorded)
            || self.places(name).any(|place| disk.id ^ place.inode == recorded)
    }

    fn places(&self, name: &str) -> impl Iterator<Item = Place> {
        [""].into_iter().chain(folders_above(name)).filter_map(|folder| self.0.get(folder)).copied()
    }
}

impl Disk {
    pub fn of(folder: &OwnedFd, device: u64) -> Result<Self> {
        let kind = rustix::fs::fstatfs(folder).map_err(io::Error::from)?.f_type as u32;
        // Some kinds have no id, and are told apart from other kinds only.
        let id_without_uuid = rustix::fs::fstatvfs(folder).map_err(io::Error::from)?.f_fsid ^ u64::from(kind);
        let id = (kind == XFS).then(|| uuid_of(folder)).flatten().unwrap_or(id_without_uuid);
        Ok(Self { device, id, id_without_uuid, is_in_memory: IN_MEMORY.contains(&kind) })
    }
}

fn is_mounted(folder: &OwnedFd) -> bool {
    rustix::fs::statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// `None` before Linux 6.9.
#[expect(unsafe_code, reason = "rustix has no call for this")]
fn uuid_of(folder: &OwnedFd) -> Option<u64> {
    // SAFETY: the request only fills in a `Uuid`, and its number holds that size.
    let uuid = unsafe { ioctl(folder, Getter::<GET_UUID, Uuid>::new()) }.ok()?;
    Hash::of_bytes(&uuid).0.first_chunk().copied().map(u64::from_le_bytes)
}
