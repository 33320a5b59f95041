//! The Debian package. Its own files are in `deploy/debian/`.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use super::files::{GLIBC, VERSION, copy_tree, write, write_program};
use crate::command::{output, root, run};

/// The systemd unit that `keel admin init` writes. The package's unit is made from the same template.
const SERVER_UNIT: &str = include_str!("../../../cli/src/commands/admin/keel.service");

pub fn pack(tree: &Path, work: &Path, out: &Path) -> Result<()> {
    let architecture = output(Command::new("dpkg").arg("--print-architecture"))
        .context("the tarball and the wheel are made, but the Debian package needs dpkg")?;
    let source = |name: &str| fs::read_to_string(root().join("deploy/debian").join(name));
    let usr = work.join("usr");
    copy_tree(tree, &usr)?;
    write(&usr.join("share/doc/keel/copyright"), source("copyright")?)?;
    let date = output(Command::new("date").args(["--utc", "--rfc-email"]))?;
    let changelog = source("changelog")?.replace("{version}", VERSION).replace("{date}", date.trim());
    write(&usr.join("share/doc/keel/changelog"), changelog)?;
    follow_debians_layout(&usr)?;

    let units = work.join("lib/systemd/system");
    write(
        &units.join("keel.service"),
        SERVER_UNIT.replace(" {name}", "").replace("{folder}", "/var/lib/keel"),
    )?;
    write(&units.join("keel-gateway@.service"), source("keel-gateway@.service")?)?;
    write(&units.with_file_name("user").join("keel-sync@.service"), source("keel-sync@.service")?)?;
    for gateway in ["s3", "web"] {
        write(&work.join(format!("etc/keel/{gateway}.conf")), source(&format!("{gateway}.conf"))?)?;
    }
    write(&usr.join("share/doc/keel/examples/site.toml"), source("site.toml")?)?;

    let kibibytes = output(Command::new("du").args(["-sk", "--apparent-size"]).arg(work))?;
    let control = source("control")?
        .replace("{version}", VERSION)
        .replace("{architecture}", architecture.trim())
        .replace("{glibc}", GLIBC)
        .replace("{size}", kibibytes.split_whitespace().next().unwrap_or_default());
    write(&work.join("DEBIAN/control"), control)?;
    write(&work.join("DEBIAN/conffiles"), "/etc/keel/s3.conf\n/etc/keel/web.conf\n")?;
    for script in ["postinst", "prerm", "postrm"] {
        write_program(&work.join("DEBIAN").join(script), source(script)?)?;
    }
    run(Command::new("chmod").args(["-R", "u=rwX,go=rX"]).arg(work))?;
    output(Command::new("dpkg-deb").args(["--root-owner-group", "-Zxz", "--build"]).arg(work).arg(out))
        .map(drop)
}

fn follow_debians_layout(usr: &Path) -> Result<()> {
    fs::rename(usr.join("share/zsh/site-functions"), usr.join("share/zsh/vendor-completions"))?;
    fs::remove_file(usr.join("share/doc/keel/LICENSE"))?;
    let compressed = ["share/man", "share/doc/keel/changelog"].map(|path| usr.join(path));
    run(Command::new("gzip").args(["--best", "--no-name", "--recursive"]).args(compressed))
}
