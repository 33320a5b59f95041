//! The scheduler of a primary's link, which all of the server's parts share (rule L3 of `docs/inside/leaders.md`).
//!
//! TCP shares a link among connections, whatever they carry, and fills its buffer. So the server holds messages back itself,
//! by class:
//!
//! | class | sent |
//! |---|---|
//! | votes and heartbeats | at once |
//! | proposals | at the [pacer]'s rate, which is what the link delivers |
//! | pushes | at once, since they follow proposals that were paced |
//! | answers to reads | in the [spare] room, which is at least a quarter of the proposals' |
//! | [bulk] | in what answers leave of that room, which is at least a quarter of it |

mod bulk;
mod pacer;
mod spare;

use std::sync::Arc;
use std::time::Duration;

use keel_proof::ServerId;
use parking_lot::{Mutex, MutexGuard};

pub use self::bulk::BulkLast;
use self::pacer::{Feedback, Pacer};
pub use self::spare::Spare;
use crate::{Instant, TcpFeedback};

/// A queue is drained within this time, which is about the longest round trip.
const SPAN: Duration = Duration::from_millis(150);

/// A longer queueing delay than this means that the link is full.
const FULL_AT: Duration = Duration::from_millis(15);

/// Clones share the schedule.
#[derive(Clone, Default)]
pub struct Uplink {
    pub tcp: TcpFeedback,
    pacer: Arc<Mutex<Pacer>>,
    spare: Arc<Mutex<Spare>>,
}

impl Uplink {
    pub fn new(tcp: TcpFeedback) -> Self {
        Self { tcp, ..Self::default() }
    }

    /// The bytes that a block may send, if blocks are at least this far apart.
    pub fn block_bytes(&self, spacing: Duration) -> usize {
        self.pacer.lock().block_bytes(spacing)
    }

    /// Accounts for a block of this many bytes to each of these members, of whom `faults` may lie. Returns when its ring may
    /// send the next.
    pub fn on_proposed(&self, now: Instant, bytes: usize, to: &[ServerId], faults: usize) -> Instant {
        let feedback = Feedback {
            queueing: self.tcp.queueing(to.iter().copied(), faults),
            delivered_bytes: self.tcp.delivered_bytes(),
            probe: self.tcp.probe(to.iter().copied(), faults),
        };
        self.pacer.lock().on_proposed(now, bytes * to.len(), feedback)
    }

    /// The bytes a second that the link had for proposals, if it has lately been found full.
    pub fn limit(&self, now: Instant) -> Option<f64> {
        self.pacer.lock().limit(now)
    }

    /// This server has lost the lead of a ring.
    pub fn on_deposed(&self, now: Instant) {
        self.pacer.lock().on_deposed(now);
    }

    /// The room for answers and bulk.
    pub fn spare(&self) -> MutexGuard<'_, Spare> {
        self.spare.lock()
    }
}
