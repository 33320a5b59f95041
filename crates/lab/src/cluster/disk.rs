//! What the disk faults do to a server's data folder. The server's identity key lies outside that folder, and
//! survives.

use std::fs::{self, File};
use std::io::{ErrorKind, Result};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::RngExt;
use rustix::fs::{Advice, fadvise};

use crate::plan::Rng;

/// `corrupt_disk` changes one byte in every span of this length, in every file.
const SPAN_BYTES: u64 = 64 * 1024;

/// Even a short file gets this many changes, since a single one might fall in a tail that is never read.
const LEAST_CHANGES: u64 = 4;

pub(super) fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

pub(super) fn keep_old(data: &Path) -> Result<()> {
    copy(data, &data.with_extension("old"))
}

pub(super) fn restore_old(data: &Path) -> Result<()> {
    copy(&data.with_extension("old"), data)
}

pub(super) fn corrupt(data: &Path, mut rng: Rng) -> Result<()> {
    for path in entries(data)?.iter().filter(|path| path.is_file()) {
        let file = File::options().read(true).write(true).open(path)?;
        let length = file.metadata()?.len();
        let span = length.div_ceil(LEAST_CHANGES).clamp(1, SPAN_BYTES);
        for start in (0..length).step_by(span as usize) {
            let (at, mut byte) = (rng.random_range(start..length.min(start + span)), [0]);
            file.read_exact_at(&mut byte, at)?;
            file.write_all_at(&[byte[0] ^ rng.random_range(1..=u8::MAX)], at)?;
        }
    }
    Ok(())
}

/// The disk space that the folder's files take. The server may be deleting some of them meanwhile.
pub(super) fn bytes(folder: &Path) -> u64 {
    let space = |path: &PathBuf| Some(path.metadata().ok().filter(fs::Metadata::is_file)?.blocks() * 512);
    entries(folder).unwrap_or_default().iter().filter_map(space).sum()
}

/// Evicts the folder's files from the page cache, except for dirty pages. The server may be deleting files
/// meanwhile.
pub(super) fn drop_from_page_cache(data: &Path) {
    for file in entries(data).unwrap_or_default().iter().filter_map(|path| File::open(path).ok()) {
        _ = fadvise(file, 0, None, Advice::DontNeed);
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    let entries = entries(from)?;
    remove(to)?;
    fs::create_dir(to)?;
    for path in entries {
        let target = to.join(path.strip_prefix(from).expect("it was found there"));
        if path.is_dir() { fs::create_dir(target)? } else { fs::copy(&path, target).map(drop)? }
    }
    Ok(())
}

/// Everything below a folder, sorted, so that each folder comes before what it holds.
fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in folder.read_dir()? {
        let path = entry?.path();
        if path.is_dir() {
            found.extend(entries(&path)?);
        }
        found.push(path);
    }
    found.sort();
    Ok(found)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn damage_reaches_every_stretch_and_the_old_disk_undoes_it() {
        let folder = tempfile::tempdir().unwrap();
        let (data, zeros) = (folder.path().join("data"), vec![0; 1 << 20]);
        fs::create_dir_all(data.join("log")).unwrap();
        fs::write(data.join("log/0"), &zeros).unwrap();
        keep_old(&data).unwrap();

        corrupt(&data, Rng::seed_from_u64(1)).unwrap();
        let damaged = fs::read(data.join("log/0")).unwrap();
        assert!(damaged.chunks(SPAN_BYTES as usize).all(|span| span.iter().any(|byte| *byte != 0)));

        fs::write(data.join("log/1"), "newer").unwrap();
        restore_old(&data).unwrap();
        assert_eq!(fs::read(data.join("log/0")).unwrap(), zeros);
        assert!(!data.join("log/1").exists());
    }
}
