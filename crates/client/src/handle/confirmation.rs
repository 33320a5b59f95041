//! Confirming with the catalog which epochs have ended.
//!
//! ⚠ The keys of a ring's past members may be stolen, and could make an old epoch pass as current. So a client
//! reads the catalog's layout before it uses any other ring, and again every hour.
//!
//! If the catalog cannot show a recent header, the client goes on with what it has, and tries again in a minute.
//! Otherwise a catalog without a quorum would stop every project.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::BoxFuture;
use keel_proof::Time;

use super::Client;
use super::turns::Turns;
use crate::Recency;

const GOOD_FOR: Duration = Duration::from_secs(3600);
const AFTER_FAILURE: Duration = Duration::from_secs(60);

/// Recent enough, and the nearest secondary can answer it without asking the members.
const RECENT: Recency = Recency::Within(Duration::from_secs(60));

#[derive(Default)]
pub(super) struct Confirmation {
    due: AtomicU64,
    turns: Turns,
}

impl Client {
    pub(super) async fn confirm_epochs(&self) {
        self.confirm_if_due_by(keel_net::now()).await;
    }

    /// Confirms shortly before it is due. This runs in the background, so that no operation has to wait.
    pub(super) async fn confirm_epochs_early(&self) {
        self.confirm_if_due_by(keel_net::now() + AFTER_FAILURE / 2).await;
    }

    async fn confirm_if_due_by(&self, time: Time) {
        if time >= self.confirmation_due() {
            self.0.confirmation.turns.take(AFTER_FAILURE, self.clone().confirm_if_still_due_by(time)).await;
        }
    }

    fn confirm_if_still_due_by(self, time: Time) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            if time >= self.confirmation_due() {
                let confirmed = self.read_layout(RECENT).await.unwrap_or(false);
                self.put_off_confirmation(keel_net::now() + if confirmed { GOOD_FOR } else { AFTER_FAILURE });
            }
        })
    }

    pub(crate) fn confirmation_due(&self) -> Time {
        Time(self.0.confirmation.due.load(Ordering::Relaxed))
    }

    /// Sets the time of the next confirmation. A time over an hour ahead means that the clock was once wrong, and
    /// makes the confirmation due at once.
    pub(crate) fn put_off_confirmation(&self, until: Time) {
        let until = if until > keel_net::now() + GOOD_FOR { Time(0) } else { until };
        self.0.confirmation.due.store(until.0, Ordering::Relaxed);
    }
}
