//! Checks that an update applies at most once, however often it is retried, and only if its condition holds.

use std::collections::BTreeMap;

use keel_client::Error;
use keel_proof::{Condition, Outcome};

use super::observation::Updates;
use super::order::Ledger;
use super::verdict::{Verdict, require};
use crate::history::{Ask, History};

const PROMISE: &str = "at most once";

pub fn at_most_once(history: &History, ledger: &Ledger, updates: &Updates) -> Verdict {
    let mut applied = BTreeMap::new();
    for ((key, number), request) in ledger {
        let twice = applied.insert(*request, *number);
        require(twice.is_none(), PROMISE, || {
            format!("one request made versions {twice:?} and {number} of {key:?}")
        })?;

        // If nobody saw the version before this one, its era is not known.
        let earlier = ledger.range(..(key.clone(), *number)).next_back();
        let before = earlier.filter(|((of, before), _)| of == key && number.follows(*before));
        let replaced = before.map(|(_, request)| &updates[request].ask);
        let held = match updates[request].ask {
            Ask::Save(.., Condition::Version(named)) | Ask::Delete(_, Condition::Version(named)) => {
                number.follows(named) && before.is_none_or(|((_, before), _)| named == *before)
            }
            Ask::Save(.., Condition::Absent) => !matches!(replaced, Some(Ask::Save(..))),
            _ => true,
        };
        require(held, "conditions hold", || {
            format!("version {number} of {key:?} is {:?}", updates[request].ask)
        })?;
    }

    let mut first_outcomes = BTreeMap::new();
    for call in &history.calls {
        let Some(request) = history.original(call).signed.as_ref().map(|signed| signed.request_key().id)
        else {
            continue;
        };
        let outcome = call.outcome();
        if outcome.is_some() || matches!(call.ended, Some((_, Err(Error::Expired)))) {
            let first = *first_outcomes.entry(request).or_insert(outcome);
            let made = applied.get(&request).map(|number| Outcome::Saved(*number));
            require(outcome == first && made.is_none_or(|made| outcome == Some(made)), PROMISE, || {
                format!(
                    "u{} was told {outcome:?} of a request that got {first:?} and made {made:?}",
                    call.user
                )
            })?;
        }
    }
    Ok(())
}
