//! What all lookups in a state's map share.

use borsh::BorshDeserialize;

use crate::limits::{PAGE_ITEMS, PAGE_PROOF_BYTES};
use crate::map::{Editor, Fetch, MissingNode, Reader};

/// Reading one entry, from a proof or from a batch's changes, so that both use the same lookups.
pub(super) trait Entries {
    fn entry<T: BorshDeserialize>(&mut self, section: &[u8], key: &[u8]) -> Result<Option<T>, MissingNode>;
}

impl<F: Fetch> Entries for Reader<F> {
    fn entry<T: BorshDeserialize>(&mut self, section: &[u8], key: &[u8]) -> Result<Option<T>, MissingNode> {
        self.get(section, key)
    }
}

impl Entries for &Editor {
    fn entry<T: BorshDeserialize>(&mut self, section: &[u8], key: &[u8]) -> Result<Option<T>, MissingNode> {
        self.get(section, key)
    }
}

/// Whether a page should end. The proof's size counts too, since a deleted file adds to the proof and adds no item.
pub(super) fn is_full(map: &Reader<impl Fetch>, items: usize, limit: u32) -> bool {
    items >= limit.clamp(1, PAGE_ITEMS) as usize || map.fetched_bytes() > PAGE_PROOF_BYTES
}
