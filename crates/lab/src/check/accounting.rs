//! Every version was made by one update, and no update made two.
//!
//! A version that no update was told it made must be the work of one that ended as `unknown`. Such an
//! update may apply at any time after its start, once, if its condition holds. Each rule here is one that
//! any true assignment of those updates to those versions would meet.

use std::collections::{HashMap, HashSet};

use super::content::{Version, Versions};
use super::file::{File, Holds};
use super::{Breach, Promise, Tolerance};
use crate::formats::history::{Operation, Outcome};

/// A version without an author.
struct Orphan<'a> {
    number: u64,
    holds: Holds,
    /// Its update began by this time, when it or a later version had been seen.
    begun_by_us: i64,
    witness: &'a Operation,
}

pub(super) fn check<'a>(
    file: &File<'a, '_>,
    versions: &Versions<'a>,
    tolerance: Tolerance,
    breaches: &mut Vec<Breach<'a>>,
) {
    check_requests(file, breaches);
    let answered: HashSet<_> = file
        .updates()
        .filter(|update| update.outcome != Outcome::Unknown)
        .filter_map(|update| update.request)
        .collect();
    let is_open = |update: &&Operation| {
        update.outcome == Outcome::Unknown
            && update.request.is_none_or(|request| !answered.contains(&request))
    };
    let mut open: Vec<&Operation> = file.updates().filter(is_open).collect();
    let mut unexplained = Vec::new();
    for orphan in orphans(versions, open.len(), tolerance) {
        let conditional = |update: &&Operation| update.details().if_version.is_some() && orphan.fits(update);
        let known = matches!(orphan.holds, Holds::Content(_));
        // A conditional update fits nowhere else, and the latest to begin fits the fewest other places.
        let found = open.iter().position(conditional);
        match found.or_else(|| known.then(|| open.iter().rposition(|update| orphan.fits(update)))?) {
            Some(index) => drop(open.remove(index)),
            None if known => breaches.push(orphan.blame(file)),
            None => unexplained.push(orphan),
        }
    }
    open.retain(|update| update.details().if_version.is_none());
    breaches.extend(check_supply(&unexplained, &open));
}

/// The contract gives a request one line. A history that gives it more must give it one fate.
fn check_requests<'a>(file: &File<'a, '_>, breaches: &mut Vec<Breach<'a>>) {
    let mut fates = HashMap::new();
    for update in
        file.updates().filter(|update| update.outcome != Outcome::Unknown && update.request.is_some())
    {
        let first = *fates.entry(update.request).or_insert(update);
        if (first.outcome, first.version) != (update.outcome, update.version) {
            breaches.push(Promise::AtMostOnce.broken("one request had two outcomes", [update, first]));
        }
    }
}

/// Lowest first. A gap is cut short once it is more than the open updates could fill.
fn orphans<'a>(versions: &Versions<'a>, open: usize, tolerance: Tolerance) -> Vec<Orphan<'a>> {
    let mut orphans = Vec::new();
    let mut earliest: Option<&Version> = None;
    let mut downward = versions.iter().rev().peekable();
    while let Some((&number, version)) = downward.next() {
        let first =
            *earliest.insert(earliest.filter(|e| e.first_seen_us < version.first_seen_us).unwrap_or(version));
        let begun_by_us = first.first_seen_us.saturating_add(tolerance.slack_us);
        if version.author.is_none() {
            orphans.push(Orphan { number, holds: version.holds, begun_by_us, witness: version.shown_by });
        }
        let below = downward.peek().map_or(0, |(below, _)| **below);
        let gap = (below + 1..number).rev().take(open + 1);
        orphans.extend(gap.map(|number| Orphan {
            number,
            holds: Holds::Anything,
            begun_by_us,
            witness: version.shown_by,
        }));
    }
    orphans.reverse();
    orphans
}

/// For versions whose bytes nobody saw: enough open saves and deletes must have begun in time for each.
fn check_supply<'a>(orphans: &[Orphan<'a>], open: &[&Operation]) -> Option<Breach<'a>> {
    let mut open = open.iter().peekable();
    let (mut saves, mut deletes, mut either) = (0_i64, 0_i64, 0_i64);
    for orphan in orphans {
        while let Some(update) = open.next_if(|update| update.start_us <= orphan.begun_by_us) {
            *if Holds::in_line(update) == Holds::Delete { &mut deletes } else { &mut saves } += 1;
        }
        match orphan.holds {
            Holds::Anything => either += 1,
            Holds::Delete => deletes -= 1,
            Holds::SomeContent | Holds::Content(_) => saves -= 1,
        }
        if saves < 0 || deletes < 0 || saves + deletes < either {
            // Nobody saw a gap, so the likely cause is an update that applied twice.
            let promise =
                if orphan.holds == Holds::Anything { Promise::AtMostOnce } else { Promise::NothingForged };
            return Some(promise.broken(
                format!("no update is left to have made version {}", orphan.number),
                [orphan.witness],
            ));
        }
    }
    None
}

impl<'a> Orphan<'a> {
    fn fits(&self, update: &Operation) -> bool {
        update.start_us <= self.begun_by_us
            && update.details().if_version.is_none_or(|latest| latest == self.number - 1)
            && Holds::in_line(update).and(self.holds).is_some()
    }

    /// For bytes that no open update explains.
    fn blame(&self, file: &File<'a, '_>) -> Breach<'a> {
        let number = self.number;
        let Some(sender) = file.updates().find(|update| Holds::in_line(update) == self.holds) else {
            return Promise::NothingForged
                .broken(format!("version {number} holds bytes that nobody sent"), [self.witness]);
        };
        let (promise, whose) = match sender.outcome {
            Outcome::Refused | Outcome::Conflict | Outcome::Absent => {
                (Promise::HonestOutcomes, "was told it did not apply")
            }
            _ if sender.start_us > self.begun_by_us => (Promise::NothingForged, "had not yet begun"),
            _ => (Promise::AtMostOnce, "applied elsewhere, or named another version"),
        };
        promise.broken(
            format!("version {number} holds the bytes of an update that {whose}"),
            [self.witness, sender],
        )
    }
}
