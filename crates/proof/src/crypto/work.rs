//! Counts the costly steps that each thread has taken.
//!
//! The simulator turns the counts into processor time, so its machines are slowed by the work that they really
//! do, whichever message caused it. No protocol logic reads them.

use std::cell::RefCell;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// A signature that the verifier remembered is not counted.
    pub signatures_checked: u64,
    pub signatures_made: u64,
    pub hashes: u64,
    pub bytes_hashed: u64,
    /// Insertions into a Merkle map, and removals.
    pub map_edits: u64,
}

thread_local! {
    static DONE: RefCell<Work> = RefCell::default();
}

impl Work {
    /// Counts the work that `run` does on this thread. Calls must not nest.
    pub fn of(run: impl FnOnce()) -> Self {
        DONE.take();
        run();
        DONE.take()
    }

    pub(crate) fn count(add: impl FnOnce(&mut Self)) {
        DONE.with_borrow_mut(add);
    }

    pub(crate) fn count_hash(bytes: &[u8]) {
        Self::count(|work| {
            work.hashes += 1;
            work.bytes_hashed += bytes.len() as u64;
        });
    }
}
