//! What the reads at [`Recency::Newest`] have found (rule Q8).

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::{Key, KeyRange, RingId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Client;
use crate::{Certified, Recency};

/// A search that finds no quorum takes seconds. For this long after one, reads of that ring go by the floor that it left.
const SEARCH_LASTS: Duration = Duration::from_secs(10);

/// The last search of each ring, if that found no quorum.
#[derive(Default)]
pub(super) struct Searches(Mutex<BTreeMap<RingId, Search>>);

struct Search {
    range: KeyRange,
    age: Duration,
    ended: Instant,
}

impl Searches {
    /// What a read of the newest state of this key needs now.
    pub fn recency_for(&self, key: &Key) -> Recency {
        let searches = self.0.lock();
        let last = searches.values().find(|it| it.range.contains(key) && it.ended.elapsed() < SEARCH_LASTS);
        // Another user of this client lacks that floor, so the age is bounded too.
        last.map_or(Recency::Newest, |it| Recency::Within(it.age + 2 * SEARCH_LASTS))
    }

    pub fn note<T>(&self, answer: &Certified<T>) {
        let (header, mut searches) = (&answer.certificate.header, self.0.lock());
        searches.remove(&header.ring);
        if !answer.age.is_zero() {
            searches.insert(
                header.ring,
                Search { range: header.range.clone(), age: answer.age, ended: Instant::now() },
            );
        }
    }
}

impl Client {
    /// The age of the oldest state that reads at [`Recency::Newest`] go by. `None` if the last in each ring was fresh.
    pub fn age_of_newest(&self) -> Option<Duration> {
        self.0.searches.0.lock().values().map(|it| it.age + it.ended.elapsed()).max()
    }
}
