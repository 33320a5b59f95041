//! What belongs to one process. A forked child loads its own copy of this library: see `../keel/_process.py`.

use std::ops::Deref;
use std::sync::LazyLock;
use std::{io, process, thread};

use tokio::runtime::{Builder, Runtime};

const MOST_THREADS: usize = 8;

static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    Builder::new_multi_thread().worker_threads(threads).thread_name("keel").enable_all().build()
});

pub fn runtime() -> io::Result<&'static Runtime> {
    RUNTIME
        .as_ref()
        .map_err(|error| io::Error::new(error.kind(), format!("cannot start Keel's threads: {error}")))
}

/// A value that only the process which made it may drop. A forked child shares the parent's sockets and epoll set, so
/// dropping a connection there would deafen the parent.
pub struct Owned<T> {
    value: Option<T>,
    process: u32,
}

impl<T> Owned<T> {
    pub fn new(value: T) -> Self {
        Self { value: Some(value), process: process::id() }
    }
}

impl<T> Deref for Owned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("it is taken only by `drop`")
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        if self.process != process::id() {
            std::mem::forget(self.value.take());
        }
    }
}
