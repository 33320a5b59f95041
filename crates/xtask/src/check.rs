//! `cargo xtask check`: all that must pass before a merge.
//!
//! It has two halves, and the steps of each run side by side. First come the build, the linters, the models and the
//! tools' installation, which can use every core. Then come the tests, among which nextest shares the cores as
//! `.config/nextest.toml` says. Nothing is compiled meanwhile, since a starved cluster misses its deadlines.

use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};

use super::command::{all_of, cargo, cargo_command, run};
use super::system::Program;
use super::{features, lint, promises, python, python_package, spec, system, tools};

const NEXTEST: &str = "cargo-nextest@0.9.132";

/// All that the steps need. They are installed first, since apt runs only once at a time.
const PROGRAMS: [Program; 17] = {
    use system::*;
    [
        BROWSER, BTRFS, CURL, CXX, FAKETIME, FUSE, IP, JQ, MKFS, NFT, NPM, NTFS, PGREP, SCRIPT, SHELLCHECK,
        STRACE, XFS,
    ]
};

type Step<'a> = (&'a str, &'a (dyn Fn() -> Result<()> + Sync));

pub fn check() -> Result<()> {
    let began = Instant::now();
    system::require(&PROGRAMS)?;
    let [build, nextest, python_tools, others @ ..] = side_by_side([
        ("the build", &build_all),
        ("installing nextest", &|| tools::install_crate(NEXTEST).map(drop)),
        ("installing the Python tools", &install_python_tools),
        ("clippy", &clippy),
        ("rustfmt", &|| cargo("fmt --all --check", &[])),
        ("the other linters", &|| lint::check(false)),
        ("the shared features", &features::check),
        ("the models", &spec::check_models),
        ("the alerts", &test_alerts),
    ]);
    if let Err(error) = all_of([build, nextest, python_tools]) {
        return all_of(others.into_iter().chain([Err(error)]));
    }
    // Without this, the syncs of the tests' servers would wait behind the gigabytes that the build has just written.
    run(&mut Command::new("sync"))?;
    let tests = side_by_side([
        ("the doctests", &|| cargo("test --workspace --locked --doc --quiet", &[])),
        ("the tests", &run_tests),
    ]);
    eprintln!("the check took {} s", began.elapsed().as_secs());
    all_of(others.into_iter().chain(tests))
}

/// Runs every step to its end, whichever fail.
fn side_by_side<const N: usize>(steps: [Step; N]) -> [Result<()>; N] {
    thread::scope(|scope| {
        let threads = steps.map(|(name, step)| scope.spawn(move || timed(name, step)));
        threads.map(|thread| thread.join().expect("a step does not panic"))
    })
}

pub fn timed(name: &str, step: impl FnOnce() -> Result<()>) -> Result<()> {
    let (began, result) = (Instant::now(), step());
    let verdict = if result.is_ok() { "ok" } else { "FAILED" };
    eprintln!("{verdict} after {} s: {name}", began.elapsed().as_secs());
    result.context(name.to_owned())
}

/// Builds the tests with `keel` and `keel-lab`, and then the one library that no test links: Python's. `--tests` keeps
/// the features the same. No later step may build any of these again, since tests are running them.
fn build_all() -> Result<()> {
    cargo("test --workspace --locked --no-run --quiet", &[])?;
    cargo("build --workspace --locked --lib --tests --quiet", &[])
}

/// In a build folder of its own, so that it need not wait for the build's lock. It also shows that the fuzzers compile.
fn clippy() -> Result<()> {
    all_of(["Cargo.toml", "fuzz/Cargo.toml"].map(|manifest| {
        let mut clippy = cargo_command();
        clippy.args("clippy --workspace --all-targets --locked --quiet --manifest-path".split(' '));
        run(clippy
            .args([manifest, "--target-dir"])
            .arg(tools::folder("clippy")?)
            .args(["--", "-D", "warnings"]))
    }))
}

fn test_alerts() -> Result<()> {
    run(Command::new(system::promtool()?).args(["test", "rules", "deploy/alerts.test.yml"]))
}

fn install_python_tools() -> Result<()> {
    python::prepare("s3")?;
    python::install_sdks()?;
    python::prepare("web")?;
    python::prepare("python")?;
    python_package::install_oldest_fsspec()?;
    if system::is_root() {
        promises::prepare()?;
    }
    Ok(())
}

fn run_tests() -> Result<()> {
    let mut nextest = Command::new(tools::install_crate(NEXTEST)?.join("cargo-nextest"));
    nextest.args("nextest run --workspace --locked --cargo-quiet --".split(' '));
    if !system::is_root() {
        eprintln!("NOT RUN, since it needs root: `cargo xtask promises`, which cuts the power of real disks");
        nextest.args(["--skip", "the_promises_hold_under_faults"]);
        if run(Command::new("unshare").args(["--map-root-user", "--net", "--mount", "true"])).is_err() {
            eprintln!("NOT RUN, since only root may make namespaces here: the tests of host names");
            nextest.args(["--skip", "host_names::"]);
        }
    }
    if !system::is_root() || !Path::new("/dev/fuse").exists() {
        eprintln!(
            "NOT RUN, since they need root and /dev/fuse: the tests of mounts, mounted disks and the manual"
        );
        nextest.args(["--skip", "folders::mounts::", "--skip", "mounted::", "--skip", "the_manual_works"]);
    }
    run(&mut nextest)
}
