//! A delay line: frames that go in at one end come out of the other, in order, at their times of arrival.

use std::time::Instant;

use keel_wire::FRAME_BYTES;
use tokio::sync::{Semaphore, mpsc};

use crate::LinkError;

/// What one connection may have in flight, as its TCP window would allow.
const WINDOW_BYTES: usize = 2 * FRAME_BYTES;

/// Charged for each frame besides its bytes, so that empty ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;

pub(crate) struct Line {
    window: Semaphore,
}

/// The end of a connection from which a line takes its frames.
pub(crate) trait Departures {
    type Frame;

    /// The next frame, its size, and the time that it bears.
    async fn next(&mut self) -> Result<(Self::Frame, usize, Instant), LinkError>;

    /// When a frame that enters the line at this time arrives. `None` if it is lost.
    async fn arrival(&mut self, bytes: usize, entered: Instant) -> Option<Instant>;
}

impl Default for Line {
    fn default() -> Self {
        Self { window: Semaphore::new(WINDOW_BYTES) }
    }
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.window.available_permits() == WINDOW_BYTES
    }

    /// Carries frames until reading or delivering fails, and returns why. After reading has failed, the frames that
    /// are in flight still arrive.
    pub async fn run<D: Departures, S: Future<Output = ()>, A: Future<Output = Result<(), LinkError>>>(
        &self,
        mut departures: D,
        sleep_until: impl Fn(Instant) -> S,
        deliver: impl Fn(D::Frame) -> A,
    ) -> LinkError {
        let (sender, mut in_flight) = mpsc::unbounded_channel();
        let depart = async move {
            // When the window last opened. A real sender could not have sent the following frames before that.
            let mut opened = None;
            loop {
                let (frame, bytes, time) = match departures.next().await {
                    Ok(next) => next,
                    Err(ended) => return Ok(ended),
                };
                let charge = bytes + FRAME_OVERHEAD_BYTES;
                let is_full = self.window.available_permits() < charge;
                let share =
                    self.window.acquire_many(charge as u32).await.expect("the window is never closed");
                opened = is_full.then(Instant::now).or(opened);
                if let Some(arrival) = departures.arrival(bytes, time.max(opened.unwrap_or(time))).await {
                    let _ = sender.send((arrival, frame, share));
                }
            }
        };
        let arrive = async {
            while let Some((arrival, frame, share)) = in_flight.recv().await {
                sleep_until(arrival).await;
                drop(share);
                deliver(frame).await?;
            }
            Ok(())
        };
        // Reading is polled last, so that a hushed socket is read as soon as the line is empty.
        let (Ok(((), ended)) | Err(ended)) = tokio::try_join!(biased; arrive, depart);
        ended
    }
}
