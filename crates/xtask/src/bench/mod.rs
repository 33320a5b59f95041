//! Repeats the benchmarks that fit one machine, and draws their plots in `target/bench`.
//!
//! `lab/bench.toml` lists the runs and the plots. The figures of every run are kept beside the plots, so a plot
//! can be drawn again without a run.

mod plan;
mod plot;

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};

use crate::command::{cargo, root, run};
use plan::{Figures, Plan};

#[derive(clap::Args)]
pub struct Args {
    /// Only the runs with these names in lab/bench.toml. The figures of the others are kept.
    names: Vec<String>,
    /// How often each run is made. With 0, the plots are drawn from the figures that are kept.
    #[arg(long, default_value_t = 3)]
    repeats: usize,
}

pub fn command(args: &Args) -> anyhow::Result<()> {
    let plan = Plan::load()?;
    for name in &args.names {
        ensure!(plan.runs.contains_key(name), "lab/bench.toml has no run named {name}");
    }
    let folder = root().join("target/bench");
    fs::create_dir_all(&folder)?;
    let file = folder.join("figures.toml");
    let kept = if file.exists() { fs::read_to_string(&file)? } else { String::new() };
    let mut figures: Figures =
        toml::from_str(&kept).with_context(|| format!("cannot read {}", file.display()))?;
    if args.repeats > 0 {
        figures.extend(measure(&plan, args)?);
        fs::write(&file, toml::to_string(&figures)?)?;
    }
    for (name, plot) in &plan.plots {
        fs::write(folder.join(name).with_extension("svg"), plot::draw(plot, &figures)?)?;
    }
    println!("The plots, their figures and the reports are in target/bench.");
    Ok(())
}

/// The runs take turns, so that a slow spell of the machine does not fall on all repeats of one run.
fn measure(plan: &Plan, args: &Args) -> anyhow::Result<Figures> {
    cargo("build --release --locked --package keel-lab", &[])?;
    let is_wanted = |name: &String| args.names.is_empty() || args.names.contains(name);
    let mut figures = Figures::new();
    for repeat in 1..=args.repeats {
        for (name, arguments) in plan.runs.iter().filter(|(name, _)| is_wanted(name)) {
            let report = run_lab(arguments, root().join(format!("target/bench/{name}-{repeat}")))?;
            for pointer in plan.figures_of(name) {
                let value =
                    report.pointer(pointer).with_context(|| format!("{name} reported no {pointer}"))?;
                // The report has `null` for the wait of an operation that was never answered.
                let ms = value.as_f64().map_or(f64::INFINITY, |ms| (ms * 10.0).round() / 10.0);
                println!("{name} {pointer}: {ms} ms");
                figures.entry(name.clone()).or_default().entry(pointer.into()).or_default().push(ms);
            }
        }
    }
    Ok(figures)
}

/// Returns the run's report. The lab fails if the run is void or breaks a promise, so such a run gives no figure.
fn run_lab(arguments: &str, out: PathBuf) -> anyhow::Result<serde_json::Value> {
    let debug = std::env::current_exe()?.with_file_name("");
    let in_workloads =
        |word: &str| if word.ends_with(".toml") { format!("lab/workloads/{word}") } else { word.into() };
    let mut lab = Command::new(debug.with_file_name("release").join("keel-lab"));
    lab.arg("run").args(arguments.split(' ').map(in_workloads)).args(["--remove-data", "--out"]).arg(&out);
    run(lab.stdout(Stdio::null()))?;
    Ok(serde_json::from_slice(&fs::read(out.join("report.json"))?)?)
}
