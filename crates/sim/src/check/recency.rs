//! Checks that reads never go backward, and that a fresh read reflects every saved update.
//!
//! Most answers put a ceiling on a file's version numbers: "this is the latest", "there is no version 7", or a
//! listing without the file. A ceiling must not be below a version that was seen before the call began. For a
//! plain read, only what the same user saw counts. For a fresh read or an update, what any user saw counts.

use std::collections::BTreeSet;

use keel_client::core::Recency;
use keel_proof::{Found, Key, VersionNumber};

use super::observation::{Observation, Updates, listed};
use super::order::Ledger;
use super::verdict::{Verdict, require};
use crate::history::{Ask, Call, History, Moment, Told};

/// An answer's claim that the file had no version above `number`.
pub struct Ceiling<'a> {
    /// The call that got the answer. For a retry it is the first attempt, since the outcome may date from then.
    call: &'a Call,
    key: Key,
    number: VersionNumber,
}

/// Every ceiling that the answers in the history imply.
pub fn ceilings<'a>(
    history: &'a History,
    observations: &[Observation<'a>],
    ledger: &Ledger,
    updates: &Updates,
) -> Vec<Ceiling<'a>> {
    let latest = observations.iter().filter(|observation| observation.latest);
    let mut ceilings: Vec<_> = latest
        .map(|seen| Ceiling { call: history.original(seen.call), key: seen.key.clone(), number: seen.number })
        .collect();
    let files: BTreeSet<&Key> = ledger.keys().map(|(key, _)| key).collect();
    for call in &history.calls {
        let Some((ended, Ok(Told::Found(found, _)))) = &call.ended else { continue };
        match (&call.ask, &found.value) {
            (Ask::Read { key, version: Some(asked), .. }, Found::Version(None))
                if asked.count() > 0 && !may_be_of_another_era(key, *asked, observations) =>
            {
                ceilings.push(Ceiling { call, key: key.clone(), number: VersionNumber(asked.0 - 1) });
            }
            (Ask::List(project, _), Found::Page { next: None, .. }) => {
                let omitted =
                    |key: &&&Key| key.project == *project && listed(found).all(|(path, _)| path != key.path);
                for &key in files.iter().filter(omitted) {
                    let number = last_delete(key, *ended, ledger, updates);
                    ceilings.extend(number.map(|number| Ceiling { call, key: key.clone(), number }));
                }
            }
            _ => {}
        }
    }
    ceilings
}

/// Whether the file's version with the count of `asked` may have another number, so that `asked` names none.
fn may_be_of_another_era(key: &Key, asked: VersionNumber, observations: &[Observation]) -> bool {
    let numbers = || observations.iter().filter(|seen| seen.key == *key).map(|seen| seen.number);
    let below = numbers().filter(|number| number.count() <= asked.count()).max().unwrap_or_default();
    let above = numbers().filter(|number| number.count() >= asked.count()).min();
    below.era() != asked.era() || above.is_some_and(|above| above.era() != asked.era())
}

/// The highest version number that the file can have had, given that it was absent at `by`: that of its last
/// delete. `None` if a delete may have applied without any user learning its number.
fn last_delete(key: &Key, by: Moment, ledger: &Ledger, updates: &Updates) -> Option<VersionNumber> {
    let deletes = updates
        .iter()
        .filter(|(_, update)| update.began < by && matches!(&update.ask, Ask::Delete(of, _) if of == key));
    let mut last = VersionNumber(0);
    for (request, update) in deletes {
        match ledger.iter().find(|(_, made_by)| *made_by == request) {
            Some(((_, number), _)) => last = last.max(*number),
            None if update.outcome().is_none() => return None,
            None => {}
        }
    }
    Some(last)
}

pub fn never_backward(observations: &[Observation], ceilings: &[Ceiling]) -> Verdict {
    ceilings.iter().try_for_each(|ceiling| {
        let own = observations.iter().filter(|observation| observation.call.user == ceiling.call.user);
        ceiling.check("never backward", own)
    })
}

pub fn fresh(observations: &[Observation], ceilings: &[Ceiling]) -> Verdict {
    let mut fresh =
        ceilings.iter().filter(|ceiling| !matches!(ceiling.call.ask.recency(), Some(Recency::Within(_))));
    fresh.try_for_each(|ceiling| ceiling.check("fresh reads and updates see every save", observations.iter()))
}

impl Ceiling<'_> {
    /// Fails if an observation of a version above the ceiling ended before the ceiling's call began.
    fn check<'a>(
        &self,
        promise: &'static str,
        observations: impl Iterator<Item = &'a Observation<'a>>,
    ) -> Verdict {
        let Call { user, ask, began, .. } = self.call;
        let mut earlier = observations.filter(|seen| seen.number > self.number && seen.ended < *began);
        earlier.try_for_each(|seen| {
            require(seen.key != self.key, promise, || {
                format!(
                    "{seen}; at {:.4?} u{user} asked {ask:?}, and was shown at most {}",
                    began.at, self.number
                )
            })
        })
    }
}
