//! A token bucket, kept as the time at which all spending so far is paid off.

use std::time::Duration;

use crate::Instant;

/// Spending runs up a debt, which time pays off. The limit is open while the debt is at most `BURST_MS`.
/// Any amount may be spent while it is open, so a cost need not be known in advance.
#[derive(Clone, Copy, Default)]
pub struct RateLimit<const BURST_MS: u64> {
    paid_off: Instant,
}

impl<const BURST_MS: u64> RateLimit<BURST_MS> {
    /// When the limit is open again. In the past, if it is open now.
    pub fn opens(&self) -> Instant {
        Instant(self.paid_off.0.saturating_sub(Duration::from_millis(BURST_MS)))
    }

    pub fn is_open(&self, now: Instant) -> bool {
        now >= self.opens()
    }

    /// Spends `amount` of something, such as bytes, of which `per_second` are allowed. `per_second` must not be 0.
    pub fn spend(&mut self, now: Instant, amount: u64, per_second: u64) {
        let nanos = u128::from(amount) * 1_000_000_000 / u128::from(per_second);
        self.paid_off = self.paid_off.max(now) + Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_rest_earns_one_burst_and_no_more() {
        let (mut limit, mut spent) = (RateLimit::<500>::default(), 0);
        for now in (60_000..62_000).map(|ms| Instant(Duration::from_millis(ms))) {
            while limit.is_open(now) {
                limit.spend(now, 1, 10);
                spent += 1;
            }
        }
        assert_eq!(spent, 5 + 2 * 10);
    }
}
