//! What a project keeps of a file that is deleted or replaced, in words.

use keel_client::Error;
use keel_proof::Settings;

use crate::account::Target;
use crate::pages::count;

/// It is empty on a page of an earlier state, which changes nothing, and needs no quorum.
pub struct Retention(Option<Settings>);

impl Retention {
    pub async fn of(target: &Target) -> Result<Self, Error> {
        if target.user().earlier().is_some() {
            return Ok(Self(None));
        }
        Ok(Self(Some(target.user().ledger_at(&target.key, target.account.recency).await?.settings)))
    }

    pub fn keeps_nothing(&self) -> bool {
        self.0.is_some_and(|rule| rule.keep_versions == Some(0) || rule.keep_seconds == Some(0))
    }

    pub fn in_words(&self) -> String {
        let Some(rule) = self.0 else { return String::new() };
        if self.keeps_nothing() {
            return "This project keeps no old versions, so what is deleted or saved over is gone for good, unless a \
                    snapshot has it."
                .into();
        }
        let which = rule.keep_versions.map_or("old versions and deleted files".into(), |most| {
            format!("at most {} of each file, deleted or not,", count(most, "old version"))
        });
        format!("This project keeps {which} for {}.", rule.keep_seconds.map_or("ever".into(), span))
    }
}

fn span(seconds: u64) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (length, unit) =
        units.into_iter().find(|(length, _)| seconds.is_multiple_of(*length)).unwrap_or((1, "second"));
    count(seconds / length, unit)
}
