//! The project's development tasks, run as `cargo xtask`.

mod bench;
mod bug_index;
mod check;
mod command;
mod dist;
mod features;
mod lint;
mod long;
#[cfg(test)]
mod manual;
mod mutants;
mod promises;
mod python;
mod python_package;
mod spec;
mod system;
mod tools;
mod tuned;

use std::num::NonZero;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use command::cargo;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
struct Arguments {
    /// Test `keel` and `keel-lab` as they are, and do not build them first.
    #[arg(long)]
    built: bool,
    #[command(subcommand)]
    task: Task,
}

#[derive(Subcommand)]
enum Task {
    /// Run the linters, the models and the tests, and install what they need: all that must pass before a merge.
    Check,
    /// Run what takes hours, or only shows an open bug.
    Long {
        /// Only these.
        parts: Vec<long::Part>,
    },
    /// Lint the Python, JavaScript and shell, and check the Python's types. It takes seconds.
    Lint {
        /// First format the Python, and mend what ruff can.
        #[arg(long)]
        fix: bool,
    },
    /// Write crates/features again, after a change to the dependencies.
    Features,
    /// Write the lists of journal/bugs/README.md again.
    BugIndex,
    /// Run every model in spec/.
    Models,
    /// Drive the S3 gateway with real tools. Further arguments go to pytest.
    #[command(disable_help_flag = true)]
    S3 {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Drive the web site with Chromium. Further arguments go to pytest.
    #[command(disable_help_flag = true)]
    Web {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Test the Python package, and `keel://` in the tools that use it. Further arguments go to pytest.
    #[command(disable_help_flag = true)]
    Python {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Paste the manual's commands into demos. Further arguments go to pytest.
    #[command(disable_help_flag = true)]
    Manual {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Record what users get while servers fail, for one round, and check it against the promises. It needs root.
    Promises,
    /// Run the scripts that show the open bugs, as tests that are expected to fail.
    Bugs {
        /// Only those of these bugs, such as G4b.
        ids: Vec<String>,
    },
    /// Build `keel` and `keel-lab` for release, guided by a profile of the lab's load, in target/tuned.
    Tuned,
    /// Build a tarball, a Debian package, an RPM and the Python wheels, in target/packages. Anyone gets the same bytes.
    Dist(dist::Args),
    /// Repeat the benchmarks that fit one machine, and draw their plots. It takes about 15 minutes, 32 cores and root.
    Bench(bench::Args),
    /// Run the simulator: `--seeds N` for many seeds, or `--seed S` to replay one.
    #[command(disable_help_flag = true)]
    Sim {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Plant protocol bugs in a copy of the tree, and show the test that catches each.
    Mutants {
        /// Only those whose name contains one of these.
        names: Vec<String>,
        /// How many tests to run at once.
        #[arg(long, default_value = "4")]
        jobs: NonZero<usize>,
    },
}

fn main() -> ExitCode {
    let Err(error) = perform(Arguments::parse()) else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn perform(Arguments { built, task }: Arguments) -> anyhow::Result<()> {
    let build = || if built { Ok(()) } else { build_programs() };
    match task {
        Task::Check => check::check(),
        Task::Long { parts } => long::check(&parts),
        Task::Lint { fix } => lint::check(fix),
        Task::Features => features::write(),
        Task::BugIndex => bug_index::write(),
        Task::Models => spec::check_models(),
        Task::S3 { arguments } => build().and_then(|()| python::test_s3(&arguments)),
        Task::Web { arguments } => {
            system::require(&[system::BROWSER, system::BSDTAR, system::BUSYBOX, system::UNZIP])?;
            build()?;
            python::test("web", &arguments)
        }
        Task::Python { arguments } => build().and_then(|()| python_package::test(&arguments)),
        Task::Manual { arguments } => build().and_then(|()| python::paste_manual(&arguments)),
        Task::Promises => build().and_then(|()| promises::check_briefly()),
        Task::Bugs { ids } => build().and_then(|()| python::show_bugs(&ids)),
        Task::Bench(args) => bench::command(&args),
        Task::Tuned => tuned::make(),
        Task::Dist(args) => dist::make(&args),
        Task::Sim { arguments } => cargo("run --release --package keel-sim --", &arguments),
        Task::Mutants { names, jobs } => mutants::try_all(&names, jobs),
    }
}

fn build_programs() -> anyhow::Result<()> {
    cargo("programs", &[])
}
