//! `keel-lab check`: checks a history against each promise.
//!
//! Every answer names its version, so there is no search for an order: the numbers are the order, and each file is
//! checked alone. The checker is sound. It reports only what no correct store could have answered, whatever became
//! of the updates that ended as `unknown`.

mod accounting;
mod audit;
mod content;
mod file;
mod listing;
mod order;
#[cfg(test)]
mod tests;
mod tolerance;
mod verdict;

use std::path::PathBuf;

use anstream::print;
use anyhow::{Result, ensure};
use rayon::prelude::*;

use crate::formats::history::{History, Op, Operation, Phase};
use crate::formats::run_info::RunInfo;
use file::File;
pub use tolerance::Tolerance;
pub use verdict::{Promise, Verdict, Violation};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Args {
    /// The run's folder, or one for each machine.
    #[arg(required = true)]
    pub folders: Vec<PathBuf>,
    /// How far apart the machines' clocks may be.
    #[arg(long, default_value_t = 0.0)]
    pub clock_slack_ms: f64,
    /// The readers' bound on staleness, for a history with no run.json.
    #[arg(long)]
    pub max_stale_s: Option<f64>,
}

pub fn command(args: &Args) -> Result<()> {
    let history = History::load(&args.folders)?;
    let workload = RunInfo::read_all(&args.folders)?.workload;
    let tolerance =
        Tolerance::new(args.clock_slack_ms, args.max_stale_s.or(workload.map(|run| run.max_stale_s)));
    let verdict = judge(&history, tolerance);
    print!("{}", verdict.explain(&history));
    ensure!(verdict.operations > 0, "the history is empty");
    ensure!(verdict.violations.is_empty(), "a promise was broken");
    Ok(())
}

pub fn judge(history: &History, tolerance: Tolerance) -> Verdict<'_> {
    let mut operations: Vec<&Operation> = history.operations().collect();
    operations.par_sort_unstable_by_key(|each| (each.project, each.op == Op::List, each.path, each.start_us));
    let audited = operations.par_iter().any(|each| each.phase == Phase::Audit);
    let projects = operations.par_chunk_by(|a, b| a.project == b.project);
    let mut violations: Vec<_> =
        projects.flat_map(|project| judge_project(history, project, tolerance, audited)).collect();
    violations.extend(operations.iter().filter_map(|operation| content::check_by_load(operation)));
    violations.par_sort_by_key(|violation| {
        (violation.promise, violation.operations[0].end_us, violation.operations[0].line)
    });
    let has_gaps = violations.iter().any(|violation| violation.promise == Promise::AuditAnswered);
    let unjudged = [
        (!audited || has_gaps, Promise::NothingLost),
        (!audited, Promise::AuditAnswered),
        (tolerance.lag_us.is_none(), Promise::BoundedStaleness),
    ];
    Verdict {
        operations: operations.len(),
        violations,
        unjudged: unjudged
            .into_iter()
            .filter_map(|(unjudged, promise)| unjudged.then_some(promise))
            .collect(),
    }
}

fn judge_project<'a>(
    history: &'a History,
    operations: &[&'a Operation],
    tolerance: Tolerance,
    audited: bool,
) -> Vec<Violation<'a>> {
    let (on_files, lists) = operations.split_at(operations.partition_point(|each| each.op != Op::List));
    let mut files: Vec<File> = on_files.par_chunk_by(|a, b| a.path == b.path).map(File::new).collect();
    let mut violations = listing::add_observations(history, lists, &mut files, tolerance);
    violations.par_extend(files.into_par_iter().flat_map_iter(|mut file| {
        let mut found = Vec::new();
        file.observations.sort_by_key(|observation| observation.by.end_us);
        order::check(&file, tolerance, &mut found);
        let versions = content::check(&file, tolerance, &mut found);
        accounting::check(&file, &versions, tolerance, &mut found);
        if audited {
            audit::check(&file, &mut found);
        }
        found
    }));
    violations
}
