//! Prefetching, for a map that is larger than memory.
//!
//! A machine reads the disk on its own thread, so one slow read would stall every ring of the server. While the disk
//! is [cold](crate::Disk::is_cold), a machine therefore sets work aside, and has other threads run its lookups
//! first, many at once. The lookups' results are thrown away. They only fill the caches, so they cannot change an
//! answer.

use std::collections::BTreeMap;

use crate::{Action, Lookup, PrefetchClass, Ticket};

/// The most lookups of one class that a part may have under way. This bounds both the queue of lookups and the
/// memory that the waiting work holds.
const MOST_LOOKUPS: usize = 4096;

/// Waiting work counts as one more lookup for every this many bytes that it holds.
const BYTES_PER_LOOKUP: usize = 8 * 1024;

/// Holds a part's work, of type `T`, until the lookups for that work have finished.
pub struct Prefetcher<T> {
    last: Ticket,
    waiting: BTreeMap<Ticket, Waiting<T>>,
    /// The total load of the waiting work, indexed by [`PrefetchClass`].
    loads: [usize; 3],
}

struct Waiting<T> {
    /// `None` once the work is cancelled. The load still counts until the lookups finish.
    work: Option<T>,
    class: PrefetchClass,
    /// What it counts towards [`MOST_LOOKUPS`].
    load: usize,
}

impl<T> Default for Prefetcher<T> {
    fn default() -> Self {
        Self { last: Ticket(0), waiting: BTreeMap::new(), loads: [0; 3] }
    }
}

impl<T> Prefetcher<T> {
    /// Starts the lookups, and keeps `work`, which holds `bytes` of memory, until they have [finished](Self::finish).
    ///
    /// Gives `work` back if there is nothing to look up, or no room. The caller then does the work at once, and may
    /// have to wait for the disk. So an overload is slower, but loses nothing.
    pub fn start(&mut self, work: T, bytes: usize, lookups: Vec<Lookup>, out: &mut Vec<Action>) -> Option<T> {
        self.start_in(PrefetchClass::Small, work, bytes, lookups, out)
    }

    /// As [`Self::start`], for either class.
    pub fn start_in(
        &mut self,
        class: PrefetchClass,
        work: T,
        bytes: usize,
        lookups: Vec<Lookup>,
        out: &mut Vec<Action>,
    ) -> Option<T> {
        if lookups.is_empty() || self.loads[class as usize] >= MOST_LOOKUPS {
            return Some(work);
        }
        let load = lookups.len() + bytes / BYTES_PER_LOOKUP;
        self.loads[class as usize] += load;
        self.last.0 += 1;
        self.waiting.insert(self.last, Waiting { work: Some(work), class, load });
        out.push(Action::Prefetch(self.last, class, lookups));
        None
    }

    /// Returns the work whose lookups have finished, unless it was cancelled. Call this on
    /// [`Input::Prefetched`](crate::Input::Prefetched).
    pub fn finish(&mut self, ticket: Ticket) -> Option<T> {
        let Waiting { work, class, load } = self.waiting.remove(&ticket)?;
        self.loads[class as usize] -= load;
        work
    }

    /// Drops waiting work, such as that of a client that has gone.
    pub fn cancel(&mut self, is_cancelled: impl Fn(&T) -> bool) {
        for waiting in self.waiting.values_mut() {
            waiting.work.take_if(|work| is_cancelled(work));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_work_is_bounded_in_lookups_and_in_bytes_for_each_class() {
        for (lookups, bytes) in [(MOST_LOOKUPS, 0), (1, MOST_LOOKUPS * BYTES_PER_LOOKUP)] {
            let (mut prefetcher, mut out) = (Prefetcher::default(), Vec::new());
            let some = |count| vec![Lookup::new(|_| ()); count];
            assert_eq!(prefetcher.start("large", bytes, some(lookups), &mut out), None);
            assert_eq!(prefetcher.start("small", 0, some(1), &mut out), Some("small"));
            assert_eq!(prefetcher.start_in(PrefetchClass::Bulk, "bulk", 0, some(1), &mut out), None);
            assert_eq!(prefetcher.finish(Ticket(1)), Some("large"));
            assert_eq!(prefetcher.start("small", 0, some(1), &mut out), None);
            assert_eq!(out.len(), 3);
        }
    }

    // Known issue K29.
    #[test]
    #[should_panic(expected = "the other reader's lookup found no room")]
    fn one_readers_cold_lookups_leave_room_for_anothers() {
        let (mut prefetcher, mut out) = (Prefetcher::default(), Vec::new());
        let mut start = |reader| prefetcher.start(reader, 0, vec![Lookup::new(|_| ())], &mut out).is_none();
        (0..2 * MOST_LOOKUPS).for_each(|_| _ = start("flooder"));
        assert!(start("other"), "the other reader's lookup found no room");
    }
}
