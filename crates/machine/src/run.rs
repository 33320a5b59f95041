//! Final blocks, as a member keeps them on its disk for those that are behind (rule R7).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::call::Effect;
use keel_proof::content::Content;
use keel_proof::state::State;
use keel_proof::{Block, Certificate, Height, Key, KeyRange, Outcome, Time, VersionNumber};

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
    /// `None` if the outcome is not known, or names no version.
    pub number: Option<VersionNumber>,
    pub time: Time,
}

impl<'a> Save<'a> {
    /// The entry at this place in the block, unless it has no content or is known to have failed.
    pub fn of(block: &'a Block, index: usize, outcome: Option<Outcome>) -> Option<Self> {
        let request = &block.batch.entries.get(index)?.signed.request;
        let content = request.content().filter(|_| outcome.is_none_or(Outcome::is_applied))?;
        let number = match outcome {
            Some(Outcome::Saved(number) | Outcome::Applied(Effect::Version { number, .. })) => Some(number),
            _ => None,
        };
        let number = number.filter(|number| number.0 > 0);
        Some(Self { index, key: &request.key, content, number, time: block.header.time })
    }

    /// Rule R7: whether the content may have been erased by this later state, of a ring with this range. Another version
    /// may have the same content. A ring cannot tell of a file that a split has taken from it.
    pub fn may_be_erased_in(&self, later: &State, range: &KeyRange) -> bool {
        !range.contains(self.key)
            || later.may_have_erased(self.key, self.number, self.content, self.time) == Ok(true)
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
        let outcomes = self.outcomes.get(nth).into_iter().flatten().enumerate();
        outcomes.filter_map(move |(index, outcome)| Save::of(&self.blocks[nth], index, Some(*outcome)))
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
