//! What a guest may read (rules W28 and W29). ⚠ Whatever is not listed here needs the right to read the whole project.

use super::kept::Kept;
use super::schema::{self, Part, section};
use super::{State, grants, lookup, rights};
use crate::content::Content;
use crate::grant::{Grant, OWN_FOR, Start, room_of};
use crate::map::{Fetch, MissingNode, Reader};
use crate::snapshot::At;
use crate::{Found, Hash, Key, ProjectId, PublicKey, Query, Right, Ruleset, Time, Version};

type Lookup<T> = Result<T, MissingNode>;

/// How many of a file's old versions, and of its uploads' parts, are searched for the content that a guest reads.
pub const SEARCHED_VERSIONS: usize = 1000;

/// One key's grants in one project.
pub struct Guest {
    key: PublicKey,
    grants: Vec<Grant>,
    oldest_clients: Ruleset,
}

/// How much of a file's past is shown. More is less in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Since {
    Ever,
    /// Since a link that was made under ruleset 3, which noted only its time.
    OldLink(Time),
    Link(Start),
}

impl Since {
    /// Whether the version was made in that time. If not, whatever it replaced was gone by then.
    pub(super) fn has(self, version: &Version) -> bool {
        match self {
            Self::Ever => true,
            Self::OldLink(time) => version.time >= time,
            Self::Link(start) => version.born > start.height,
        }
    }

    /// Whether a name with this latest version was deleted before that time.
    pub(super) fn hides(self, latest: &Version) -> bool {
        latest.content.is_none() && !self.has(latest)
    }

    /// No node of the map with this serial number, or less, was written in that time.
    pub(super) fn serial(self) -> u64 {
        match self {
            Self::Ever | Self::OldLink(_) => 0,
            Self::Link(start) => start.serial,
        }
    }
}

impl State {
    /// Whether this key has a right in the project, but not to read all of it, even if she may use none now.
    pub fn is_guest(&self, project: ProjectId, key: &PublicKey) -> Lookup<bool> {
        Ok(rights::right_while_open(&mut self.0.reader(), project, key)?.is_some_and(Right::is_a_guests))
    }

    /// `None` for a key that has no grant which it may use now.
    pub fn guest(&self, project: ProjectId, key: PublicKey) -> Lookup<Option<Guest>> {
        let grants = grants::usable_by(&mut self.0.reader(), project, &key)?;
        Ok(if grants.is_empty() { None } else { Some(Guest::new(key, grants)) })
    }
}

impl Guest {
    fn new(key: PublicKey, grants: Vec<Grant>) -> Self {
        Self { key, grants, oldest_clients: Ruleset::FIRST_LEVEL }
    }

    /// Whether she may save some file.
    pub fn may_save(&self) -> bool {
        self.grants.iter().any(Grant::lets_save)
    }

    /// The most that she may still add, if only a drop box lets her save.
    pub fn room(&self) -> Option<u64> {
        room_of(&self.grants)
    }

    /// The same guest, in a cluster whose oldest clients are of this level.
    pub fn among_clients_of(self, oldest_clients: Ruleset) -> Self {
        Self { oldest_clients, ..self }
    }

    /// The query that is run in place of hers.
    pub fn query_for(&self, asked: &Query) -> Query {
        asked.for_link(self.key).filter(|_| self.is_named_in_lookups()).unwrap_or_else(|| asked.clone())
    }

    /// Rule W29. A client of level 3 takes only the result of the very query that it asked.
    fn is_named_in_lookups(&self) -> bool {
        self.oldest_clients >= Ruleset::V4 && self.grants.iter().any(|grant| grant.link.is_some())
    }

    /// Whether she may be told this result of [`Self::query_for`] her query, under a header with this time.
    pub fn may_learn(&self, state: &State, now: Time, query: &Query, found: &Found) -> Lookup<bool> {
        Ok(match query {
            Query::Ledger(_) | Query::Timeline(_) => true,
            Query::Account(_) => self.may_save(),
            Query::GrantsOf(_, whose) => *whose == self.key,
            Query::Latest(key) | Query::Leases(key) if self.since(&key.path).is_some() => true,
            Query::History { key, .. } | Query::Earlier(key, At::Time(_))
                if self.since(&key.path) == Some(Since::Ever) =>
            {
                true
            }
            Query::History { key, before: None, limit: 1 } if self.has_just_added(key, found, now) => true,
            // A path is resolved from the top, since any of its folders could be a link.
            Query::Latest(key) | Query::History { key, before: None, .. } => {
                is_nothing(found) && self.readable().any(|grant| grant.is_below(&key.path))
            }
            Query::Earlier(key, At::Time(_)) => {
                is_nothing(found)
                    && self.readable().any(|grant| grant.link.is_none() && grant.is_below(&key.path))
            }
            Query::Version(key, _) => match (self.since(&key.path), found) {
                (Some(since), Found::Version(Some(version))) => {
                    since.has(version)
                        || version.content.is_some() && state.latest(key)?.as_ref() == Some(version)
                }
                // A link must not tell a version that never was from one that it may not see.
                (since, _) => since == Some(Since::Ever),
            },
            Query::List { prefix, deleted: false, .. } => {
                let is_her_files = |grant: &Grant| prefix.path.strip_suffix('/') == Some(&grant.folder);
                self.since_below(prefix).is_some() || is_nothing(found) && self.readable().any(is_her_files)
            }
            Query::ListAt { prefix, deleted: false, moment, .. } => {
                let mut grants = self.readable_below(prefix);
                grants.any(|grant| {
                    grant.link.is_none() || self.is_named_in_lookups() || grant.at <= moment.time
                })
            }
            Query::List { prefix, .. }
            | Query::ListAt { prefix, .. }
            | Query::ListEarlier { prefix, at: At::Time(_), .. }
            | Query::Uploads { prefix, .. } => self.since_below(prefix) == Some(Since::Ever),
            Query::Feed(feed) => self.since_below(&feed.prefix) == Some(Since::Ever),
            Query::Parts { key, .. } => match found {
                Found::Parts(Some(page)) if page.upload.author != self.key => {
                    self.since(&key.path) == Some(Since::Ever)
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
                if !since.has(&version) {
                    break;
                }
                // Beyond a gap, an old version may have been replaced before the link by one that is no longer kept.
                let previous = version.number.count() - 1;
                next = kept.up_to(map, &key.path, previous)?;
                next = next.filter(|older| since.has(older) || older.number.count() == previous);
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

    /// Whether the result is one version that she may still replace. By it she learns which of her requests applied.
    fn has_just_added(&self, key: &Key, found: &Found, now: Time) -> bool {
        let Found::History(versions, _) = found else { return false };
        let is_hers = |version: &Version| version.author == self.key && now.since(version.time) < OWN_FOR;
        matches!(&versions[..], [version] if is_hers(version))
            && self.grants.iter().any(|it| it.lets_save() && it.link.is_none() && it.covers(&key.path))
    }

    fn readable(&self) -> impl Iterator<Item = &Grant> {
        self.grants.iter().filter(|grant| grant.lets_read())
    }

    /// From when on she may see this file's past. `None` if she may not read it.
    fn since(&self, path: &str) -> Option<Since> {
        self.readable().filter(|grant| grant.covers(path)).map(shown_since).min()
    }

    /// As [`Self::since`], for all the paths that begin so.
    fn since_below(&self, prefix: &Key) -> Option<Since> {
        self.readable_below(prefix).map(shown_since).min()
    }

    fn readable_below(&self, prefix: &Key) -> impl Iterator<Item = &Grant> {
        self.readable().filter(|grant| grant.covers_all_of(&prefix.path))
    }
}

/// Rule W29: as the latest version, but a name that was deleted before this link was made has none.
pub(super) fn latest_for_link(
    map: &mut Reader<impl Fetch>,
    key: &Key,
    link: PublicKey,
) -> Lookup<Option<Version>> {
    let concerns = |grant: &Grant| grant.covers(&key.path) || grant.is_below(&key.path);
    let since = since_for_link(map, key.project, link, concerns)?;
    Ok(lookup::latest(map, key)?.filter(|latest| !since.hides(latest)))
}

/// What this key is shown by those of her grants that concern a lookup. Nothing is hidden unless all of them are links.
pub(super) fn since_for_link(
    map: &mut Reader<impl Fetch>,
    project: ProjectId,
    link: PublicKey,
    concerns: impl Fn(&Grant) -> bool,
) -> Lookup<Since> {
    let guest = Guest::new(link, grants::usable_by(map, project, &link)?);
    let since = guest.readable().filter(|grant| concerns(grant)).map(shown_since).min();
    Ok(since.unwrap_or(Since::Ever))
}

fn shown_since(grant: &Grant) -> Since {
    match (grant.link, grant.start) {
        (None, _) => Since::Ever,
        (Some(_), None) => Since::OldLink(grant.at),
        (Some(_), Some(start)) => Since::Link(start),
    }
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
