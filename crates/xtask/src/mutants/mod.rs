//! Shows that the tests would notice if a rule were missing.
//!
//! Each mutant in `mutants.toml` is a patch that breaks one rule, and the test that must then fail. Patches
//! go only into a scratch copy of the tree, which has a build folder of its own.

mod patch;
mod scratch;

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, ensure};
use serde::Deserialize;

use scratch::Scratch;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    /// The file to patch, relative to `crates/`.
    file: String,
    find: String,
    put: String,
    caught_by: Test,
}

/// A test's name, written as `crate/target/name`. The target is `lib`, `bin`, or a test program under the crate's
/// `tests/`.
#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Test {
    package: String,
    target: String,
    name: String,
}

impl TryFrom<String> for Test {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parts = Vec::from_iter(text.split('/').map(str::to_owned));
        let [package, target, name] = parts.try_into().map_err(|_| "a test is named crate/target/name")?;
        Ok(Self { package, target, name })
    }
}

fn all() -> anyhow::Result<BTreeMap<String, Mutant>> {
    toml::from_str(include_str!("../../mutants.toml")).context("cannot read mutants.toml")
}

/// Plants each mutant whose name contains one of `names`, and fails if any survives its test.
pub fn try_all(names: &[String]) -> anyhow::Result<()> {
    let wanted = |name: &str| names.is_empty() || names.iter().any(|part| name.contains(part));
    let mut mutants = Vec::from_iter(all()?.into_iter().filter(|(name, _)| wanted(name)));
    ensure!(!mutants.is_empty(), "no mutant has such a name; see crates/xtask/mutants.toml");
    // Sorting by file keeps each crate's mutants together, so that little has to be built again.
    mutants.sort_by_key(|(_, mutant)| mutant.file.clone());

    let (began, scratch) = (Instant::now(), Scratch::refresh()?);
    eprintln!("Running the tests with no bug planted. The first build takes a few minutes.");
    for (name, mutant) in &mutants {
        ensure!(scratch.passes(&mutant.caught_by)?, "the test of {name} fails with no bug planted");
    }
    let mut survivors = Vec::new();
    for (name, mutant) in &mutants {
        let passes = scratch.with(mutant, || scratch.passes(&mutant.caught_by));
        let survived = passes.with_context(|| format!("cannot try {name}"))?;
        println!("{name:<40} {} {}", if survived { "SURVIVED" } else { "caught by" }, mutant.caught_by.name);
        if survived {
            survivors.push(name.as_str());
        }
    }
    println!("{} of {} caught in {:.0?}", mutants.len() - survivors.len(), mutants.len(), began.elapsed());
    ensure!(survivors.is_empty(), "no test stands behind these rules: {}", survivors.join(", "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn every_patch_still_applies_and_every_test_still_exists() {
        let crates = crate::command::root().join("crates");
        for (name, Mutant { file, find, put, caught_by }) in all().unwrap() {
            let stale = |what| format!("mend [{name}] in crates/xtask/mutants.toml: {what}");
            let code = fs::read_to_string(crates.join(&file)).unwrap_or_default();
            assert!(patch::apply(&code, &find, &put).is_ok(), "{}", stale("its patch does not apply"));

            let (module, function) = caught_by.name.rsplit_once("::").unzip();
            let folder = match caught_by.target.as_str() {
                "lib" | "bin" => "src".into(),
                test => format!("tests/{test}"),
            };
            let target = crates.join(&caught_by.package).join(folder);
            let tests = module.map_or(target.clone(), |module| target.join(module.replace("::", "/")));
            // A module of tests may lie within its parent's file.
            let files = tests.ancestors().take(2).flat_map(|it| [it.with_extension("rs"), it.join("mod.rs")]);
            let heading = format!("fn {}(", function.unwrap_or(&caught_by.name));
            let found =
                files.flat_map(fs::read_to_string).next().is_some_and(|tests| tests.contains(&heading));
            assert!(found, "{}", stale("its test is gone"));
        }
    }

    #[test]
    fn the_guarantees_name_only_mutants_that_exist() {
        let (mutants, text) = (all().unwrap(), include_str!("../../../../docs/guarantees.md"));
        let last_cells = text.lines().filter_map(|line| line.rsplit('|').nth(1));
        for part in last_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)) {
            assert!(mutants.keys().any(|name| name.contains(part)), "no mutant is named {part}");
        }
    }
}
