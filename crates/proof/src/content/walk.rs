//! Finds the chunks that make up some content, or a range of it. The caller fetches each index, and the walk verifies
//! it.

use std::ops::Range;

use super::{Content, index};
use crate::{Hash, Invalid};

/// Goes through the chunks in the file's order, holding one index for each level.
#[derive(Clone, Debug)]
pub struct Walk {
    range: Range<u64>,
    /// The subtrees still to visit, each with its offset in the file. The next one is last.
    ahead: Vec<(u64, Content)>,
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
    /// The size of the whole chunk.
    pub size: u64,
    /// The piece's range within the chunk.
    pub range: Range<u64>,
    /// Where `range` starts in the file.
    pub offset: u64,
}

impl Walk {
    /// The pieces that make up `range`, as far as it exists.
    pub fn range(content: Content, range: Range<u64>) -> Result<Self, Invalid> {
        content.check_shape()?;
        let range = range.start..range.end.min(content.size);
        let ahead = if range.is_empty() { Vec::new() } else { vec![(0, content)] };
        Ok(Self { range, ahead })
    }

    /// The next chunk to fetch, or `None` at the end. A data chunk is returned once. An index is returned again and
    /// again, until it is opened.
    pub fn need(&mut self) -> Option<Need> {
        let &(offset, subtree) = self.ahead.last()?;
        if subtree.depth > 0 {
            return Some(Need::Index(subtree.root));
        }
        self.ahead.pop();
        let range = self.range.start.saturating_sub(offset)..subtree.size.min(self.range.end - offset);
        let offset = offset + range.start;
        Some(Need::Data(Piece { hash: subtree.root, size: subtree.size, range, offset }))
    }

    /// Where in the file the index begins that [`Self::need`] returned.
    pub fn offset_of_index(&self) -> u64 {
        self.ahead.last().map_or(0, |(offset, _)| *offset)
    }

    /// Opens the index that [`Self::need`] returned. [`Invalid::Content`] is the fault of whoever sent these bytes,
    /// and any other error is the fault of the content's author. After an error the walk stays where it was.
    pub fn open(&mut self, index: &[u8]) -> Result<(), Invalid> {
        self.descend(|parent| index::children(parent, index))
    }

    /// As [`Self::open`], for the plain text of an encrypted index. The caller has checked the chunk's hash.
    pub fn open_decrypted(&mut self, index: &[u8]) -> Result<(), Invalid> {
        self.descend(|parent| index::parse(parent, index))
    }

    /// Goes on without the next subtree if `is_unwanted` holds for it. Returns whether it did.
    pub fn skip_if(&mut self, is_unwanted: impl FnOnce(Content) -> bool) -> bool {
        self.ahead.pop_if(|(_, subtree)| is_unwanted(*subtree)).is_some()
    }

    fn descend(
        &mut self,
        children_of: impl FnOnce(Content) -> Result<Vec<Content>, Invalid>,
    ) -> Result<(), Invalid> {
        let &(start, parent) = self.ahead.last().ok_or(Invalid::Content)?;
        let children = children_of(parent)?;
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
