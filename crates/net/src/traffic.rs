//! Decides when a bulk link uses its extra [stripes](crate::stripes).

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A link starts to use its extra stripes when this many bytes of large frames, in either direction, pass within
/// one `PERIOD`.
const WIDEN_BYTES: usize = 4 * 1024 * 1024;

pub(crate) const LARGE_BYTES: usize = 128 * 1024;

const PERIOD: Duration = Duration::from_secs(1);

const WIDE_FOR: Duration = Duration::from_secs(5);

/// A link's recent traffic in large frames, which decides whether the extra stripes are used.
#[derive(Default)]
pub(crate) struct Traffic(Mutex<Recent>);

#[derive(Default)]
struct Recent {
    since: Option<Instant>,
    bytes: usize,
    wide_until: Option<Instant>,
    turn: usize,
    quickest_dial: Option<Duration>,
}

impl Traffic {
    pub fn count(&self, bytes: usize) {
        if bytes < LARGE_BYTES {
            return;
        }
        let (mut recent, now) = (self.0.lock(), Instant::now());
        if recent.since.is_none_or(|since| now > since + PERIOD) {
            (recent.since, recent.bytes) = (Some(now), 0);
        }
        recent.bytes += bytes;
        if recent.bytes >= WIDEN_BYTES {
            recent.wide_until = Some(now + WIDE_FOR);
        }
    }

    /// Notes how long a dial took, and returns the shortest dial of any stripe. The extra stripes are dialled while
    /// the path is busy, so their own times would mislead.
    pub fn quickest_dial(&self, took: Duration) -> Duration {
        let quickest = &mut self.0.lock().quickest_dial;
        *quickest.insert(quickest.unwrap_or(took).min(took))
    }

    /// A counter that rotates among the extra stripes. `None` while one stripe is enough.
    pub fn next_turn(&self) -> Option<usize> {
        let mut recent = self.0.lock();
        recent.turn = recent.turn.wrapping_add(1);
        recent.wide_until.is_some_and(|until| Instant::now() < until).then_some(recent.turn)
    }
}
