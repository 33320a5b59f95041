//! `cargo xtask tuned`: a profile-guided build.
//!
//! A first build counts its branches while the lab loads it. The second is optimised by those counts.
//! journal/a-guided-build.md has the gain.

use std::collections::BTreeSet;
use std::env::consts::ARCH;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::command::{cargo_command, output, run};
use crate::tools;

const PROGRAMS: [&str; 2] = ["keel", "keel-lab"];

/// What the lab runs to train a build. No benchmark has these seeds. What they never run is compiled for size.
const TRAINING: [&str; 2] = [
    "run lab/workloads/peak.toml --load 0.15 --set seed=90001 --set files=5000 --set warmup_s=3 --set duration_s=15 --remove-data",
    "run lab/workloads/one-ring.toml --topology lab/four-sites.toml --set seed=90002 --set files=5000 --set warmup_s=2 --set duration_s=5 --remove-data",
];

/// The lab kills its servers, so their counters are mapped to files. Counts of values cannot be kept that way.
const NO_VALUES: &str = "-Cllvm-args=-disable-vp";
/// Zig cannot link the counters' runtime, so the system's linker does.
const COUNTING: [&str; 4] =
    ["-Cprofile-generate", "-Cllvm-args=-runtime-counter-relocation", NO_VALUES, "-Clinker=cc"];

pub fn make() -> Result<()> {
    let (merger, out) = (llvm_profdata()?, tools::empty_folder(tools::folder("tuned")?)?);
    let work = tools::empty_folder(out.join("tuning"))?;
    let counting = compile(&work, &COUNTING)?;
    let (counts, profile) = (work.join("counts"), work.join("merged.profdata"));
    for arguments in TRAINING {
        let mut lab = Command::new(counting.join("keel-lab"));
        lab.args(arguments.split(' ')).arg("--out").arg(work.join("run")).stdout(Stdio::null());
        run(lab.env("LLVM_PROFILE_FILE", counts.join("%c%p.profraw")))?;
    }
    run(Command::new(merger).arg("merge").arg("--output").arg(&profile).arg(&counts))?;
    let guidance = format!("-Cprofile-use={}", profile.display());
    let guided = compile(&work, &[&guidance, NO_VALUES])?;
    require_same_symbols(&guided)?;
    for program in PROGRAMS {
        fs::rename(guided.join(program), out.join(program))?;
    }
    fs::remove_dir_all(work)?;
    println!("keel and keel-lab are in target/tuned.");
    Ok(())
}

/// Returns the folder of the programs.
///
/// ⚠ Counts are filed by symbol, and those change with Cargo's profile, target and choice of programs. So both builds share
/// these, or the compiler would silently ignore the counts.
fn compile(work: &Path, flags: &[&str]) -> Result<PathBuf> {
    let (host, mut cargo) = (format!("{ARCH}-unknown-linux-gnu"), cargo_command());
    cargo.args(["build", "--target", &host]);
    cargo.args("--locked --package keel-cli --package keel-lab".split(' '));
    cargo.args(["--profile", "release", "--target-dir"]).arg(work);
    // Unlike RUSTFLAGS, this adds to the flags in .cargo/config.toml.
    cargo.arg("--config").arg(format!("target.'cfg(all())'.rustflags={}", serde_json::to_string(flags)?));
    run(cargo.args(PROGRAMS.into_iter().flat_map(|program| ["--bin", program])))?;
    Ok(work.join(host).join("release"))
}

/// Each build has left a library of the server. Its object's name has the id from which its symbols are made.
fn require_same_symbols(programs: &Path) -> Result<()> {
    let mut ids = BTreeSet::new();
    for entry in fs::read_dir(programs.join("deps"))? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with("libkeel_server-") && entry.path().extension() == Some("rlib".as_ref()) {
            let objects = output(Command::new("ar").arg("t").arg(entry.path()))?;
            ids.extend(objects.lines().filter_map(|it| Some(it.split_once(".keel_server.")?.1.to_owned())));
        }
    }
    ensure!(ids.len() == 1, "the two builds have other symbols, so the profile was ignored: {ids:?}");
    Ok(())
}

/// The program that merges counts. It must be of the compiler's own LLVM.
fn llvm_profdata() -> Result<PathBuf> {
    run(Command::new("rustup").args(["--quiet", "component", "add", "llvm-tools"]))
        .context("a guided build needs rustup's llvm-tools")?;
    let libraries = output(Command::new("rustc").args(["--print", "target-libdir"]))?;
    Ok(Path::new(libraries.trim()).with_file_name("bin").join("llvm-profdata"))
}
