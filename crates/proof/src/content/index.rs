//! Index chunks: the list of a subtree's children, each by hash and size.

use super::{Chunk, Content};
use crate::{Hash, Invalid, encode};

/// The most children of an index. At 40 bytes a child, finding both ends of any range in a terabyte takes under 64
/// KiB of indexes.
const MAX_CHILDREN: usize = 192;
/// The fewest children of an index. Only the last index of a level may have fewer.
pub(super) const MIN_CHILDREN: usize = 48;

/// Once an index has [`MIN_CHILDREN`], about one child in this many ends it, depending on that child's hash.
const ENDING_ODDS: u8 = 64;

/// The children of `parent`, from its index chunk.
pub(super) fn children(parent: Content, index: &[u8]) -> Result<Vec<Content>, Invalid> {
    if Hash::of_bytes(index) != parent.root {
        return Err(Invalid::Content);
    }
    parse(parent, index)
}

/// As [`children`], for an index that the caller has authenticated.
pub(super) fn parse(parent: Content, index: &[u8]) -> Result<Vec<Content>, Invalid> {
    const MALFORMED: Invalid = Invalid::Malformed("an index chunk does not describe its content");
    let depth = parent.depth.checked_sub(1).ok_or(MALFORMED)?;
    let listed: Vec<(Hash, u64)> = borsh::from_slice(index).map_err(|_| MALFORMED)?;
    if listed.len() > MAX_CHILDREN {
        return Err(MALFORMED);
    }
    let children: Vec<_> = listed.into_iter().map(|(root, size)| Content { size, root, depth }).collect();
    children.iter().try_for_each(Content::check_shape)?;
    let sizes = || children.iter().map(|child| child.size);
    if sizes().any(|size| size == 0) || sizes().sum::<u64>() != parent.size {
        return Err(MALFORMED);
    }
    Ok(children)
}

/// Takes each index that an [`Indexer`] makes.
pub trait IndexSink {
    /// Stores the index as a chunk, and returns the chunk's hash.
    fn store(&mut self, index: Vec<u8>) -> Hash;
}

impl IndexSink for Vec<Chunk> {
    fn store(&mut self, index: Vec<u8>) -> Hash {
        self.push_mut(Chunk::new(index.into())).hash
    }
}

/// Makes the indexes over a stream of data chunks, holding one unfinished index for each level.
///
/// The children's hashes decide where an index ends, so inserting a chunk does not shift all the indexes after it.
#[derive(Default)]
pub struct Indexer {
    /// The subtrees of each depth that no index lists yet.
    levels: Vec<Vec<Content>>,
}

impl Indexer {
    /// Takes the next data chunk, as content of its own.
    pub fn push(&mut self, child: Content, out: &mut impl IndexSink) {
        let depth = usize::from(child.depth);
        if self.levels.len() == depth {
            self.levels.push(Vec::new());
        }
        let level = &mut self.levels[depth];
        level.push(child);
        let chosen = level.len() >= MIN_CHILDREN && child.root.0[0].is_multiple_of(ENDING_ODDS);
        if chosen || level.len() == MAX_CHILDREN {
            self.close(depth, out);
        }
    }

    /// At least one child must have been pushed.
    pub fn finish(mut self, out: &mut impl IndexSink) -> Content {
        let mut depth = 0;
        loop {
            match self.levels[depth][..] {
                [root] if depth + 1 == self.levels.len() => return root,
                [] => {}
                _ => self.close(depth, out),
            }
            depth += 1;
        }
    }

    fn close(&mut self, depth: usize, out: &mut impl IndexSink) {
        let children = std::mem::take(&mut self.levels[depth]);
        let listed: Vec<_> = children.iter().map(|child| (child.root, child.size)).collect();
        let size = children.iter().map(|child| child.size).sum();
        let parent = Content { size, root: out.store(encode(&listed)), depth: children[0].depth + 1 };
        self.push(parent, out);
    }
}
