//! What is mounted at each folder of a listing. The record keeps that for each file, so a missing mount deletes nothing.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::{fs, io};

use anyhow::Result;
use keel_proof::Hash;
use rustix::fs::{AtFlags, Mode, OFlags, Stat, StatxAttributes, StatxFlags};
use rustix::ioctl::{Getter, Opcode, ioctl, opcode};

use super::walk::IN_MEMORY;
use crate::LocalPath;
use crate::listing::folders_above;

const XFS: u32 = 0x5846_5342;
const FUSE: u32 = 0x6573_5546;

/// The `statfs` types whose `f_fsid` is 0 or the device's number. The last are FAT, exFAT, ntfs3, F2FS, UDF, ISO 9660
/// and HFS+.
const WITHOUT_ID: [u32; 9] =
    [XFS, FUSE, 0x4d44, 0x2011_bab0, 0x7366_746e, 0xf2f5_2010, 0x1501_3346, 0x9660, 0x482b];

/// The answer to Linux's `FS_IOC_GETFSUUID`: a length, and then the bytes.
type Uuid = [u8; 17];
const GET_UUID: Opcode = opcode::read::<Uuid>(0x15, 0);

const LOWER_HALF: u64 = u32::MAX as u64;

#[derive(Clone, Default)]
pub struct Disks {
    folders: BTreeMap<String, Place>,
    /// The inodes of the folders above the top.
    above: Vec<u64>,
}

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
    /// The inode of the nearest folder at or above it that is bound there from elsewhere.
    bound: Option<u64>,
}

impl Disks {
    /// For a top that is yet to be made.
    pub fn of_missing(top: &LocalPath) -> Self {
        let disk = top.open_nearest_folder().and_then(|folder| Disk::of(&folder, 0));
        let top = disk.map(|disk| (String::new(), Place { disk, inode: 0, bound: None }));
        Self { folders: top.into_iter().collect(), above: Vec::new() }
    }

    /// Notes a folder, given the disk of the one `above` it.
    pub(super) fn add(
        &mut self,
        name: &str,
        folder: &OwnedFd,
        stat: &Stat,
        above: Option<Disk>,
    ) -> Result<Disk> {
        let inode = inode_of(folder, stat);
        let (disk, bound) = match above.filter(|disk| disk.device == stat.st_dev) {
            Some(disk) if is_mounted(folder) => (disk, Some(inode)),
            Some(disk) => (disk, self.places(name).last().and_then(|place| place.bound)),
            None if name.is_empty() => (Disk::of(folder, stat.st_dev)?, self.climb_from(folder)),
            None => (Disk::of(folder, stat.st_dev)?, is_bound(folder).then_some(inode)),
        };
        self.folders.insert(name.into(), Place { disk, inode, bound });
        Ok(disk)
    }

    /// Notes the folders above the top. Returns the inode at which its mount begins, if that is bound from elsewhere.
    fn climb_from(&mut self, top: &OwnedFd) -> Option<u64> {
        let open = |folder: &OwnedFd, name| {
            rustix::fs::openat(folder, name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()
        };
        let (mut mount, mut last) = (None, None);
        for folder in std::iter::successors(open(top, "."), |folder| open(folder, "..")) {
            let here = rustix::fs::fstat(&folder).ok().map(|it| (it.st_dev, inode_of(&folder, &it)));
            let Some((_, inode)) = here.filter(|_| here != last) else { break };
            self.above.push(inode);
            mount = mount.or_else(|| is_mounted(&folder).then(|| is_bound(&folder).then_some(inode)));
            last = here;
        }
        mount.flatten()
    }

    /// The mount that has this name, or would have it. `None` in Keel. If nothing is bound there, the lower half tells
    /// which folder the top is.
    pub fn of(&self, name: &str) -> Option<u64> {
        let (top, Place { disk, bound, .. }) = (self.places(name).next()?, self.places(name).last()?);
        Some(disk.id ^ bound.unwrap_or(top.inode & LOWER_HALF))
    }

    /// Whether this name is where [`Self::of`] once found it. A folder that was bound may now be there by itself, and a
    /// top that was there by itself may now be bound.
    pub fn is_at(&self, name: &str, recorded: u64) -> bool {
        let Some((top, Place { disk, bound, .. })) = self.places(name).next().zip(self.places(name).last())
        else {
            return false;
        };
        let inode = disk.id ^ recorded;
        [disk.id, disk.id_without_uuid].contains(&recorded)
            || inode <= LOWER_HALF && bound.is_none()
            || inode == top.inode & LOWER_HALF && bound == top.bound
            || self.way_to(name, bound).any(|folder| folder == inode)
    }

    /// The inodes of the folders that lead to this name. Those above a `bound` one say nothing of what is in it.
    fn way_to(&self, name: &str, bound: Option<u64>) -> impl Iterator<Item = u64> {
        let way = self.above.iter().rev().copied().chain(self.places(name).map(|place| place.inode));
        way.skip_while(move |folder| bound.is_some_and(|bound| bound != *folder))
    }

    fn places(&self, name: &str) -> impl Iterator<Item = Place> {
        [""].into_iter().chain(folders_above(name)).filter_map(|folder| self.folders.get(folder)).copied()
    }
}

impl Disk {
    pub fn of(folder: &OwnedFd, device: u64) -> Result<Self> {
        let kind = rustix::fs::fstatfs(folder).map_err(io::Error::from)?.f_type as u32;
        // Some kinds have no id, and are told apart from other kinds only.
        let id_without_uuid = rustix::fs::fstatvfs(folder).map_err(io::Error::from)?.f_fsid ^ u64::from(kind);
        let name = || uuid_of(folder).or_else(|| uuid_of_device(folder)).or_else(|| source_of(folder));
        let id = WITHOUT_ID.contains(&kind).then(name).flatten().unwrap_or(id_without_uuid);
        Ok(Self { device, id, id_without_uuid, is_in_memory: IN_MEMORY.contains(&kind) })
    }
}

/// A hash of a folder's inode, and of its time of birth if the disk keeps that. A new folder may get a removed one's number.
fn inode_of(folder: &OwnedFd, stat: &Stat) -> u64 {
    let found = rustix::fs::statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::BTIME).ok();
    let born = found.filter(|it| it.stx_mask & StatxFlags::BTIME.bits() != 0).map(|it| it.stx_btime);
    id_of(&keel_proof::encode(&(stat.st_ino, born.map(|it| (it.tv_sec, it.tv_nsec))))).unwrap_or_default()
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
    id_of(&uuid)
}

/// What udev has read from the disk.
fn uuid_of_device(folder: &OwnedFd) -> Option<u64> {
    let device = rustix::fs::fstat(folder).ok()?.st_dev;
    let mut links = fs::read_dir("/dev/disk/by-uuid").ok()?.flatten();
    let is_it = |it: fs::Metadata| it.file_type().is_block_device() && it.rdev() == device;
    id_of(links.find(|link| link.path().metadata().is_ok_and(is_it))?.file_name().as_encoded_bytes())
}

/// What is mounted, such as an image or a server's folder. A device's name says nothing of the disk.
fn source_of(folder: &OwnedFd) -> Option<u64> {
    let mount = mount_of(folder)?;
    let source = mount.split_once(" - ")?.1.split(' ').nth(1)?;
    id_of(source.as_bytes()).filter(|_| !source.starts_with("/dev/"))
}

/// Whether this is the top of a mount that shows only a part of its file system.
fn is_bound(folder: &OwnedFd) -> bool {
    is_mounted(folder) && mount_of(folder).is_some_and(|mount| mount.split(' ').nth(3) != Some("/"))
}

/// The line of `mountinfo` for the mount that this folder is in.
fn mount_of(folder: &OwnedFd) -> Option<String> {
    let id = rustix::fs::statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?.stx_mnt_id;
    let (mounts, start) = (fs::read("/proc/self/mountinfo").ok()?, format!("{id} "));
    String::from_utf8_lossy(&mounts).lines().find(|line| line.starts_with(&start)).map(Into::into)
}

fn id_of(name: &[u8]) -> Option<u64> {
    Hash::of_bytes(name).0.first_chunk().copied().map(u64::from_le_bytes)
}
