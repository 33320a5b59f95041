//! The Debian package. Its own files are in `deploy/debian/`.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use super::files::{
    GLIBC, OPTIONS, VERSION, commit_time, dated, install, settle, unit_source, write, write_program,
};
use crate::command::{output, run};

pub fn pack(tree: &Path, work: &Path, out: &Path) -> Result<()> {
    let architecture =
        output(Command::new("dpkg").arg("--print-architecture")).context("the Debian package needs dpkg")?;
    install(tree, work)?;
    let usr = work.join("usr");
    fs::rename(usr.join("lib"), work.join("lib"))?;
    write(&usr.join("share/doc/keel/copyright"), unit_source("copyright")?)?;
    let date = output(dated("date")?.args(["--rfc-email", &format!("--date=@{}", commit_time()?)]))?;
    let changelog = unit_source("changelog")?.replace("{version}", VERSION).replace("{date}", date.trim());
    write(&usr.join("share/doc/keel/changelog"), changelog)?;
    follow_debians_layout(&usr)?;

    // The sizes of folders differ between file systems.
    let sizes = output(Command::new("find").arg(work).args(["-type", "f", "-printf", "%s\n"]))?;
    let bytes = sizes.lines().map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    let control = unit_source("control")?
        .replace("{version}", VERSION)
        .replace("{architecture}", architecture.trim())
        .replace("{glibc}", GLIBC)
        .replace("{size}", &bytes.div_ceil(1024).to_string());
    write(&work.join("DEBIAN/control"), control)?;
    write(&work.join("DEBIAN/conffiles"), OPTIONS.map(|name| format!("/etc/keel/{name}\n")).concat())?;
    for script in ["postinst", "prerm", "postrm"] {
        write_program(&work.join("DEBIAN").join(script), unit_source(script)?)?;
    }
    settle(work)?;
    output(dated("dpkg-deb")?.args(["--root-owner-group", "-Zxz", "--build"]).arg(work).arg(out)).map(drop)
}

fn follow_debians_layout(usr: &Path) -> Result<()> {
    fs::rename(usr.join("share/zsh/site-functions"), usr.join("share/zsh/vendor-completions"))?;
    fs::remove_file(usr.join("share/doc/keel/LICENSE"))?;
    let compressed = ["share/man", "share/doc/keel/changelog"].map(|path| usr.join(path));
    run(Command::new("gzip").args(["--best", "--no-name", "--recursive"]).args(compressed))
}
