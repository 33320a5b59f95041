//! One TCP connection: a stream of bytes from one node to another, on one lane.
//!
//! Its messages arrive in order, and a message that finds the outbox full is dropped, as in `keel_net`. Its window
//! starts at ten packets and doubles in each round trip that fills it. As under BBR, an idle connection keeps its
//! window. `keel_net` pads a new connection for batches between two primaries, so such a connection starts warm.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keel_wire::Lane;

use super::{Hop, PAYLOAD_BYTES, Route};

const FIRST_WINDOW_BYTES: u64 = 10 * PAYLOAD_BYTES;

/// A padded window reaches about half of the 1.5 MiB of padding.
pub const PADDED_WINDOW_BYTES: u64 = 768 << 10;

/// This limit and the next two are those of `keel_net`. The stripes of the bulk lane are one connection here, with
/// the sum of their windows.
const WINDOW_BYTES: u64 = 8 << 20;
const BULK_STRIPES: u64 = 8;
const OUTBOX_BYTES: u64 = 64 << 20;

pub struct Connection<T> {
    pub route: Route,
    /// When every lost packet will have been sent again, so that all bytes in the receiver's kernel are in order.
    pub in_order_at: Duration,
    /// Whether a full queue has dropped a packet whose loss has not yet delayed the receiver.
    pub has_overflowed: bool,
    /// The latest queueing delay that the sender knows of, at each limited link.
    pub queueing: BTreeMap<Hop, Duration>,
    /// The messages that have not fully arrived, each with the offset in the stream at which it ends.
    messages: VecDeque<(u64, T)>,
    /// This field and the next three are offsets in the stream. Each is at most the one before.
    written: u64,
    sent: u64,
    received: u64,
    acknowledged: u64,
    window: u64,
    most_in_flight: u64,
}

impl<T> Connection<T> {
    pub fn new(route: Route) -> Self {
        Self {
            route,
            in_order_at: Duration::ZERO,
            has_overflowed: false,
            queueing: BTreeMap::new(),
            messages: VecDeque::new(),
            written: 0,
            sent: 0,
            received: 0,
            acknowledged: 0,
            window: if route.carries_proposals() { PADDED_WINDOW_BYTES } else { FIRST_WINDOW_BYTES },
            most_in_flight: 0,
        }
    }

    /// Returns false if the outbox has no room for the message.
    pub fn write(&mut self, bytes: u64, message: T) -> bool {
        let has_room = self.written - self.sent + bytes <= OUTBOX_BYTES;
        if has_room {
            self.written += bytes;
            self.messages.push_back((self.written, message));
        }
        has_room
    }

    /// Sends what the window allows, and returns how many bytes that is.
    pub fn send_allowed(&mut self) -> u64 {
        let bytes = self.written.min(self.acknowledged + self.window) - self.sent;
        if bytes > 0 {
            self.sent += bytes;
            self.most_in_flight = self.most_in_flight.max(self.sent - self.acknowledged);
        }
        bytes
    }

    /// Returns the messages that these bytes complete.
    pub fn receive(&mut self, bytes: u64) -> impl Iterator<Item = T> {
        self.received += bytes;
        let whole = self.messages.iter().take_while(|(end, _)| *end <= self.received).count();
        self.messages.drain(..whole).map(|(_, message)| message)
    }

    /// As in Linux, the window grows to at most twice what has been used of it.
    pub fn acknowledge(&mut self, bytes: u64) {
        self.acknowledged += bytes;
        let most = WINDOW_BYTES * if self.route.lane == Lane::Bulk { BULK_STRIPES } else { 1 };
        self.window = (self.window + bytes).min(2 * self.most_in_flight).min(most).max(self.window);
    }
}
