//! A file's key, and the ranges of keys that rings hold.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, ProjectId, RingId};

/// A file's full name. Keys order by project, then by the bytes of the path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Key {
    pub project: ProjectId,
    pub path: String,
}

/// From `start` up to, and not including, `end`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRange {
    pub start: Key,
    pub end: Key,
}

impl Key {
    pub fn new(project: ProjectId, path: impl Into<String>) -> Self {
        Self { project, path: path.into() }
    }
}

impl KeyRange {
    /// The range that a ring is founded with: all the projects that are born in it.
    pub fn born_in(ring: RingId) -> Self {
        let first = |ring| Key::new(ProjectId::first_in(ring), "");
        Self { start: first(ring), end: first(RingId(ring.0.saturating_add(1))) }
    }

    /// All of one project.
    pub fn of(project: ProjectId) -> Self {
        Self { start: Key::new(project, ""), end: Key::new(ProjectId(project.0.saturating_add(1)), "") }
    }

    /// This range, widened to the whole of each project that it meets.
    pub fn whole_projects(&self) -> Self {
        let end = if self.end.path.is_empty() { self.end.clone() } else { Self::of(self.end.project).end };
        Self { start: Key::new(self.start.project, ""), end }
    }

    pub fn overlap(&self, other: &Self) -> Option<Self> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        (start < end).then(|| Self { start: start.clone(), end: end.clone() })
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.start <= *key && *key < self.end
    }

    /// Whether some of the project's files could be in this range.
    pub fn meets(&self, project: ProjectId) -> bool {
        self.start.project <= project && Key::new(project, "") < self.end
    }

    /// Whether all of the project's files are in this range.
    pub fn encloses(&self, project: ProjectId) -> bool {
        self.start <= Key::new(project, "") && project < self.end.project
    }
}

impl RingId {
    /// The id of the child ring that splits off while this ring has this range. A ring's range only shrinks, so
    /// each of its splits gives a new id.
    pub fn child_ring(self, range: &KeyRange) -> Self {
        let [a, b, c, d, ..] = Hash::of("keel/offshoot/1", &(self, range)).0;
        Self(u64::from(u32::from_be_bytes([a, b, c, d]).max(1)) << 32 | self.founded().0)
    }
}
