//! Earlier states of a project: named snapshots, and moments in time (rules N1 to N9).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::is_plain_name;
use crate::{Era, Hash, Height, Invalid, Ledger, PublicKey, RequestId, Time, Version};

/// An earlier state of a project's files.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum At {
    /// By the clock of each file's ring.
    Time(Time),
    Snapshot(SnapshotId),
}

/// A name alone would not do, since a recovery can lose a snapshot in one ring and so free its name (rule N4).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SnapshotId {
    pub name: String,
    /// The request that took it.
    pub request: RequestId,
}

/// One ring's record of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub author: PublicKey,
    /// When the project's first ring took it.
    pub time: Time,
    /// The snapshot has this ring's files as they were at the end of this block.
    pub height: Height,
    /// The serial number of the map's root before that block (rule Q7).
    pub serial: u64,
    /// A later ring learns it from the first. It must stay the last field.
    pub timing: Timing,
}

/// Rule N7: what is known of when a project's rings took their parts of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timing {
    /// It was taken before [`Ruleset::V2`](crate::Ruleset::V2). This has no bytes.
    Unrecorded,
    /// Its author has not said that every ring has its part. A later ring may have taken that at any time since.
    Unconfirmed,
    /// Every part was taken while its author waited, and files changed meanwhile.
    InTurn,
    /// It is a state that the project had.
    OneInstant,
}

impl BorshSerialize for Timing {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if *self == Self::Unrecorded { Ok(()) } else { (*self as u8).serialize(writer) }
    }
}

impl BorshDeserialize for Timing {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut byte = [0];
        match (reader.read(&mut byte)?, byte) {
            (0, _) => Ok(Self::Unrecorded),
            (_, [1]) => Ok(Self::Unconfirmed),
            (_, [2]) => Ok(Self::InTurn),
            (_, [3]) => Ok(Self::OneInstant),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "a snapshot has an unknown timing")),
        }
    }
}

impl Timing {
    /// `None` if that is not known.
    pub fn is_one_instant(self) -> Option<bool> {
        matches!(self, Self::InTurn | Self::OneInstant).then_some(self == Self::OneInstant)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TakeSnapshot {
    pub name: String,
    /// The era of the project's rings from each of these paths on, in order. A ring in another era may have lost the
    /// snapshot, and must not take it again (rule N4).
    pub eras: Vec<(String, Era)>,
}

/// What an owner found in one folder of a snapshot (rule N6).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cite {
    pub snapshot: SnapshotId,
    /// It is empty, or ends in a slash.
    pub folder: String,
    pub files: u64,
    /// See [`crate::citation::blind`].
    pub digest: Hash,
}

/// The first ring's record of a [`Cite`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cited {
    /// When the snapshot was taken.
    pub taken: Time,
    pub author: PublicKey,
    pub time: Time,
    pub files: u64,
    pub digest: Hash,
}

/// What a ledger counts of its project's snapshots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotTotals {
    pub count: u64,
    /// The *pinned* versions are those that only snapshots keep.
    pub pinned_versions: u64,
    pub pinned_bytes: u64,
    /// The last block that changed a file while there was a snapshot, or that froze a project which had had one (rule N8).
    pub written: Height,
    /// How many passes over the pinned versions are due, counting one that is under way. It is at most 2.
    pub passes_due: u8,
}

impl SnapshotTotals {
    pub fn pin(&mut self, version: &Version) {
        self.pinned_versions += 1;
        self.pinned_bytes = self.pinned_bytes.saturating_add(Self::cost(version));
    }

    pub fn unpin(&mut self, version: &Version) {
        self.pinned_versions = self.pinned_versions.saturating_sub(1);
        self.pinned_bytes = self.pinned_bytes.saturating_sub(Self::cost(version));
    }

    /// A restoration is free, since the version that it stands for is kept at least as long.
    pub fn cost(version: &Version) -> u64 {
        if version.is_restoration() { 0 } else { Ledger::cost(version) }
    }
}

/// The era that a request's author found in the ring which holds this path. Each of `eras` holds from its path on.
pub fn era_at(eras: &[(String, Era)], path: &str) -> Option<Era> {
    eras.iter().rfind(|(from, _)| **from <= *path).map(|(_, era)| *era)
}

pub fn check_name(name: &str) -> Result<(), Invalid> {
    is_plain_name(name).then_some(()).ok_or(Invalid::Malformed(
        "a snapshot's name has 1 to 63 of a-z, 0-9, '.', '_' and '-', and starts with a letter or digit",
    ))
}
