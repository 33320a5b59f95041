//! The checks that have lately passed.
//!
//! Nearly every check is new, and is repeated once or twice soon after. Two plain sets tell that a check is new from one
//! byte for each entry, which stays in the processor's cache. A cache with a policy took five misses for that.

use std::sync::{Mutex, MutexGuard, PoisonError};

use foldhash::HashSet;

use crate::Hash;

pub(crate) struct Passed(Mutex<Generations>);

/// When `newer` has `most`, it replaces `older`.
struct Generations {
    newer: HashSet<Hash>,
    older: HashSet<Hash>,
    most: usize,
}

impl Passed {
    /// It has at least the `most` checks that were last added or found.
    pub fn new(most: usize) -> Self {
        Self(Mutex::new(Generations { newer: HashSet::default(), older: HashSet::default(), most }))
    }

    pub fn has(&self, check: &Hash) -> bool {
        let mut generations = self.lock();
        if generations.newer.contains(check) {
            return true;
        }
        let is_older = generations.older.contains(check);
        if is_older {
            generations.add(*check);
        }
        is_older
    }

    pub fn add(&self, check: Hash) {
        self.lock().add(check);
    }

    fn lock(&self) -> MutexGuard<'_, Generations> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Generations {
    fn add(&mut self, check: Hash) {
        if self.newer.len() >= self.most {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(check);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_that_is_repeated_stays_and_the_others_go() {
        let (passed, check) = (Passed::new(10), |number: u32| Hash::of("check", &number));
        passed.add(check(0));
        for number in 1..100 {
            assert!(passed.has(&check(0)) && !passed.has(&check(number)));
            passed.add(check(number));
        }
        assert!(!passed.has(&check(79)) && passed.has(&check(91)));
    }
}
