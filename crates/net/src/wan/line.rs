//! A delay line: frames that go in at one end come out of the other, in order, at their times of arrival.

use std::collections::VecDeque;
use std::time::Instant;

use keel_wire::FRAME_BYTES;

use super::{Direction, Path};

/// What one connection may have in flight, as its TCP window would allow.
const WINDOW_BYTES: usize = 2 * FRAME_BYTES;

/// Charged for each frame besides its bytes, so that empty ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// A large frame joins a link's queue in pieces of this size, so that other connections' frames can get in between.
const PIECE_BYTES: usize = 64 * 1024;

#[derive(Default)]
pub(crate) struct Line {
    /// The way from the dialer. `None` on a dialer, whose frames bear their times of arrival.
    path: Option<Path>,
    entering: Option<Entering>,
    in_flight: VecDeque<(Instant, Vec<u8>)>,
    bytes: usize,
    /// When the window last opened. A real sender could not have sent the following frames before that.
    opened: Option<Instant>,
}

/// A frame that the path's limited links have not yet accepted in full.
struct Entering {
    body: Vec<u8>,
    sent: Instant,
    queued: usize,
    /// When the links have room for more.
    room_at: Instant,
    /// When the pieces so far arrive.
    arrival: Instant,
}

impl Line {
    pub fn along(path: Path) -> Self {
        Self { path: Some(path), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Whether another frame may enter.
    pub fn has_room(&self) -> bool {
        self.entering.is_none() && self.bytes < WINDOW_BYTES
    }

    /// Takes a frame, with the time that it bears.
    pub fn enter(&mut self, now: Instant, body: Vec<u8>, time: Instant) {
        let sent = time.max(self.opened.unwrap_or(time));
        let delay = self.path.as_ref().map_or(Some(Default::default()), |path| path.wan.delay(path.dialer));
        if let Some(delay) = delay {
            self.bytes += body.len() + FRAME_OVERHEAD_BYTES;
            self.entering = Some(Entering { body, sent, queued: 0, room_at: now, arrival: sent + delay });
            self.advance(now);
        }
    }

    /// Queues as much of the entering frame as the links accept by now.
    fn advance(&mut self, now: Instant) {
        while let Some(mut frame) = self.entering.take_if(|frame| frame.room_at <= now) {
            let piece = PIECE_BYTES.min(frame.body.len() - frame.queued);
            let Some(Path { wan, dialer }) = self.path.as_ref().filter(|_| piece > 0) else {
                return self.in_flight.push_back((frame.arrival, frame.body));
            };
            let queueing = wan.queue(*dialer, Direction::FromDialer, piece, frame.sent);
            let Some(delay) = wan.delay(*dialer) else {
                self.bytes -= frame.body.len() + FRAME_OVERHEAD_BYTES;
                return;
            };
            frame.queued += piece;
            frame.arrival = frame.sent + delay + queueing.sent_in;
            if !queueing.room_in.is_zero() {
                frame.room_at = frame.sent + queueing.room_in;
            }
            self.entering = Some(frame);
        }
    }

    /// The first frame, if it has arrived.
    pub fn arrived(&mut self, now: Instant) -> Option<&[u8]> {
        self.advance(now);
        self.in_flight.front().filter(|(arrival, _)| *arrival <= now).map(|(_, body)| &body[..])
    }

    pub fn pop(&mut self, now: Instant) {
        if self.bytes >= WINDOW_BYTES {
            self.opened = Some(now);
        }
        self.bytes -= self.in_flight.pop_front().map_or(0, |(_, body)| body.len() + FRAME_OVERHEAD_BYTES);
    }

    /// When a frame next arrives, or may go on entering.
    pub fn due(&self) -> Option<Instant> {
        let room_at = self.entering.as_ref().map(|frame| frame.room_at);
        self.in_flight.front().map(|(arrival, _)| *arrival).into_iter().chain(room_at).min()
    }
}
