//! The threads that run the machines' [jobs](Job). They start with the first job, so a quiet server has none. A heavy job
//! may use several of them [side by side](keel_proof::side_by_side).

use std::num::NonZero;
use std::sync::{Arc, LazyLock};
use std::thread;

use keel_machine::{Input, Job, Part};
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::parts::Parts;

/// The loop is saturated before it can keep more workers than this busy.
const MOST_THREADS: usize = 8;

pub(crate) struct Workers {
    /// Its queue never grows long, since a ring has few jobs at a time.
    pool: LazyLock<ThreadPool>,
    parts: Arc<Parts>,
}

impl Workers {
    pub fn new(parts: Arc<Parts>) -> Self {
        Self { pool: LazyLock::new(start), parts }
    }

    pub fn run(&self, part: Part, job: Job) {
        let parts = Arc::clone(&self.parts);
        self.pool.spawn_fifo(move || parts.tell(part, Input::Computed(job.run())));
    }
}

fn start() -> ThreadPool {
    ThreadPoolBuilder::new()
        .num_threads(thread::available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS))
        .thread_name(|_| "worker".into())
        // The panic hook stops the server, and says why. The pool would abort it first.
        .panic_handler(drop)
        .build()
        .expect("threads start")
}
