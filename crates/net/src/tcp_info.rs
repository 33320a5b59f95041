//! Reads the kernel's `TCP_INFO` of a primary's connection, for the pacers of proposals and of answers.
//!
//! The kernel times every acknowledgement. So the figures cost no message, and neither a busy thread nor a lost packet
//! distorts them. Other systems than Linux report nothing, and a leader there is held back by its window alone.

use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use keel_machine::{LinkProbe, TcpFeedback};
use keel_proof::ServerId;

use crate::socket::NEARBY;

const BETWEEN_SAMPLES: Duration = Duration::from_millis(8);

/// Bytes that were delivered during a longer gap between samples say nothing of the present rate.
const STALE_AFTER: Duration = Duration::from_millis(250);

/// A connection has delivered this much once the largest frame of its padding is a third of the way through.
const PROBED_AFTER_BYTES: u64 = 1 << 20;

/// A download's round trip counts only if this much was acknowledged within this time. The kernel keeps the figure of
/// an idle connection for ever, and a reader could keep such connections ready.
const RECENT_DOWNLOAD: (u64, Duration) = (128 * 1024, Duration::from_secs(1));

/// What a sampled connection carries.
#[derive(Clone, Copy)]
pub(crate) enum Payload {
    Proposals(ServerId),
    Votes(ServerId),
    /// To another server.
    Bulk,
    /// Chunks, to a client on another machine.
    Downloads,
}

/// Samples one connection.
pub(crate) struct TcpSampler {
    payload: Payload,
    feedback: TcpFeedback,
    due: Instant,
    last: Sample,
}

#[derive(Clone, Copy, Default)]
struct Sample {
    /// The shortest round trip of the last five minutes.
    shortest: Duration,
    /// The smoothed round trip, less the shortest.
    queueing: Duration,
    /// Includes the bytes that have arrived behind a lost packet.
    delivered_bytes: u64,
    /// On a connection for votes, all of these are acknowledgements.
    segments_received: u32,
    /// Over the last round trip in which the connection had enough to send.
    bytes_per_s: u64,
}

impl TcpSampler {
    pub fn new(payload: Payload, feedback: TcpFeedback) -> Self {
        Self { payload, feedback, due: Instant::now(), last: Sample::default() }
    }

    /// Writes drive the samples, so an idle connection needs no timer.
    pub fn before_write(&mut self, socket: &impl AsRawFd) {
        let now = Instant::now();
        if now >= self.due
            && let Some(sample) = sample(socket)
        {
            self.report(now - self.due + BETWEEN_SAMPLES, sample);
            self.due = now + BETWEEN_SAMPLES;
        }
    }

    /// `elapsed` is the time since the last sample.
    fn report(&mut self, elapsed: Duration, sample: Sample) {
        let new_bytes = sample.delivered_bytes.saturating_sub(self.last.delivered_bytes);
        match self.payload {
            Payload::Proposals(to) => {
                if self.last.delivered_bytes < PROBED_AFTER_BYTES
                    && sample.delivered_bytes >= PROBED_AFTER_BYTES
                {
                    let Sample { bytes_per_s, queueing, .. } = sample;
                    self.feedback.record_probe(to, LinkProbe { bytes_per_s, queueing });
                }
                self.feedback.record(to, sample.queueing, if elapsed < STALE_AFTER { new_bytes } else { 0 });
            }
            Payload::Votes(to) => {
                if let Some(queueing) = sample.queueing_since(self.last) {
                    self.feedback.record_votes(to, queueing);
                }
            }
            Payload::Bulk => self.feedback.record_bulk(if elapsed < STALE_AFTER { new_bytes } else { 0 }),
            Payload::Downloads => {
                if sample.shortest < NEARBY && new_bytes >= RECENT_DOWNLOAD.0 && elapsed <= RECENT_DOWNLOAD.1
                {
                    self.feedback.record_nearby_download(sample.shortest + sample.queueing);
                }
            }
        }
        self.last = Sample { delivered_bytes: self.last.delivered_bytes + new_bytes, ..sample };
    }
}

impl Sample {
    /// The queueing that the acknowledgements since the `earlier` sample met, if there were any.
    ///
    /// Each acknowledgement moves the smoothed round trip by an eighth. An idle ring's connection has ten of them a
    /// second, so its smoothed figure lags by most of a second. This undoes the smoothing.
    fn queueing_since(self, earlier: Self) -> Option<Duration> {
        let acks = self.segments_received.wrapping_sub(earlier.segments_received);
        let kept = 0.875_f64.powf(acks.into());
        (acks > 0).then(|| self.queueing.saturating_sub(earlier.queueing.mul_f64(kept)).div_f64(1.0 - kept))
    }
}

impl Drop for TcpSampler {
    fn drop(&mut self) {
        if let Payload::Votes(to) = self.payload {
            self.feedback.forget_votes(to);
        }
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither socket2 nor rustix reads TCP_INFO")]
fn sample(socket: &impl AsRawFd) -> Option<Sample> {
    // SAFETY: `tcp_info` holds only integers, so all zeros is a value of the type.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (buffer, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the descriptor is open while `socket` is borrowed, and the kernel writes at most `length` bytes.
    let status = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut length)
    };
    // A kernel before 4.6 leaves the shortest round trip at zero.
    (status == 0 && info.tcpi_min_rtt > 0).then(|| Sample {
        shortest: Duration::from_micros(info.tcpi_min_rtt.into()),
        queueing: Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()),
        delivered_bytes: info.tcpi_bytes_acked + u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss),
        segments_received: info.tcpi_segs_in,
        bytes_per_s: info.tcpi_delivery_rate,
    })
}

#[cfg(not(target_os = "linux"))]
fn sample(_: &impl AsRawFd) -> Option<Sample> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::listen;
    use crate::socket::connect;

    #[test]
    fn one_acknowledgement_shows_a_new_queue_in_full_and_so_does_the_end_of_the_queue() {
        let sample = |ms, segments_received| Sample {
            queueing: Duration::from_millis(ms),
            segments_received,
            ..Sample::default()
        };
        assert_eq!(sample(10, 1).queueing_since(sample(0, 0)), Some(Duration::from_millis(80)));
        assert_eq!(sample(49, 2).queueing_since(sample(64, 0)), Some(Duration::ZERO));
        assert_eq!(sample(64, 0).queueing_since(sample(64, 0)), None);
    }

    #[test]
    fn only_a_download_that_is_nearby_and_under_way_vouches_for_the_link() {
        let vouches = |shortest_ms, delivered_bytes, elapsed_ms| {
            let mut sampler = TcpSampler::new(Payload::Downloads, TcpFeedback::default());
            let sample =
                Sample { shortest: Duration::from_millis(shortest_ms), delivered_bytes, ..Sample::default() };
            sampler.report(Duration::from_millis(elapsed_ms), sample);
            sampler.feedback.take_nearby_round_trip().is_some()
        };
        assert!(vouches(1, 1 << 20, 100));
        assert!(!vouches(30, 1 << 20, 100) && !vouches(1, 1000, 100) && !vouches(1, 1 << 20, 5000));
    }

    #[tokio::test]
    async fn each_delivered_byte_is_reported_once_unless_it_is_old() {
        let (listener, feedback) = (listen("127.0.0.1:0").unwrap(), TcpFeedback::default());
        let mut sender = connect(listener.local_addr().unwrap()).await.unwrap();
        let mut receiver = listener.accept().await.unwrap().0;
        let mut sampler = TcpSampler::new(Payload::Proposals(ServerId(1)), feedback.clone());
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

        // A leader's first block after an idle spell must not find the padding, or its last burst, newly delivered.
        sender.write_all(&[0; 1000]).await.unwrap();
        receiver.read_exact(&mut [0; 1000]).await.unwrap();
        receiver.write_u8(0).await.unwrap();
        sender.read_u8().await.unwrap();
        sampler.due = Instant::now() - STALE_AFTER;
        sampler.before_write(&sender);
        assert_eq!(feedback.delivered_bytes(), 3001);
    }
}
