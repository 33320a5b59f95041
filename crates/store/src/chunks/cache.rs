//! The cache of chunks on disk: a queue of packs that are never synced, and that a restart throws away.
//!
//! When the cache is full, its oldest pack is deleted. The chunks in that pack which have been read get a second
//! chance, and are appended to the newest pack.
//!
//! A chunk's hash was checked before it came here, and the client that reads it checks the hash again. To catch
//! damage on the disk in between, a checksum kept in memory is enough, and takes a tenth of the time.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use crc_fast::crc32_iscsi;
use keel_proof::Blob;
use keel_proof::content::ChunkId;
use parking_lot::Mutex;

use super::pack::{Place, Writer};
use crate::device;
use crate::page_cache::{self, PageCache};

/// The cache is divided into this many packs, unless they would then exceed [`PACK_BYTES`]. One pack is evicted at
/// a time.
const PACKS: u64 = 16;
const PACK_BYTES: u64 = 1 << 30;

/// Even an empty chunk counts as this many bytes, which bounds the number of entries in memory.
const LEAST_CHARGE: u64 = 4096;

pub struct Cache {
    folder: PathBuf,
    capacity: u64,
    page_cache: Arc<PageCache>,
    /// Entries are keyed by a 64-bit hash of the chunk's id. A collision is detected by the label in the pack.
    hasher: RandomState,
    contents: Mutex<Contents>,
    queue: Mutex<PackQueue>,
}

#[derive(Default)]
struct Contents {
    queued: HashMap<ChunkId, Blob>,
    entries: HashMap<u64, Entry>,
    readers: HashMap<u64, Arc<File>>,
}

#[derive(Clone, Copy)]
struct Entry {
    place: Place,
    checksum: u32,
    /// Whether the chunk has been read since it was written, and so gets a second chance.
    read: bool,
}

#[derive(Default)]
struct PackQueue {
    /// Oldest first. The writer appends to the last.
    packs: VecDeque<Pack>,
    writer: Option<Writer>,
    created: u64,
}

struct Pack {
    number: u64,
    keys: Vec<u64>,
    charge: u64,
}

impl Cache {
    pub fn open(folder: PathBuf, capacity: u64, page_cache: Arc<PageCache>) -> io::Result<Self> {
        device::remove_folder(&folder)?;
        fs::create_dir(&folder)?;
        let (contents, queue) = Default::default();
        Ok(Self { folder, capacity, page_cache, hasher: RandomState::new(), contents, queue })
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
            while queue.packs.iter().map(|pack| pack.charge).sum::<u64>() > self.capacity {
                self.evict(queue)?;
            }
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
        let key = self.hasher.hash_one(id);
        let entry = Entry { place, checksum: crc32_iscsi(bytes), read: false };
        self.contents.lock().entries.insert(key, entry);
        let pack = queue.packs.back_mut().expect("a writer has its pack");
        pack.keys.push(key);
        pack.charge += (place.end() - u64::from(place.offset)).max(LEAST_CHARGE);
        queue.writer = (pack.charge < (self.capacity / PACKS).min(PACK_BYTES)).then_some(writer);
        Ok(())
    }

    fn create_pack(&self, queue: &mut PackQueue) -> io::Result<Writer> {
        queue.created += 1;
        let number = queue.created;
        let writer = Writer::create(&self.folder, number)?;
        let reader = page_cache::open_for_random_reads(&device::numbered(&self.folder, number))?;
        self.contents.lock().readers.insert(number, Arc::new(reader));
        queue.packs.push_back(Pack { number, keys: Vec::new(), charge: 0 });
        Ok(writer)
    }

    fn evict(&self, queue: &mut PackQueue) -> io::Result<()> {
        let Some(oldest) = queue.packs.pop_front() else { return Ok(()) };
        queue.writer.take_if(|writer| writer.number == oldest.number);
        let mut result = fs::remove_file(device::numbered(&self.folder, oldest.number));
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
            read => read.ok().flatten().filter(|(_, bytes)| crc32_iscsi(bytes) == checksum),
        };
        if found.is_none() {
            self.contents.lock().entries.remove(&key);
        }
        found
    }
}
