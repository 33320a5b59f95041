//! What users do during a storm. There are few files, so that updates often conflict.

use std::time::Duration;

use keel_client::core::Recency;
use keel_proof::content::CHUNK_BYTES;
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Blob, Condition, Key, Outcome, VersionNumber};

use crate::history::{Ask, CallId};
use crate::{SeededRng, Sim};

pub struct Load {
    pub updates: usize,
    files: Vec<Key>,
    /// The first call of each update.
    signed: Vec<CallId>,
    /// How many more files may be too large to travel in a block, and how many of those may have many chunks.
    large: u64,
    huge: u64,
    rng: SeededRng,
}

impl Load {
    pub fn new(sim: &Sim, mut rng: SeededRng) -> Self {
        let file = |nth: usize| Key::new(sim.projects[nth % sim.projects.len()], format!("file{nth}"));
        let files = (0..rng.pick(&[2, 6, 24])).map(file).collect();
        let (large, huge) = (rng.pick(&[0, 2, 6]), rng.pick(&[0, 0, 0, 1]));
        Self { updates: 0, files, signed: Vec::new(), large, huge, rng }
    }

    /// Begins a few updates and reads by one user, a read by any user, and a retry or recall of an earlier update.
    pub fn burst(&mut self, sim: &mut Sim) {
        let user = self.rng.below(sim.auditor());
        for _ in 0..self.rng.within(1..10) {
            let update = self.update(sim);
            self.signed.push(sim.ask(user, update));
            self.updates += 1;
        }
        for reader in [user, user, self.rng.below(sim.auditor())] {
            let read = self.read(sim);
            sim.ask(reader, read);
        }
        let earlier = self.rng.pick(&self.signed);
        let again = if self.rng.percent(85) { Ask::Retry(earlier) } else { Ask::Recall(earlier) };
        sim.ask(sim.history.call(earlier).user, again);
    }

    fn update(&mut self, sim: &Sim) -> Ask {
        let key = self.rng.pick(&self.files);
        let condition = match self.rng.below(10) {
            0 => Condition::Absent,
            1..4 => Condition::Version(self.likely_version(sim, &key)),
            _ => Condition::Always,
        };
        if self.rng.percent(10) {
            Ask::Delete(key, condition)
        } else {
            Ask::Save(key, self.content(), condition)
        }
    }

    fn content(&mut self) -> Blob {
        let size = if self.large > 0 && self.rng.percent(4) {
            self.large -= 1;
            let least = if std::mem::take(&mut self.huge) > 0 { CHUNK_BYTES } else { INLINE_BYTES };
            least + self.rng.within(1..20_000)
        } else {
            // The shortest contents often repeat, so versions share chunks.
            let most = self.rng.pick(&[2, 100, 100, 2000]);
            self.rng.within(0..most)
        };
        self.rng.bytes(size as usize).into()
    }

    fn read(&mut self, sim: &Sim) -> Ask {
        let key = self.rng.pick(&self.files);
        let recency = match self.rng.below(10) {
            0..3 => Recency::Fresh,
            3..6 => Recency::Within(Duration::MAX),
            _ => Recency::Within(Duration::from_secs(5)),
        };
        match self.rng.below(10) {
            0 => Ask::List(key.project, recency),
            1 => Ask::History(key, recency),
            2..5 => {
                let likely = self.likely_version(sim, &key);
                let count = 1 + self.rng.within(0..likely.count() + 1);
                let known = saved_numbers(sim, &key).find(|number| number.count() == count);
                let version = known.or(VersionNumber::new(likely.era(), count));
                let start = self.rng.within(0..50);
                Ask::Read { key, version, range: start..start + self.rng.within(0..100_000), recency }
            }
            _ => Ask::read(key, recency),
        }
    }

    /// A version number at or just above the last that any user was told of for this file.
    fn likely_version(&mut self, sim: &Sim, key: &Key) -> VersionNumber {
        let known = saved_numbers(sim, key).next().unwrap_or_default();
        VersionNumber(known.0 + self.rng.pick(&[0, 0, 1, 2]))
    }
}

/// The numbers that users were told for their saves of this file, the last call's first.
fn saved_numbers<'a>(sim: &'a Sim, key: &'a Key) -> impl Iterator<Item = VersionNumber> + 'a {
    sim.history.calls.iter().rev().filter_map(move |call| match (&call.ask, call.outcome()?) {
        (Ask::Save(of, ..), Outcome::Saved(number)) if of == key => Some(number),
        _ => None,
    })
}
