//! Reading a state to check a disk: the whole state piece by piece, or one version at random.

use super::schema::versions_of;
use super::{Bookmark, State};
use crate::content::Content;
use crate::map::MissingNode;
use crate::{KeyRange, ProjectId, Time, Version};

/// A kept version that has content.
#[derive(Clone, Debug)]
pub struct SampleVersion {
    pub project: ProjectId,
    pub content: Content,
    pub saved: Time,
    place: Bookmark,
}

impl State {
    /// Reads the nodes of the next `limit` entries, of any kind, from the device. Returns the number of bytes read, and
    /// where to resume.
    pub fn read_back(&self, from: &Bookmark, limit: usize) -> Result<(usize, Option<Bookmark>), MissingNode> {
        let (mut reader, mut steps, mut next_section) = (self.0.scrubber(), 0, from.section.clone());
        while let Some((section, mut cursor)) = reader.section_from(&next_section)? {
            let start = if section == from.section { from.key.as_slice() } else { &[] };
            let mut item = cursor.seek(&mut reader, start)?;
            while let Some(entry) = item {
                if steps >= limit.max(1) {
                    let key = entry.key().to_vec();
                    return Ok((reader.fetched_bytes(), Some(Bookmark { section, key })));
                }
                steps += 1;
                item = cursor.next(&mut reader)?;
            }
            next_section = [section.as_slice(), &[0]].concat();
        }
        Ok((reader.fetched_bytes(), None))
    }

    /// Picks a version of some project. At each node, `choose` gets the number of entries and returns the index to
    /// take. `None` if the choices lead to no content.
    pub fn sample_version(
        &self,
        range: &KeyRange,
        mut choose: impl FnMut(usize) -> usize,
    ) -> Result<Option<SampleVersion>, MissingNode> {
        let mut reader = self.0.reader();
        let Some(section) = reader.pick_section(&mut choose)? else { return Ok(None) };
        let Some(project) = versions_of(&section) else { return Ok(None) };
        let mut versions = reader.section(&section)?;
        let Some(item) = versions.pick(&mut reader, choose)? else { return Ok(None) };
        let Version { content, time: saved, .. } = item.decode()?;
        let place = Bookmark { section, key: item.key().to_vec() };
        let sample_version = content.map(|content| SampleVersion { project, content, saved, place });
        Ok(sample_version.filter(|sample_version| sample_version.is_within(range)))
    }

    /// Picks a version from one piece of [`Self::contents`], with a chance in proportion to its size. `below` returns
    /// a random number below its argument.
    pub fn sample_by_size(
        &self,
        range: &KeyRange,
        from: &Bookmark,
        limit: usize,
        mut below: impl FnMut(u64) -> u64,
    ) -> Result<Option<SampleVersion>, MissingNode> {
        let (mut chosen, mut bytes) = (None, 0u64);
        self.each_version(range, from, limit, |project, version, section, key| {
            let Some(content) = version.content else { return };
            bytes = bytes.saturating_add(content.size);
            if below(bytes) < content.size {
                let place = Bookmark { section: section.to_vec(), key: key.to_vec() };
                chosen = Some(SampleVersion { project, content, saved: version.time, place });
            }
        })?;
        Ok(chosen)
    }

    /// Whether this state still keeps a version that was sampled from an earlier state. It is also false for a file's
    /// latest version that has since been replaced.
    pub fn still_keeps(&self, range: &KeyRange, sample_version: &SampleVersion) -> Result<bool, MissingNode> {
        let SampleVersion { content, saved, place, .. } = sample_version;
        let version = self.0.reader().get::<Version>(&place.section, &place.key)?;
        let same = version.is_some_and(|version| version.content == Some(*content) && version.time == *saved);
        Ok(same && sample_version.is_within(range))
    }
}

impl SampleVersion {
    /// Whether the version is in the range. After a split, a map keeps the other half's versions for a while.
    fn is_within(&self, range: &KeyRange) -> bool {
        let Bookmark { section, key } = &self.place;
        let [first, end] = State::bounds(range, self.project, section);
        range.meets(self.project)
            && first.is_none_or(|first| first <= *key)
            && end.is_none_or(|end| *key < end)
    }
}
