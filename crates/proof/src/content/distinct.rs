//! The chunks that a server must keep for some content, without the repeats.
//!
//! A writer can list one chunk many times, so a few kB of indexes can describe terabytes, and can save that
//! content under many names. The walks of one job therefore share a [`Visited`] set, and open each index once.
//!
//! The last index of each level is not remembered, or the set would have an entry for every file. Only that index may
//! have few children. So a walk repeats at most one index of each level.

use std::collections::BTreeSet;

use super::index::{self, MIN_CHILDREN};
use super::{ChunkId, Content};
use crate::{Hash, Invalid, ProjectId};

/// The most indexes that one walk opens. A builder makes fewer distinct indexes even for the largest content.
const MAX_INDEXES: usize = 400_000;

/// The indexes that some walk has reached. Each takes 32 bytes here, and at least 1.9 kB of disk, which limits what a
/// writer can make us remember.
///
/// ⚠ Other walks skip everything below these indexes. So if a walk is dropped before its end, the set must be
/// cleared.
#[derive(Default)]
pub struct Visited(BTreeSet<Hash>);

/// Goes through the chunks of some content, parents first. The caller fetches each index, and the walk verifies it.
#[derive(Clone, Debug)]
pub struct DistinctWalk {
    project: ProjectId,
    /// The subtrees still to visit, each with whether it is the last of its level. The next to visit is on top.
    ahead: Vec<(Content, bool)>,
    /// Whether [`Self::need`] has returned the subtree on top, which now waits to be opened.
    is_waiting: bool,
    opened: usize,
}

impl Visited {
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl DistinctWalk {
    /// An empty file has no chunk to keep.
    pub fn new(project: ProjectId, content: Content) -> Result<Self, Invalid> {
        content.check_shape()?;
        let ahead = if content.size == 0 { Vec::new() } else { vec![(content, true)] };
        Ok(Self { project, ahead, is_waiting: false, opened: 0 })
    }

    pub fn project(&self) -> ProjectId {
        self.project
    }

    /// The next chunk, with its size if it is data, or `None` at the end. A data chunk is returned once for each
    /// index that lists it. An index is returned again and again, until it is opened or skipped.
    pub fn need(&mut self, visited: &mut Visited) -> Option<(ChunkId, Option<u64>)> {
        loop {
            let &(subtree, is_last) = self.ahead.last()?;
            let chunk = ChunkId { project: self.project, hash: subtree.root };
            if subtree.depth > 0 && (self.is_waiting || is_last || visited.0.insert(self.digest(subtree))) {
                self.is_waiting = true;
                return Some((chunk, None));
            }
            self.ahead.pop();
            if subtree.depth == 0 {
                return Some((chunk, Some(subtree.size)));
            }
        }
    }

    /// Opens the index that [`Self::need`] returned. [`Invalid::Content`] is the fault of whoever sent these bytes,
    /// and any other error is the fault of the content's author. After an error the walk stays where it was.
    pub fn open(&mut self, index: &[u8]) -> Result<(), Invalid> {
        let &(parent, is_last) = self.ahead.last().ok_or(Invalid::Content)?;
        let children = index::children(parent, index)?;
        if children.len() < MIN_CHILDREN && !is_last {
            return Err(Invalid::Malformed("only the last index chunk of a level may be short"));
        }
        if self.opened == MAX_INDEXES {
            return Err(Invalid::Malformed("content has too many index chunks"));
        }
        self.opened += 1;
        self.skip();
        let (mut listed, count) = (BTreeSet::new(), children.len());
        let distinct =
            Vec::from_iter(children.into_iter().zip(1..).filter(|(child, _)| listed.insert(*child)));
        self.ahead.extend(distinct.into_iter().rev().map(|(child, nth)| (child, is_last && nth == count)));
        Ok(())
    }

    /// Goes on without the index that is needed, and so without all that is below it.
    pub fn skip(&mut self) {
        self.ahead.pop();
        self.is_waiting = false;
    }

    fn digest(&self, subtree: Content) -> Hash {
        Hash::of("keel/visited/1", &(self.project, subtree))
    }
}
