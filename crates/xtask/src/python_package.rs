//! Tests the Python package: as it lies in the checkout, which takes no second build, and as pip installs it.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use super::command::{root, run};
use super::{dist, python, tools};

/// Runs the package's tests. `keel`, `keel-lab` and the package's compiled half must have been built.
pub fn test(arguments: &[String]) -> Result<()> {
    let mut pytest = python::pytest("python", "crates/python/tests")?;
    pytest.env("PYTHONPATH", lay_out()?).env("OLDEST_FSSPEC", install_oldest_fsspec()?);
    run(pytest.args(arguments))
}

/// Returns the folder of an environment that has nothing else.
pub fn install_oldest_fsspec() -> Result<PathBuf> {
    Ok(python::install("oldest-fsspec", Path::new("crates/python/tests/oldest-fsspec.txt"))?.join(".."))
}

/// Returns a folder from which Python can import the package.
pub fn lay_out() -> Result<PathBuf> {
    let folder = tools::empty_folder(tools::folder("python-package")?)?;
    let (package, record) = (folder.join("keel"), folder.join("keel_store-0.dist-info"));
    run(Command::new("cp").args(["-RT", "crates/python/keel"]).arg(&package))?;
    symlink(tools::programs()?.join("libkeel_python.so"), package.join("_native.abi3.so"))?;
    // This stands in for what pip would record from pyproject.toml.
    fs::create_dir(&record)?;
    fs::write(record.join("METADATA"), "Name: keel-store\nVersion: 0\n")?;
    fs::write(record.join("entry_points.txt"), "[fsspec.specs]\nkeel = keel.filesystem:KeelFileSystem\n")?;
    Ok(folder)
}

/// Installs the wheel outside the checkout, from a built file and from a git URL, and saves and reads a file with each.
pub fn test_installs() -> Result<()> {
    dist::make(&dist::Args::default())?;
    dist::trial::paste_tutorial(&tools::folder("packages")?)?;
    let files = fs::read_dir(tools::folder("packages")?)?.filter_map(|entry| Some(entry.ok()?.path()));
    let wheel = { files }
        .find(|file| file.file_name().is_some_and(|it| it.to_string_lossy().starts_with("keel_store-")));
    let url = format!("git+file://{}", root().canonicalize()?.display());
    [wheel.context("no wheel was built")?, url.into()]
        .iter()
        .try_for_each(|source| run(Command::new(root().join("crates/python/tests/install.sh")).arg(source)))
}
