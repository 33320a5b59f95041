//! The Python wheels: one with the command alone, for any Python that pip still runs on, and one with the library too.

use std::env::consts::ARCH;
use std::path::Path;

use anyhow::Result;

use super::binary::repeatably;
use super::files::{GLIBC, VERSION, copy_tree, dated, settle, write};
use crate::command::{output, root, run};
use crate::tools::empty_folder;

/// `data` in `pyproject.toml`.
const DATA: &str = "target/wheel-data";

fn platform() -> String {
    format!("manylinux_{}", GLIBC.replace('.', "_"))
}

fn lay_out(tree: &Path, data: &Path) -> Result<()> {
    copy_tree(&tree.join("bin"), &data.join("scripts"))?;
    copy_tree(&tree.join("share"), &data.join("data/share"))
}

pub fn pack_command(tree: &Path, tools: &Path, work: &Path, out: &Path) -> Result<()> {
    let name = format!("keel_command-{VERSION}");
    lay_out(tree, &work.join(format!("{name}.data")))?;
    let about = work.join(format!("{name}.dist-info"));
    let metadata = format!(
        "Metadata-Version: 2.1\nName: keel-command\nVersion: {VERSION}\n\
         Summary: The command of Keel, without its Python library\nLicense: Apache-2.0\nRequires-Python: >=3.9\n"
    );
    write(&about.join("METADATA"), metadata)?;
    // Older releases of pip know only the second name.
    let tags = format!("Tag: py3-none-{}_{ARCH}\nTag: py3-none-manylinux2014_{ARCH}\n", platform());
    write(
        &about.join("WHEEL"),
        format!("Wheel-Version: 1.0\nGenerator: xtask\nRoot-Is-Purelib: false\n{tags}"),
    )?;
    settle(work)?;
    output(dated(tools.join("wheel"))?.arg("pack").arg(work).arg("--dest-dir").arg(out)).map(drop)
}

/// maturin builds the package as `pyproject.toml` says.
pub fn pack_library(tree: &Path, tools: &Path, work: &Path, out: &Path) -> Result<()> {
    let data = empty_folder(root().join(DATA))?;
    lay_out(tree, &data)?;
    settle(&data)?;
    let mut maturin = dated(tools.join("maturin"))?;
    maturin.args(["build", "--zig", "--target", &format!("{ARCH}-unknown-linux-gnu")]);
    maturin.args(["--compatibility", &platform(), "--out"]).arg(out);
    run(repeatably(&mut maturin, tools, work)?)
}
