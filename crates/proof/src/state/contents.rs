//! Lists the content that a state refers to, for copying, checking and garbage collection.

use borsh::{BorshDeserialize, BorshSerialize};

use super::State;
use super::schema::{PARTS_WITH_VERSIONS, Part, path_in_history, project_of, section, versions_of};
use crate::content::Content;
use crate::map::{MissingNode, Node};
use crate::{Key, KeyRange, ProjectId, Version};

/// How many entries [`State::all_versions`] reads at once.
const PIECE: usize = 1024;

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
        (turn_of(&section(file.project, Part::Files)), file.path.as_bytes())
            < (turn_of(&self.section), &self.key[..])
    }
}

type Contents = Vec<(ProjectId, Content)>;
type Versions = Vec<(Key, Version)>;

/// The content of each version in this node.
pub fn contents_of(node: &Node) -> Contents {
    let Some(project) = versions_of(node.section()) else { return Vec::new() };
    let content = |index| crate::extension::value::<Version>(node.value(index)).ok()?.content;
    (0..node.len()).filter_map(content).map(|content| (project, content)).collect()
}

fn files_in(node: &Node) -> Versions {
    let Some(project) = project_of(node.section()) else { return Vec::new() };
    if [Part::Files, Part::Deleted].iter().all(|part| node.section() != section(project, *part)) {
        return Vec::new();
    }
    let file = |index| {
        let path = str::from_utf8(node.key(index)).ok()?;
        Some((Key::new(project, path), crate::extension::value(node.value(index)).ok()?))
    };
    (0..node.len()).filter_map(file).collect()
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

    /// As [`Self::contents`], for the versions whose nodes are held. Its bookmarks are of no use to any other walk.
    pub fn held_contents(
        &self,
        range: &KeyRange,
        from: &Bookmark,
        limit: usize,
    ) -> (Contents, Option<Bookmark>) {
        let (mut contents, mut steps) = (Vec::new(), 0);
        for leaf in self.0.held_leaves(&from.section, &from.key).filter(|leaf| leaf.len() > 0) {
            if steps >= limit.max(1) {
                return (
                    contents,
                    Some(Bookmark { section: leaf.section().to_vec(), key: leaf.key(0).to_vec() }),
                );
            }
            steps += leaf.len();
            let Some(project) = versions_of(leaf.section()).filter(|it| range.meets(*it)) else { continue };
            let [first, end] = Self::bounds(range, project, leaf.section());
            for index in 0..leaf.len() {
                let key = leaf.key(index);
                if first.as_deref().is_none_or(|first| first <= key)
                    && end.as_deref().is_none_or(|end| key < end)
                    && let Ok(Version { content: Some(content), .. }) =
                        crate::extension::value(leaf.value(index))
                {
                    contents.push((project, content));
                }
            }
        }
        (contents, None)
    }

    /// As [`Self::contents`], but each version with its file. Staged versions and the parts of uploads are left out.
    pub fn versions(
        &self,
        range: &KeyRange,
        from: &Bookmark,
        limit: usize,
    ) -> Result<(Versions, Option<Bookmark>), MissingNode> {
        let mut versions = Vec::new();
        let rest = self.each_version(range, from, limit, |project, version, found_in, key| {
            let is_in = |parts: [Part; 2]| parts.iter().any(|part| found_in == section(project, *part));
            let latest = String::from_utf8(key.to_vec()).ok().filter(|_| is_in([Part::Files, Part::Deleted]));
            let old = path_in_history(key).filter(|_| is_in([Part::History, Part::Pinned]));
            versions.extend(latest.or(old).map(|path| (Key::new(project, path), version)));
        })?;
        Ok((versions, rest))
    }

    /// [`Self::versions`], from first to last. An error ends them.
    pub fn all_versions(
        &self,
        range: &KeyRange,
    ) -> impl Iterator<Item = Result<(Key, Version), MissingNode>> {
        let mut next = Some(Bookmark::default());
        let pieces = std::iter::from_fn(move || {
            Some(match self.versions(range, &next.take()?, PIECE) {
                Ok((versions, rest)) => {
                    next = rest;
                    Vec::from_iter(versions.into_iter().map(Ok))
                }
                Err(missing) => vec![Err(missing)],
            })
        });
        pieces.flatten()
    }

    /// The latest version of each file in the range, deleted or not. A damaged node costs only the files below it.
    pub fn readable_files(&self, range: &KeyRange) -> impl Iterator<Item = (Key, Version)> {
        self.0.readable_nodes().flat_map(|node| files_in(&node)).filter(|(key, _)| range.contains(key))
    }

    /// Whether the state holds anything of any project.
    pub fn has_projects(&self) -> Result<bool, MissingNode> {
        let first = self.0.reader().section_from(&section(ProjectId(0), Part::Rights)[..1])?;
        Ok(first.is_some_and(|(name, _)| project_of(&name).is_some()))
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
        let mut next_project = Some(range.start.project).max(project_of(&from.section));
        while let Some(least) = next_project
            && let Some((name, _)) = reader.section_from(&section(least, Part::Rights))?
            && let Some(project) = project_of(&name).filter(|project| range.meets(*project))
        {
            let sections = PARTS_WITH_VERSIONS.map(|part| section(project, part));
            for section in sections.iter().filter(|section| turn_of(*section) >= turn_of(&from.section)) {
                let start = if *from.section == *section { from.key.as_slice() } else { &[] };
                let ([first, end], mut cursor) =
                    (Self::bounds(range, project, section), reader.section(section)?);
                let mut item = cursor.seek(&mut reader, start.max(first.as_deref().unwrap_or_default()))?;
                while let Some(version) =
                    item.filter(|item| end.as_deref().is_none_or(|end| item.key() < end))
                {
                    if steps >= limit.max(1) {
                        return Ok(Some(Bookmark { section: section.to_vec(), key: version.key().to_vec() }));
                    }
                    steps += 1;
                    visit(project, version.decode()?, section, version.key());
                    item = cursor.next(&mut reader)?;
                }
            }
            (next_project, steps) = (project.0.checked_add(1).map(ProjectId), steps + sections.len());
            if steps >= limit {
                let first = |project| Bookmark {
                    section: section(project, PARTS_WITH_VERSIONS[0]).to_vec(),
                    key: Vec::new(),
                };
                return Ok(next_project.map(first));
            }
        }
        Ok(None)
    }
}

/// A section's place in the walk.
fn turn_of(section: &[u8]) -> (Option<ProjectId>, Option<usize>) {
    (project_of(section), PARTS_WITH_VERSIONS.iter().position(|part| section.last() == Some(&(*part as u8))))
}
