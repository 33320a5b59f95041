//! Checks that no answer comes from a state that is too old.
//!
//! An update or a fresh read must reflect every version that anyone had seen before it began. A plain read must
//! reflect what its own user had seen, and what anyone saw longer ago than reads may lag. Since the versions are
//! numbered, and none is seen before its update began, the first rule is linearizability.

use std::collections::HashMap;

use super::file::{File, Observation, made_a_version};
use super::tolerance::Tolerance;
use super::{Promise, Violation};
use crate::formats::history::{Op, Phase};

/// Each observation that raised the highest version seen so far, in the order in which they ended.
#[derive(Default)]
struct Highest<'a>(Vec<Observation<'a>>);

/// The file's observations must be sorted by the end of their operations.
pub(super) fn check<'a>(file: &File<'a, '_>, tolerance: Tolerance, violations: &mut Vec<Violation<'a>>) {
    let mut by_anyone = Highest::default();
    let mut by_user: HashMap<_, Highest> = HashMap::new();
    // The audit is a new client, even if it has the number of an earlier user.
    let user = |observation: &Observation| (observation.by.user, observation.by.phase == Phase::Audit);
    for observation in &file.observations {
        let began = observation.by.start_us;
        let by_itself = by_user.entry(user(observation)).or_default();
        let settled = began.saturating_sub(tolerance.slack_us);
        let (promise, must_reflect) = if observation.is_fresh() {
            (promise_of_fresh(observation), Some(settled))
        } else {
            (Promise::BoundedStaleness, tolerance.lag_us.map(|lag| settled.saturating_sub(lag)))
        };
        let own = by_itself.missed_by(observation, began);
        if let Some(missed) = own.filter(|_| !observation.by.op.is_update()) {
            violations.push(violation(Promise::NeverBackward, observation, missed));
        }
        if let Some(missed) = must_reflect.and_then(|time| by_anyone.missed_by(observation, time)) {
            violations.push(violation(promise, observation, missed));
        } else if let Some(missed) = own.filter(|_| observation.is_fresh()) {
            violations.push(violation(promise, observation, missed));
        }
        by_itself.raise(observation);
        by_anyone.raise(observation);
    }
}

fn promise_of_fresh(observation: &Observation) -> Promise {
    if made_a_version(observation.by) {
        Promise::OneOrder
    } else if observation.by.op.is_update() {
        Promise::HonestOutcomes
    } else if observation.by.phase == Phase::Audit {
        Promise::NothingLost
    } else {
        Promise::FreshReads
    }
}

fn violation<'a>(promise: Promise, observation: &Observation<'a>, missed: &Observation<'a>) -> Violation<'a> {
    let what = match observation.version {
        0 if observation.by.op == Op::List => "a listing left out a file".into(),
        0 => "an answer found nothing".into(),
        version if made_a_version(observation.by) => format!("an update made version {version}"),
        version => format!("an answer gave version {version} as the latest"),
    };
    promise.broken(
        format!("{what}, after version {} had been seen", missed.version),
        [observation.by, missed.by],
    )
}

impl<'a> Highest<'a> {
    fn raise(&mut self, observation: &Observation<'a>) {
        if observation.version > self.0.last().map_or(0, |highest| highest.version) {
            self.0.push(*observation);
        }
    }

    /// An observation that ended before `time`, of a version above the ceiling of `later`.
    fn missed_by(&self, later: &Observation, time: i64) -> Option<&Observation<'a>> {
        let before = &self.0[..self.0.partition_point(|observation| observation.by.end_us < time)];
        before.last().filter(|highest| highest.version > later.ceiling)
    }
}
