//! Keeps the connections that saves wait for out of BBR's `PROBE_RTT` state.
//!
//! Every 10 s, BBR cuts a connection to four packets in flight for 200 ms, to time the path with an empty queue.
//! That is 2% of the time, so it would set the p99 of saves. Linux has no option against it. But a connection that is
//! switched to another congestion control and back gets a new BBR, which keeps the window and has 10 s again.
//!
//! The bulk lane is left alone. It fills links, so it does have a queue to drain, and no small request waits for it.

use std::io;
use std::time::{Duration, Instant};

use keel_wire::Lane;
use socket2::Socket;

use crate::congestion::{congestion_control, use_congestion_control};

/// Half of BBR's period, so that the last write before a restart has 5 s to leave the socket.
const BETWEEN_RESTARTS: Duration = Duration::from_secs(5);

/// Restarts one connection's BBR.
pub(crate) struct BbrRestarts {
    due: Instant,
}

impl BbrRestarts {
    /// `None` if the lane's connections are left alone, or if the kernel does not allow BBR.
    pub fn for_lane(lane: Lane) -> Option<Self> {
        let is_needed = lane != Lane::Bulk && congestion_control() == Some("bbr");
        is_needed.then(|| Self { due: Instant::now() + BETWEEN_RESTARTS })
    }

    /// Writes drive the restarts, so an idle connection needs no timer.
    pub fn before_write(&mut self, socket: &Socket) -> io::Result<()> {
        let now = Instant::now();
        if now >= self.due {
            self.due = now + BETWEEN_RESTARTS;
            // Linux lets every process choose Reno.
            use_congestion_control(socket, "reno")?;
            use_congestion_control(socket, "bbr")?;
        }
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;

    use socket2::SockRef;

    use super::*;
    use crate::listen;
    use crate::socket::{Tuning, connect};

    /// A restart leaves no trace that a process can read, so the socket is first set to Reno.
    #[tokio::test]
    async fn a_write_restarts_bbr_once_in_each_period() {
        assert!(BbrRestarts::for_lane(Lane::Bulk).is_none());
        let restarts = BbrRestarts::for_lane(Lane::Votes);
        assert_eq!(restarts.is_some(), congestion_control() == Some("bbr"));
        let listener = listen("127.0.0.1:0").unwrap();
        let stream = connect(listener.local_addr().unwrap()).await.unwrap();
        let bbr_restarts = restarts.map(|_| BbrRestarts { due: Instant::now() });
        let mut tuning = Tuning { bbr_restarts, tcp_feedback: None };
        let began = Instant::now();
        for is_due in [tuning.bbr_restarts.is_some(), false] {
            use_congestion_control(&SockRef::from(&stream), "reno").unwrap();
            tuning.writer(&stream).write_all(b"vote").unwrap();
            let is_restarted = SockRef::from(&stream).tcp_congestion().unwrap().starts_with(b"bbr");
            assert!(is_restarted == is_due || began.elapsed() >= BETWEEN_RESTARTS);
        }
    }
}
