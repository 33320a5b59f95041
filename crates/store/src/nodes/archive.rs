//! One ring's nodes on disk: a folder of segments, and the [place](super::places) of every node.
//!
//! So reading a node takes one read of a segment, and storing one writes little but the node's own bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use keel_proof::map::Node;
use keel_proof::{Certificate, Hash};
use parking_lot::Mutex;
use rustix::io::Errno;

use super::places::Places;
use super::run::Place;
use super::segment::{self, Label, Table, Tag, Writer};
use crate::Error;
use crate::device::{self, Device};
use crate::page_cache::{self, GAP_BYTES, PageCache};

/// A segment is closed once it reaches an eighth of its archive's size, within the two limits below.
const SEGMENTS: u64 = 8;
pub const LEAST_SEGMENT_BYTES: u64 = 1 << 20;
const MOST_SEGMENT_BYTES: u64 = 64 << 20;

/// Nodes that begin in the same stretch of this size are read together.
pub const STRETCH_BYTES: u32 = 256 << 10;

const OPEN_SEGMENTS: usize = 256;

/// What all of a server's archives share. No two segments have the same number.
pub struct Files {
    device: Device,
    pub page_cache: Arc<PageCache>,
    last_number: AtomicU32,
    readers: quick_cache::sync::Cache<u32, Arc<File>>,
    /// When a node was last missed that may be in a file which the device failed to read, and that file.
    last_unread: Mutex<Option<(Instant, PathBuf)>>,
}

pub struct Archive {
    folder: PathBuf,
    files: Arc<Files>,
    pub places: Places,
    /// The closed segments.
    segments: Mutex<BTreeMap<u32, Segment>>,
    writer: Mutex<Option<Writer>>,
    /// The segments that have not been read whole yet, so that a needed node may have no place.
    partly_read: Mutex<BTreeSet<u32>>,
    /// The copies that the scrub could not read. They are read past the page cache, so they count only if the device has them.
    unreadable: Mutex<BTreeSet<Place>>,
}

#[derive(Clone, Copy)]
pub struct Segment {
    pub length: u64,
    /// The highest serial number of any node in the segment.
    pub newest: u64,
    /// A retired segment waits for deletion. Its nodes can still be read, but do not count as stored.
    pub is_retired: bool,
}

/// Whether one read should take both nodes. The first lies before the second.
fn lie_together((first, of_first): &Place, (second, of_second): &Place) -> bool {
    (of_first, first.offset / STRETCH_BYTES) == (of_second, second.offset / STRETCH_BYTES)
        && u64::from(second.offset) <= u64::from(first.offset + first.size) + GAP_BYTES
}

impl Files {
    pub fn new(device: Device, page_cache: Arc<PageCache>) -> Self {
        Self {
            device,
            page_cache,
            last_number: 0.into(),
            readers: quick_cache::sync::Cache::new(device::open_files(OPEN_SEGMENTS)),
            last_unread: Mutex::default(),
        }
    }

    /// Fails if a node that was missed since this time may only have been unreadable.
    pub fn check_reads_since(&self, began: Instant) -> io::Result<()> {
        let unread = self.last_unread.lock().clone().filter(|(at, _)| *at >= began);
        unread.map_or(Ok(()), |(_, path)| Err(Error::reading(&path, Errno::IO.into())))
    }
}

impl Archive {
    /// The folder is made by the first write.
    pub fn empty(folder: PathBuf, files: Arc<Files>) -> Self {
        let (places, segments, writer, partly_read, unreadable) = Default::default();
        Self { folder, files, places, segments, writer, partly_read, unreadable }
    }

    /// Keeps about `places_bytes` of places in memory, at most.
    pub fn open(folder: PathBuf, files: Arc<Files>, places_bytes: u64) -> io::Result<Self> {
        let mut archive = Self::empty(folder, files);
        for number in
            device::numbers_in(&archive.folder)?.into_iter().filter_map(|number| number.try_into().ok())
        {
            let table = archive.table(number)?;
            if table.is_partial {
                archive.partly_read.get_mut().insert(number);
            }
            archive.places.add(&table.labels, number);
            if archive.places.unspilled_bytes() > places_bytes {
                archive.spill_places();
            }
            archive.list(number, &table);
            archive.files.last_number.fetch_max(number, Ordering::Relaxed);
        }
        Ok(archive)
    }

    /// Gives places to more nodes of the segments that were read in part. Returns whether any such segment is left.
    pub fn read_again(&self) -> bool {
        let numbers = self.partly_read.lock().clone();
        for number in numbers {
            let Ok(mut table) = self.table(number) else { continue };
            table.labels.retain(|label| !self.places_of(label.tag).contains(&(*label, number)));
            let mut partly_read = self.partly_read.lock();
            if partly_read.contains(&number) {
                table.newest = table.newest.max(self.segments.lock().get(&number).map_or(0, |it| it.newest));
                self.list(number, &table);
                self.places.add(&table.labels, number);
            }
            if !table.is_partial {
                partly_read.remove(&number);
            }
        }
        !self.partly_read.lock().is_empty()
    }

    /// Call this once no node without a place is needed. ⚠ None may get one in a segment that is about to be deleted.
    pub fn stop_reading_again(&self) {
        self.partly_read.lock().clear();
    }

    /// Returns whether it could. A full disk must not keep a server from starting, so a failure only costs memory.
    pub fn spill_places(&self) -> bool {
        let warn = |error: &_| tracing::warn!("the list of the map's nodes stays in memory: {error}");
        self.places.spill(&self.folder, &self.files.page_cache).inspect_err(warn).is_ok()
    }

    /// `None` if no copy is intact and readable: [`Files::check_reads_since`] tells which. Any other failure that lasts is
    /// an error.
    pub fn read(&self, hash: &Hash) -> io::Result<Option<Node>> {
        let mut unread = None;
        let node = self.read_among(hash, |_| true, &mut unread)?;
        if node.is_none()
            && let Some(path) = unread.or_else(|| self.partly_read.lock().last().map(|it| self.path(*it)))
        {
            *self.files.last_unread.lock() = Some((Instant::now(), path));
        }
        Ok(node)
    }

    /// Reads these nodes, with one read for those that lie together. It leaves out any that it cannot read.
    pub fn read_many(&self, hashes: impl Iterator<Item = Hash>) -> Vec<Node> {
        let mut places = Vec::from_iter(hashes.filter_map(|hash| self.places_of(Tag::of(&hash)).pop()));
        places.retain(|place| !self.unreadable.lock().contains(place));
        places.sort_unstable_by_key(|(label, number)| (*number, label.offset));
        let stretches = Vec::from_iter(places.chunk_by(lie_together));
        for near in stretches.iter().filter(|_| self.files.page_cache.is_cold()) {
            let ((first, number), (last, _)) = (near[0], near[near.len() - 1]);
            self.read_bytes_ahead(number, first.offset, last.offset + last.size - first.offset);
        }
        let read = |near: &[(Label, u32)]| {
            self.read_together(&Vec::from_iter(near.iter().map(|it| it.0)), near[0].1)
        };
        stretches.into_iter().flat_map(read).flatten().collect()
    }

    /// Has the device begin to read this node. Returns whether it has a place here.
    pub fn read_ahead(&self, hash: &Hash) -> bool {
        let Some((label, number)) = self.places_of(Tag::of(hash)).into_iter().next() else { return false };
        self.read_bytes_ahead(number, label.offset, label.size);
        true
    }

    fn read_bytes_ahead(&self, number: u32, offset: u32, length: u32) {
        if let Ok(file) = self.reader(number) {
            page_cache::read_ahead(&file, offset.into(), length.into());
        }
    }

    fn reader(&self, number: u32) -> io::Result<Arc<File>> {
        let open = || page_cache::open_for_random_reads(&self.path(number)).map(Arc::new);
        self.files.readers.get_or_insert_with(&number, open)
    }

    /// Reads each copy of a node from the device, whatever the page cache has of it. Returns whether all are sound.
    ///
    /// ⚠ Only a copy that was read, twice, and failed its check is forgotten. An error may pass, and may have hit every
    /// member.
    pub fn scrub(&self, hash: &Hash) -> bool {
        let check = |place: Place| self.read_stored(place).map(|bytes| place.0.decode(bytes).is_some());
        let is_unsound = |place: &Place| {
            let first = check(*place);
            match (first.is_ok(), if matches!(first, Ok(true)) { first } else { check(*place) }) {
                (_, Ok(true)) => return false,
                (_, Err(error)) if !device::is_unreadable(&error) => return false,
                (true, Ok(false)) => self.places.remove_damaged(*place),
                _ => _ = self.unreadable.lock().insert(*place),
            }
            true
        };
        self.places_of(Tag::of(hash)).into_iter().filter(is_unsound).count() == 0
    }

    fn read_stored(&self, (label, number): Place) -> io::Result<Vec<u8>> {
        let (path, length) = (self.path(number), label.size as usize);
        self.files.page_cache.read_stored(&path, label.offset.into(), length).map(Vec::from)
    }

    /// The highest serial number of any node here.
    pub fn newest(&self) -> Option<u64> {
        let open = self.writer.lock();
        let closed = self.segments.lock().values().map(|segment| segment.newest).max();
        closed.max(open.as_ref().map(|writer| writer.table.newest))
    }

    /// Appends nodes, except those that have an intact copy in a segment that is not retired. The nodes can be read
    /// at once, and are durable after [`Self::sync`].
    ///
    /// No copy is looked for of a node that is above `newest`, which is [`Self::newest`] from before the first of a job's nodes.
    pub fn append(&self, nodes: &[Arc<Node>], newest: Option<u64>) -> io::Result<()> {
        let mut open = self.writer.lock();
        let counts = |number| !self.is_retired(number);
        let mut new = Vec::new();
        for node in nodes {
            let is_newer = Some(node.serial()) > newest;
            if is_newer || self.read_among(&node.hash(), counts, &mut None)?.is_none() {
                new.push(&**node);
            }
        }
        if new.is_empty() {
            return Ok(());
        }
        let writer = self.open_segment(&mut open)?;
        let number = writer.number;
        self.places.add(writer.append(&new)?, number);
        if self.is_full(writer.table.length.into()) {
            writer.close(self.files.device)?;
            self.list(number, &writer.table);
            *open = None;
        }
        Ok(())
    }

    /// Whether a segment of this length is to be closed. The collector needs room for whole segments, so on a small disk they
    /// are no longer than its last margin, as on a large one (rule X3).
    fn is_full(&self, length: u64) -> bool {
        let space = || device::space_under(&self.folder).filter(|space| space.total > 0);
        length >= LEAST_SEGMENT_BYTES
            && (length >= (self.bytes() / SEGMENTS).min(MOST_SEGMENT_BYTES)
                || space().is_some_and(|space| length >= space.last_margin()))
    }

    /// Call it before the nodes of that certificate's state are appended, so that no copy of the folder has them without it.
    pub fn append_certificate(&self, certificate: &Certificate) -> io::Result<()> {
        self.open_segment(&mut self.writer.lock())?.append_certificate(certificate)
    }

    fn open_segment<'a>(&self, open: &'a mut Option<Writer>) -> io::Result<&'a mut Writer> {
        match open {
            Some(writer) => Ok(writer),
            none => Ok(none.insert(self.create_segment()?)),
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.writer.lock().as_mut().map_or(Ok(()), |writer| writer.sync(self.files.device))
    }

    /// The durable length of each segment that is not retired.
    pub fn lengths(&self) -> io::Result<BTreeMap<u32, u64>> {
        let mut writer = self.writer.lock();
        let segments = self.segments.lock().clone();
        let in_use = segments.iter().filter(|(_, segment)| !segment.is_retired);
        let mut lengths = BTreeMap::from_iter(in_use.map(|(number, segment)| (*number, segment.length)));
        if let Some(writer) = writer.as_mut() {
            writer.sync(self.files.device)?;
            lengths.insert(writer.number, writer.table.length.into());
        }
        Ok(lengths)
    }

    /// Whether a start has found all that these [lengths](Self::lengths) cover.
    pub fn has_all(&self, lengths: &BTreeMap<u32, u64>) -> bool {
        let is_read = self.partly_read.lock().is_empty();
        let is_there = |(number, length): (&u32, &u64)| {
            self.path(*number).metadata().is_ok_and(|it| it.len() >= *length)
        };
        is_read && lengths.iter().all(is_there)
    }

    /// The size of the segments that are closed and not retired.
    pub fn bytes(&self) -> u64 {
        self.segments
            .lock()
            .values()
            .filter(|segment| !segment.is_retired)
            .map(|segment| segment.length)
            .sum()
    }

    pub fn retired_bytes(&self) -> u64 {
        self.segments.lock().values().filter(|segment| segment.is_retired).map(|segment| segment.length).sum()
    }

    pub fn has(&self, number: u32) -> bool {
        self.segments.lock().contains_key(&number)
    }

    pub fn may_have(&self, tag: Tag) -> bool {
        !self.places_of(tag).is_empty()
    }

    /// Of the segments that are closed and not retired, the one whose newest node is the oldest.
    pub fn oldest(&self) -> Option<u32> {
        let segments = self.segments.lock();
        segments
            .iter()
            .filter(|(_, it)| !it.is_retired)
            .min_by_key(|(_, it)| it.newest)
            .map(|(number, _)| *number)
    }

    /// Each closed segment, with the bytes of its nodes that have one of these sorted tags.
    pub fn weigh(&self, tags: &[Tag]) -> Vec<(u32, Segment, u64)> {
        let mut weights = self.places.weigh(tags, &self.files.page_cache);
        let weighed =
            |(number, segment): (&u32, &Segment)| (*number, *segment, weights.remove(number).unwrap_or(0));
        self.segments.lock().iter().map(weighed).collect()
    }

    /// Retires a segment, and returns its table. The caller must append again whichever of its nodes are live.
    pub fn retire(&self, number: u32) -> io::Result<Table> {
        self.segments.lock().entry(number).and_modify(|segment| segment.is_retired = true);
        self.table(number)
    }

    /// Undoes [`Self::retire`] unless each of these nodes is in a segment that stays. Returns whether it did.
    pub fn reinstate_for(&self, number: u32, needed: &[Tag]) -> bool {
        let is_lacking = |tag: &Tag| self.places_of(*tag).iter().all(|(_, of)| self.is_retired(*of));
        let is_needed = needed.iter().any(is_lacking);
        self.segments.lock().entry(number).and_modify(|segment| segment.is_retired = !is_needed);
        is_needed
    }

    /// Undoes [`Self::retire`] for every segment.
    pub fn reinstate(&self) {
        self.segments.lock().values_mut().for_each(|segment| segment.is_retired = false);
    }

    /// Reads one node. `None` if it is damaged or unreadable.
    fn read_at(&self, label: Label, number: u32) -> io::Result<Option<Node>> {
        let bytes = self.read_bytes(number, label.offset, label.size)?;
        Ok(bytes.and_then(|bytes| label.decode(bytes)))
    }

    /// Reads several nearby nodes with one read. `labels` must be in the order of their offsets. Damaged or unreadable
    /// nodes are left out.
    pub fn read_together(&self, labels: &[Label], number: u32) -> io::Result<Vec<Node>> {
        let (Some(first), Some(last)) = (labels.first(), labels.last()) else { return Ok(Vec::new()) };
        let Some(bytes) = self.read_bytes(number, first.offset, last.offset + last.size - first.offset)?
        else {
            // Read the nodes one by one, so that a bad sector loses only its own.
            return labels.iter().filter_map(|label| self.read_at(*label, number).transpose()).collect();
        };
        let decode = |label: &Label| {
            label.decode(bytes[(label.offset - first.offset) as usize..][..label.size as usize].to_vec())
        };
        Ok(labels.iter().filter_map(decode).collect())
    }

    /// `None` if the bytes are unreadable.
    fn read_bytes(&self, number: u32, offset: u32, length: u32) -> io::Result<Option<Vec<u8>>> {
        match self.try_read_bytes(number, offset, length) {
            Err(error) if device::is_unreadable(&error) => Ok(None),
            read => read.map(Some),
        }
    }

    fn try_read_bytes(&self, number: u32, offset: u32, length: u32) -> io::Result<Vec<u8>> {
        let read = || self.files.page_cache.read(&*self.reader(number)?, offset.into(), length as usize);
        device::patiently(read).inspect_err(|error| {
            if device::is_unreadable(error) {
                tracing::warn!("cannot read {}: {error}", self.path(number).display());
            }
        })
    }

    /// Deletes a segment. Returns the tags of the nodes that are now in no segment.
    pub fn delete(&self, number: u32) -> io::Result<Vec<Tag>> {
        let Table { labels, .. } = self.table(number)?;
        self.places.remove_segment(&labels, number);
        self.segments.lock().remove(&number);
        self.unreadable.lock().retain(|(_, of)| *of != number);
        segment::remove(&self.path(number))?;
        self.files.readers.remove(&number);
        Ok(labels.iter().map(|label| label.tag).filter(|tag| self.places_of(*tag).is_empty()).collect())
    }

    pub fn delete_all(&self) -> io::Result<()> {
        self.stop_reading_again();
        let mut writer = self.writer.lock();
        self.places.clear();
        let closed = std::mem::take(&mut *self.segments.lock()).into_keys();
        closed
            .chain(writer.take().map(|writer| writer.number))
            .for_each(|number| drop(self.files.readers.remove(&number)));
        device::remove_folder(&self.folder)
    }

    /// Sets `unread` to a file that the device failed to read, if there is one.
    fn read_among(
        &self,
        hash: &Hash,
        segments: impl Fn(u32) -> bool,
        unread: &mut Option<PathBuf>,
    ) -> io::Result<Option<Node>> {
        let (places, are_all) = self.places.of(Tag::of(hash), &self.files.page_cache);
        *unread = (!are_all).then(|| self.folder.clone());
        for (label, number) in places.into_iter().filter(|(_, it)| segments(*it)) {
            let is_unreadable = self.unreadable.lock().contains(&(label, number));
            let read = match is_unreadable {
                true => self.read_stored((label, number)),
                false => self.try_read_bytes(number, label.offset, label.size),
            };
            match read.map(|bytes| label.decode(bytes)) {
                Ok(Some(node)) if node.hash() == *hash => return Ok(Some(node)),
                // A listed segment that cannot be found may come back too.
                Err(error) if device::has_failed(&error) || error.kind() == io::ErrorKind::NotFound => {
                    *unread = Some(self.path(number))
                }
                Err(error) if !device::is_unreadable(&error) && error.kind() != io::ErrorKind::WouldBlock => {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(None)
    }

    fn is_retired(&self, number: u32) -> bool {
        self.segments.lock().get(&number).is_some_and(|segment| segment.is_retired)
    }

    fn places_of(&self, tag: Tag) -> Vec<Place> {
        self.places.of(tag, &self.files.page_cache).0
    }

    fn create_segment(&self) -> io::Result<Writer> {
        if !self.folder.exists() {
            fs::create_dir(&self.folder).and_then(|()| self.files.device.sync_name(&self.folder))?;
        }
        let number = self.files.last_number.fetch_add(1, Ordering::Relaxed) + 1;
        Writer::create(&self.folder, number, self.files.device)
    }

    fn list(&self, number: u32, table: &Table) {
        let segment = Segment { length: table.length.into(), newest: table.newest, is_retired: false };
        self.segments.lock().insert(number, segment);
    }

    fn table(&self, number: u32) -> io::Result<Table> {
        Table::of(&self.path(number), self.files.device)
    }

    fn path(&self, number: u32) -> PathBuf {
        device::numbered(&self.folder, number.into())
    }
}
