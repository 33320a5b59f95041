//! A call that has not run yet, and the two ways to run it.

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};
use tokio_util::task::AbortOnDropHandle;

use crate::process::{Owned, runtime};
use crate::values::exception;

/// How often a waiting thread lets Python handle signals, such as Ctrl-C.
const SIGNALS_EVERY: Duration = Duration::from_millis(100);

/// A result, which becomes a Python object once a thread has the GIL.
type Answer = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;
type Work = Pin<Box<dyn Future<Output = Answer> + Send>>;

/// Dropping it cancels it.
#[pyclass(frozen, generic, module = "keel._native")]
pub struct Call(Owned<Mutex<Option<Work>>>);

/// Tells an event loop which calls have ended. Its descriptor is readable while there are any.
#[pyclass(frozen, module = "keel._native")]
pub struct Completions(Owned<Arc<Ended>>);

struct Ended {
    tokens: Mutex<Vec<u64>>,
    bell: OwnedFd,
}

/// Reports a call's end when it is dropped, so a call that panics is reported too.
struct Report(Arc<Ended>, u64);

impl Call {
    pub fn new<T>(work: impl Future<Output = keel::Result<T>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let work = async {
            let result = work.await;
            Box::new(|py: Python<'_>| result.map_err(|error| exception(py, &error))?.into_py_any(py))
                as Answer
        };
        Self(Owned::new(Mutex::new(Some(Box::pin(work)))))
    }

    /// Runs the call on other threads, and keeps the result for `wait`.
    fn spawn(&self, report: Report) -> PyResult<()> {
        let work = self.take()?;
        let task = AbortOnDropHandle::new(runtime()?.spawn(async move {
            let _report = report;
            work.await
        }));
        let panicked = |why: String| Box::new(|_: Python<'_>| Err(PyRuntimeError::new_err(why))) as Answer;
        *self.0.lock() =
            Some(Box::pin(async move { task.await.unwrap_or_else(|why| panicked(why.to_string())) }));
        Ok(())
    }

    fn take(&self) -> PyResult<Work> {
        self.0.lock().take().ok_or_else(|| PyRuntimeError::new_err("this call has ended"))
    }
}

#[pymethods]
impl Call {
    /// Runs the call to its end on this thread, without the GIL.
    fn wait(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let (runtime, mut work) = (runtime()?, self.take()?);
        loop {
            let turn = async { tokio::time::timeout(SIGNALS_EVERY, &mut work).await };
            match py.detach(|| runtime.block_on(turn)) {
                Ok(answer) => return answer(py),
                Err(_) => py.check_signals()?,
            }
        }
    }

    /// Runs the call on other threads. Once `completions` has given back the token, `wait` has the result.
    fn start(&self, completions: &Completions, token: u64) -> PyResult<()> {
        self.spawn(Report(Arc::clone(&completions.0), token))
    }

    fn cancel(&self) {
        self.0.lock().take();
    }
}

#[pymethods]
impl Completions {
    #[new]
    fn new() -> io::Result<Self> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Owned::new(Arc::new(Ended { tokens: Mutex::default(), bell }))))
    }

    fn fileno(&self) -> RawFd {
        self.0.bell.as_raw_fd()
    }

    fn take(&self) -> Vec<u64> {
        // It fails only if the bell has not rung.
        _ = rustix::io::read(&self.0.bell, &mut [0; 8]);
        mem::take(&mut self.0.tokens.lock())
    }
}

impl Drop for Report {
    fn drop(&mut self) {
        self.0.tokens.lock().push(self.1);
        _ = rustix::io::write(&self.0.bell, &1_u64.to_ne_bytes());
    }
}
