//! Reads of files, and whether they have to wait for the device.
//!
//! Every read first asks the kernel for the bytes without blocking. A failure tells the store that its data has
//! outgrown the page cache. It also lets a machine's thread try a lookup with no risk of a stall.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

/// A disk counts as cold, and prefetching starts, once the machines' reads have waited for the device for this long within
/// one second. The threshold is above zero because prefetching costs a busy primary a fifth more processor time, and a
/// kernel evicts a few pages even when memory is plentiful.
const COLD_FROM: Duration = Duration::from_millis(40);

/// The disk then counts as cold for this long.
const COLD_FOR: Duration = Duration::from_secs(30);

/// The page cache lacks much if this share of the reads miss it. A kernel that evicts idle pages makes one in a hundred miss.
const MUCH_IS_ONE_IN: u64 = 8;

/// Copying and checking more than this many bytes takes as long as a read from the device.
const LONG_READ_BYTES: usize = 128 << 10;

/// Two things that lie further apart than this get a read each. Both are [under way](read_ahead) at once.
pub const GAP_BYTES: u64 = 16 << 10;

thread_local! {
    /// `Some` during [`without_waiting`], where it says whether a read has been refused.
    static REFUSED: Cell<Option<bool>> = const { Cell::new(None) };
    /// See [`reads_aside`].
    static IS_ASIDE: Cell<bool> = const { Cell::new(false) };
}

/// Says that this thread reads for no machine's execution. Prefetching would spare it no wait, so its waits start none.
pub fn reads_aside() {
    IS_ASIDE.set(true);
}

pub struct PageCache {
    /// Whether the file system is in memory, so that no read can wait for a device.
    holds_everything: bool,
    opened: Instant,
    /// How many reads there have been.
    reads: AtomicU64,
    /// The waits of all threads, and of those that do not [read aside](reads_aside).
    all: Waits,
    of_machines: Waits,
}

#[derive(Default)]
struct Waits {
    /// Until when they count as long, in milliseconds since the disk was opened.
    long_until: AtomicU64,
    latest: Mutex<Second>,
}

/// The reads that waited for the device in one second.
#[derive(Clone, Copy, Default)]
struct Second {
    number: u64,
    waited: Duration,
    misses: u64,
    /// How many reads there had been before its first miss.
    earlier_reads: u64,
}

/// Runs `reads`, during which any read fails if it is long or would wait for the device. Returns whether none
/// failed in that way.
pub fn without_waiting(reads: impl FnOnce()) -> bool {
    REFUSED.set(Some(false));
    reads();
    REFUSED.take() == Some(false)
}

/// Call this before a read that may have to wait. It fails with [`ErrorKind::WouldBlock`] during
/// [`without_waiting`].
pub fn ask_to_wait() -> io::Result<()> {
    if REFUSED.get().is_none() {
        return Ok(());
    }
    REFUSED.set(Some(true));
    Err(ErrorKind::WouldBlock.into())
}

impl PageCache {
    pub fn under(folder: &Path) -> Self {
        Self {
            holds_everything: os::is_in_memory(folder),
            opened: Instant::now(),
            reads: 0.into(),
            all: Waits::default(),
            of_machines: Waits::default(),
        }
    }

    /// Whether prefetching is worth its cost.
    pub fn is_cold(&self) -> bool {
        self.of_machines.are_long(self.opened)
    }

    /// Whether a good part of the reads have lately had to wait, on any thread.
    pub fn lacks_much(&self) -> bool {
        self.is_cold() || self.all.are_long(self.opened)
    }

    pub fn read(&self, file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if length > LONG_READ_BYTES {
            ask_to_wait()?;
        }
        let mut bytes = vec![0; length];
        if self.holds_everything {
            return file.read_exact_at(&mut bytes, offset).map(|()| bytes);
        }
        self.reads.fetch_add(1, Ordering::Relaxed);
        let cached = os::read_cached(file, &mut bytes, offset);
        if cached < length {
            ask_to_wait()?;
            let began = self.opened.elapsed();
            file.read_exact_at(&mut bytes[cached..], offset + cached as u64)?;
            self.count_wait(began, self.opened.elapsed() - began);
        }
        Ok(bytes)
    }

    /// Reads from the device even what the page cache has, if the file system can do that.
    pub fn read_stored(&self, path: &Path, offset: u64, length: usize) -> io::Result<Bytes> {
        // The buffer, the offset and the length must all be aligned.
        const ALIGNMENT: usize = 4096;
        let skipped = offset as usize % ALIGNMENT;
        let mut buffer = vec![0; (skipped + length).next_multiple_of(ALIGNMENT) + ALIGNMENT];
        let (start, size) = (buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT, buffer.len() - ALIGNMENT);
        let aligned = &mut buffer[start..][..size];
        match os::open_direct(path).and_then(|file| file.read_at(aligned, offset - skipped as u64)) {
            Ok(read) if read >= skipped + length => {
                Ok(Bytes::from(buffer).slice(start + skipped..).slice(..length))
            }
            Err(error) if !matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
                Err(error)
            }
            _ => self.read(&File::open(path)?, offset, length).map(Bytes::from),
        }
    }

    /// Records that a read waited for the device. `began` is counted from `opened`.
    fn count_wait(&self, began: Duration, wait: Duration) {
        let reads = self.reads.load(Ordering::Relaxed);
        let all = self.all.count(began, wait, reads);
        if all.waited >= COLD_FROM && all.misses * MUCH_IS_ONE_IN >= reads.saturating_sub(all.earlier_reads) {
            self.all.set_long(began);
        }
        if !IS_ASIDE.get() && self.of_machines.count(began, wait, reads).waited >= COLD_FROM {
            self.of_machines.set_long(began);
        }
    }
}

impl Waits {
    fn are_long(&self, opened: Instant) -> bool {
        let until = self.long_until.load(Ordering::Relaxed);
        until > 0 && opened.elapsed() < Duration::from_millis(until)
    }

    fn set_long(&self, began: Duration) {
        self.long_until.store((began + COLD_FOR).as_millis() as u64, Ordering::Relaxed);
    }

    fn count(&self, began: Duration, wait: Duration, reads: u64) -> Second {
        let mut latest = self.latest.lock();
        if latest.number != began.as_secs() {
            *latest = Second { number: began.as_secs(), earlier_reads: reads, ..Second::default() };
        }
        latest.waited += wait;
        latest.misses += 1;
        *latest
    }
}

/// Opens a file for scattered reads, with the kernel's readahead off. Readahead would multiply the size of each
/// read.
pub fn open_for_random_reads(path: &Path) -> io::Result<File> {
    File::open(path).inspect(os::advise_random_reads)
}

pub fn advise_random_reads(file: &File) {
    os::advise_random_reads(file);
}

/// Has the kernel begin to read these bytes, and does not wait. So one thread can keep the device's queue full.
pub fn read_ahead(file: &File, offset: u64, length: u64) {
    os::read_ahead(file, offset, length);
}

/// Makes each later read fetch only its own pages. The kernel otherwise reads many as one, and they fail as one.
pub fn read_page_by_page(file: &File) -> io::Result<()> {
    os::advise_random_reads(file);
    evict(file)
}

/// Drops a file's pages from the page cache, except those that have yet to be written.
pub fn evict(file: &File) -> io::Result<()> {
    os::evict(file)
}

#[cfg(target_os = "linux")]
mod os {
    use std::io::IoSliceMut;

    use rustix::fs::{Advice, Mode, OFlags, fadvise, open, statfs};
    use rustix::io::{ReadWriteFlags, preadv2};

    use super::{File, Path};

    const TMPFS_MAGIC: u64 = 0x0102_1994;

    pub fn is_in_memory(folder: &Path) -> bool {
        statfs(folder).is_ok_and(|system| system.f_type as u64 == TMPFS_MAGIC)
    }

    /// Reads only what is in the page cache, and returns how many bytes that was. A file system without support for
    /// this gives 0.
    pub fn read_cached(file: &File, bytes: &mut [u8], offset: u64) -> usize {
        preadv2(file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT).unwrap_or(0)
    }

    pub fn advise_random_reads(file: &File) {
        _ = fadvise(file, 0, None, Advice::Random);
    }

    pub fn read_ahead(file: &File, offset: u64, length: u64) {
        _ = fadvise(file, offset, std::num::NonZero::new(length), Advice::WillNeed);
    }

    pub fn evict(file: &File) -> std::io::Result<()> {
        Ok(fadvise(file, 0, None, Advice::DontNeed)?)
    }

    pub fn open_direct(path: &Path) -> std::io::Result<File> {
        Ok(open(path, OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC, Mode::empty())?.into())
    }
}

#[cfg(not(target_os = "linux"))]
mod os {
    use super::{File, Path};

    pub fn is_in_memory(_: &Path) -> bool {
        false
    }

    pub fn read_cached(_: &File, _: &mut [u8], _: u64) -> usize {
        0
    }

    pub fn advise_random_reads(_: &File) {}

    pub fn read_ahead(_: &File, _: u64, _: u64) {}

    pub fn evict(_: &File) -> std::io::Result<()> {
        Ok(())
    }

    pub fn open_direct(_: &Path) -> std::io::Result<File> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_cold_after_many_waits_or_a_long_one_and_not_after_a_few_short_ones() {
        for (each_second, wait_ms, is_cold) in [(20, 1, false), (100, 1, true), (1, 50, true)] {
            let page_cache = PageCache::under(Path::new("."));
            for began in (0..10 * each_second).map(|nth| Duration::from_secs(1) * nth / each_second) {
                page_cache.count_wait(began, Duration::from_millis(wait_ms));
            }
            assert_eq!(page_cache.is_cold(), is_cold, "{each_second} waits of {wait_ms} ms a second");
        }
    }

    #[test]
    fn reads_aside_never_make_a_disk_cold_and_show_a_lack_only_if_many_of_them_miss() {
        reads_aside();
        for (one_in, lacks_much) in [(100, false), (4, true)] {
            let page_cache = PageCache::under(Path::new("."));
            for began in (0..1000).map(|nth| Duration::from_millis(10) * nth) {
                page_cache.reads.fetch_add(one_in, Ordering::Relaxed);
                page_cache.count_wait(began, Duration::from_millis(5));
            }
            assert_eq!((page_cache.is_cold(), page_cache.lacks_much()), (false, lacks_much));
        }
    }
}
