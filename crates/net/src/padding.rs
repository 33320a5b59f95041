//! Padding takes a new connection between primaries through TCP's slow start, before any proposal needs the
//! connection.
//!
//! The congestion window starts at ten packets, and doubles each round trip. Across an ocean, a new leader or a
//! sudden load would wait more than a second for that. BBR keeps its window while a connection is idle, so padding
//! once is enough.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use keel_machine::Peer;
use keel_wire::Lane;
use tokio::time::sleep;

use crate::outbox::Outbox;
use crate::{Frame, entropy};

/// The first byte of a frame of padding. No message begins with it.
const MARK: u8 = 0xff;

/// Each frame fits the window that the frames before it have opened. The largest leaves a window of about 1.5 MiB.
/// The write of the last frame samples what the largest [showed of the link](keel_machine::LinkProbe).
const FRAMES_KIB: [usize; 8] = [12, 24, 48, 96, 192, 384, 768, 1];

/// The pause between frames, which is longer than a round trip. It also bounds what a peer can make us send by
/// closing its connections.
const BETWEEN_FRAMES: Duration = Duration::from_millis(300);

/// A primary's connections open together. A random wait of up to this long keeps their largest frames apart.
const STAGGER: Duration = Duration::from_secs(2);

/// Queues a new connection's padding, and then waits for ever.
pub(crate) async fn send(outbox: &Outbox, lane: Lane) -> Infallible {
    if lane == Lane::Bulk {
        // On a narrow link, it must not add to the padding for batches.
        sleep(STAGGER + BETWEEN_FRAMES * FRAMES_KIB.len() as u32).await;
    }
    sleep(STAGGER.mul_f64(f64::from(entropy().0[0]) / 256.0)).await;
    for kib in frames_kib(lane) {
        outbox.push(frame(kib << 10), Instant::now());
        sleep(BETWEEN_FRAMES).await;
    }
    std::future::pending().await
}

/// A connection for chunks gets enough for a small file to be pushed at once. See journal/a-new-process.md.
fn frames_kib(lane: Lane) -> &'static [usize] {
    match lane {
        Lane::Votes => &[],
        Lane::Batches => &FRAMES_KIB,
        Lane::Bulk => &FRAMES_KIB[..5],
    }
}

pub(crate) fn frame(bytes: usize) -> Frame {
    Frame::raw([&(bytes as u32).to_le_bytes()[..], &vec![MARK; bytes]].concat())
}

/// How much padding an accepted connection may still send. Admission control never sees padding, so it is limited
/// here.
pub(crate) struct Allowance {
    frames: usize,
}

impl Allowance {
    pub fn new(from: Peer, lane: Lane) -> Self {
        Self { frames: if matches!(from, Peer::Server(_)) { 2 * frames_kib(lane).len() } else { 0 } }
    }

    /// Whether this frame is padding within the allowance, to be discarded. Further padding fails to decode, like
    /// any garbage.
    pub fn covers(&mut self, body: &[u8]) -> bool {
        let is_covered = self.frames > 0 && body.first() == Some(&MARK);
        self.frames -= usize::from(is_covered);
        is_covered
    }
}
