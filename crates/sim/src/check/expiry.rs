//! Checks that a version expires only when its project's retention limits allow it.
//!
//! No run lasts the default thirty days, so only limits that a user sets during the run matter.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::{Found, Key, Op, Outcome, Setting, VersionNumber};

use super::verdict::{Verdict, require};
use crate::history::{Ask, Call, History, Told};

/// How far a header's timestamp can be from the true time. It may be 3 s from the members' clocks, and in a storm
/// those clocks may be 6 s off.
const STAMP_ERROR: Duration = Duration::from_secs(9);

/// Checks each read that was told that a version has expired.
pub fn nothing_goes_early(history: &History) -> Verdict {
    history.calls.iter().try_for_each(|call| match (&call.ask, &call.ended) {
        (Ask::Read { key, .. }, Some((ended, Ok(Told::Found(found, _))))) => require(
            !matches!(found.value, Found::Gone(number) if !may_have_expired(history, key, number, ended.at)),
            "no version expires early",
            || format!("u{} was told {:?} of {} at {:.4?}", call.user, found.value, key.path, ended.at),
        ),
        _ => Ok(()),
    })
}

/// Whether any retention limit that may have been set by the time `by` allows this version to have expired.
pub fn may_have_expired(history: &History, key: &Key, number: VersionNumber, by: Duration) -> bool {
    let changes = |call: &Call| match &call.ask {
        _ if call.began.at > by || matches!(call.outcome(), Some(Outcome::Refused(_))) => None,
        Ask::Administer(of, Op::Configure(changes)) if of.project == key.project => Some(changes.clone()),
        _ => None,
    };
    history.configurations().filter_map(changes).flatten().any(|change| {
        let successors = successors(history, key, number, by);
        // The error counts twice: the timestamp of the update that replaced the version may be early, and the
        // timestamp of the block that expired it may be late.
        let age = successors.iter().min().map(|first| by - *first + STAMP_ERROR * 2);
        match change {
            Setting::KeepVersions(Some(count)) => successors.len() as u64 > count,
            Setting::KeepSeconds(Some(limit)) => age.is_some_and(|age| age.as_secs() >= limit),
            _ => false,
        }
    })
}

/// The start times of the updates that made a later version of the file. An update whose outcome no user learnt is
/// included, since it may have made one.
fn successors(history: &History, key: &Key, number: VersionNumber, by: Duration) -> Vec<Duration> {
    let mut outcomes = BTreeMap::new();
    for call in &history.calls {
        let Call { ask, began, .. } = history.original(call);
        if began.at <= by && matches!(ask, Ask::Save(of, ..) | Ask::Delete(of, _) if of == key) {
            let outcome: &mut Option<Outcome> = outcomes.entry(*began).or_default();
            *outcome = outcome.or(call.outcome());
        }
    }
    let is_later = |outcome: &Option<_>| {
        outcome.is_none_or(|it| matches!(it, Outcome::Saved(later) if later.count() > number.count()))
    };
    outcomes.into_iter().filter(|(_, outcome)| is_later(outcome)).map(|(began, _)| began.at).collect()
}
