//! The cache of chunks on disk: a queue of packs that are never synced. A restart finds its chunks again by
//! the packs' tables.
//!
//! When the cache is full, its oldest pack is deleted. The chunks in that pack which have been read get a second
//! chance, and are appended to the newest pack.
//!
//! A chunk's hash was checked before it came here, and the client that reads it checks the hash again. To catch
//! damage on the disk in between, a checksum kept in memory is enough, and takes a tenth of the time. After a
//! restart, the first read of each chunk checks the hash.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crc_fast::crc32_iscsi;
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Hash, KeyRange, ProjectId};
use parking_lot::Mutex;

use super::pack::{Labels, Place, Writer};
use super::table::{ENTRY_BYTES, PackTable};
use crate::device;
use crate::page_cache::{self, PageCache};

/// The cache is divided into this many packs, unless they would then exceed [`PACK_BYTES`]. One pack is evicted at
/// a time.
const PACKS: u64 = 16;
const PACK_BYTES: u64 = 1 << 30;

/// The memory that the cache needs for each chunk on disk.
const MEMORY_PER_CHUNK: u64 = 104;
const LEAST_CHUNKS: u64 = 4096;

pub struct Cache {
    folder: PathBuf,
    capacity: u64,
    most_chunks: u64,
    page_cache: Arc<PageCache>,
    /// Entries are keyed by a 64-bit hash of the chunk's id. A collision is detected by the label in the pack.
    hasher: RandomState,
    contents: Mutex<Contents>,
    queue: Mutex<PackQueue>,
}

/// A pack and an offset in it. A chunk that was cached later has a higher position.
pub type Position = (u64, u64);

#[derive(Default)]
struct Contents {
    queued: HashMap<ChunkId, Blob>,
    /// A tree, since a hash table takes thrice its memory while it grows, and stalls every reader.
    entries: BTreeMap<u64, Entry>,
    readers: HashMap<u64, Arc<File>>,
    end: Position,
}

#[derive(Clone, Copy)]
struct Entry {
    place: Place,
    /// As bytes, which need no alignment.
    project: [u8; 16],
    checksum: Option<u32>,
    /// Whether the chunk has been read since it was written, and so gets a second chance.
    read: bool,
    /// Whether it has had a second chance, and so is older than its position.
    is_moved: bool,
}

#[derive(Default)]
struct PackQueue {
    /// Oldest first. The writer appends to the last.
    packs: VecDeque<Pack>,
    writer: Option<Writer>,
    /// The chunks of the writer's pack, for its table.
    written: Vec<(ChunkId, Place)>,
    created: u64,
}

struct Pack {
    number: u64,
    keys: Vec<u64>,
    charge: u64,
}

impl Cache {
    /// The cache takes at most `capacity` bytes of the disk, and `memory_bytes` for its list of chunks.
    pub fn open(
        folder: PathBuf,
        capacity: u64,
        memory_bytes: u64,
        page_cache: Arc<PageCache>,
    ) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        let mut numbers = device::numbers_in(&folder)?;
        numbers.sort_unstable();
        let (contents, queue) = Default::default();
        let most_chunks = (memory_bytes / MEMORY_PER_CHUNK).max(LEAST_CHUNKS);
        let cache =
            Self { folder, capacity, most_chunks, page_cache, hasher: RandomState::new(), contents, queue };
        let mut queue = PackQueue::default();
        for number in numbers {
            cache.recover(&mut queue, number).and_then(|()| cache.shrink(&mut queue))?;
        }
        Ok(Self { queue: queue.into(), ..cache })
    }

    /// Deletes a closed cache's packs and their tables, and nothing else: a disk may be mounted in that folder.
    pub fn clear(folder: &Path) -> io::Result<()> {
        for number in device::if_found(device::numbers_in(folder))?.into_iter().flatten() {
            Self::table_in(folder, number).remove()?;
            fs::remove_file(device::numbered(folder, number))?;
        }
        Ok(())
    }

    /// Takes in a pack from before the restart, as far as its table or its labels are intact.
    fn recover(&self, queue: &mut PackQueue, number: u64) -> io::Result<()> {
        let (path, table) = (device::numbered(&self.folder, number), self.table(number));
        self.add_pack(queue, number)?;
        let mut chunks = Vec::from_iter(table.sections(u64::MAX).flat_map(|(section, _)| section.chunks));
        let listed = chunks.len();
        let mut labels = Labels::new(number, &path, chunks.last().map_or(0, |(_, place)| place.end()))?;
        chunks.extend(std::iter::from_fn(|| labels.next().ok()?));
        let end = chunks.last().map_or(0, |(_, place)| place.end());
        if listed < chunks.len() {
            table.cut(0);
            table.append(0, end, &chunks);
        }
        // Bytes that no entry names could never be erased.
        if end < fs::metadata(&path)?.len() {
            File::options().write(true).open(path)?.set_len(end)?;
        }
        chunks.iter().for_each(|(id, place)| self.enter(queue, id, *place, None));
        Ok(())
    }

    pub fn key(&self, id: &ChunkId) -> u64 {
        self.hasher.hash_one(id)
    }

    pub fn memory_bytes(&self) -> u64 {
        self.contents.lock().entries.len() as u64 * MEMORY_PER_CHUNK
    }

    pub fn end(&self) -> Position {
        self.contents.lock().end
    }

    /// The keys of this range's chunks that were cached before this position.
    pub fn keys_before(&self, end: Position, range: &KeyRange) -> HashSet<u64> {
        let keys = Vec::from_iter(self.queue.lock().packs.iter().flat_map(|pack| pack.keys.iter().copied()));
        let is_listed = |Entry { place, project, is_moved, .. }: &Entry| {
            ((place.pack, place.end()) <= end || *is_moved)
                && range.meets(ProjectId(u128::from_le_bytes(*project)))
        };
        keys.into_iter().filter(|key| self.contents.lock().entries.get(key).is_some_and(is_listed)).collect()
    }

    /// Drops a chunk, and its bytes on the disk, unless it was cached after this position.
    pub fn erase(&self, key: u64, end: Position) {
        // The queue's lock keeps out an eviction, which could give the chunk a second chance.
        let _queue = self.queue.lock();
        let entry = self.contents.lock().entries.get(&key).copied();
        let Some(Entry { place, .. }) =
            entry.filter(|it| (it.place.pack, it.place.end()) <= end || it.is_moved)
        else {
            return;
        };
        self.contents.lock().entries.remove(&key);
        if let Err(error) = device::punch(&device::numbered(&self.folder, place.pack), place.content()) {
            tracing::warn!("cannot erase a chunk from the cache: {error}");
        }
    }

    /// Whether the cache may use any of the disk.
    pub fn has_room(&self) -> bool {
        self.capacity > 0
    }

    /// Makes a chunk readable until it is admitted.
    pub fn queue(&self, id: ChunkId, bytes: Blob) {
        self.contents.lock().queued.insert(id, bytes);
    }

    pub fn read(&self, id: &ChunkId) -> Option<Blob> {
        let queued = self.contents.lock().queued.get(id).cloned();
        queued.or_else(|| {
            let (found, bytes) = self.read_entry(self.hasher.hash_one(id))?;
            (found == *id).then_some(bytes)
        })
    }

    /// Writes queued chunks to the cache. This skips them if the disk is nearly full, and a failure is only logged.
    pub fn admit(&self, chunks: &[(ChunkId, Blob)]) {
        let queue = &mut *self.queue.lock();
        if !device::nearly_full(&self.folder)
            && let Err(error) = self.write(queue, chunks)
        {
            tracing::warn!("cannot write to the cache: {error}");
            queue.writer = None;
        }
        let mut contents = self.contents.lock();
        chunks.iter().for_each(|(id, _)| drop(contents.queued.remove(id)));
    }

    fn write(&self, queue: &mut PackQueue, chunks: &[(ChunkId, Blob)]) -> io::Result<()> {
        for (id, bytes) in chunks {
            if !self.contents.lock().entries.contains_key(&self.hasher.hash_one(id)) {
                self.append(queue, id, bytes)?;
            }
            self.shrink(queue)?;
        }
        Ok(())
    }

    fn shrink(&self, queue: &mut PackQueue) -> io::Result<()> {
        while queue.packs.iter().map(|pack| pack.charge).sum::<u64>() > self.capacity
            || queue.packs.iter().map(|pack| pack.keys.len() as u64).sum::<u64>() > self.most_chunks
        {
            self.evict(queue)?;
        }
        Ok(())
    }

    fn append(&self, queue: &mut PackQueue, id: &ChunkId, bytes: &[u8]) -> io::Result<()> {
        let mut writer = match queue.writer.take() {
            Some(writer) => writer,
            None => self.create_pack(queue)?,
        };
        let place = writer.append(id, bytes)?;
        writer.flush()?;
        self.enter(queue, id, place, Some(crc32_iscsi(bytes)));
        queue.written.push((*id, place));
        let has_room = |pack: &Pack| {
            pack.charge < (self.capacity / PACKS).min(PACK_BYTES)
                && (pack.keys.len() as u64) < self.most_chunks / PACKS
        };
        if queue.packs.back().is_some_and(has_room) {
            queue.writer = Some(writer);
        } else {
            self.table(writer.number).append(0, writer.length, &std::mem::take(&mut queue.written));
        }
        Ok(())
    }

    /// Lists a chunk of the newest pack.
    fn enter(&self, queue: &mut PackQueue, id: &ChunkId, place: Place, checksum: Option<u32>) {
        let (key, project, mut contents) = (self.key(id), id.project.0.to_le_bytes(), self.contents.lock());
        let is_moved = contents.entries.contains_key(&key);
        contents.entries.insert(key, Entry { place, project, checksum, read: false, is_moved });
        contents.end = (place.pack, place.end());
        let pack = queue.packs.back_mut().expect("a chunk has its pack");
        pack.keys.push(key);
        pack.charge += place.end() - u64::from(place.offset) + ENTRY_BYTES;
    }

    fn create_pack(&self, queue: &mut PackQueue) -> io::Result<Writer> {
        queue.created += 1;
        queue.written.clear();
        self.table(queue.created).remove()?;
        let writer = Writer::create(&device::numbered(&self.folder, queue.created), queue.created)?;
        self.add_pack(queue, writer.number).map(|()| writer)
    }

    fn add_pack(&self, queue: &mut PackQueue, number: u64) -> io::Result<()> {
        let reader = page_cache::open_for_random_reads(&device::numbered(&self.folder, number))?;
        self.contents.lock().readers.insert(number, Arc::new(reader));
        queue.packs.push_back(Pack { number, keys: Vec::new(), charge: ENTRY_BYTES });
        queue.created = number;
        Ok(())
    }

    fn table(&self, pack: u64) -> PackTable {
        Self::table_in(&self.folder, pack)
    }

    fn table_in(folder: &Path, pack: u64) -> PackTable {
        PackTable { path: device::numbered(folder, pack).with_extension("table"), pack }
    }

    fn evict(&self, queue: &mut PackQueue) -> io::Result<()> {
        let Some(oldest) = queue.packs.pop_front() else { return Ok(()) };
        queue.writer.take_if(|writer| writer.number == oldest.number);
        let mut result = self
            .table(oldest.number)
            .remove()
            .and(fs::remove_file(device::numbered(&self.folder, oldest.number)));
        for key in oldest.keys {
            let entry = self.contents.lock().entries.get(&key).copied();
            let Some(entry) = entry.filter(|entry| entry.place.pack == oldest.number) else { continue };
            let survivor = entry.read.then(|| self.read_entry(key)).flatten();
            if let Some((id, bytes)) = &survivor {
                result = result.and_then(|()| self.append(queue, id, bytes));
            }
            // A chunk that got a second chance has had its entry replaced in place, so no reader ever finds it
            // missing.
            if survivor.is_none() || result.is_err() {
                self.contents.lock().entries.remove(&key);
            }
        }
        // Closing a deleted file is slow, so it happens outside the lock.
        let _reader = self.contents.lock().readers.remove(&oldest.number);
        result
    }

    fn read_entry(&self, key: u64) -> Option<(ChunkId, Blob)> {
        let (Entry { place, checksum, .. }, pack) = {
            let contents = &mut *self.contents.lock();
            let entry = contents.entries.get_mut(&key)?;
            entry.read = true;
            (*entry, Arc::clone(contents.readers.get(&entry.place.pack)?))
        };
        let found = match place.read_unchecked(&self.page_cache, &pack) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return None,
            read => read.ok().flatten(),
        };
        let found = found.filter(|(id, bytes)| match checksum {
            Some(checksum) => crc32_iscsi(bytes) == checksum,
            None => Hash::of_bytes(bytes) == id.hash,
        });
        match &found {
            None => _ = self.contents.lock().entries.remove(&key),
            Some((_, bytes)) if checksum.is_none() => {
                let checksum = Some(crc32_iscsi(bytes));
                self.contents.lock().entries.entry(key).and_modify(|entry| entry.checksum = checksum);
            }
            Some(_) => {}
        }
        found
    }
}
