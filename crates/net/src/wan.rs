//! A simulated wide-area network in user space, for the lab. A server in service has no [`Wan`], and none of this
//! code runs.
//!
//! The accepting side delays both directions, so dialers need no change.

use std::sync::Arc;
use std::time::{Duration, Instant};

use keel_wire::FRAME_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{Dialer, sleep_until};

/// What one connection may have in flight, as its TCP window would allow.
const WINDOW_BYTES: usize = 2 * FRAME_BYTES;

/// Charged for each frame besides its bytes, so that empty ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// A large frame joins a link's queue in pieces of this size, so that other connections' frames can get in between.
const PIECE_BYTES: usize = 64 * 1024;

pub trait Wan: Send + Sync {
    /// The one-way delay between this server and a dialer, or `None` while they are cut off. It is called for every
    /// frame.
    fn delay(&self, dialer: Dialer) -> Option<Duration>;

    /// Puts bytes into the queues of any limited links between this server and a dialer.
    fn queue(&self, _: Dialer, _: Direction, _bytes: usize) -> Queueing {
        Queueing::default()
    }

    /// Whether this dialer is never delayed or cut off, so that its connections can be left alone.
    fn spares(&self, _: Dialer) -> bool {
        false
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    FromDialer,
    ToDialer,
}

/// What bytes that were just queued have to wait for, besides the delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queueing {
    /// The time until the links have sent the bytes.
    pub sent_in: Duration,
    /// The time until the queues have room for more. A real link would drop bytes that came sooner.
    pub room_in: Duration,
}

/// The part of the simulated network that one connection crosses.
#[derive(Clone)]
pub(crate) struct Path {
    pub wan: Arc<dyn Wan>,
    pub dialer: Dialer,
}

impl Path {
    /// When a frame that is sent now arrives. `None` if it is lost.
    pub fn arrival(&self) -> Option<Instant> {
        self.wan.delay(self.dialer).map(|delay| Instant::now() + delay)
    }

    /// When a reply of this size arrives, or `None` if it is lost. Replies cannot wait, so they may overfill a
    /// queue.
    pub fn arrival_of_reply(&self, bytes: usize) -> Option<Instant> {
        Some(self.arrival()? + self.wan.queue(self.dialer, Direction::ToDialer, bytes).sent_in)
    }

    /// Waits until the links have accepted a frame from the dialer. Returns when the frame arrives, or `None` if it
    /// is lost.
    async fn carry(&self, bytes: usize) -> Option<Instant> {
        let mut arrival = self.arrival()?;
        for queued in (0..bytes).step_by(PIECE_BYTES) {
            let queueing =
                self.wan.queue(self.dialer, Direction::FromDialer, PIECE_BYTES.min(bytes - queued));
            arrival = self.arrival()? + queueing.sent_in;
            sleep_until(Instant::now() + queueing.room_in).await;
        }
        Some(arrival)
    }

    /// Waits for the two round trips that the TCP and TLS handshakes would have taken. `None` if cut off.
    pub async fn handshake(&self) -> Option<()> {
        sleep_until(Instant::now() + 4 * self.wan.delay(self.dialer)?).await;
        Some(())
    }

    /// A delay line: frames that go in at one end come out of the other, in order, at their times of arrival.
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
        if let (Ok(share), Some(arrival)) = (share.await, self.path.carry(bytes).await) {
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
