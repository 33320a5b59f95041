//! Moving room under a quota from one of a project's rings to another (rule W10).
//!
//! One ring gives up some of its share, and adds that to a running total for the other. The other is shown the total, and
//! takes what it has not taken before. So the shares never add up to more, and anyone can finish a move that was cut short.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::Fact;
use crate::{Certificate, Hash, Key, KeyRange, ProjectId, Proof};

/// One of the two limits on what a project stores. Each is divided among its rings separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Limit {
    /// The owners'.
    Quota,
    /// The administrators'.
    Cap,
}

/// Names a ring's part of a project, by its first path. After any splits, exactly one ring has that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PartName(Hash);

/// The room under one limit that a ring has given and taken since the limit was last divided.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfers {
    /// The id of the request that divided it. Room that was given under another division counts for nothing.
    pub division: Hash,
    /// The bytes that have gone from the first part to the second.
    pub totals: BTreeMap<(PartName, PartName), u64>,
}

/// Has a ring give its free room to another, except for `keep` bytes. So writers who ask at once move it once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GiveRoom {
    pub limit: Limit,
    pub keep: u64,
    /// The catalog's announcement of the other ring. Room that was given to no ring would be lost.
    pub to: Fact,
}

/// Has a ring take the room that another has given it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TakeRoom {
    pub limit: Limit,
    /// The catalog's announcement of the other ring's epoch.
    pub from: Fact,
    /// That ring's answer to [`crate::Query::Transfers`].
    pub transfers: (Certificate, Proof),
}

impl Limit {
    pub const BOTH: [Self; 2] = [Self::Quota, Self::Cap];
}

impl Transfers {
    pub fn total(&self, from: PartName, to: PartName) -> u64 {
        self.totals.get(&(from, to)).copied().unwrap_or(0)
    }
}

impl KeyRange {
    /// The project's first key in this range, if the range has part of the project.
    pub fn first_key(&self, project: ProjectId) -> Key {
        self.start.clone().max(Key::new(project, ""))
    }

    pub fn part_name(&self, project: ProjectId) -> PartName {
        PartName(Hash::of("keel/part/1", &self.first_key(project)))
    }
}
