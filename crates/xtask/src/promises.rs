//! Runs the outside checker, `audit/promise-check`, which records what users get while servers fail.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::command::{cargo_command, root, run};
use super::{python, system, tools};

/// The commit of 0.3.0.
const LAST_RELEASE: &str = "cf968556";

const CHECKER: &str = "audit/promise-check";

/// One round in which at most f primaries are faulty, with every kind of user, and then the audit.
const SHORT: [&str; 6] = ["--seconds", "20", "--deletes", "--quota", "--wide", "--more"];

/// Installs what the checker needs, and returns the folder of its Python.
pub fn prepare() -> Result<PathBuf> {
    ensure!(system::is_root(), "the check of the promises needs root, for its disks and its networks");
    system::require(&[system::CURL, system::IP, system::MKFS, system::NFT])?;
    python::install("promise-check", &Path::new(CHECKER).join("requirements.txt"))
}

pub fn check_briefly() -> Result<()> {
    let out = empty_folder()?;
    run(python("run.py")?.args(["gentle", "1"]).arg(&out).args(SHORT))?;
    run(python("check.py")?.arg(&out))
        .with_context(|| format!("the record and logs are in {}", out.display()))
}

pub fn check_an_upgrade() -> Result<()> {
    let out = empty_folder()?;
    let mut levels = python("levels.py")?;
    levels.env("PATH", tools::path_with([build_the_last_release()?, prepare()?])?);
    levels.env("KEEL_NEXT", tools::programs()?);
    run(levels.args(["gentle", "1"]).arg(&out).args(["--big", "--seconds", "40"]))?;
    run(python("check.py")?.arg(&out))
        .with_context(|| format!("the record and logs are in {}", out.display()))
}

/// Builds it from the history, unless it is there from last time. Returns the folder of its programs.
fn build_the_last_release() -> Result<PathBuf> {
    let checkout = tools::folder(&format!("release-{LAST_RELEASE}"))?;
    if !checkout.exists() {
        run(Command::new("git").args(["clone", "--quiet", "--no-checkout"]).arg(root()).arg(&checkout))?;
    }
    run(Command::new("git").arg("-C").arg(&checkout).args(["checkout", "--quiet", LAST_RELEASE]))?;
    let mut build = cargo_command();
    build.args("build --locked --package keel-cli --package keel-lab --manifest-path".split(' '));
    run(build.arg(checkout.join("Cargo.toml")).arg("--target-dir").arg(checkout.join("target")))?;
    Ok(checkout.join("target/debug"))
}

/// Every scenario and every probe.
pub fn check_all() -> Result<()> {
    system::require(&[system::BROWSER])?;
    let mut all = with_tools(root().join(CHECKER).join("all.sh"))?;
    // One probe drives aws and rclone.
    let path = tools::path_with([tools::programs()?, prepare()?, python::prepare("s3")?])?;
    run(all.env("PATH", path).arg(empty_folder()?))
}

fn empty_folder() -> Result<PathBuf> {
    let out = tools::folder("promises")?;
    if out.exists() {
        fs::remove_dir_all(&out)?;
    }
    Ok(out)
}

fn python(script: &str) -> Result<Command> {
    let mut python = with_tools("python3".into())?;
    python.arg("-B").arg(Path::new(CHECKER).join(script));
    Ok(python)
}

fn with_tools(program: PathBuf) -> Result<Command> {
    let mut command = Command::new(program);
    command.env("PATH", tools::path_with([tools::programs()?, prepare()?])?);
    command.env("KEEL_VERIFIER", root().join("spec/verify_certificate.py"));
    Ok(command)
}
