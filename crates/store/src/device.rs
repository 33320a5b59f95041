//! The store's helpers for the file system. Every sync goes through a [`Device`].

use std::cell::RefCell;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use keel_machine::Space;
use rustix::io::Errno;

use crate::page_cache;

#[derive(Clone, Copy, Default)]
pub struct Device {
    pub sync_delay: Duration,
}

#[cfg(test)]
type OnSync = Box<dyn Fn(&Path)>;

#[cfg(test)]
thread_local! {
    /// Is told of each file or folder that this thread is about to sync.
    pub static ON_SYNC: std::cell::Cell<Option<OnSync>> = const { std::cell::Cell::new(None) };
    /// Stands in for the space of every disk that this thread looks at.
    pub static SPACE: std::cell::Cell<Option<Space>> = const { std::cell::Cell::new(None) };
    /// The same for [`spare_inodes`].
    pub static INODES: std::cell::Cell<Option<u64>> = const { std::cell::Cell::new(None) };
}

#[cfg(test)]
pub fn announce_sync(path: impl AsRef<Path>) {
    ON_SYNC.set(ON_SYNC.take().inspect(|on_sync| on_sync(path.as_ref())));
}

impl Device {
    pub fn sync(self, file: &File) -> io::Result<()> {
        #[cfg(test)]
        announce_sync(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file)));
        file.sync_data().map(|()| self.delay())
    }

    pub fn sync_folder(self, folder: &Path) -> io::Result<()> {
        #[cfg(test)]
        announce_sync(folder);
        File::open(folder)?.sync_all().map(|()| self.delay())
    }

    /// Makes the existence of this file or folder durable, by syncing its parent folder.
    pub fn sync_name(self, path: &Path) -> io::Result<()> {
        self.sync_folder(path.canonicalize()?.parent().unwrap_or(path))
    }

    /// Opens a file that an earlier process wrote, so that reads see what is on the device and nothing else.
    ///
    /// ⚠ A killed process may have left bytes in the page cache only, and the sync here stores those. But after a
    /// failed sync, the kernel keeps the lost pages as if they were stored, and no later sync writes them. So the
    /// file's pages are then evicted.
    pub fn open_as_stored(self, path: &Path) -> io::Result<File> {
        let file = File::open(path)?;
        file.sync_data()?;
        page_cache::evict(&file)?;
        Ok(file)
    }

    /// Does [`Self::open_as_stored`] to every file below a folder, if there is such a folder.
    pub fn keep_only_stored(self, folder: &Path) -> io::Result<()> {
        for entry in if_found(fs::read_dir(folder))?.into_iter().flatten() {
            let path = entry?.path();
            match if_found(fs::metadata(&path))? {
                Some(found) if found.is_file() => drop(self.open_as_stored(&path)?),
                Some(found) if found.is_dir() => self.keep_only_stored(&path)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Gives a small file these bytes, atomically and durably.
    pub fn replace(self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        // Write nothing if they are there, so that a server with a full disk can start.
        if fs::read(path).ok().as_deref() != Some(bytes) {
            let draft = path.with_extension("draft");
            let file = File::create(&draft)?;
            file.write_all_at(bytes, 0)?;
            self.sync(&file)?;
            fs::rename(draft, path)?;
        }
        self.sync_name(path)
    }

    pub fn delay(self) {
        thread::sleep(self.sync_delay);
    }
}

/// The free and total space of the file system that holds this folder.
pub fn space_under(folder: &Path) -> Option<Space> {
    #[cfg(test)]
    if let Some(space) = SPACE.get() {
        return Some(space);
    }
    AMPLE.with_borrow_mut(|ample| {
        ample.retain(|(.., at)| at.elapsed() < AMPLE_FOR);
        if let Some((_, space, _)) = ample.iter().find(|(of, ..)| of.as_os_str() == folder.as_os_str()) {
            return Some(*space);
        }
        let space = ask_for_space(folder)?;
        if space.room() >= AMPLE_BYTES {
            ample.push((folder.into(), space, Instant::now()));
        }
        Some(space)
    })
}

/// Each block asks for the space. No disk writes this much in this time, so such a reading is used again meanwhile.
const AMPLE_BYTES: u64 = 4 << 30;
const AMPLE_FOR: Duration = Duration::from_millis(100);

thread_local! {
    static AMPLE: RefCell<Vec<(PathBuf, Space, Instant)>> = RefCell::default();
}

fn ask_for_space(folder: &Path) -> Option<Space> {
    let disk = rustix::fs::statvfs(folder).ok()?;
    let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
    // Count as `df` does, and leave out the blocks that are reserved for other users.
    let usable = disk.f_blocks.saturating_sub(disk.f_bfree) + disk.f_bavail;
    Some(Space { free: bytes(disk.f_bavail), total: bytes(usable) })
}

/// How many more files the file system can take, above a reserve for the server's own. Some have no limit.
pub fn spare_inodes(folder: &Path) -> u64 {
    #[cfg(test)]
    if let Some(inodes) = INODES.get() {
        return inodes;
    }
    let disk = rustix::fs::statvfs(folder).ok().filter(|disk| disk.f_files > 0);
    disk.map_or(u64::MAX, |disk| disk.f_favail.saturating_sub((disk.f_files / 10).min(100_000)))
}

/// How many files one of the store's three caches of them may keep open: `most`, or a sixteenth of the process's limit.
pub fn open_files(most: usize) -> usize {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    limit.map_or(most, |limit| (limit as usize / 16).clamp(16, most))
}

pub fn nearly_full(folder: &Path) -> bool {
    space_under(folder).is_some_and(|space| space.total > 0 && space.room() == 0)
}

/// Punches a hole in a file: the range's space is freed, and the range then reads as zeros.
#[cfg(target_os = "linux")]
pub fn punch(path: &Path, range: Range<u64>) -> io::Result<()> {
    use rustix::fs::{FallocateFlags as Flags, fallocate};
    let file = File::options().write(true).open(path)?;
    Ok(fallocate(file, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, range.start, range.end - range.start)?)
}

#[cfg(not(target_os = "linux"))]
pub fn punch(_: &Path, _: Range<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Where the first hole at or after `offset` begins. The end of the file counts as one.
pub fn next_hole(file: &File, offset: u64) -> io::Result<u64> {
    Ok(rustix::fs::seek(file, rustix::fs::SeekFrom::Hole(offset))?)
}

/// Whether a read failed because of the bytes that it asked for, as on a bad sector, and not for want of a descriptor, say.
///
/// ⚠ That is a reason to get another copy, and none to drop this one: the error may pass, and may have hit every member.
/// Only bytes that were read, and failed their check, are damaged.
pub fn is_unreadable(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) || has_failed(error)
}

/// Whether [unreadable](is_unreadable) bytes are still in their file, as far as anyone knows.
pub fn has_failed(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

/// Repeats a read that fails. [Unreadable](is_unreadable) bytes get one more try, since a bad sector is slow and stays bad.
/// A shortage gets a few seconds to pass.
pub fn patiently<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for pause_ms in [10, 40, 150, 300, 500, 1000, 1000] {
        match read() {
            Err(error) if is_unreadable(&error) => break,
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => page_cache::ask_to_wait()?,
            done => return done,
        }
        thread::sleep(Duration::from_millis(pause_ms));
    }
    read()
}

/// `None` if there is no such file. Unlike [`Path::exists`], it takes no other error for that.
pub fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Reads a range of a file, up to the file's end. Pages that the device cannot read come out as zeros, and the
/// offset of the first is returned too. After a failed sync, the pages that were lost may fail in this way, and that
/// must not cost the pages around them.
pub fn read_around_damage(file: &File, range: Range<u64>) -> io::Result<(Vec<u8>, Option<u64>)> {
    const PAGE: u64 = 4096;
    let Range { start, end } = range.start..range.end.min(file.metadata()?.len());
    let (mut bytes, mut first_bad) = (vec![0; end.saturating_sub(start) as usize], None);
    match file.read_exact_at(&mut bytes, start) {
        Err(error) if is_unreadable(&error) => page_cache::read_page_by_page(file)?,
        read => return read.map(|()| (bytes, None)),
    }
    for page in start / PAGE..end.div_ceil(PAGE) {
        let at = start.max(page * PAGE);
        let piece = &mut bytes[(at - start) as usize..(end.min((page + 1) * PAGE) - start) as usize];
        match file.read_exact_at(piece, at) {
            Err(error) if is_unreadable(&error) => {
                piece.fill(0);
                first_bad.get_or_insert(at);
            }
            read => read?,
        }
    }
    Ok((bytes, first_bad))
}

pub fn numbered(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number:010}"))
}

/// The numbers of the files that [`numbered`] names. Any other file is somebody else's.
pub fn numbers_in(folder: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
        numbers.extend(number.filter(|number| numbered(folder, *number) == entry.path()));
    }
    Ok(numbers)
}

/// Renames a damaged folder to `NAME.damaged`, or else to `NAME.damaged-2` and so on. Only the operator deletes those.
pub fn set_aside(folder: &Path) -> io::Result<()> {
    let (mut aside, mut nth) = (folder.with_extension("damaged"), 1);
    while aside.try_exists()? {
        nth += 1;
        aside = folder.with_extension(format!("damaged-{nth}"));
    }
    fs::rename(folder, aside)
}

pub fn remove_folder(folder: &Path) -> io::Result<()> {
    if_found(fs::remove_dir_all(folder)).map(drop)
}
