//! Which chunks some content, or a range of it, is made of. The caller fetches; the walk checks.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Content, index};
use crate::{Hash, Invalid};

/// More different indexes than a builder makes for the largest content.
const MAX_INDEXES: usize = 400_000;

/// Goes through the chunks in the file's order, holding one index for each level.
#[derive(Clone, Debug)]
pub struct Walk {
    range: Range<u64>,
    /// The subtrees still to visit, each with its offset in the file. The next one is last.
    ahead: Vec<(u64, Content)>,
    /// The indexes opened so far, if repeats are to be skipped.
    opened: Option<BTreeSet<Content>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Need {
    /// The walk goes no further until this chunk is given to [`Walk::open`].
    Index(Hash),
    Data(Piece),
}

/// The part of one data chunk that lies in a walk's range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub hash: Hash,
    /// Of the whole chunk.
    pub size: u64,
    /// Within the chunk.
    pub range: Range<u64>,
    /// Where `range` starts in the file.
    pub offset: u64,
}

impl Walk {
    /// For reading: the pieces that make up `range`, as far as it exists.
    pub fn range(content: Content, range: Range<u64>) -> Result<Self, Invalid> {
        content.check_shape()?;
        let range = range.start..range.end.min(content.size);
        let ahead = if range.is_empty() { Vec::new() } else { vec![(0, content)] };
        Ok(Self { range, ahead, opened: None })
    }

    /// For keeping: every chunk at least once. A repeated subtree is skipped, so the work is in
    /// proportion to the indexes that exist, whatever size they claim. An empty file has no chunk to keep.
    pub fn distinct(content: Content) -> Result<Self, Invalid> {
        Ok(Self { opened: Some(BTreeSet::new()), ..Self::range(content, 0..content.size)? })
    }

    /// `None` at the end. A data chunk is told once; an index until it is opened.
    pub fn need(&mut self) -> Option<Need> {
        loop {
            let &(offset, subtree) = self.ahead.last()?;
            if subtree.depth > 0 && !self.opened.as_ref().is_some_and(|opened| opened.contains(&subtree)) {
                return Some(Need::Index(subtree.root));
            }
            self.ahead.pop();
            if subtree.depth == 0 {
                let range =
                    self.range.start.saturating_sub(offset)..subtree.size.min(self.range.end - offset);
                let offset = offset + range.start;
                return Some(Need::Data(Piece { hash: subtree.root, size: subtree.size, range, offset }));
            }
        }
    }

    /// Takes the index that is needed. [`Invalid::Content`] blames whoever sent these bytes, and any
    /// other error the content's author. Neither moves the walk.
    pub fn open(&mut self, index: &[u8]) -> Result<(), Invalid> {
        let &(start, parent) = self.ahead.last().ok_or(Invalid::Content)?;
        let children = index::children(parent, index)?;
        if let Some(opened) = &mut self.opened {
            if opened.len() == MAX_INDEXES {
                return Err(Invalid::Malformed("content has too many index chunks"));
            }
            opened.insert(parent);
        }
        self.ahead.pop();
        let mut end = start + parent.size;
        for child in children.into_iter().rev() {
            let offset = end - child.size;
            if offset < self.range.end && self.range.start < end {
                self.ahead.push((offset, child));
            }
            end = offset;
        }
        Ok(())
    }
}
