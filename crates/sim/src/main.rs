//! `cargo xtask sim`.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use keel_sim::{Detail, batch, storm};

/// Runs simulated clusters through storms of faults, and checks every promise.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
struct Arguments {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replay this one seed, and tell what happens in it.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// How much to tell.
    #[arg(long, requires = "seed", default_value = "faults")]
    trace: Detail,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn main() -> ExitCode {
    let Arguments { seeds, from, seed, trace, threads } = Arguments::parse();
    let clean = if let Some(seed) = seed {
        let report = storm(seed, trace);
        let verdict =
            report.verdict.as_ref().map_or_else(|broken| format!("BROKEN {broken}"), |()| "clean".into());
        println!("seed {seed}, {} updates, digest {:016x}: {verdict}", report.updates, report.digest);
        report.verdict.is_ok()
    } else {
        let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
        let (began, seeds) = (Instant::now(), from..from.saturating_add(seeds));
        let summary =
            batch(seeds, threads, |seed, broken| println!("--seed {seed}: {:.400}", broken.to_string()));
        println!("{summary}, in {:.1?} on {threads} threads", began.elapsed());
        summary.failures.is_empty()
    };
    if clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
