//! Tells the versions that have expired from those that were erased (rule F10).

use borsh::{BorshDeserialize, BorshSerialize};

use super::schema::{MOVED, Part, path_in_history, project_of, section};
use super::{Changes, Note, State};
use crate::content::Content;
use crate::map::MissingNode;
use crate::{Key, KeyRange, Time, Version, VersionNumber};

/// Which of a file's versions were erased. It has one size, so all that are 64 or more below the newest count as erased.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Erasures {
    /// The count of the newest.
    newest: u64,
    /// Bit n stands for the version that is n below it.
    bits: u64,
}

impl Erasures {
    fn with(self, count: u64) -> Self {
        let newest = self.newest.max(count);
        Self { newest, bits: shifted(self.bits, newest - self.newest) | shifted(1, newest - count) }
    }

    fn has(self, count: u64) -> bool {
        self.newest.checked_sub(count).is_some_and(|below| below >= 64 || self.bits >> below & 1 == 1)
    }
}

fn shifted(bits: u64, by: u64) -> u64 {
    if by < 64 { bits << by } else { 0 }
}

impl Changes {
    pub fn note_erasure(&mut self, key: &Key, number: VersionNumber) -> Result<(), MissingNode> {
        let erasures = self.erasures(key)?.with(number.count());
        self.map.insert(&section(key.project, Part::Erasures), key.path.as_bytes(), &erasures)
    }

    fn erasures(&self, key: &Key) -> Result<Erasures, MissingNode> {
        Ok(self.map.get(&section(key.project, Part::Erasures), key.path.as_bytes())?.unwrap_or_default())
    }

    fn has_expired(&self, key: &Key, number: VersionNumber) -> Result<bool, MissingNode> {
        Ok(self.old_version(key, number)?.is_none()
            && self.latest(key)?.is_some_and(|latest| latest.number > number)
            && self.pinned_version(key, number)?.is_none()
            && !self.erasures(key)?.has(number.count()))
    }
}

impl State {
    /// Whether a version that is no longer kept was erased, alone or with its project. Before ruleset 3 only the latter shows.
    pub fn is_erased(&self, key: &Key, number: VersionNumber) -> Result<bool, MissingNode> {
        Ok(self.latest(key)?.is_none() || self.change().erasures(key)?.has(number.count()))
    }

    /// A value that changes with each erasure in the project, and with the project's own.
    pub fn erasures_digest(&self, project: crate::ProjectId) -> Result<crate::Hash, MissingNode> {
        let is_removed = self.change().note(Note::Owners(project))? == Some(0_u64);
        let erasures = self.0.reader().hash_of_section(&section(project, Part::Erasures))?;
        Ok(crate::Hash::of("keel/erasures/1", &(is_removed, erasures)))
    }

    /// Whether what was saved at this time is gone from its file, and may have been erased: there, under a name to which it was
    /// moved, or with its project. A staged change and a part of an upload have no number.
    ///
    /// It reads no file of a project in which nothing was ever erased.
    pub fn may_have_erased(
        &self,
        key: &Key,
        number: Option<VersionNumber>,
        content: Content,
        saved: Time,
    ) -> Result<bool, MissingNode> {
        let (changes, map) = (self.change(), &mut self.0.reader());
        if changes.note(Note::Owners(key.project))? == Some(0_u64) {
            return Ok(self.latest(key)?.is_none());
        }
        if map.section(&section(key.project, Part::Erasures))?.seek(map, &[])?.is_none() {
            return Ok(false);
        }
        let erasures = changes.erasures(key)?;
        let moved: Option<Time> = map.get(&section(key.project, Part::Ledger), MOVED)?;
        let is_noted = number.map_or(erasures.newest > 0, |number| erasures.has(number.count()));
        if !is_noted && moved < Some(saved) || self.latest(key)?.is_some_and(|it| it.content == Some(content))
        {
            return Ok(false);
        }
        let Some(number) = number else { return Ok(true) };
        Ok(changes.old_version(key, number)?.is_none() && changes.pinned_version(key, number)?.is_none())
    }

    /// Visits this state's versions in the range that have content, and have expired in a later state, as far as both can
    /// be read. The cost follows the changes.
    pub fn each_expired(&self, later: &Self, range: &KeyRange, mut visit: impl FnMut(Key, Version)) {
        let changes = later.change();
        self.0.each_gone(&later.0, has_versions_of_files, |name, place, value| {
            if let Some(key) = file_at(name, place).filter(|key| range.contains(key))
                && let Ok(version) = crate::extension::value::<Version>(value)
                && version.size() > 0
                && !version.is_restoration()
                && changes.has_expired(&key, version.number) == Ok(true)
            {
                visit(key, version);
            }
        });
    }
}

fn has_versions_of_files(name: &[u8]) -> bool {
    let parts = [Part::Files, Part::History, Part::Pinned];
    project_of(name).is_some_and(|project| parts.iter().any(|part| name == section(project, *part)))
}

fn file_at(name: &[u8], place: &[u8]) -> Option<Key> {
    let project = project_of(name)?;
    if name == section(project, Part::Files) {
        return Some(Key::new(project, str::from_utf8(place).ok()?));
    }
    Some(Key::new(project, path_in_history(place)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn erasures_are_exact_for_64_versions_and_forget_none() {
        let erasures = [7, 100, 3, 40, 98].into_iter().fold(Erasures::default(), Erasures::with);
        let erased = Vec::from_iter((30..200).filter(|count| erasures.has(*count)));
        assert_eq!(erased, [30, 31, 32, 33, 34, 35, 36, 40, 98, 100]);
        assert!(erasures.has(3) && erasures.has(7));
        assert_eq!(crate::encode(&Erasures::default().with(5).with(3)), crate::encode(&(5u64, 0b101u64)));
    }
}
