//! A server's storage. It carries out the machines' writes, syncs and checkpoints, and serves their reads.
//!
//! ```text
//! log/     the vote log, with the voting keys   recovered whole, or not at all
//! packs/   kept chunks                          append-only; one open pack for each part; compacted when wasteful
//! tables/  the list of each pack's chunks       never synced; made again from the pack if damaged
//! content/ where the other content folders are  each has its own packs/ and tables/
//! nodes/   each ring's Merkle map               append-only; compacted when mostly dead; copied from peers if damaged
//! blocks/  final blocks, for members behind     never awaited; deleted by age, and for room
//! index/   chunk locations, leases, checkpoints rebuilt from the tables if damaged
//! fallbacks     a copy of the index's fallbacks  appended to before a checkpoint; absent until there is one
//! checkpoints   a primary's checkpoints         replaced whole; taken from the index if damaged
//! cache/   cached chunks                        never synced; checked by their hashes after a start
//! set-aside/ saves that a recovery dropped     plain files, which only the operator deletes
//! format-N an empty file, whose name gives the version of this layout
//! server-KEY, cluster-ID   empty files, whose names say whose the folder is
//! ```
//!
//! The caller's thread makes a write readable, and queues it. Each part has a *pack writer*, a thread that puts the
//! part's writes on disk, and a background thread then indexes them. The writes of the consensus part go to the WAL
//! writer first, which appends to the vote log and passes everything else to that part's pack writer.

pub mod log;
pub mod salvage;
pub mod wal_writer;

mod background;
mod checked_file;
mod checkpoint;
mod checkpoint_file;
mod chunks;
mod completion;
mod config;
mod content_folders;
mod device;
mod error;
mod fallbacks;
mod final_blocks;
mod format;
mod index;
mod inherited_nodes;
mod memory;
mod nodes;
mod owner;
mod pack_writer;
mod page_cache;
mod plain_copy;
mod provenance;
mod queue;
mod readers;
mod set_aside;
mod shared;
mod short_turns;

use std::fs::{self, File, TryLockError};
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use keel_machine::{Disk, Lookup, Part, Pinned, PrefetchClass, Recovered, Snapshot, Ticket, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Directory, PublicKey, Role, Ruleset, Time, Verifier};

pub use checkpoint::Checkpoint;
pub use chunks::Pins;
pub use completion::Completion;
pub use config::Config;
pub use device::space_under;
pub use error::Error;
pub use format::{FORMAT as FOLDER_FORMAT, mark as mark_format};
pub use memory::Memory;
pub use pack_writer::Job;
pub use short_turns::take_short_turns;

use background::Chore;
use checkpoint::Checkpointer;
use chunks::Compactor;
use device::Device;
use log::{Contents, Folder, Log};
use owner::Owner;
use pack_writer::PackWriter;
use provenance::Tally;
use queue::Queue;
use readers::{BULK_THREADS, Duty, Readers, SMALL_THREADS};
use shared::Shared;
use wal_writer::thread::WalThread;

/// The size of a segment of the vote log. A busy primary fills one in under a second.
const SEGMENT_BYTES: u64 = 16 << 20;

/// An open data folder, and the threads that write to it. Dropping the store finishes the queued work and unlocks
/// the folder. Killing the process instead is always safe.
pub struct Store {
    shared: Arc<Shared>,
    /// The consensus part has its own prefetch threads, so that no vote waits behind a client's read.
    consensus_readers: Readers,
    other_readers: Readers,
    bulk_readers: Readers,
    background_reader: Readers,
    /// Each part's queue of writes.
    queues: Vec<(Part, Arc<Queue<Job>>)>,
    queue_bytes: u64,
    /// Dropping these senders stops the threads that have no queue.
    running: Vec<mpsc::Sender<()>>,
    threads: Vec<thread::JoinHandle<()>>,
    _lock: Lock,
}

/// Makes a new primary's data folder, with one record in its vote log.
pub fn found(folder: &Path, identity: PublicKey, first_record: Blob) -> Result<(), Error> {
    let at = |error| Error::at(folder, error);
    let _lock = lock(folder, &[Owner::server(identity)], Ruleset::NEWEST, Ruleset::FIRST_LEVEL)?;
    let (mut log, contents) = open_log(folder, identity, Device::default()).map_err(at)?;
    if !contents.records.is_empty() {
        return Err(Error::Founded(folder.into()));
    }
    log.append(first_record);
    log.write().and_then(|()| log.sync()).map_err(at)
}

impl Store {
    /// Locks the folder, makes it if need be, and recovers what it holds. A folder of another server or cluster is
    /// refused, and left as it is.
    pub fn open(
        folder: &Path,
        identity: PublicKey,
        config: &Config,
        directory: &Directory,
        verifier: &Verifier,
        report: impl Fn(Completion) + Send + Sync + 'static,
    ) -> Result<(Self, Recovered), Error> {
        let at = |error| Error::at(folder, error);
        // The index's library panics if the process has no working directory, and that panic would be taken for
        // damage.
        std::env::current_dir().map_err(|_| Error::NoWorkingDirectory)?;
        let owners = [Owner::server(identity), Owner::cluster(directory.cluster)];
        let _lock = lock(folder, &owners, verifier.level(), directory.level())?;
        set_aside::remove_unfinished(folder).map_err(at)?;
        let shared = Arc::new(Shared::open(folder, config, &owners, Box::new(report)).map_err(at)?);
        let (to_collect, collections) = mpsc::channel();
        let (checkpointer, snapshots) =
            Checkpointer::open(&shared, to_collect, directory, verifier).map_err(at)?;
        shared.cache_sweep.iter().for_each(|sweep| sweep.note(&snapshots, None));
        let keeping = shared.index.intact(index::Table::Keeping).map_err(at)?;
        let log = (config.role == Role::Primary).then(|| open_log(folder, identity, shared.device));
        let (log, contents) = log.transpose().map_err(at)?.unzip();
        let Contents { records, chunks } = contents.unwrap_or_default();
        let examine = |log: &Log<Folder>| {
            provenance::examine(folder, config.memory.as_deref(), identity, log.progress())
        };
        let (provenance, tally) = log.as_ref().map(examine).transpose().map_err(at)?.unzip();
        // A secondary's dry runs are its reads part's.
        let others = if config.role == Role::Primary { Duty::Reads } else { Duty::DryRuns };
        let consensus_readers = Readers::new("prefetch-ring", SMALL_THREADS, Duty::DryRuns, shared.clone());
        let other_readers = Readers::new("prefetch", SMALL_THREADS, others, shared.clone());
        let bulk_readers = Readers::new("prefetch-bulk", BULK_THREADS, Duty::Reads, shared.clone());
        let background_reader = Readers::new("store-scan", 1, Duty::Scans, shared.clone());
        let mut store = Self {
            shared,
            consensus_readers,
            other_readers,
            bulk_readers,
            background_reader,
            queues: Vec::new(),
            queue_bytes: config.memory_bytes / 4,
            running: Vec::new(),
            threads: Vec::new(),
            _lock,
        };
        let settings = config.clone();
        let collect = move |shared: &Shared| nodes::collect(&shared.nodes, &collections, &settings);
        store
            .start(checkpointer, log, tally, chunks)
            .and_then(|()| store.spawn("store-collect".into(), collect))
            .map_err(at)?;
        Ok((store, Recovered { snapshots, keeping, records, provenance: provenance.unwrap_or_default() }))
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.shared.clone()
    }

    pub fn memory(&self) -> Memory {
        self.shared.memory()
    }

    /// Whether the map's collector has steps to run. No checkpoint waits for those, so a test must.
    pub fn is_collecting(&self) -> bool {
        Arc::strong_count(&self.shared.nodes.collecting) > 1
    }

    /// Holds the caches of nodes and of content to this size together, if that is less than their shares.
    pub fn limit_caches(&self, bytes: u64) {
        self.shared.limit_caches(bytes);
    }

    /// Makes a write readable, and queues it. This blocks only if the part is tens of megabytes ahead of the disk.
    pub fn write(&self, part: Part, write: Write) {
        let (queue, kept) = (self.queue(part), &self.shared.kept);
        match &write {
            Write::Chunk(id, bytes) => self.shared.queue_chunk(*id, bytes),
            Write::Cache(id, bytes) => {
                self.shared.hot.insert(*id, bytes.clone());
                if !self.shared.cache.has_room() || queue.is_busy() {
                    return;
                }
                self.shared.cache.queue(*id, bytes.clone());
            }
            Write::Nodes(ring, nodes) => self.shared.nodes.queue(*ring, nodes),
            Write::Lease(id, lease) => self.or_fail(kept.lease(id, *lease)),
            Write::Adopt(_) | Write::FindFallbacks(_) | Write::Keeping(..) => {}
            Write::KeepFallback(fallback) => {
                return self.or_fail(self.shared.fallbacks.keep(fallback));
            }
            Write::DropFallback(id) => return self.or_fail(self.shared.fallbacks.forget(id)),
            Write::Discard(id, time) => {
                if let Some(place) = self.or_fail(kept.discard(id, *time)) {
                    self.shared.hot.remove(id);
                    if place.is_worth_a_hole() {
                        queue.push(Job::Free(place), 0, true);
                    }
                } else if kept.is_unindexed(id) && !kept.is_pinned(id) {
                    // A quiet server may never index it otherwise. The next reconciliation can then discard it.
                    self.queues.iter().for_each(|(_, queue)| queue.push(Job::Index, 0, true));
                }
                return;
            }
            Write::Run(ring, run) => return self.shared.final_blocks.add(*ring, run.clone()),
            Write::KeepRuns(times) => return self.shared.final_blocks.keep_only(times.clone()),
            Write::Whole(ring, note, losses) => {
                kept.marks.expect(*ring, note.clone(), *losses);
                return queue.push(Job::Write(write), 0, true);
            }
            Write::NotWhole(ring) => return self.or_fail(kept.marks.void(*ring)),
            Write::HurryCheckpoint => return self.shared.nodes.hurry(true),
            Write::HoldNodes(ring) => return self.shared.nodes.hold(*ring),
            Write::BeginCopy(epoch_chain) => return self.shared.nodes.begin_copy(epoch_chain),
            Write::Pin(ring, time, pinned) => return kept.with_pins(|pins| pins.pin(*ring, *time, pinned)),
            Write::Unpin(ring, before) => return kept.with_pins(|pins| pins.release(*ring, *before)),
            Write::UnpinCopied(ring, time) => {
                return kept.with_pins(|pins| pins.release_copied(*ring, *time));
            }
            Write::SetAside(dropped) => {
                // We have collected by a history that the ring has left.
                self.or_fail(kept.marks.on_loss());
                let (holder, time) = set_aside::pins_of(dropped);
                kept.with_pins(|pins| pins.pin(holder, time, &Pinned::All(dropped.range.clone())));
                self.shared.dropped.lock().push((**dropped).clone());
            }
            Write::Abandon(ring) => {
                self.shared.nodes.leave(*ring);
                kept.with_pins(|pins| pins.release(*ring, Time(u64::MAX)));
                self.queues.iter().for_each(|(_, queue)| queue.push(Job::Index, 0, true));
            }
            Write::Record(_) | Write::Mark | Write::Forget | Write::Shred | Write::Scrubbed(_) => {}
        }
        let weight = pack_writer::weight(&write);
        queue.push(Job::Write(write), weight, false);
    }

    /// Has a file that is not the store's written on this part's writing thread, before the part's later writes.
    pub fn write_beside(&self, part: Part, write: impl FnOnce() + Send + 'static) {
        self.queue(part).push(Job::Beside(Box::new(write)), 0, true);
    }

    pub fn sync(&self, part: Part, ticket: Ticket) {
        self.queue(part).push(Job::Sync(ticket), 0, true);
    }

    pub fn checkpoint(&self, part: Part, ticket: Ticket, snapshots: Vec<Snapshot>) {
        snapshots.iter().for_each(|snapshot| self.shared.nodes.keep(snapshot.ring()));
        self.queue(part).push(Job::Checkpoint(ticket, snapshots), 0, true);
    }

    pub fn prefetch(&self, part: Part, ticket: Ticket, class: PrefetchClass, lookups: Vec<Lookup>) {
        let readers = match class {
            PrefetchClass::Small if part == Part::Consensus => &self.consensus_readers,
            PrefetchClass::Small => &self.other_readers,
            PrefetchClass::Bulk => &self.bulk_readers,
            PrefetchClass::Background => &self.background_reader,
        };
        let shared = Arc::clone(&self.shared);
        readers.start(lookups, move || (shared.report)(Completion::Prefetched(part, ticket)));
    }

    /// Reports an error as fatal, and returns a default in place of the result. This is for the chunks part's
    /// changes to the index, which are made on that part's own thread so that it can read them back at once.
    fn or_fail<T: Default>(&self, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| {
            self.queue(Part::Chunks).close();
            (self.shared.report)(Completion::Failed(Error::at(&self.shared.folder, error)));
            T::default()
        })
    }

    fn queue(&self, part: Part) -> &Queue<Job> {
        &self.queues.iter().find(|(owner, _)| *owner == part).expect("a secondary has only a reads part").1
    }

    /// Starts the writing threads. `unflushed` are the chunks that were recovered from the vote log, and must be
    /// written to a pack again.
    fn start(
        &mut self,
        checkpointer: Checkpointer,
        log: Option<Log<Folder>>,
        tally: Option<Tally>,
        unflushed: Vec<(ChunkId, Blob)>,
    ) -> io::Result<()> {
        if let Some(stamper) = tally.as_ref().and_then(Tally::stamper) {
            let (stamping, stopped) = mpsc::channel();
            self.running.push(stamping);
            self.spawn("store-stamp".into(), move |_| stamper.run(&stopped))?;
        }
        let (sender, chores) = mpsc::sync_channel(background::CHORES);
        let reads = self.start_pack_writer(Part::Reads, &sender)?;
        self.queues.push((Part::Reads, reads));
        if let Some(log) = log {
            let (chunks, pack_writer) = (
                self.start_pack_writer(Part::Chunks, &sender)?,
                self.start_pack_writer(Part::Consensus, &sender)?,
            );
            for (id, bytes) in unflushed {
                self.shared.kept.queue(id, bytes.clone());
                pack_writer.push(Job::Write(Write::Chunk(id, bytes)), 0, true);
            }
            let (wal_writer, queue) = (
                WalThread::new(Arc::clone(&self.shared), log, tally, pack_writer),
                Arc::new(Queue::within(self.queue_bytes).with_slack()),
            );
            self.shared.writers.lock().push(Arc::clone(&queue));
            self.shared.log_queue.get_or_init(|| Arc::clone(&queue));
            self.queues.extend([(Part::Chunks, chunks), (Part::Consensus, Arc::clone(&queue))]);
            self.spawn("store-log".into(), move |_| wal_writer.run(&queue))?;
            self.spawn("store-blocks".into(), |shared| {
                shared.final_blocks.run();
                Ok(())
            })?;
        }
        if self.shared.cache_sweep.is_some() {
            let (sweeping, stopped) = mpsc::channel();
            self.running.push(sweeping);
            self.spawn("store-cache".into(), move |shared| {
                shared.cache_sweep.iter().for_each(|sweep| sweep.run(shared, &stopped));
                Ok(())
            })?;
        }
        let (reading, stopped) = mpsc::channel();
        self.running.push(reading);
        self.spawn("store-reread".into(), move |shared| {
            shared.nodes.read_again(&stopped);
            Ok(())
        })?;
        let (compacting, stopped) = mpsc::channel();
        self.running.push(compacting);
        // The first step comes before any discard. A large chunk counts as waste until its hole is punched, and a step
        // in between rewrites its pack for nothing.
        let mut compactor = Compactor::default();
        let mut pause = compactor.step(&self.shared.kept)?;
        self.spawn("store-compact".into(), move |shared| {
            while stopped.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Timeout) {
                pause = compactor.step(&shared.kept)?;
            }
            Ok(())
        })?;
        let waiting = set_aside::Waiting::open(&self.shared)?;
        self.spawn("store-index".into(), |shared| background::run(shared, checkpointer, waiting, chores))
    }

    fn start_pack_writer(
        &mut self,
        part: Part,
        chores: &mpsc::SyncSender<Chore>,
    ) -> io::Result<Arc<Queue<Job>>> {
        let queue = Queue::within(self.queue_bytes);
        let (pack_writer, queue) = (
            PackWriter::new(part, Arc::clone(&self.shared), chores.clone()),
            Arc::new(if part == Part::Reads { queue.with_slack() } else { queue }),
        );
        self.shared.writers.lock().push(Arc::clone(&queue));
        let jobs = Arc::clone(&queue);
        self.spawn(format!("store-{part:?}"), move |_| pack_writer.run(&jobs))?;
        Ok(queue)
    }

    fn spawn(
        &mut self,
        name: String,
        work: impl FnOnce(&Shared) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let shared = Arc::clone(&self.shared);
        self.threads.push(thread::Builder::new().name(name.to_lowercase()).spawn(move || {
            page_cache::reads_aside();
            let result = panic::catch_unwind(AssertUnwindSafe(|| work(&shared)));
            if let Err(error) = result.unwrap_or_else(|_| Err(io::Error::other("a thread panicked"))) {
                (shared.report)(Completion::Failed(Error::at(&shared.folder, error)));
            }
        })?);
        Ok(())
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.queues.iter().for_each(|(_, queue)| queue.close());
        self.running.clear();
        self.shared.final_blocks.close();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

struct Lock(File);

impl Drop for Lock {
    /// Unlocks explicitly. Closing the file is not enough, because a child process that is being started has a copy
    /// of the descriptor for a moment.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

/// Locks the folder, and marks it with its format and its owners, unless it has others.
fn lock(folder: &Path, owners: &[Owner], build: Ruleset, cluster: Ruleset) -> Result<Lock, Error> {
    let at = |error| Error::at(folder, error);
    let check = || {
        format::check(folder, build)
            .map_err(at)
            .and_then(|()| owners.iter().try_for_each(|it| it.check(folder)))
    };
    fs::create_dir_all(folder).and_then(|()| Device::default().sync_name(folder)).map_err(at)?;
    check()?;
    let file = File::create(folder.join("lock")).map_err(at)?;
    let lock = match file.try_lock() {
        Ok(()) => Lock(file),
        Err(TryLockError::WouldBlock) => return Err(Error::Locked(folder.into())),
        Err(TryLockError::Error(error)) => return Err(at(error)),
    };
    // Another server may have had the lock since the first check.
    check()?;
    format::mark(folder, cluster)
        .and_then(|()| owners.iter().try_for_each(|owner| owner.mark(folder)))
        .map_err(at)?;
    Ok(lock)
}

fn open_log(folder: &Path, owner: PublicKey, device: Device) -> io::Result<(Log<Folder>, Contents)> {
    // Even an idle log grows by whole segments, so four must fit in the thirty-second of the reserve that a copy leaves.
    let space = device::space_under(folder).filter(|space| space.total > 0);
    let segment_bytes =
        space.map_or(SEGMENT_BYTES, |space| (space.reserve() / 128).clamp(256 << 10, SEGMENT_BYTES));
    Log::open(Folder::open(folder.join("log"), owner, device)?, segment_bytes)
}
