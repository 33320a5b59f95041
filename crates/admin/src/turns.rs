//! Rule E12: taking turns to stop servers.

use keel_client::{Pick, Recency};
use keel_proof::catalog::{Record, Turn, turn_key, user_key};
use keel_proof::{Condition, Outcome, Refusal, VersionNumber};

use crate::{Error, Operator, Remote};

impl Operator<Remote> {
    /// The turn that lasts now by the catalog's clock, and the number of its record's latest version.
    async fn latest_turn(&self) -> Result<(Option<Turn>, VersionNumber), Error> {
        let found = self.user().stat(&turn_key(), Pick::Latest, Recency::Fresh).await?;
        let number = found.as_ref().map_or(VersionNumber(0), |version| version.number);
        if let Some(Record::Turn(turn)) = found.as_ref().and_then(|it| Record::from_metadata(&it.metadata)) {
            let holder = self.user().record(user_key(&turn.holder), Recency::Fresh).await?;
            if turn.lasts_at(found.certificate.header.time, holder.as_ref()) {
                return Ok((Some(turn), number));
            }
        }
        Ok((None, number))
    }

    pub async fn turn(&self) -> Result<Option<Turn>, Error> {
        Ok(self.latest_turn().await?.0)
    }

    /// Takes, renews or ends this turn. If another is in the way, it changes nothing and returns that.
    pub async fn save_turn(&self, turn: &Turn) -> Result<Option<Turn>, Error> {
        if self.user().enrolment(Recency::Fresh).await?.is_none_or(|user| user.revoked) {
            return Err(Error::NotEnrolled);
        }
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
