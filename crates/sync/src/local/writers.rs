//! Whether a program has a local file open to write. If such a file is unlinked, the program's later writes succeed,
//! and are in no file.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use keel::Timestamp;
use rustix::fs::SeekFrom;

use super::walk::IN_MEMORY;
use super::write::open_file;
use crate::LocalPath;
use crate::entry::is_over_a_tick_ago;

/// The `statfs` types of NFS, CIFS and SMB 2, which may refuse a lease on a file that nobody has open.
const REMOTE: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// Linux's `F_SETSIG`, which libc lacks.
const SET_SIGNAL: libc::c_int = 10;

/// How long one `write` is taken to last at most, where no lease can show that the file has no writer.
const LONGEST_WRITE_SECONDS: i64 = 3600;

const OWNER_WRITES: u32 = 0o200;

/// ⚠ The `statfs` types on which a lease rules out every writer. On any other it may speak for one machine only, and an
/// overlay grants one on a file that is mapped to write.
const LEASES_HOLD: [u32; 17] = [
    0xef53,      // ext2 to ext4
    0x5846_5342, // XFS
    0x9123_683e, // Btrfs
    0x2fc1_2fc1, // ZFS
    0xf2f5_2010, // F2FS
    0xca45_1a4e, // bcachefs
    0x3153_464a, // JFS
    0x0102_1994, // tmpfs
    0x8584_58f6, // ramfs
    0x4d44,      // FAT
    0x2011_bab0, // exFAT
    0x7366_746e, // ntfs3
    0x482b,      // HFS+
    0x1501_3346, // UDF
    0x9660,      // ISO 9660
    0x7371_7368, // SquashFS
    0xe0f5_e1e2, // EROFS
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Writer {
    Found,
    Absent,
    /// None was found, but a program of another user or on another machine would not have been.
    Unknown,
}

pub(super) fn find_writer(folder: &OwnedFd, name: &OsStr) -> Writer {
    let file = match open_file(folder, name) {
        Ok(file) => file,
        // A link cannot be opened, and has no writers.
        Err(error) if error.raw_os_error() == Some(libc::ELOOP) => return Writer::Absent,
        Err(_) => return Writer::Unknown,
    };
    #[cfg(test)]
    if tests::IS_BLIND.get() {
        return Writer::Unknown;
    }
    judge(&file, try_lease(&file))
}

impl LocalPath {
    /// Whether the kernel says that a program has this file open to write.
    pub(crate) fn is_open(&self) -> bool {
        self.open_to_read().is_ok_and(|file| by_lease(&file, &try_lease(&file)) == Writer::Found)
    }
}

/// Whether this file's bytes may change from now on while its stamp stays as it is. A write moves a file's times when it
/// begins, and not when it ends. So this first waits for a buffered write that is under way. Nothing lets a reader wait for
/// a direct one, or for another machine's.
pub(crate) fn may_change_unseen(file: &File) -> bool {
    // A file that has just changed may do so again within the same tick, and a lease could make that writer's `open` fail.
    let is_busy =
        !file.metadata().is_ok_and(|it| is_over_a_tick_ago(Timestamp { seconds: it.ctime(), nanos: 0 }));
    let writer = if is_busy { Writer::Found } else { by_lease(file, &try_lease(file)) };
    // A writer that is about to open the file must not wait for what follows.
    _ = control(file, libc::F_SETLEASE, libc::F_UNLCK);
    if writer != Writer::Absent {
        await_write(file);
    }
    let began_after = Timestamp::from(keel_net::now()).seconds - LONGEST_WRITE_SECONDS;
    is_on(file, &IN_MEMORY)
        || match writer {
            Writer::Found => true,
            Writer::Absent => false,
            Writer::Unknown => !file.metadata().is_ok_and(|it| it.ctime() < began_after),
        }
}

/// Waits for a buffered write that is under way.
pub(crate) fn await_write(file: &File) {
    // This takes the lock that a write holds, so it works on another user's file too. Its answer does not matter.
    _ = rustix::fs::seek(file, SeekFrom::Data(i64::MAX as u64));
}

fn is_on(file: &File, types: &[u32]) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|it| types.contains(&(it.f_type as u32)))
}

fn by_lease(file: &File, lease: &io::Result<()>) -> Writer {
    let is_on = |types: &[u32]| is_on(file, types);
    match lease {
        Ok(()) if is_on(&LEASES_HOLD) => Writer::Absent,
        Err(error) if error.kind() == io::ErrorKind::WouldBlock && !is_on(&REMOTE) => Writer::Found,
        _ => Writer::Unknown,
    }
}

fn judge(file: &File, lease: io::Result<()>) -> Writer {
    match by_lease(file, &lease) {
        Writer::Unknown if lease.is_err() && has_visible_writer(file) => Writer::Found,
        writer => writer,
    }
}

/// Makes programs that open the file to write wait until the result is dropped. `None` if the file gets no lease.
pub(super) fn hold_writers(folder: &OwnedFd, name: &OsStr) -> Option<File> {
    open_file(folder, name).ok().filter(|file| try_lease(file).is_ok())
}

/// Takes a read lease, which ends when the file is closed. Linux grants that only to the file's owner, and only while
/// nobody has the file open or mapped to write.
fn try_lease(file: &File) -> io::Result<()> {
    // A writer that comes meanwhile is announced by a signal. The usual one would end this process, and SIGURG is
    // ignored.
    control(file, SET_SIGNAL, libc::SIGURG)?;
    control(file, libc::F_SETLEASE, libc::F_RDLCK)
}

#[expect(unsafe_code, reason = "rustix has no leases")]
fn control(file: &File, command: libc::c_int, argument: libc::c_int) -> io::Result<()> {
    // SAFETY: the descriptor is open while `file` is borrowed, and each command of this file takes an integer.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Searches the descriptors of every process that this user may look at. They are compared by name, since following
/// one may hang on a dead server.
fn has_visible_writer(file: &File) -> bool {
    let Ok(name) = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())) else { return false };
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let writes =
        |link: &Path| link.symlink_metadata().is_ok_and(|it| it.permissions().mode() & OWNER_WRITES != 0);
    entries(Path::new("/proc"))
        .flat_map(|process| entries(&process.join("fd")))
        .any(|link| fs::read_link(&link).is_ok_and(|target| target == name) && writes(&link))
}

#[cfg(test)]
pub(super) mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local! {
        /// Hides every writer from this thread, as if it were on another machine.
        pub static IS_BLIND: Cell<bool> = const { Cell::new(false) };
    }

    #[test]
    fn a_file_that_has_just_changed_is_not_at_rest_even_with_no_writer() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let file = File::open(&path).unwrap();
        let changed = Timestamp { seconds: file.metadata().unwrap().ctime(), nanos: 0 };
        assert!(may_change_unseen(&file) || is_over_a_tick_ago(changed));
    }

    #[test]
    fn a_writer_is_found_without_a_lease_and_a_reader_is_not() {
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let reader = File::open(&path).unwrap();
        assert!(has_visible_writer(&reader));
        drop(writer);
        assert!(!has_visible_writer(&reader));
    }

    #[test]
    fn a_file_that_gets_no_lease_is_never_said_to_have_no_writer() {
        // This writer came by another hard link, which hides it as another machine or user would.
        let top = tempfile::tempdir().unwrap();
        let _writer = File::create(top.path().join("a")).unwrap();
        fs::hard_link(top.path().join("a"), top.path().join("b")).unwrap();
        let file = File::open(top.path().join("b")).unwrap();
        for refusal in [io::ErrorKind::PermissionDenied, io::ErrorKind::InvalidInput] {
            assert!(judge(&file, Err(refusal.into())) == Writer::Unknown);
        }
    }
}
