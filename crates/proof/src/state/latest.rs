//! Rule Q7: a project's live files and its deleted names are in two sections, so that a listing need not pass the names.
//!
//! A path is in at most one of them. A delete among the files is as good as one among the deleted names: the first rules
//! left theirs there, and the catalog still does.

use std::collections::VecDeque;

use super::Changes;
use super::schema::{Part, section};
use crate::map::{Cursor, Fetch, MissingNode, Reader};
use crate::{Key, ProjectId, Version};

type Lookup<T> = Result<T, MissingNode>;

/// A file's latest version, given a way to read its path in a section.
pub(super) fn get(
    project: ProjectId,
    mut read: impl FnMut(&[u8]) -> Lookup<Option<Version>>,
) -> Lookup<Option<Version>> {
    match read(&section(project, Part::Files))? {
        None if project != ProjectId::CATALOG => read(&section(project, Part::Deleted)),
        found => Ok(found),
    }
}

/// A restoration of an old delete stays among the files, since it must be shed before the file's history is.
fn is_deleted_name(version: &Version) -> bool {
    version.content.is_none() && !version.restores_a_version()
}

impl Changes {
    /// Makes `version` the latest of a user's file, in place of `previous`.
    pub fn replace_latest(&mut self, key: &Key, previous: Option<&Version>, version: &Version) -> Lookup<()> {
        if !version.is_of_first_rules() {
            if is_deleted_name(version) {
                return self.move_to_deleted(key, version);
            }
            if previous.is_some_and(is_deleted_name) {
                self.map.remove(&section(key.project, Part::Deleted), key.path.as_bytes())?;
            }
        }
        self.add_version(key, None, version)
    }

    /// Looks at `limit` files between these keys, and moves the deletes among them. Returns where to go on.
    pub fn move_old_deletes(&mut self, from: &Key, end: &Key, limit: usize) -> Lookup<Option<Key>> {
        let before = self.before().clone();
        let mut reader = before.0.reader();
        let mut files = reader.section(&section(from.project, Part::Files))?;
        let mut item = files.seek(&mut reader, from.path.as_bytes())?;
        for step in 0.. {
            let Some(file) = item else { break };
            let key = Key::new(from.project, file.text()?);
            if step == limit || key >= *end {
                return Ok(Some(key));
            }
            if is_deleted_name(&file.decode()?)
                && let Some(latest) = self.latest(&key)?.filter(is_deleted_name)
            {
                self.move_to_deleted(&key, &latest)?;
            }
            item = files.next(&mut reader)?;
        }
        Ok(self.project_after(from.project)?.map(|project| Key::new(project, "")))
    }

    fn move_to_deleted(&mut self, key: &Key, version: &Version) -> Lookup<()> {
        self.map.remove(&section(key.project, Part::Files), key.path.as_bytes())?;
        self.map.insert(&section(key.project, Part::Deleted), key.path.as_bytes(), version)
    }
}

/// Which of a section's entries a walk needs.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    None,
    All,
    /// At least those that were written after the state whose root has this serial number.
    Since(u64),
}

/// The paths that start with `prefix`, from `from` up to `end`.
#[derive(Clone, Copy)]
pub(super) struct Paths<'a> {
    pub prefix: &'a Key,
    pub from: &'a str,
    pub end: Option<&'a str>,
}

impl Paths<'_> {
    fn have(&self, path: &[u8]) -> bool {
        path.starts_with(self.prefix.path.as_bytes()) && self.end.is_none_or(|end| path < end.as_bytes())
    }
}

/// Goes through both sections at once, in the order of the paths. Each call fetches a bounded number of nodes.
///
/// ⚠ Stored proofs of the catalog's listings have exactly the nodes that a walk of all files fetches.
pub(super) struct Walk<'a> {
    paths: Paths<'a>,
    sections: Vec<SectionWalk>,
}

struct SectionWalk {
    cursor: Cursor,
    since: Option<u64>,
    /// What has been read, and not yet taken.
    read: VecDeque<(String, Version)>,
    rest: Rest,
}

enum Rest {
    From(String),
    AfterCursor,
    Nothing,
}

impl<'a> Walk<'a> {
    pub fn new(
        map: &mut Reader<impl Fetch>,
        paths: Paths<'a>,
        files: Wanted,
        deleted: Wanted,
    ) -> Lookup<Self> {
        let (mut sections, from) = (Vec::new(), paths.from.max(&paths.prefix.path));
        for (part, wanted) in [(Part::Files, files), (Part::Deleted, deleted)] {
            let since = match wanted {
                Wanted::None => continue,
                Wanted::All => None,
                Wanted::Since(serial) => Some(serial),
            };
            let cursor = match (part, since) {
                (Part::Files, None) => super::open_records::files_to_list(map, paths.prefix)?,
                _ => map.section(&section(paths.prefix.project, part))?,
            };
            sections.push(SectionWalk {
                cursor,
                since,
                read: VecDeque::new(),
                rest: Rest::From(from.into()),
            });
        }
        Ok(Self { paths, sections })
    }

    /// Where the walk goes on. All that is wanted below this path has been taken. `None` at the end.
    pub fn place(&mut self, map: &mut Reader<impl Fetch>) -> Lookup<Option<&str>> {
        for section in self.sections.iter_mut().filter(|it| it.since.is_none() && it.read.is_empty()) {
            section.read_next(map, self.paths)?;
        }
        Ok(self.sections.iter().filter_map(SectionWalk::place).min())
    }

    /// Takes the file at [`Self::place`] with its latest version, or else reads on from there.
    pub fn take(&mut self, map: &mut Reader<impl Fetch>) -> Lookup<Option<(String, Version)>> {
        let unfinished = self.sections.iter_mut().filter(|section| section.place().is_some());
        // In a tie the reading comes first, or the next place would be that of a file already taken.
        let order =
            |a: &SectionWalk, b: &SectionWalk| (a.place(), a.read.len()).cmp(&(b.place(), b.read.len()));
        let Some(first) = unfinished.min_by(|a, b| order(a, b)) else { return Ok(None) };
        if first.read.is_empty() {
            return first.read_leaf_if_newer(map, self.paths).map(|()| None);
        }
        Ok(first.read.pop_front())
    }

    /// Passes over every path below this one, or over all if there is none.
    pub fn skip_to(&mut self, path: Option<String>) {
        let Some(path) = path.filter(|path| self.paths.have(path.as_bytes())) else {
            return self.sections.clear();
        };
        for SectionWalk { read, rest, .. } in &mut self.sections {
            read.retain(|(found, _)| *found >= path);
            let is_past = matches!(rest, Rest::Nothing) || matches!(rest, Rest::From(from) if *from >= path);
            if read.is_empty() && !is_past {
                *rest = Rest::From(path.clone());
            }
        }
    }
}

impl SectionWalk {
    fn place(&self) -> Option<&str> {
        match (self.read.front(), &self.rest) {
            (Some((path, _)), _) | (None, Rest::From(path)) => Some(path),
            _ => None,
        }
    }

    fn read_next(&mut self, map: &mut Reader<impl Fetch>, paths: Paths) -> Lookup<()> {
        let item = match std::mem::replace(&mut self.rest, Rest::Nothing) {
            Rest::From(from) => self.cursor.seek(map, from.as_bytes())?,
            Rest::AfterCursor => self.cursor.next(map)?,
            Rest::Nothing => None,
        };
        if let Some(item) = item.filter(|item| paths.have(item.key())) {
            self.read.push_back((item.text()?.to_owned(), item.decode()?));
            self.rest = Rest::AfterCursor;
        }
        Ok(())
    }

    fn read_leaf_if_newer(&mut self, map: &mut Reader<impl Fetch>, paths: Paths) -> Lookup<()> {
        let Rest::From(from) = std::mem::replace(&mut self.rest, Rest::Nothing) else { return Ok(()) };
        let (items, bound) = self.cursor.leaf_if_newer(map, from.as_bytes(), self.since)?;
        for item in items.filter(|item| paths.have(item.key())) {
            self.read.push_back((item.text()?.to_owned(), item.decode()?));
        }
        if let Some(bound) = bound.filter(|bound| **bound > *from.as_bytes() && paths.have(bound)) {
            self.rest = Rest::From(first_text_from(bound).ok_or(MissingNode(Default::default()))?);
        }
        Ok(())
    }
}

/// The least text that starts with these bytes, which are a path that may be cut inside a character.
fn first_text_from(bytes: &[u8]) -> Option<String> {
    let endings = [0x80, 0x90, 0xa0].map(|second| [second, 0x80, 0x80]);
    let mut endings = endings.iter().flat_map(|ending| (0..=3).map(|length| &ending[..length]));
    endings.find_map(|ending| String::from_utf8([bytes, ending].concat()).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_character_is_completed_to_the_least_that_starts_so() {
        let mut least = std::collections::BTreeMap::new();
        for text in ('\0'..=char::MAX).map(String::from) {
            for length in 1..text.len() {
                least.entry(text.as_bytes()[..length].to_vec()).or_insert_with(|| text.clone());
            }
        }
        least.into_iter().for_each(|(bytes, text)| assert_eq!(first_text_from(&bytes), Some(text)));
    }
}
