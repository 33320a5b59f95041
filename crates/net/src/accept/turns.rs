//! Shares the network's threads among accounts, and not among connections.
//!
//! The runtime gives each connection that has work a turn, so an account with a hundred downloads would take a
//! hundred turns for each one that a vote gets.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use tokio::task::yield_now;

/// After a step this long, every other task that is ready goes before the account's next step.
const LONG_STEP: Duration = Duration::from_micros(100);

/// Runs a connection, each step of it under one of its account's `turns`. A connection that waits holds none.
pub(super) async fn in_turn<T>(connection: impl Future<Output = T>, turns: impl Fn() -> Arc<Semaphore>) -> T {
    let mut connection = pin!(connection);
    loop {
        let turn = turns().acquire_owned().await;
        let began = Instant::now();
        if let Poll::Ready(ended) = poll_fn(|context| Poll::Ready(connection.as_mut().poll(context))).await {
            return ended;
        }
        if began.elapsed() >= LONG_STEP {
            yield_now().await;
        } else {
            drop(turn);
            until_woken().await;
        }
    }
}

/// Relies on a waker that the task has left somewhere else.
async fn until_woken() {
    let mut has_waited = false;
    poll_fn(|_| if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }).await;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[tokio::test]
    async fn a_hundred_busy_connections_take_no_more_steps_than_a_few() {
        let (turns, steps) = (Arc::new(Semaphore::new(1)), Arc::new(AtomicUsize::new(0)));
        for _ in 0..100 {
            let (turns, steps) = (Arc::clone(&turns), Arc::clone(&steps));
            let busy = async move {
                loop {
                    steps.fetch_add(1, SeqCst);
                    std::thread::sleep(LONG_STEP);
                    yield_now().await;
                }
            };
            tokio::spawn(in_turn(busy, move || Arc::clone(&turns)));
        }
        let vote = async move {
            for _ in 0..20 {
                yield_now().await;
            }
            steps.load(SeqCst)
        };
        assert!((1..=100).contains(&tokio::spawn(vote).await.unwrap()));
    }
}
