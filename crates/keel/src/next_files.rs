//! Fetching files ahead of a user who opens them in the order of a listing, as pyarrow and DuckDB do.
//!
//! Here a listing is only a hint of what to put in the cache, and does not decide which version an open gets.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_proof::content::{CHUNK_BYTES, Content};
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Key, Listed, ProjectId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The most files that are remembered, and the most that are fetched at once.
pub(crate) const MOST_FILES: usize = 10_000;
const AHEAD: usize = 16;

/// An open is in order if it is at most this many files from the last, since threads overtake each other.
const NEAR: usize = 8;

pub(crate) struct NextFiles {
    seen: Mutex<Seen>,
    fetches: Arc<Semaphore>,
}

#[derive(Default)]
struct Seen {
    /// Each listed file's content, and whether its fetch has begun. A smaller file comes with its version at no cost,
    /// and a larger one may be read only in part.
    files: BTreeMap<Key, (Content, bool)>,
    last: Option<Key>,
    /// How many opens have been in order.
    run: usize,
}

impl Default for NextFiles {
    fn default() -> Self {
        Self { seen: Mutex::default(), fetches: Arc::new(Semaphore::new(AHEAD)) }
    }
}

impl NextFiles {
    pub fn listed(&self, project: ProjectId, items: &[Listed]) {
        let files = items.iter().filter_map(|item| {
            let Listed::File { path, version } = item else { return None };
            let content = version.content.filter(|it| (INLINE_BYTES + 1..=CHUNK_BYTES).contains(&it.size))?;
            Some((Key::new(project, path), content))
        });
        let (files, mut seen) = (Vec::from_iter(files.take(MOST_FILES)), self.seen.lock());
        if seen.files.len() + files.len() > MOST_FILES {
            seen.files.clear();
        }
        for (key, content) in files {
            let is_fetched = seen.files.get(&key) == Some(&(content, true));
            seen.files.insert(key, (content, is_fetched));
        }
    }

    /// Notes an open, and passes on the files to fetch now. Returns whether this one's fetch has begun.
    pub fn opened(&self, key: &Key, mut fetch: impl FnMut(Key, Content, OwnedSemaphorePermit)) -> bool {
        let Seen { files, last, run } = &mut *self.seen.lock();
        let Some(&(_, is_fetched)) = files.get(key) else { return false };
        match last.replace(key.clone()) {
            Some(last) if last == *key => return is_fetched,
            Some(last) if files.range(key.min(&last)..key.max(&last)).nth(NEAR).is_none() => *run += 1,
            _ => *run = 0,
        }
        // One neighbour may be chance.
        let following = files.range_mut(key..).skip(1).take(AHEAD.min(4 * run.saturating_sub(1)));
        for (next, (content, is_fetched)) in following.filter(|(next, _)| next.project == key.project) {
            if !*is_fetched && let Ok(place) = Arc::clone(&self.fetches).try_acquire_owned() {
                *is_fetched = true;
                fetch(next.clone(), *content, place);
            }
        }
        is_fetched
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The files that are fetched for these opens, out of a thousand.
    fn fetched(opens: impl Iterator<Item = usize>) -> Vec<usize> {
        let (next, mut fetched) = (NextFiles::default(), Vec::new());
        let key = |number| Key::new(ProjectId(1), format!("{number:03}"));
        next.seen.lock().files.extend((0..1000).map(|number| (key(number), (Content::of_chunk(b""), false))));
        for number in opens {
            let is_fetched = next.opened(&key(number), |key, _, _| fetched.push(key.path.parse().unwrap()));
            assert_eq!(is_fetched, fetched.contains(&number));
        }
        fetched
    }

    #[test]
    fn each_file_is_fetched_once_ahead_of_opens_in_order_and_none_for_others() {
        assert_eq!(fetched(0..100), Vec::from_iter(3..100 + AHEAD));
        assert!(fetched((0..100).map(|number| number * 37 % 1000)).is_empty());
        assert!(fetched([5; 100].into_iter()).is_empty());
    }
}
