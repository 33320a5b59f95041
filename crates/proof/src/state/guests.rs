//! What a guest may read (rules W28 and W29). ⚠ Whatever is not listed here needs the right to read the whole project.

use super::kept::Kept;
use super::schema::{self, Part, section};
use super::{State, grants, lookup};
use crate::content::Content;
use crate::grant::{Grant, room_of};
use crate::map::MissingNode;
use crate::snapshot::At;
use crate::{Found, Hash, Key, ProjectId, PublicKey, Query, Time, Version};

type Lookup<T> = Result<T, MissingNode>;

/// How many of a file's old versions, and of its uploads' parts, are searched for the content that a guest reads.
pub const SEARCHED_VERSIONS: usize = 1000;

/// One key's grants in one project.
pub struct Guest {
    key: PublicKey,
    grants: Vec<Grant>,
}

impl State {
    /// `None` for a key that has no grant which it may use now.
    pub fn guest(&self, project: ProjectId, key: PublicKey) -> Lookup<Option<Guest>> {
        let grants = grants::usable_by(&mut self.0.reader(), project, &key)?;
        Ok(if grants.is_empty() { None } else { Some(Guest { key, grants }) })
    }
}

impl Guest {
    /// Whether she may save some file.
    pub fn may_save(&self) -> bool {
        self.grants.iter().any(Grant::lets_save)
    }

    /// The most that she may still add, if only a drop box lets her save.
    pub fn room(&self) -> Option<u64> {
        room_of(&self.grants)
    }

    /// Whether she may be told that this query has this result.
    pub fn may_learn(&self, state: &State, query: &Query, found: &Found) -> Lookup<bool> {
        Ok(match query {
            Query::Ledger(_) | Query::Timeline(_) => true,
            Query::Account(_) => self.may_save(),
            Query::GrantsOf(_, whose) => *whose == self.key,
            Query::Latest(key) | Query::Leases(key) if self.since(&key.path).is_some() => true,
            Query::History { key, .. } | Query::Earlier(key, At::Time(_))
                if self.since(&key.path) == Some(Time(0)) =>
            {
                true
            }
            // A path is resolved from the top, since any of its folders could be a link.
            Query::Latest(key)
            | Query::History { key, before: None, .. }
            | Query::Earlier(key, At::Time(_)) => {
                is_nothing(found) && self.readable().any(|grant| grant.is_below(&key.path))
            }
            Query::Version(key, _) => match (self.since(&key.path), found) {
                (Some(since), Found::Version(Some(version))) if version.time < since => {
                    state.latest(key)?.as_ref() == Some(version)
                }
                (since, _) => since.is_some(),
            },
            Query::List { prefix, deleted: false, .. } => {
                let is_her_files = |grant: &Grant| prefix.path.strip_suffix('/') == Some(&grant.folder);
                self.since_below(prefix).is_some() || is_nothing(found) && self.readable().any(is_her_files)
            }
            Query::ListAt { prefix, deleted: false, moment, .. } => {
                self.since_below(prefix).is_some_and(|since| since <= moment.time)
            }
            Query::List { prefix, .. }
            | Query::ListAt { prefix, .. }
            | Query::ListEarlier { prefix, at: At::Time(_), .. }
            | Query::Uploads { prefix, .. } => self.since_below(prefix) == Some(Time(0)),
            Query::Feed(feed) => self.since_below(&feed.prefix) == Some(Time(0)),
            Query::Parts { key, .. } => match found {
                Found::Parts(Some(page)) if page.upload.author != self.key => {
                    self.since(&key.path) == Some(Time(0))
                }
                _ => self.grants.iter().any(|grant| grant.covers(&key.path)),
            },
            _ => false,
        })
    }

    /// The content with this root, if she may read it as a version of this file, or as a part that she has uploaded.
    pub fn content(&self, state: &State, key: &Key, root: Hash) -> Lookup<Option<Content>> {
        let if_wanted = |version: &Version| version.content.filter(|content| content.root == root);
        let map = &mut state.0.reader();
        if let Some(since) = self.since(&key.path) {
            let mut kept = Kept::open(map, key.project)?;
            let mut next = lookup::latest(map, key)?;
            for _ in 0..SEARCHED_VERSIONS {
                let Some(version) = next else { break };
                if let Some(content) = if_wanted(&version) {
                    return Ok(Some(content));
                }
                if version.time < since {
                    break;
                }
                next = kept.up_to(map, &key.path, version.number.count() - 1)?;
            }
        }
        let prefix = schema::history_prefix(&key.path);
        let mut parts = map.section(&section(key.project, Part::UploadParts))?;
        let mut next = parts.seek(map, &prefix)?;
        for _ in 0..SEARCHED_VERSIONS {
            let Some(item) = next.filter(|item| item.key().starts_with(&prefix)) else { break };
            let part: Version = item.decode()?;
            if let Some(content) = if_wanted(&part).filter(|_| part.author == self.key) {
                return Ok(Some(content));
            }
            next = parts.next(map)?;
        }
        Ok(None)
    }

    fn readable(&self) -> impl Iterator<Item = &Grant> {
        self.grants.iter().filter(|grant| grant.lets_read())
    }

    /// From when on she may see this file's past. `None` if she may not read it.
    fn since(&self, path: &str) -> Option<Time> {
        self.readable().filter(|grant| grant.covers(path)).map(shown_since).min()
    }

    /// As [`Self::since`], for all the paths that begin so.
    fn since_below(&self, prefix: &Key) -> Option<Time> {
        self.readable().filter(|grant| grant.covers_all_of(&prefix.path)).map(shown_since).min()
    }
}

fn shown_since(grant: &Grant) -> Time {
    if grant.link.is_some() { grant.at } else { Time(0) }
}

/// Whether the result shows no live file.
fn is_nothing(found: &Found) -> bool {
    match found {
        Found::Version(version) => version.as_ref().is_none_or(|version| version.content.is_none()),
        Found::History(versions, _) => versions.is_empty(),
        Found::Page { items, next } => items.is_empty() && next.is_none(),
        _ => false,
    }
}
