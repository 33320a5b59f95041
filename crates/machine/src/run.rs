//! Final blocks, as a member keeps them on its disk for those that are behind (rule R7).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::Content;
use keel_proof::state::State;
use keel_proof::{Block, Certificate, Height, Key, KeyRange, Outcome};

/// The blocks that one certificate made final, oldest first. They name their content, and do not have it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub blocks: Vec<Arc<Block>>,
    /// That of the last block.
    pub certificate: Certificate,
    /// For each block, the outcomes of its requests. A state keeps those for only minutes.
    pub outcomes: Vec<Vec<Outcome>>,
}

/// A request that was applied, and has content.
pub struct Save<'a> {
    /// Its place in the batch.
    pub index: usize,
    pub key: &'a Key,
    pub content: Content,
    outcome: &'a Outcome,
}

impl Save<'_> {
    /// Whether its version has been erased by this later state, of a ring with this range. Another version may have the same content.
    pub fn is_erased_in(&self, later: &State, range: &KeyRange) -> bool {
        let Outcome::Saved(number) = self.outcome else { return false };
        // A staged change has no number yet.
        number.0 > 0 && range.contains(self.key) && later.is_erased(self.key, *number) == Ok(true)
    }
}

impl Run {
    /// The height just below the first block.
    pub fn above(&self) -> Height {
        Height(self.top().0.saturating_sub(self.blocks.len() as u64))
    }

    pub fn top(&self) -> Height {
        self.certificate.header.height
    }

    /// The saves of the block at this place in the run.
    pub fn saves(&self, nth: usize) -> impl Iterator<Item = Save<'_>> {
        let entries = self.blocks[nth].batch.entries.iter().zip(self.outcomes.get(nth).into_iter().flatten());
        entries.enumerate().filter_map(|(index, (entry, outcome))| {
            let request = &entry.signed.request;
            let content = request.content().filter(|_| outcome.is_applied())?;
            Some(Save { index, key: &request.key, content, outcome })
        })
    }

    /// The part of the run that follows this height. `None` unless it has the very next block.
    pub fn after(mut self, height: Height) -> Option<Self> {
        if !(self.above()..self.top()).contains(&height) {
            return None;
        }
        let passed = (height.0 - self.above().0) as usize;
        self.blocks.drain(..passed);
        self.outcomes.drain(..passed.min(self.outcomes.len()));
        Some(self)
    }
}
