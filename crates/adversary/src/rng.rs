//! Random numbers that a seed replays exactly.

use keel_proof::{Blob, Hash};

pub(crate) struct SeededRng(Hash);

impl SeededRng {
    pub fn new(seed: Hash) -> Self {
        Self(seed)
    }

    pub fn hash(&mut self) -> Hash {
        self.0 = Hash::of("keel/adversary/dice", &self.0);
        self.0
    }

    /// A number below `bound`, or 0 if `bound` is 0.
    pub fn below(&mut self, bound: usize) -> usize {
        let hash = self.hash();
        u32::from_le_bytes(std::array::from_fn(|index| hash.0[index])) as usize % bound.max(1)
    }

    pub fn one_in(&mut self, chances: usize) -> bool {
        self.below(chances) == 0
    }

    pub fn pick<'a, T>(&mut self, items: &'a mut [T]) -> Option<&'a mut T> {
        items.get_mut(self.below(items.len()))
    }

    /// Flips one bit, or adds a byte if there are none.
    pub fn corrupt(&mut self, blob: &mut Blob) {
        let mut bytes = blob.to_vec();
        let bit = 1 << self.below(8);
        match self.pick(&mut bytes) {
            Some(byte) => *byte ^= bit,
            None => bytes.push(bit),
        }
        *blob = bytes.into();
    }
}
