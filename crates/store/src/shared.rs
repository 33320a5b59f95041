//! The state that the store's threads share. It is also the [`Disk`] that the machines read.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_machine::{Disk, Dropped, Fallback, Lookup, Run, Scrubbed, Space};
use keel_proof::content::ChunkId;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::map::NodeSource;
use keel_proof::{Blob, Hash, Height, KeyRange, RingId, Role};
use parking_lot::Mutex;

use crate::checkpoint_file::CheckpointFile;
use crate::chunks::{self, Cache, CacheSweep, Hot, Kept};
use crate::content_folders::ContentFolders;
use crate::device::{self, Device};
use crate::fallbacks::Fallbacks;
use crate::final_blocks::FinalBlocks;
use crate::index::{self, Index, Table};
use crate::nodes::Nodes;
use crate::owner::Owner;
use crate::page_cache::{self, PageCache};
use crate::queue::Queue;
use crate::{Completion, Config, Error, Job, readers};

/// How often the file system is asked for its free space. The answer is cached because every save needs it.
const SPACE_CHECK_SPACING: Duration = Duration::from_millis(20);

const STALLED_AFTER: Duration = Duration::from_secs(20);

/// A ring that needs a member whose log takes longer than this to sync fails requests. Such a disk counts as stalled once
/// such syncs have taken [`SLOW_FOR`]. Each quick one takes half a second off that, so one in between does not clear it.
const SLOW_SYNC: Duration = Duration::from_secs(1);
const SLOW_FOR: Duration = Duration::from_secs(9);

pub struct Shared {
    pub folder: PathBuf,
    pub role: Role,
    pub device: Device,
    pub index: Index,
    /// A secondary has none, since it can copy every state again.
    pub checkpoint_file: Option<CheckpointFile>,
    pub fallbacks: Fallbacks,
    pub final_blocks: FinalBlocks,
    pub kept: Arc<Kept>,
    pub cache: Cache,
    pub cache_sweep: Option<CacheSweep>,
    pub hot: Hot,
    pub hot_bytes: u64,
    pub nodes: Arc<Nodes>,
    pub report: Arc<dyn Fn(Completion) + Send + Sync>,
    /// The writing threads' queues.
    pub writers: Mutex<Vec<Arc<Queue<Job>>>>,
    /// That of the vote log. A secondary has none.
    pub log_queue: std::sync::OnceLock<Arc<Queue<Job>>>,
    /// The states that are yet to be set aside. ⚠ They are here, and in no part's queue, so that no part's checkpoint overtakes them.
    pub dropped: Mutex<Vec<Dropped>>,
    /// The time that the log's slow syncs have taken lately.
    slow_for: Mutex<Duration>,
    page_cache: Arc<PageCache>,
    /// When the file system was last asked, and how much of its room is not yet spoken for.
    space_check: Mutex<Option<(Instant, u64)>>,
}

impl Shared {
    pub fn open(
        folder: &Path,
        config: &Config,
        owners: &[Owner],
        report: Box<dyn Fn(Completion) + Send + Sync>,
    ) -> io::Result<Self> {
        let device = Device { sync_delay: config.sync_delay };
        let page_cache = Arc::new(PageCache::under(folder));
        let folders =
            ContentFolders::open(folder, &config.content_folders, owners).map_err(io::Error::other)?;
        // A primary caches only what it is about to keep, and nothing erases that copy. A secondary with a full disk
        // needs the space for its state.
        if config.role == Role::Primary || device::nearly_full(folder) {
            Cache::clear(&folder.join("cache"))?;
        }
        let cache_bytes = config.cache_bytes - config.hot_bytes();
        let cache =
            Cache::open(folder.join("cache"), cache_bytes, config.memory_bytes / 2, Arc::clone(&page_cache))?;
        let checkpoint_file = (config.role == Role::Primary).then(|| CheckpointFile::new(folder, device));
        if checkpoint_file.as_ref().map(CheckpointFile::read).transpose()?.is_none_or(|it| it.is_some()) {
            index::end_journal_where_unreadable(&folder.join("index"), device)?;
        }
        let index = Index::open(folder.join("index"), device, config.memory_bytes / 4)?;
        let kept = Arc::new(Kept::open(folders, device, Arc::clone(&page_cache), index.clone())?);
        let report: Arc<dyn Fn(Completion) + Send + Sync> = report.into();
        let (to, data) = (Arc::clone(&report), folder.to_owned());
        let stop = Box::new(move |error| to(Completion::Failed(Error::at(&data, error))));
        let nodes = Nodes::open(
            folder.join("nodes"),
            device,
            Arc::clone(&page_cache),
            config.memory_bytes / 2,
            stop,
        )?;
        device.sync_folder(folder)?;
        Ok(Self {
            folder: folder.into(),
            role: config.role,
            device,
            fallbacks: Fallbacks::open(folder, device, index.clone())?,
            final_blocks: FinalBlocks::open(folder.join("blocks"), device),
            index,
            checkpoint_file,
            kept,
            cache,
            cache_sweep: (config.role == Role::Secondary).then(CacheSweep::default),
            hot: chunks::hot(config.hot_bytes()),
            hot_bytes: config.hot_bytes(),
            nodes: Arc::new(nodes),
            report,
            writers: Mutex::default(),
            log_queue: Default::default(),
            dropped: Mutex::default(),
            slow_for: Mutex::default(),
            page_cache,
            space_check: Mutex::default(),
        })
    }

    /// Queues a chunk, which takes its room from now on. The queues may hold more than a small disk's reserve.
    pub fn queue_chunk(&self, id: ChunkId, bytes: &Blob) {
        self.kept.queue(id, bytes.clone());
        if let Some((_, room)) = &mut *self.space_check.lock() {
            *room = room.saturating_sub(bytes.len() as u64);
        }
    }

    pub fn on_log_synced(&self, took: Duration) {
        let mut slow_for = self.slow_for.lock();
        // One long sync may be a pause of the process.
        *slow_for = if took > SLOW_SYNC {
            (*slow_for + took.min(SLOW_FOR / 3)).min(SLOW_FOR + SLOW_FOR / 3)
        } else {
            slow_for.saturating_sub(SLOW_SYNC / 2)
        };
    }

    fn measure_room(&self) -> u64 {
        self.space().filter(|space| space.total > 0).map_or(u64::MAX, Space::room)
    }
}

impl Disk for Shared {
    fn nodes(&self, ring: RingId) -> Arc<dyn NodeSource> {
        self.nodes.source(ring)
    }

    fn chunk(&self, id: &ChunkId) -> Option<Blob> {
        // `get` counts as a use of the chunk, and `peek` does not. Count only small chunks. A large chunk is read
        // once to prefetch it and once to send it, so a download would look popular and evict everything else.
        let count_use = |bytes: &Blob| drop((bytes.len() as u64 <= INLINE_BYTES).then(|| self.hot.get(id)));
        self.hot.peek(id).inspect(count_use).or_else(|| {
            let bytes = self.cache.read(id).or_else(|| self.kept.read(id))?;
            self.hot.insert(*id, bytes.clone());
            Some(bytes)
        })
    }

    fn chunks(&self, ids: &[ChunkId]) -> Vec<Option<Blob>> {
        let mut read = self.kept.read_together(ids.iter().copied().filter(|id| !self.hot.contains_key(id)));
        ids.iter().map(|id| read.remove(id).or_else(|| self.chunk(id))).collect()
    }

    fn load_nodes(&self, ring: RingId, hashes: &[Hash]) {
        self.nodes.load_many(ring, hashes);
    }

    fn scrub(&self, place: Option<Blob>, ranges: &[KeyRange]) -> Scrubbed {
        self.kept.scrub(place, ranges)
    }

    fn is_sound(&self, id: &ChunkId) -> bool {
        self.kept.is_sound(id)
    }

    fn scrubbed(&self) -> Option<Blob> {
        self.index.get(Table::Scrub, &())
    }

    fn whole(&self, ring: RingId) -> Option<Blob> {
        self.kept.marks.get(ring)
    }

    fn losses(&self) -> u64 {
        self.kept.marks.losses()
    }

    fn kept(&self, id: &ChunkId) -> Option<keel_machine::Kept> {
        self.kept.describe(id)
    }

    fn size(&self, id: &ChunkId) -> Option<u64> {
        self.kept.size(id)
    }

    fn kept_after(&self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, keel_machine::Kept)> {
        self.kept.list(after, limit)
    }

    fn fallbacks_after(&self, after: Option<Hash>, limit: usize) -> Option<Vec<Fallback>> {
        index::unless_damaged(self.index.page(Table::Fallbacks, after, limit)).ok()
    }

    fn runs_above(&self, ring: RingId, above: Height) -> Vec<Run> {
        self.final_blocks.runs_above(ring, above)
    }

    fn nearly_full(&self) -> bool {
        let mut check = self.space_check.lock();
        check.take_if(|(at, _)| at.elapsed() >= SPACE_CHECK_SPACING);
        check.get_or_insert_with(|| (Instant::now(), self.measure_room())).1 == 0
    }

    fn checkpoint_percent(&self) -> u64 {
        self.nodes.waiting_percent()
    }

    fn is_cold(&self) -> bool {
        self.page_cache.is_cold()
    }

    fn without_waiting(&self, reads: &mut dyn FnMut()) -> bool {
        page_cache::without_waiting(reads)
    }

    fn prefetch_and_wait(&self, lookups: Vec<Lookup>) {
        readers::run_all(self, &lookups);
    }

    fn set_aside(&self) -> u32 {
        crate::set_aside::count(&self.folder)
    }

    fn state_space(&self) -> Option<Space> {
        let space = device::space_under(&self.folder).filter(|space| space.total > 0)?;
        let logged = self.log_queue.get().map_or(0, |queue| queue.bytes() as u64);
        Some(Space { free: space.free.saturating_sub(logged), ..space })
    }

    fn fullest(&self) -> Option<Space> {
        self.kept.folders.fullest()
    }

    fn is_stalled(&self) -> bool {
        let is_slow = *self.slow_for.lock() >= SLOW_FOR;
        is_slow || self.writers.lock().iter().any(|queue| queue.busy_for() > STALLED_AFTER)
    }

    fn is_stuck(&self) -> bool {
        self.writers.lock().iter().any(|queue| queue.is_stuck())
    }

    /// The space for content, unless the data folder's disk is nearer to being full. A write takes its room once it is queued.
    fn most_kept_bytes(&self) -> Option<u64> {
        Some(self.kept.packed_bytes() + self.kept.queued_bytes())
    }

    fn space(&self) -> Option<Space> {
        let less = |space: Space, queued| Space { free: space.free.saturating_sub(queued), ..space };
        // The log counts against both, which are usually one disk.
        let logged = self.log_queue.get().map_or(0, |queue| queue.bytes() as u64);
        let content = self.kept.folders.space().map(|it| less(it, logged + self.kept.queued_bytes()));
        let data = device::space_under(&self.folder).map(|it| less(it, logged));
        let data =
            data.filter(|it| it.total > 0 && it.room() == 0).map(|it| less(it, self.nodes.queued_bytes()));
        let left = |space: &Space| u128::from(space.free) * 1000 / u128::from(space.reserve().max(1));
        data.into_iter().chain(content).min_by_key(left)
    }
}

#[cfg(test)]
mod tests {
    use keel_proof::ProjectId;

    use super::*;

    #[test]
    fn a_secondary_that_starts_on_a_full_disk_gives_up_its_cache() {
        let (folder, bytes) = (tempfile::tempdir().unwrap(), Blob::from(vec![7; 1000]));
        let open =
            || Shared::open(folder.path(), &Config::new(Role::Secondary), &[], Box::new(drop)).unwrap();
        let id = ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) };
        open().cache.admit(&[(id, bytes)]);
        assert!(open().cache.read(&id).is_some());
        device::SPACE.set(Some(Space { free: 0, total: 1 << 40 }));
        drop(open());
        assert_eq!(folder.path().join("cache").read_dir().unwrap().count(), 0);
    }

    #[test]
    fn a_disk_counts_as_stalled_while_the_logs_syncs_are_often_slow() {
        let folder = tempfile::tempdir().unwrap();
        let shared = Shared::open(folder.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        let is_stalled_after = |syncs: &[u64]| {
            syncs.iter().for_each(|seconds| shared.on_log_synced(Duration::from_secs(*seconds)));
            shared.is_stalled()
        };
        let quick = [0; 24];
        let steps: [&[u64]; 6] = [&[60], &quick, &[4, 4], &[4], &[0; 7], &quick];
        assert_eq!(steps.map(is_stalled_after), [false, false, false, true, false, false]);
        assert!(is_stalled_after(&[8, 0].repeat(4)), "every second sync is slow");
        assert!(is_stalled_after(&[8, 0].repeat(100)) && !is_stalled_after(&[0; 7]));
    }

    #[test]
    fn queued_writes_can_exhaust_a_disk() {
        let folder = tempfile::tempdir().unwrap();
        let shared = Shared::open(folder.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        let log = shared.log_queue.get_or_init(|| Arc::new(Queue::new()));
        device::SPACE.set(Some(Space { free: 8 << 20, total: 200 << 20 }));
        let bytes = Blob::from(vec![0; 2 << 20]);
        shared.queue_chunk(ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) }, &bytes);
        assert!(!shared.is_exhausted());
        log.push(Job::Index, bytes.len(), false);
        assert!(shared.is_exhausted());
    }

    #[test]
    fn a_queued_chunk_takes_its_room_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let shared = Shared::open(folder.path(), &Config::new(Role::Primary), &[], Box::new(drop)).unwrap();
        *shared.space_check.lock() = Some((Instant::now() + Duration::from_secs(3600), 1000));
        assert!(!shared.nearly_full());
        let bytes = Blob::from(vec![0; 1000]);
        let id = ChunkId { project: ProjectId(1), hash: Hash::of_bytes(&bytes) };
        shared.queue_chunk(id, &bytes);
        assert!(shared.nearly_full());
        assert_eq!(shared.kept.queued_bytes(), 1000);

        // The second time, the chunk is on the disk already.
        let mut packer = chunks::Packer::new(shared.kept.clone());
        for _ in 0..2 {
            shared.queue_chunk(id, &bytes);
            packer.append(id, &bytes).and_then(|()| packer.sync()).unwrap();
            packer.synced(true).into_iter().for_each(|packed| shared.kept.index(packed).unwrap());
            assert_eq!(shared.kept.queued_bytes(), 0);
        }
    }
}
