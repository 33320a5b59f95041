//! The index: the tables that grow with the number of files, in an LSM tree (fjall).
//!
//! Nothing here is irreplaceable. The chunks' locations can be rebuilt from the packs, and a primary has its fallbacks and
//! checkpoints [in files too](crate::checkpoint_file). So a damaged entry reads as "not found", and is written again. The
//! whole index is set aside if it is [damaged](damage) so that it no longer opens, or if it stopped the server and then fails a
//! full read.

mod damage;

use std::collections::BTreeMap;
use std::ops::Bound::Excluded;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use fjall::config::{PartitioningPolicy, PinningPolicy};
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use keel_proof::encode;

use crate::device::{self, Device};
pub use damage::end_journal_where_unreadable;

/// The name of a marker file in the index's folder. If it exists, the next start reads the whole index to check for
/// damage.
const SUSPECT: &str = "suspect";

/// The library fixes a keyspace's options when it is made, so that of an older folder is copied to a new one.
const KEYSPACE: &str = "pinned";
const KEYSPACE_OF_FORMAT_8: &str = "entries";

/// A key above every table's, which says that the copy is complete.
const COPIED: [u8; 1] = [u8::MAX];

#[derive(Clone, Copy, BorshSerialize)]
pub enum Table {
    /// Where each kept chunk is.
    Chunks,
    /// For each pack, the offset up to which its chunks are in `Chunks`.
    Packs,
    /// Each ring's latest checkpoint.
    Checkpoints,
    /// The leases of each chunk that has any.
    Leases,
    /// How much has been discarded from each pack.
    Losses,
    /// The ancestors whose nodes each new child ring still reads.
    InheritedNodes,
    /// A single entry: the position that the scrub has reached.
    Scrub,
    /// The older versions that a member keeps for want of later ones, by their ids (rule F10).
    Fallbacks,
    /// How far each ring's content is known to be whole (rule X10).
    Whole,
    /// The lengths of each ring's segments of nodes, as of its latest checkpoint.
    Segments,
    /// The certificate of the state that a cache keeps beside each checkpoint (rule Q10).
    Keeping,
}

/// Clones share one index.
#[derive(Clone)]
pub struct Index {
    folder: Arc<PathBuf>,
    device: Device,
    database: Database,
    entries: Keyspace,
    /// How much the table in memory may hold before it is flushed.
    memtable_bytes: u64,
}

/// An atomic set of changes. A batch survives a crash only if all the batches committed before it do.
pub struct Batch<'a> {
    index: &'a Index,
    changes: fjall::OwnedWriteBatch,
}

impl Index {
    pub fn open(folder: PathBuf, device: Device, memory_bytes: u64) -> io::Result<Self> {
        device.keep_only_stored(&folder)?;
        let folder = Arc::new(folder);
        damage::open_or_set_aside(&folder, || {
            Self::open_as_is(Arc::clone(&folder), device, memory_bytes).map_err(to_io)
        })
    }

    fn open_as_is(folder: Arc<PathBuf>, device: Device, memory_bytes: u64) -> fjall::Result<Self> {
        // A quarter each for the cache, the table in memory, the one that is being flushed, and the filters.
        let database = Database::builder(&*folder)
            .cache_size(memory_bytes / 4)
            .max_journaling_size(64 << 20)
            .max_cached_files(Some(crate::device::open_files(128)))
            .worker_threads(1)
            .open()?;
        let memtable_bytes = memory_bytes / 4;
        let entries = database.keyspace(KEYSPACE, options)?;
        if database.keyspace_exists(KEYSPACE_OF_FORMAT_8) {
            let old = database.keyspace(KEYSPACE_OF_FORMAT_8, options)?;
            copy_once(&old, &entries)?;
            database.delete_keyspace(old)?;
            // The library pins the copy's filters only when it next opens. Until then each lookup would read a whole one.
            drop((entries, database));
            return Self::open_as_is(folder, device, memory_bytes);
        }
        if folder.join(SUSPECT).try_exists()? {
            entries.iter().try_for_each(|entry| entry.into_inner().map(drop))?;
            fs::remove_file(folder.join(SUSPECT))?;
        }
        Ok(Self { folder, device, database, entries, memtable_bytes })
    }

    pub fn memory_bytes(&self) -> u64 {
        let tree = &self.entries.tree;
        let pinned = tree.pinned_filter_size() + tree.pinned_block_index_size();
        // A table in memory takes about twice what the library counts.
        self.database.cache_size() + 2 * self.database.write_buffer_size() + pinned as u64
    }

    pub fn get<V: BorshDeserialize>(&self, table: Table, key: &impl BorshSerialize) -> Option<V> {
        self.try_get(table, key).ok()?
    }

    /// Like [`Self::get`], but an unreadable entry is an error. Use this where "not found" would allow a deletion.
    pub fn try_get<V: BorshDeserialize>(
        &self,
        table: Table,
        key: &impl BorshSerialize,
    ) -> io::Result<Option<V>> {
        let value = self.entries.get(encode(&(table, key))).map_err(to_io)?;
        value.map(|value| borsh::from_slice(&value)).transpose()
    }

    pub fn all<K: BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: Table,
    ) -> impl Iterator<Item = (K, V)> {
        self.after(table, None::<()>)
    }

    /// The entries after `key`, in the order of the keys' bytes. The iterator ends at the first read that fails.
    pub fn after<K: BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: Table,
        key: Option<impl BorshSerialize>,
    ) -> impl Iterator<Item = (K, V)> {
        let start = key.map_or(encode(&table), |key| encode(&(table, key)));
        let entries = self.entries.range((Excluded(start), Excluded(vec![table as u8 + 1])));
        entries
            .map_while(|entry| entry.into_inner().ok())
            .filter_map(|(key, value)| borsh::from_slice(&key[1..]).ok().zip(borsh::from_slice(&value).ok()))
    }

    /// The values of up to `limit` entries after `key`. Unlike [`Self::after`], it fails if any is unreadable.
    pub fn page<V: BorshDeserialize>(
        &self,
        table: Table,
        key: Option<impl BorshSerialize>,
        limit: usize,
    ) -> io::Result<Vec<V>> {
        let start = key.map_or(encode(&table), |key| encode(&(table, key)));
        let entries = self.entries.range((Excluded(start), Excluded(vec![table as u8 + 1])));
        entries.take(limit).map(|entry| borsh::from_slice(&entry.into_inner().map_err(to_io)?.1)).collect()
    }

    /// Visits every entry of a table. Unlike [`Self::all`], it fails if any is unreadable.
    pub fn for_each<K: BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: Table,
        mut visit: impl FnMut(K, V),
    ) -> io::Result<()> {
        self.entries.prefix(encode(&table)).try_for_each(|entry| {
            let (key, value) = entry.into_inner().map_err(to_io)?;
            visit(borsh::from_slice(&key[1..])?, borsh::from_slice(&value)?);
            Ok(())
        })
    }

    /// The entries of a table, up to any damage. Unlike [`Self::all`], it fails if a read does.
    pub fn intact<K: BorshDeserialize + Ord, V: BorshDeserialize>(
        &self,
        table: Table,
    ) -> io::Result<BTreeMap<K, V>> {
        let mut entries = BTreeMap::new();
        unless_damaged(self.for_each(table, |key, value| drop(entries.insert(key, value)))).map(|()| entries)
    }

    /// The entries from `first` to `last`, both included. Unlike [`Self::after`], it fails if any is unreadable.
    pub fn between<K: BorshSerialize + BorshDeserialize + Ord, V: BorshDeserialize>(
        &self,
        table: Table,
        first: &K,
        last: &K,
    ) -> io::Result<BTreeMap<K, V>> {
        let decode = |entry: fjall::Guard| {
            let (key, value) = entry.into_inner().map_err(to_io)?;
            Ok((borsh::from_slice(&key[1..])?, borsh::from_slice(&value)?))
        };
        self.entries.range(encode(&(table, first))..=encode(&(table, last))).map(decode).collect()
    }

    pub fn batch(&self) -> Batch<'_> {
        // A batch is written out by the next sync, or when the buffer is full, and not by a system call of its own.
        Batch { index: self, changes: self.database.batch().durability(None) }
    }

    /// Makes every committed batch durable.
    pub fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        device::announce_sync(&*self.folder);
        self.written(self.database.persist(PersistMode::SyncData)).map(|()| self.device.delay())
    }

    /// Hands a full table in memory to the library's worker, unless that has yet to flush the last one.
    ///
    /// The library's own bound will not do. It is fixed when the index is made. And each write past it queues a
    /// request, until the worker blocks for good on its own full queue.
    fn flush_if_full(&self) -> fjall::Result<()> {
        let is_full = self.entries.tree.active_memtable().size() > self.memtable_bytes;
        if is_full && self.entries.sealed_memtable_count() == 0 {
            self.entries.rotate_memtable()?;
        }
        Ok(())
    }

    fn written(&self, result: fjall::Result<()>) -> io::Result<()> {
        result.map_err(|error| match error {
            // A compaction failed and did not say why. If it met damage, it would fail again after every start, so
            // leave a marker that has the next start check.
            fjall::Error::Poisoned if device::nearly_full(&self.folder) => io::ErrorKind::StorageFull.into(),
            fjall::Error::Poisoned => fs::write(self.folder.join(SUSPECT), "").err().unwrap_or(to_io(error)),
            error => to_io(error),
        })
    }
}

impl Batch<'_> {
    pub fn insert(&mut self, table: Table, key: &impl BorshSerialize, value: &impl BorshSerialize) {
        self.changes.insert(&self.index.entries, encode(&(table, key)), encode(value));
    }

    pub fn remove(&mut self, table: Table, key: &impl BorshSerialize) {
        self.changes.remove(&self.index.entries, encode(&(table, key)));
    }

    /// The changes can be read at once, and are durable after [`Index::sync`].
    pub fn commit(self) -> io::Result<()> {
        self.index.written(self.changes.commit().and_then(|()| self.index.flush_if_full()))
    }
}

/// Filters and block indexes stay in memory, at about 2.5 bytes for an entry. So a new chunk costs no read of the device,
/// and a kept chunk one. We keep the bound on the table in memory ourselves: see `flush_if_full`.
fn options() -> KeyspaceCreateOptions {
    KeyspaceCreateOptions::default()
        .max_memtable_size(u64::MAX)
        .index_block_pinning_policy(PinningPolicy::all(true))
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_partitioning_policy(PartitioningPolicy::all(false))
        .filter_block_partitioning_policy(PartitioningPolicy::all(false))
}

/// Copies all entries in one atomic, durable step. A crash may bring `old` back after it was deleted, and it must not then
/// overwrite what is newer.
fn copy_once(old: &Keyspace, new: &Keyspace) -> fjall::Result<()> {
    if new.contains_key(COPIED)? {
        return Ok(());
    }
    let mut copy = new.start_ingestion()?;
    for entry in old.iter() {
        let (key, value) = entry.into_inner()?;
        copy.write(key, value)?;
    }
    copy.write(COPIED, [])?;
    copy.finish()
}

/// Has a read of the index find nothing where it met damage. Any other failure stays one.
pub fn unless_damaged<T: Default>(read: io::Result<T>) -> io::Result<T> {
    read.or_else(|error| if damage::is_damage(&error) { Ok(T::default()) } else { Err(error) })
}

/// Converts the library's error. Bytes that fail its checks give [`io::ErrorKind::InvalidData`].
fn to_io(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        fjall::Error::Locked => io::Error::from(rustix::io::Errno::BUSY),
        fjall::Error::Poisoned => io::Error::other("the index could not be written"),
        other => io::Error::new(io::ErrorKind::InvalidData, other),
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::{Duration, Instant};

    use super::*;

    /// Writes 16 MiB to an index that is given 1 MiB, and was made with `at_first`. Returns how much stays in memory.
    fn buffered_after_writing(at_first: u64) -> u64 {
        let folder = tempfile::tempdir().unwrap();
        let open =
            |memory_bytes| Index::open(folder.path().join("index"), Device::default(), memory_bytes).unwrap();
        drop(open(at_first));
        let index = open(1 << 20);
        for key in 0..256u32 {
            let mut batch = index.batch();
            batch.insert(Table::Chunks, &key, &vec![0u8; 64 << 10]);
            batch.commit().unwrap();
            index.sync().unwrap();
            wait_until_flushed(&index);
        }
        index.database.write_buffer_size()
    }

    fn wait_until_flushed(index: &Index) {
        let began = Instant::now();
        while index.entries.sealed_memtable_count() > 0 {
            assert!(began.elapsed() < Duration::from_secs(120), "the index no longer flushes");
            thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn an_index_keeps_within_a_memory_that_has_been_lowered() {
        assert!(buffered_after_writing(256 << 20) < 1 << 20, "the index keeps its first size");
    }

    /// The lock holds up the library's one worker, as a long compaction would. The deadlock is a race, hence the rounds.
    #[test]
    fn an_index_goes_on_flushing_after_many_writes_beside_a_busy_worker() {
        let folder = tempfile::tempdir().unwrap();
        let index = Index::open(folder.path().join("index"), Device::default(), 16 << 10).unwrap();
        let write = |keys: std::ops::Range<u32>| {
            for key in keys {
                let mut batch = index.batch();
                batch.insert(Table::Chunks, &key, &key);
                batch.commit().unwrap();
            }
        };
        for _ in 0..15 {
            let busy = index.entries.tree.get_flush_lock();
            write(0..2000);
            let flushed = || index.entries.tree.get_highest_persisted_seqno();
            let before = flushed();
            drop(busy);
            // The writes must still be coming when the worker gets back to its queue.
            (0..100).take_while(|_| flushed() == before).for_each(|_| write(0..1000));
            write(0..5000);
            wait_until_flushed(&index);
        }
    }

    /// The conversion is cut short after each of its steps in turn. The last time, a write has followed it.
    #[test]
    fn an_index_of_format_8_is_converted_wherever_the_last_attempt_ended() {
        for steps in 0..5 {
            let folder = tempfile::tempdir().unwrap();
            let (path, key) = (folder.path().join("index"), |nth: u8| encode(&(Table::Packs, nth)));
            let database = Database::builder(&path).open().unwrap();
            let keyspace = |name| database.keyspace(name, options).unwrap();
            (0..200).for_each(|nth| keyspace(KEYSPACE_OF_FORMAT_8).insert(key(nth), [nth]).unwrap());
            match steps {
                0 => {}
                1 => drop(keyspace(KEYSPACE)),
                2 => keyspace(KEYSPACE).start_ingestion().unwrap().write(key(0), [0]).unwrap(),
                _ => copy_once(&keyspace(KEYSPACE_OF_FORMAT_8), &keyspace(KEYSPACE)).unwrap(),
            }
            if steps == 4 {
                keyspace(KEYSPACE).insert(key(7), [0]).unwrap();
            }
            drop(database);
            for run in 0..2 {
                let index = Index::open(path.clone(), Device::default(), 1 << 20).unwrap();
                let expected = (run..200).map(|nth| (nth, if (steps, nth) == (4, 7) { 0 } else { nth }));
                assert!(index.all::<u8, u8>(Table::Packs).eq(expected), "after {steps} steps");
                assert!(index.entries.tree.pinned_filter_size() > 0);
                assert!(!index.database.keyspace_exists(KEYSPACE_OF_FORMAT_8));
                let mut batch = index.batch();
                batch.remove(Table::Packs, &run);
                batch.commit().and_then(|()| index.sync()).unwrap();
            }
        }
    }

    /// These bytes are stored. If they must change, raise the data folder's format too.
    #[test]
    fn the_byte_of_every_table() {
        use Table::*;
        for table in [
            Chunks,
            Packs,
            Checkpoints,
            Leases,
            Losses,
            InheritedNodes,
            Scrub,
            Fallbacks,
            Whole,
            Segments,
            Keeping,
        ] {
            let pinned = match table {
                Chunks => 0,
                Packs => 1,
                Checkpoints => 2,
                Leases => 3,
                Losses => 4,
                InheritedNodes => 5,
                Scrub => 6,
                Fallbacks => 7,
                Whole => 8,
                Segments => 9,
                Keeping => 10,
            };
            assert_eq!((encode(&table), table as u8), (vec![pinned], pinned));
        }
    }
}
