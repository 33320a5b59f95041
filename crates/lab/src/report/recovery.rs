//! Measures how long after a fault's end small saves were fast again.

use serde::Serialize;

use super::measured::{Measured, is_small, wait_ms};
use super::percentiles::Percentiles;
use crate::clock::{SECOND, micros, seconds};
use crate::formats::run_info::BoundFault;

/// The p99 is taken over this long.
const WINDOW_US: i64 = 5 * SECOND;

/// How far the window moves at a time.
const STEP_US: usize = SECOND as usize / 10;

#[derive(Serialize)]
pub(super) struct Recovery {
    /// The fault's index among the `[[fault]]` tables.
    pub fault: usize,
    /// The p99 excess of the small saves that ended before the run's first fault.
    pub before_ms: f64,
    /// From the fault's end to the start of the first 5 s whose p99 excess is at most twice `before_ms`.
    /// Infinite if the run has no such 5 s.
    pub after_s: f64,
}

struct Save {
    due_us: i64,
    end_us: i64,
    excess_ms: f64,
}

/// The recovery after each fault that ended at least 5 s before the run did. `run` must cover the whole run.
pub(super) fn of(run: &Measured, faults: &[BoundFault]) -> Vec<Recovery> {
    let Some(first_fault_us) = faults.iter().map(|fault| fault.at_us).min() else { return Vec::new() };
    let saves = small_saves(run);
    let healthy = saves.iter().filter(|save| save.end_us < first_fault_us);
    let Some(before_ms) = p99_excess(healthy) else { return Vec::new() };

    let is_recovered = |from_us: &i64| {
        let [first, last] =
            [*from_us, from_us + WINDOW_US].map(|edge| saves.partition_point(|save| save.due_us < edge));
        p99_excess(&saves[first..last]).is_some_and(|p99| p99 <= 2.0 * before_ms)
    };
    let last_window_us = micros(run.until_s) - WINDOW_US;
    let recovery = |fault: &BoundFault| {
        let end_us = if fault.kind.ends_at_restart() { Some(fault.at_us) } else { fault.until_us };
        let end_us = end_us.filter(|end_us| *end_us <= last_window_us)?;
        let recovered_us = (end_us..=last_window_us).step_by(STEP_US).find(is_recovered);
        let after_s = recovered_us.map_or(f64::INFINITY, |at_us| seconds(at_us - end_us));
        Some(Recovery { fault: fault.index, before_ms, after_s })
    };
    faults.iter().filter_map(recovery).collect()
}

/// The small saves, in the order in which they were due.
fn small_saves(run: &Measured) -> Vec<Save> {
    let small = run.operations.iter().filter(|each| each.op.is_update() && is_small(each));
    let mut saves: Vec<Save> = small
        .map(|each| Save {
            due_us: each.due_us,
            end_us: each.end_us,
            excess_ms: wait_ms(each) - run.floor(each).path_ms,
        })
        .collect();
    saves.sort_unstable_by_key(|save| save.due_us);
    saves
}

fn p99_excess<'a>(saves: impl IntoIterator<Item = &'a Save>) -> Option<f64> {
    Percentiles::of(saves.into_iter().map(|save| save.excess_ms)).map(|all| all.p99)
}
