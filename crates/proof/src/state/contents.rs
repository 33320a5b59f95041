//! Lists the content that a state refers to, for copying, checking and garbage collection.

use borsh::{BorshDeserialize, BorshSerialize};

use super::State;
use super::schema::{Part, path_in_history, section, versions_of};
use crate::content::Content;
use crate::map::{MissingNode, Node};
use crate::{Key, KeyRange, ProjectId, Version};

/// Where a walk over a state's versions resumes. It may resume in a later state, but then misses the versions that
/// were added before the bookmark. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    pub(super) section: Vec<u8>,
    pub(super) key: Vec<u8>,
}

impl Bookmark {
    /// Whether the walk has gone past the place of this file's latest version.
    pub fn is_past(&self, file: &Key) -> bool {
        (&section(file.project, Part::Files)[..], file.path.as_bytes()) < (&self.section[..], &self.key[..])
    }
}

type Contents = Vec<(ProjectId, Content)>;
type Versions = Vec<(Key, Version)>;

/// The content of each version in this node.
pub fn contents_of(node: &Node) -> Contents {
    let Some(project) = versions_of(node.section()) else { return Vec::new() };
    let content = |index| borsh::from_slice::<Version>(node.value(index)).ok()?.content;
    (0..node.len()).filter_map(content).map(|content| (project, content)).collect()
}

impl State {
    /// The content of every kept version in the range, in pieces that take about `limit` steps each. A piece may be
    /// empty and not the last.
    pub fn contents(
        &self,
        range: &KeyRange,
        from: &Bookmark,
        limit: usize,
    ) -> Result<(Contents, Option<Bookmark>), MissingNode> {
        let mut contents = Vec::new();
        let rest = self.each_version(range, from, limit, |project, version, _, _| {
            contents.extend(version.content.map(|content| (project, content)));
        })?;
        Ok((contents, rest))
    }

    /// As [`Self::contents`], but each version with its file. A part of an unfinished upload is left out.
    pub fn versions(
        &self,
        range: &KeyRange,
        from: &Bookmark,
        limit: usize,
    ) -> Result<(Versions, Option<Bookmark>), MissingNode> {
        let mut versions = Vec::new();
        let rest = self.each_version(range, from, limit, |project, version, found_in, key| {
            let latest =
                String::from_utf8(key.to_vec()).ok().filter(|_| found_in == section(project, Part::Files));
            let old = path_in_history(key).filter(|_| found_in == section(project, Part::History));
            versions.extend(latest.or(old).map(|path| (Key::new(project, path), version)));
        })?;
        Ok((versions, rest))
    }

    /// Visits each version of one piece, with its section and its key. Returns where the next piece begins.
    pub(super) fn each_version(
        &self,
        range: &KeyRange,
        from: &Bookmark,
        limit: usize,
        mut visit: impl FnMut(ProjectId, Version, &[u8], &[u8]),
    ) -> Result<Option<Bookmark>, MissingNode> {
        let (mut reader, mut steps) = (self.0.reader(), 0);
        let mut next_section = from.section.clone();
        while let Some((section, mut cursor)) = reader.section_from(&next_section)? {
            let start = if section == from.section { from.key.as_slice() } else { &[] };
            if let Some(project) = versions_of(&section).filter(|project| range.meets(*project)) {
                let [first, end] = Self::bounds(range, project, &section);
                let mut item = cursor.seek(&mut reader, start.max(first.as_deref().unwrap_or_default()))?;
                while let Some(version) =
                    item.filter(|item| end.as_deref().is_none_or(|end| item.key() < end))
                {
                    if steps >= limit.max(1) {
                        return Ok(Some(Bookmark { section, key: version.key().to_vec() }));
                    }
                    steps += 1;
                    visit(project, version.decode()?, &section, version.key());
                    item = cursor.next(&mut reader)?;
                }
            }
            next_section = [section.as_slice(), &[0]].concat();
            steps += 1;
            if steps >= limit {
                return Ok(Some(Bookmark { section: next_section, key: Vec::new() }));
            }
        }
        Ok(None)
    }
}
