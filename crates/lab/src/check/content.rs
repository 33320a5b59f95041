//! Checks that everyone who sees a version sees the same content, and that it is what the version's author sent.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};

use keel_proof::VersionNumber;

use super::file::{Bytes, Contents, File, Observation, made_a_version};
use super::tolerance::Tolerance;
use super::{Promise, Violation};
use crate::formats::history::{Op, Operation, Outcome};

/// All that is known of one version.
pub(super) struct Version<'a> {
    /// The update that was told it made this version.
    pub author: Option<&'a Operation>,
    pub contents: Contents,
    /// The operation whose answer said the most about the version.
    pub shown_by: &'a Operation,
    pub first_seen_us: i64,
}

pub(super) type Versions<'a> = BTreeMap<u64, Version<'a>>;

/// The violation that the load itself found, when it compared an answer with what it had saved.
pub(super) fn check_by_load(operation: &Operation) -> Option<Violation<'_>> {
    let wrong = operation.details().wrong.as_ref()?;
    Some(Promise::NothingForged.broken(format!("the load found an answer wrong: {wrong}"), [operation]))
}

pub(super) fn check<'a>(
    file: &File<'a, '_>,
    tolerance: Tolerance,
    violations: &mut Vec<Violation<'a>>,
) -> Versions<'a> {
    let mut versions = Versions::new();
    let (made, seen): (Vec<&Observation>, Vec<_>) =
        file.observations.iter().partition(|each| made_a_version(each.by));
    for observation in made.into_iter().chain(seen) {
        violations.extend(check_alone(observation));
        if observation.version > 0 {
            let first = Version {
                author: Some(observation.by).filter(|by| made_a_version(by)),
                contents: observation.contents,
                shown_by: observation.by,
                first_seen_us: observation.by.end_us,
            };
            violations.extend(versions.entry(observation.version).or_insert(first).add_observation(
                observation,
                file,
                tolerance,
            ));
        }
    }
    check_ranges(file, &versions, violations);
    versions
}

/// Checks an answer against its own request, without regard to other operations.
fn check_alone<'a>(observation: &Observation<'a>) -> Option<Violation<'a>> {
    let Observation { by, version, .. } = *observation;
    let (condition, asked) = (by.details().if_version, by.details().asked);
    let (promise, what) = match by.outcome {
        Outcome::Ok if version == 0 && by.op != Op::List => (Promise::OneOrder, "a success names no version"),
        Outcome::Ok
            if by.op.is_update()
                && condition.is_some_and(|latest| !VersionNumber(version).follows(VersionNumber(latest))) =>
        {
            (Promise::AtMostOnce, "an update applied although its condition did not hold")
        }
        Outcome::Conflict if condition == Some(version) => {
            (Promise::HonestOutcomes, "a conflict with the very version that the update named")
        }
        Outcome::Conflict if condition.is_none() && (by.op != Op::Create || version == 0) => {
            (Promise::HonestOutcomes, "a conflict with no condition that could fail")
        }
        _ if version > 0 && asked.is_some_and(|asked| asked != version) => {
            (Promise::NothingForged, "a read was given another version than it asked for")
        }
        _ => return None,
    };
    Some(promise.broken(what, [by]))
}

impl<'a> Version<'a> {
    /// Adds what an observation shows of this version. Returns a violation if that contradicts what is known.
    fn add_observation(
        &mut self,
        observation: &Observation<'a>,
        file: &File<'a, '_>,
        tolerance: Tolerance,
    ) -> Option<Violation<'a>> {
        let Observation { by, version, contents, .. } = *observation;
        self.first_seen_us = self.first_seen_us.min(by.end_us);
        if let Some(author) = self.author {
            if made_a_version(by) && !same_request(author, by) {
                return Some(
                    Promise::NoConflictingVersions
                        .broken(format!("two updates made version {version}"), [by, author]),
                );
            }
            if by.end_us.saturating_add(tolerance.slack_us) < author.start_us {
                let what = format!("version {version} was seen before its update began");
                return Some(Promise::NothingForged.broken(what, [by, author]));
            }
        }
        let Some(both) = self.contents.merge(contents) else {
            let was_sent = |contents: Contents| {
                file.updates().any(|update| Contents::of_operation(update).merge(contents).is_some())
            };
            let forked = was_sent(contents) && was_sent(self.contents);
            let promise = if forked { Promise::NoConflictingVersions } else { Promise::NothingForged };
            return Some(
                promise.broken(format!("version {version} is two different things"), [by, self.shown_by]),
            );
        };
        if both != self.contents {
            (self.contents, self.shown_by) = (both, by);
        }
        None
    }
}

pub(super) fn same_request(a: &Operation, b: &Operation) -> bool {
    std::ptr::eq(a, b) || (a.request.is_some() && a.request == b.request)
}

/// Checks the reads of ranges. A history holds hashes and no bytes, so a range can be compared only with the
/// version's length, with the whole version, and with other reads of the same range.
fn check_ranges<'a>(file: &File<'a, '_>, versions: &Versions<'a>, violations: &mut Vec<Violation<'a>>) {
    let mut earlier = HashMap::new();
    for read in file.operations.iter().filter(|each| each.op == Op::ReadRange && each.outcome == Outcome::Ok)
    {
        let (Some(number), Some(offset), Some(size @ 1..)) = (read.version, read.details().offset, read.size)
        else {
            continue;
        };
        let mut forged =
            |what: &str, other| violations.push(Promise::NothingForged.broken(what, [*read, other]));
        if let Some(Version {
            contents: Contents::Content(Bytes { hash, size: Some(whole) }),
            shown_by,
            ..
        }) = versions.get(&number)
        {
            if offset.saturating_add(size) > *whole {
                forged("a range goes past the end of its version", shown_by);
            } else if size == *whole && read.hash.is_some_and(|read| read != *hash) {
                forged("a range of all of a version differs from it", shown_by);
            }
        }
        match earlier.entry((number, offset, size)) {
            Entry::Vacant(entry) => drop(entry.insert(*read)),
            Entry::Occupied(entry) if entry.get().hash != read.hash => {
                forged("one range had two contents", entry.get())
            }
            Entry::Occupied(_) => {}
        }
    }
}
