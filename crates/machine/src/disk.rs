//! What a machine can read from its server's storage.

use std::sync::Arc;

use keel_proof::content::ChunkId;
use keel_proof::map::NodeSource;
use keel_proof::{Blob, Hash, Height, KeyRange, RingId, Time};
use keel_wire::admin::Space;

use crate::{Fallback, Leases, Owner, Run};

/// Read access to the server's storage. Every part can read a [`Write`](crate::Write) here once the action has
/// been carried out.
///
/// A chunk is either *kept*, which means stored durably until it is discarded, or only *cached*.
pub trait Disk: Send + Sync {
    /// The nodes of a ring's Merkle map.
    fn nodes(&self, ring: RingId) -> Arc<dyn NodeSource>;

    /// Reads a kept or cached chunk, and checks its hash. A damaged chunk is dropped from the store, and gives
    /// `None`.
    fn chunk(&self, id: &ChunkId) -> Option<Blob>;

    /// [`Self::chunk`] for each of these. Chunks that lie together on the device are read together.
    fn chunks(&self, ids: &[ChunkId]) -> Vec<Option<Blob>> {
        ids.iter().map(|id| self.chunk(id)).collect()
    }

    /// Brings these nodes into the cache. Nodes that lie together on the device are read together.
    fn load_nodes(&self, ring: RingId, hashes: &[Hash]) {
        let nodes = self.nodes(ring);
        hashes.iter().for_each(|hash| drop(nodes.node(hash)));
    }

    /// Checks the next kept chunks of the projects in `ranges`, as [`Self::is_sound`] does, in the order that suits the
    /// device. A round begins with no `place`, and covers every chunk that was kept then.
    fn scrub(&self, place: Option<Blob>, ranges: &[KeyRange]) -> Scrubbed {
        let page = self.kept_after(place.and_then(|place| borsh::from_slice(&place).ok()), 16);
        let ours = page.iter().filter(|(id, _)| ranges.iter().any(|range| range.meets(id.project)));
        Scrubbed {
            next: page.last().map(|(id, _)| keel_proof::encode(id).into()),
            bytes: ours.clone().map(|(_, kept)| kept.size).sum(),
            damaged: ours.map(|(id, _)| *id).filter(|id| !self.is_sound(id)).collect(),
            has_unread: false,
        }
    }

    /// Whether a kept chunk is intact on the device. Unlike [`Self::chunk`], this bypasses every cache.
    fn is_sound(&self, id: &ChunkId) -> bool {
        self.chunk(id).is_some()
    }

    /// The scrub's position, as last stored by [`Write::Scrubbed`](crate::Write::Scrubbed).
    fn scrubbed(&self) -> Option<Blob> {
        None
    }

    /// The ring's [note](crate::Write::Whole), unless it is void.
    fn whole(&self, _: RingId) -> Option<Blob> {
        None
    }

    /// A count that rises whenever a chunk may have stopped being kept, other than by a discard. It begins anew at each start.
    fn losses(&self) -> u64 {
        0
    }

    /// The size and lease of a kept chunk, without reading its bytes. `None` if the chunk is absent or only cached.
    fn kept(&self, id: &ChunkId) -> Option<Kept>;

    fn size(&self, id: &ChunkId) -> Option<u64> {
        self.kept(id).map(|kept| kept.size)
    }

    fn keeps(&self, id: &ChunkId) -> bool {
        self.size(id).is_some()
    }

    /// Up to `limit` kept chunks whose ids follow `after`, in the order of their ids.
    fn kept_after(&self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, Kept)>;

    /// Up to `limit` fallbacks whose ids follow `after`, in the order of their ids. `None` if they cannot be read.
    fn fallbacks_after(&self, _after: Option<Hash>, _limit: usize) -> Option<Vec<Fallback>> {
        Some(Vec::new())
    }

    /// Some of the [final blocks](crate::Write::Run) that follow this height, without a gap. Empty if the next is not kept.
    fn runs_above(&self, _: RingId, _: Height) -> Vec<Run> {
        Vec::new()
    }

    /// Whether so little space is left that new content should be declined.
    fn nearly_full(&self) -> bool;

    /// Whether so little space is left that the server must take no content at all, even if it then falls behind.
    fn is_exhausted(&self) -> bool {
        self.nearly_full() && self.space().is_some_and(Space::is_exhausted)
    }

    /// The memory that the last checkpoint's nodes took while they waited for it, in percent of what they should take.
    fn checkpoint_percent(&self) -> u64 {
        0
    }

    /// Whether reads have lately had to wait for the device. Only then is prefetching worth its cost.
    fn is_cold(&self) -> bool {
        false
    }

    /// Runs `reads`, in which any read fails that would wait for the device. Returns whether none failed in that way.
    fn without_waiting(&self, reads: &mut dyn FnMut()) -> bool {
        reads();
        true
    }

    /// Runs lookups in parallel, and blocks until all have finished. Only for startup, when there is no other work
    /// to hold up.
    fn prefetch_and_wait(&self, _: Vec<Lookup>) {}

    /// How many dropped histories are [set aside](crate::Write::SetAside), until the operator deletes them.
    fn set_aside(&self) -> u32 {
        0
    }

    /// An upper bound on the size of all kept chunks, of whatever ring. `None` if the disk cannot tell.
    fn most_kept_bytes(&self) -> Option<u64> {
        None
    }

    /// The space by which content is admitted. `None` if the disk cannot tell.
    fn space(&self) -> Option<Space> {
        None
    }

    /// The space of the disk that has the log and the rings' states.
    fn state_space(&self) -> Option<Space> {
        self.space()
    }

    /// The space of the fullest of the server's disks.
    fn fullest(&self) -> Option<Space> {
        self.space()
    }

    /// Whether a write under way, or many of the latest, have taken far longer than on a working disk.
    fn is_stalled(&self) -> bool {
        false
    }

    /// Whether the writes that wait have filled their memory, and none is being finished. Many more would block the machine,
    /// and with it the server's reads (rule X5).
    fn is_stuck(&self) -> bool {
        false
    }
}

/// The result of [`Disk::scrub`].
#[derive(Debug, Default)]
pub struct Scrubbed {
    /// Where the next step begins. `None` at the end of a round.
    pub next: Option<Blob>,
    pub bytes: u64,
    /// The chunks that were damaged, and are no longer kept.
    pub damaged: Vec<ChunkId>,
    /// Whether some chunk could not be read for a reason that may pass, and so is still kept.
    pub has_unread: bool,
}

/// What the disk knows about a kept chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kept {
    pub size: u64,
    /// When the chunk's last lease ends. `None` if it never had one, as with content that came inside a block.
    pub lease: Option<Time>,
    /// See [`Leases::owner`].
    pub owner: Option<(Time, Owner)>,
}

impl Kept {
    pub fn new(size: u64, leases: Option<Leases>) -> Self {
        Self { size, lease: leases.map(Leases::end), owner: leases.and_then(Leases::owner) }
    }

    /// Reported for a chunk whose lease is unknown, because the disk lost the record of it.
    pub const LOST_LEASE: Time = Time(0);
}

impl dyn Disk {
    /// The result of `reads`, unless that would take a wait for the device.
    pub fn if_in_memory<T>(&self, mut reads: impl FnMut() -> T) -> Option<T> {
        let mut result = None;
        let is_whole = self.without_waiting(&mut || result = Some(reads()));
        result.filter(|_| is_whole)
    }

    /// Runs a lookup as far as it gets without waiting for the device, and tells whether it got to its end.
    pub fn try_in_memory(&self, lookup: &Lookup) -> bool {
        self.without_waiting(&mut || lookup.run(self))
    }
}

/// All the runs on this disk that follow a height, up to the first gap.
pub fn kept_runs(disk: &dyn Disk, ring: RingId, above: Height) -> impl Iterator<Item = Run> {
    let mut read = Vec::new().into_iter();
    let mut reached = above;
    std::iter::from_fn(move || {
        if read.len() == 0 {
            read = disk.runs_above(ring, reached).into_iter();
        }
        read.next().inspect(|run| reached = run.top())
    })
}

/// Some reads of the disk, for another thread to run. Most are dry runs, which only fill the caches.
#[derive(Clone)]
pub struct Lookup(Arc<ReadDisk>);

type ReadDisk = dyn Fn(&dyn Disk) + Send + Sync;

impl Lookup {
    pub fn new(read: impl Fn(&dyn Disk) + Send + Sync + 'static) -> Self {
        Self(Arc::new(read))
    }

    pub fn run(&self, disk: &dyn Disk) {
        (self.0)(disk);
    }
}
