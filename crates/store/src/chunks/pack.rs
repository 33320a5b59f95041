//! The format of a pack: a file of chunks, end to end, each after a *label* that gives its id and size. So the
//! index can always be rebuilt from the packs alone. A pack is only appended to, and only by the process that made
//! it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash, encode};

use crate::page_cache::PageCache;

/// The start of every label. The last byte is the format's version.
const MAGIC: [u8; 4] = *b"kpk\x01";
const LABEL_BYTES: usize = 60;

/// Small chunks are written together. A chunk of this size or more goes to the kernel without being copied first.
const BUFFER_BYTES: usize = 64 << 10;

/// Where a chunk is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub pack: u64,
    /// The offset of the chunk's label in the pack.
    pub offset: u32,
    pub size: u32,
}

pub struct Writer {
    pub number: u64,
    pub length: u64,
    file: BufWriter<Arc<File>>,
}

impl Place {
    pub fn end(self) -> u64 {
        u64::from(self.offset) + LABEL_BYTES as u64 + u64::from(self.size)
    }

    /// Where in the pack the chunk's own bytes are, after the label.
    pub fn content(self) -> Range<u64> {
        self.end() - u64::from(self.size)..self.end()
    }

    /// Reads the chunk. `None` if the label is damaged, or the bytes do not match the label's hash.
    pub fn read(self, page_cache: &PageCache, pack: &File) -> io::Result<Option<(ChunkId, Blob)>> {
        Ok(self.read_unchecked(page_cache, pack)?.filter(matches_its_hash))
    }

    /// Like [`Self::read`], but from the device.
    pub fn read_stored(self, page_cache: &PageCache, pack: &Path) -> io::Result<Option<(ChunkId, Blob)>> {
        let entry = page_cache.read_stored(pack, self.offset.into(), LABEL_BYTES + self.size as usize);
        Ok(self.decode(entry?).filter(matches_its_hash))
    }

    /// Like [`Self::read`], but does not check the hash of the bytes.
    pub fn read_unchecked(self, page_cache: &PageCache, pack: &File) -> io::Result<Option<(ChunkId, Blob)>> {
        Ok(self.decode(page_cache.read(pack, self.offset.into(), LABEL_BYTES + self.size as usize)?.into()))
    }

    /// The bytes of this chunk, if they are intact in a stretch of the pack that begins at `start`.
    pub fn find_in(self, stretch: &Bytes, start: u32, id: &ChunkId) -> Option<Blob> {
        let entry = stretch.slice((self.offset - start) as usize..(self.end() - u64::from(start)) as usize);
        let (_, bytes) = self.decode(entry).filter(|found| found.0 == *id && matches_its_hash(found))?;
        Some(bytes)
    }

    fn decode(self, entry: Bytes) -> Option<(ChunkId, Blob)> {
        let id = labelled(&entry).filter(|(_, size)| *size == self.size).map(|(id, _)| id);
        id.map(|id| (id, entry.slice(LABEL_BYTES..).into()))
    }
}

fn matches_its_hash((id, bytes): &(ChunkId, Blob)) -> bool {
    Hash::of_bytes(bytes) == id.hash
}

impl Writer {
    pub fn create(path: &Path, number: u64) -> io::Result<Self> {
        let file = File::create_new(path)?;
        Ok(Self { number, length: 0, file: BufWriter::with_capacity(BUFFER_BYTES, Arc::new(file)) })
    }

    /// The chunk can be read from its place once the writer is flushed.
    pub fn append(&mut self, id: &ChunkId, bytes: &[u8]) -> io::Result<Place> {
        let small = |number: u64| u32::try_from(number).expect("a pack is far smaller than 4 GiB");
        let place = Place { pack: self.number, offset: small(self.length), size: small(bytes.len() as u64) };
        self.file.write_all(&label(id, place.size))?;
        self.file.write_all(bytes)?;
        self.length = place.end();
        Ok(place)
    }

    pub fn flush(&mut self) -> io::Result<Arc<File>> {
        self.file.flush()?;
        Ok(Arc::clone(self.file.get_ref()))
    }
}

/// Goes through a pack from label to label. A chunk that has become a hole still has its label.
pub struct Labels {
    pack: u64,
    file: BufReader<File>,
    at: u64,
    length: u64,
}

impl Labels {
    /// Begins with the label at `at`.
    pub fn new(pack: u64, path: &Path, at: u64) -> io::Result<Self> {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(at))?;
        Ok(Self { pack, at, length: file.metadata()?.len(), file: BufReader::with_capacity(64 << 10, file) })
    }

    /// The next chunk, or `None` at the end of the pack, even an end that a crash has torn. Runs of zeros are
    /// skipped, and any other bytes that are not a label are an error.
    pub fn next(&mut self) -> io::Result<Option<(ChunkId, Place)>> {
        while let zeros @ 1.. = self.file.fill_buf()?.iter().take_while(|byte| **byte == 0).count() {
            self.file.consume(zeros);
            self.at += zeros as u64;
        }
        if self.at + LABEL_BYTES as u64 > self.length {
            return Ok(None);
        }
        let mut bytes = [0; LABEL_BYTES];
        self.file.read_exact(&mut bytes)?;
        let (id, size) = labelled(&bytes).ok_or(io::ErrorKind::InvalidData)?;
        let place =
            Place { pack: self.pack, offset: u32::try_from(self.at).map_err(io::Error::other)?, size };
        self.file.seek_relative(size.into())?;
        self.at = place.end();
        Ok(Some((id, place)).filter(|_| self.at <= self.length))
    }
}

/// Visits every chunk of a pack that has an intact label, and writes nothing.
pub fn each_label(path: &Path, mut visit: impl FnMut(ChunkId, Place)) -> io::Result<()> {
    let mut labels = Labels::new(0, path, 0)?;
    loop {
        let at = labels.at;
        match labels.next() {
            Ok(Some((id, place))) => visit(id, place),
            Ok(None) => return Ok(()),
            Err(_) => {
                let (tail, _) = crate::device::read_around_damage(&File::open(path)?, at..u32::MAX.into())?;
                scan(0, at as u32, &tail).into_iter().for_each(|(id, place)| visit(id, place));
                return Ok(());
            }
        }
    }
}

/// Finds every intact chunk in `tail`, which starts at `offset` of its pack. Damaged bytes are skipped.
pub fn scan(pack: u64, offset: u32, tail: &[u8]) -> Vec<(ChunkId, Place)> {
    let (mut found, mut at) = (Vec::new(), 0);
    while let Some(skipped) = tail[at..].windows(MAGIC.len()).position(|window| window == MAGIC) {
        at += skipped;
        let Some((id, size)) = intact(&tail[at..]) else {
            at += 1;
            continue;
        };
        found.push((id, Place { pack, offset: offset + at as u32, size }));
        at += LABEL_BYTES + size as usize;
    }
    found
}

fn label(id: &ChunkId, size: u32) -> Vec<u8> {
    let mut label = encode(&(MAGIC, id, size));
    label.extend(&Hash::of_bytes(&label).0[..4]);
    label
}

/// The id and size of the chunk at the start of `bytes`, if its label and its content are both intact.
fn intact(bytes: &[u8]) -> Option<(ChunkId, u32)> {
    let (id, size) = labelled(bytes)?;
    (Hash::of_bytes(bytes[LABEL_BYTES..].get(..size as usize)?) == id.hash).then_some((id, size))
}

fn labelled(bytes: &[u8]) -> Option<(ChunkId, u32)> {
    let (_, id, size) = <([u8; 4], ChunkId, u32)>::deserialize(&mut &*bytes).ok()?;
    bytes.starts_with(&label(&id, size)).then_some((id, size))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this test fails, old packs can no longer be read: raise the version in `MAGIC` along with the change.
    #[test]
    fn the_bytes_of_a_label() {
        let label = label(&ChunkId { project: keel_proof::ProjectId(1), hash: Hash([2; 32]) }, 3);
        let fields = [&b"kpk\x01\x01"[..], &[0; 15], &[2; 32], &[3, 0, 0, 0]].concat();
        assert_eq!(label, [&fields[..], &Hash::of_bytes(&fields).0[..4]].concat());
    }
}
