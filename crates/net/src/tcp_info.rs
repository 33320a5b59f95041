//! Reads the kernel's `TCP_INFO` of a connection between primaries, for the pacers of proposals and of answers.
//!
//! The kernel times every acknowledgement. So the figures cost no message, and neither a busy thread nor a lost packet
//! distorts them. Other systems than Linux report nothing, and a leader there is held back by its window alone.

use std::time::{Duration, Instant};

use keel_machine::TcpFeedback;
use keel_proof::ServerId;
use keel_wire::Lane;
use tokio::net::TcpStream;

const BETWEEN_SAMPLES: Duration = Duration::from_millis(8);

/// Samples one connection.
pub(crate) struct TcpSampler {
    to: ServerId,
    lane: Lane,
    feedback: TcpFeedback,
    due: Instant,
    reported_bytes: u64,
}

struct Sample {
    /// The smoothed round trip, less the shortest of the last five minutes.
    queueing: Duration,
    /// Includes the bytes that have arrived behind a lost packet.
    delivered_bytes: u64,
}

impl TcpSampler {
    pub fn new(to: ServerId, lane: Lane, feedback: TcpFeedback) -> Self {
        Self { to, lane, feedback, due: Instant::now(), reported_bytes: 0 }
    }

    /// Writes drive the samples, so an idle connection needs no timer.
    pub fn before_write(&mut self, socket: &TcpStream) {
        let now = Instant::now();
        if now < self.due {
            return;
        }
        self.due = now + BETWEEN_SAMPLES;
        let Some(Sample { queueing, delivered_bytes }) = sample(socket) else { return };
        if self.lane == Lane::Votes {
            self.feedback.record_votes(self.to, queueing);
        } else {
            let new_bytes = delivered_bytes.saturating_sub(self.reported_bytes);
            self.reported_bytes += new_bytes;
            self.feedback.record(self.to, queueing, new_bytes);
        }
    }
}

impl Drop for TcpSampler {
    fn drop(&mut self) {
        if self.lane == Lane::Votes {
            self.feedback.forget_votes(self.to);
        }
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither socket2 nor rustix reads TCP_INFO")]
fn sample(socket: &TcpStream) -> Option<Sample> {
    use std::os::fd::AsRawFd;

    // SAFETY: `tcp_info` holds only integers, so all zeros is a value of the type.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (buffer, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the descriptor is open while `socket` is borrowed, and the kernel writes at most `length` bytes.
    let status = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut length)
    };
    // A kernel before 4.6 leaves the shortest round trip at zero.
    (status == 0 && info.tcpi_min_rtt > 0).then(|| Sample {
        queueing: Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()),
        delivered_bytes: info.tcpi_bytes_acked + u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss),
    })
}

#[cfg(not(target_os = "linux"))]
fn sample(_: &TcpStream) -> Option<Sample> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::socket::{connect, listen};

    #[tokio::test]
    async fn each_delivered_byte_is_reported_once() {
        let (listener, feedback) = (listen("127.0.0.1:0").unwrap(), TcpFeedback::default());
        let mut sender = connect(&listener.local_addr().unwrap().to_string()).await.unwrap().socket;
        let mut receiver = listener.accept().await.unwrap().0;
        let mut sampler = TcpSampler::new(ServerId(1), Lane::Batches, feedback.clone());
        for _ in 0..3 {
            // The reply acknowledges what was sent.
            sender.write_all(&[0; 1000]).await.unwrap();
            receiver.read_exact(&mut [0; 1000]).await.unwrap();
            receiver.write_u8(0).await.unwrap();
            sender.read_u8().await.unwrap();
            sampler.due = Instant::now();
            sampler.before_write(&sender);
        }
        // The kernel counts the SYN as a byte.
        assert_eq!(feedback.delivered_bytes(), 3001);
    }
}
