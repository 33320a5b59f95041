//! A pool of threads for one class of prefetch. Each thread blocks on one read, so together they keep the device's
//! queue full.
//!
//! A thread is started only when all the others are busy, so a server whose data fits in memory has none. It ends once
//! it has been idle for a while, since the allocator keeps a megabyte or two for each thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use keel_machine::{Disk, Lookup};
use parking_lot::{Condvar, Mutex, MutexGuard};

pub const SMALL_THREADS: usize = 16;
/// Fewer threads, because reading large chunks keeps a processor busy. Each thread reads over a gigabyte a second.
pub const BULK_THREADS: usize = 4;

/// A step that would earn a longer rest met a paused machine or a hung disk, and shows nothing of the disk's speed.
const LONGEST_REST: Duration = Duration::from_secs(10);

const LONGEST_IDLE: Duration = Duration::from_secs(5);

/// What a pool's lookups are for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    /// Some are dry runs, whose waits a machine would otherwise have had. They keep the disk cold.
    DryRuns,
    Reads,
    /// Nobody waits for them, so the thread rests after each.
    Scans,
}

pub struct Readers {
    name: &'static str,
    most_threads: usize,
    pool: Arc<Pool>,
}

struct Pool {
    disk: Arc<dyn Disk>,
    duty: Duty,
    state: Mutex<State>,
    queued: Condvar,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    lookups: VecDeque<(Lookup, Arc<OnFinish>)>,
    threads: Vec<JoinHandle<()>>,
    /// How many of `threads` still take lookups.
    running: usize,
    is_closed: bool,
}

/// Calls a function when it is dropped. The lookups of one prefetch share it, so that happens after the last of
/// them.
struct OnFinish(Box<dyn Fn() + Send + Sync>);

impl Drop for OnFinish {
    fn drop(&mut self) {
        (self.0)();
    }
}

impl Readers {
    pub fn new(name: &'static str, most_threads: usize, duty: Duty, disk: Arc<dyn Disk>) -> Self {
        Self {
            name,
            most_threads,
            pool: Arc::new(Pool { disk, duty, state: Mutex::default(), queued: Condvar::new() }),
        }
    }

    /// Calls `finished` once every lookup has run.
    pub fn start(&self, lookups: Vec<Lookup>, finished: impl Fn() + Send + Sync + 'static) {
        let (finished, count) = (Arc::new(OnFinish(Box::new(finished))), lookups.len());
        let mut state = self.pool.state.lock();
        state.lookups.extend(lookups.into_iter().map(|lookup| (lookup, Arc::clone(&finished))));
        for _ in 0..count.min(self.most_threads) {
            if !self.pool.queued.notify_one() && state.running < self.most_threads {
                let pool = Arc::clone(&self.pool);
                let started = thread::Builder::new().name(self.name.into()).spawn(move || pool.run());
                state.running += usize::from(started.is_ok());
                state.threads.retain(|thread| !thread.is_finished());
                state.threads.extend(started);
            }
        }
        // A machine may be waiting for the lookups' results, so they run even if no thread could be started.
        if state.running == 0 {
            state.lookups.drain(..).for_each(|(lookup, _)| lookup.run(&*self.pool.disk));
        }
    }
}

/// How long background work rests after a step that took this long. So it takes at most a third of a disk's time, and
/// another read waits behind at most one of its reads.
pub fn rest_after(step: Duration) -> Duration {
    LONGEST_REST.min(2 * step)
}

/// Runs lookups on threads of their own, and returns after the last.
pub fn run_all(disk: &dyn Disk, lookups: &[Lookup]) {
    thread::scope(|scope| {
        for share in lookups.chunks(lookups.len().div_ceil(SMALL_THREADS).max(1)) {
            // If a thread cannot be started, its lookups are skipped, which only makes later reads slower.
            _ = thread::Builder::new()
                .spawn_scoped(scope, move || share.iter().for_each(|lookup| lookup.run(disk)));
        }
    });
}

impl Drop for Readers {
    fn drop(&mut self) {
        let threads = {
            let mut state = self.pool.state.lock();
            state.is_closed = true;
            std::mem::take(&mut state.threads)
        };
        self.pool.queued.notify_all();
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

impl Pool {
    fn run(&self) {
        if self.duty != Duty::DryRuns {
            crate::page_cache::reads_aside();
        }
        let mut state = self.state.lock();
        while !state.is_closed {
            match state.lookups.pop_front() {
                Some((lookup, finished)) => {
                    let took = MutexGuard::unlocked(&mut state, move || {
                        let (began, _finished) = (Instant::now(), finished);
                        lookup.run(&*self.disk);
                        began.elapsed()
                    });
                    if self.duty == Duty::Scans {
                        self.queued.wait_while_for(&mut state, |state| !state.is_closed, rest_after(took));
                    }
                }
                None if self.queued.wait_for(&mut state, LONGEST_IDLE).timed_out()
                    && state.lookups.is_empty() =>
                {
                    break;
                }
                None => {}
            }
        }
        state.running -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_that_a_paused_machine_drew_out_does_not_stop_background_work() {
        assert_eq!(rest_after(Duration::from_millis(700)), Duration::from_millis(1400));
        assert!(rest_after(Duration::from_secs(3700)) <= Duration::from_secs(10));
    }
}
