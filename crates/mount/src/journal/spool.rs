//! The bytes that programs have written and Keel does not have yet, in files that are only appended to.
//!
//! So an upload reads a fixed state of a file while its writer goes on, and a small file costs no file of its own.
//!
//! Those files are never synced, so nothing reports a write that their disk has dropped. Every read is checked instead.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use crc_fast::{CrcAlgorithm, Digest};
use parking_lot::Mutex;

const SEGMENT_BYTES: u64 = if cfg!(test) { 4096 } else { 64 << 20 };
const PREFIX: &str = "bytes-";

/// A read is checked in blocks of this size.
const BLOCK_BYTES: u64 = if cfg!(test) { 256 } else { 32 << 10 };

/// The free space that writers leave on the disk. A save must write to the journal and the profile before it frees any.
const RESERVE_BYTES: u64 = 64 << 20;

/// Bytes that were appended to one segment. The segment is kept while any run in memory names it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Run {
    segment: u64,
    pub start: u64,
    pub end: u64,
    /// The states of the segment's running checksum at the two ends, so that neighbours join with no rereading.
    checks: [u64; 2],
    #[borsh(skip)]
    file: Option<Arc<Segment>>,
}

#[derive(Debug)]
struct Segment {
    file: File,
    /// The state of the running checksum at the start of each block that begins inside a run.
    checks: Mutex<BTreeMap<u64, u64>>,
}

pub struct Spool {
    folder: PathBuf,
    segments: BTreeMap<u64, Arc<Segment>>,
    /// The segment that is being appended to, with its length and its checksum's state.
    tail: Option<(u64, u64, u64)>,
}

impl Run {
    pub fn len(&self) -> u64 {
        self.end - self.start
    }

    /// Takes in the run that directly follows this one. Returns false for any other.
    pub fn join(&mut self, next: &Self) -> bool {
        let follows = (self.segment, self.end) == (next.segment, next.start);
        if follows {
            (self.end, self.checks[1]) = (next.end, next.checks[1]);
        }
        follows
    }

    pub fn id(&self) -> (u64, u64, u64) {
        (self.segment, self.start, self.end)
    }

    pub fn contains(&self, other: &Self) -> bool {
        self.segment == other.segment && self.start <= other.start && other.end <= self.end
    }

    /// Fills `buffer` from this position in the segment. It fails unless those are the bytes that were written.
    pub fn read(&self, position: u64, buffer: &mut [u8]) -> io::Result<()> {
        let segment = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let start = self.start.max(position - position % BLOCK_BYTES);
        let end = self.end.min((position + buffer.len() as u64).next_multiple_of(BLOCK_BYTES));
        let mut blocks = vec![0; (end - start) as usize];
        segment.file.read_exact_at(&mut blocks, start)?;
        let [before, after] = [(start, self.start, self.checks[0]), (end, self.end, self.checks[1])].map(
            |(at, edge, state)| {
                if at == edge { Some(state) } else { segment.checks.lock().get(&at).copied() }
            },
        );
        if before.is_none_or(|before| Some(check(before, &blocks)) != after) {
            let why =
                "its disk has lost bytes that were written to this file; write the file again, or remove it";
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        buffer.copy_from_slice(&blocks[(position - start) as usize..][..buffer.len()]);
        Ok(())
    }

    /// Whether the disk has these bytes. After a power cut it may not. A run from the log can be read only after this.
    pub fn is_intact(&self) -> io::Result<bool> {
        let Some(segment) = &self.file else { return Ok(false) };
        let (mut state, mut buffer) = (self.checks[0], vec![0; self.len().clamp(1, 1 << 20) as usize]);
        let mut checks = Vec::new();
        for position in (self.start..self.end).step_by(buffer.len()) {
            let length = buffer.len().min((self.end - position) as usize);
            match segment.file.read_exact_at(&mut buffer[..length], position) {
                Ok(()) => state = check_blocks(state, position, &buffer[..length], &mut checks),
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        let is_intact = state == self.checks[1];
        segment.checks.lock().extend(checks.into_iter().filter(|_| is_intact));
        Ok(is_intact)
    }
}

impl Segment {
    fn new(file: File) -> Arc<Self> {
        Arc::new(Self { file, checks: Mutex::default() })
    }
}

impl Spool {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let mut segments = BTreeMap::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let name = entry.file_name();
            let digits = name.to_str().and_then(|name| name.strip_prefix(PREFIX));
            if let Some(segment) = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok()) {
                segments.insert(segment, Segment::new(File::open(entry.path())?));
            }
        }
        Ok(Self { folder: folder.into(), segments, tail: None })
    }

    /// Gives a run from the log its segment, if that exists.
    pub fn attach(&self, run: &mut Run) {
        run.file = self.segments.get(&run.segment).cloned();
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<Run> {
        let (segment, start, before) = match self.tail {
            Some(tail) if tail.1 < SEGMENT_BYTES => tail,
            _ => self.begin_segment()?,
        };
        let file = self.segments[&segment].clone();
        file.file.write_all_at(bytes, start)?;
        let (end, mut checks) = (start + bytes.len() as u64, Vec::new());
        let after = check_blocks(before, start, bytes, &mut checks);
        file.checks.lock().extend(checks);
        self.tail = Some((segment, end, after));
        Ok(Run { segment, start, end, checks: [before, after], file: Some(file) })
    }

    /// Forgets the segments that no run names, and returns their paths for the caller to delete.
    pub fn take_unused(&mut self) -> Vec<PathBuf> {
        let unused = self.segments.extract_if(.., |_, file| Arc::strong_count(file) == 1);
        let unused = Vec::from_iter(unused.map(|(segment, _)| segment));
        self.tail.take_if(|(segment, ..)| unused.contains(segment));
        Vec::from_iter(unused.into_iter().map(|segment| self.path_of(segment)))
    }

    fn begin_segment(&mut self) -> io::Result<(u64, u64, u64)> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) < SEGMENT_BYTES + RESERVE_BYTES {
            let why =
                format!("its disk needs {} MiB free; see --journals", (SEGMENT_BYTES + RESERVE_BYTES) >> 20);
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        // The log may still name a deleted segment, so no name is used twice.
        let segment = fastrand::u64(..);
        self.segments.insert(segment, Segment::new(File::create_new(self.path_of(segment))?));
        Ok(*self.tail.insert((segment, 0, segment)))
    }

    fn path_of(&self, segment: u64) -> PathBuf {
        self.folder.join(format!("{PREFIX}{segment:016x}"))
    }
}

/// As [`check`], for bytes at this position in a segment. It notes the state at each end of a block.
fn check_blocks(mut state: u64, mut position: u64, mut bytes: &[u8], checks: &mut Vec<(u64, u64)>) -> u64 {
    while let Some((block, rest)) = bytes.split_at_checked((BLOCK_BYTES - position % BLOCK_BYTES) as usize) {
        (state, position, bytes) = (check(state, block), position + block.len() as u64, rest);
        checks.push((position, state));
    }
    check(state, bytes)
}

fn check(state: u64, bytes: &[u8]) -> u64 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, state);
    digest.update(bytes);
    digest.get_state()
}
