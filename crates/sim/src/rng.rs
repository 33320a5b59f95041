//! The source of all randomness in a run, so that a seed replays exactly.

use std::ops::Range;
use std::time::Duration;

use keel_proof::Hash;

#[derive(Clone)]
pub struct SeededRng(fastrand::Rng);

impl SeededRng {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    /// An independent generator. Drawing from it does not change what this one returns.
    pub fn fork(&mut self) -> Self {
        Self(self.0.fork())
    }

    pub fn within(&mut self, range: Range<u64>) -> u64 {
        self.0.u64(range)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.within(0..bound as u64) as usize
    }

    /// True with this chance in a hundred.
    pub fn percent(&mut self, chance: u64) -> bool {
        chance > 0 && self.within(0..100) < chance
    }

    /// As [`Self::percent`], for a chance that need not be whole.
    pub fn fractional_percent(&mut self, percent: f64) -> bool {
        percent > 0.0 && 100.0 * self.0.f64() < percent
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.within(range.start * 1000..range.end * 1000))
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.0.u64(..=most.as_micros() as u64))
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    /// A random subset, which has each item with this chance in a hundred.
    pub fn some<T>(&mut self, chance: u64, items: impl IntoIterator<Item = T>) -> Vec<T> {
        items.into_iter().filter(|_| self.percent(chance)).collect()
    }

    pub fn shuffled<T>(&mut self, mut items: Vec<T>) -> Vec<T> {
        self.0.shuffle(&mut items);
        items
    }

    pub fn bytes(&mut self, size: usize) -> Vec<u8> {
        let mut bytes = vec![0; size];
        self.0.fill(&mut bytes);
        bytes
    }

    pub fn hash(&mut self) -> Hash {
        Hash::of_bytes(&self.bytes(16))
    }
}
