//! Shows that the tests would notice if a rule were missing.
//!
//! Each mutant under `crates/xtask/mutants` is a patch that breaks one rule, and the test that must then fail. That
//! folder has one file for each source file that is patched. `find` must occur once in `file`, whatever the spacing,
//! and is replaced by `put`. A ⚠ marks a rule that closes a known attack.
//!
//! Patches go only into a scratch copy of the tree, which has a build folder of its own. Most share one build there,
//! each behind a [switch]. The others are planted one at a time, and so is any that survives behind its switch.

mod patch;
mod scratch;
mod switch;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZero;
use std::thread;
use std::time::Instant;

use anyhow::{Context, anyhow, ensure};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::command::all_of;
use scratch::Scratch;

type Named = (String, Mutant);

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
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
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
    let mut mutants = BTreeMap::new();
    for entry in walkdir::WalkDir::new(crate::command::root().join("crates/xtask/mutants")) {
        let path = entry?.into_path();
        if path.is_file() {
            let listed: BTreeMap<String, Mutant> = toml::from_str(&std::fs::read_to_string(&path)?)
                .with_context(|| format!("cannot read {}", path.display()))?;
            for (name, mutant) in listed {
                ensure!(mutants.insert(name.clone(), mutant).is_none(), "two mutants are named {name}");
            }
        }
    }
    Ok(mutants)
}

/// Plants each mutant whose name contains one of `names`, and fails if any survives its test.
pub fn try_all(names: &[String], jobs: NonZero<usize>) -> anyhow::Result<()> {
    let wanted = |name: &str| names.is_empty() || names.iter().any(|part| name.contains(part));
    let mut mutants = Vec::from_iter(all()?.into_iter().filter(|(name, _)| wanted(name)));
    ensure!(!mutants.is_empty(), "no mutant has such a name; see crates/xtask/mutants");
    mutants.sort_by_key(|(_, mutant)| mutant.file.clone());

    let (began, scratch) = (Instant::now(), Scratch::refresh()?);
    let [switched, others] = scratch.plant_switches(&mutants)?;
    eprintln!(
        "{} share one build, which takes a few minutes. {} need a build each.",
        switched.len(),
        others.len()
    );
    let tests = BTreeSet::from_iter(mutants.iter().map(|(_, mutant)| &mutant.caught_by));
    let programs = scratch.build(tests.iter().copied())?;

    let (failures, alone) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let report = |(name, mutant): &Named, passes: anyhow::Result<bool>| {
        let verdict = passes.as_ref().map_or("NOT TRIED", |it| if *it { "SURVIVED" } else { "caught by" });
        println!("{name:<40} {verdict} {}", mutant.caught_by.name);
        match passes {
            Ok(false) => {}
            Ok(true) => failures.lock().push(anyhow!("no test stands behind {name}")),
            Err(error) => failures.lock().push(error.context(format!("cannot try {name}"))),
        }
    };
    for_each_in_parallel(jobs, tests, |test| {
        let is_for_this_test = |(_, mutant): &&&Named| mutant.caught_by == *test;
        let (switched, others) =
            (switched.iter().filter(is_for_this_test), others.iter().filter(is_for_this_test));
        if !programs.passes(test, None).unwrap_or(false) {
            let error = || Err(anyhow!("{} fails with no bug planted", test.name));
            return switched.chain(others).for_each(|named| report(named, error()));
        }
        alone.lock().extend(others.copied());
        for named in switched {
            match programs.passes(test, Some(&named.0)) {
                // The test may have started a program with an empty environment.
                Ok(true) => alone.lock().push(named),
                passes => report(named, passes),
            }
        }
    });

    let (scratch, mut alone) = (Scratch::refresh()?, alone.into_inner());
    alone.sort_by_key(|(_, mutant)| &mutant.file);
    eprintln!("Planting these one at a time: {}", Vec::from_iter(alone.iter().map(|it| &*it.0)).join(" "));
    for named @ (_, mutant) in alone {
        let test = &mutant.caught_by;
        report(named, scratch.with(mutant, || scratch.build([test])?.passes(test, None)));
    }
    let failures = failures.into_inner();
    println!("{} of {} caught in {:.0?}", mutants.len() - failures.len(), mutants.len(), began.elapsed());
    all_of(failures.into_iter().map(Err))
}

fn for_each_in_parallel<T: Send>(
    threads: NonZero<usize>,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) + Sync,
) {
    let queue = Mutex::new(VecDeque::from_iter(items));
    let drain = || std::iter::from_fn(|| queue.lock().pop_front()).for_each(&work);
    thread::scope(|scope| (0..threads.get()).for_each(|_| drop(scope.spawn(drain))));
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;

    #[test]
    fn every_patch_still_applies_and_every_test_still_exists() {
        let crates = crate::command::root().join("crates");
        for (name, Mutant { file, find, put, caught_by }) in all().unwrap() {
            let stale = |what| format!("mend [{name}] in crates/xtask/mutants: {what}");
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
            let files_of = |it: &Path| [it.with_extension("rs"), it.join("mod.rs"), it.join("main.rs")];
            let files = tests.ancestors().take(2).flat_map(files_of);
            let heading = format!("fn {}(", function.unwrap_or(&caught_by.name));
            let found =
                files.flat_map(fs::read_to_string).next().is_some_and(|tests| tests.contains(&heading));
            assert!(found, "{}", stale("its test is gone"));
        }
    }

    #[test]
    fn the_defences_name_only_mutants_that_exist() {
        let (mutants, text) = (all().unwrap(), include_str!("../../../../docs/inside/defences.md"));
        let last_cells = text.lines().filter_map(|line| line.rsplit('|').nth(1));
        for part in last_cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)) {
            assert!(mutants.keys().any(|name| name.contains(part)), "no mutant is named {part}");
        }
    }
}
