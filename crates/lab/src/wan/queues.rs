//! The queues of the limited links under `--wan builtin`.
//!
//! A link carries the frames of many processes, so its state is in shared memory. The state is one number: the
//! time at which the link will have sent all that it has been given. There is no lock, so a paused server blocks
//! no other.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{MemfdFlags, memfd_create};
use vm_memory::{FileOffset, MmapRegion, VolatileMemory};

use super::namespace::path_of;
use crate::plan::{Link, Plan};

const SLOT_BYTES: usize = size_of::<AtomicU64>();

/// The number of variants of [`Link`].
const KINDS: usize = 4;

/// The file of the shared memory, which the lab keeps open.
pub struct QueuesFile(File);

/// A server's mapping of the shared memory.
pub struct Queues(MmapRegion);

impl QueuesFile {
    pub fn new(plan: &Plan) -> Result<Self> {
        Self::with_room_for(plan.servers.len())
    }

    /// No site's number and no primary's id is as high as the number of servers.
    pub(super) fn with_room_for(servers: usize) -> Result<Self> {
        let file = File::from(memfd_create("keel-lab-queues", MemfdFlags::CLOEXEC)?);
        file.set_len((servers * KINDS * SLOT_BYTES) as u64)?;
        Ok(Self(file))
    }

    pub fn path(&self) -> PathBuf {
        path_of(&self.0)
    }
}

impl Queues {
    pub fn open(path: &Path) -> Result<Self> {
        let map = || {
            let file = File::options().read(true).write(true).open(path)?;
            let bytes = file.metadata()?.len() as usize;
            anyhow::Ok(MmapRegion::from_file(FileOffset::new(file, 0), bytes)?)
        };
        map().map(Self).context("cannot share the links' queues")
    }

    /// Queues data that takes this long to send on a link. Returns the time from `now` until it has been sent.
    pub fn push(&self, link: Link, now: Duration, takes: Duration) -> Duration {
        let slot = match link {
            Link::FromPrimary(id) => KINDS * id as usize,
            Link::ToPrimary(id) => KINDS * id as usize + 1,
            Link::FromSite(site) => KINDS * site + 2,
            Link::ToSite(site) => KINDS * site + 3,
        };
        // A dialer may name a site that does not exist.
        let Ok(busy_until) = self.0.get_atomic_ref::<AtomicU64>(slot * SLOT_BYTES) else { return takes };
        let extend = |until_ns: u64| until_ns.max(now.as_nanos() as u64) + takes.as_nanos() as u64;
        Duration::from_nanos(extend(busy_until.update(Relaxed, Relaxed, extend))) - now
    }
}
