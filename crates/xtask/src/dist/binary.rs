//! The packages' binary. The compilers are pinned, and are told none of this machine's folders.
//!
//! It is not guided by a profile, as `cargo xtask tuned` is, since no two trainings count the same.
//! journal/a-release-that-anyone-can-repeat.md has the price.

use std::env::consts::ARCH;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

use super::files::{GLIBC, dated};
use crate::command::{cargo_command, output, root, run};
use crate::tools::path_with;

/// Zig links it against an older C library than this machine's.
pub fn build(tools: &Path, work: &Path) -> Result<PathBuf> {
    let host = format!("{ARCH}-unknown-linux-gnu");
    let mut cargo = dated(tools.join("cargo-zigbuild"))?;
    cargo.args(["zigbuild", "--target", &format!("{host}.{GLIBC}"), "--locked", "--package", "keel-cli"]);
    run(repeatably(&mut cargo, tools, work)?)?;
    Ok(work.join("build").join(host).join("dist/keel"))
}

/// Adds what both Cargo and maturin need for a build that anyone can repeat.
pub fn repeatably<'a>(build: &'a mut Command, tools: &Path, work: &Path) -> Result<&'a mut Command> {
    let (mut for_rust, mut for_c) = (Vec::new(), Vec::new());
    for (folder, name) in folders_and_their_names(work)? {
        for_rust.push(format!("--remap-path-prefix={}={name}", folder.display()));
        for_c.push(format!("-ffile-prefix-map={}={name}", folder.display()));
    }
    build.args(["--profile", "dist", "--target-dir"]).arg(work.join("build"));
    // Unlike RUSTFLAGS, this adds to the flags in .cargo/config.toml.
    build.arg("--config").arg(format!("target.'cfg(all())'.rustflags={}", serde_json::to_string(&for_rust)?));
    build.env_remove("RUSTFLAGS").env("CFLAGS", for_c.join(" "));
    Ok(build.env("PATH", path_with([tools.to_owned()])?))
}

/// The folders that a program's messages would name. A later one goes before an earlier one that holds it.
fn folders_and_their_names(work: &Path) -> Result<[(PathBuf, String); 4]> {
    let sysroot = output(Command::new("rustc").args(["--print", "sysroot"]).current_dir(root()))?;
    let about = output(Command::new("rustc").args(["--version", "--verbose"]).current_dir(root()))?;
    let commit =
        about.lines().find_map(|line| line.strip_prefix("commit-hash: ")).context("rustc has no commit")?;
    let mut folders = [
        (root().canonicalize()?, "/keel".to_owned()),
        (work.to_owned(), "/build".to_owned()),
        (registry()?, "/crates".to_owned()),
        // Where the library's source is installed, the compiler names that in place of this.
        (Path::new(sysroot.trim()).join("lib/rustlib/src/rust"), format!("/rustc/{commit}")),
    ];
    folders.sort_by_key(|(folder, _)| folder.components().count());
    Ok(folders)
}

/// The folder of the dependencies' sources. Its name is made from the address of the registry, which may be a mirror.
fn registry() -> Result<PathBuf> {
    let mut metadata = cargo_command();
    metadata.args(["metadata", "--locked", "--format-version", "1"]).current_dir(root());
    let metadata: serde_json::Value = serde_json::from_str(&output(&mut metadata)?)?;
    let mut packages = metadata["packages"].as_array().into_iter().flatten();
    let manifest = packages.find(|it| it["source"].is_string()).and_then(|it| it["manifest_path"].as_str());
    Ok(manifest.and_then(|it| Path::new(it).ancestors().nth(2)).context("Cargo lists no dependency")?.into())
}
