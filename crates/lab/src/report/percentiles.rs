//! Exact percentiles, by nearest rank.

use serde::Serialize;

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Percentiles {
    pub count: usize,
    /// How many of the values are infinite.
    pub unanswered: usize,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Percentiles {
    pub fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<f64> = values.into_iter().collect();
        // This is quick on values that are sorted already.
        values.sort_unstable_by(f64::total_cmp);
        let count = values.len();
        let at = |per_mille: usize| {
            Some((values.get((count * per_mille).div_ceil(1000).checked_sub(1)?)? * 1e3).round() / 1e3)
        };
        let unanswered = count - values.partition_point(|value| value.is_finite());
        Some(Self {
            count,
            unanswered,
            p50: at(500)?,
            p90: at(900)?,
            p99: at(990)?,
            p999: at(999)?,
            max: at(1000)?,
        })
    }
}
