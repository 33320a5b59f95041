//! The vote log: records appended in groups, one sync for each group.
//!
//! A member that forgets a vote and signs again is a liar, so recovery has only two results. Either it
//! returns every record that was ever synced and not forgotten, or it returns none, which is amnesia.
//!
//! - One group is in flight at a time, so only the last can be torn.
//! - A segment's header says how far it was synced. What is unreadable before that is damage, not a tear.
//! - A group lists the chunks written with it, which are synced at the same time in another file. A last
//!   group whose chunks did not survive counts as torn.
//! - A segment gets its name only once its header and first group are synced.
//! - Forgotten records linger, in a segment that is still in use or is kept for reuse, unless they are shredded.
//!
//! The disk is trusted to write a 512-byte sector whole or not at all.

mod files;
mod format;
mod memory;
mod recovery;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::{io, mem};

use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash};

pub use files::Files;
pub(crate) use files::Folder;
pub use memory::MemoryFiles;

use format::{FIRST_GROUP, Group, Header};

/// The name of a new file until it is a segment. Segments count from 1.
const SCRATCH: u64 = 0;

/// Forgotten segments kept for reuse, because overwriting syncs faster than appending.
const SPARES: usize = 8;

pub struct Log<F> {
    files: F,
    segment_bytes: u64,
    /// The segments with records that are still needed, oldest first.
    segments: VecDeque<Header>,
    spares: Vec<u64>,
    /// The checksum of the last group written, and the number of the next record.
    chain: Hash,
    written: u64,
    mark: u64,
    /// A segment that begins before this record is never reused.
    shred_below: u64,
    /// Spares that are to be removed instead.
    shredded: Vec<u64>,
    /// What was appended since the last write.
    next: Group,
    in_flight: Option<Flight>,
}

/// A group that is written and not yet synced.
struct Flight {
    file: u64,
    end: u64,
    floor: u64,
}

impl<F: Files> Log<F> {
    /// Recovers the records, and makes sure that they stay. `survived` tells whether a chunk is durable.
    /// A log of a later format is an error of kind [`io::ErrorKind::Unsupported`].
    pub fn open(
        mut files: F,
        segment_bytes: u64,
        survived: impl Fn(&ChunkId) -> bool,
    ) -> io::Result<(Self, Vec<Blob>)> {
        let found = match recovery::scan(&files, survived)? {
            Ok(found) => found,
            Err(damage) => {
                tracing::error!("the vote log is damaged ({damage}): it is set aside, with its voting key");
                files.set_aside()?;
                recovery::Found::default()
            }
        };
        let mut log = Self {
            files,
            segment_bytes,
            segments: found.segments,
            spares: found.spares,
            chain: found.chain,
            written: found.floor + found.records.len() as u64,
            mark: found.floor,
            shred_below: 0,
            shredded: Vec::new(),
            next: Group { floor: found.floor, ..Group::default() },
            in_flight: None,
        };
        if let Some(last) = log.segments.back() {
            // An empty group overwrites the tail that was cut, and its sync covers what a killed
            // process left in the page cache.
            log.write_group(last.number, last.synced)?;
            log.files.sync_names()?;
            log.sync()?;
        }
        Ok((log, found.records))
    }

    pub fn append(&mut self, record: Blob) {
        self.next.records.push(record);
    }

    /// The caller syncs this chunk along with the next group, before it calls [`Log::settle`].
    pub fn accompany(&mut self, chunk: ChunkId) {
        self.next.chunks.push(chunk);
    }

    pub fn mark(&mut self) {
        self.mark = self.written + self.next.records.len() as u64;
    }

    /// Drops the records before the latest mark, with the next group.
    pub fn forget(&mut self) {
        self.next.floor = self.mark;
    }

    /// Once the records appended so far are forgotten, every file that ever held one is removed.
    pub fn shred(&mut self) {
        self.shred_below = self.written + self.next.records.len() as u64;
        self.shredded.append(&mut self.spares);
    }

    /// Writes what was appended as one group, if there is any record.
    pub fn write(&mut self) -> io::Result<()> {
        assert!(self.in_flight.is_none(), "one group is in flight at a time");
        if self.next.records.is_empty() {
            self.next.chunks.clear();
            return Ok(());
        }
        let closed = |last: &Header| last.first_record < self.shred_below && self.shred_below <= self.written;
        match self.segments.back() {
            Some(last) if last.synced < self.segment_bytes && !closed(last) => {
                self.write_group(last.number, last.synced)
            }
            _ => self.start_segment(),
        }
    }

    /// Makes the group in flight durable. Its chunks may be syncing meanwhile.
    pub fn flush(&mut self) -> io::Result<()> {
        self.in_flight.as_ref().map_or(Ok(()), |flight| self.files.sync(flight.file))
    }

    /// Records that the group in flight and its chunks are durable, as they must be by now.
    pub fn settle(&mut self) -> io::Result<()> {
        let Some(Flight { file, end, floor }) = self.in_flight.take() else { return Ok(()) };
        let last = self.segments.back_mut().expect("a group is written to a segment");
        last.synced = end;
        let (number, header) = (last.number, last.encode());
        if file != number {
            self.name_segment(file, number)?;
        }
        // This reaches the disk with the next sync, at no cost to this one.
        self.files.write(number, 0, &header)?;
        self.retire_below(floor)
    }

    /// Flushes and settles, for a caller whose chunks are durable already.
    pub fn sync(&mut self) -> io::Result<()> {
        self.flush()?;
        self.settle()
    }

    fn write_group(&mut self, file: u64, offset: u64) -> io::Result<()> {
        let floor = self.next.floor;
        let group = mem::replace(&mut self.next, Group { floor, ..Group::default() });
        let (bytes, chain) = group.encode(self.chain);
        self.chain = chain;
        self.written += group.records.len() as u64;
        self.in_flight = Some(Flight { file, end: offset + bytes.len() as u64, floor });
        self.files.write(file, offset, &bytes)
    }

    fn start_segment(&mut self) -> io::Result<()> {
        let header = Header {
            number: self.segments.back().map_or(1, |last| last.number + 1),
            first_record: self.written,
            chain: self.chain,
            synced: FIRST_GROUP,
            continued: false,
        };
        let file = self.spares.pop().unwrap_or(SCRATCH);
        self.files.write(file, 0, &header.encode())?;
        self.segments.push_back(header);
        self.write_group(file, FIRST_GROUP)
    }

    fn name_segment(&mut self, file: u64, number: u64) -> io::Result<()> {
        self.files.rename(file, number)?;
        self.files.sync_names()?;
        // Without this, losing the new segment would look like a log that ends with the old one.
        let Some(previous) = self.segments.iter_mut().nth_back(1) else { return Ok(()) };
        previous.continued = true;
        self.files.write(previous.number, 0, &previous.encode())
    }

    fn retire_below(&mut self, floor: u64) -> io::Result<()> {
        while self.segments.get(1).is_some_and(|second| second.first_record <= floor) {
            let reusable = self.segments[0].first_record >= self.shred_below;
            let heap = if reusable { &mut self.spares } else { &mut self.shredded };
            heap.extend(self.segments.pop_front().map(|oldest| oldest.number));
        }
        let surplus = self.spares.drain(SPARES.min(self.spares.len())..);
        surplus.chain(self.shredded.drain(..)).try_for_each(|file| self.files.remove(file))
    }
}
