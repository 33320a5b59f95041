//! Checks whether all the claims of a record can be true at once.
//!
//! The final histories give each file's single order of versions. Each command has a window in that order. It
//! starts at the latest version that anyone had seen when the command started, and ends before the first save that
//! started after the command had ended.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use serde_json::{Value, json};

use super::claims::{self, Claim, Content, Seen, Update};
use super::record::{Ask, Condition, Event, Record};

#[derive(Debug)]
pub struct Broken {
    pub rule: &'static str,
    /// A path, or a word in the `Ask` of the commands that matter.
    pub subject: String,
    evidence: String,
}

impl fmt::Display for Broken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({}): {}", self.rule, self.subject, self.evidence)
    }
}

fn require(
    holds: bool,
    rule: &'static str,
    subject: &str,
    evidence: impl fmt::Display,
) -> Result<(), Broken> {
    if holds { Ok(()) } else { Err(Broken { rule, subject: subject.into(), evidence: evidence.to_string() }) }
}

struct Checker<'a> {
    record: &'a Record,
    /// In the order in which the commands ended.
    claims: &'a [(&'a Event, Claim)],
    /// For each file, the commands that showed its versions, with a number that each has surely seen.
    sightings: BTreeMap<&'a str, Vec<(&'a Event, u64)>>,
}

pub fn check(record: &Record) -> Result<(), Broken> {
    let with_claims = |event| claims::of(event).into_iter().map(move |claim| (event, claim));
    let mut claims = Vec::from_iter(record.events.iter().flat_map(with_claims));
    claims.sort_by_key(|(event, _)| event.end);
    let mut checker = Checker { record, claims: &claims, sightings: BTreeMap::new() };
    claims.iter().try_for_each(|(event, claim)| checker.check(event, claim))?;
    record.histories.keys().try_for_each(|path| checker.check_authorship(path))
}

impl<'a> Checker<'a> {
    fn check(&mut self, event: &'a Event, claim: &'a Claim) -> Result<(), Broken> {
        match claim {
            Claim::Wrong(rule) => require(false, rule, "no file", event),
            Claim::Update(Update { path, number, .. }) => {
                self.sightings.entry(path).or_default().extend(number.map(|number| (event, number)));
                Ok(())
            }
            Claim::Latest(path, seen) => {
                let lowest = self.window(event, path).find(|number| self.looks(path, *number, seen));
                self.sightings.entry(path).or_default().extend(lowest.map(|number| (event, number)));
                require(
                    lowest.is_some(),
                    "an answer is stale, or was never true",
                    path,
                    format_args!("{seen:?}: {event}"),
                )
            }
            Claim::Version(path, number, size) => {
                let holds = *number <= self.last(path) && self.size(path, *number) == *size;
                require(holds, "two versions have one number", path, event)
            }
            Claim::NeverSaved(path, size) => require(
                !self.has_had(path, Some(*size)),
                "a save applied after it was said not to",
                path,
                event,
            ),
            Claim::Total(paths, bytes) => {
                require(self.totals(event, paths).contains(bytes), "a total was never true", &paths[0], event)
            }
            Claim::Assigned(..) => Ok(()),
            Claim::Had(name, values) => {
                let holds = self.possible_values(event, name).iter().any(|value| values.contains(value));
                require(holds, "a setting or a right was undone, or never given", name, event)
            }
            Claim::Takeovers(count) => {
                let orders = || self.record.events.iter().filter(|it| matches!(it.ask, Ask::SetOwner));
                let least = orders().filter(|it| !it.is_unknown() && it.end < event.start).count();
                let most = orders().filter(|it| it.start < event.end).count();
                require(
                    (least..=most).contains(count),
                    "the members do not see each takeover once",
                    "SetOwner",
                    event,
                )
            }
            Claim::Gone(name, is_gone) => {
                let is_contradicted = |(_, it): &(_, Claim)| matches!(it, Claim::Gone(other, gone) if other == name && gone != is_gone);
                let may_remove = |it: &Event| {
                    matches!(&it.ask, Ask::RemoveProject(other) if other == name)
                        && (it.is_unknown() || it.code == Some(0))
                };
                require(
                    !self.claims.iter().any(is_contradicted),
                    "a project is neither whole nor gone",
                    name,
                    event,
                )?;
                require(
                    !is_gone || self.record.events.iter().any(may_remove),
                    "a refused removal happened",
                    name,
                    event,
                )
            }
        }
    }

    fn last(&self, path: &str) -> u64 {
        self.record.histories[path].len() as u64
    }

    /// `None` for a delete, and for version 0, which is the file before its first save.
    fn size(&self, path: &str, number: u64) -> Option<u64> {
        self.record.histories[path].get(number.checked_sub(1)? as usize)?.size
    }

    fn has_had(&self, path: &str, size: Option<u64>) -> bool {
        size.is_some() && self.record.histories[path].iter().any(|version| version.size == size)
    }

    /// The versions that may have been the latest during a command. A read with `--max-stale` is bound only by
    /// what its own profile has seen.
    fn window(&self, event: &Event, path: &str) -> RangeInclusive<u64> {
        let binds = |earlier: &Event| {
            earlier.end < event.start
                && (earlier.profile == event.profile || !event.line.contains("--max-stale"))
        };
        let seen = self.sightings.get(path).into_iter().flatten().filter(|(earlier, _)| binds(earlier));
        let later = self.updates(path).filter(|(later, _)| event.end < later.start && !event.is_unknown());
        let before_later = later.filter_map(|(_, update)| Some(update.number? - 1));
        seen.map(|(_, number)| *number).max().unwrap_or(0)..=before_later.fold(self.last(path), u64::min)
    }

    fn updates(&self, path: &str) -> impl Iterator<Item = (&'a Event, &'a Update)> {
        self.claims.iter().filter_map(move |(event, claim)| match claim {
            Claim::Update(update) if update.path == path => Some((*event, update)),
            _ => None,
        })
    }

    fn looks(&self, path: &str, latest: u64, seen: &Seen) -> bool {
        match seen {
            Seen::Number(number) => latest == *number,
            Seen::Size(size) => self.size(path, latest) == *size,
            Seen::Fails(condition) => !self.meets(path, latest, condition),
            Seen::Lacks(number) => latest < *number || self.size(path, *number).is_none(),
        }
    }

    fn meets(&self, path: &str, latest: u64, condition: &Condition) -> bool {
        let size = self.size(path, latest);
        match condition {
            Condition::Always => true,
            Condition::Absent => size.is_none(),
            Condition::Live => size.is_some(),
            Condition::Version(number) => latest == *number,
            Condition::AbsentOrOneOf(sizes) => size.is_none_or(|size| sizes.contains(&size)),
        }
    }

    fn totals(&self, event: &Event, paths: &[String]) -> BTreeSet<u64> {
        paths.iter().fold([0].into(), |totals: BTreeSet<u64>, path| {
            let sizes = self.window(event, path).map(|number| self.size(path, number).unwrap_or(0));
            sizes.flat_map(|size| totals.iter().map(move |total| total + size)).collect()
        })
    }

    /// The values that a read may find: each that no confirmed change had wholly replaced when the read started.
    fn possible_values(&self, read: &Event, name: &str) -> Vec<Value> {
        let changes = Vec::from_iter(self.claims.iter().filter_map(|(event, claim)| match claim {
            Claim::Assigned(changed, value, is_certain) if *changed == name => {
                Some((event.start, if *is_certain { event.end } else { u64::MAX }, value.clone()))
            }
            _ => None,
        }));
        let replaced_before =
            changes.iter().filter(|(_, end, _)| *end < read.start).map(|(start, ..)| *start).max();
        let at_first = if name == "keep_seconds" { json!(30 * 24 * 3600) } else { Value::Null };
        let possible = |(start, end, _): &(u64, u64, _)| *start < read.end && Some(*end) > replaced_before;
        changes.into_iter().chain([(0, 0, at_first)]).filter(possible).map(|(.., value)| value).collect()
    }

    /// Pairs the file's versions with the updates that made them. Each confirmed update needs its own version, and
    /// each version needs its own update, since an update with an unknown outcome applies at most once.
    fn check_authorship(&self, path: &str) -> Result<(), Broken> {
        let mut updates = Vec::from_iter(self.updates(path));
        updates.sort_by_key(|(_, update)| !update.is_confirmed);
        let candidates =
            Vec::from_iter(updates.iter().map(|(event, update)| self.could_have_made(event, update)));
        let mut makers = BTreeMap::new();
        for (index, (event, update)) in updates.iter().enumerate() {
            let is_paired = pair(index, &candidates, &mut makers, &mut BTreeSet::new());
            require(
                is_paired || !update.is_confirmed,
                "a confirmed update is lost, or broke its condition",
                path,
                event,
            )?;
        }
        let unpaired = Vec::from_iter((1..=self.last(path)).filter(|number| !makers.contains_key(number)));
        require(unpaired.is_empty(), "no command accounts for a version", path, format_args!("{unpaired:?}"))
    }

    fn could_have_made(&self, event: &Event, update: &Update) -> Vec<u64> {
        let Update { path, content, condition, number: told, .. } = update;
        let fits = |number: &u64| {
            let (size, replaced) = (self.size(path, *number), self.size(path, number - 1));
            let has_content = match content {
                Content::Text(text) => size == Some(*text),
                Content::CopyOf(source, Some(version)) => {
                    size.is_some() && size == self.size(source, *version)
                }
                Content::CopyOf(source, None) if source == path => self.has_had(source, size),
                Content::CopyOf(source, None) => {
                    size.is_some()
                        && self.window(event, source).any(|version| self.size(source, version) == size)
                }
                Content::Delete => size.is_none() && replaced.is_some(),
                Content::MovedTo(destination) => size.is_none() && self.has_had(destination, replaced),
            };
            has_content
                && told.is_none_or(|told| told == *number)
                && self.meets(path, number - 1, condition)
                && self.record.histories[path][*number as usize - 1].author == event.user
        };
        self.window(event, path).skip(1).filter(fits).collect()
    }
}

/// One step of bipartite matching: finds this update a version, moving other updates to other versions if need be.
fn pair(
    update: usize,
    candidates: &[Vec<u64>],
    makers: &mut BTreeMap<u64, usize>,
    tried: &mut BTreeSet<u64>,
) -> bool {
    candidates[update].iter().any(|number| {
        let is_free = tried.insert(*number)
            && makers.get(number).copied().is_none_or(|other| pair(other, candidates, makers, tried));
        if is_free {
            makers.insert(*number, update);
        }
        is_free
    })
}
