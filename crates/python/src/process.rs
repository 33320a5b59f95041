//! What belongs to one process. A forked child loads its own copy of this library: see `../keel/_process.py`.

use std::ops::Deref;
use std::sync::{LazyLock, OnceLock, mpsc};
use std::{io, process, thread};

use pyo3::Python;
use tokio::runtime::{Builder, Runtime};

const MOST_THREADS: usize = 8;

static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let runtime =
        Builder::new_multi_thread().worker_threads(threads).thread_name("keel").enable_all().build()?;
    RUNTIMES_PROCESS.get_or_init(process::id);
    Ok(runtime)
});

static RUNTIMES_PROCESS: OnceLock<u32> = OnceLock::new();

/// Has the runtime's threads stopped once Python has ended. After the TLS library's destructor, a thread that begins
/// its first handshake would abort the process.
#[expect(unsafe_code, reason = "only the C interface can run something after the last file has been closed")]
pub fn stop_threads_at_exit(_: Python<'_>) {
    // SAFETY: this thread has the GIL, and the function calls no Python.
    unsafe { pyo3::ffi::Py_AtExit(Some(stop_threads)) };
}

/// It parks them. A shutdown would make each of Python's daemon threads that is in a call panic.
extern "C" fn stop_threads() {
    if RUNTIMES_PROCESS.get() == Some(&process::id())
        && let Ok(runtime) = runtime()
    {
        for _ in 0..runtime.metrics().num_workers() {
            let (running, stopped) = mpsc::channel::<()>();
            runtime.spawn(async move {
                drop(running);
                loop {
                    thread::park();
                }
            });
            _ = stopped.recv();
        }
    }
}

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
