//! How much longer than the network delay an answer may take before it counts as late.

use std::time::Duration;

/// The allowed excess over the network delay: `least` plus twice the usual excess, and at most `most`.
///
/// The usual excess falls fast and rises slowly, so it tracks the quicker answers. A slow signer or disk delays
/// every answer, and so raises the slack. One slow leader among many does not.
pub(crate) struct Slack {
    usual: Duration,
    least: Duration,
    most: Duration,
}

impl Slack {
    pub fn for_saves() -> Self {
        Self::between(Duration::from_millis(100), Duration::from_millis(350))
    }

    /// Fresh reads may get more slack, since only they wait for members to sign.
    pub fn for_reads(fresh: bool) -> Self {
        Self::between(Duration::from_millis(40), Duration::from_millis(if fresh { 350 } else { 120 }))
    }

    fn between(least: Duration, most: Duration) -> Self {
        Self { usual: Duration::ZERO, least, most }
    }

    pub fn allowed(&self) -> Duration {
        (self.least + 2 * self.usual).min(self.most)
    }

    pub fn observe(&mut self, excess: Duration) {
        self.usual = follow(self.usual, excess.min(self.most));
    }
}

/// Moves the usual excess toward a new measurement.
fn follow(usual: Duration, excess: Duration) -> Duration {
    if excess > usual { usual + (excess - usual) / 16 } else { usual - (usual - excess) / 4 }
}
