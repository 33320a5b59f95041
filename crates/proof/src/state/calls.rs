//! The effects of recent [calls](crate::call). Both halves of a split keep them.
//!
//! An effect's key begins with the period in which it applied. So a lookup tries only a few keys, and dropping a
//! period takes one removal.

use super::Changes;
use super::schema::CALLS;
use crate::call::{CALL_RETENTION, Effect};
use crate::map::MissingNode;
use crate::{Hash, Time};

/// The whole periods that are kept, beside the present one.
const PAST_PERIODS: u64 = 2;
const PERIOD_MICROS: u64 = CALL_RETENTION.as_micros() as u64 / PAST_PERIODS;

fn period(time: Time) -> u64 {
    time.0 / PERIOD_MICROS
}

fn oldest_period(now: Time) -> u64 {
    period(now).saturating_sub(PAST_PERIODS)
}

fn call_key(period: u64, call: &Hash) -> Vec<u8> {
    [&period.to_be_bytes()[..], &call.0].concat()
}

impl Changes {
    pub fn effect(&self, call: &Hash, now: Time) -> Result<Option<Effect>, MissingNode> {
        let periods = oldest_period(now)..=period(now);
        periods
            .map(|period| self.map.get(CALLS, &call_key(period, call)))
            .find_map(Result::transpose)
            .transpose()
    }

    pub fn set_effect(&mut self, call: &Hash, now: Time, effect: Effect) -> Result<(), MissingNode> {
        self.map.insert(CALLS, &call_key(period(now), call), &effect)
    }

    /// If no effect is due to be forgotten, the root does not change.
    pub fn forget_effects(&mut self, now: Time) -> Result<(), MissingNode> {
        self.forget_before(CALLS, &oldest_period(now).to_be_bytes())
    }
}
