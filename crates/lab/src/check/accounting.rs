//! Checks that every version was made by one update, and that no update made two.
//!
//! A version that no update was told it made must come from an update that ended as `unknown`. Such an open update
//! may apply at any time after its start, once, if its condition holds. Each rule here holds for every correct
//! assignment of open updates to those versions, so none can raise a false alarm.

use std::collections::{HashMap, HashSet};

use keel_proof::VersionNumber;

use super::content::{Version, Versions};
use super::file::{Contents, File};
use super::tolerance::Tolerance;
use super::{Promise, Violation};
use crate::formats::history::{Operation, Outcome};

/// A version that no update was told it made.
struct UnattributedVersion<'a> {
    /// Only the count, if nobody saw the version.
    number: u64,
    contents: Contents,
    /// The update that made the version began by this time, when the version or a later one had been seen.
    begun_by_us: i64,
    shown_by: &'a Operation,
}

pub(super) fn check<'a>(
    file: &File<'a, '_>,
    versions: &Versions<'a>,
    tolerance: Tolerance,
    violations: &mut Vec<Violation<'a>>,
) {
    check_requests(file, violations);
    let answered: HashSet<_> = file
        .updates()
        .filter(|update| update.outcome != Outcome::Unknown)
        .filter_map(|update| update.request)
        .collect();
    let is_open = |update: &&Operation| {
        update.is_in_doubt() && update.request.is_none_or(|request| !answered.contains(&request))
    };
    let mut open: Vec<&Operation> = file.updates().filter(is_open).collect();
    let mut unexplained = Vec::new();
    for unattributed in unattributed_versions(versions, open.len(), tolerance) {
        let conditional =
            |update: &&Operation| update.details().if_version.is_some() && unattributed.fits(update);
        let known = matches!(unattributed.contents, Contents::Content(_));
        // A conditional update can explain no other version, so it is used first. Among the others, the latest to
        // begin can explain the fewest other versions.
        let found = open.iter().position(conditional);
        match found.or_else(|| known.then(|| open.iter().rposition(|update| unattributed.fits(update)))?) {
            Some(index) => drop(open.remove(index)),
            None if known => violations.push(unattributed.blame(file)),
            None => unexplained.push(unattributed),
        }
    }
    open.retain(|update| update.details().if_version.is_none());
    violations.extend(check_enough_updates(&unexplained, &open));
}

/// Checks that no request has two outcomes. The lab writes one line for each request, but another tool may write
/// more.
fn check_requests<'a>(file: &File<'a, '_>, violations: &mut Vec<Violation<'a>>) {
    let mut outcomes = HashMap::new();
    for update in
        file.updates().filter(|update| update.outcome != Outcome::Unknown && update.request.is_some())
    {
        let first = *outcomes.entry(update.request).or_insert(update);
        if (first.outcome, first.version) != (update.outcome, update.version) {
            violations.push(Promise::AtMostOnce.broken("one request had two outcomes", [update, first]));
        }
    }
}

/// The versions that no update was told it made, lowest first. They include the gaps between the versions that
/// were seen. A gap is cut short once it is longer than the open updates could fill.
fn unattributed_versions<'a>(
    versions: &Versions<'a>,
    open: usize,
    tolerance: Tolerance,
) -> Vec<UnattributedVersion<'a>> {
    let mut unattributed_versions = Vec::new();
    let mut earliest: Option<&Version> = None;
    let mut downward = versions.iter().rev().peekable();
    while let Some((&number, version)) = downward.next() {
        let first =
            *earliest.insert(earliest.filter(|e| e.first_seen_us < version.first_seen_us).unwrap_or(version));
        let begun_by_us = first.first_seen_us.saturating_add(tolerance.slack_us);
        if version.author.is_none() {
            unattributed_versions.push(UnattributedVersion {
                number,
                contents: version.contents,
                begun_by_us,
                shown_by: version.shown_by,
            });
        }
        let below = downward.peek().map_or(0, |(below, _)| **below);
        let gap = (VersionNumber(below).count() + 1..VersionNumber(number).count()).rev().take(open + 1);
        unattributed_versions.extend(gap.map(|count| UnattributedVersion {
            number: count,
            contents: Contents::Anything,
            begun_by_us,
            shown_by: version.shown_by,
        }));
    }
    unattributed_versions.reverse();
    unattributed_versions
}

/// Checks the versions whose bytes nobody saw: for each, enough open saves and deletes must have begun in time.
fn check_enough_updates<'a>(
    unattributed_versions: &[UnattributedVersion<'a>],
    open: &[&Operation],
) -> Option<Violation<'a>> {
    let mut open = open.iter().peekable();
    let (mut saves, mut deletes, mut either) = (0_i64, 0_i64, 0_i64);
    for unattributed in unattributed_versions {
        while let Some(update) = open.next_if(|update| update.start_us <= unattributed.begun_by_us) {
            if Contents::of_operation(update) == Contents::Delete {
                deletes += 1;
            } else {
                saves += 1;
            }
        }
        match unattributed.contents {
            Contents::Anything => either += 1,
            Contents::Delete => deletes -= 1,
            Contents::SomeContent | Contents::Content(_) => saves -= 1,
        }
        if saves < 0 || deletes < 0 || saves + deletes < either {
            // Nobody saw the versions in a gap, so the likely cause is an update that applied twice.
            let promise = if unattributed.contents == Contents::Anything {
                Promise::AtMostOnce
            } else {
                Promise::NothingForged
            };
            return Some(promise.broken(
                format!("no update is left to have made version {}", unattributed.number),
                [unattributed.shown_by],
            ));
        }
    }
    None
}

impl<'a> UnattributedVersion<'a> {
    fn fits(&self, update: &Operation) -> bool {
        update.start_us <= self.begun_by_us
            && update
                .details()
                .if_version
                .is_none_or(|latest| VersionNumber(latest).count() + 1 == VersionNumber(self.number).count())
            && Contents::of_operation(update).merge(self.contents).is_some()
    }

    /// Names the promise that was broken, when no open update explains this version's bytes.
    fn blame(&self, file: &File<'a, '_>) -> Violation<'a> {
        let number = self.number;
        let Some(sender) = file.updates().find(|update| Contents::of_operation(update) == self.contents)
        else {
            return Promise::NothingForged
                .broken(format!("version {number} holds bytes that nobody sent"), [self.shown_by]);
        };
        let (promise, whose) = match sender.outcome {
            Outcome::Refused | Outcome::Conflict | Outcome::Absent => {
                (Promise::HonestOutcomes, "was told it did not apply")
            }
            Outcome::Unknown if !sender.is_in_doubt() => {
                (Promise::HonestOutcomes, "was told it was not saved")
            }
            _ if sender.start_us > self.begun_by_us => (Promise::NothingForged, "had not yet begun"),
            _ => (Promise::AtMostOnce, "applied elsewhere, or named another version"),
        };
        promise.broken(
            format!("version {number} holds the bytes of an update that {whose}"),
            [self.shown_by, sender],
        )
    }
}
