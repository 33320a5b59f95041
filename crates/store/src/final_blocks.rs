//! The final blocks that a member keeps for those that are behind (rule R7).
//!
//! ```text
//! blocks/RING/ABOVE-TIME = (checksum:[u8; 32] top:u64 length:u32 run)*
//! ```
//!
//! A file's runs follow each other, from the height `ABOVE` and the ring's time `TIME` on. They can be done without, so
//! no writer waits for them, and an error only leaves a gap. A start never appends to an earlier file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::BorshDeserialize;
use keel_machine::Run;
use keel_proof::{Hash, Height, RingId, Time, encode};
use parking_lot::{Condvar, Mutex};

use crate::device::{self, Device};

/// A file ends at this size, or once it spans this much of its ring's time. It is read and deleted whole.
const FILE_BYTES: u64 = 1 << 20;
const FILE_SPAN: Duration = Duration::from_secs(120);

/// All rings' files may take this part of the disk, up to the limit.
const DISK_ONE_IN: u64 = 64;
const MOST_BYTES: u64 = 16 << 30;

/// The thread is woken once this many blocks and entries wait. Beyond the second number, more are dropped.
const WAKING_ITEMS: usize = 512;
const MOST_ITEMS: usize = 256 * 1024;

/// For each ring, the times of the blocks to keep.
type Times = BTreeMap<RingId, RangeInclusive<Time>>;

pub struct FinalBlocks {
    folder: PathBuf,
    device: Device,
    waiting: Mutex<Waiting>,
    woken: Condvar,
    rings: Mutex<BTreeMap<RingId, Files>>,
}

#[derive(Default)]
struct Waiting {
    runs: Vec<(RingId, Run)>,
    items: usize,
    times: Option<Times>,
    is_closed: bool,
}

/// One ring's files.
#[derive(Default)]
struct Files {
    by_height: BTreeMap<Height, Segment>,
    /// The height at which the last file ends, while it takes more runs.
    open_at: Option<Height>,
    /// The files that have requests which are not synced.
    unsynced: BTreeSet<Height>,
}

#[derive(Clone, Copy)]
struct Segment {
    time: Time,
    bytes: u64,
}

impl FinalBlocks {
    pub fn open(folder: PathBuf, device: Device) -> Self {
        let mut rings = BTreeMap::new();
        for ring in device::numbers_in(&folder).unwrap_or_default() {
            let entries = fs::read_dir(device::numbered(&folder, ring)).into_iter().flatten().flatten();
            let by_height = entries.filter_map(|entry| Segment::of(&entry.path())).collect();
            rings.insert(RingId(ring), Files { by_height, ..Files::default() });
        }
        Self { folder, device, waiting: Mutex::default(), woken: Condvar::new(), rings: Mutex::new(rings) }
    }

    pub fn add(&self, ring: RingId, run: Run) {
        let mut waiting = self.waiting.lock();
        if waiting.items < MOST_ITEMS {
            waiting.items += run.blocks.iter().map(|block| 1 + block.batch.entries.len()).sum::<usize>();
            waiting.runs.push((ring, run));
        }
        if waiting.items >= WAKING_ITEMS {
            self.woken.notify_one();
        }
    }

    /// See [`keel_machine::Write::KeepRuns`].
    pub fn keep_only(&self, times: Times) {
        self.waiting.lock().times = Some(times);
        self.woken.notify_one();
    }

    pub fn close(&self) {
        self.waiting.lock().is_closed = true;
        self.woken.notify_one();
    }

    /// Writes and deletes until [`Self::close`] is called.
    pub fn run(&self) {
        loop {
            let mut waiting = self.waiting.lock();
            self.woken.wait_while(&mut waiting, |it| {
                it.items < WAKING_ITEMS && it.times.is_none() && !it.is_closed
            });
            let times = waiting.times.take();
            let is_closed = waiting.is_closed;
            drop(waiting);
            // Left to the kernel, many megabytes would be written at once, and a vote's sync would wait for them.
            let mut due = self.write_waiting();
            // After a power cut, a start needs the blocks since the ring's mark, which may be older than the log (rule X10).
            due.extend(times.iter().flat_map(|_| self.take_unsynced()));
            for path in due {
                _ = File::open(path).and_then(|file| self.device.sync(&file));
            }
            if let Some(times) = times {
                self.delete_all_but(&times);
            }
            if is_closed {
                return;
            }
        }
    }

    /// See [`keel_machine::Disk::runs_above`].
    pub fn runs_above(&self, ring: RingId, above: Height) -> Vec<Run> {
        self.write_waiting();
        let rings = self.rings.lock();
        let found = rings.get(&ring).and_then(|files| files.by_height.range(..=above).next_back());
        let Some(path) = found.map(|(first, segment)| self.path(ring, *first, *segment)) else {
            return Vec::new();
        };
        drop(rings);
        let bytes = fs::read(path).unwrap_or_default();
        let mut rest = &bytes[..];
        let mut runs = Vec::new();
        while let Some(run) = next_run(&mut rest, runs.last().map_or(above, Run::top)) {
            runs.push(run);
        }
        runs
    }

    /// Returns the files that this has filled.
    fn write_waiting(&self) -> Vec<PathBuf> {
        let mut rings = self.rings.lock();
        let mut waiting = self.waiting.lock();
        waiting.items = 0;
        let runs = std::mem::take(&mut waiting.runs);
        drop(waiting);
        let room = if runs.is_empty() { 0 } else { self.room() };
        if room == 0 {
            return Vec::new();
        }
        let mut appends = BTreeMap::<(RingId, Height), Vec<u8>>::new();
        for (ring, run) in runs {
            let record = record_of(&run);
            let first = self.place(ring, rings.entry(ring).or_default(), &run, record.len() as u64);
            if run.blocks.iter().any(|block| !block.batch.entries.is_empty()) {
                rings.entry(ring).or_default().unsynced.insert(first);
            }
            appends.entry((ring, first)).or_default().extend(record);
        }
        let mut filled = Vec::new();
        for ((ring, first), bytes) in appends {
            let files = rings.entry(ring).or_default();
            let Some(&segment) = files.by_height.get(&first) else { continue };
            let path = self.path(ring, first, segment);
            if append(&path, &bytes).is_err() {
                files.open_at = None;
            } else if segment.bytes >= FILE_BYTES {
                filled.push(path);
            }
        }
        if !filled.is_empty() {
            self.fit(&mut rings, room);
        }
        filled
    }

    fn take_unsynced(&self) -> Vec<PathBuf> {
        let mut paths = Vec::new();
        for (ring, files) in self.rings.lock().iter_mut() {
            for first in std::mem::take(&mut files.unsynced) {
                paths.extend(files.by_height.get(&first).map(|segment| self.path(*ring, first, *segment)));
            }
        }
        paths
    }

    /// Chooses the file for a run of this size, and returns that file's height.
    fn place(&self, ring: RingId, files: &mut Files, run: &Run, bytes: u64) -> Height {
        let time = run.blocks.first().map_or(Time(0), |first| first.header.time);
        let follows = files.open_at.replace(run.top()) == Some(run.above());
        if let Some((first, last)) = files.by_height.iter_mut().next_back()
            && follows
            && last.bytes < FILE_BYTES
            && (last.time..last.time + FILE_SPAN).contains(&time)
        {
            last.bytes += bytes;
            return *first;
        }
        // A start makes the log's blocks final again, and a recovery may go back.
        for (first, segment) in files.by_height.split_off(&run.above()) {
            _ = fs::remove_file(self.path(ring, first, segment));
        }
        files.by_height.insert(run.above(), Segment { time, bytes });
        run.above()
    }

    fn delete_all_but(&self, times: &Times) {
        let mut rings = self.rings.lock();
        for (ring, files) in rings.iter_mut() {
            let is_kept = |segment: &Segment| times.get(ring).is_some_and(|it| it.contains(&segment.time));
            let spent = files.by_height.iter().filter(|(_, segment)| !is_kept(segment));
            for first in Vec::from_iter(spent.map(|(first, _)| *first)) {
                self.delete(*ring, files, first);
            }
        }
        self.fit(&mut rings, self.room());
    }

    /// Deletes the oldest files of whichever ring has the most, until all of them fit.
    fn fit(&self, rings: &mut BTreeMap<RingId, Files>, room: u64) {
        let size = |files: &Files| files.by_height.values().map(|segment| segment.bytes).sum::<u64>();
        let mut sizes = Vec::from_iter(rings.iter_mut().map(|(ring, files)| (size(files), *ring, files)));
        while sizes.iter().map(|(bytes, ..)| bytes).sum::<u64>() > room
            && let Some((bytes, ring, files)) = sizes.iter_mut().max_by_key(|(bytes, ..)| *bytes)
            && let Some((&first, oldest)) = files.by_height.first_key_value()
        {
            *bytes -= oldest.bytes;
            self.delete(*ring, files, first);
        }
    }

    fn delete(&self, ring: RingId, files: &mut Files, first: Height) {
        if let Some(segment) = files.by_height.remove(&first) {
            _ = fs::remove_file(self.path(ring, first, segment));
        }
        if files.by_height.last_key_value().is_none_or(|(last, _)| *last < first) {
            files.open_at = None;
        }
    }

    /// What all the files may take. They take nothing of the disk's reserve.
    fn room(&self) -> u64 {
        match self.folder.parent().and_then(device::space_under).filter(|space| space.total > 0) {
            Some(space) if space.room() == 0 => 0,
            Some(space) => (space.total / DISK_ONE_IN).min(MOST_BYTES),
            None => MOST_BYTES,
        }
    }

    fn path(&self, ring: RingId, first: Height, segment: Segment) -> PathBuf {
        device::numbered(&self.folder, ring.0).join(format!("{}-{}", first.0, segment.time.0))
    }
}

impl Segment {
    fn of(path: &Path) -> Option<(Height, Self)> {
        let (above, time) = path.file_name()?.to_str()?.split_once('-')?;
        let segment = Self { time: Time(time.parse().ok()?), bytes: path.metadata().ok()?.len() };
        Some((Height(above.parse().ok()?), segment))
    }
}

fn record_of(run: &Run) -> Vec<u8> {
    let body = encode(run);
    let mut record = encode(&(Hash::of_bytes(&body), run.top(), body.len() as u32));
    record.extend(body);
    record
}

/// Reads on to the run that follows this height. `None` if there is no such run, or it is damaged.
fn next_run(bytes: &mut &[u8], above: Height) -> Option<Run> {
    loop {
        let (checksum, top, length) = <(Hash, Height, u32)>::deserialize(bytes).ok()?;
        let body = bytes.split_off(..length as usize)?;
        if top > above {
            let intact = Some(body).filter(|body| Hash::of_bytes(body) == checksum)?;
            return borsh::from_slice::<Run>(intact).ok()?.after(above);
        }
    }
}

fn append(path: &Path, bytes: &[u8]) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    File::options().append(true).create(true).open(path)?.write_all(bytes)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keel_machine::Space;
    use keel_proof::{Batch, Block, Certificate, QuorumCert};

    use super::*;

    const RING: RingId = RingId(1);

    /// Two blocks, a second apart.
    fn run_above(above: u64) -> Run {
        let blank = QuorumCert::deserialize_reader(&mut io::Read::chain(&[1][..], io::repeat(0))).unwrap();
        let block = |height| {
            let mut header = blank.header.clone();
            (header.height, header.time) = (Height(height), Time(height * 1_000_000));
            Arc::new(Block { header, batch: Batch::default() })
        };
        let blocks = vec![block(above + 1), block(above + 2)];
        let certificate = Certificate(Arc::new(QuorumCert { header: blocks[1].header.clone(), ..blank }));
        Run { blocks, certificate, outcomes: Vec::new() }
    }

    fn open_with(data: &Path, ring: RingId, heights: std::ops::Range<u64>) -> FinalBlocks {
        let blocks = FinalBlocks::open(data.join("blocks"), Device::default());
        heights.step_by(2).for_each(|above| blocks.add(ring, run_above(above)));
        blocks.write_waiting();
        blocks
    }

    /// The height up to which the blocks above this one can be read.
    fn reach(blocks: &FinalBlocks, ring: RingId, mut above: u64) -> u64 {
        while let runs @ [_, ..] = &blocks.runs_above(ring, Height(above))[..] {
            for block in runs.iter().flat_map(|run| &run.blocks) {
                above += 1;
                assert_eq!(block.header.height, Height(above));
            }
        }
        above
    }

    #[test]
    fn blocks_are_read_from_any_height_across_files_and_starts() {
        let data = tempfile::tempdir().unwrap();
        drop(open_with(data.path(), RING, 10..400));
        let blocks = open_with(data.path(), RING, 351..500);
        assert_eq!([9, 10, 11, 351, 399].map(|above| reach(&blocks, RING, above)), [9, 501, 501, 501, 501]);
    }

    #[test]
    fn a_damaged_run_is_never_returned() {
        let data = tempfile::tempdir().unwrap();
        let blocks = open_with(data.path(), RING, 0..100);
        let path = data.path().join("blocks/0000000001/0-1000000");
        let mut bytes = fs::read(&path).unwrap();
        let record = bytes.len() / 50;
        bytes[10 * record + 100] ^= 1;
        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        assert_eq!([0, 22].map(|above| reach(&blocks, RING, above)), [20, 98]);
    }

    #[test]
    fn no_block_outlives_its_time_or_its_ring() {
        let data = tempfile::tempdir().unwrap();
        drop(open_with(data.path(), RingId(2), 0..10));
        let blocks = open_with(data.path(), RING, 0..1000);
        blocks.delete_all_but(&[(RING, Time(300_000_000)..=Time(u64::MAX))].into());
        assert_eq!([0, 298, 360].map(|above| reach(&blocks, RING, above)), [0, 298, 1000]);
        assert_eq!(fs::read_dir(data.path().join("blocks/0000000002")).unwrap().count(), 0);
    }

    #[test]
    fn the_busiest_ring_gives_way_and_a_full_disk_keeps_none() {
        let data = tempfile::tempdir().unwrap();
        drop(open_with(data.path(), RingId(2), 0..10));
        let blocks = open_with(data.path(), RING, 0..1000);
        let all = Times::from([RING, RingId(2)].map(|ring| (ring, Time(0)..=Time(u64::MAX))));
        device::SPACE.set(Some(Space { free: 4 << 20, total: 64 * 100_000 }));
        blocks.delete_all_but(&all);
        assert_eq!([0, 900].map(|above| reach(&blocks, RING, above)), [0, 1000]);
        assert_eq!(reach(&blocks, RingId(2), 0), 10);
        device::SPACE.set(Some(Space { free: 0, total: 1 << 40 }));
        blocks.delete_all_but(&all);
        blocks.add(RING, run_above(1000));
        assert_eq!([900, 1000].map(|above| reach(&blocks, RING, above)), [900, 1000]);
    }
}
