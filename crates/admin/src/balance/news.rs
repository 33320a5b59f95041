//! Whether a member's observation is worth a report.
//!
//! Every server of the cluster runs the planner for each report. So members report only for a while after some news, and
//! all together now and then, for what changes slowly or waits for a time.

use std::collections::BTreeMap;
use std::time::Duration;

use keel_proof::balance::{Limits, Load, Observation, Policy};
use keel_proof::{ServerId, Time};

use crate::Survey;

/// Reports go on for this many rounds after the last news. The planner's averages have settled by then.
const ROUNDS_AFTER_NEWS: u32 = 20;
/// The same after a primary was last silent, which is enough to say that it is back.
const ROUNDS_AFTER_SILENCE: u32 = 3;
/// Without news, members report in the first few of each so many rounds of the clock. That is long enough for a rate to last.
const ROUTINE_ROUNDS: u128 = 6;
const ROUTINE_EVERY: u128 = 100;

/// A primary's level is its load, in thousandths of what fills a group. Nothing is decided for a load below this one.
const LOWEST_LEVEL: u64 = 500;
/// A level that has moved by this much is news.
const STEP: u64 = 125;

#[derive(Default)]
pub(super) struct News {
    last: Time,
    last_silence: Time,
    /// As of the last news of either.
    policy: Option<Policy>,
    levels: BTreeMap<ServerId, u64>,
}

impl News {
    pub fn note(&mut self, time: Time) {
        self.last = self.last.max(time);
    }

    pub fn take_in(&mut self, now: Time, policy: &Policy, survey: &Survey, observation: &Observation) {
        let mut loads =
            BTreeMap::from_iter(observation.free_bytes.keys().map(|server| (*server, Load::default())));
        for (id, measured) in &observation.rings {
            for server in survey.rings[id].committee().servers() {
                let load = loads.entry(server).or_default();
                load.updates_per_s = load.updates_per_s.saturating_add(measured.load.updates_per_s);
                load.bytes = load.bytes.saturating_add(measured.load.bytes);
            }
        }
        let free = |server| observation.free_bytes.get(&server).copied().unwrap_or(u64::MAX);
        let levels =
            loads.into_iter().map(|(server, load)| (server, level(&policy.limits, load, free(server))));
        self.take_in_levels(now, policy, levels.collect());
        if !observation.silent.is_empty() {
            self.last_silence = now;
        }
    }

    fn take_in_levels(&mut self, now: Time, policy: &Policy, levels: BTreeMap<ServerId, u64>) {
        // A new primary matters only if another has something to give it.
        let is_loaded = levels.values().any(|level| *level > LOWEST_LEVEL);
        let has_moved = |(server, level): (&ServerId, &u64)| {
            self.levels.get(server).map_or(is_loaded, |before| before.abs_diff(*level) >= STEP)
        };
        if self.policy.get_or_insert_with(|| policy.clone()) != policy || levels.iter().any(has_moved) {
            (self.last, self.policy) = (now, Some(policy.clone()));
            self.levels.extend(levels);
        }
    }

    /// `spacing` is the usual time between two rounds.
    pub fn is_report_due(&self, now: Time, spacing: Duration) -> bool {
        let round = u128::from(now.0) / spacing.as_micros();
        now.since(self.last_silence) < spacing * ROUNDS_AFTER_SILENCE
            || now.since(self.last) < spacing * ROUNDS_AFTER_NEWS
            || round % ROUTINE_EVERY < ROUTINE_ROUNDS
    }
}

/// A third of a small disk counts as full, as it does for the planner.
fn level(limits: &Limits, load: Load, free_bytes: u64) -> u64 {
    let full_bytes = limits.ring_bytes.min(load.bytes.saturating_add(free_bytes) / 3).max(1);
    let work = u64::from(load.updates_per_s) * 1000 / u64::from(limits.ring_updates_per_s);
    work.max(load.bytes.saturating_mul(1000) / full_bytes).max(LOWEST_LEVEL)
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;

    use super::*;

    const SPACING: Duration = Duration::from_secs(3);

    /// The rounds, of 100 to 299, in which a member reports, if one primary has these updates a second.
    fn reports(rate_in: impl Fn(u32) -> u32) -> Vec<u32> {
        let catalog = BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let (policy, mut news) = (Policy::new(catalog, Limits::default()), News::default());
        let is_reported = |round: &u32| {
            let (now, load) = (Time(0) + SPACING * *round, Load { updates_per_s: rate_in(*round), bytes: 0 });
            news.take_in_levels(now, &policy, [(ServerId(0), level(&policy.limits, load, u64::MAX))].into());
            news.is_report_due(now, SPACING)
        };
        (100..300).filter(is_reported).collect()
    }

    #[test]
    fn a_member_reports_after_a_change_that_could_matter_and_otherwise_seldom() {
        let routine = Vec::from_iter((100..106).chain(200..206));
        assert_eq!(reports(|round| round % 2 * 1000), routine);
        let after_a_rise = Vec::from_iter((100..106).chain(150..170).chain(200..206));
        assert_eq!(reports(|round| if round < 150 { 0 } else { 2100 + round % 2 * 200 }), after_a_rise);
        assert_eq!(reports(|round| 1500 + round % 2 * 500).len(), 200);
    }
}
