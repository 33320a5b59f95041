//! `cargo xtask dist`: one stripped, profile-guided binary, packed as a tarball, a Debian package and a Python wheel.
//!
//! Each starts from the same tree of `bin/` and `share/`. docs/start/install.md says how each is installed.

mod debian;
mod files;
mod wheel;

use std::env::consts::ARCH;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::command::{output, root, run};
use crate::tools::empty_folder;
use crate::tuned::Recipe;
use crate::{python, tools};
use files::{GLIBC, VERSION, copy_tree, write, write_program};

const LARGEST_BINARY_BYTES: u64 = 42_000_000;

/// Each shell, and where it looks for completions under a prefix.
const COMPLETIONS: [(&str, &str); 3] = [
    ("bash", "share/bash-completion/completions/keel"),
    ("fish", "share/fish/vendor_completions.d/keel.fish"),
    ("zsh", "share/zsh/site-functions/_keel"),
];

pub fn make() -> Result<()> {
    let target = tools::programs()?.parent().context("xtask is in no build folder")?.to_owned();
    let tools = python::install("dist", Path::new("deploy/requirements.txt"))?;
    let (out, work) = (empty_folder(target.join("packages"))?, empty_folder(target.join("packaging"))?);
    Recipe::Packaged { zig: &tools, glibc: GLIBC }.build(&work)?;
    let binary = work.join("keel");
    let bytes = fs::metadata(&binary)?.len();
    ensure!(bytes < LARGEST_BINARY_BYTES, "the binary has grown to {bytes} bytes");

    let name = format!("keel-{VERSION}-{ARCH}-linux");
    let tree = work.join(&name);
    lay_out(&binary, &tree)?;
    let tarball = out.join(format!("{name}.tar.gz"));
    run(Command::new("tar")
        .args(["--owner=0", "--group=0", "--mode=u=rwX,go=rX", "-czf"])
        .arg(tarball)
        .arg("-C")
        .arg(&work)
        .arg(&name))?;
    wheel::pack(&tree, &tools, &out)?;
    debian::pack(&tree, &work.join("debian"), &out)?;

    let mut names = fs::read_dir(&out)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    names.sort();
    write(&out.join("SHA256SUMS"), output(Command::new("sha256sum").args(&names).current_dir(&out))?)?;
    println!("The binary has {:.1} MB. In {}:", bytes as f64 / 1e6, out.display());
    for name in names {
        println!("  {:>5.1} MB  {}", fs::metadata(out.join(&name))?.len() as f64 / 1e6, name.display());
    }
    Ok(())
}

/// Writes what belongs under a prefix such as `/usr`.
fn lay_out(binary: &Path, tree: &Path) -> Result<()> {
    write_program(&tree.join("bin/keel"), fs::read(binary)?)?;
    run(Command::new(binary).arg("manual").arg(tree.join("share/man/man1")))?;
    for (shell, file) in COMPLETIONS {
        write(&tree.join(file), output(Command::new(binary).args(["completions", shell]))?)?;
    }
    let documents = tree.join("share/doc/keel");
    copy_tree(&root().join("docs"), &documents.join("docs"))?;
    for name in ["CHANGELOG.md", "LICENSE", "README.md", "deploy/alerts.yml", "deploy/dashboard.json"] {
        write(&documents.join(name), fs::read(root().join(name))?)?;
    }
    Ok(())
}
