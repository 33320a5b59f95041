//! A sample of a ring's versions by size, from which challenges are drawn.
//!
//! The map has no sums of sizes, so a random descent seldom finds one huge file among many small ones. But a
//! reconciliation walks all the versions, piece by piece, and can keep a *priority sample* of the pieces: those whose
//! bytes, divided by a random number, are highest.

use std::collections::BTreeMap;

use keel_proof::Hash;
use keel_proof::state::Bookmark;

/// How many versions a walk takes at a time.
pub const PIECE_VERSIONS: usize = 128;
const PIECES: usize = 256;

#[derive(Default)]
pub struct BySize {
    /// Where each piece begins and its bytes, by priority.
    pieces: BTreeMap<(u64, Hash), (Bookmark, u64)>,
    /// The highest priority that was dropped. A piece with fewer bytes counts for this many, since it stands for
    /// others like it.
    threshold: u64,
}

impl BySize {
    /// `salt` must be secret, or a member could tell which pieces it will be asked about.
    pub fn add(&mut self, salt: Hash, from: Bookmark, bytes: u64) {
        let lot = Hash::of("keel/by-size/1", &(salt, &from));
        let [a, b, c, d, ..] = lot.0;
        let priority = (u128::from(bytes) << 32) / (u128::from(u32::from_le_bytes([a, b, c, d])) + 1);
        self.pieces.insert((priority.try_into().unwrap_or(u64::MAX), lot), (from, bytes));
        if self.pieces.len() > PIECES
            && let Some(((dropped, _), _)) = self.pieces.pop_first()
        {
            self.threshold = self.threshold.max(dropped);
        }
    }

    /// Where a random piece begins. `below` returns a random number below its argument.
    pub fn pick(&self, below: impl FnOnce(u64) -> u64) -> Option<&Bookmark> {
        let ends = self.pieces.values().scan(0u64, |end, (from, bytes)| {
            *end = end.saturating_add(self.threshold.max(*bytes));
            Some((*end, from))
        });
        let at = below(ends.clone().last()?.0);
        ends.into_iter().find(|(end, _)| at < *end).map(|(_, from)| from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_with_half_the_bytes_is_picked_half_the_time_however_many_others_there_are() {
        let from = |nth: u32| borsh::from_slice::<Bookmark>(&keel_proof::encode(&(0u32, 4u32, nth))).unwrap();
        let mut sample = BySize::default();
        for nth in 0..=10_000 {
            sample.add(Hash::default(), from(nth), if nth == 77 { 10_000_000 } else { 1000 });
        }
        let is_large = |nth: &u64| sample.pick(|all| all / 100 * nth) == Some(&from(77));
        assert!((40..60).contains(&(0..100).filter(is_large).count()) && sample.pieces.len() == PIECES);
    }
}
