//! Reduces a history to observations: which user learnt of which version of which file, and when.

use std::collections::BTreeMap;
use std::fmt;

use keel_proof::{Found, Key, Listed, Outcome, ProjectId, RequestId, Version, VersionNumber};

use crate::history::{Ask, Call, History, Moment, Told};

/// The call that signed each request.
pub type Updates<'a> = BTreeMap<RequestId, &'a Call>;

/// A user was told that a file has this version. The number 0 means that the file has no version.
#[derive(Clone)]
pub struct Observation<'a> {
    pub call: &'a Call,
    pub ended: Moment,
    pub key: Key,
    pub number: VersionNumber,
    /// The request that made the version, if the user was told.
    pub request: Option<RequestId>,
    /// Whether the answer claimed that this version is the file's latest.
    pub latest: bool,
}

pub fn updates(history: &History) -> Updates<'_> {
    history.calls.iter().filter_map(|call| Some((call.signed.as_ref()?.request_key().id, call))).collect()
}

pub fn all(history: &History) -> Vec<Observation<'_>> {
    let observations = history.calls.iter().flat_map(|call| of_call(history, call).unwrap_or_default());
    observations.filter(|observation| observation.key.project != ProjectId::CATALOG).collect()
}

fn of_call<'a>(history: &'a History, call: &'a Call) -> Option<Vec<Observation<'a>>> {
    let (original, ended) = (history.original(call), call.ended.as_ref()?.0);
    let observation = |key: &Key, number, request, latest| Observation {
        call,
        ended,
        key: key.clone(),
        number,
        request,
        latest,
    };
    let of = |key: &Key, version: &Version, latest| {
        observation(key, version.number, Some(version.request), latest)
    };
    let none = |key| observation(key, VersionNumber(0), None, true);
    Some(match (&original.ask, call.told()?) {
        (Ask::Save(key, ..) | Ask::Delete(key, _), Told::Outcome(outcome)) => match outcome.value {
            Outcome::Saved(number) => {
                vec![observation(key, number, Some(original.signed.as_ref()?.request_key().id), true)]
            }
            Outcome::Conflict { latest, .. } | Outcome::Absent(latest) => {
                vec![observation(key, latest, None, true)]
            }
            Outcome::Refused(_) | Outcome::Applied(_) | Outcome::Repeated(_) => return None,
        },
        (Ask::Read { key, version: asked, .. }, Told::Found(found, _)) => match &found.value {
            Found::Version(Some(version)) => vec![of(key, version, asked.is_none())],
            _ => Vec::from_iter(asked.is_none().then(|| none(key))),
        },
        (Ask::History(key, _), Told::Found(found, _)) => match &found.value {
            Found::History(versions, _) if !versions.is_empty() => {
                versions.iter().enumerate().map(|(nth, version)| of(key, version, nth == 0)).collect()
            }
            _ => vec![none(key)],
        },
        (Ask::List(project, _), Told::Found(found, _)) => {
            listed(found).map(|(path, version)| of(&Key::new(*project, path), version, true)).collect()
        }
        _ => return None,
    })
}

/// The files in a page of a listing, each with its path and latest version.
pub fn listed(found: &Found) -> impl Iterator<Item = (&str, &Version)> {
    let items = if let Found::Page { items, .. } = found { &items[..] } else { &[] };
    items.iter().filter_map(|item| match item {
        Listed::File { path, version } => Some((path.as_str(), version)),
        Listed::Folder { .. } => None,
    })
}

impl fmt::Display for Observation<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "u{} saw version {} of {} at {:.4?}",
            self.call.user, self.number, self.key.path, self.ended.at
        )
    }
}
