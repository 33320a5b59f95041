//! The answer to each query. The server that proves and the client that verifies both run this code.

use super::earlier::{EarlierState, NotKept};
use super::guests::{self, Since};
use super::kept::Kept;
use super::latest::{Paths, Walk, Wanted};
use super::reading::is_full;
use super::schema::{self, OUTCOMES, Part, RING, section};
use super::{Moment, Note, Timeline, closure, keyring, long_values, propagation, rights, snapshots, uploads};
use crate::limits::{PAGE_ITEMS, PAGE_PROOF_BYTES};
use crate::map::{Fetch, MissingNode, Reader};
use crate::snapshot::At;
use crate::{Found, Key, KeyRange, Listed, Outcome, ProjectId, PublicKey, Query, RequestKey};
use crate::{Time, Version, VersionNumber, encode};

type Lookup<T> = Result<T, MissingNode>;

pub(super) fn answer(map: &mut Reader<impl Fetch>, range: &KeyRange, query: &Query) -> Lookup<Found> {
    match query {
        Query::Latest(key) => latest(map, key).map(Found::Version),
        Query::LatestForLink(key, link) => guests::latest_for_link(map, key, *link).map(Found::Version),
        Query::Version(key, number) => version(map, key, *number),
        Query::History { key, before, limit } => history(map, key, *before, *limit),
        Query::List { prefix, from, delimiter, deleted, limit }
        | Query::ListAt { prefix, from, delimiter, deleted, limit, .. }
        | Query::ListEarlier { prefix, from, delimiter, deleted, limit, .. } => {
            let mut earlier = None;
            if let Query::ListEarlier { at, .. } = query {
                let Some(state) = EarlierState::open(map, prefix.project, at)? else {
                    return Ok(Found::NoSnapshot);
                };
                if state.is_lost() {
                    return Ok(Found::NotKept(prefix.path.clone()));
                }
                earlier = Some(state);
            }
            let moment = if let Query::ListAt { moment, .. } = query { Some(*moment) } else { None };
            let listing = Listing::of_the_present(range, prefix, delimiter.as_deref());
            Listing { deleted: *deleted, moment, earlier, ..listing }.page(map, from, *limit)
        }
        Query::ListForLink { prefix, from, delimiter, limit, moment, link } => {
            let since = guests::since_for_link(map, prefix.project, *link, |grant| {
                grant.covers_all_of(&prefix.path)
            })?;
            let listing = Listing::of_the_present(range, prefix, delimiter.as_deref());
            Listing { moment: *moment, since, ..listing }.page(map, from, *limit)
        }
        Query::Earlier(key, at) => earlier_version(map, key, at),
        Query::Snapshots { key, from, limit } => snapshots::page(map, key.project, from, *limit),
        Query::Cited { project, snapshot, folder } => snapshots::cited(map, *project, snapshot, folder),
        Query::Feed(query) => query.answer(map, range).map(Found::Feed),
        Query::Outcome(request) => outcome(map, request).map(Found::Outcome),
        Query::Right(project, user) => rights::right(map, *project, user).map(Found::Right),
        Query::RightUnderFirstRules(project, user) => {
            rights::right_while_open(map, *project, user).map(Found::Right)
        }
        Query::IsConfirmed(key) => super::confirmed::is_confirmed(map, key.project).map(Found::Holds),
        Query::IsSuspended(project, user) => {
            super::confirmed::is_suspended(map, *project, user).map(Found::Holds)
        }
        Query::Standing(key, user) => closure::standing(map, key.project, user).map(Found::Standing),
        Query::Members { key, from } => members(map, key.project, from),
        Query::Grants { key, from } => super::grants::page(map, key.project, from),
        Query::GrantsOf(key, user) => {
            let grants = super::grants::usable_by(map, key.project, user)?;
            Ok(Found::Grants { grants: grants.into_iter().map(|grant| (*user, grant)).collect(), next: None })
        }
        Query::Leases(key) => super::leases::page(map, key),
        Query::Keyring { key, from } => keyring::page(map, key.project, *from),
        Query::Watermarks(key) => propagation::watermarks(map, key.project).map(Found::Watermarks),
        Query::Register { part, from, .. } => super::register::page(map, *part, from),
        Query::OwnProjects(_) => Err(MissingNode(crate::Hash::default())),
        Query::News { after } => propagation::news(map, *after),
        Query::NextChange { project, after } => propagation::next_change(map, *project, *after),
        Query::Transfers(key, limit) => {
            super::first_rules::transfers(map, key.project, *limit).map(Found::Transfers)
        }
        Query::Timeline(_) => {
            Ok(Found::Timeline(long_values::get(map, RING, &encode(&Note::Timeline))?.unwrap_or_default()))
        }
        Query::Account(key) => super::room::account(map, key.project).map(|it| Found::Account(it.into())),
        Query::Takeovers(key) => Ok(Found::Takeovers(
            long_values::get(map, &section(key.project, Part::Ledger), schema::TAKEOVERS)?
                .unwrap_or_default(),
        )),
        Query::Parts { key, upload, from, limit } => {
            uploads::parts(map, key, *upload, *from, *limit).map(Found::Parts)
        }
        Query::Uploads { prefix, from } => uploads::uploads(map, range, prefix, from).map(Found::Uploads),
        Query::Ledger(key) => {
            Ok(Found::Ledger(map.get(&section(key.project, Part::Ledger), &[])?.unwrap_or_default()))
        }
    }
}

pub(super) fn latest(map: &mut Reader<impl Fetch>, key: &Key) -> Lookup<Option<Version>> {
    if let Some(copy) = super::open_records::section_of(map, key)? {
        return map.get(&copy, key.path.as_bytes());
    }
    super::latest::get(key.project, |section| map.get(section, key.path.as_bytes()))
}

pub(super) fn outcome(map: &mut Reader<impl Fetch>, request: &RequestKey) -> Lookup<Option<Outcome>> {
    map.get(OUTCOMES, &schema::outcome_key(request))
}

fn members(map: &mut Reader<impl Fetch>, project: ProjectId, from: &PublicKey) -> Lookup<Found> {
    let (mut members, mut cursor) = (Vec::new(), map.section(&section(project, Part::Rights))?);
    let mut revoked = Vec::new();
    let mut devices = Vec::new();
    let mut item = cursor.seek(map, &from.0)?;
    while let Some(grant) = item
        && let Ok(user) = grant.key().try_into().map(PublicKey)
    {
        if !members.is_empty() && is_full(map, members.len(), PAGE_ITEMS) {
            return Ok(Found::Members { members, revoked, devices, next: Some(user) });
        }
        members.push((user, grant.decode()?));
        if super::keys::is_shut_out(map, project, &user)? {
            revoked.push(user);
        }
        let person = super::keys::person_of(map, &user)?;
        if person != user {
            devices.push((user, person));
        }
        item = cursor.next(map)?;
    }
    Ok(Found::Members { members, revoked, devices, next: None })
}

/// One version of a file. Counts run from 1 without a gap. So if a count below the latest is neither in the history nor pinned, that
/// version has expired or been erased. If the version with that count is of another era, the number names none (rule T2).
pub(super) fn version(map: &mut Reader<impl Fetch>, key: &Key, number: VersionNumber) -> Lookup<Found> {
    match latest(map, key)? {
        Some(latest) if number < latest.number && (1..latest.number.count()).contains(&number.count()) => {
            let place = schema::history_key(&key.path, number);
            let mut old: Option<Version> = map.get(&section(key.project, Part::History), &place)?;
            if old.is_none() {
                old = map.get(&section(key.project, Part::Pinned), &place)?;
            }
            Ok(old.map_or(Found::Gone(number), |old| Found::Version((old.number == number).then_some(old))))
        }
        latest => Ok(Found::Version(latest.filter(|latest| latest.number == number))),
    }
}

fn earlier_version(map: &mut Reader<impl Fetch>, key: &Key, at: &At) -> Lookup<Found> {
    let Some(mut state) = EarlierState::open(map, key.project, at)? else { return Ok(Found::NoSnapshot) };
    if state.is_lost() {
        return Ok(Found::NotKept(key.path.clone()));
    }
    let Some(latest) = latest(map, key)? else { return Ok(Found::Version(None)) };
    Ok(state
        .version(map, &key.path, latest)?
        .map_or_else(|NotKept| Found::NotKept(key.path.clone()), Found::Version))
}

fn history(
    map: &mut Reader<impl Fetch>,
    key: &Key,
    before: Option<VersionNumber>,
    limit: u32,
) -> Lookup<Found> {
    let Some(latest) = latest(map, key)? else { return Ok(Found::History(Vec::new(), Vec::new())) };
    let before = before.filter(|before| *before <= latest.number);
    let newest = before.unwrap_or(latest.number).count().saturating_sub(1);
    let first = Vec::from_iter(before.is_none().then_some(latest));
    Kept::open(map, key.project)?.page(map, &key.path, newest, first, limit)
}

/// The version that was a file's latest at `moment`, or `latest` if that one is no longer kept. The search halves
/// the counts, so a long history cannot make the proof large. For a link it goes no further back than to its start.
fn version_at(
    map: &mut Reader<impl Fetch>,
    key: &Key,
    latest: Version,
    moment: Moment,
    since: Since,
) -> Lookup<Option<Version>> {
    let timeline: Timeline = long_values::get(map, RING, &encode(&Note::Timeline))?.unwrap_or_default();
    let is_newer = |version: &Version| {
        since.has(version) && moment.precedes(version) && timeline.is_present(version.time)
    };
    if !is_newer(&latest) {
        return Ok(Some(latest));
    }
    let mut old = Kept::open(map, key.project)?;
    // No kept version up to `low` is newer, and `found` is the last of them. Version `high` is newer.
    let (mut low, mut high, mut found) = (0, latest.number.count(), None);
    while low + 1 < high {
        let middle = low.midpoint(high);
        match old.up_to(map, &key.path, middle)? {
            Some(kept) if is_newer(&kept) => high = kept.number.count().min(middle),
            kept => (low, found) = (middle, kept),
        }
    }
    let is_kept = found.as_ref().map_or(0, |found| found.number.count()) == low;
    Ok(if is_kept { found } else { Some(latest) })
}

/// A move notes only its time, so one of the moment's own time counts as later.
fn has_moved_since(map: &mut Reader<impl Fetch>, project: ProjectId, moment: Moment) -> Lookup<bool> {
    let timeline: Timeline = long_values::get(map, RING, &encode(&Note::Timeline))?.unwrap_or_default();
    let moved: Option<Time> = map.get(&section(project, Part::Ledger), schema::MOVED)?;
    Ok(moved.is_some_and(|moved| moved >= moment.time && timeline.is_present(moved)))
}

struct Listing<'a> {
    prefix: &'a Key,
    delimiter: Option<&'a str>,
    deleted: bool,
    /// The first path that belongs to another ring.
    end: Option<&'a str>,
    /// If set, the files are listed as they were then.
    moment: Option<Moment>,
    earlier: Option<EarlierState>,
    /// Rule W29: a page never ends at a name that this hides.
    since: Since,
}

impl<'a> Listing<'a> {
    fn of_the_present(range: &'a KeyRange, prefix: &'a Key, delimiter: Option<&'a str>) -> Self {
        Self {
            prefix,
            delimiter: delimiter.filter(|delimiter| !delimiter.is_empty()),
            deleted: false,
            end: (range.end.project == prefix.project).then_some(range.end.path.as_str()),
            moment: None,
            earlier: None,
            since: Since::Ever,
        }
    }

    fn page(mut self, map: &mut Reader<impl Fetch>, from: &str, limit: u32) -> Lookup<Found> {
        let mut items = Vec::new();
        let paths = Paths { prefix: self.prefix, from, end: self.end };
        let mut walk = Walk::new(map, paths, Wanted::All, self.deleted_names())?;
        // A file whose earlier version is not kept. Only another file can still show that its folder existed.
        let mut unknown = None::<String>;
        // For a link: the last name that it may see, with the count of the items before it.
        let mut last_seen = None::<(String, usize)>;
        while let Some(path) = walk.place(map)? {
            let is_full = is_full(map, items.len(), limit);
            if let Some(unknown) = unknown.take_if(|it| is_full || self.folder_of(it) != self.folder_of(path))
            {
                // A page that begins there has more room to look.
                let goes_on = is_full && !items.is_empty();
                return Ok(if goes_on {
                    Found::Page { items, next: Some(unknown) }
                } else {
                    Found::NotKept(unknown)
                });
            }
            if is_full && self.since == Since::Ever {
                return Ok(Found::Page { items, next: Some(path.to_owned()) });
            }
            let Some((path, latest)) = walk.take(map)?.filter(|(_, latest)| !self.since.hides(latest)) else {
                if self.since != Since::Ever && map.fetched_bytes() > PAGE_PROOF_BYTES {
                    return Ok(page_up_to(items, last_seen.filter(|(last, _)| last.as_str() > from)));
                }
                continue;
            };
            if self.since != Since::Ever {
                if is_full {
                    return Ok(Found::Page { items, next: Some(path) });
                }
                last_seen = Some((path.clone(), items.len()));
            }
            let (path, mut version) = (&*path, Some(latest));
            if let Some(moment) = self.moment
                && let Some(latest) = version.take_if(|latest| moment.precedes(latest))
            {
                version = version_at(map, &Key::new(self.prefix.project, path), latest, moment, self.since)?;
                let is_later = version.as_ref().is_some_and(|version| moment.precedes(version));
                if is_later && has_moved_since(map, self.prefix.project, moment)? {
                    return Ok(Found::Torn);
                }
            }
            let folder = self.folder_of(path);
            if let Some(earlier) = &mut self.earlier
                && let Some(latest) = version.take()
            {
                match earlier.version(map, path, latest)? {
                    Ok(then) => version = then,
                    Err(NotKept) if folder.is_some() => _ = unknown.get_or_insert_with(|| path.to_owned()),
                    Err(NotKept) => return Ok(Found::NotKept(path.to_owned())),
                }
            }
            let shown = version.filter(|version| version.content.is_some() || self.deleted);
            match (shown, folder) {
                (Some(_), Some(folder)) => {
                    unknown = None;
                    items.push(Listed::Folder { path: folder.to_owned() });
                    walk.skip_to(past(folder));
                }
                (None, _) => {}
                (Some(version), _) => items.push(Listed::File { path: path.to_owned(), version }),
            }
        }
        if let Some(unknown) = unknown {
            return Ok(Found::NotKept(unknown));
        }
        // A folder that goes on in the next ring is listed once.
        let next = match (self.end, items.last()) {
            (Some(end), Some(Listed::Folder { path })) if end.starts_with(path) => past(path),
            (end, _) => end.map(str::to_owned),
        };
        Ok(Found::Page { items, next: next.filter(|next| self.covers(next)) })
    }

    /// Rule Q7: the deleted names that the listing may show. A file of an earlier state may have been deleted since.
    fn deleted_names(&self) -> Wanted {
        match (self.moment, &self.earlier) {
            _ if self.prefix.project == ProjectId::CATALOG => Wanted::None,
            _ if self.deleted => Wanted::All,
            (Some(moment), _) => Wanted::Since(moment.serial.max(self.since.serial())),
            (_, Some(earlier)) => earlier.serial().map_or(Wanted::All, Wanted::Since),
            (None, None) => Wanted::None,
        }
    }

    fn covers(&self, path: &str) -> bool {
        path.starts_with(&self.prefix.path)
    }

    /// The folder that a path is listed under: the path up to and including the first delimiter after the prefix.
    fn folder_of<'p>(&self, path: &'p str) -> Option<&'p str> {
        let (start, delimiter) = (self.prefix.path.len(), self.delimiter?);
        path[start..].find(delimiter).map(|at| &path[..start + at + delimiter.len()])
    }
}

/// A link's page that has run out of room among hidden names. The next one begins again at the last name that it may see.
fn page_up_to(mut items: Vec<Listed>, last_seen: Option<(String, usize)>) -> Found {
    let Some((next, before)) = last_seen else { return Found::Torn };
    items.truncate(before);
    Found::Page { items, next: Some(next) }
}

/// The first path after all those that start with `folder`.
fn past(folder: &str) -> Option<String> {
    let stem = folder.trim_end_matches(char::MAX);
    let (at, last) = stem.char_indices().next_back()?;
    Some(format!("{}{}", &stem[..at], (last..=char::MAX).nth(1)?))
}
