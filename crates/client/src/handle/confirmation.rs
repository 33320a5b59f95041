//! ⚠ The keys of a ring's past members may be stolen, and then an old epoch could pass as current. So before
//! it uses any ring, a client reads from the catalog which epochs have ended, and does so again every hour.
//!
//! If the catalog cannot show a recent header, the client goes on with what it has and tries again in a minute.
//! Otherwise a catalog without a quorum would stop every project.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use keel_proof::Time;
use tokio::sync::Mutex;

use super::Client;
use crate::Recency;

const GOOD_FOR: Duration = Duration::from_secs(3600);
const AFTER_FAILURE: Duration = Duration::from_secs(60);

/// The nearest secondary can answer this by itself.
const RECENT: Recency = Recency::Within(Duration::from_secs(60));

#[derive(Default)]
pub(super) struct Confirmation {
    due: AtomicU64,
    under_way: Mutex<()>,
}

impl Client {
    pub(super) async fn confirm_epochs(&self) {
        self.confirm_if_due_by(keel_net::now()).await;
    }

    /// For the background, so that no operation has to wait for it.
    pub(super) async fn confirm_epochs_early(&self) {
        self.confirm_if_due_by(keel_net::now() + AFTER_FAILURE / 2).await;
    }

    async fn confirm_if_due_by(&self, time: Time) {
        if time < self.confirmation_due() {
            return;
        }
        let _alone = self.0.confirmation.under_way.lock().await;
        if time >= self.confirmation_due() {
            let confirmed = Box::pin(self.read_layout(RECENT)).await.unwrap_or(false);
            self.put_off_confirmation(keel_net::now() + if confirmed { GOOD_FOR } else { AFTER_FAILURE });
        }
    }

    pub(crate) fn confirmation_due(&self) -> Time {
        Time(self.0.confirmation.due.load(Ordering::Relaxed))
    }

    /// Never by more than an hour from now, in case the clock was once far ahead.
    pub(crate) fn put_off_confirmation(&self, until: Time) {
        let until = if until > keel_net::now() + GOOD_FOR { Time(0) } else { until };
        self.0.confirmation.due.store(until.0, Ordering::Relaxed);
    }
}
