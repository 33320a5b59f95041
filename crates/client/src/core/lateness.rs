//! How much longer than the network alone an answer may take before it counts as late.

use std::time::Duration;

/// The usual excess falls fast and rises slowly, so it follows the quicker answers. A slow signer or
/// disk delays all of them and so earns slack. One slow leader among many does not, and none gets past the cap.
pub(crate) struct Slack {
    usual: Duration,
    least: Duration,
    most: Duration,
}

impl Slack {
    pub fn for_saves() -> Self {
        Self::between(Duration::from_millis(100), Duration::from_millis(350))
    }

    /// Only a fresh read waits for a signer.
    pub fn for_reads(fresh: bool) -> Self {
        Self::between(Duration::from_millis(40), Duration::from_millis(if fresh { 350 } else { 120 }))
    }

    fn between(least: Duration, most: Duration) -> Self {
        Self { usual: Duration::ZERO, least, most }
    }

    pub fn allowed(&self) -> Duration {
        (self.least + 2 * self.usual).min(self.most)
    }

    /// With room for a delay that is known not to be a liar's doing, which the cap does not apply to.
    pub fn allowing(&self, excused: Duration) -> Duration {
        self.allowed().max(self.least + 2 * excused)
    }

    pub fn observe(&mut self, excess: Duration) {
        self.usual = follow(self.usual, excess.min(self.most));
    }

    /// For an answer whose sender may be delaying on purpose: it earns slack far more slowly.
    pub fn observe_warily(&mut self, excess: Duration) {
        self.observe(excess.min(follow(self.usual, excess.min(self.most))));
    }

    pub fn is_well_above(&self, excess: Duration, other: Duration) -> bool {
        excess > 2 * other + self.least / 2
    }

    /// Whether a usual excess is clearly above both ours and this other one.
    pub fn stands_out(&self, usual: Duration, other: Duration) -> bool {
        usual > self.usual.max(other) + self.least / 2
    }
}

/// The next usual excess.
pub(crate) fn follow(usual: Duration, excess: Duration) -> Duration {
    if excess > usual { usual + (excess - usual) / 16 } else { usual - (usual - excess) / 4 }
}
