//! Telling an index that is damaged from one that merely cannot be opened now.

use std::ffi::OsStr;
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::{Error, device};

/// How much of the journal is read at once.
const STEP_BYTES: usize = 1 << 20;

/// Opens the index, or else sets it aside and makes a new one. The library has no one error for damage, and panics at some
/// other failures too. So it must fail twice, and nothing but the index's own bytes may explain that.
pub fn open_or_set_aside<T>(folder: &Path, open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    refuse_strays(folder)?;
    let mut why = String::new();
    for _ in 0..2 {
        why = match panic::catch_unwind(AssertUnwindSafe(&open)) {
            Ok(Err(error)) if is_damage(&error) => error.to_string(),
            Ok(opened) => return opened.map_err(|error| Error::reading(folder, error)),
            Err(_) => "opening it panicked".into(),
        };
    }
    if device::space_under(folder).is_some_and(|space| space.total > 0 && !space.has_room_for_state(true)) {
        return Err(io::ErrorKind::StorageFull.into());
    }
    tracing::error!("the index is damaged ({why}): it is set aside, and rebuilt from the packs");
    device::set_aside(folder)?;
    open()
}

/// Whether the library failed because of what its files hold. If one is missing, it may try to make the others again, and
/// if one is empty, it seeks to before its start.
///
/// ⚠ Go by the kind. The library wraps some errors of the system, which hides their codes.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | UnexpectedEof | NotFound | AlreadyExists | InvalidInput)
}

/// Fails at a file or folder that the library would take for its own, and so refuse as damage, or abort at.
fn refuse_strays(folder: &Path) -> io::Result<()> {
    let within = |folder: &Path| -> io::Result<Vec<(PathBuf, bool)>> {
        let entries = device::if_found(fs::read_dir(folder))?.into_iter().flatten();
        entries.map(|entry| entry.and_then(|it| Ok((it.path(), it.file_type()?.is_dir())))).collect()
    };
    let is_number =
        |name: Option<&OsStr>| name.and_then(OsStr::to_str).is_some_and(|it| it.parse::<u64>().is_ok());
    let refuse = |stray| Err(io::Error::other(Error::Stray(stray)));
    for (path, is_folder) in within(folder)? {
        if path.extension().is_some_and(|it| it == "jnl") && (is_folder || !is_number(path.file_stem())) {
            return refuse(path);
        }
    }
    for (keyspace, _) in within(&folder.join("keyspaces"))?.into_iter().filter(|(_, is_folder)| *is_folder) {
        if !is_number(keyspace.file_name()) {
            return refuse(keyspace);
        }
        for (path, is_folder) in within(&keyspace.join("tables"))? {
            if is_folder || !is_number(path.file_name()) {
                return refuse(path);
            }
        }
    }
    Ok(())
}

/// Cuts the newest journal short at its first unreadable page. That is what a failed sync may leave, and the library
/// would refuse the whole index for it.
///
/// ⚠ The page may have been synced after all. Call this only if the index has no only copy of a checkpoint.
pub fn end_journal_where_unreadable(folder: &Path, device: device::Device) -> io::Result<()> {
    let number = |name: &String| name.strip_suffix(".jnl")?.parse::<u64>().ok();
    let names = device::if_found(crate::owner::names_in(folder))?;
    let Some(newest) = names.iter().flatten().filter_map(number).max() else { return Ok(()) };
    let path = folder.join(format!("{newest}.jnl"));
    let journal = device.open_as_stored(&path)?;
    for start in (0..journal.metadata()?.len()).step_by(STEP_BYTES) {
        if let (_, Some(end)) = device::read_around_damage(&journal, start..start + STEP_BYTES as u64)? {
            return fs::File::options().write(true).open(path)?.set_len(end);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::io::ErrorKind::{InvalidData, Other, QuotaExceeded, StorageFull};

    use super::*;

    #[test]
    fn only_damage_that_shows_twice_sets_an_index_aside() {
        let is_set_aside = |(kind, failures)| {
            let (data, left) = (tempfile::tempdir().unwrap(), Cell::new(failures));
            fs::create_dir(data.path().join("index")).unwrap();
            let open = || {
                if left.replace(left.get() - 1) > 0 { Err(io::Error::new(kind, "at path")) } else { Ok(()) }
            };
            _ = open_or_set_aside(&data.path().join("index"), open);
            data.path().join("index.damaged").exists()
        };
        let cases = [(StorageFull, 9), (QuotaExceeded, 9), (Other, 9), (InvalidData, 1), (InvalidData, 2)];
        assert_eq!(cases.map(is_set_aside), [false, false, false, false, true]);
    }
}
