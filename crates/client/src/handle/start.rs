//! Rule Q6: one fresh round covers all the later reads of a command or a job.

use std::sync::Arc;

use keel_proof::{Key, KeyRange};
use parking_lot::Mutex;

use super::User;

/// A moment in this process, with the ranges that a read which began after it has shown fresh. The user's floor is at
/// or past each of those answers, so any later answer in such a range has every save from before that moment.
#[derive(Default)]
pub(super) struct Start(Mutex<Vec<KeyRange>>);

impl Start {
    pub fn covers(&self, key: &Key) -> bool {
        self.0.lock().iter().any(|range| range.contains(key))
    }

    pub fn cover(&self, range: &KeyRange) {
        let mut ranges = self.0.lock();
        if !ranges.contains(range) {
            ranges.push(range.clone());
        }
    }
}

impl User {
    /// The same user, whose fresh reads of files need only reflect what was saved before this call. After the first such
    /// read of a ring, the others are answered at the user's own site. Use it for what is shown, and never to find out
    /// whether something has changed since.
    pub fn since_now(&self) -> Self {
        Self { start: Some(Arc::default()), ..self.clone() }
    }
}
