//! Reads a large file as it was at one moment, while its program appends to it and rewrites a few parts, such as a header.
//!
//! The file is hashed. Its *busy* blocks and its end are then read twice in quick succession, until both readings agree, and
//! are held in memory. The moment lies between those two. ⚠ Every other block is read later, and must still have its hash.
//! So only local readings fix the moment, and the upload may take any time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use keel::Bytes;
use keel_client::{Md5, Staged, User};
use keel_proof::Key;
use tokio_util::io::StreamReader;

use super::Changed;
use crate::local::await_write;
use crate::{LocalEntry, LocalPath, on_disk};

const BLOCK_BYTES: usize = 1 << 20;

/// The last blocks count as busy, since a writer goes back to its newest index.
const END_BLOCKS: usize = 4;

/// The most busy blocks that are held, and the most of the end.
const HELD_BLOCKS: usize = 32;

/// How often the file is hashed, and how often its busy blocks are then read.
const TRIES: usize = 3;
const READINGS: usize = 8;

type Hashes = Vec<blake3::Hash>;

struct Moment {
    file: Arc<File>,
    /// The file just before its moment.
    entry: LocalEntry,
    hashes: Hashes,
    held: BTreeMap<usize, Bytes>,
    /// Whether a block that is not held has been found with another hash.
    has_moved: AtomicBool,
}

/// Returns what was staged, and the file as it was just before the moment.
pub async fn stage(
    user: &User,
    key: &Key,
    file: File,
    path: &LocalPath,
    md5: &mut Md5,
) -> Result<(Staged, LocalEntry)> {
    let file = Arc::new(file);
    let mut busy = BTreeSet::from([0]);
    let mut earlier = Hashes::new();
    for _ in 0..TRIES {
        let hashed = file.clone();
        let hashes = on_disk(move || Ok(hash_blocks(&hashed)?)).await?;
        busy.extend((0..earlier.len()).filter(|at| hashes.get(*at) != earlier.get(*at)));
        ensure!(busy.len() <= HELD_BLOCKS, Changed);
        earlier.clone_from(&hashes);
        let (file, path, busy) = (file.clone(), path.clone(), busy.clone());
        let moment = Arc::new(on_disk(move || Moment::take(file, &path, hashes, &busy)).await?);
        let blocks = stream::iter(0..moment.blocks()).map(|at| {
            let moment = moment.clone();
            async move { tokio::task::spawn_blocking(move || moment.block(at)).await? }
        });
        *md5 = Md5::default();
        let staged = user.stage(key, md5.watch(StreamReader::new(Box::pin(blocks.buffered(2))))).await;
        if !moment.has_moved.load(Ordering::Relaxed) {
            return Ok((staged?, moment.entry.clone()));
        }
    }
    Err(Changed.into())
}

impl Moment {
    fn take(file: Arc<File>, path: &LocalPath, hashes: Hashes, busy: &BTreeSet<usize>) -> Result<Self> {
        let end = hashes.len().saturating_sub(END_BLOCKS);
        for _ in 0..READINGS {
            let entry = LocalEntry { is_settled: false, ..path.entry_of(&file)? };
            let mut held = BTreeMap::new();
            // The end comes last, so that it has all that a header tells of.
            for at in busy.range(..end).copied().chain(end..end + HELD_BLOCKS) {
                let block = read_block(&file, at, BLOCK_BYTES)?;
                let is_last = block.len() < BLOCK_BYTES;
                ensure!(!is_last || at >= end, Changed);
                held.insert(at, block);
                if is_last {
                    break;
                }
            }
            await_write(&file);
            if is_unchanged(&file, &held)? {
                return Ok(Self { file, entry, hashes, held, has_moved: AtomicBool::new(false) });
            }
        }
        Err(Changed.into())
    }

    fn blocks(&self) -> usize {
        self.held.last_key_value().map_or(0, |(last, _)| last + 1)
    }

    fn block(&self, at: usize) -> io::Result<Bytes> {
        if let Some(block) = self.held.get(&at) {
            return Ok(block.clone());
        }
        let block = read_block(&self.file, at, BLOCK_BYTES)?;
        if self.hashes.get(at) != Some(&blake3::hash(&block)) {
            self.has_moved.store(true, Ordering::Relaxed);
            return Err(io::Error::other(Changed));
        }
        Ok(block)
    }
}

fn is_unchanged(file: &File, held: &BTreeMap<usize, Bytes>) -> io::Result<bool> {
    for (at, block) in held {
        if read_block(file, *at, block.len())? != block {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Those of the whole blocks that the file has now.
fn hash_blocks(file: &File) -> io::Result<Hashes> {
    let blocks = file.metadata()?.len() / BLOCK_BYTES as u64;
    (0..blocks as usize).map(|at| Ok(blake3::hash(&read_block(file, at, BLOCK_BYTES)?))).collect()
}

/// It has fewer bytes than are `wanted` only at the file's end.
fn read_block(file: &File, at: usize, wanted: usize) -> io::Result<Bytes> {
    let mut block = vec![0; wanted];
    let mut filled = 0;
    while filled < wanted {
        match file.read_at(&mut block[filled..], at as u64 * BLOCK_BYTES as u64 + filled as u64)? {
            0 => break,
            read => filled += read,
        }
    }
    block.truncate(filled);
    Ok(block.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_keeps_its_busy_blocks_and_notices_a_change_in_any_other() {
        let written = tempfile::NamedTempFile::new().unwrap();
        let file = Arc::new(written.reopen().unwrap());
        let mark = |at: usize, byte| file.write_all_at(&[byte], (at * BLOCK_BYTES) as u64).unwrap();
        mark(9, 1);
        let hashes = hash_blocks(&file).unwrap();
        [0, 8, 10].into_iter().for_each(|at| mark(at, 2));
        let path = LocalPath::typed(written.path()).unwrap();
        let moment = Moment::take(file.clone(), &path, hashes, &BTreeSet::from([0])).unwrap();
        [0, 2, 8, 10, 11].into_iter().for_each(|at| mark(at, 3));

        let first_bytes =
            Vec::from_iter((0..moment.blocks()).map(|at| moment.block(at).ok().map(|it| it[0])));
        let mut expected = [2, 0, 0, 0, 0, 0, 0, 0, 2, 1, 2].map(Some);
        expected[2] = None;
        assert_eq!(first_bytes, expected);
        assert!(!is_unchanged(&file, &moment.held).unwrap());
    }
}
