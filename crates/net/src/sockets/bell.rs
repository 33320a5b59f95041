//! How other threads reach a thread that owns sockets.
//!
//! That thread is running, or waiting for anything at all, or resting until its next tick. Only a thread that sleeps
//! costs its waker a system call.

use std::io;
use std::sync::{Arc, OnceLock};
use std::task::Wake;
use std::thread::{self, ThreadId};
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::Id;
use super::connection::Connection;

thread_local! {
    static THIS_THREAD: ThreadId = thread::current().id();
}

/// Wakes the thread of one [`Sockets`](super::Sockets). On that thread itself, it does nothing.
pub struct Bell {
    state: Mutex<State>,
    rest_ended: Condvar,
    poll_ended: mio::Waker,
    thread: OnceLock<ThreadId>,
}

#[derive(Default)]
struct State {
    doing: Doing,
    is_nudged: bool,
    is_rung: bool,
    news: News,
}

/// What has been left for the thread.
#[derive(Default)]
pub(super) struct News {
    /// The connections that have new frames to write, or must close.
    pub woken: Vec<Id>,
    pub connections: Vec<Connection>,
    /// Set once the network has been dropped.
    pub is_abandoned: bool,
}

#[derive(Default, PartialEq, Eq)]
enum Doing {
    #[default]
    Running,
    Waiting,
    Resting,
}

/// The waker of one connection.
pub(super) struct ConnectionWaker(pub Arc<Bell>, pub Id);

impl Bell {
    pub(super) fn new(poll: &mio::Poll, token: mio::Token) -> io::Result<Self> {
        let (state, rest_ended, thread) = Default::default();
        Ok(Self { state, rest_ended, poll_ended: mio::Waker::new(poll.registry(), token)?, thread })
    }

    /// There is work for the thread's next pass.
    pub fn nudge(&self) {
        if !self.is_this_threads() {
            self.end_wait(self.state.lock());
        }
    }

    /// There is work that must not wait for the next tick.
    pub fn ring(&self) {
        if !self.is_this_threads() {
            let mut state = self.state.lock();
            state.is_rung = true;
            self.end_wait(state);
            self.rest_ended.notify_one();
        }
    }

    pub fn is_this_threads(&self) -> bool {
        THIS_THREAD.with(|this| self.thread.get() == Some(this))
    }

    pub(super) fn leave(&self, add: impl FnOnce(&mut News)) {
        let mut state = self.state.lock();
        add(&mut state.news);
        if !self.is_this_threads() {
            self.end_wait(state);
        }
    }

    fn end_wait(&self, mut state: MutexGuard<State>) {
        state.is_nudged = true;
        if state.doing == Doing::Waiting {
            state.doing = Doing::Running;
            drop(state);
            self.poll_ended.wake().expect("the waker's own descriptor can be written");
        }
    }

    pub(super) fn take_news(&self) -> News {
        std::mem::take(&mut self.state.lock().news)
    }

    /// Calls `wait`, with whether it may block. Whoever nudges meanwhile ends the poll.
    pub(super) fn while_waiting(&self, wait: impl FnOnce(bool)) {
        self.thread.get_or_init(|| thread::current().id());
        let mut state = self.state.lock();
        let may_block = !state.is_nudged && state.news.woken.is_empty();
        if may_block {
            state.doing = Doing::Waiting;
        }
        MutexGuard::unlocked(&mut state, || wait(may_block));
        (state.doing, state.is_nudged, state.is_rung) = (Doing::Running, false, false);
    }

    /// Sleeps until this time. True if it was rung before then.
    pub(super) fn rest(&self, until: Instant) -> bool {
        let mut state = self.state.lock();
        state.doing = Doing::Resting;
        self.rest_ended.wait_while_until(&mut state, |state| !state.is_rung, until);
        state.doing = Doing::Running;
        std::mem::take(&mut state.is_rung)
    }
}

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.leave(|news| news.woken.push(self.1));
    }
}
