//! Work that a machine hands to a worker thread, so that its own thread can go on.
//!
//! A job is a pure function of values that it owns. Its output comes back as an input, so the simulator can choose
//! when that happens, and a seed still replays. One ring's jobs run and report in order, so each may build on the last.

use std::any::Any;
use std::sync::{Arc, Mutex, PoisonError};

use keel_proof::RingId;

type AnyValue = Box<dyn Any + Send>;

/// Clones are the same job, which runs once.
#[derive(Clone)]
pub struct Job {
    /// The ring that the job is for.
    pub ring: RingId,
    work: Slot<Box<dyn FnOnce() -> AnyValue + Send>>,
}

/// What a [`Job`] returned. Only the machine that made the job knows its type.
#[derive(Clone)]
pub struct JobOutput(Slot<AnyValue>);

/// Actions and inputs can be cloned, but a closure and its result cannot. The first taker gets the value.
type Slot<T> = Arc<Mutex<Option<T>>>;

impl Job {
    pub fn new<T: Send + 'static>(ring: RingId, work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self { ring, work: Arc::new(Mutex::new(Some(Box::new(|| Box::new(work()))))) }
    }

    pub fn run(&self) -> JobOutput {
        JobOutput(Arc::new(Mutex::new(take(&self.work).map(|work| work()))))
    }
}

impl JobOutput {
    /// `None` if the output has been taken already, or is of another type.
    pub fn take<T: 'static>(&self) -> Option<T> {
        take(&self.0)?.downcast().ok().map(|output| *output)
    }
}

fn take<T>(slot: &Slot<T>) -> Option<T> {
    slot.lock().unwrap_or_else(PoisonError::into_inner).take()
}
