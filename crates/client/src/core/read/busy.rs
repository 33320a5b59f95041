//! Whether a ring saves so much that a secondary would spend more on keeping up with it than on a few readers.

use std::time::Duration;

use keel_proof::{Header, Time};

const UPDATES_A_SECOND: u64 = 64;
/// The rate is judged over at least this much of the ring's time.
const PERIOD: Duration = Duration::from_secs(1);
/// A ring stays busy until it has been calm for this long, since a reader's return wakes the secondary.
const LINGER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Busy {
    /// The time and the count of updates of the header that began this period.
    since: Option<(Time, u64)>,
    until: Time,
}

impl Busy {
    pub fn note(&mut self, header: &Header) {
        let (time, updates) = *self.since.get_or_insert((header.time, header.updates));
        let elapsed = header.time.since(time);
        if elapsed < PERIOD && header.time + PERIOD > time {
            return;
        }
        if header.updates.saturating_sub(updates) / elapsed.as_secs().max(1) >= UPDATES_A_SECOND {
            self.until = header.time + LINGER;
        }
        self.since = Some((header.time, header.updates));
    }

    pub fn is_busy(&self) -> bool {
        self.since.is_some_and(|(time, _)| time < self.until)
    }
}
