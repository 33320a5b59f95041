//! Requests that concurrent callers share: the first makes the request, and the others then find it done.
//!
//! ⚠ No caller's future may hold or await the lock. A transfer does not poll its chunks' futures while it waits for
//! something else, such as its sink, and that may need the same lock.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::sync::Mutex;

/// Lets one request of some kind run at a time.
#[derive(Clone, Default)]
pub(super) struct Turns(Arc<Mutex<()>>);

impl Turns {
    /// Runs `request` as a task of its own, once those before it have ended or `longest_wait` has passed. Without that
    /// limit, requests that all time out would do so one after another.
    pub async fn take<T: Send + 'static>(&self, longest_wait: Duration, request: BoxFuture<'static, T>) -> T {
        let lock = Arc::clone(&self.0);
        let task = tokio::spawn(async move {
            let _turn = tokio::time::timeout(longest_wait, lock.lock()).await;
            request.await
        });
        match task.await.map_err(|error| error.try_into_panic()) {
            Ok(result) => result,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    /// Runs `request` in the background, unless another is under way.
    pub fn take_if_free(&self, request: BoxFuture<'static, ()>) {
        if let Ok(turn) = Arc::clone(&self.0).try_lock_owned() {
            tokio::spawn(async move { (request.await, turn).0 });
        }
    }
}
