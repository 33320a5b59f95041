//! Holds the whole process to `memory_bytes`, by the kernel's count.
//!
//! The [shares](crate::memory) bound each kind of work, but all of them are seldom full at once, and none covers threads
//! or what the allocator keeps. So the store's caches get whatever is left: this thread watches resident memory, has the
//! allocator return what is free, and then shrinks the caches by any excess.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use keel_store::Store;

use crate::Error;
use crate::heap::return_free_pages;
use crate::memory::FAST_ALLOCATOR_FROM;

const PERIOD: Duration = Duration::from_millis(50);
/// The period while under half of the budget is in use.
const CALM_PERIOD: Duration = Duration::from_millis(500);

/// Returning pages holds up other threads, so the pause is at least this many times as long as the step.
const REST_PER_STEP: u32 = 20;

const BURST_BYTES: u64 = 24 << 20;

/// The caches keep this much in any case, so that a node which was fetched ahead lasts until it is used.
const LEAST_CACHES_ONE_IN: u64 = 24;
/// The same with the faster allocator. It returns few pages when a cache shrinks, so an empty cache would gain little.
const LEAST_FAST_CACHES_ONE_IN: u64 = 5;

pub(crate) struct Governor {
    pub budget: u64,
    pub store: Arc<Store>,
    /// Kept open, since the process may run out of descriptors. Only Linux has it.
    statm: Option<File>,
}

impl Governor {
    pub fn start(budget: u64, store: Arc<Store>) -> Result<Arc<Self>, Error> {
        let governor = Arc::new(Self { budget, store, statm: File::open("/proc/self/statm").ok() });
        let watched = Arc::downgrade(&governor);
        let run = move || {
            while let Some(pause) = watched.upgrade().and_then(|governor| governor.step()) {
                thread::sleep(pause);
            }
        };
        thread::Builder::new().name("memory".into()).spawn(run).map_err(Error::Thread)?;
        Ok(governor)
    }

    pub fn resident(&self) -> Option<u64> {
        let mut text = [0; 128];
        let length = self.statm.as_ref()?.read_at(&mut text, 0).ok()?;
        let pages: u64 = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(pages * rustix::param::page_size() as u64)
    }

    fn step(&self) -> Option<Duration> {
        let (began, mut resident) = (Instant::now(), self.resident()?);
        if resident > aim(self.budget) {
            return_free_pages();
            resident = self.resident()?;
        }
        let held = self.store.memory();
        self.store.limit_caches(room_for_caches(self.budget, resident, held.map_cache + held.content_cache));
        Some(if resident < self.budget / 2 {
            CALM_PERIOD
        } else {
            (began.elapsed() * REST_PER_STEP).clamp(PERIOD, CALM_PERIOD)
        })
    }
}

/// An eighth of the budget is left for bursts. One push or one step of a copy is no smaller on a small server, so that leaves
/// up to a quarter.
fn aim(budget: u64) -> u64 {
    budget - BURST_BYTES.clamp(budget / 8, budget / 4)
}

fn room_for_caches(budget: u64, resident: u64, cached: u64) -> u64 {
    let one_in = if budget < FAST_ALLOCATOR_FROM { LEAST_CACHES_ONE_IN } else { LEAST_FAST_CACHES_ONE_IN };
    aim(budget).saturating_add(cached).saturating_sub(resident).max(budget / one_in)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_caches_get_what_the_rest_leaves() {
        let room = [380, 720, 780, 5000].map(|resident| room_for_caches(960, resident, 200));
        assert_eq!(room, [540, 200, 140, 40]);
        assert_eq!([96, 128, 1024].map(|mib| aim(mib << 20) >> 20), [72, 104, 896]);
    }
}
