//! The wait for a ring that an earlier release than 0.3.0 has left.
//!
//! Such a ring raises its own rules to the first level as soon as it has a quorum (rule E5). So all other code takes that
//! level for granted.

use keel_proof::{Invalid, Key, Ruleset};
use tokio::time::{Instant, sleep};

use super::propagation::PAUSE;
use super::{UPDATE_PATIENCE, User};
use crate::{Error, Recency, SignedUpdate};

impl User {
    /// Returns at once if this key's ring is known to be at the first level, or past it.
    pub(super) async fn await_first_level(&self, key: &Key) -> Result<(), Error> {
        let until = Instant::now() + self.patience.unwrap_or(UPDATE_PATIENCE);
        while self.rules_at(key) < Ruleset::FIRST_LEVEL {
            if until <= Instant::now() {
                return Err(Error::Invalid(Invalid::Malformed(
                    "the ring has not yet raised its rules after the upgrade",
                )));
            }
            match Box::pin(self.ledger_at(key, Recency::Fresh)).await {
                Ok(_) => {}
                // She has no right, or is a guest, which earlier rules do not have.
                Err(Error::Denied) => return Ok(()),
                Err(error) => return Err(error),
            }
            if self.rules_at(key) < Ruleset::FIRST_LEVEL {
                sleep(PAUSE).await;
            }
        }
        Ok(())
    }

    /// Only if the update needs it: the orders that give a ring its quorum back must not wait.
    pub(super) async fn await_rules_for(&self, update: &SignedUpdate) -> Result<(), Error> {
        let request = update.request();
        if update.was_sent() || request.op.is_valid_under(self.rules_at(&request.key)) {
            return Ok(());
        }
        self.await_first_level(&request.key).await
    }

    /// If the ring is not known, the request itself finds it, and is refused if that lacks its operation.
    fn rules_at(&self, key: &Key) -> Ruleset {
        self.client.ring_of(key).map_or(Ruleset::NEWEST, |ring| self.client.committee(ring).ruleset)
    }
}
