//! A version goes only once its project's limits let it. No run lasts the default thirty days.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::{Found, Key, Op, Outcome, Setting, VersionNumber};

use super::{Verdict, require};
use crate::history::{Ask, Call, History, Told};

/// A stamp may be 3 s from the members' clocks, and in a storm those may be 6 s off.
const STAMP_ERROR: Duration = Duration::from_secs(9);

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

pub fn may_have_expired(history: &History, key: &Key, number: VersionNumber, by: Duration) -> bool {
    let changes = |call: &Call| match &call.ask {
        _ if call.began.at > by || matches!(call.outcome(), Some(Outcome::Refused(_))) => None,
        Ask::Administer(of, Op::Configure(changes)) if of.project == key.project => Some(changes.clone()),
        _ => None,
    };
    history.configurations().filter_map(changes).flatten().any(|change| {
        let successors = successors(history, key, number, by);
        // The stamp of the replacement may be behind, and that of the sweep ahead.
        let age = successors.iter().min().map(|first| by - *first + STAMP_ERROR * 2);
        match change {
            Setting::KeepVersions(Some(count)) => successors.len() as u64 > count,
            Setting::KeepSeconds(Some(limit)) => age.is_some_and(|age| age.as_secs() >= limit),
            _ => false,
        }
    })
}

/// When each update began that made a later version of the file, or may have for all that anyone was told.
fn successors(history: &History, key: &Key, number: VersionNumber, by: Duration) -> Vec<Duration> {
    let mut outcomes = BTreeMap::new();
    for call in &history.calls {
        let Call { ask, began, .. } = history.original(call);
        if began.at <= by && matches!(ask, Ask::Save(of, ..) | Ask::Delete(of, _) if of == key) {
            let outcome: &mut Option<Outcome> = outcomes.entry(*began).or_default();
            *outcome = outcome.or(call.outcome());
        }
    }
    let is_later =
        |outcome: &Option<_>| outcome.is_none_or(|it| matches!(it, Outcome::Saved(later) if later > number));
    outcomes.into_iter().filter(|(_, outcome)| is_later(outcome)).map(|(began, _)| began.at).collect()
}
