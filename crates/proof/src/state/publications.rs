//! A project's open publications, and the changes that they have staged.

use super::schema::{self, Part, section};
use super::{Changes, long_values};
use crate::map::MissingNode;
use crate::publication::Publication;
use crate::{Key, ProjectId, Version};

type Lookup<T> = Result<T, MissingNode>;

/// A file that a publication will change.
pub struct StagedChange {
    pub key: Key,
    pub latest: Option<Version>,
    /// Outside a bundle, its number only gives the era in which it was staged.
    pub staged: Version,
}

/// All of a publication's changes lie at its folder's place among the paths, so a split leaves them in one ring.
fn staged_key(publication: &Publication, name: &[u8]) -> Vec<u8> {
    [&schema::history_prefix(&publication.folder), &publication.id.0.0[..], name].concat()
}

/// The length of the folder and the name of the staged change that has this key.
pub(super) fn path_length(staged_key: &[u8]) -> usize {
    staged_key.len().saturating_sub(1 + size_of::<crate::RequestId>())
}

impl Changes {
    pub fn publications(&self, project: ProjectId) -> Lookup<Vec<Publication>> {
        Ok(long_values::get(&mut &self.map, &section(project, Part::Publications), &[])?.unwrap_or_default())
    }

    pub fn set_publications(&mut self, project: ProjectId, open: &[Publication]) -> Lookup<()> {
        self.insert_long(&section(project, Part::Publications), &[], &open)
    }

    /// `name` is a path from the publication's folder.
    pub fn is_staged(&self, project: ProjectId, publication: &Publication, name: &str) -> Lookup<bool> {
        let place = staged_key(publication, name.as_bytes());
        Ok(self.map.get::<Version>(&section(project, Part::Staged), &place)?.is_some())
    }

    pub fn stage(
        &mut self,
        project: ProjectId,
        publication: &Publication,
        name: &str,
        version: &Version,
    ) -> Lookup<()> {
        self.map.insert(&section(project, Part::Staged), &staged_key(publication, name.as_bytes()), version)
    }

    /// What the publication had staged before this batch, with each file's latest version at that point.
    pub fn staged_changes(&self, project: ProjectId, publication: &Publication) -> Lookup<Vec<StagedChange>> {
        let (mut reader, prefix) = (self.before().0.reader(), staged_key(publication, &[]));
        let mut files = reader.section(&section(project, Part::Files))?;
        let mut deleted = reader.section(&section(project, Part::Deleted))?;
        let mut cursor = reader.section(&section(project, Part::Staged))?;
        let mut changes = Vec::with_capacity(publication.changes as usize);
        let mut item = cursor.seek(&mut reader, &prefix)?;
        while let Some(entry) = item
            && let Some(name) = entry.key().strip_prefix(&prefix[..])
        {
            let key = Key::new(project, [&publication.folder, &*String::from_utf8_lossy(name)].concat());
            let latest = match files.find(&mut reader, key.path.as_bytes())? {
                None => deleted.find(&mut reader, key.path.as_bytes())?,
                found => found,
            };
            let latest = latest.map(|file| file.decode()).transpose()?;
            changes.push(StagedChange { key, latest, staged: entry.decode()? });
            item = cursor.next(&mut reader)?;
        }
        Ok(changes)
    }

    /// As [`Self::staged_changes`], with all that this batch has staged and written so far.
    pub fn bundled_changes(&self, project: ProjectId, bundle: &Publication) -> Lookup<Vec<StagedChange>> {
        let (staged_part, first) = (section(project, Part::Staged), staged_key(bundle, &[]));
        let mut past = staged_key(bundle, schema::PAST_ALL);
        let mut changes = Vec::with_capacity(bundle.changes as usize);
        while let Some((place, staged)) = self.map.last_entry_in_range(&staged_part, &first, &past)? {
            let name = String::from_utf8_lossy(&place[first.len()..]);
            let key = Key::new(project, [bundle.prefix(), &*name].concat());
            changes.push(StagedChange { latest: self.latest(&key)?, key, staged });
            past = place;
        }
        changes.reverse();
        Ok(changes)
    }

    /// Removes all that the publication has staged. That takes no longer for many changes than for few.
    pub fn unstage(&mut self, project: ProjectId, publication: &Publication) -> Lookup<()> {
        let [first, past] = [&[], schema::PAST_ALL].map(|name| staged_key(publication, name));
        self.map.remove_range(&section(project, Part::Staged), &first, &past)
    }
}
