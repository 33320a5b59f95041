//! Lints the Python, JavaScript and shell, and checks the types of the Python that is not a test. The files in
//! `.config/lint/older-files.txt` predate these checks, and are left alone.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use super::command::{all_of, repository_files, root, run};
use super::{python, system, tools};

const SETTINGS: &str = ".config/lint";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Language {
    Python,
    JavaScript,
    Shell,
}

/// With `fix`, first mends what ruff can mend by itself.
pub fn check(fix: bool) -> Result<()> {
    let files = new_files()?;
    let written_in =
        |language| Vec::from_iter(files.iter().filter(|file| file.1 == language).map(|file| &*file.0));
    all_of([
        check_python(&written_in(Language::Python), fix),
        check_javascript(&written_in(Language::JavaScript)),
        check_shell(&written_in(Language::Shell)),
    ])
}

/// The scripts that are committed, or that could be, and are not listed as older.
fn new_files() -> Result<Vec<(PathBuf, Language)>> {
    let older = fs::read_to_string(root().join(SETTINGS).join("older-files.txt"))?;
    let names = repository_files()?;
    let new = names.iter().filter(|name| !older.lines().any(|line| line == *name));
    Ok(Vec::from_iter(new.map(Path::new).filter_map(|file| {
        // A file that has been deleted is listed until that is staged.
        let content = fs::read(root().join(file)).ok()?;
        Some((file.to_owned(), language_of(file, &content)?))
    })))
}

fn language_of(file: &Path, content: &[u8]) -> Option<Language> {
    match file.extension().map(|extension| extension.to_str()) {
        Some(Some("py" | "pyi")) => Some(Language::Python),
        Some(Some("js" | "mjs" | "cjs")) => Some(Language::JavaScript),
        Some(Some("sh" | "bash")) => Some(Language::Shell),
        Some(_) => None,
        None => {
            let first_line = str::from_utf8(content.strip_prefix(b"#!")?).ok()?.lines().next()?;
            first_line.split(['/', ' ']).find_map(|word| match word {
                "python" | "python3" => Some(Language::Python),
                "sh" | "bash" => Some(Language::Shell),
                _ => None,
            })
        }
    }
}

fn is_test(file: &Path) -> bool {
    file.starts_with("audit/bugs")
        || file.iter().any(|part| part == "tests" || part.to_string_lossy().starts_with("test_"))
}

fn check_python(files: &[&Path], fix: bool) -> Result<()> {
    if files.is_empty() {
        return Ok(());
    }
    let settings = Path::new(SETTINGS);
    let tools = python::install("lint", &settings.join("requirements.txt"))?;
    let ruff = |words: &[&str]| {
        let mut ruff = Command::new(tools.join("ruff"));
        run(ruff.args(words).args(["--quiet", "--config"]).arg(settings.join("ruff.toml")).args(files))
    };
    let mut results = match fix {
        true => vec![ruff(&["check", "--fix-only"]), ruff(&["format"])],
        false => vec![ruff(&["format", "--check"])],
    };
    results.push(ruff(&["check"]));

    // Scripts import their neighbours by name, and two folders may use the same name.
    let mut folders = BTreeMap::<_, Vec<_>>::new();
    for file in files.iter().filter(|file| !is_test(file)) {
        folders.entry(file.parent()).or_default().push(file);
    }
    results.extend(folders.values().map(|sources| {
        run(Command::new(tools.join("mypy"))
            .arg("--config-file")
            .arg(settings.join("mypy.ini"))
            .args(sources))
    }));
    all_of(results)
}

fn check_javascript(files: &[&Path]) -> Result<()> {
    let settings = root().join(SETTINGS);
    let tools = tools::install_packages("eslint-tools", &settings)?;
    // ESLint's settings import its packages, so they are copied to where those are installed.
    fs::copy(settings.join("eslint.config.mjs"), tools.join("eslint.config.mjs"))?;
    let mut eslint = Command::new(tools.join("node_modules/.bin/eslint"));
    run(eslint.args(["--max-warnings", "0", "--config"]).arg(tools.join("eslint.config.mjs")).args(files))
}

fn check_shell(files: &[&Path]) -> Result<()> {
    system::require(&[system::SHELLCHECK])?;
    run(Command::new("shellcheck").args(["--external-sources", "--source-path=SCRIPTDIR"]).args(files))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_is_known_by_its_name_or_by_its_first_line() {
        let of = |name: &str, content: &str| language_of(Path::new(name), content.as_bytes());
        assert_eq!(of("spec/new.py", ""), Some(Language::Python));
        assert_eq!(of("assets/page.js", ""), Some(Language::JavaScript));
        assert_eq!(of(".ci/run", "#!/bin/sh\n"), Some(Language::Shell));
        assert_eq!(of("make", "#!/usr/bin/env bash\npython"), Some(Language::Shell));
        assert_eq!(of("tool", "#!/usr/bin/env python3\n"), Some(Language::Python));
        assert_eq!(of("lib.rs", "#![deny(unsafe_code)] // sh"), None);
        assert_eq!(of("LICENSE", "sh"), None);
    }
}
