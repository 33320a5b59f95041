//! Where each part's inputs wait, and how its thread is woken for them.
//!
//! Waking a thread costs more than most inputs do. So a thread posts all that it has for other parts, and then wakes each
//! of them once.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use keel_machine::{Input, Part};
use keel_net::Bell;
use parking_lot::{Mutex, MutexGuard};

use keel_machine::inbound::queue::Queue;

/// The parts that a server has. The first runs on the loop.
pub(crate) struct Parts {
    all: Vec<Inputs>,
    bell: Arc<Bell>,
}

pub(crate) struct Inputs {
    pub part: Part,
    pub queue: Mutex<Queue>,
    /// Whether the part's thread has yet to be woken for an input.
    has_news: AtomicBool,
    /// Not set for the part on the loop.
    pub thread: OnceLock<Thread>,
}

impl Parts {
    /// `bell` is that of the loop.
    pub fn new(parts: &[Part], queue_bytes: usize, bell: Arc<Bell>) -> Self {
        let inputs = |&part| {
            let (has_news, thread) = Default::default();
            Inputs { part, queue: Queue::new(queue_bytes).into(), has_news, thread }
        };
        Self { all: parts.iter().map(inputs).collect(), bell }
    }

    pub fn get(&self, part: Part) -> Option<&Inputs> {
        self.iter().find(|inputs| inputs.part == part)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Inputs> {
        self.all.iter()
    }

    /// Queues an input from this server itself. It is dropped only if the server has no such part. The caller must then
    /// [wake](Self::wake) the parts.
    pub fn post(&self, part: Part, input: Input) {
        if let Some(inputs) = self.get(part) {
            inputs.for_posting().tell(input);
        }
    }

    /// Queues an input that is not worth a thread's waking. The part still gets it before any later input or poll.
    pub fn post_quietly(&self, part: Part, input: Input) {
        if let Some(inputs) = self.get(part) {
            inputs.queue.lock().tell(input);
        }
    }

    /// Wakes the threads that have any input, even one that was [posted quietly](Self::post_quietly).
    pub fn wake_all(&self) {
        let waiting = self.iter().filter(|inputs| inputs.queue.lock().has_work());
        waiting.filter_map(|inputs| inputs.thread.get()).for_each(Thread::unpark);
    }

    /// Wakes the parts that have new inputs. The loop takes its own at its next tick.
    pub fn wake(&self) {
        for inputs in self.iter().filter(|it| it.has_news.load(SeqCst) && it.has_news.swap(false, SeqCst)) {
            inputs.thread.get().map_or_else(|| self.bell.nudge(), Thread::unpark);
        }
    }

    /// Queues the answer to an action, and wakes its part at once.
    pub fn tell(&self, part: Part, input: Input) {
        if let Some(inputs) = self.get(part) {
            inputs.queue.lock().tell(input);
            inputs.thread.get().map_or_else(|| self.bell.ring(), Thread::unpark);
        }
    }

    pub fn bell(&self) -> &Bell {
        &self.bell
    }
}

impl Inputs {
    /// The queue, for a caller who adds to it and later [wakes](Parts::wake) the parts.
    pub fn for_posting(&self) -> MutexGuard<'_, Queue> {
        let queue = self.queue.lock();
        self.has_news.store(true, SeqCst);
        queue
    }
}
