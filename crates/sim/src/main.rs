//! The simulator's command line, which `cargo xtask sim` runs.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use keel_sim::{Detail, Faults, batch, storm, trial};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated clusters under random faults, and checks every promise. Each seed's run is called a storm.
#[derive(Parser)]
#[command(bin_name = "cargo xtask sim")]
struct Arguments {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replay this one seed, and print what happens in it.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Which kinds of fault the storms have.
    #[arg(long, default_value = "any")]
    faults: Faults,
    /// How much of the replay to print.
    #[arg(long, requires = "seed", default_value = "faults")]
    trace: Detail,
    /// How many seeds to run at once. By default, one for each core.
    #[arg(long, global = true)]
    threads: Option<NonZero<usize>>,
    #[command(subcommand)]
    measure: Option<Measure>,
}

#[derive(Subcommand)]
enum Measure {
    /// Measure saves under each attack, fault and overload, on the lab's round trips, and fail if a row misses its
    /// limits.
    Trials {
        /// Only the rows whose name contains one of these. The shortages take long, and run only when named:
        /// their names begin with `links:`, `cores:`, `disks:`, `long:`, `burst:`, `project:` and `clients:`.
        rows: Vec<String>,
        /// How many seeds to run for each row. The seeds cycle through the three most remote home sites.
        #[arg(long, default_value_t = 6)]
        seeds: u64,
        /// The load during the attacks and faults. Each shortage has a load of its own.
        #[arg(long, default_value = "40")]
        saves_per_s: NonZero<u32>,
        /// Run the attacks and faults on links of 1 Gbit/s that lose one packet in 10,000
        #[arg(long)]
        campus: bool,
        /// Replay this one seed, and print what happens in it.
        #[arg(long, conflicts_with = "seeds")]
        seed: Option<u64>,
        #[arg(long, requires = "seed", default_value = "faults")]
        trace: Detail,
    },
    /// Measure reads while secondaries, or the members that feed them, fail, and fail if a row misses its limits.
    Caches {
        /// Only the rows whose name contains one of these.
        rows: Vec<String>,
        #[arg(long, default_value_t = 3)]
        seeds: u64,
    },
    /// Print the figures by which agreement engines are compared.
    Comparison,
}

impl Measure {
    /// Prints the figures, and returns whether every trial met its bar.
    fn run(self, threads: usize) -> bool {
        match self {
            Self::Trials { rows: wanted, seeds, saves_per_s, campus, seed, trace } => {
                let links = campus.then(keel_sim::Capacity::campus);
                let (mut rows, mut shortages) = (trial::rows(), trial::congestion_rows());
                rows.retain(|row| is_among(row.name, &wanted));
                shortages.retain(|row| !wanted.is_empty() && is_among(row.name, &wanted));
                let Some(seed) = seed else {
                    return (rows.is_empty()
                        || trial::table(&rows, saves_per_s.get(), links, 0..seeds, threads))
                        & (shortages.is_empty() || trial::congestion_table(&shortages, 0..seeds, threads));
                };
                rows.iter().all(|row| {
                    let figures = row.trial(saves_per_s.get(), seed).or_on(links).run(trace);
                    println!("{}: {figures:.1?}", row.name);
                    (row.bar)(&figures)
                }) && shortages.iter().all(|row| {
                    let figures = row.run(seed, trace);
                    println!("{}: {figures:.1?}", row.name);
                    (row.bar)(&figures)
                })
            }
            Self::Caches { rows: wanted, seeds } => {
                let mut trials = trial::CacheTrial::all();
                trials.retain(|trial| is_among(&trial.to_string(), &wanted));
                trial::cache_table(&trials, 0..seeds, threads)
            }
            Self::Comparison => {
                print!("{}", trial::comparison());
                true
            }
        }
    }
}

fn is_among(row: &str, wanted: &[String]) -> bool {
    wanted.is_empty() || wanted.iter().any(|name| row.contains(name))
}

fn main() -> ExitCode {
    let Arguments { seeds, from, seed, faults, trace, threads, measure } = Arguments::parse();
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let clean = if let Some(measure) = measure {
        measure.run(threads)
    } else if let Some(seed) = seed {
        let report = storm(seed, faults, trace);
        let verdict =
            report.verdict.as_ref().map_or_else(|broken| format!("BROKEN {broken}"), |()| "clean".into());
        println!("seed {seed}, {} updates, digest {:016x}: {verdict}", report.updates, report.digest);
        report.verdict.is_ok()
    } else {
        let (began, seeds) = (Instant::now(), from..from.saturating_add(seeds));
        let summary = batch(seeds, faults, threads, |seed, broken| {
            println!("--seed {seed}: {:.400}", broken.to_string())
        });
        println!("{summary}, in {:.1?} on {threads} threads", began.elapsed());
        summary.failures.is_empty()
    };
    if clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
