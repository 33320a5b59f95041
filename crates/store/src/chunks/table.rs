//! A pack's table: the list of its chunks, in a file of its own. A lost index is rebuilt from the tables, and the scrub
//! learns from them what a pack should hold.
//!
//! ```text
//! table   = (length:u32 checksum:[u8; 32] section)*
//! section = pack:u64 start:u32 end:u32 count:u32 (project:u128 hash:[u8; 32] offset:u32 size:u32)*
//! ```
//!
//! Each section covers the stretch of the pack that follows the last one's. A table can be made again from its pack, so
//! it is never synced, and it ends where it is damaged. It still lists the chunks that have been discarded.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use keel_proof::content::ChunkId;
use keel_proof::{Hash, encode};

use super::Place;

const HEADER_BYTES: usize = 36;
pub const ENTRY_BYTES: u64 = 56;
const SECTION_CHUNKS: usize = 8192;

pub struct PackTable {
    pub path: PathBuf,
    pub pack: u64,
}

pub struct Section {
    pub start: u64,
    pub end: u64,
    /// In the order of their offsets.
    pub chunks: Vec<(ChunkId, Place)>,
}

type Stored = (u64, u32, u32, Vec<(ChunkId, u32, u32)>);

impl PackTable {
    /// The section at this position in the table, and the position of the next. `None` if it is absent or damaged.
    pub fn read(&self, position: u64) -> Option<(Section, u64)> {
        let (file, mut header) = (File::open(&self.path).ok()?, [0; HEADER_BYTES]);
        file.read_exact_at(&mut header, position).ok()?;
        let (length, checksum): (u32, Hash) = borsh::from_slice(&header).ok()?;
        let mut bytes = vec![0; (length as usize).min((SECTION_CHUNKS + 1) * ENTRY_BYTES as usize)];
        file.read_exact_at(&mut bytes, position + HEADER_BYTES as u64).ok()?;
        let stored = borsh::from_slice::<Stored>(&bytes).ok().filter(|_| Hash::of_bytes(&bytes) == checksum);
        let (pack, start, end, entries) = stored.filter(|(pack, ..)| *pack == self.pack)?;
        let chunks =
            entries.into_iter().map(|(id, offset, size)| (id, Place { pack, offset, size })).collect();
        Some((
            Section { start: start.into(), end: end.into(), chunks },
            position + (HEADER_BYTES + bytes.len()) as u64,
        ))
    }

    /// The sections that lie within a pack of this length, each with the position that follows it.
    pub fn sections(&self, length: u64) -> impl Iterator<Item = (Section, u64)> {
        let (mut position, mut covered) = (0, 0);
        std::iter::from_fn(move || {
            let (section, next) =
                self.read(position).filter(|(it, _)| it.start == covered && it.end <= length)?;
            (position, covered) = (next, section.end);
            Some((section, next))
        })
    }

    /// Adds the chunks of the stretch from `start` to `end`.
    pub fn append(&self, mut start: u64, end: u64, chunks: &[(ChunkId, Place)]) {
        let (mut bytes, mut rest) = (Vec::new(), chunks);
        while start < end {
            let piece;
            (piece, rest) = rest.split_at(rest.len().min(SECTION_CHUNKS));
            let next = rest.first().map_or(end, |(_, place)| place.offset.into());
            let entries = piece.iter().map(|(id, place)| (*id, place.offset, place.size)).collect();
            let stored: Stored = (self.pack, start as u32, next as u32, entries);
            let section = encode(&stored);
            bytes.extend(encode(&(section.len() as u32, Hash::of_bytes(&section))));
            bytes.extend(section);
            start = next;
        }
        self.change(|mut file| file.write_all(&bytes));
    }

    /// Drops the sections from this position on.
    pub fn cut(&self, position: u64) {
        self.change(|file| file.set_len(position));
    }

    pub fn remove(&self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    fn change(&self, change: impl FnOnce(File) -> io::Result<()>) {
        if let Err(error) = File::options().create(true).append(true).open(&self.path).and_then(change) {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chunk(nth: u32) -> (ChunkId, Place) {
        (
            ChunkId { project: keel_proof::ProjectId(1), hash: Hash([2; 32]) },
            Place { pack: 3, offset: 64 * nth, size: 4 },
        )
    }

    /// These bytes are stored. If they must change, raise the data folder's format too.
    #[test]
    fn the_bytes_of_a_table() {
        let folder = tempfile::tempdir().unwrap();
        let table = PackTable { path: folder.path().join("table"), pack: 3 };
        table.append(64, 128, &[chunk(1)]);
        let section = encode(&(3u64, 64u32, 128u32, 1u32, 1u128, [2u8; 32], 64u32, 4u32));
        assert_eq!(
            fs::read(&table.path).unwrap(),
            [encode(&(76u32, Hash::of_bytes(&section))), section].concat()
        );
    }

    #[test]
    fn a_table_ends_where_it_is_damaged_or_has_a_gap() {
        let folder = tempfile::tempdir().unwrap();
        let table = PackTable { path: folder.path().join("table"), pack: 3 };
        let listed = || Vec::from_iter(table.sections(u64::MAX).flat_map(|(section, _)| section.chunks));
        for nth in [0, 1, 3] {
            table.append(64 * u64::from(nth), chunk(nth).1.end(), &[chunk(nth)]);
        }
        let whole = fs::read(&table.path).unwrap();
        for at in 0..whole.len() {
            for damaged in [whole[..at].to_vec(), [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat()] {
                fs::write(&table.path, damaged).unwrap();
                assert_eq!(listed(), [chunk(0), chunk(1)][..at / (whole.len() / 3)]);
            }
        }
        let many = Vec::from_iter((0..20_000).map(chunk));
        table.cut(0);
        table.append(0, 64 * 20_000, &many);
        assert_eq!(listed(), many);
    }
}
