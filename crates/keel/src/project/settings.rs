//! What a project holds and keeps, and changing its limits.

use keel_client::{Certified, Recency};
use keel_proof::{Ledger, Right, Setting, Settings};

use super::expiry;
use crate::plan::{Consent, Need};
use crate::{Error, Project, Result};

impl Project {
    /// What each of the project's rings holds of it, with the settings there, in the order of their paths.
    pub async fn ledgers(&self) -> Result<Vec<Certified<Ledger>>> {
        Ok(self.keel.remembering(self.keel.user.ledgers(self.id(), self.keel.recency)).await?)
    }

    /// What these changes need consent for: the old versions that tighter limits would erase at once.
    pub async fn need_to_configure(&self, changes: &[Setting]) -> Result<Option<Need>> {
        let user = &self.keel.user;
        let limits_history =
            changes.iter().any(|it| matches!(it, Setting::KeepSeconds(_) | Setting::KeepVersions(_)));
        // The ring refuses anyone but an owner, which says more than a question would.
        if !limits_history || user.right(self.id(), Recency::Fresh).await? != Some(Right::Own) {
            return Ok(None);
        }
        let ledger = user.ledger(self.id(), Recency::Fresh).await?.value;
        let new = changes.iter().copied().fold(ledger.settings, Settings::with);
        let erased = self.keel.remembering(expiry::erased_by(user, self.id(), &ledger, new)).await?;
        Ok(erased.map(|(versions, bytes, is_exact)| Need::Expiry {
            project: self.name().into(),
            versions,
            bytes,
            is_exact,
        }))
    }

    /// Makes the changes in all the project's rings. Only an owner may.
    pub async fn configure(&self, changes: Vec<Setting>, consent: Consent) -> Result<()> {
        if consent == Consent::Withheld && self.need_to_configure(&changes).await?.is_some() {
            return Err(Error::invalid(
                "these limits erase old versions, which needs consent; nothing was changed",
            ));
        }
        let configure = async { Ok(self.keel.user.configure(self.id(), changes).await?.saved().map(drop)?) };
        self.keel.updating(configure).await
    }
}
