//! Runs the storms of many seeds in parallel, and summarises the results.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use std::{fmt, thread};

use parking_lot::Mutex;

use keel_machine::RareEvent;

use crate::storm::Faults;
use crate::{Detail, Report, Violation, storm};

/// The combined results of a batch of storms.
#[derive(Default)]
pub struct Summary {
    pub failures: BTreeMap<u64, Violation>,
    /// In how many seeds each rare path was taken.
    pub rare: BTreeMap<RareEvent, u64>,
    pub updates: usize,
    /// How long each storm took to save again after its faults ended, with the storm's seed.
    recoveries: Vec<(Duration, u64)>,
}

/// Runs one storm for each seed, on `threads` threads. Calls `failed` as soon as a seed fails.
pub fn batch(
    seeds: Range<u64>,
    faults: Faults,
    threads: usize,
    failed: impl Fn(u64, &Violation) + Sync,
) -> Summary {
    let run = |seed| {
        let report = storm(seed, faults, Detail::Nothing);
        if let Err(violation) = &report.verdict {
            failed(seed, violation);
        }
        report
    };
    let mut summary = Summary::default();
    each_seed(seeds, threads, run).into_iter().for_each(|(seed, report)| summary.add(seed, report));
    summary.recoveries.sort_unstable();
    summary
}

/// Calls `run` for each seed, on `threads` threads, and returns the results in order of seed.
pub(crate) fn each_seed<T: Send>(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> T + Sync,
) -> Vec<(u64, T)> {
    let (seeds, results) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let result = run(seed);
            results.lock().push((seed, result));
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut results = results.into_inner();
    results.sort_by_key(|(seed, _)| *seed);
    results
}

impl Summary {
    fn add(&mut self, seed: u64, report: Report) {
        if let Err(violation) = report.verdict {
            self.failures.insert(seed, violation);
        }
        report.rare.into_keys().for_each(|what| *self.rare.entry(what).or_default() += 1);
        self.updates += report.updates;
        self.recoveries.push((report.recovery, seed));
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seeds that took each rare path:")?;
        self.rare.iter().try_for_each(|(what, seeds)| writeln!(f, "{seeds:9} {what:?}"))?;
        let seeds = self.recoveries.len();
        let [(median, _), (p99, _), (most, seed)] = [50, 99, 100].map(|share| {
            self.recoveries.get(seeds.saturating_sub(1) * share / 100).copied().unwrap_or_default()
        });
        writeln!(
            f,
            "from the healing to the next save: median {median:.1?}, p99 {p99:.1?}, longest {most:.1?} (seed {seed})"
        )?;
        write!(f, "{seeds} seeds, {} updates, {} failed", self.updates, self.failures.len())
    }
}
