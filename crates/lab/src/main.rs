//! `keel-lab`: the command line.

use std::process::ExitCode;

use anstream::eprintln;
use clap::Parser;
use keel_lab::commands::{audit, large, run, up};
use keel_lab::{aged, check, cluster, report};

/// The same allocator as in `keel`, so that the lab's servers perform like those that ship.
#[global_allocator]
static ALLOCATOR: keel_server::Recycling<keel_server::Heap> = keel_server::Recycling(keel_server::Heap);

/// Runs Keel under load and attack, and checks its promises.
#[derive(Parser)]
#[command(name = "keel-lab", version)]
enum Command {
    /// Start a cluster, load it, inject the faults, audit, stop, check and report.
    Run(run::Args),
    /// Start a cluster with its delays and faults, and run a command in which `keel` is one of its users.
    Up(up::Args),
    /// Save one large file and read it abroad, beside what the disks and plain TCP carry.
    Large(large::Args),
    /// Judge the history of a run against each promise.
    Check(check::Args),
    /// Print the figures of a run, and write report.json and report.html.
    Report(report::Args),
    /// Start a run's servers again, as after a power cut, and read back every version that was saved.
    Audit(audit::Args),
    /// Build a project of millions of files offline, or load one.
    #[command(subcommand)]
    Aged(aged::Command),
    /// One server, which the commands above start. The name only serves to identify it in a list of processes.
    #[command(hide = true)]
    Serve { name: String },
}

fn main() -> ExitCode {
    let succeeded = |()| ExitCode::SUCCESS;
    let result = match Command::parse() {
        Command::Run(args) => run::command(&args).map(succeeded),
        Command::Up(args) => up::command(&args),
        Command::Large(args) => large::command(&args).map(succeeded),
        Command::Check(args) => check::command(&args).map(succeeded),
        Command::Report(args) => report::command(&args).map(succeeded),
        Command::Audit(args) => audit::command(&args).map(succeeded),
        Command::Aged(command) => aged::command(&command).map(succeeded),
        Command::Serve { .. } => cluster::serve::command().map(succeeded),
    };
    result.unwrap_or_else(|error| {
        eprintln!("keel-lab: {error:#}");
        ExitCode::FAILURE
    })
}
