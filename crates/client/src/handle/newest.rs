//! What the reads at [`Recency::Newest`] have found (rule Q8).

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use keel_proof::{Key, KeyRange, Query, RingId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Client, READ_PATIENCE, User};
use crate::core::{Done, Operation};
use crate::{Certified, Recency};

/// A search that finds no quorum takes seconds. For this long after one, reads of that ring go by the floor that it left.
const SEARCH_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Searches {
    /// The last search of each ring, if that found no quorum.
    last: Mutex<BTreeMap<RingId, Search>>,
    /// The greatest age that any answer has had.
    greatest_age: Mutex<Option<Duration>>,
}

struct Search {
    range: KeyRange,
    age: Duration,
    ended: Instant,
}

impl Searches {
    /// What a read of the newest state of this key needs now.
    pub fn recency_for(&self, key: &Key) -> Recency {
        let searches = self.last.lock();
        let last = searches.values().find(|it| it.range.contains(key) && it.ended.elapsed() < SEARCH_LASTS);
        // Another user of this client lacks that floor, so the age is bounded too.
        last.map_or(Recency::Newest, |it| Recency::Within(it.age + 2 * SEARCH_LASTS))
    }

    pub fn note_age(&self, age: Duration) {
        let mut greatest = self.greatest_age.lock();
        *greatest = Some(age).filter(|age| !age.is_zero()).max(*greatest);
    }

    pub fn note<T>(&self, answer: &Certified<T>) {
        let (header, mut searches) = (&answer.certificate.header, self.last.lock());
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
    /// The age of the oldest answer that any read at [`Recency::Newest`] has had, even if a quorum has come back since.
    pub fn greatest_age_of_newest(&self) -> Option<Duration> {
        self.age_of_denials().max(*self.0.searches.greatest_age.lock())
    }

    /// The age of the oldest state that reads at [`Recency::Newest`] go by. `None` if the last in each ring was fresh.
    pub fn age_of_newest(&self) -> Option<Duration> {
        self.age_of_denials()
            .max(self.0.searches.last.lock().values().map(|it| it.age + it.ended.elapsed()).max())
    }

    fn age_of_denials(&self) -> Option<Duration> {
        let stamp =
            self.driver().cluster_view(|cluster_view| cluster_view.old_denials.values().min().copied());
        stamp.map(|stamp| keel_net::now().since(stamp))
    }
}

impl User {
    /// For a listing that has found no quorum in a ring before `key`: searches all the rest of its rings together.
    pub(super) async fn search_ahead(&self, key: &Key, prefix: &str) {
        let searches = &self.client.0.searches;
        let is_next = searches.recency_for(key) == Recency::Newest
            && searches
                .last
                .lock()
                .values()
                .any(|it| it.range.end.project == key.project && it.range.end <= *key);
        let rings =
            std::iter::successors(is_next.then(|| key.clone()), |key| self.client.next_ring(key).ok()?);
        let rings = rings.take_while(|key| key.path.starts_with(prefix));
        let search = |key: Key| async move {
            let read =
                Operation::Read { query: Query::Ledger(key.clone()), span: None, recency: Recency::Newest };
            if let Ok(Done::Read(reading)) = self.run(&key, read, READ_PATIENCE).await {
                searches.note(&reading);
            }
        };
        join_all(rings.filter(|key| searches.recency_for(key) == Recency::Newest).map(search)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fresh_answer_does_not_hide_an_earlier_one_that_was_old() {
        let searches = Searches::default();
        let told = [0, 60, 0, 5].map(|age| {
            searches.note_age(Duration::from_secs(age));
            searches.greatest_age.lock().map(|age| age.as_secs())
        });
        assert_eq!(told, [None, Some(60), Some(60), Some(60)]);
    }
}
