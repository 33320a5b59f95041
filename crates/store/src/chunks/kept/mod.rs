//! Kept chunks, which are stored durably until they are discarded. Each is written to a pack of the part that
//! asked.
//!
//! A chunk is first queued, then placed in a pack, then synced, and last indexed, in large batches and in the
//! background. The index records how far it covers each pack, and a restart finds the rest again (`rebuild`).

#[cfg(test)]
mod power_cuts;
mod rebuild;
mod reclaim;
mod scrub;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::mem;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use keel_machine::{Lease, Leases};
use keel_proof::content::ChunkId;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Blob, Hash, ProjectId};
use parking_lot::Mutex;

use super::Pins;
use super::marks::Marks;
use super::pack::{Place, Writer};
use crate::content_folders::ContentFolders;
use crate::device::{self, Device};
use crate::index::{self, Index, Table};
use crate::page_cache::{self, GAP_BYTES, PageCache};

pub use reclaim::Compactor;

const PACK_BYTES: u64 = 128 << 20;
const SMALLEST_PACK_BYTES: u64 = 1 << 20;
const OPEN_PACKS: usize = 128;

/// Chunks that begin in the same stretch of this size are read together.
const STRETCH_BYTES: u32 = 256 << 10;

/// Stands in for the length of a pack that is still being written, or is not yet fully indexed.
const OPEN: u64 = u64::MAX;

/// A packer hands its chunks to the index when it has this many, or this many bytes of them.
const UNINDEXED_CHUNKS: usize = 4096;
const UNINDEXED_BYTES: u64 = 32 << 20;

pub struct Kept {
    pub folders: ContentFolders,
    pub marks: Marks,
    /// The length at which a pack ends.
    pack_bytes: u64,
    device: Device,
    page_cache: Arc<PageCache>,
    index: Index,
    /// The chunks that are not in the index yet.
    unindexed: Mutex<BTreeMap<ChunkId, Unindexed>>,
    /// The size of those that are still queued.
    queued_bytes: AtomicU64,
    /// The copies that the device could not read when it was last asked. They do not count as kept, so others are fetched.
    /// But the index has them until then, and reads still try them.
    unreadable: Mutex<BTreeMap<ChunkId, Place>>,
    /// Each pack's length: [`OPEN`] for an open pack, and 0 for a pack that is gone.
    lengths: Mutex<BTreeMap<u64, u64>>,
    /// The sum of the closed packs' lengths, and how far each open pack has been written.
    closed_bytes: AtomicU64,
    open_lengths: Mutex<BTreeMap<u64, u64>>,
    readers: quick_cache::sync::Cache<u64, Arc<File>>,
    /// Held for every change to a chunk's entry in the index. Otherwise the removal of a damaged chunk could undo
    /// the indexing of its replacement.
    indexing: Mutex<()>,
    guard: Mutex<Guard>,
}

/// Keeps a chunk from being discarded while a writer relies on it. No IO is done while this lock is held.
#[derive(Default)]
struct Guard {
    pins: Pins,
    /// The chunk that is being discarded now: it was found unpinned, and is about to leave the index.
    discarding: Option<ChunkId>,
}

#[derive(Clone)]
enum Unindexed {
    Queued(Blob),
    Placed(Place),
}

/// A synced stretch of a pack, ready to be indexed.
pub struct Packed {
    pack: u64,
    end: u64,
    is_last: bool,
    chunks: Vec<(ChunkId, Place)>,
}

/// Appends one part's chunks to that part's packs.
pub struct Packer {
    kept: Arc<Kept>,
    writer: Option<Writer>,
    /// Every pack that this packer has written to.
    packs: BTreeSet<u64>,
    unindexed: Vec<(ChunkId, Place)>,
    /// How many of `unindexed` have been handed to the kernel, and so can be read from the pack.
    written_out: usize,
    /// How many of `unindexed` are durable.
    synced: usize,
}

/// A chunk's key in the index. The project is big-endian, so that the keys' bytes sort in the order of the ids.
type Key = ([u8; 16], Hash);

fn key(id: &ChunkId) -> Key {
    (id.project.0.to_be_bytes(), id.hash)
}

fn id_of((project, hash): &Key) -> ChunkId {
    ChunkId { project: ProjectId(u128::from_be_bytes(*project)), hash: *hash }
}

impl Kept {
    pub fn open(
        folders: ContentFolders,
        device: Device,
        page_cache: Arc<PageCache>,
        index: Index,
    ) -> io::Result<Self> {
        let covered: BTreeMap<u64, u64> = index.intact(Table::Packs)?;
        // A pack that the index knows and that is gone gets length 0, so that its number is not used again.
        let mut lengths: BTreeMap<_, _> = covered.keys().map(|pack| (*pack, 0)).collect();
        lengths.extend(folders.find_packs()?);
        // Small files may leave only a quarter of the reserve, and a rewrite needs twice its live bytes.
        let pack_bytes = folders.fullest().map_or(PACK_BYTES, |disk| disk.reserve() / 8);
        let kept = Self {
            pack_bytes: pack_bytes.clamp(SMALLEST_PACK_BYTES, PACK_BYTES),
            folders,
            device,
            page_cache,
            marks: Marks::new(index.clone()),
            index,
            unindexed: Mutex::default(),
            queued_bytes: 0.into(),
            unreadable: Mutex::default(),
            lengths: Mutex::new(lengths.clone()),
            closed_bytes: AtomicU64::new(lengths.values().sum()),
            open_lengths: Mutex::default(),
            readers: quick_cache::sync::Cache::new(device::open_files(OPEN_PACKS)),
            indexing: Mutex::default(),
            guard: Mutex::default(),
        };
        kept.catch_up(&covered, &lengths)?;
        Ok(kept)
    }

    /// Makes a chunk readable until a packer has placed it.
    pub fn queue(&self, id: ChunkId, bytes: Blob) {
        self.unindexed.lock().entry(id).or_insert_with(|| {
            self.queued_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            Unindexed::Queued(bytes)
        });
    }

    pub fn queued_bytes(&self) -> u64 {
        self.queued_bytes.load(Ordering::Relaxed)
    }

    /// Accounts for an entry that has been taken out of `unindexed`.
    fn dequeue(&self, entry: Option<Unindexed>) {
        if let Some(Unindexed::Queued(bytes)) = entry {
            self.queued_bytes.fetch_sub(bytes.len() as u64, Ordering::Relaxed);
        }
    }

    pub fn size(&self, id: &ChunkId) -> Option<u64> {
        let unindexed = self.unindexed.lock().get(id).cloned();
        let place = match unindexed {
            Some(Unindexed::Queued(bytes)) => return Some(bytes.len() as u64),
            Some(Unindexed::Placed(place)) => place,
            None => self.indexed(id)?,
        };
        (!self.is_unreadable(id, place)).then_some(place.size.into())
    }

    /// Whether there is a copy that is not known to be damaged, even an unreadable one.
    pub fn has_a_place(&self, id: &ChunkId) -> io::Result<bool> {
        let is_unindexed = self.unindexed.lock().contains_key(id);
        let indexed: Option<Place> = index::unless_damaged(self.index.try_get(Table::Chunks, &key(id)))?;
        Ok(is_unindexed || indexed.is_some_and(|place| self.exists(place)))
    }

    pub fn is_unindexed(&self, id: &ChunkId) -> bool {
        self.unindexed.lock().contains_key(id)
    }

    fn is_unreadable(&self, id: &ChunkId, place: Place) -> bool {
        self.unreadable.lock().get(id) == Some(&place)
    }

    pub fn describe(&self, id: &ChunkId) -> Option<keel_machine::Kept> {
        Some(keel_machine::Kept::new(self.size(id)?, self.lease_of(id)))
    }

    pub fn list(&self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, keel_machine::Kept)> {
        // List the unindexed chunks first, so that a chunk which is indexed meanwhile is not missed.
        let start = after.map_or(Unbounded, Excluded);
        let recent =
            Vec::from_iter(self.unindexed.lock().range((start, Unbounded)).take(limit).map(|(id, _)| *id));
        let places = self.index.after::<Key, Place>(Table::Chunks, after.as_ref().map(key));
        let is_kept =
            |(key, place): &(Key, Place)| self.exists(*place) && !self.is_unreadable(&id_of(key), *place);
        let places = Vec::from_iter(places.filter(is_kept).take(limit));
        // Few chunks have leases, so one range scan is cheaper than a lookup for each chunk.
        let span = places.first().zip(places.last());
        let leases =
            span.and_then(|((first, _), (last, _))| self.index.between(Table::Leases, first, last).ok());
        let indexed = places.iter().map(|(key, place)| {
            let id = id_of(key);
            let lease = leases.as_ref().map_or_else(|| self.lease_of(&id), |all| all.get(key).copied());
            (id, keel_machine::Kept::new(place.size.into(), lease))
        });
        let recent = recent.into_iter().filter_map(|id| Some((id, self.describe(&id)?)));
        BTreeMap::from_iter(indexed.chain(recent)).into_iter().take(limit).collect()
    }

    /// Adds a lease to a kept chunk. The lease is durable after the index's next sync.
    pub fn lease(&self, id: &ChunkId, lease: Lease) -> io::Result<()> {
        let before: Option<Leases> = index::unless_damaged(self.index.try_get(Table::Leases, &key(id)))?;
        let after = before.unwrap_or_default().with(lease);
        if before == Some(after) || self.size(id).is_none() {
            return Ok(());
        }
        let mut batch = self.index.batch();
        batch.insert(Table::Leases, &key(id), &after);
        batch.commit()
    }

    pub fn is_pinned(&self, id: &ChunkId) -> bool {
        self.guard.lock().pins.hold(id)
    }

    pub fn with_pins(&self, change: impl FnOnce(&mut Pins)) {
        change(&mut self.guard.lock().pins);
    }

    pub fn read(&self, id: &ChunkId) -> Option<Blob> {
        self.read_by(id, |place| self.read_at(id, place))
    }

    /// Whether the device has the chunk's true bytes, or they are queued for it.
    pub fn is_sound(&self, id: &ChunkId) -> bool {
        self.read_by(id, |place| self.read_stored_at(id, place)).is_some()
    }

    fn read_by(&self, id: &ChunkId, read: impl Fn(Place) -> Option<Blob>) -> Option<Blob> {
        let unindexed = self.unindexed.lock().get(id).cloned();
        match unindexed {
            Some(Unindexed::Queued(bytes)) => Some(bytes),
            Some(Unindexed::Placed(place)) => read(place),
            None => None,
        }
        // Try twice, since the compactor may move the chunk to another pack between the lookup and the read.
        .or_else(|| (0..2).map_while(|_| self.indexed(id)).find_map(read))
    }

    /// Reads these chunks, with one read for those that lie together. It leaves out any that is not indexed, or not intact.
    pub fn read_together(&self, ids: impl Iterator<Item = ChunkId>) -> BTreeMap<ChunkId, Blob> {
        let mut places = Vec::from_iter(ids.filter_map(|id| Some((id, self.indexed(&id)?))));
        places.sort_unstable_by_key(|(_, place)| (place.pack, place.offset));
        let stretch_of = |place: &Place| (place.pack, place.offset / STRETCH_BYTES);
        let mut stretches = Vec::new();
        let is_near = |a: &Place, b: &Place| {
            stretch_of(a) == stretch_of(b) && u64::from(b.offset) <= a.end() + GAP_BYTES
        };
        for near in places.chunk_by(|(_, a), (_, b)| is_near(a, b)) {
            let first = near[0].1;
            let length =
                near.iter().map(|(_, place)| place.end()).fold(0, u64::max) - u64::from(first.offset);
            if self.page_cache.is_cold()
                && let Ok(pack) = self.reader(first.pack)
            {
                page_cache::read_ahead(&pack, first.offset.into(), length);
            }
            stretches.push((near, first, length as usize));
        }
        let mut found = BTreeMap::new();
        for (near, first, length) in stretches {
            let read = self
                .reader(first.pack)
                .and_then(|pack| self.page_cache.read(&pack, first.offset.into(), length));
            let Ok(stretch) = read.map(Into::into) else { continue };
            // A slice would keep the whole stretch in memory.
            let own = |bytes: Blob| if 2 * bytes.len() < length { bytes.to_vec().into() } else { bytes };
            found.extend(
                near.iter().filter_map(|(id, at)| Some((*id, own(at.find_in(&stretch, first.offset, id)?)))),
            );
        }
        found
    }

    /// Adds a synced stretch of a pack to the pack's table, and to the index.
    pub fn index(&self, packed: Packed) -> io::Result<()> {
        let start = packed.chunks.first().map_or(packed.end, |(_, first)| first.offset.into());
        self.folders.table(packed.pack).append(start, packed.end, &packed.chunks);
        self.enter(packed)
    }

    fn enter(&self, Packed { pack, end, is_last, mut chunks }: Packed) -> io::Result<()> {
        let _indexing = self.indexing.lock();
        let mut batch = self.index.batch();
        chunks.sort_unstable_by_key(|(id, place)| (*id, u32::MAX - place.offset));
        let copies = chunks.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[1].1);
        self.count_loss(&mut batch, pack, copies);
        chunks.dedup_by_key(|(id, _)| *id);
        chunks.iter().for_each(|(id, place)| batch.insert(Table::Chunks, &key(id), place));
        batch.insert(Table::Packs, &pack, &end);
        batch.commit()?;
        for (id, place) in &chunks {
            self.unplace(id, *place);
            self.unreadable.lock().extract_if(id..=id, |_, old| old != place).for_each(drop);
        }
        if is_last {
            self.close(pack, end);
        }
        Ok(())
    }

    /// Gives a pack its final length, or 0 once it is gone.
    fn close(&self, pack: u64, length: u64) {
        let before = self.lengths.lock().insert(pack, length).filter(|before| *before != OPEN);
        self.closed_bytes.fetch_add(length, Ordering::Relaxed);
        self.closed_bytes.fetch_sub(before.unwrap_or(0), Ordering::Relaxed);
        self.open_lengths.lock().remove(&pack);
    }

    /// The length of all packs, with their holes and their waste.
    pub fn packed_bytes(&self) -> u64 {
        self.open_lengths.lock().values().sum::<u64>() + self.closed_bytes.load(Ordering::Relaxed)
    }

    /// Looks a chunk up in the index.
    fn indexed(&self, id: &ChunkId) -> Option<Place> {
        if self.lengths.lock().is_empty() {
            return None;
        }
        // The index cannot tell whether a lookup will be served from memory. It is far smaller than the packs, so assume
        // that it will while they are.
        if self.page_cache.lacks_much() {
            page_cache::ask_to_wait().ok()?;
        }
        let look =
            || self.index.try_get::<Place>(Table::Chunks, &key(id)).inspect_err(|_| self.on_loss()).ok()?;
        // Look twice, since the chunk's pack may have been compacted and deleted after the first look.
        Some(look()?)
            .filter(|place| self.exists(*place))
            .or_else(|| look().filter(|place| self.exists(*place)))
    }

    fn exists(&self, place: Place) -> bool {
        self.lengths.lock().get(&place.pack).is_some_and(|length| place.end() <= *length)
    }

    fn lease_of(&self, id: &ChunkId) -> Option<Leases> {
        self.index.get(Table::Leases, &key(id))
    }

    fn read_at(&self, id: &ChunkId, place: Place) -> Option<Blob> {
        self.judge(id, place, self.reader(place.pack).and_then(|pack| place.read(&self.page_cache, &pack)))
    }

    fn reader(&self, pack: u64) -> io::Result<Arc<File>> {
        let open = || page_cache::open_for_random_reads(&self.folders.pack(pack)).map(Arc::new);
        self.readers.get_or_insert_with(&pack, open)
    }

    fn read_stored_at(&self, id: &ChunkId, place: Place) -> Option<Blob> {
        self.judge(id, place, place.read_stored(&self.page_cache, &self.folders.pack(place.pack)))
    }

    /// Returns the bytes if the read found this chunk, and drops the chunk if it found other bytes. This may be the last
    /// good copy, so a failure counts only if a second read from the device has it too.
    fn judge(&self, id: &ChunkId, place: Place, read: io::Result<Option<(ChunkId, Blob)>>) -> Option<Blob> {
        let seems_damaged = read.as_ref().map_or_else(device::is_unreadable, Option::is_none);
        let again = || place.read_stored(&self.page_cache, &self.folders.pack(place.pack));
        match if seems_damaged { again() } else { read } {
            Ok(Some((found, bytes))) if found == *id => {
                self.unreadable.lock().extract_if(id..=id, |_, at| *at == place).for_each(drop);
                return Some(bytes);
            }
            Ok(_) => self.forget(id, place),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            // Running out of file descriptors, say, is no reason to fetch another copy.
            Err(error) if !device::is_unreadable(&error) => tracing::warn!("cannot read a pack: {error}"),
            // The pack was compacted meanwhile. Or its folder has gone, for which the compactor is about to stop the server.
            Err(_) if !self.exists(place) || self.folders.check().is_err() => {}
            Err(error) => {
                tracing::warn!("chunk {:?} in pack {} cannot be read: {error}", id.hash, place.pack);
                self.on_loss();
                self.unreadable.lock().insert(*id, place);
            }
        }
        None
    }

    /// Drops a chunk whose bytes at this place are wrong, so that it is fetched again.
    fn forget(&self, id: &ChunkId, place: Place) {
        let _indexing = self.indexing.lock();
        if !self.exists(place) {
            // The chunk is not damaged: its pack was compacted while it was being read.
            return;
        }
        tracing::warn!("chunk {:?} in pack {} is damaged, and is dropped", id.hash, place.pack);
        self.on_loss();
        self.unplace(id, place);
        if self.indexed(id) == Some(place) {
            let mut batch = self.index.batch();
            batch.remove(Table::Chunks, &key(id));
            // Ignore a failure. An index that cannot be written stops the server at its next checkpoint.
            batch.commit().ok();
        }
    }

    /// A failure is ignored. An index that cannot be written stops the server at its next checkpoint.
    fn on_loss(&self) {
        self.marks.on_loss().ok();
    }

    /// Removes a chunk from `unindexed`, if it is listed there with this place.
    fn unplace(&self, id: &ChunkId, place: Place) {
        let mut unindexed = self.unindexed.lock();
        if matches!(unindexed.get(id), Some(Unindexed::Placed(placed)) if *placed == place) {
            unindexed.remove(id);
        }
    }

    fn create_pack(&self) -> io::Result<Writer> {
        let (folders, home) = (&self.folders, self.folders.emptiest());
        let number = {
            let mut lengths = self.lengths.lock();
            let number = folders.add_pack(home, lengths.last_key_value().map_or(0, |(last, _)| *last));
            lengths.insert(number, OPEN);
            number
        };
        let create = || {
            folders.clear_table(number)?;
            let writer = Writer::create(&folders.pack(number), number)?;
            folders.sync_name(number, self.device).map(|()| writer)
        };
        create().map_err(|error| folders.blame(number, error))
    }
}

impl Packer {
    pub fn new(kept: Arc<Kept>) -> Self {
        Self { kept, writer: None, packs: BTreeSet::new(), unindexed: Vec::new(), written_out: 0, synced: 0 }
    }

    /// Appends a chunk to the open pack, unless a good copy exists already.
    pub fn append(&mut self, id: ChunkId, bytes: &[u8]) -> io::Result<()> {
        // The rings of a split project fetch the same chunks at the same moment. Small ones are too many to search.
        let is_just_appended = bytes.len() as u64 > INLINE_BYTES
            && self.unindexed[self.written_out..].iter().any(|(ours, _)| *ours == id);
        if !is_just_appended && !self.has_sound_copy(&id) {
            let writer = match &mut self.writer {
                Some(writer) => writer,
                none => none.insert(self.kept.create_pack()?),
            };
            self.packs.insert(writer.number);
            let place =
                writer.append(&id, bytes).map_err(|error| self.kept.folders.blame(writer.number, error))?;
            self.unindexed.push((id, place));
        }
        Ok(())
    }

    /// Makes our next sync cover a chunk that another part wrote, and may not have synced.
    pub fn adopt(&mut self, id: ChunkId) -> io::Result<()> {
        let is_covered = match self.kept.unindexed.lock().get(&id) {
            Some(Unindexed::Queued(_)) => {
                self.unindexed[self.written_out..].iter().any(|(ours, _)| *ours == id)
            }
            Some(Unindexed::Placed(place)) => self.packs.contains(&place.pack),
            None => true,
        };
        match (!is_covered).then(|| self.kept.read(&id)).flatten() {
            Some(bytes) => self.append(id, &bytes),
            None => Ok(()),
        }
    }

    /// Hands what was appended to the kernel, and frees the queued copies. Returns the pack if it needs a sync.
    pub fn write_out(&mut self) -> io::Result<Option<Arc<File>>> {
        let Some(writer) = &mut self.writer else { return Ok(None) };
        let file = writer.flush().map_err(|error| self.kept.folders.blame(writer.number, error))?;
        if let Some((_, last)) = self.unindexed.last() {
            self.kept.open_lengths.lock().insert(last.pack, last.end());
        }
        let mut all = self.kept.unindexed.lock();
        for (id, place) in &self.unindexed[self.written_out..] {
            self.kept.dequeue(all.insert(*id, Unindexed::Placed(*place)));
        }
        self.written_out = self.unindexed.len();
        Ok((self.synced < self.written_out).then_some(file))
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let Some((pack, writer)) = self.write_out()?.zip(self.writer.as_ref()) else { return Ok(()) };
        self.kept.device.sync(&pack).map_err(|error| self.kept.folders.blame(writer.number, error))
    }

    /// Records that the pack was synced. Returns the chunks to index now, if there are enough of them, the pack is
    /// full, or `must_index` is set.
    pub fn synced(&mut self, must_index: bool) -> Option<Packed> {
        self.synced = self.written_out;
        let (writer, (_, first)) = self.writer.as_ref().zip(self.unindexed.first())?;
        let (pack, end) = (writer.number, writer.length);
        let is_due =
            self.unindexed.len() >= UNINDEXED_CHUNKS || end - u64::from(first.offset) >= UNINDEXED_BYTES;
        if !must_index && !is_due && end < self.kept.pack_bytes {
            return None;
        }
        if end >= self.kept.pack_bytes {
            return self.close();
        }
        (self.written_out, self.synced) = (0, 0);
        Some(Packed { pack, end, is_last: false, chunks: mem::take(&mut self.unindexed) })
    }

    /// See [`ContentFolders::is_crowded_out`].
    pub fn must_close(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| self.kept.folders.is_crowded_out(writer.number))
    }

    /// Ends the open pack, which must be synced. Returns its last chunks, to be indexed.
    pub fn close(&mut self) -> Option<Packed> {
        let Writer { number: pack, length: end, .. } = self.writer.take()?;
        (self.written_out, self.synced) = (0, 0);
        Some(Packed { pack, end, is_last: true, chunks: mem::take(&mut self.unindexed) })
    }

    /// Whether the chunk need not be written again: a copy exists, is intact, and is durable or covered by this
    /// packer's next sync.
    ///
    /// ⚠ The writer has pinned the chunk. So unless the chunk is being discarded at this moment, it cannot be
    /// discarded after this check.
    fn has_sound_copy(&self, id: &ChunkId) -> bool {
        if self.kept.guard.lock().discarding == Some(*id) {
            return false;
        }
        let unindexed = self.kept.unindexed.lock().get(id).cloned();
        let sound = match unindexed {
            // This copy may have yet to reach the device.
            Some(Unindexed::Placed(at)) if self.writer.as_ref().is_some_and(|w| w.number == at.pack) => {
                self.kept.read_at(id, at).is_some()
            }
            _ => self.kept.indexed(id).is_some_and(|place| self.kept.read_stored_at(id, place).is_some()),
        };
        if sound && matches!(unindexed, Some(Unindexed::Queued(_))) {
            self.kept.dequeue(self.kept.unindexed.lock().remove(id));
        }
        sound
    }
}
