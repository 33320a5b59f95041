//! The timer by which a desk starts its jobs.
//!
//! Tokio's timers are up to 2 ms late, and a thread that woke all the desks would limit them all. So each desk polls a
//! timer of the kernel's with its sockets.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

/// A busy desk wakes no more often than this, and then starts several jobs together.
const SHORTEST_BEAT: Duration = Duration::from_micros(500);

pub(super) struct Metronome {
    timer: AsyncFd<OwnedFd>,
    last_beat: Instant,
}

impl Metronome {
    #[expect(unsafe_code, reason = "tokio has no safe way to poll another kind of descriptor")]
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        // SAFETY: the `AsyncFd` owns the descriptor, and nothing replaces or closes it.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, last_beat: Instant::now() })
    }

    /// Never returns early.
    pub async fn reach(&mut self, due: Instant) -> io::Result<()> {
        while let now = Instant::now()
            && now < due
        {
            self.last_beat = due.max(self.last_beat + SHORTEST_BEAT);
            let it_value = (self.last_beat - now).try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}
