//! `keel-lab`: the command line.

use std::process::ExitCode;

use clap::Parser;
use keel_lab::{check, report};

/// Runs Keel under load and attack, and checks its promises.
#[derive(Parser)]
#[command(name = "keel-lab", version)]
enum Command {
    /// Judge the history of a run against each promise.
    Check(check::Args),
    /// Print the figures of a run, and write report.json and report.html.
    Report(report::Args),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Check(args) => check::command(&args),
        Command::Report(args) => report::command(&args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("keel-lab: {error:#}");
            ExitCode::FAILURE
        }
    }
}
