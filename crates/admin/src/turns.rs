//! Rule E12: taking turns to stop servers.

use keel_client::{Pick, Recency};
use keel_proof::catalog::{Record, Turn, turn_key};
use keel_proof::{Condition, Outcome, Refusal, VersionNumber};

use crate::{Error, Operator, Remote};

impl Operator<Remote> {
    /// The turn that lasts now by the catalog's clock, and the number of its record's latest version.
    async fn latest_turn(&self) -> Result<(Option<Turn>, VersionNumber), Error> {
        let found = self.user().stat(&turn_key(), Pick::Latest, Recency::Fresh).await?;
        let turn = match found.as_ref().and_then(|version| Record::from_metadata(&version.metadata)) {
            Some(Record::Turn(turn)) if turn.lasts_at(found.certificate.header.time) => Some(turn),
            _ => None,
        };
        Ok((turn, found.as_ref().map_or(VersionNumber(0), |version| version.number)))
    }

    pub async fn turn(&self) -> Result<Option<Turn>, Error> {
        Ok(self.latest_turn().await?.0)
    }

    /// Takes, renews or ends this turn. If another is in the way, it changes nothing and returns that.
    pub async fn save_turn(&self, turn: &Turn) -> Result<Option<Turn>, Error> {
        loop {
            let (held, version) = self.latest_turn().await?;
            if held.as_ref().is_some_and(|held| !held.is_renewed_by(turn)) {
                return Ok(held);
            }
            // A request that was held up must not undo a later one.
            let (condition, metadata) =
                (Condition::Version(version), Record::Turn(turn.clone()).to_metadata());
            let save = self.user().prepare_save(&turn_key(), Default::default(), condition, metadata).await?;
            let outcome = self.user().submit(&save).await?;
            if !matches!(outcome.value, Outcome::Conflict { .. } | Outcome::Refused(Refusal::Overtaken)) {
                outcome.saved()?;
                return Ok(None);
            }
        }
    }
}
