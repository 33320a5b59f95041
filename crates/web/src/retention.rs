//! What a project keeps of a file that is deleted or replaced, in words.

use keel_client::Error;
use keel_proof::Settings;

use crate::account::Target;
use crate::pages::count;

pub struct Retention(Settings);

impl Retention {
    pub async fn of(target: &Target) -> Result<Self, Error> {
        Ok(Self(target.user().ledger_at(&target.key, target.account.recency).await?.settings))
    }

    pub fn keeps_nothing(&self) -> bool {
        self.0.keep_versions == Some(0) || self.0.keep_seconds == Some(0)
    }

    pub fn in_words(&self) -> String {
        if self.keeps_nothing() {
            return "This project keeps no old versions, so what is deleted or saved over is gone for good."
                .into();
        }
        let which = self.0.keep_versions.map_or("old versions and deleted files".into(), |most| {
            format!("at most {} of each file, deleted or not,", count(most, "old version"))
        });
        format!("This project keeps {which} for {}.", self.0.keep_seconds.map_or("ever".into(), span))
    }
}

fn span(seconds: u64) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (length, unit) =
        units.into_iter().find(|(length, _)| seconds.is_multiple_of(*length)).unwrap_or((1, "second"));
    count(seconds / length, unit)
}
