//! Rule Y1: the files that have changed since an earlier state, at a cost that follows the changes.

use borsh::{BorshDeserialize, BorshSerialize};

use super::latest::{Paths, Walk, Wanted};
use super::reading::is_full;
use super::terms::{self, Mark};
use crate::limits::PAGE_ITEMS;
use crate::map::{Fetch, MissingNode, Reader};
use crate::{Header, Height, Key, KeyRange, ProjectId, Version};

/// The state up to which changes have been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub height: Height,
    /// The serial number of its map's root.
    pub serial: u64,
    /// The last header that was read, which is that state's or a later one.
    pub mark: Mark,
}

/// Asks about the files whose path starts with `prefix.path`, from the path `from` up to `until`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedQuery {
    pub prefix: Key,
    pub from: String,
    pub until: Option<String>,
    /// `None` asks for every file.
    pub since: Option<Position>,
    /// Whether a server may hold a fresh read for a while, if it has [nothing new](FeedPage::is_empty_for).
    pub may_wait: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedPage {
    /// The latest version of each file that has changed, which may be a delete.
    pub files: Vec<(String, Version)>,
    /// The `from` of the following page.
    pub next: Option<String>,
    serial: u64,
    /// Whether the ring's list of ended terms has the query's position.
    is_listed: bool,
}

impl FeedQuery {
    pub fn key(&self) -> Key {
        Key::new(self.prefix.project, (&self.from).max(&self.prefix.path))
    }

    pub(super) fn answer(
        &self,
        map: &mut Reader<impl Fetch>,
        range: &KeyRange,
    ) -> Result<FeedPage, MissingNode> {
        let is_listed = self.since.map_or(Ok(true), |since| terms::lists(map, since.mark))?;
        let ring_end = (range.end.project == self.prefix.project).then_some(&range.end.path);
        let end = ring_end.into_iter().chain(&self.until).min();
        let paths = Paths { prefix: &self.prefix, from: &self.from, end: end.map(String::as_str) };
        let wanted = self.since.map_or(Wanted::All, |since| Wanted::Since(since.serial));
        let (mut files, mut walk) = (Vec::new(), Walk::new(map, paths, wanted, wanted)?);
        // The catalog's records have no height, so all those in a newer leaf are given.
        let old_height =
            self.since.map(|since| since.height).filter(|_| self.prefix.project != ProjectId::CATALOG);
        let next = loop {
            let Some(place) = walk.place(map)? else {
                break end.filter(|end| end.starts_with(&self.prefix.path)).cloned();
            };
            if is_full(map, files.len(), PAGE_ITEMS) {
                break Some(place.to_owned());
            }
            if let Some((path, version)) = walk.take(map)?
                && old_height.is_none_or(|height| version.born > height)
            {
                files.push((path, version));
            }
        };
        Ok(FeedPage { files, next, serial: map.serial(), is_listed })
    }
}

impl FeedPage {
    /// The position of the state that the page was read from.
    pub fn position(&self, header: &Header) -> Position {
        Position { height: header.height, mark: Mark::of(header), serial: self.serial }
    }

    /// Whether the page shows that nothing has changed in all the paths that were asked about.
    pub fn is_empty_for(&self, header: &Header, query: &FeedQuery) -> bool {
        self.files.is_empty()
            && (self.next.is_none() || self.next == query.until)
            && query.since.is_some_and(|since| self.goes_on_from(header, since))
    }

    /// ⚠ Whether that state descends from the one that was asked about. If not, the page means nothing.
    pub fn goes_on_from(&self, header: &Header, since: Position) -> bool {
        Mark::of(header).descends_from(since.mark).unwrap_or(self.is_listed)
    }
}
