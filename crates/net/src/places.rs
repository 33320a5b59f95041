//! A limit on the connections of an HTTP listener, which strangers cannot use up.
//!
//! Anyone can open a connection and never finish a request. So when every place is taken, the oldest connection that
//! has shown no credentials is closed for the new one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

/// The connections that may be displaced, oldest first: from when, and a sender that is dropped to do it.
type Anonymous = Arc<Mutex<BTreeMap<u64, (Instant, oneshot::Sender<Infallible>)>>>;

pub struct Places {
    free: Arc<Semaphore>,
    protected_for: Duration,
    anonymous: Anonymous,
    taken: u64,
}

/// One connection's place. Dropping it frees the place.
pub struct Place {
    claim: Claim,
    displaced: oneshot::Receiver<Infallible>,
    _permit: OwnedSemaphorePermit,
}

/// The handle with which a request's handler keeps its connection from being displaced.
#[derive(Clone)]
pub struct Claim {
    number: u64,
    anonymous: Anonymous,
    /// The sender of a connection that is kept. It must live on, or the connection would be displaced.
    kept: Arc<Mutex<Option<oneshot::Sender<Infallible>>>>,
}

impl Places {
    /// No connection is displaced before it has had `protected_for` to make its request.
    pub fn new(places: usize, protected_for: Duration) -> Self {
        Self { free: Arc::new(Semaphore::new(places)), protected_for, anonymous: Arc::default(), taken: 0 }
    }

    /// Waits for a place for a connection that has just been accepted.
    pub async fn take(&mut self) -> Place {
        let free = || Arc::clone(&self.free).acquire_owned();
        let permit = loop {
            let oldest = self.anonymous.lock().first_key_value().map(|(number, (from, _))| (*number, *from));
            let Some((number, from)) = oldest else { break free().await };
            if let Ok(permit) = timeout_at(from, free()).await {
                break permit;
            }
            if self.anonymous.lock().remove(&number).is_some() {
                break free().await;
            }
        };
        self.taken += 1;
        let (sender, displaced) = oneshot::channel();
        self.anonymous.lock().insert(self.taken, (Instant::now() + self.protected_for, sender));
        let claim =
            Claim { number: self.taken, anonymous: Arc::clone(&self.anonymous), kept: Arc::default() };
        Place { claim, displaced, _permit: permit.expect("the semaphore is never closed") }
    }
}

impl Place {
    pub fn claim(&self) -> Claim {
        self.claim.clone()
    }

    /// Serves the connection until it ends or is displaced.
    pub async fn hold(mut self, connection: impl Future) {
        tokio::select! {
            _ = connection => {}
            _ = &mut self.displaced => {}
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.claim.anonymous.lock().remove(&self.claim.number);
    }
}

impl Claim {
    /// Call this once a request on the connection has shown a user's credentials.
    pub fn keep(&self) {
        if let Some((_, sender)) = self.anonymous.lock().remove(&self.number) {
            *self.kept.lock() = Some(sender);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::timeout;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn idle_strangers_make_way_in_time_and_a_user_does_not() {
        let (mut places, began) = (Places::new(4, SECOND), Instant::now());
        let place = places.take().await;
        place.claim().keep();
        let user = tokio::spawn(place.hold(pending::<()>()));
        for _ in 0..30 {
            let place = timeout(2 * SECOND, places.take()).await.expect("a stranger makes way");
            tokio::spawn(place.hold(pending::<()>()));
        }
        assert!(began.elapsed() >= 9 * SECOND, "each had its time");
        assert!(!user.is_finished());
    }
}
