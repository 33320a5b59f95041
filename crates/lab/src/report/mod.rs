//! `keel-lab report`: the figures of a run, as tables, `report.json` and `report.html`.
//!
//! The figures are those that `lab/README.md` defines. Times are in milliseconds. In JSON, an infinite
//! wait is `null`.

mod conditions;
mod content;
mod glossary;
mod measured;
mod page;
mod percentiles;
mod plot;
mod progress;
mod recovery;
mod stages;
mod tables;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::check::{Tolerance, judge};
use crate::formats::history::History;
use crate::formats::run_info::RunInfo;
use crate::formats::topology::Topology;
use conditions::Conditions;
use content::{Copies, Goodput};
use measured::Measured;
use progress::{Carried, Second, Stall, Throughput};
use recovery::Recovery;
use stages::Stages;
use waits::Waits;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Args {
    /// The run's folder, or one for each machine. The report is written to the first.
    #[arg(required = true)]
    pub folders: Vec<PathBuf>,
    /// Count only the operations due from this second on. The files are then named after the window.
    #[arg(long)]
    pub from_s: Option<f64>,
    /// Count only the operations due before this second.
    #[arg(long)]
    pub until_s: Option<f64>,
    /// For a history with no run.json [default: the consortium's eight sites].
    #[arg(long)]
    pub topology: Option<PathBuf>,
    /// How far apart the machines' clocks may be.
    #[arg(long, default_value_t = 0.0)]
    pub clock_slack_ms: f64,
}

#[derive(Serialize)]
struct Report {
    from_s: f64,
    until_s: f64,
    promises_kept: bool,
    promises: Vec<(&'static str, String)>,
    carried: Carried,
    stall: Option<Stall>,
    goodput: Goodput,
    copies: Option<Copies>,
    /// The recovery after each fault. It is measured over the whole run, whatever the window.
    recovery: Vec<Recovery>,
    /// By the name of the operation.
    throughput: BTreeMap<String, Throughput>,
    /// The clients' errors, the commonest first.
    errors: Vec<(String, usize)>,
    #[serde(flatten)]
    conditions: Conditions,
    #[serde(flatten)]
    waits: Waits,
    stages: Option<Stages>,
    seconds: Vec<Second>,
}

pub fn command(args: &Args) -> Result<()> {
    let history = History::load(&args.folders)?;
    let report = Report::of(&history, &RunInfo::read_all(&args.folders)?, args)?;
    let mut tables = tables::of(&report);
    // A terminal shows the end of the output, so the glossary is printed first and the summary last. The page has
    // the reverse order.
    let glossary = glossary::of(&tables);
    println!("{glossary}");
    tables.iter().filter(|table| !table.is_detail).for_each(|table| println!("{table}"));
    tables.push(glossary);

    let whole = args.from_s.is_none() && args.until_s.is_none();
    let name = if whole { "report".into() } else { format!("report-{}-{}", report.from_s, report.until_s) };
    for (kind, text) in
        [("json", serde_json::to_string_pretty(&report)?), ("html", page::of(&report, &tables))]
    {
        let file = args.folders[0].join(format!("{name}.{kind}"));
        fs::write(&file, text).with_context(|| format!("cannot write {}", file.display()))?;
        println!("wrote {}", file.display());
    }
    ensure!(report.conditions.void.is_empty(), "the run is void: {}", report.conditions.void.join("; "));
    Ok(())
}

impl Report {
    fn of(history: &History, info: &RunInfo, args: &Args) -> Result<Self> {
        let given = args.topology.as_deref().map(Topology::load).transpose()?;
        let topology = given.or_else(|| info.topology.clone()).unwrap_or_else(Topology::tidewater);
        let measured = Measured::new(history, info, &topology, args.from_s, args.until_s)?;
        let max_stale_s = info.workload.as_ref().map(|workload| workload.max_stale_s);
        let (verdict, waits) = rayon::join(
            || judge(history, Tolerance::new(args.clock_slack_ms, max_stale_s)),
            || Waits::of(&measured),
        );
        let conditions = Conditions::of(info, &topology, &measured);
        Ok(Self {
            from_s: measured.from_s,
            until_s: measured.until_s,
            promises_kept: verdict.violations.is_empty(),
            promises: verdict.summary(),
            carried: progress::carried(&measured, &waits, conditions.network.allowance_ms),
            stall: progress::stall(&measured),
            goodput: Goodput::of(&measured, info),
            copies: Copies::of(&measured, info),
            recovery: recovery::of(&Measured::new(history, info, &topology, None, None)?, &info.faults),
            throughput: progress::throughput(&measured),
            errors: progress::errors(&measured),
            seconds: progress::seconds_of(&measured),
            stages: Stages::of(&measured, &topology, info.start_unix_us, &args.folders)?,
            conditions,
            waits,
        })
    }
}
