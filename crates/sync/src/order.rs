//! The order in which files were finished, as far as their times or their versions tell. It decides only where no
//! [bundle](crate::pass) can: between rings, between the parts of a large pass, and on a disk.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use keel::Timestamp;
use keel::raw::PLACE_LABEL;
use keel_client::{Class, Kind, User};
use keel_proof::limits::INLINE_BYTES;
use keel_proof::{Height, Time, VersionNumber};

use crate::listing::folders_above;
use crate::{LocalEntry, Stored, keel_cause};

/// When a change takes effect.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// As soon as it can.
    Free,
    /// After those with a lower number, or with them.
    InLine(usize),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Moment {
    Local(Finish),
    Keel(Commit),
}

/// When a local file was finished. The clock of a file's times is coarse, so the later fields decide between neighbours.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Finish {
    pub time: Timestamp,
    pub notice: Notice,
    /// The files that a moved folder brings have its time and notice, and keep their own order.
    pub own_time: Timestamp,
    pub bulk: Bulk,
    pub inode: u64,
}

/// Nothing tells when a file without a notice came within its tick. A marker is most often empty, so those go last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Notice {
    NoneForBytes,
    Numbered(u64),
    NoneForEmpty,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bulk {
    Large,
    Small,
    Empty,
}

/// When a version was saved. Only its time can be compared with those of other rings.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Commit {
    time: Time,
    block: Height,
    place: Option<u64>,
    modified: Option<Timestamp>,
    bulk: Bulk,
}

/// The start of a [`Moment`], which is small enough to sort millions by.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub time: u64,
    pub tie: u32,
}

impl Rank {
    pub const LAST: Self = Self { time: u64::MAX, tie: 0 };
}

/// The indexes of those that have a moment, in the order in which they go. A folder goes before all that changes in it.
/// `files` are in the order of their names.
pub fn sequence<'a>(files: impl Iterator<Item = (&'a str, Option<Moment>)>) -> Vec<usize> {
    let mut placed = BTreeMap::new();
    for (at, (name, moment)) in files.enumerate() {
        let Some(moment) = moment else { continue };
        placed.insert(name, (moment, at));
        for folder in folders_above(name).chain([""]) {
            if let Some((earliest, _)) = placed.get_mut(folder) {
                *earliest = moment.min(*earliest);
            }
        }
    }
    let mut order = Vec::from_iter(placed.into_values());
    order.sort_unstable();
    Vec::from_iter(order.into_iter().map(|(_, at)| at))
}

impl Finish {
    pub fn rank(self) -> Rank {
        let seconds = u64::try_from(self.time.seconds).unwrap_or(0);
        let time = seconds.saturating_mul(1_000_000_000).saturating_add(self.time.nanos.into());
        Rank { time, tie: self.bulk as u32 }
    }

    pub fn of(file: &LocalEntry) -> Self {
        let time = file.stamp.changed;
        let size = if file.attributes.kind == Kind::Folder { 0 } else { file.stamp.size };
        let notice = if size == 0 { Notice::NoneForEmpty } else { Notice::NoneForBytes };
        Self { time, notice, own_time: time, bulk: Bulk::of(size), inode: file.stamp.inode }
    }
}

impl Commit {
    pub fn rank(self) -> Rank {
        Rank { time: self.time.0, tie: self.place.map_or(0, |place| place.try_into().unwrap_or(u32::MAX)) }
    }

    pub fn of(file: &Stored) -> Self {
        Self {
            time: file.time,
            block: file.born,
            place: file.metadata.get(PLACE_LABEL).and_then(|text| str::from_utf8(text).ok()?.parse().ok()),
            modified: file.attributes().modified,
            bulk: Bulk::of(file.content.size),
        }
    }

    /// That of the version since which only the file's permissions and labels have been set. It is later than the `synced`
    /// one. A history that cannot be read counts as expired.
    pub async fn of_bytes(latest: &Stored, synced: Option<VersionNumber>, user: &User) -> Result<Self> {
        let mut written = None;
        loop {
            let file = written.as_ref().unwrap_or(latest);
            if file.number.count() <= synced.map_or(0, VersionNumber::count) + 1 {
                return Ok(Self::of(file));
            }
            match file.earlier(user, VersionNumber(file.number.0 - 1)).await {
                Ok(Some(earlier)) if only_describes(file, &earlier) => written = Some(earlier),
                Err(error) if keel_cause(&error).is_some_and(|it| it.class() == Class::Unavailable) => {
                    return Err(error).with_context(|| latest.address.to_string());
                }
                _ => return Ok(Self::of(file)),
            }
        }
    }
}

/// A marker that is made again has the same bytes too, and must not keep its old place.
fn only_describes(file: &Stored, earlier: &Stored) -> bool {
    let (now, then) = (file.attributes(), earlier.attributes());
    (file.content, now.modified) == (earlier.content, then.modified)
        && (now.mode != then.mode || file.labels() != earlier.labels())
}

impl Bulk {
    fn of(size: u64) -> Self {
        match size {
            0 => Self::Empty,
            1..=INLINE_BYTES => Self::Small,
            _ => Self::Large,
        }
    }
}
