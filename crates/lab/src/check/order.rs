//! No answer comes from a state older than one that it must reflect.
//!
//! An update or a fresh read must reflect every version that anyone had seen before it began. A plain read
//! must reflect what its own user had seen, and what anyone saw longer ago than reads may lag. Since the
//! versions are numbered, and none is seen before its update began, that is linearizability.

use std::collections::HashMap;

use super::file::{File, Sighting, made_a_version};
use super::{Breach, Promise, Tolerance};
use crate::formats::history::{Op, Phase};

/// The sightings that each raised the highest version seen, in the order of their ends.
#[derive(Default)]
struct Highest<'a>(Vec<Sighting<'a>>);

/// The sightings must be in the order of their ends.
pub(super) fn check<'a>(file: &File<'a, '_>, tolerance: Tolerance, breaches: &mut Vec<Breach<'a>>) {
    let mut by_anyone = Highest::default();
    let mut by_user: HashMap<_, Highest> = HashMap::new();
    // The audit is a new client, whatever it calls itself.
    let user = |sighting: &Sighting| (sighting.by.user, sighting.by.phase == Phase::Audit);
    for sighting in &file.sightings {
        let began = sighting.by.start_us;
        let by_itself = by_user.entry(user(sighting)).or_default();
        let settled = began.saturating_sub(tolerance.slack_us);
        let (promise, must_reflect) = if sighting.is_fresh() {
            (promise_of_fresh(sighting), Some(settled))
        } else {
            (Promise::BoundedStaleness, tolerance.lag_us.map(|lag| settled.saturating_sub(lag)))
        };
        let own = by_itself.missed_by(sighting, began);
        if let Some(missed) = own.filter(|_| !sighting.by.op.is_update()) {
            breaches.push(breach(Promise::NeverBackward, sighting, missed));
        }
        if let Some(missed) = must_reflect.and_then(|time| by_anyone.missed_by(sighting, time)) {
            breaches.push(breach(promise, sighting, missed));
        } else if let Some(missed) = own.filter(|_| sighting.is_fresh()) {
            breaches.push(breach(promise, sighting, missed));
        }
        by_itself.raise(sighting);
        by_anyone.raise(sighting);
    }
}

fn promise_of_fresh(sighting: &Sighting) -> Promise {
    if made_a_version(sighting.by) {
        Promise::OneOrder
    } else if sighting.by.op.is_update() {
        Promise::HonestOutcomes
    } else if sighting.by.phase == Phase::Audit {
        Promise::NothingLost
    } else {
        Promise::FreshReads
    }
}

fn breach<'a>(promise: Promise, sighting: &Sighting<'a>, missed: &Sighting<'a>) -> Breach<'a> {
    let what = match sighting.version {
        0 if sighting.by.op == Op::List => "a listing left out a file".into(),
        0 => "an answer found nothing".into(),
        version if made_a_version(sighting.by) => format!("an update made version {version}"),
        version => format!("an answer gave version {version} as the latest"),
    };
    promise
        .broken(format!("{what}, after version {} had been seen", missed.version), [sighting.by, missed.by])
}

impl<'a> Highest<'a> {
    fn raise(&mut self, sighting: &Sighting<'a>) {
        if sighting.version > self.0.last().map_or(0, |highest| highest.version) {
            self.0.push(*sighting);
        }
    }

    /// A sighting that ended before `time`, of a version that `later` denies.
    fn missed_by(&self, later: &Sighting, time: i64) -> Option<&Sighting<'a>> {
        let before = &self.0[..self.0.partition_point(|sighting| sighting.by.end_us < time)];
        before.last().filter(|highest| highest.version > later.ceiling)
    }
}
