//! The project's development tasks, run as `cargo xtask`.

mod bench;
mod command;
mod dist;
mod lint;
mod mutants;
mod python;
mod spec;
mod system;

use std::num::NonZero;
use std::process::{Command, ExitCode};

use clap::Parser;
use command::{all_of, cargo, run};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check the formatting, run clippy, and run every test.
    Check,
    /// Lint the Python, JavaScript and shell, and check the Python's types. It takes seconds.
    Lint {
        /// First format the Python, and mend what ruff can.
        #[arg(long)]
        fix: bool,
    },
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
    /// Run the scripts that show the open bugs, as tests that are expected to fail.
    Bugs {
        /// Only those of these bugs, such as G4b.
        ids: Vec<String>,
    },
    /// Build a stripped binary, and pack it as a tarball, a Debian package and a Python wheel, in target/packages.
    Dist,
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
        /// How many to try at once. Each has its own copy of the tree in target/mutants, whose build takes about 3 GB.
        #[arg(long, default_value = "1")]
        jobs: NonZero<usize>,
    },
}

fn main() -> ExitCode {
    let Err(error) = perform(Task::parse()) else { return ExitCode::SUCCESS };
    eprintln!("error: {error:#}");
    ExitCode::FAILURE
}

fn perform(task: Task) -> anyhow::Result<()> {
    match task {
        Task::Check => check(),
        Task::Lint { fix } => lint::check(fix),
        Task::Models => spec::check_models(),
        Task::S3 { arguments } => build_programs().and_then(|()| python::test("s3", &arguments)),
        Task::Web { arguments } => {
            system::require(&[system::BROWSER])?;
            build_programs()?;
            python::test("web", &arguments)
        }
        Task::Bugs { ids } => build_programs().and_then(|()| python::show_bugs(&ids)),
        Task::Bench(args) => bench::command(&args),
        Task::Dist => dist::make(),
        Task::Sim { arguments } => cargo("run --release --package keel-sim --", &arguments),
        Task::Mutants { names, jobs } => mutants::try_all(&names, jobs),
    }
}

fn check() -> anyhow::Result<()> {
    system::require(&[system::BROWSER])?;
    cargo("fmt --all --check", &[])?;
    lint::check(false)?;
    run(Command::new("python3").args(["-B", "audit/test_check.py"]))?;
    let model = std::thread::spawn(spec::check_models);
    cargo("clippy --workspace --all-targets --locked -- -D warnings", &[])?;
    // This builds `keel` and `keel-lab` too. No later step may build them again, since tests are running them.
    cargo("test --workspace --locked --no-run", &[])?;
    model.join().expect("running the model does not panic")?;
    // Without this, the syncs of the tests' servers would wait behind the gigabytes that the build has just
    // written.
    run(&mut Command::new("sync"))?;

    // The tests that drive the programs from outside mostly wait, so they run beside Cargo's.
    let outside =
        std::thread::spawn(|| [move_a_large_file(), python::test("s3", &[]), python::test("web", &[])]);
    let tests = cargo("test --workspace --locked --no-fail-fast", &[]);
    let outside = outside.join().expect("running a command does not panic");
    // The open bugs' scripts fill the machine, so they run last.
    all_of(outside.into_iter().chain([tests, python::show_bugs(&[])]))
}

fn build_programs() -> anyhow::Result<()> {
    cargo("build --locked --package keel-cli --package keel-lab", &[])
}

/// Saves and reads one large file, and checks every byte but no rate. It is not a Cargo test because it needs both
/// `keel` and `keel-lab`, and a package's tests can count only on that package's program.
fn move_a_large_file() -> anyhow::Result<()> {
    let this = std::env::current_exe()?;
    let words = "large --topology lab/four-sites.toml --site hamburg --abroad boston --megabytes 20";
    let mut lab = Command::new(this.with_file_name("keel-lab"));
    lab.args(words.split(' ')).args(["--set", "faults_tolerated=1", "--out"]);
    run(lab.arg(this.with_file_name("large-run")))
}
