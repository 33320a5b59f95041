//! Rule F10: a member frees an expired version only once it has every file's latest bytes, and an erased one at once.
//!
//! A ring expires versions without knowing whose disks have which bytes. So a member notes each version that expires as a
//! *fallback*, outside the state, and its collector spares that version's chunks.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::content::{ChunkId, Content, DistinctWalk, Visited};
use keel_proof::state::State;
use keel_proof::{Hash, Key, KeyRange, ProjectId, Time, Version};

use crate::{Branch, Disk, Snapshot};

/// A version that has expired, and whose bytes a member still keeps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fallback {
    pub key: Key,
    pub version: Version,
    /// The time of the first state in which the member found it gone.
    pub expired: Time,
}

impl Fallback {
    pub fn id(&self) -> Hash {
        Hash::of("keel/fallback/1", &(&self.key, self.version.number))
    }

    /// Whether the disk still has anything of it. It has not if the server has left the ring.
    pub fn has_bytes(&self, disk: &dyn Disk) -> bool {
        let project = self.key.project;
        self.version.content.is_some_and(|content| disk.keeps(&ChunkId { project, hash: content.root }))
    }

    /// Its chunks, but for those below an index that the disk lacks.
    pub fn chunks(&self, disk: &dyn Disk) -> impl Iterator<Item = ChunkId> {
        self.version.content.into_iter().flat_map(move |content| chunks_of(disk, self.key.project, content))
    }
}

/// Two states that a member has had, one after the other. It has copied the later, or executed the blocks between.
#[derive(Clone)]
pub struct Jump {
    range: KeyRange,
    from: State,
    to: State,
    to_time: Time,
}

impl Jump {
    pub fn new(ours: Branch, later: &Snapshot) -> Box<Self> {
        let header = &later.certificate.header;
        Box::new(Self {
            range: header.range.clone(),
            from: ours.state.clone(),
            to: later.state.clone(),
            to_time: header.time,
        })
    }

    /// Visits the versions that have expired between the two states, as far as those can be read.
    pub fn each_fallback(&self, disk: &dyn Disk, mut visit: impl FnMut(Fallback)) {
        self.from.each_expired(&self.to, &self.range, |key, version| {
            let fallback = Fallback { key, version, expired: self.to_time };
            if fallback.has_bytes(disk) {
                visit(fallback);
            }
        });
    }
}

impl fmt::Debug for Jump {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a jump from the state {} to {}", self.from.root(), self.to.root())
    }
}

/// Whether the disk keeps every chunk of this content.
pub fn is_whole(disk: &dyn Disk, project: ProjectId, content: Content) -> bool {
    let Ok(mut walk) = DistinctWalk::new(project, content) else { return false };
    let mut visited = Visited::default();
    while let Some((chunk, size)) = walk.need(&mut visited) {
        if !disk.keeps(&chunk)
            || size.is_none() && disk.chunk(&chunk).is_none_or(|it| walk.open(&it).is_err())
        {
            return false;
        }
    }
    true
}

/// A content's distinct chunks, but for those below an index that the disk lacks.
pub fn chunks_of(disk: &dyn Disk, project: ProjectId, content: Content) -> impl Iterator<Item = ChunkId> {
    let mut walk = DistinctWalk::new(project, content).ok();
    let mut visited = Visited::default();
    std::iter::from_fn(move || {
        let walk = walk.as_mut()?;
        let (chunk, size) = walk.need(&mut visited)?;
        if size.is_none() && disk.chunk(&chunk).is_none_or(|index| walk.open(&index).is_err()) {
            walk.skip();
        }
        Some(chunk)
    })
}
