//! The queue from a machine to its writing thread. It is bounded in bytes, and wakes the thread only when there is
//! enough to do, or something urgent.

use std::mem;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// The thread is woken once this many bytes are queued, or sooner for an urgent job.
const WAKE_BYTES: usize = 256 << 10;

/// Once this many bytes are waiting to be written, the machine blocks. A store with little memory blocks it sooner.
const FULL_BYTES: usize = 64 << 20;
const LEAST_FULL_BYTES: usize = 12 << 20;

/// A full queue is *stuck* once its thread has finished nothing for this long.
const STUCK_AFTER: Duration = Duration::from_secs(1);

pub struct Queue<T> {
    state: Mutex<State<T>>,
    changed: Condvar,
    full_bytes: usize,
    /// See [`Self::with_slack`].
    slack_bytes: usize,
}

struct State<T> {
    jobs: Vec<T>,
    queued_bytes: usize,
    /// The size of the jobs that were taken last. They count until they are released, or until the thread takes
    /// more.
    taken_bytes: usize,
    /// Whether the thread should wake.
    due: bool,
    closed: bool,
    /// When the thread last took or finished some work. `None` while it waits for more.
    busy_since: Option<Instant>,
}

impl<T> State<T> {
    fn has_stalled(&self) -> bool {
        self.busy_since.is_some_and(|since| since.elapsed() > STUCK_AFTER)
    }
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        let state = State {
            jobs: Vec::new(),
            queued_bytes: 0,
            taken_bytes: 0,
            due: false,
            closed: false,
            busy_since: None,
        };
        Self { state: Mutex::new(state), changed: Condvar::new(), full_bytes: FULL_BYTES, slack_bytes: 0 }
    }

    pub fn within(bytes: u64) -> Self {
        Self { full_bytes: (bytes as usize).clamp(LEAST_FULL_BYTES, FULL_BYTES), ..Self::new() }
    }

    /// For a machine that stops writing while its queue [is stuck](Self::is_stuck). The queue then takes as much again, so
    /// that the machine goes on with its other work.
    pub fn with_slack(self) -> Self {
        Self { slack_bytes: self.full_bytes, ..self }
    }

    pub fn is_stuck(&self) -> bool {
        self.slack_bytes > 0 && {
            let state = self.state.lock();
            state.queued_bytes + state.taken_bytes >= self.full_bytes && state.has_stalled()
        }
    }

    /// The size of the jobs that are yet to be written.
    pub fn bytes(&self) -> usize {
        let state = self.state.lock();
        state.queued_bytes + state.taken_bytes
    }

    /// Whether the writing thread is so far behind that optional work should be dropped.
    pub fn is_busy(&self) -> bool {
        self.bytes() >= self.full_bytes / 2
    }

    /// For how long the thread has been at its present work, which is a few megabytes at most.
    pub fn busy_for(&self) -> Duration {
        self.state.lock().busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Adds a job, and blocks while the queue is full. An `urgent` job wakes the thread at once. A closed queue
    /// drops the job.
    pub fn push(&self, job: T, bytes: usize, urgent: bool) {
        self.push_all([job], bytes, urgent);
    }

    pub fn push_all(&self, jobs: impl IntoIterator<Item = T>, bytes: usize, urgent: bool) {
        let mut state = self.state.lock();
        let most =
            |state: &State<T>| self.full_bytes + if state.has_stalled() { self.slack_bytes } else { 0 };
        while !state.closed
            && let bytes = state.queued_bytes + state.taken_bytes
            && bytes >= self.full_bytes
            && bytes >= most(&state)
        {
            self.changed.wait_for(&mut state, STUCK_AFTER / 4);
        }
        if !state.closed {
            state.jobs.extend(jobs);
            state.queued_bytes += bytes;
            if !state.due && (urgent || state.queued_bytes >= WAKE_BYTES) {
                state.due = true;
                drop(state);
                self.changed.notify_all();
            }
        }
    }

    /// Waits for jobs that are due. `None` once the queue is closed and empty.
    pub fn take(&self) -> Option<Vec<T>> {
        let mut state = self.state.lock();
        (state.taken_bytes, state.busy_since) = (0, None);
        self.changed.notify_all();
        self.changed.wait_while(&mut state, |state| !state.closed && !state.due);
        (state.due, state.busy_since) = (false, Some(Instant::now()));
        state.taken_bytes = mem::take(&mut state.queued_bytes);
        Some(mem::take(&mut state.jobs)).filter(|jobs| !jobs.is_empty())
    }

    /// Frees room for bytes that have been written, so that a blocked machine never waits for more than one sync.
    pub fn release(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.taken_bytes = state.taken_bytes.saturating_sub(bytes);
        state.busy_since = Some(Instant::now());
        self.changed.notify_all();
    }

    pub fn close(&self) {
        self.state.lock().closed = true;
        self.changed.notify_all();
    }
}

/// The writing thread holds this while it runs. However that thread ends, the queue closes and drops the jobs that are
/// left, so that nobody waits for room or for an answer.
pub struct Serving<'a, T>(pub &'a Queue<T>);

impl<T> Drop for Serving<'_, T> {
    fn drop(&mut self) {
        self.0.close();
        self.0.state.lock().jobs.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    #[test]
    fn a_thread_that_hangs_does_not_block_its_machine_for_good() {
        let (queue, (done, pushed)) = (Arc::new(Queue::within(0).with_slack()), mpsc::channel());
        queue.push((), LEAST_FULL_BYTES, true);
        queue.take();
        let theirs = Arc::clone(&queue);
        std::thread::spawn(move || {
            theirs.push((), 1, true);
            done.send(())
        });
        assert!(pushed.recv_timeout(Duration::from_secs(60)).is_ok() && queue.is_stuck());
        queue.release(LEAST_FULL_BYTES);
        assert!(!queue.is_stuck());
    }
}
