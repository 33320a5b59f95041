//! `cargo xtask dist`: one stripped binary, packed as a tarball, a Debian package, an RPM and two Python wheels.
//!
//! Each starts from the same tree. Two builds of one commit have the same bytes, so nothing here may depend on the time, the
//! machine or its folders. docs/start/install.md says how each is installed.

mod binary;
mod debian;
mod files;
mod rpm;
pub mod trial;
mod wheel;

use std::env::consts::ARCH;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use super::command::{output, root, run};
use crate::tools::empty_folder;
use crate::{python, system, tools};
use files::{OPTIONS, VERSION, copy_tree, dated, settle, unit_source, write, write_program};

const LARGEST_BINARY_BYTES: u64 = 60_000_000;

/// The systemd unit that `keel admin init` writes. The packages' unit is made from the same template.
const SERVER_UNIT: &str = include_str!("../../../cli/src/commands/admin/keel.service");

/// Each shell, and where it looks for completions under a prefix.
const COMPLETIONS: [(&str, &str); 3] = [
    ("bash", "share/bash-completion/completions/keel"),
    ("fish", "share/fish/vendor_completions.d/keel.fish"),
    ("zsh", "share/zsh/site-functions/_keel"),
];

#[derive(clap::Args, Default)]
pub struct Args {
    /// Pack this `keel`, such as a development build, to try the packages. It builds nothing, and so no Python library.
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Then unpack each package outside the checkout, and paste the tutorial with its `keel`.
    #[arg(long = "try")]
    is_tried: bool,
}

pub fn make(args: &Args) -> Result<()> {
    system::require(&[system::RPM])?;
    let tools = python::install("dist", Path::new("deploy/requirements.txt"))?;
    let out = empty_folder(tools::folder("packages")?)?;
    let work = empty_folder(tools::folder("packaging")?)?;
    let binary = work.join("keel");
    if let Some(program) = &args.program {
        run(Command::new("strip").arg("-o").arg(&binary).arg(std::path::absolute(program)?))?;
    } else {
        fs::copy(binary::build(&tools, &work)?, &binary)?;
        let bytes = fs::metadata(&binary)?.len();
        ensure!(bytes < LARGEST_BINARY_BYTES, "the binary has grown to {bytes} bytes");
    }

    let name = format!("keel-{VERSION}-{ARCH}-linux");
    let tree = work.join(&name);
    lay_out(&binary, &tree)?;
    run(Command::new("tar")
        .args("--sort=name --format=gnu --owner=0 --group=0 --numeric-owner -czf".split(' '))
        .arg(out.join(format!("{name}.tar.gz")))
        .arg("-C")
        .arg(&work)
        .arg(&name))?;
    wheel::pack_command(&tree, &tools, &work.join("wheel"), &out)?;
    debian::pack(&tree, &work.join("debian"), &out)?;
    rpm::pack(&tree, &work.join("rpm"), &out)?;
    if args.program.is_none() {
        wheel::pack_library(&tree, &tools, &work, &out)?;
    }
    write_sums(&out)?;
    if args.is_tried { trial::paste_tutorial(&out) } else { Ok(()) }
}

/// Writes what belongs under a prefix such as `/usr`.
fn lay_out(binary: &Path, tree: &Path) -> Result<()> {
    write_program(&tree.join("bin/keel"), fs::read(binary)?)?;
    run(dated(binary)?.arg("manual").arg(tree.join("share/man/man1")))?;
    for (shell, file) in COMPLETIONS {
        write(&tree.join(file), output(Command::new(binary).args(["completions", shell]))?)?;
    }
    let server_unit = SERVER_UNIT.replace(" {name}", "").replace("{folder}", "/var/lib/keel");
    write(&tree.join("lib/systemd/system/keel.service"), server_unit)?;
    write(&tree.join("lib/systemd/system/keel-gateway@.service"), unit_source("keel-gateway@.service")?)?;
    write(&tree.join("share/systemd/user/keel-sync@.service"), unit_source("keel-sync@.service")?)?;

    let documents = tree.join("share/doc/keel");
    copy_tree(&root().join("docs"), &documents.join("docs"))?;
    for name in ["CHANGELOG.md", "LICENSE", "README.md", "deploy/alerts.yml", "deploy/dashboard.json"] {
        write(&documents.join(name), fs::read(root().join(name))?)?;
    }
    for name in OPTIONS.into_iter().chain(["postinst"]) {
        write(&documents.join("deploy").join(name), unit_source(name)?)?;
    }
    write(&documents.join("examples/site.toml"), unit_source("site.toml")?)?;
    settle(tree)
}

fn write_sums(out: &Path) -> Result<()> {
    let mut names = fs::read_dir(out)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    names.sort();
    write(&out.join("SHA256SUMS"), output(Command::new("sha256sum").args(&names).current_dir(out))?)?;
    println!("In {}:", out.display());
    for name in names {
        println!("  {:>5.1} MB  {}", fs::metadata(out.join(&name))?.len() as f64 / 1e6, name.display());
    }
    Ok(())
}
