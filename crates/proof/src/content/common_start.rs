//! How many bytes two contents begin with in the very same chunks. A few of their indexes prove that (rule W20).

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Content, MAX_DEPTH, index};
use crate::{Blob, Hash};

/// With its receipts and its metadata, a request that carries this many bytes of indexes still fits in an entry. It
/// is enough for three levels, and so for hundreds of gigabytes.
const PROOF_BYTES: usize = 48 * 1024;

/// More than any index takes.
const INDEX_BYTES: u64 = 8 * 1024;

/// The proof that some content begins as `old` does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommonStart {
    pub old: Content,
    /// The indexes of both trees on the way to their first difference, in the order in which they are needed.
    pub indexes: Vec<Blob>,
}

impl CommonStart {
    /// How much less room `old` takes while `new` is kept. A wrong or missing index only makes that less. The indexes
    /// on the way are not shared, so it leaves room for them.
    pub fn saving(&self, new: Content) -> u64 {
        self.compare(new).0.saturating_sub(INDEX_BYTES * u64::from(self.old.depth.max(1)))
    }

    /// The index that could prove more.
    pub fn need(&self, new: Content) -> Option<Hash> {
        let bytes = self.indexes.iter().map(|index| index.len()).sum::<usize>();
        self.compare(new).1.filter(|_| bytes + INDEX_BYTES as usize <= PROOF_BYTES)
    }

    /// The bytes that are proved to be shared, and the index for lack of which the comparison stopped.
    fn compare(&self, new: Content) -> (u64, Option<Hash>) {
        // What follows the shared bytes in each tree, with the first on top.
        let (mut rests, mut shared) = ([vec![self.old], vec![new]], 0);
        for step in 0..=2 * usize::from(MAX_DEPTH) {
            let [old, new] = &mut rests;
            while let Some(same) = old.pop_if(|old| Some(&*old) == new.last()) {
                new.pop();
                shared += same.size;
            }
            let Some((a, b)) = old.last().copied().zip(new.last().copied()) else { break };
            let (rest, parent) = if a.depth >= b.depth { (old, a) } else { (new, b) };
            let Some(bytes) = self.indexes.get(step) else {
                return (shared, (parent.depth > 0).then_some(parent.root));
            };
            let Ok(children) = index::children(parent, bytes) else { break };
            rest.pop();
            rest.extend(children.into_iter().rev());
        }
        (shared, None)
    }
}
