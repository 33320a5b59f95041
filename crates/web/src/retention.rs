//! What a project keeps of a file that is deleted or replaced, in words.

use crate::account::Target;
use crate::failure::Result;
use crate::pages::count;

/// It is empty on a page of an earlier state, which changes nothing, and needs no quorum.
pub struct Retention(Option<keel::Retention>);

impl Retention {
    pub async fn of(target: &Target) -> Result<Self> {
        if target.project.is_read_only() {
            return Ok(Self(None));
        }
        Ok(Self(Some(target.project.retention_at(target.path()).await?)))
    }

    pub fn keeps_nothing(&self) -> bool {
        self.0.is_some_and(keel::Retention::keeps_nothing)
    }

    pub fn in_words(&self) -> String {
        let Some(rule) = self.0 else { return String::new() };
        if self.keeps_nothing() {
            return "This project keeps no old versions, so what is deleted or saved over is gone for good, unless a \
                    snapshot has it."
                .into();
        }
        let which = rule.versions.map_or("old versions and deleted files".into(), |most| {
            format!("at most {} of each file, deleted or not,", count(most, "old version"))
        });
        format!("This project keeps {which} for {}.", rule.seconds.map_or("ever".into(), span))
    }
}

fn span(seconds: u64) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (length, unit) =
        units.into_iter().find(|(length, _)| seconds.is_multiple_of(*length)).unwrap_or((1, "second"));
    count(seconds / length, unit)
}
