//! Finding a file's version in a snapshot (rule N3), or at a time (rule N5).

use super::kept::Kept;
use super::schema::RING;
use super::{Note, Timeline, long_values, snapshots};
use crate::map::{Fetch, MissingNode, Reader};
use crate::snapshot::At;
use crate::{Height, ProjectId, Time, Version, encode};

type Lookup<T> = Result<T, MissingNode>;

/// An earlier state of one project.
pub(super) struct EarlierState {
    end: End,
    kept: Kept,
}

enum End {
    /// With [`Snapshot::serial`](crate::snapshot::Snapshot::serial).
    Height(Height, u64),
    Time(Time, Timeline),
}

/// A version that may have been the file's latest at that time is no longer kept, or was saved under wrong clocks.
pub(super) struct NotKept;

impl EarlierState {
    /// `None` if this ring has no such snapshot.
    pub fn open(map: &mut Reader<impl Fetch>, project: ProjectId, at: &At) -> Lookup<Option<Self>> {
        let end = match at {
            At::Time(time) => {
                End::Time(*time, long_values::get(map, RING, &encode(&Note::Timeline))?.unwrap_or_default())
            }
            At::Snapshot(id) => match snapshots::snapshot(map, project, &id.name)? {
                Some(snapshot) if snapshot.id == *id => End::Height(snapshot.height, snapshot.serial),
                _ => return Ok(None),
            },
        };
        Ok(Some(Self { end, kept: Kept::open(map, project)? }))
    }

    /// Whether a recovery may have dropped this state, so that nothing is known of any file in it.
    pub fn is_lost(&self) -> bool {
        matches!(&self.end, End::Time(time, timeline) if timeline.has_lost(*time))
    }

    /// The serial number of a root that is no later than this state, if one is known.
    pub fn serial(&self) -> Option<u64> {
        if let End::Height(_, serial) = self.end { Some(serial) } else { None }
    }

    /// The file's version in this state, which may be a delete. After a look at the last but one, the search halves the
    /// counts, so a long history cannot make the proof large.
    pub fn version(
        &mut self,
        map: &mut Reader<impl Fetch>,
        path: &str,
        latest: Version,
    ) -> Lookup<Result<Option<Version>, NotKept>> {
        if !self.precedes(&latest) {
            return Ok(Ok(Some(latest)));
        }
        // No kept version up to `low` is later, and `found` is the last of them. `successor` is later, and has the count `high`.
        let (mut low, mut high, mut found, mut successor) = (0, latest.number.count(), None, latest);
        let mut middle = high.saturating_sub(1);
        while low + 1 < high {
            match self.kept.up_to(map, path, middle)? {
                Some(kept) if self.precedes(&kept) => {
                    (high, successor) = (kept.number.count().min(middle), kept)
                }
                kept => (low, found) = (middle, kept),
            }
            middle = low.midpoint(high);
        }
        let End::Time(time, timeline) = &self.end else { return Ok(Ok(found)) };
        let has_gap = found.as_ref().map_or(0, |found| found.number.count()) + 1 != high;
        let may_be_misdated = timeline.true_time(successor.time).start() <= time;
        Ok(if has_gap || may_be_misdated { Err(NotKept) } else { Ok(found) })
    }

    /// Whether the version may have been made after this state.
    fn precedes(&self, version: &Version) -> bool {
        match &self.end {
            End::Height(height, _) => *height < version.born,
            End::Time(time, timeline) => time < timeline.true_time(version.time).end(),
        }
    }
}
