//! A copy of the tree, under `target/mutants`. It stays between runs, so that builds are incremental.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, bail, ensure};
use serde_json::Value;

use super::switch::{self, Switch};
use super::{Mutant, Named, Test, patch};
use crate::command::{cargo_command, root};

/// All that it takes to build and run the tests.
const COPIED: [&str; 10] = [
    ".cargo",
    "CHANGELOG.md",
    "Cargo.lock",
    "Cargo.toml",
    "README.md",
    "crates",
    "deploy",
    "docs",
    "lab",
    "spec",
];

/// As under nextest.
const TEST_LIMIT: &str = "15m";

pub struct Scratch(PathBuf);

impl Scratch {
    /// Brings the copy up to date. That also removes any patch that an interrupted run left behind.
    pub fn refresh() -> anyhow::Result<Self> {
        let copy = root().join("target/mutants");
        fs::create_dir_all(&copy)?;
        for name in COPIED {
            mirror(&root().join(name), &copy.join(name)).with_context(|| format!("cannot copy {name}"))?;
        }
        Ok(Self(copy))
    }

    /// Plants every mutant that can have a switch, and returns those and the others.
    pub fn plant_switches<'a>(&self, mutants: &'a [Named]) -> anyhow::Result<[Vec<&'a Named>; 2]> {
        let [mut switched, mut others] = [Vec::new(), Vec::new()];
        for of_one_file in mutants.chunk_by(|(_, one), (_, next)| one.file == next.file) {
            let file = self.0.join("crates").join(&of_one_file[0].1.file);
            let (sound, mut switches) = (fs::read_to_string(&file)?, Vec::new());
            for named @ (name, mutant) in of_one_file {
                let switch = Switch::new(name, &sound, &patch::apply(&sound, &mutant.find, &mutant.put)?);
                if switch.is_some() { &mut switched } else { &mut others }.push(named);
                switches.extend(switch);
            }
            fs::write(&file, switch::insert_all(&sound, &switches))?;
        }
        Ok([switched, others])
    }

    /// Plants the mutant, calls `run`, and restores the file.
    pub fn with<T>(&self, mutant: &Mutant, run: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let file = self.0.join("crates").join(&mutant.file);
        let sound = fs::read_to_string(&file)?;
        fs::write(&file, patch::apply(&sound, &mutant.find, &mutant.put)?)?;
        let result = run();
        fs::write(&file, sound)?;
        result
    }

    /// Builds the programs that hold these tests. The whole workspace is named, so that the dependencies always
    /// have the same features, and are built once.
    pub fn build<'a>(&self, tests: impl IntoIterator<Item = &'a Test>) -> anyhow::Result<Programs> {
        let targets = BTreeSet::from_iter(tests.into_iter().map(|test| match test.target.as_str() {
            "lib" => "--lib".into(),
            "bin" => "--bins".into(),
            test => format!("--test={test}"),
        }));
        let output = cargo_command()
            .current_dir(&self.0)
            .args(["test", "--no-run", "--workspace", "--message-format=json"])
            .args(targets)
            .env("CARGO_TARGET_DIR", self.0.join("target"))
            .env("CARGO_PROFILE_DEV_DEBUG", "false")
            .output()
            .context("cannot run cargo")?;
        let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        let messages: Vec<Value> = messages.collect::<Result<_, _>>()?;
        let errors = messages.iter().map(|it| &it["message"]).filter(|it| it["level"] == "error");
        ensure!(
            output.status.success(),
            "the build failed:\n{}{}",
            String::from_utf8_lossy(&output.stderr),
            String::from_iter(errors.filter_map(|error| error["rendered"].as_str()))
        );
        let program = |built: &Value| {
            let folder = Path::new(built["manifest_path"].as_str()?).parent()?;
            let target = match built["target"]["kind"][0].as_str()? {
                "test" => built["target"]["name"].as_str()?,
                kind => kind,
            };
            Some(((folder.into(), target.into()), built["executable"].as_str()?.into()))
        };
        let paths = messages.iter().filter(|it| it["profile"]["test"] == true).filter_map(program).collect();
        Ok(Programs { crates: self.0.canonicalize()?.join("crates"), paths })
    }
}

/// The test programs of one build.
pub struct Programs {
    crates: PathBuf,
    /// By the crate's folder and the target.
    paths: BTreeMap<(PathBuf, String), PathBuf>,
}

impl Programs {
    /// Runs one test, with the named mutant switched on. A test that does not exist or does not end is an error, so
    /// that it is not counted as a catch.
    pub fn passes(
        &self,
        Test { package, target, name }: &Test,
        mutant: Option<&str>,
    ) -> anyhow::Result<bool> {
        let folder = self.crates.join(package);
        let program = self.paths.get(&(folder.clone(), target.clone()));
        let output = Command::new("timeout")
            .arg(TEST_LIMIT)
            .arg(program.with_context(|| format!("{package} has no test program {target}"))?)
            .args(["--exact", name])
            .current_dir(folder)
            .env(switch::VARIABLE, mutant.unwrap_or_default())
            .output()
            .context("cannot run the test")?;
        let report = String::from_utf8_lossy(&output.stdout);
        match (report.contains(" 1 passed; 0 failed"), report.contains(" 0 passed; 1 failed")) {
            (false, false) => {
                bail!("{name} did not run to its end:\n{}{report}", String::from_utf8_lossy(&output.stderr))
            }
            (passed, _) => Ok(passed),
        }
    }
}

/// Makes `to` a copy of `from`. Files that are already equal are not written, since cargo rebuilds by modification
/// time.
fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_dir() {
        let bytes = fs::read(from)?;
        return if fs::read(to).is_ok_and(|held| held == bytes) { Ok(()) } else { fs::write(to, bytes) };
    }
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        match (from.join(entry.file_name()).exists(), entry.file_type()?.is_dir()) {
            (true, _) => {}
            (false, true) => fs::remove_dir_all(entry.path())?,
            (false, false) => fs::remove_file(entry.path())?,
        }
    }
    fs::read_dir(from)?.try_for_each(|entry| {
        let name = entry?.file_name();
        mirror(&from.join(&name), &to.join(&name))
    })
}
