//! The logs of changes that other rings must apply, and each ring's watermarks in them. See [`crate::propagation`].

use std::collections::BTreeMap;

use borsh::BorshDeserialize;

use super::schema::{
    LOST_REMOVALS, NEWS, NEWS_BY_RECORD, PACE, Part, RIGHTS_CHECKSUM, VOUCHERS, WATERMARKS, section,
};
use super::{Changes, State};
use crate::guard::{Moment, Subject};
use crate::limits::PAGE_NEWS;
use crate::map::{Fetch, MissingNode, Reader};
use crate::propagation::{News, ProjectChange, Watermark, Watermarks};
use crate::{Epoch, Found, Hash, ProjectId, PublicKey, RequestId, Right, ServerId, Time};

type Lookup<T> = Result<T, MissingNode>;

impl State {
    pub fn watermarks(&self, project: ProjectId) -> Lookup<Watermarks> {
        watermarks(&mut self.0.reader(), project)
    }

    /// In the catalog's state: the page of its log that follows this number.
    pub fn news(&self, after: u64) -> Lookup<Vec<(u64, News)>> {
        entries_after(&mut self.0.reader(), NEWS, after, PAGE_NEWS)
    }
}

impl Changes {
    /// The watermark in this project's log. The catalog's log is that of [`ProjectId::CATALOG`].
    pub fn watermark(&self, log: ProjectId) -> Lookup<Watermark> {
        Ok(self.map.get(WATERMARKS, &log.0.to_be_bytes())?.unwrap_or_default())
    }

    pub fn set_watermark(&mut self, log: ProjectId, watermark: Watermark) -> Lookup<()> {
        self.map.insert(WATERMARKS, &log.0.to_be_bytes(), &watermark)
    }

    pub(super) fn remove_watermark(&mut self, log: ProjectId) -> Lookup<()> {
        self.map.remove(WATERMARKS, &log.0.to_be_bytes())
    }

    /// Appends to the catalog's log, and drops the earlier entry on the record at this path. So changing one record
    /// again and again does not put the other entries out of a ring's reach.
    pub fn add_news(&mut self, epoch: Epoch, path: &str, news: &News) -> Lookup<()> {
        let end = self.watermark(ProjectId::CATALOG)?.next(epoch);
        if let Some(earlier) = self.map.get::<u64>(NEWS_BY_RECORD, path.as_bytes())? {
            self.map.remove(NEWS, &earlier.to_be_bytes())?;
        }
        self.map.insert(NEWS_BY_RECORD, path.as_bytes(), &end.number)?;
        self.map.insert(NEWS, &end.number.to_be_bytes(), &(end.number, news))?;
        self.set_watermark(ProjectId::CATALOG, end)
    }

    pub fn add_project_change(&mut self, project: ProjectId, change: &ProjectChange) -> Lookup<()> {
        self.map.insert(&section(project, Part::Changes), &change.number.to_be_bytes(), change)
    }

    /// Whether this request has changed the project's rights, settings or cap.
    pub fn has_applied(&self, project: ProjectId, request: RequestId) -> Lookup<bool> {
        Ok(self.map.get::<()>(&section(project, Part::AppliedChanges), &request.0.0)?.is_some())
    }

    pub fn note_applied(&mut self, project: ProjectId, request: RequestId) -> Lookup<()> {
        self.map.insert(&section(project, Part::AppliedChanges), &request.0.0, &())
    }

    /// When this was last changed. The default if it never was.
    pub fn decided(&self, project: ProjectId, subject: &Subject) -> Lookup<Moment> {
        Ok(self.map.get(&section(project, Part::Decisions), &subject.digest().0)?.unwrap_or_default())
    }

    pub fn set_decided(&mut self, project: ProjectId, subject: &Subject, moment: Moment) -> Lookup<()> {
        self.map.insert(&section(project, Part::Decisions), &subject.digest().0, &moment)
    }

    /// The steady time by which this owner's changes would all have been made, had they kept to the allowed pace.
    pub fn paced_until(&self, project: ProjectId, owner: &PublicKey) -> Lookup<Time> {
        Ok(self.map.get(&section(project, Part::Decisions), &[PACE, &owner.0].concat())?.unwrap_or_default())
    }

    pub fn set_paced_until(&mut self, project: ProjectId, owner: &PublicKey, time: Time) -> Lookup<()> {
        self.map.insert(&section(project, Part::Decisions), &[PACE, &owner.0].concat(), &time)
    }

    /// Rings that have split from one ring have the same checksum if, and barring forgery only if, they have the same
    /// grants.
    pub fn rights_checksum(&self, project: ProjectId) -> Lookup<Hash> {
        Ok(self.map.get(&section(project, Part::Ledger), RIGHTS_CHECKSUM)?.unwrap_or_default())
    }

    /// Adds grants to the checksum, or takes out those that are in it.
    pub fn toggle_in_checksum(&mut self, project: ProjectId, grants: &[(PublicKey, Right)]) -> Lookup<()> {
        let mut checksum = self.rights_checksum(project)?;
        for grant in grants {
            checksum.0.iter_mut().zip(Hash::of("keel/grant/1", grant).0).for_each(|(sum, byte)| *sum ^= byte);
        }
        self.map.insert(&section(project, Part::Ledger), RIGHTS_CHECKSUM, &checksum)
    }

    /// For each member, the digest of the change that it says is the project's next.
    pub fn vouchers(&self, project: ProjectId) -> Lookup<BTreeMap<ServerId, Hash>> {
        Ok(self.map.get(&section(project, Part::Ledger), VOUCHERS)?.unwrap_or_default())
    }

    pub fn set_vouchers(&mut self, project: ProjectId, vouchers: &BTreeMap<ServerId, Hash>) -> Lookup<()> {
        self.map.insert(&section(project, Part::Ledger), VOUCHERS, vouchers)
    }
}

pub(super) fn watermarks(map: &mut Reader<impl Fetch>, project: ProjectId) -> Lookup<Watermarks> {
    let mut lost_removals = map.section(LOST_REMOVALS)?;
    let lost_removal = lost_removals.seek(map, &[])?.map(|entry| entry.decode()).transpose()?;
    let mut of = |log: ProjectId| -> Lookup<Watermark> {
        Ok(map.get(WATERMARKS, &log.0.to_be_bytes())?.unwrap_or_default())
    };
    Ok(Watermarks { news: of(ProjectId::CATALOG)?.number, project: of(project)?, lost_removal })
}

pub(super) fn news(map: &mut Reader<impl Fetch>, after: u64) -> Lookup<Found> {
    entries_after(map, NEWS, after, PAGE_NEWS).map(Found::News)
}

pub(super) fn next_change(map: &mut Reader<impl Fetch>, project: ProjectId, after: u64) -> Lookup<Found> {
    Ok(Found::NextChange(entries_after(map, &section(project, Part::Changes), after, 1)?.pop()))
}

fn entries_after<T: BorshDeserialize>(
    map: &mut Reader<impl Fetch>,
    log: &[u8],
    after: u64,
    limit: usize,
) -> Lookup<Vec<T>> {
    let (mut entries, mut cursor) = (Vec::new(), map.section(log)?);
    let mut item = cursor.seek(map, &[&after.to_be_bytes()[..], &[0]].concat())?;
    while let Some(entry) = item {
        entries.push(entry.decode()?);
        item = if entries.len() < limit { cursor.next(map)? } else { None };
    }
    Ok(entries)
}
