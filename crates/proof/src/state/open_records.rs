//! Rule Q13: once no client is older than level 4, the catalog keeps copies of the records that anyone may have proved.
//!
//! The layout is in every cluster's file, a project's record is in every certificate, and an owner shows its removal to the
//! rings. Among the other records, their leaves would show people and projects. So the layout's copy has one section, and
//! each of the others has its own.

use super::schema::{self, Part, section};
use super::{Changes, State};
use crate::catalog::{LAYOUT, PROJECTS, REMOVALS};
use crate::map::{Cursor, Fetch, MissingNode, Reader};
use crate::{Key, ProjectId, Query, Version};

type Lookup<T> = Result<T, MissingNode>;

/// In the layout's section, where no listing reaches: the path from which projects are yet to be copied, if any are.
const UNCOPIED: &[u8] = &[];

/// How many earlier projects' records one block copies.
const COPIES: usize = 1024;

fn is_under(folder: &str, key: &Key) -> bool {
    key.project == ProjectId::CATALOG && key.path.starts_with(folder)
}

/// The section in which to list the files with this prefix.
pub(super) fn files_to_list(map: &mut Reader<impl Fetch>, prefix: &Key) -> Lookup<Cursor> {
    if is_under(LAYOUT, prefix) {
        let copy = map.section(&schema::open_layout())?;
        if copy.exists() {
            return Ok(copy);
        }
    }
    map.section(&section(prefix.project, Part::Files))
}

/// The section with this record's copy. For the layout it also proves that there is no such record.
pub(super) fn section_of(map: &mut Reader<impl Fetch>, key: &Key) -> Lookup<Option<Vec<u8>>> {
    let Some(name) = name_for(key) else { return Ok(None) };
    let exists = map.section(&schema::open_layout())?.exists() && map.section(&name)?.exists();
    Ok(exists.then_some(name))
}

fn name_for(key: &Key) -> Option<Vec<u8>> {
    if is_under(LAYOUT, key) {
        Some(schema::open_layout())
    } else {
        (is_under(PROJECTS, key) || is_under(REMOVALS, key)).then(|| schema::open_record(&key.path))
    }
}

impl State {
    /// In the catalog's state: whether the query is proved from the copies alone.
    pub fn is_open_to_all(&self, query: &Query) -> Lookup<bool> {
        match query {
            Query::Latest(key) => Ok(section_of(&mut self.0.reader(), key)?.is_some()),
            Query::List { prefix, .. } => Ok(is_under(LAYOUT, prefix)),
            _ => Ok(false),
        }
    }
}

impl Changes {
    /// Copies the records from before there were copies: the layout at once, and some projects at each call. It must come before
    /// the block's entries.
    pub fn open_earlier_records(&mut self) -> Lookup<()> {
        let from = match self.map.get::<Option<String>>(&schema::open_layout(), UNCOPIED)? {
            Some(None) => return Ok(()),
            Some(Some(from)) => from,
            None => {
                self.copy_earlier(LAYOUT, usize::MAX)?;
                PROJECTS.to_owned()
            }
        };
        let next = self.copy_earlier(&from, COPIES)?;
        self.map.insert(&schema::open_layout(), UNCOPIED, &next)
    }

    /// Copies up to the first record that has no copy, and returns where to go on. The removals directly follow the projects.
    fn copy_earlier(&mut self, from: &str, limit: usize) -> Lookup<Option<String>> {
        let before = self.before().clone();
        let mut reader = before.0.reader();
        let mut files = reader.section(&section(ProjectId::CATALOG, Part::Files))?;
        let mut item = files.seek(&mut reader, from.as_bytes())?;
        for step in 0.. {
            let Some(record) = item else { break };
            let key = Key::new(ProjectId::CATALOG, record.text()?);
            let is_same_part = is_under(LAYOUT, &key) == from.starts_with(LAYOUT);
            let Some(name) = name_for(&key).filter(|_| is_same_part) else { break };
            if step == limit {
                return Ok(Some(key.path));
            }
            self.map.insert(&name, key.path.as_bytes(), &record.decode::<Version>()?)?;
            item = files.next(&mut reader)?;
        }
        Ok(None)
    }

    pub(super) fn copy_if_open(&mut self, key: &Key, version: &Version) -> Lookup<()> {
        if let Some(name) = name_for(key)
            && self.map.get::<Option<String>>(&schema::open_layout(), UNCOPIED)?.is_some()
        {
            self.map.insert(&name, key.path.as_bytes(), version)?;
        }
        Ok(())
    }
}
