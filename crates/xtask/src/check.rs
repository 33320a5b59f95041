//! `cargo xtask check`: all that must pass before a merge.
//!
//! The build comes first, and then the tests, among which nextest shares the cores as `.config/nextest.toml` says.
//! A starved cluster misses its deadlines, but most clusters wait more than they work. So whatever only computes runs
//! beside both at the lowest priority, on the cores that they leave: the linters, the models and the simulator.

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
const PROGRAMS: [Program; 20] = {
    use system::*;
    [
        BROWSER, BSDTAR, BTRFS, BUSYBOX, CURL, CXX, FAKETIME, FUSE, IP, JQ, MKFS, NFT, NPM, NTFS, PGREP,
        SCRIPT, SHELLCHECK, STRACE, UNZIP, XFS,
    ]
};

type Step<'a> = (&'a str, &'a (dyn Fn() -> Result<()> + Sync));

pub fn check() -> Result<()> {
    let began = Instant::now();
    system::require(&PROGRAMS)?;
    let results = side_by_side([
        ("the build and the tests", &build_and_test),
        ("clippy", &|| on_spare_cores(clippy)),
        ("rustfmt", &|| cargo("fmt --all --check", &[])),
        ("the other linters", &|| lint::check(false)),
        ("the shared features", &features::check),
        ("the models", &|| on_spare_cores(spec::check_models)),
        ("the alerts", &test_alerts),
    ]);
    eprintln!("the check took {} s", began.elapsed().as_secs());
    all_of(results)
}

fn build_and_test() -> Result<()> {
    all_of(side_by_side([
        ("the build", &build_all),
        ("installing nextest", &|| tools::install_crate(NEXTEST).map(drop)),
        ("installing the Python tools", &install_python_tools),
    ]))?;
    // Without this, the syncs of the tests' servers would wait behind the gigabytes that the build has just written.
    run(&mut Command::new("sync"))?;
    all_of(side_by_side([
        ("the doctests", &|| on_spare_cores(|| cargo("test --workspace --locked --doc --quiet", &[]))),
        ("the simulator's tests", &|| on_spare_cores(test_the_simulator)),
        ("the other tests", &test_the_rest),
    ]))
}

/// Lowers this thread's priority for good. On Linux that spares the other threads, and passes to what it starts.
fn on_spare_cores(step: impl FnOnce() -> Result<()>) -> Result<()> {
    rustix::process::nice(19)?;
    step()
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

fn nextest() -> Result<Command> {
    let mut nextest = Command::new(tools::install_crate(NEXTEST)?.join("cargo-nextest"));
    nextest.args("nextest run --workspace --locked --cargo-quiet".split(' '));
    Ok(nextest)
}

fn test_the_simulator() -> Result<()> {
    run(nextest()?.args(["--profile", "simulator", "--filterset", "package(keel-sim)"]))
}

fn test_the_rest() -> Result<()> {
    let mut nextest = nextest()?;
    nextest.args(["--filterset", "not package(keel-sim)", "--"]);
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
