//! A project's keyring: a log of entries that only clients interpret (see `docs/use/private-projects.md`).

use super::Changes;
use super::reading::is_full;
use super::schema::{Part, section};
use crate::limits::PAGE_ITEMS;
use crate::map::{Fetch, MissingNode, Reader};
use crate::{Blob, Found, ProjectId};

impl Changes {
    pub fn has_keyring_entry(&self, project: ProjectId, position: u64) -> Result<bool, MissingNode> {
        Ok(self.keyring_entry(project, position)?.is_some())
    }

    pub fn keyring_entry(&self, project: ProjectId, position: u64) -> Result<Option<Blob>, MissingNode> {
        self.map.get(&section(project, Part::Keyring), &position.to_be_bytes())
    }

    pub fn set_keyring_entry(
        &mut self,
        project: ProjectId,
        position: u64,
        entry: &Blob,
    ) -> Result<(), MissingNode> {
        self.map.insert(&section(project, Part::Keyring), &position.to_be_bytes(), entry)
    }
}

/// One page of entries, from the position `from` on.
pub(super) fn page(
    map: &mut Reader<impl Fetch>,
    project: ProjectId,
    from: u64,
) -> Result<Found, MissingNode> {
    let are_members_confirmed = super::confirmed::is_confirmed(map, project)?;
    let (mut entries, mut cursor) = (Vec::new(), map.section(&section(project, Part::Keyring))?);
    let mut item = cursor.seek(map, &from.to_be_bytes())?;
    while let Some(entry) = item {
        if !entries.is_empty() && is_full(map, entries.len(), PAGE_ITEMS) {
            return Ok(Found::Keyring { entries, has_more: true, are_members_confirmed });
        }
        entries.push(entry.decode()?);
        item = cursor.next(map)?;
    }
    Ok(Found::Keyring { entries, has_more: false, are_members_confirmed })
}
