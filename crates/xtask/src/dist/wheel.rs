//! The Python wheel. It holds no Python: pip puts its binary beside the environment's other commands.

use std::env::consts::ARCH;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;

use super::files::{GLIBC, VERSION, copy_tree, output, write};
use crate::command::root;

const NAME: &str = "keel_store";

pub fn pack(tree: &Path, work: &Path, tools: &Path, out: &Path) -> Result<()> {
    let data = work.join(format!("{NAME}-{VERSION}.data"));
    copy_tree(&tree.join("bin"), &data.join("scripts"))?;
    copy_tree(&tree.join("share"), &data.join("data/share"))?;

    let info = work.join(format!("{NAME}-{VERSION}.dist-info"));
    let metadata = format!(
        "Metadata-Version: 2.1\nName: {NAME}\nVersion: {VERSION}\nLicense: Apache-2.0\n\
         Summary: The keel command, for a file store that labs share without trusting each other's servers\n"
    );
    write(&info.join("METADATA"), metadata)?;
    write(&info.join("LICENSE"), fs::read(root().join("LICENSE"))?)?;
    // `manylinux2014` is the name by which a pip older than 20.3 knows the same C library.
    let tags = format!(
        "Tag: py3-none-manylinux_{}_{ARCH}\nTag: py3-none-manylinux2014_{ARCH}\n",
        GLIBC.replace('.', "_")
    );
    write(
        &info.join("WHEEL"),
        format!("Wheel-Version: 1.0\nGenerator: xtask\nRoot-Is-Purelib: false\n{tags}"),
    )?;
    output(Command::new(tools.join("wheel")).arg("pack").arg(work).arg("--dest-dir").arg(out)).map(drop)
}
