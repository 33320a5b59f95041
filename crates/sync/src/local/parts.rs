//! Reads the names in one local folder. A reading may miss a name that is replaced meanwhile, as on Btrfs.

use std::collections::BTreeMap;
use std::ffi::{CStr, OsStr, OsString};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{Dir, FileType};
use rustix::io::{Errno, Result};

const MOST_READINGS: usize = 3;

/// Two changes that are closer than this may leave a folder the same change time.
const TICK_MICROS: u128 = 20_000;

type Parts = BTreeMap<OsString, FileType>;

/// A folder that may have changed is read again, while the kernel tells of each name that is replaced. Any reading counts,
/// so some of the names may have gone.
pub(super) fn all_parts(folder: &OwnedFd) -> Result<Vec<(OsString, FileType)>> {
    let changed = || {
        rustix::fs::fstat(folder)
            .map(|it| i128::from(it.st_ctime) * 1_000_000 + i128::from(it.st_ctime_nsec) / 1000)
    };
    let (mut parts, mut notices) = (Parts::new(), None);
    for _ in 0..MOST_READINGS {
        let (now, before) = (keel_net::now(), changed()?);
        for item in Dir::read_from(folder)? {
            let item = item?;
            parts.insert(part(item.file_name()), item.file_type());
        }
        notices.iter().try_for_each(|notices| add_noticed(notices, &mut parts))?;
        if changed()? == before && before.abs_diff(now.0.into()) > TICK_MICROS {
            break;
        }
        // No notice tells of another machine's changes, and a user may have no more queues.
        notices = notices.or_else(|| watch(folder).ok());
    }
    Ok(Vec::from_iter(parts))
}

fn watch(folder: &OwnedFd) -> Result<OwnedFd> {
    let notices = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    inotify::add_watch(&notices, format!("/proc/self/fd/{}", folder.as_raw_fd()), WatchFlags::MOVED_TO)?;
    Ok(notices)
}

fn add_noticed(notices: &OwnedFd, parts: &mut Parts) -> Result<()> {
    // One read takes all that has come, however fast more comes.
    let mut buffer = vec![MaybeUninit::uninit(); rustix::io::ioctl_fionread(notices)? as usize + 4096];
    let mut reader = inotify::Reader::new(notices, &mut buffer);
    loop {
        let notice = match reader.next() {
            Err(Errno::AGAIN) => return Ok(()),
            notice => notice?,
        };
        let kind =
            if notice.events().contains(ReadFlags::ISDIR) { FileType::Directory } else { FileType::Unknown };
        parts.extend(notice.file_name().map(|name| (part(name), kind)));
        if reader.is_buffer_empty() {
            return Ok(());
        }
    }
}

fn part(name: &CStr) -> OsString {
    OsStr::from_bytes(name.to_bytes()).into()
}
