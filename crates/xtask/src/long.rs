//! `cargo xtask long`: what takes too long for every merge, or only shows an open bug.

use std::fs;
use std::num::NonZero;
use std::process::Command;
use std::thread::available_parallelism;

use anyhow::Result;
use clap::ValueEnum;

use super::check::timed;
use super::command::{all_of, cargo, cargo_command, root, run};
use super::{build_programs, mutants, promises, python, python_package, system, tools};

const CARGO_FUZZ: &str = "cargo-fuzz@0.13.2";
const KEYCLOAK: &str = "26.7.3";

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Part {
    /// The scripts that show the open bugs.
    Bugs,
    /// The manual's slow pages, such as the runbook.
    Drills,
    /// A thousand simulated storms of each kind.
    Storms,
    /// Every scenario and probe of the outside checker, with real processes and disks. It needs root.
    Soaks,
    /// Eight sites roll from the last release to this one, under the outside checker. It needs root.
    Upgrade,
    /// Ten minutes of each fuzzer.
    Fuzzers,
    /// The packages, and the wheel's installation from a file and from a git URL.
    Wheel,
    /// A day's work in a browser, signed in by a real Keycloak. It needs Maven, and a Java that Keycloak supports.
    Keycloak,
    /// Every planted bug.
    Mutants,
}

/// Runs these parts in turn, or all of them, whichever fail.
pub fn check(parts: &[Part]) -> Result<()> {
    let parts = if parts.is_empty() { Part::value_variants() } else { parts };
    all_of(parts.iter().map(|part| {
        timed(&format!("{part:?}").to_lowercase(), || match part {
            Part::Bugs => build_programs().and_then(|()| python::show_bugs(&[])),
            Part::Drills => build_programs().and_then(|()| python::paste_manual(&["-mslow".into()])),
            Part::Storms => storms(),
            Part::Soaks => build_programs().and_then(|()| promises::check_all()),
            Part::Upgrade => build_programs().and_then(|()| promises::check_an_upgrade()),
            Part::Fuzzers => fuzzers(),
            Part::Wheel => python_package::test_installs(),
            Part::Keycloak => build_programs().and_then(|()| keycloak()),
            // A cluster needs about two cores.
            Part::Mutants => mutants::try_all(
                &[],
                NonZero::new(available_parallelism()?.get() / 2).unwrap_or(NonZero::<usize>::MIN),
            ),
        })
    }))
}

fn storms() -> Result<()> {
    let kinds = ["any", "forgeries", "disasters", "handovers", "full-disks", "upgrades"];
    all_of(
        kinds.map(|kind| cargo("run --release --package keel-sim -- --seeds 1000 --faults", &[kind.into()])),
    )
}

fn keycloak() -> Result<()> {
    system::require(&[system::BROWSER, system::MAVEN])?;
    let folder = tools::folder("keycloak-tools")?;
    let home = folder.join(format!("keycloak-{KEYCLOAK}"));
    if !home.join("bin/kc.sh").exists() {
        fs::create_dir_all(&folder)?;
        let artifact = format!("-Dartifact=org.keycloak:keycloak-quarkus-dist:{KEYCLOAK}:tar.gz");
        let into = format!("-DoutputDirectory={}", folder.display());
        run(Command::new("mvn").args(["-q", "dependency:copy", &artifact, &into]))?;
        let archive = folder.join(format!("keycloak-quarkus-dist-{KEYCLOAK}.tar.gz"));
        run(Command::new("tar").arg("xf").arg(archive).arg("-C").arg(&folder))?;
    }
    run(python::pytest("web", "crates/web/tests")?.args(["-k", "a_days_work"]).env("KEEL_KEYCLOAK", home))
}

fn fuzzers() -> Result<()> {
    let path = tools::path_with([tools::install_crate(CARGO_FUZZ)?])?;
    all_of(fs::read_dir(root().join("fuzz/targets"))?.map(|entry| {
        let mut fuzz = cargo_command();
        fuzz.env("PATH", &path).args(["fuzz", "run", "-s", "none"]);
        run(fuzz.arg(entry?.path().file_stem().unwrap_or_default()).args(["--", "-max_total_time=600"]))
    }))
}
