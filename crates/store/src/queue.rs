//! The way from a machine to its lane: bounded in bytes, and quiet until there is a reason to wake.

use std::mem;

use parking_lot::{Condvar, Mutex};

/// Less than this waits for company, or for a job that someone is waiting for.
const WAKE_BYTES: usize = 256 << 10;

/// With this much not yet written, the machine waits for the disk.
const FULL_BYTES: usize = 64 << 20;

pub struct Queue<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
}

struct State<T> {
    jobs: Vec<T>,
    queued_bytes: usize,
    /// Of the jobs last taken, which are in memory until they are released, or the lane comes back for more.
    taken_bytes: usize,
    due: bool,
    closed: bool,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        let state = State { jobs: Vec::new(), queued_bytes: 0, taken_bytes: 0, due: false, closed: false };
        Self { state: Mutex::new(state), changed: Condvar::new() }
    }

    /// Whether the lane is far enough behind that optional work should be dropped.
    pub fn is_busy(&self) -> bool {
        let state = self.state.lock();
        state.queued_bytes + state.taken_bytes >= FULL_BYTES / 2
    }

    /// Waits while the queue is full. A closed queue drops the job.
    pub fn push(&self, job: T, bytes: usize, urgent: bool) {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |s| !s.closed && s.queued_bytes + s.taken_bytes >= FULL_BYTES);
        if !state.closed {
            state.jobs.push(job);
            state.queued_bytes += bytes;
            state.due |= urgent || state.queued_bytes >= WAKE_BYTES;
            if state.due {
                self.changed.notify_all();
            }
        }
    }

    /// Waits for jobs that are due. `None` once the queue is closed and empty.
    pub fn take(&self) -> Option<Vec<T>> {
        let mut state = self.state.lock();
        state.taken_bytes = 0;
        self.changed.notify_all();
        self.changed.wait_while(&mut state, |state| !state.closed && !state.due);
        state.due = false;
        state.taken_bytes = mem::take(&mut state.queued_bytes);
        Some(mem::take(&mut state.jobs)).filter(|jobs| !jobs.is_empty())
    }

    /// Makes room for as much as has been written, so that the machine never waits for more than one sync.
    pub fn release(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.taken_bytes = state.taken_bytes.saturating_sub(bytes);
        self.changed.notify_all();
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.changed.notify_all();
    }
}
