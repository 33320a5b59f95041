//! Final blocks, as a member keeps them on its disk for those that are behind (rule R7).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::Content;
use keel_proof::{Block, Certificate, Height, ProjectId};

/// The blocks that one certificate made final, oldest first. They name their content, and do not have it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub blocks: Vec<Arc<Block>>,
    /// That of the last block.
    pub certificate: Certificate,
    /// The requests with content that were refused, in order: the block's height, and the place in its batch.
    pub refused: Vec<(Height, u32)>,
}

impl Run {
    /// The height just below the first block.
    pub fn above(&self) -> Height {
        Height(self.top().0.saturating_sub(self.blocks.len() as u64))
    }

    pub fn top(&self) -> Height {
        self.certificate.header.height
    }

    /// The contents that one of its blocks has saved.
    pub fn saved_by<'a>(&'a self, block: &'a Block) -> impl Iterator<Item = (ProjectId, Content)> + 'a {
        let entries = (0..).zip(&block.batch.entries);
        let applied =
            entries.filter(|(nth, _)| self.refused.binary_search(&(block.header.height, *nth)).is_err());
        applied.filter_map(|(_, entry)| {
            Some((entry.signed.request.key.project, entry.signed.request.content()?))
        })
    }

    /// The part of the run that follows this height. `None` unless it has the very next block.
    pub fn after(mut self, height: Height) -> Option<Self> {
        if !(self.above()..self.top()).contains(&height) {
            return None;
        }
        self.blocks.drain(..(height.0 - self.above().0) as usize);
        Some(self)
    }
}
