//! How much the checker allows for differences between clocks, and for stale reads.

use keel_proof::limits::CLOCK_TOLERANCE;

/// The allowances that the checker makes for clocks and for stale reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tolerance {
    /// One user's operation counts as before another user's only if it ended at least this much earlier.
    pub slack_us: i64,
    /// How far a plain read may lag. Without it, staleness is not judged.
    pub lag_us: Option<i64>,
}

impl Tolerance {
    pub fn new(clock_slack_ms: f64, max_stale_s: Option<f64>) -> Self {
        // A dishonest leader can stamp a header this far ahead, and still get votes.
        let lag_s = max_stale_s.map(|stale| stale + CLOCK_TOLERANCE.as_secs_f64());
        Self { slack_us: (clock_slack_ms * 1e3) as i64, lag_us: lag_s.map(|lag| (lag * 1e6) as i64) }
    }
}
