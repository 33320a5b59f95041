//! Drops from a secondary's cache the content of versions that have been erased, or have expired.
//!
//! Once a checkpoint shows that a ring has dropped content, a *sweep* walks the ring's versions, and erases every cached
//! chunk that it does not come across. It can follow only the index chunks that are cached, so a chunk that was cached
//! without its index goes too, and is fetched again when it is next read. So does one whose version is in no node that the
//! cache holds. A ring of which it takes only the headers may have dropped content at any change.
//!
//! ⚠ A download that is under way goes on caching an erased version, for as long as any source has it. So later checkpoints
//! bring further sweeps, ever further apart.

use std::collections::{BTreeMap, HashSet};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use keel_machine::Snapshot;
use keel_proof::content::{Content, DistinctWalk, Visited};
use keel_proof::state::{Bookmark, State};
use keel_proof::{Hash, KeyRange, ProjectId, RingId};
use parking_lot::Mutex;

use super::cache::Position;
use crate::readers::rest_after;
use crate::shared::Shared;

const PIECE_VERSIONS: usize = 256;

/// The pause between two sweeps: this many times as long as the first took, within these bounds.
const PAUSE_PER_SWEEP: u32 = 20;
const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct CacheSweep(Mutex<BTreeMap<RingId, Latest>>);

/// A ring's last checkpoint.
#[derive(Clone)]
struct Latest {
    state: State,
    range: KeyRange,
    /// Where the cache ended at that moment. A later chunk may be of a later version. `None` for a checkpoint from before
    /// the restart.
    cached: Option<Position>,
    noted: Instant,
}

/// A ring's last sweep.
struct Swept {
    /// The ring's total of released bytes, or else its root, and when a checkpoint first had that.
    released: (Result<u64, Hash>, Instant),
    /// When the sweep's checkpoint was noted.
    noted: Instant,
}

impl Swept {
    fn may_be_repeated(&self) -> bool {
        self.noted.elapsed() >= (self.noted.duration_since(self.released.1) / 4).min(LONGEST_PAUSE)
    }
}

impl CacheSweep {
    pub fn note(&self, snapshots: &[Snapshot], cached: Option<Position>) {
        for snapshot in snapshots {
            let (state, range) = (snapshot.state.clone(), snapshot.epoch_chain.committee().range.clone());
            self.0.lock().insert(snapshot.ring(), Latest { state, range, cached, noted: Instant::now() });
        }
    }

    /// Runs until the sender of `stopped` is dropped.
    pub fn run(&self, shared: &Shared, stopped: &Receiver<()>) {
        let rest = |time| (stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout)).then_some(());
        let (mut swept, mut pause) = (BTreeMap::<RingId, Swept>::new(), PAUSE);
        while rest(pause).is_some() {
            let (began, rings) = (Instant::now(), self.0.lock().clone());
            for (ring, Latest { state, range, cached, noted }) in rings {
                let released = state.released_bytes().map_err(|_| state.root());
                if let Some(cached) = cached.filter(|_| released != Ok(0))
                    && let last = swept.get(&ring).filter(|last| last.released.0 == released)
                    && last.is_none_or(|last| last.noted < noted && last.may_be_repeated())
                    && self.sweep(shared, &range, cached, &rest).is_some()
                {
                    let released = last.map_or((released, noted), |last| last.released);
                    swept.insert(ring, Swept { released, noted });
                }
            }
            pause = (began.elapsed() * PAUSE_PER_SWEEP).clamp(PAUSE, LONGEST_PAUSE);
        }
    }

    /// `None` if the store is closing.
    fn sweep(
        &self,
        shared: &Shared,
        range: &KeyRange,
        cached: Position,
        rest: &dyn Fn(Duration) -> Option<()>,
    ) -> Option<()> {
        let Shared { cache, hot, .. } = shared;
        let (mut unneeded, visited) = (cache.keys_before(cached, range), &mut Visited::default());
        unneeded.extend(hot.iter().filter(|(id, _)| range.meets(id.project)).map(|(id, _)| cache.key(&id)));
        // The rings of a project that has split share its chunks.
        let shares =
            |(ring, other): (&RingId, &Latest)| Some((*ring, other.range.overlap(&range.whole_projects())?));
        let rings = Vec::from_iter(self.0.lock().iter().filter_map(shares));
        for (ring, range) in rings {
            let mut next = Some(Bookmark::default());
            while let Some(from) = next.filter(|_| !unneeded.is_empty()) {
                // Take the newest state each time, since the nodes of an older one are soon collected.
                let (began, state, contents);
                (began, state) = (Instant::now(), self.0.lock().get(&ring)?.state.clone());
                (contents, next) = state.held_contents(&range, &from, PIECE_VERSIONS);
                contents.into_iter().for_each(|content| spare(shared, content, visited, &mut unneeded));
                rest(rest_after(began.elapsed()))?;
            }
        }
        unneeded.iter().for_each(|key| cache.erase(*key, cached));
        hot.retain(|id, _| !unneeded.contains(&cache.key(id)));
        Some(())
    }
}

fn spare(
    shared: &Shared,
    (project, content): (ProjectId, Content),
    visited: &mut Visited,
    unneeded: &mut HashSet<u64>,
) {
    let Ok(mut walk) = DistinctWalk::new(project, content) else { return };
    while let Some((chunk, size)) = walk.need(visited) {
        unneeded.remove(&shared.cache.key(&chunk));
        let index = || shared.hot.peek(&chunk).or_else(|| shared.cache.read(&chunk));
        if size.is_none() && index().is_none_or(|index| walk.open(&index).is_err()) {
            walk.skip();
        }
    }
}
