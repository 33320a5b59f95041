//! Which old versions of a file are kept: those in its history, and those that snapshots have pinned (rule N2).

use super::reading::is_full;
use super::schema::{self, Part, section};
use crate::map::{Cursor, Fetch, MissingNode, Reader};
use crate::{Found, ProjectId, Version, VersionNumber};

type Lookup<T> = Result<T, MissingNode>;

/// One project's old versions. The cursors keep their places, so neighbouring files share their proofs' nodes.
pub(super) struct Kept {
    /// In the project's history, and among its pinned versions.
    cursors: [Cursor; 2],
}

impl Kept {
    pub fn open(map: &mut Reader<impl Fetch>, project: ProjectId) -> Lookup<Self> {
        let history = map.section(&section(project, Part::History))?;
        Ok(Self { cursors: [history, map.section(&section(project, Part::Pinned))?] })
    }

    /// The file's last old version that has at most this count.
    pub fn up_to(&mut self, map: &mut Reader<impl Fetch>, path: &str, count: u64) -> Lookup<Option<Version>> {
        Ok(self.seek(map, path, count)?.into_iter().flatten().max_by_key(|version| version.number))
    }

    /// Fills a page that begins with `versions` with the file's old versions, from this count down.
    pub fn page(
        mut self,
        map: &mut Reader<impl Fetch>,
        path: &str,
        count: u64,
        mut versions: Vec<Version>,
        limit: u32,
    ) -> Lookup<Found> {
        let (prefix, mut heads, mut pinned) =
            (schema::history_prefix(path), self.seek(map, path, count)?, Vec::new());
        loop {
            let [in_history, among_pinned] = heads.each_ref().map(|head| head.as_ref().map(|it| it.number));
            let is_pinned = among_pinned > in_history;
            let side = usize::from(is_pinned);
            let has_room = versions.is_empty() || !is_full(map, versions.len(), limit);
            let Some(version) = heads[side].take().filter(|_| has_room) else {
                return Ok(Found::History(versions, pinned));
            };
            pinned.extend(is_pinned.then_some(version.number));
            versions.push(version);
            let item = self.cursors[side].next(map)?.filter(|item| item.key().starts_with(&prefix));
            heads[side] = item.map(|item| item.decode()).transpose()?;
        }
    }

    fn seek(&mut self, map: &mut Reader<impl Fetch>, path: &str, count: u64) -> Lookup<[Option<Version>; 2]> {
        let (prefix, place) = (schema::history_prefix(path), schema::history_key(path, VersionNumber(count)));
        let mut heads = [None, None];
        for (cursor, head) in self.cursors.iter_mut().zip(&mut heads) {
            let item = cursor.seek(map, &place)?.filter(|item| item.key().starts_with(&prefix));
            *head = item.map(|item| item.decode()).transpose()?;
        }
        Ok(heads)
    }
}
