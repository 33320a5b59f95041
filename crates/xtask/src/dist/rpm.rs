//! The RPM, for Red Hat's family and SUSE. `deploy/keel.spec` describes it.

use std::path::Path;

use anyhow::Result;

use super::files::{GLIBC, VERSION, dated, install, settle, unit_source, write};
use crate::command::{output, root};

pub fn pack(tree: &Path, work: &Path, out: &Path) -> Result<()> {
    let (files, spec) = (work.join("files"), work.join("keel.spec"));
    install(tree, &files)?;
    settle(&files)?;
    let text = std::fs::read_to_string(root().join("deploy/keel.spec"))?
        .replace("@version@", VERSION)
        .replace("@glibc@", GLIBC)
        .replace("@postinst@", &unit_source("postinst")?);
    write(&spec, text)?;
    let mut build = dated("rpmbuild")?;
    for (name, folder) in [("_topdir", work), ("_rpmdir", out), ("files_from", &files)] {
        build.arg("--define").arg(format!("{name} {}", folder.display()));
    }
    output(
        build
            .args(["--define", "_rpmfilename %%{NAME}-%%{VERSION}-%%{RELEASE}.%%{ARCH}.rpm", "-bb"])
            .arg(spec),
    )
    .map(drop)
}
