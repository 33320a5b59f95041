//! A wide area in user space, for the lab. A server in service has no [`Wan`], and none of this runs.
//!
//! The accepting side delays both directions, so any dialer feels the delay without knowing of it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_wire::FRAME_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{Dialer, sleep_until};

/// What one connection may have in flight, as its TCP window would allow.
const WINDOW_BYTES: usize = 2 * FRAME_BYTES;

/// Charged for each frame besides its bytes, so that empty ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;

pub trait Wan: Send + Sync {
    /// The one-way delay between this server and a dialer, or `None` while they are cut off.
    /// It is asked for every frame.
    fn delay(&self, dialer: Dialer) -> Option<Duration>;

    /// Whether this dialer is never delayed or cut off, so that its connections can be left alone.
    fn spares(&self, _: Dialer) -> bool {
        false
    }
}

/// The stretch of the wide area that one connection crosses.
#[derive(Clone)]
pub(crate) struct Path {
    pub wan: Arc<dyn Wan>,
    pub dialer: Dialer,
}

impl Path {
    /// When a frame that sets out now arrives, if it does.
    pub fn arrival(&self) -> Option<Instant> {
        self.wan.delay(self.dialer).map(|delay| Instant::now() + delay)
    }

    /// Takes the two round trips that the handshakes of TCP and TLS would have. `None` if cut off.
    pub async fn handshake(&self) -> Option<()> {
        sleep_until(Instant::now() + 4 * self.wan.delay(self.dialer)?).await;
        Some(())
    }

    /// A queue from which frames leave, in order, as they arrive.
    pub fn line<T>(&self) -> (Departures<T>, Arrivals<T>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let window = Arc::new(Semaphore::new(WINDOW_BYTES));
        (Departures { path: self.clone(), window, sender }, Arrivals(receiver))
    }
}

type InFlight<T> = (Instant, T, OwnedSemaphorePermit);

pub(crate) struct Departures<T> {
    path: Path,
    window: Arc<Semaphore>,
    sender: mpsc::UnboundedSender<InFlight<T>>,
}

pub(crate) struct Arrivals<T>(mpsc::UnboundedReceiver<InFlight<T>>);

impl<T> Departures<T> {
    pub async fn send(&self, frame: T, bytes: usize) {
        let share = Arc::clone(&self.window).acquire_many_owned((bytes + FRAME_OVERHEAD_BYTES) as u32);
        if let (Ok(share), Some(arrival)) = (share.await, self.path.arrival()) {
            let _ = self.sender.send((arrival, frame, share));
        }
    }
}

impl<T> Arrivals<T> {
    /// `None` once the departures have ended and everything in flight has arrived.
    pub async fn next(&mut self) -> Option<T> {
        let (arrival, frame, _share) = self.0.recv().await?;
        sleep_until(arrival).await;
        Some(frame)
    }
}
