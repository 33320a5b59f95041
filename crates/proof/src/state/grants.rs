//! Each member's grants, and the queue in which they wait for their ends (rule W28).

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::reading::{Entries, is_full};
use super::schema::{GRANT_ENDS, PAST_ALL, Part, section};
use super::{Changes, confirmed, rights};
use crate::grant::{Grant, Start};
use crate::limits::PAGE_ITEMS;
use crate::map::{Fetch, MissingNode, Reader};
use crate::{Era, Found, ProjectId, PublicKey, Right, Time};

type Lookup<T> = Result<T, MissingNode>;

/// One member's grants in one project.
struct Held {
    grants: Vec<Grant>,
    end: GrantsEnd,
}

/// The grants' starts come last, and only if one of them has any. So these are ruleset 3's bytes for its own grants.
impl BorshSerialize for Held {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.grants, self.end).serialize(writer)?;
        let starts = Vec::from_iter(self.grants.iter().map(|grant| grant.start));
        if starts.iter().any(Option::is_some) {
            starts.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Held {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut grants, end) = <(Vec<Grant>, GrantsEnd)>::deserialize_reader(reader)?;
        let mut rest = Vec::new();
        if reader.read_to_end(&mut rest)? > 0 {
            let starts = Vec::<Option<Start>>::deserialize(&mut &rest[..])?;
            for (grant, start) in grants.iter_mut().zip(starts) {
                grant.start = start;
            }
        }
        Ok(Self { grants, end })
    }
}

/// An entry of the queue. It is in the order of its first two fields, so all that a loss has voided come first.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct GrantsEnd {
    /// The era of the ring's last loss, when the grants were given.
    pub loss: Era,
    /// When the first of them ends.
    pub due: Time,
    pub project: ProjectId,
    pub who: PublicKey,
}

impl GrantsEnd {
    fn key(&self) -> Vec<u8> {
        let Self { loss, due, project, who } = self;
        [&loss.0.to_be_bytes()[..], &due.0.to_be_bytes(), &project.0.to_be_bytes(), &who.0].concat()
    }
}

fn grants_of(map: &mut impl Entries, project: ProjectId, who: &PublicKey) -> Lookup<Vec<Grant>> {
    let held: Option<Held> = map.entry(&section(project, Part::Grants), &who.0)?;
    Ok(held.map(|held| held.grants).unwrap_or_default())
}

/// The grants that this key may use now: her person's own, and her groups'.
pub(super) fn usable_by(map: &mut impl Entries, project: ProjectId, key: &PublicKey) -> Lookup<Vec<Grant>> {
    let mut usable = Vec::new();
    if rights::right(map, project, key)?.is_some() && confirmed::is_confirmed(map, project)? {
        for who in rights::names_of(map, project, key)? {
            for grant in grants_of(map, project, &who)? {
                // Rule W29: or whoever made a link would keep its right, when her own had ended.
                if grant.link.is_none() || rights::right(map, project, &grant.by)? == Some(Right::Own) {
                    usable.push(grant);
                }
            }
        }
    }
    Ok(usable)
}

pub(super) fn page(map: &mut Reader<impl Fetch>, project: ProjectId, from: &PublicKey) -> Lookup<Found> {
    let mut grants = Vec::new();
    let mut cursor = map.section(&section(project, Part::Grants))?;
    let mut item = cursor.seek(map, &from.0)?;
    while let Some(entry) = item {
        let held: Held = entry.decode()?;
        if !grants.is_empty() && is_full(map, grants.len(), PAGE_ITEMS) {
            return Ok(Found::Grants { grants, next: Some(held.end.who) });
        }
        grants.extend(held.grants.into_iter().map(|grant| (held.end.who, grant)));
        item = cursor.next(map)?;
    }
    Ok(Found::Grants { grants, next: None })
}

impl Changes {
    pub fn grants_of(&self, project: ProjectId, who: &PublicKey) -> Lookup<Vec<Grant>> {
        grants_of(&mut &self.map, project, who)
    }

    /// The grants that this key may use now: her person's own, and her groups'.
    pub fn grants_usable_by(&self, project: ProjectId, key: &PublicKey) -> Lookup<Vec<Grant>> {
        usable_by(&mut &self.map, project, key)
    }

    pub fn set_grants_of(&mut self, project: ProjectId, who: PublicKey, grants: Vec<Grant>) -> Lookup<()> {
        let name = section(project, Part::Grants);
        let before: Option<Held> = self.map.get(&name, &who.0)?;
        if let Some(before) = &before {
            self.remove_grants_end(&before.end)?;
            self.map.remove(&name, &who.0)?;
        }
        if grants.is_empty() {
            return Ok(());
        }
        // ⚠ A change must not save a void grant that still waits in the queue.
        let loss = before.map_or(self.last_loss()?, |before| before.end.loss);
        let due = grants.iter().filter_map(|grant| grant.until).min().unwrap_or(Time(u64::MAX));
        let end = GrantsEnd { loss, due, project, who };
        self.map.insert(GRANT_ENDS, &end.key(), &end)?;
        self.map.insert(&name, &who.0, &Held { grants, end })
    }

    /// The serial number of the map's root before this batch.
    pub fn serial_before(&self) -> Lookup<u64> {
        let mut reader = self.before().0.reader();
        reader.section(GRANT_ENDS)?;
        Ok(reader.serial())
    }

    /// Their entries in the queue go when they are due.
    pub fn clear_grants(&mut self, project: ProjectId) -> Lookup<()> {
        self.map.remove_before(&section(project, Part::Grants), PAST_ALL)
    }

    pub fn remove_grants_end(&mut self, end: &GrantsEnd) -> Lookup<()> {
        self.map.remove(GRANT_ENDS, &end.key())
    }

    /// The era of the ring's last recovery that may have lost saves.
    pub fn last_loss(&self) -> Lookup<Era> {
        Ok(self.loss()?.map_or(Era(0), |loss| loss.era))
    }

    /// The first entries that are due or void, as the queue was before this batch.
    pub fn ended_grants(&self, now: Time, limit: usize) -> Lookup<Vec<GrantsEnd>> {
        let loss = self.last_loss()?;
        let mut ended = Vec::new();
        let mut reader = self.before().0.reader();
        let mut cursor = reader.section(GRANT_ENDS)?;
        let mut item = cursor.seek(&mut reader, &[])?;
        while let Some(end) = item.map(|item| item.decode::<GrantsEnd>()).transpose()?
            && (end.loss < loss || end.due <= now)
            && ended.len() < limit
        {
            ended.push(end);
            item = cursor.next(&mut reader)?;
        }
        Ok(ended)
    }

    /// Whoever had a grant in the project before this batch.
    pub fn grantees(&self, project: ProjectId) -> Lookup<Vec<PublicKey>> {
        let mut all = Vec::new();
        let mut from = Some(PublicKey([0; 32]));
        while let Some(key) = from.take() {
            if let Found::Grants { grants, next } = page(&mut self.before().0.reader(), project, &key)? {
                all.extend(grants.into_iter().map(|(who, _)| who));
                from = next;
            }
        }
        all.dedup();
        Ok(all)
    }
}
