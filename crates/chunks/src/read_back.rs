//! Reading chunks back from the device, before we vouch for them. The index lists a chunk long after its bytes have
//! rotted.
//!
//! The store's prefetch threads do the reading, a few chunks at a time. Those who asked take turns, so one user's
//! requests delay neither another's nor the background work.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};

use keel_machine::{Action, Lookup, PrefetchClass, Ticket};
use keel_proof::PublicKey;
use keel_proof::content::ChunkId;

const AT_ONCE: usize = 16;

/// The user on whose behalf a chunk is read, or `None` for the background work.
pub type Asker = Option<PublicKey>;

/// One chunk that is being read back. Dropping this cancels the read.
pub struct Reading(Arc<OnceLock<bool>>);

type Queue = VecDeque<(ChunkId, Weak<OnceLock<bool>>)>;

#[derive(Default)]
pub struct ReadBack {
    /// The asker whose turn it is comes first. No queue is empty.
    queues: VecDeque<(Asker, Queue)>,
    is_reading: bool,
    ticket: Ticket,
}

impl Reading {
    pub fn known(is_sound: bool) -> Self {
        Self(Arc::new(is_sound.into()))
    }

    /// Whether the chunk matched its hash, or `None` until that is known. The store drops a chunk that did not.
    pub fn is_sound(&self) -> Option<bool> {
        self.0.get().copied()
    }
}

impl ReadBack {
    pub fn begin(&mut self, asker: Asker, chunk: ChunkId) -> Reading {
        let reading = Reading(Arc::default());
        let request = (chunk, Arc::downgrade(&reading.0));
        match self.queues.iter_mut().find(|(of, _)| *of == asker) {
            Some((_, queue)) => queue.push_back(request),
            None => self.queues.push_back((asker, [request].into())),
        }
        reading
    }

    pub fn is_waiting(&self, asker: Asker) -> bool {
        self.queues.iter().any(|(of, _)| *of == asker)
    }

    /// Starts the next reads, unless some are under way.
    pub fn poll(&mut self, out: &mut Vec<Action>) {
        if self.is_reading {
            return;
        }
        let mut lookups = Vec::new();
        while lookups.len() < AT_ONCE
            && let Some((asker, mut queue)) = self.queues.pop_front()
        {
            if let Some((chunk, result)) =
                queue.pop_front().and_then(|(chunk, it)| Some((chunk, it.upgrade()?)))
            {
                lookups.push(Lookup::new(move |disk| _ = result.set(disk.is_sound(&chunk))));
            }
            self.queues.extend((!queue.is_empty()).then_some((asker, queue)));
        }
        if !lookups.is_empty() {
            (self.ticket.0, self.is_reading) = (self.ticket.0 + 1, true);
            out.push(Action::Prefetch(self.ticket, PrefetchClass::Bulk, lookups));
        }
    }

    pub fn on_prefetched(&mut self) {
        self.is_reading = false;
    }
}
