//! Rule Y1: the files that have changed since an earlier state, at a cost that follows the changes.

use borsh::{BorshDeserialize, BorshSerialize};

use super::lookup::is_full;
use super::schema::{Part, section};
use super::terms::{self, Mark};
use crate::limits::PAGE_ITEMS;
use crate::map::{Fetch, MissingNode, Reader};
use crate::{Header, Height, Key, KeyRange, Version};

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
}

#[derive(Clone, Debug, PartialEq, Eq)]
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
        let mut cursor = map.section(&section(self.prefix.project, Part::Files))?;
        let ring_end = (range.end.project == self.prefix.project).then_some(&range.end.path);
        let end = ring_end.into_iter().chain(&self.until).min();
        let covers = |path: &[u8]| path.starts_with(self.prefix.path.as_bytes());
        let is_here = |path: &[u8]| covers(path) && end.is_none_or(|end| path < end.as_bytes());
        let (mut files, mut from) = (Vec::new(), self.key().path.into_bytes());
        let next = loop {
            let (items, bound) = cursor.leaf_if_newer(map, &from, self.since.map(|since| since.serial))?;
            for item in items.filter(|item| is_here(item.key())) {
                let version: Version = item.decode()?;
                if self.since.is_none_or(|since| version.born > since.height) {
                    files.push((item.text()?.to_owned(), version));
                }
            }
            let Some(bound) = bound.filter(|bound| **bound > *from && is_here(bound)) else {
                break end.filter(|end| covers(end.as_bytes())).cloned();
            };
            if is_full(map, files.len(), PAGE_ITEMS) {
                break Some(first_text_from(bound).ok_or(MissingNode(Default::default()))?);
            }
            from = bound.to_vec();
        };
        Ok(FeedPage { files, next, serial: map.serial(), is_listed })
    }
}

impl FeedPage {
    /// The position of the state that the page was read from.
    pub fn position(&self, header: &Header) -> Position {
        Position { height: header.height, mark: Mark::of(header), serial: self.serial }
    }

    /// ⚠ Whether that state descends from the one that was asked about. If not, the page means nothing.
    pub fn goes_on_from(&self, header: &Header, since: Position) -> bool {
        Mark::of(header).descends_from(since.mark).unwrap_or(self.is_listed)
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
