//! The size of the pages that map the program itself.
//!
//! A pass runs through megabytes of code once, so with small pages many of its calls begin with a walk of the page tables.
//! Huge pages stay the file's, and all servers on a machine share them. A kernel or file system without them refuses, which
//! changes nothing. See `journal/a-flat-profile.md`.
#![expect(unsafe_code, reason = "madvise has no safe interface")]

use std::ops::Range;
use std::time::Duration;
use std::{fs, io, thread};

/// The programs' build scripts have their segments aligned to this.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The kernel refuses for now if the file has only just been written, or if another server asks at the same time.
const TRIES: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(100);

/// Returns at once, since the kernel may have to read the whole program.
pub(crate) fn make_huge() {
    let collapse = || {
        let mut pages = huge_pages();
        for tries in 0..TRIES {
            pages.retain(|page| {
                advise(*page, libc::MADV_COLLAPSE).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
            });
            if pages.is_empty() {
                return;
            }
            thread::sleep(FIRST_PAUSE * (1 << tries));
        }
    };
    _ = thread::Builder::new().name("code-pages".into()).spawn(collapse);
}

/// Unmaps the pages, so that only those which are used again count as resident. Another server may have made them huge.
pub(crate) fn make_small() {
    huge_pages().into_iter().for_each(|page| _ = advise(page, libc::MADV_DONTNEED));
}

fn advise(page: usize, advice: libc::c_int) -> io::Result<()> {
    // SAFETY: the page is the program's, and has never been written. So it reads the same after either advice.
    let status = unsafe { libc::madvise(page as *mut libc::c_void, HUGE_PAGE_BYTES, advice) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn huge_pages() -> Vec<usize> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let Some(code) = segment_with(&maps, (huge_pages as *const ()).addr()) else { return Vec::new() };
    let first = code.start.next_multiple_of(HUGE_PAGE_BYTES);
    (first..code.end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES).step_by(HUGE_PAGE_BYTES).collect()
}

/// The mapping that has this address, if it is a file's code.
fn segment_with(maps: &str, address: usize) -> Option<Range<usize>> {
    maps.lines().find_map(|line| {
        let [span, "r-xp", _, _, inode, ..] = Vec::from_iter(line.split(' '))[..] else { return None };
        let (start, end) = span.split_once('-')?;
        let span = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        (inode != "0" && span.contains(&address)).then_some(span)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_code_of_a_file_is_advised_on() {
        let maps = "10-20 r--p 0 fe:00 7  /keel\n20-30 r-xp 10 fe:00 7  /keel\n30-40 r-xp 0 00:00 0 \n";
        let found = [0x18, 0x28, 0x38].map(|address| segment_with(maps, address));
        assert_eq!(found, [None, Some(0x20..0x30), None]);
    }

    #[test]
    fn our_own_code_is_found_in_the_kernels_list() {
        let maps = fs::read_to_string("/proc/self/maps").unwrap();
        assert!(segment_with(&maps, (huge_pages as *const ()).addr()).is_some());
    }
}
