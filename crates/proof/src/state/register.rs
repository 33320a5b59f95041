//! A ring's register: its copy of what the catalog has decided. See [`crate::reconciliation`].

use super::keys::KnownKey;
use super::reading::is_full;
use super::schema::{KEYS, LOST_REMOVALS, Note, REGISTER, RING};
use super::{Changes, State};
use crate::limits::PAGE_ITEMS;
use crate::map::{Fetch, MissingNode, Reader};
use crate::reconciliation::{Register, Registered, RegisteredProject};
use crate::{Found, KeyRange, ProjectId, PublicKey, encode};

type Lookup<T> = Result<T, MissingNode>;

impl Changes {
    pub fn registered(&self, project: ProjectId) -> Lookup<RegisteredProject> {
        let entry = self.map.get(REGISTER, &project.0.to_be_bytes())?;
        Ok(entry.unwrap_or_else(|| RegisteredProject::new(project)))
    }

    pub fn register(&mut self, entry: &RegisteredProject) -> Lookup<()> {
        self.map.insert(REGISTER, &entry.removal.project.0.to_be_bytes(), entry)
    }
}

impl State {
    /// The projects in this range that have a name which the register lacks, as all do that the first rules founded.
    pub fn unregistered_projects(&self, range: &KeyRange) -> Lookup<Vec<ProjectId>> {
        let changes = self.change();
        self.projects_where(range, |project, owners| {
            Ok(owners > 0 && changes.registered(project)?.lacks_claim())
        })
    }

    /// The register's entries for all the projects in this range.
    pub fn registered_projects(&self, range: &KeyRange) -> Lookup<Vec<RegisteredProject>> {
        let changes = self.change();
        let projects = self.projects_where(range, |_, _| Ok(true))?;
        projects.into_iter().map(|project| changes.registered(project)).collect()
    }

    /// The register's entries for the projects in this range that have had a snapshot, and are or were closed.
    pub fn closed_with_snapshots(&self, range: &KeyRange) -> Lookup<Vec<RegisteredProject>> {
        let changes = self.change();
        let projects = self.projects_where(range, |project, _| {
            Ok(changes.closure(project)?.is_some() && changes.has_removed_any_snapshot(project)?)
        })?;
        projects.into_iter().map(|project| changes.registered(project)).collect()
    }

    /// `is_wanted` is given each project of the range, with its count of owners.
    fn projects_where(
        &self,
        range: &KeyRange,
        is_wanted: impl Fn(ProjectId, u64) -> Lookup<bool>,
    ) -> Lookup<Vec<ProjectId>> {
        let (map, mut projects) = (&mut self.0.reader(), Vec::new());
        let (first, mut cursor) = (encode(&Note::Owners(ProjectId(0))), map.section(RING)?);
        let mut item = cursor.seek(map, &first)?;
        while let Some(note) = item
            && let Some(Ok(project)) = note.key().strip_prefix(&first[..1]).map(borsh::from_slice)
        {
            if range.meets(project) && is_wanted(project, note.decode()?)? {
                projects.push(project);
            }
            item = cursor.next(map)?;
        }
        Ok(projects)
    }
}

pub(super) fn page(map: &mut Reader<impl Fetch>, part: Register, from: &[u8]) -> Lookup<Found> {
    let mut cursor = map.section(match part {
        Register::Projects => REGISTER,
        Register::Revocations => KEYS,
        Register::LostRemovals => LOST_REMOVALS,
    })?;
    let (mut entries, mut item) = (Vec::new(), cursor.seek(map, from)?);
    while let Some(entry) = item {
        if is_full(map, entries.len(), PAGE_ITEMS) {
            return Ok(Found::Register { entries, next: Some(entry.key().to_vec()) });
        }
        entries.extend(match part {
            Register::Projects => Some(Registered::Project(entry.decode()?)),
            Register::Revocations if entry.decode::<KnownKey>()? != KnownKey::Revoked => None,
            Register::Revocations => entry.key().try_into().ok().map(PublicKey).map(Registered::Revocation),
            Register::LostRemovals => Some(Registered::LostRemoval(entry.decode()?)),
        });
        item = cursor.next(map)?;
    }
    Ok(Found::Register { entries, next: None })
}
