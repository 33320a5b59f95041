//! Tries the packages as a new user would.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::command::run;
use crate::{python, system};

/// How each package is unpacked from the folder `$0` into `$1`, and where its `keel` then is.
const PACKAGES: [(&str, &str); 4] = [
    (r#"tar -xzf "$0"/keel-*-linux.tar.gz --strip-components=1 -C "$1""#, "bin"),
    (r#"dpkg-deb --extract "$0"/keel_*.deb "$1""#, "usr/bin"),
    (r#"rpm2archive - < "$0"/keel-*.rpm | tar -xzf - -C "$1""#, "usr/bin"),
    (
        r#"python3 -m pip install -q --python-version 3.9 --no-deps --target "$1" "$0"/keel_command-*.whl"#,
        "bin",
    ),
];

pub fn paste_tutorial(packages: &Path) -> Result<()> {
    system::require(&[system::CURL, system::FUSE, system::IP, system::JQ])?;
    for (unpack, programs) in PACKAGES {
        let folder = tempfile::tempdir()?;
        run(Command::new("bash").args(["-ec", unpack]).arg(packages).arg(folder.path()))?;
        let programs = folder.path().join(programs);
        run(Command::new(programs.join("keel")).arg("--version"))?;
        python::paste_with(programs, "tutorial.md")?;
    }
    Ok(())
}
