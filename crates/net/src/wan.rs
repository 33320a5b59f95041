//! A simulated wide-area network in user space, for the lab. A server in service has no [`Wan`], and none of this
//! code runs.
//!
//! The accepting side knows the delay of both directions, so any dialer may connect. The lab's own dialers also
//! [`stamp`] their frames, so that a server loses no time by reading late, and [`hush`] can spare it a wake-up.

mod hush;
mod line;
mod stamp;
#[cfg_attr(not(target_os = "linux"), path = "wan/portable_timer.rs")]
mod timer;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub(crate) use self::hush::{Hush, Reading};
pub(crate) use self::line::{Departures, Line};
pub(crate) use self::stamp::{STAMP_BYTES, Stamp, is_stamping};
pub use self::stamp::{monotonic_now, stamp_frames};
pub(crate) use self::timer::Timer;
use crate::{Dialer, sleep_until};

/// A large frame joins a link's queue in pieces of this size, so that other connections' frames can get in between.
const PIECE_BYTES: usize = 64 * 1024;

pub trait Wan: Send + Sync {
    /// The one-way delay between this server and a dialer, or `None` while they are cut off. It is called for every
    /// frame.
    fn delay(&self, dialer: Dialer) -> Option<Duration>;

    /// Puts bytes into the queues of any limited links between this server and a dialer, at the time at which they were
    /// sent.
    fn queue(&self, _: Dialer, _: Direction, _bytes: usize, _sent: Instant) -> Queueing {
        Queueing::default()
    }

    /// Whether the delay to this dialer is all that there is: it never changes, and no link is limited or cut off.
    fn is_steady(&self, _: Dialer) -> bool {
        false
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    FromDialer,
    ToDialer,
}

/// What queued bytes have to wait for, besides the delay. The times run from when the bytes were sent.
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
    pub timer: Arc<Timer>,
}

impl Path {
    /// The delay, if it is [steady](Wan::is_steady).
    pub fn steady_delay(&self) -> Option<Duration> {
        self.wan.is_steady(self.dialer).then(|| self.wan.delay(self.dialer))?
    }

    /// When a frame that is sent now arrives. `None` if it is lost.
    pub fn arrival(&self) -> Option<Instant> {
        self.wan.delay(self.dialer).map(|delay| Instant::now() + delay)
    }

    /// When a reply of this size arrives, or `None` if it is lost. Replies cannot wait, so they may overfill a
    /// queue.
    pub fn arrival_of_reply(&self, bytes: usize) -> Option<Instant> {
        Some(
            self.arrival()? + self.wan.queue(self.dialer, Direction::ToDialer, bytes, Instant::now()).sent_in,
        )
    }

    /// Waits until the links have accepted a frame from the dialer. Returns when the frame arrives, or `None` if it
    /// is lost.
    pub async fn carry(&self, bytes: usize, sent: Instant) -> Option<Instant> {
        let mut arrival = sent + self.wan.delay(self.dialer)?;
        for queued in (0..bytes).step_by(PIECE_BYTES) {
            let queueing =
                self.wan.queue(self.dialer, Direction::FromDialer, PIECE_BYTES.min(bytes - queued), sent);
            arrival = sent + self.wan.delay(self.dialer)? + queueing.sent_in;
            sleep_until(sent + queueing.room_in).await;
        }
        Some(arrival)
    }

    /// Waits for the two round trips that the TCP and TLS handshakes would have taken. `None` if cut off.
    pub async fn handshake(&self) -> Option<()> {
        sleep_until(Instant::now() + 4 * self.wan.delay(self.dialer)?).await;
        Some(())
    }
}
