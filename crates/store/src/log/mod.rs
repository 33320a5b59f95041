//! The vote log: a write-ahead log whose records are appended in groups, with one sync for each group.
//!
//! A member that forgets a vote and signs again counts as a liar. So recovery has only two results: it returns
//! every record that was ever synced and not forgotten, or it returns no record at all. In the second case the
//! voting keys are lost too.
//!
//! - Only one group at a time is written and not yet synced, so only the last group can be torn.
//! - A segment's header says how far the segment was synced. A bad group before that point is damage, and
//!   not a torn write. A read error is neither: the log does not open, and stays as it is.
//! - A group also carries the chunks that were written with its records. Recovery returns those chunks until they
//!   have been *flushed*, which means synced in a pack.
//! - A segment gets its file name only once its header and its first group are synced.
//! - Forgotten records may remain in a segment that is still in use or is kept for reuse, unless they are shredded.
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
pub use recovery::Contents;
pub(crate) use recovery::scan;

use format::{FIRST_GROUP, Group, Header, PAGE, SCRATCH};

/// The most bytes of chunks that one group carries. Writing more to the log would take longer than waiting for the
/// pack's sync. The limit also keeps a disk that is falling behind from writing everything twice.
pub(crate) const CARRIED_BYTES: usize = 512 << 10;

pub struct Log<F> {
    files: F,
    segment_bytes: u64,
    /// The segments with records that are still needed, oldest first.
    segments: VecDeque<Header>,
    /// Files of forgotten segments, kept for reuse because overwriting a file syncs faster than appending to one.
    spares: Vec<u64>,
    /// How many spares to keep: one more than the number of segments that were last forgotten at once.
    spares_wanted: usize,
    /// The number of the first record of each group whose chunks are not yet flushed.
    unflushed: VecDeque<u64>,
    /// The checksum of the last group written.
    chain: Hash,
    /// How many records have been written, which is also the next record's number.
    written: u64,
    /// The number of the first record after the latest mark.
    mark: u64,
    /// A segment that begins before this record is deleted, and never reused.
    shred_below: u64,
    /// Files that must be deleted because of a shred.
    shredded: Vec<u64>,
    /// What was appended since the last write.
    next: Group,
    in_flight: Option<UnsyncedGroup>,
}

/// A point in the log, which stands for all the groups written before it.
#[derive(Clone, Copy)]
pub struct Progress(pub(crate) u64);

/// A group that is written and not yet synced.
struct UnsyncedGroup {
    file: u64,
    end: u64,
    needed_from: u64,
}

impl<F: Files> Log<F> {
    /// Recovers the log's records, and syncs them so that a later crash cannot lose them. A damaged log is set
    /// aside, and opens empty. A log of another format or server is an error of kind
    /// [`io::ErrorKind::Unsupported`].
    pub fn open(mut files: F, segment_bytes: u64) -> io::Result<(Self, Contents)> {
        let found = match recovery::scan(&files)? {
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
            spares_wanted: found.spares.len(),
            spares: found.spares,
            unflushed: found.unflushed_from.into_iter().collect(),
            chain: found.chain,
            written: found.floor + found.contents.records.len() as u64,
            mark: found.floor,
            shred_below: 0,
            shredded: Vec::new(),
            next: Group { floor: found.floor, ..Group::default() },
            in_flight: None,
        };
        if let Some(last) = log.segments.back() {
            // Write an empty group over any torn tail. Its sync also covers whatever a killed process left only in
            // the page cache.
            log.write_group(last.number, last.synced)?;
            log.files.sync_names()?;
            log.sync().and_then(|()| log.tidy())?;
        }
        Ok((log, found.contents))
    }

    pub fn append(&mut self, record: Blob) {
        self.next.records.push(record);
    }

    /// Adds a chunk to the next group.
    pub fn carry(&mut self, id: ChunkId, bytes: Blob) {
        self.next.chunks.push((id, bytes));
    }

    /// Whether the next group cannot carry its chunks. The caller must then flush the chunks, and call
    /// [`Self::unload`].
    pub fn is_overloaded(&self) -> bool {
        let Group { chunks, records, .. } = &self.next;
        // Unflushed groups are tracked by their first record, so a group without records can carry no chunks.
        !chunks.is_empty() && records.is_empty()
            || chunks.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > CARRIED_BYTES
    }

    /// Drops the chunks from the next group.
    pub fn unload(&mut self) {
        self.next.chunks.clear();
    }

    pub fn progress(&self) -> Progress {
        Progress(self.written)
    }

    /// Records that the chunks of all groups before this point are durable in a pack.
    pub fn flushed(&mut self, Progress(before): Progress) {
        self.unflushed.retain(|first| *first >= before);
    }

    pub fn mark(&mut self) {
        self.mark = self.written + self.next.records.len() as u64;
    }

    /// Drops the records before the latest mark. This takes effect when the next group is synced.
    pub fn forget(&mut self) {
        self.next.floor = self.mark;
    }

    /// Arranges that every file which ever held one of the records so far is deleted, once those records are
    /// forgotten.
    pub fn shred(&mut self) {
        self.shred_below = self.written + self.next.records.len() as u64;
        self.shredded.append(&mut self.spares);
    }

    /// Writes what was appended as one group, if there is any record.
    pub fn write(&mut self) -> io::Result<()> {
        assert!(self.in_flight.is_none(), "one group is in flight at a time");
        assert!(!self.is_overloaded(), "the caller flushes what a group cannot carry");
        if self.next.records.is_empty() {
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

    pub fn has_group_in_flight(&self) -> bool {
        self.in_flight.is_some()
    }

    /// Makes the group in flight durable.
    pub fn sync(&mut self) -> io::Result<()> {
        let Some(UnsyncedGroup { file, end, needed_from }) = self.in_flight.take() else { return Ok(()) };
        let last = self.segments.back_mut().expect("a group is written to a segment");
        if let Err(error) = self.files.sync(file) {
            // The pages that were lost may be unreadable from now on, and the next start would take that for damage.
            // Only we know that nothing rests on them.
            self.files.truncate(file, if file == last.number { last.synced } else { 0 }).ok();
            return Err(error);
        }
        last.synced = end;
        let (number, header) = (last.number, last.encode());
        if file != number {
            self.name_segment(file, number)?;
        }
        // Record in the header how far the segment is synced. This write reaches the disk with the next sync, and
        // so does not slow this one.
        self.files.write(number, 0, &header)?;
        self.retire_below(needed_from)
    }

    /// Starts the next segment, or deletes a surplus spare. Call this right after a sync, so that the work does not
    /// delay a later one.
    pub fn tidy(&mut self) -> io::Result<()> {
        if self.segments.back().is_some_and(|last| last.synced >= self.segment_bytes) {
            self.start_segment().and_then(|()| self.sync())
        } else {
            let surplus = self.spares.len() > self.spares_wanted;
            self.spares.pop_if(|_| surplus).map_or(Ok(()), |spare| self.files.remove(spare))
        }
    }

    fn write_group(&mut self, file: u64, offset: u64) -> io::Result<()> {
        if !self.next.chunks.is_empty() {
            self.unflushed.push_back(self.written);
        }
        self.next.unflushed_from = self.unflushed.front().copied();
        let floor = self.next.floor;
        let group = mem::replace(&mut self.next, Group { floor, ..Group::default() });
        let (mut bytes, chain) = group.encode(self.chain);
        self.chain = chain;
        self.written += group.records.len() as u64;
        let end = offset + bytes.len() as u64;
        self.in_flight = Some(UnsyncedGroup { file, end, needed_from: group.needed_from() });
        // Pad to a whole page. To change part of a page that is not cached, the kernel would first read the page
        // from the device.
        bytes.resize((end.next_multiple_of(PAGE) - offset) as usize, 0);
        self.files.write(file, offset, &bytes)
    }

    fn start_segment(&mut self) -> io::Result<()> {
        let header = Header {
            number: self.segments.back().map_or(1, |last| last.number + 1),
            first_record: self.written,
            chain: self.chain,
            synced: FIRST_GROUP,
            continued: false,
            owner: self.files.owner(),
        };
        let file = self.spares.pop().unwrap_or(SCRATCH);
        self.files.write(file, 0, &header.encode())?;
        self.segments.push_back(header);
        self.write_group(file, FIRST_GROUP)
    }

    fn name_segment(&mut self, file: u64, number: u64) -> io::Result<()> {
        self.files.rename(file, number)?;
        self.files.sync_names()?;
        // Mark the previous segment as continued. Otherwise the loss of the new segment would look like a log that
        // ends with the previous one.
        let Some(previous) = self.segments.iter_mut().nth_back(1) else { return Ok(()) };
        previous.continued = true;
        self.files.write(previous.number, 0, &previous.encode())
    }

    fn retire_below(&mut self, floor: u64) -> io::Result<()> {
        let before = self.segments.len();
        while self.segments.get(1).is_some_and(|second| second.first_record <= floor) {
            let reusable = self.segments[0].first_record >= self.shred_below;
            let heap = if reusable { &mut self.spares } else { &mut self.shredded };
            heap.extend(self.segments.pop_front().map(|oldest| oldest.number));
        }
        if self.segments.len() < before {
            self.spares_wanted = before - self.segments.len() + 1;
        }
        self.shredded.drain(..).try_for_each(|file| self.files.remove(file))
    }
}
