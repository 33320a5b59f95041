//! The handshakes that are under way, and when there is room for another.
//!
//! A connection that says nothing must not keep others out, so the oldest handshake makes way for a new one. But after
//! a restart thousands of clients dial at once. If each were accepted at once, it would displace a handshake before
//! that could end, and all would dial again for ever. So the crowd waits in the kernel's queue, which costs nothing.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::Lease;

const MOST: usize = 1024;

/// A handshake makes way only after this long, which covers the longest round trip.
const PROTECTED_FOR: Duration = Duration::from_millis(400);

/// Ends when the handshake has had to make way.
pub(super) type Displaced = oneshot::Receiver<Infallible>;

/// By the number of the connection, so oldest first, each with when it began.
#[derive(Default)]
pub(super) struct Handshakes(BTreeMap<u64, (Instant, Lease)>);

impl Handshakes {
    pub fn has_room(&self, now: Instant) -> bool {
        let oldest = self.0.values().next().filter(|_| self.0.len() >= MOST);
        oldest.is_none_or(|(began, _)| now >= *began + PROTECTED_FOR)
    }

    pub fn begin(&mut self, now: Instant, number: u64) -> Displaced {
        let (lease, displaced) = oneshot::channel();
        self.0.insert(number, (now, lease));
        if self.0.len() > MOST {
            self.0.pop_first();
        }
        displaced
    }

    pub fn end(&mut self, number: u64) {
        self.0.remove(&number);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_crowd_displaces_a_handshake_only_after_a_round_trip() {
        let (mut handshakes, began) = (Handshakes::default(), Instant::now());
        let (mut first, mut crowd) = (handshakes.begin(began, 0), 1..12_000);
        for (ms, expected) in
            [(0, TryRecvError::Empty), (300, TryRecvError::Empty), (400, TryRecvError::Closed)]
        {
            let now = began + Duration::from_millis(ms);
            while let Some(number) = handshakes.has_room(now).then(|| crowd.next()).flatten() {
                handshakes.begin(now, number);
            }
            assert_eq!(first.try_recv(), Err(expected));
        }
    }
}
