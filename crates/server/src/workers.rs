//! The threads that run the machines' [jobs](Job). Each thread starts with its first job, so a quiet server has
//! none.

use std::num::NonZero;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;

use keel_machine::{Input, Job, Part};

use crate::parts::Parts;

/// The consensus part's own thread is saturated before it can keep more workers than this busy.
const MOST_THREADS: usize = 8;

pub(crate) struct Workers {
    /// One queue for each thread. A ring's jobs share a thread, whose caches then hold its data. No queue grows long,
    /// since a ring has two jobs at most.
    queues: Vec<OnceLock<mpsc::Sender<(Part, Job)>>>,
    parts: Arc<Parts>,
}

impl Workers {
    pub fn new(parts: Arc<Parts>) -> Self {
        let threads = thread::available_parallelism().map_or(1, NonZero::get).min(MOST_THREADS);
        Self { queues: (0..threads).map(|_| OnceLock::new()).collect(), parts }
    }

    pub fn run(&self, part: Part, job: Job) {
        let queue = &self.queues[(job.ring.0 % self.queues.len() as u64) as usize];
        // A worker ends only by a panic, which stops the server.
        _ = queue.get_or_init(|| self.start_thread()).send((part, job));
    }

    fn start_thread(&self) -> mpsc::Sender<(Part, Job)> {
        let ((queue, jobs), parts) = (mpsc::channel::<(Part, Job)>(), Arc::clone(&self.parts));
        let run_all = move || {
            crate::allocator::recycle_on_this_thread();
            for (part, job) in jobs {
                parts.tell(part, Input::Computed(job.run()));
            }
        };
        thread::Builder::new().name("worker".into()).spawn(run_all).expect("a thread starts");
        queue
    }
}
