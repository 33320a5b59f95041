//! The changes that retention makes: ledgers, old versions, and the queue of projects to sweep.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Changes;
use super::schema::{self, Part, SWEEPS, section};
use crate::map::MissingNode;
use crate::{Key, Ledger, ProjectId, Time, Version, VersionNumber};

/// A project's entry in the queue of sweeps. A *sweep* goes through a project's old versions, and drops those that
/// have expired.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    /// In the ring's [steady time](super::Timeline::steady).
    pub due: Time,
    pub project: ProjectId,
    /// `None` at the start of a pass.
    pub reached: Option<Reached>,
}

/// The old version that a sweep looked at last.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Reached {
    pub path: String,
    pub number: VersionNumber,
    pub time: Time,
}

impl super::State {
    pub fn ledger(&self, project: ProjectId) -> Result<Ledger, MissingNode> {
        Ok(self.0.reader().get(&section(project, Part::Ledger), &[])?.unwrap_or_default())
    }

    /// The first project from this one on of which the state holds anything.
    pub fn project_from(&self, least: ProjectId) -> Result<Option<ProjectId>, MissingNode> {
        let found = self.0.reader().section_from(&section(least, Part::Rights))?;
        Ok(found.and_then(|(name, _)| schema::project_of(&name)))
    }
}

impl Changes {
    pub fn ledger(&self, project: ProjectId) -> Result<Ledger, MissingNode> {
        Ok(self.map.get(&section(project, Part::Ledger), &[])?.unwrap_or_default())
    }

    pub fn set_ledger(&mut self, project: ProjectId, ledger: &Ledger) -> Result<(), MissingNode> {
        self.map.insert(&section(project, Part::Ledger), &[], ledger)
    }

    pub fn old_version(&self, key: &Key, number: VersionNumber) -> Result<Option<Version>, MissingNode> {
        let old: Option<Version> =
            self.map.get(&section(key.project, Part::History), &schema::history_key(&key.path, number))?;
        Ok(old.filter(|old| old.number == number))
    }

    /// The version that came straight before this one, if the file's history has it.
    pub fn predecessor(&self, key: &Key, number: VersionNumber) -> Result<Option<Version>, MissingNode> {
        let place = schema::history_key(&key.path, VersionNumber(number.count().saturating_sub(1)));
        self.map.get(&section(key.project, Part::History), &place)
    }

    /// The oldest version in the file's history whose number is above `above`.
    pub fn oldest_version(&self, key: &Key, above: VersionNumber) -> Result<Option<Version>, MissingNode> {
        let [first, past] = [schema::history_prefix(&key.path), schema::history_key(&key.path, above)];
        self.map.last_in_range(&section(key.project, Part::History), &first, &past)
    }

    /// How many versions the file's history has. Their numbers do not tell, since any of them can be erased.
    pub fn history_length(&self, key: &Key) -> Result<u64, MissingNode> {
        Ok(self.map.get(&section(key.project, Part::HistoryLengths), key.path.as_bytes())?.unwrap_or(0))
    }

    /// Moves the version that was the latest into the file's history, and removes the version `dropped`, which must
    /// be in it.
    pub fn change_history(
        &mut self,
        key: &Key,
        added: Option<&Version>,
        dropped: Option<VersionNumber>,
    ) -> Result<(), MissingNode> {
        added.map_or(Ok(()), |added| self.set_old_version(key, added))?;
        if let Some(number) = dropped {
            self.map.remove(&section(key.project, Part::History), &schema::history_key(&key.path, number))?;
        }
        let change = i64::from(added.is_some()) - i64::from(dropped.is_some());
        if change == 0 {
            return Ok(());
        }
        let (lengths, path) = (section(key.project, Part::HistoryLengths), key.path.as_bytes());
        match self.history_length(key)?.saturating_add_signed(change) {
            0 => self.map.remove(&lengths, path),
            length => self.map.insert(&lengths, path, &length),
        }
    }

    /// The next old versions as they were before this batch: by path, and then newest first.
    pub fn old_versions(
        &self,
        project: ProjectId,
        after: Option<&Reached>,
        limit: usize,
    ) -> Result<Vec<(String, Version)>, MissingNode> {
        self.versions_after(&section(project, Part::History), after, limit)
    }

    /// As [`Self::old_versions`], for those that only snapshots keep.
    pub fn pinned_versions(
        &self,
        project: ProjectId,
        after: Option<&Reached>,
        limit: usize,
    ) -> Result<Vec<(String, Version)>, MissingNode> {
        self.versions_after(&section(project, Part::Pinned), after, limit)
    }

    fn versions_after(
        &self,
        section: &[u8],
        after: Option<&Reached>,
        limit: usize,
    ) -> Result<Vec<(String, Version)>, MissingNode> {
        let past = |last: &Reached| [schema::history_key(&last.path, last.number), vec![0]].concat();
        let (mut reader, mut versions) = (self.before().0.reader(), Vec::new());
        let mut cursor = reader.section(section)?;
        let mut item = cursor.seek(&mut reader, &after.map(past).unwrap_or_default())?;
        while let Some(old) = item.filter(|_| versions.len() < limit) {
            let path = schema::path_in_history(old.key()).ok_or(MissingNode(self.base.root()))?;
            versions.push((path, old.decode()?));
            item = cursor.next(&mut reader)?;
        }
        Ok(versions)
    }

    /// Removes a project's rights, versions, uploads, keyring and log of changes. That takes one removal for each
    /// section, however large.
    pub fn clear_project(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        let parts = [
            Part::Rights,
            Part::Files,
            Part::History,
            Part::HistoryLengths,
            Part::Uploads,
            Part::UploadParts,
            Part::Keyring,
            Part::Changes,
            Part::AppliedChanges,
            Part::Decisions,
        ];
        self.remove_watermark(project)?;
        parts
            .into_iter()
            .try_for_each(|part| self.map.remove_before(&section(project, part), schema::PAST_ALL))
    }

    /// The same for the sections that the first rules lack.
    pub fn clear_later_sections(&mut self, project: ProjectId) -> Result<(), MissingNode> {
        [
            Part::Deleted,
            Part::Pinned,
            Part::Staged,
            Part::Snapshots,
            Part::Publications,
            Part::Overlaps,
            Part::Erasures,
        ]
        .into_iter()
        .try_for_each(|part| self.map.remove_before(&section(project, part), schema::PAST_ALL))
    }

    /// The first entry in the queue of sweeps, as the queue was before this batch.
    pub fn first_sweep(&self) -> Result<Option<Sweep>, MissingNode> {
        let mut reader = self.base.0.reader();
        reader.section(SWEEPS)?.seek(&mut reader, &[])?.map(|first| first.decode()).transpose()
    }

    pub fn add_sweep(&mut self, sweep: &Sweep) -> Result<(), MissingNode> {
        self.map.insert(SWEEPS, &schema::sweep_key(sweep.due, sweep.project), sweep)
    }

    pub fn remove_sweep(&mut self, due: Time, project: ProjectId) -> Result<(), MissingNode> {
        self.map.remove(SWEEPS, &schema::sweep_key(due, project))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It is in the Merkle map: if this fails, members of two versions would find different roots.
    #[test]
    fn the_bytes_of_a_sweep() {
        let reached = Some(Reached { path: "a".into(), number: VersionNumber(3), time: Time(4) });
        let sweep = Sweep { due: Time(1), project: ProjectId(2), reached };
        assert_eq!(crate::encode(&sweep), crate::encode(&(1u64, 2u128, 1u8, "a", 3u64, 4u64)));
    }
}
