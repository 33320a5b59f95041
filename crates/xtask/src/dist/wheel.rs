//! The Python wheel. maturin builds the package as `pyproject.toml` says, and adds the command and its manual.

use std::env::consts::ARCH;
use std::path::Path;
use std::process::Command;

use anyhow::Result;

use super::files::{GLIBC, copy_tree};
use crate::command::{root, run};
use crate::tools::{empty_folder, path_with};

/// `data` in `pyproject.toml`.
const DATA: &str = "target/wheel-data";

pub fn pack(tree: &Path, tools: &Path, out: &Path) -> Result<()> {
    let data = empty_folder(root().join(DATA))?;
    copy_tree(&tree.join("bin"), &data.join("scripts"))?;
    copy_tree(&tree.join("share"), &data.join("data/share"))?;
    let glibc = GLIBC.replace('.', "_");
    let words = format!(
        "build --zig --profile dist --target {ARCH}-unknown-linux-gnu --compatibility manylinux_{glibc} --out"
    );
    let mut maturin = Command::new(tools.join("maturin"));
    run(maturin.args(words.split(' ')).arg(out).env("PATH", path_with([tools.to_owned()])?))
}
