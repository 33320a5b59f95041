//! The programs that only the system's packages provide.

use std::env;
use std::process::Command;

use anyhow::{Result, ensure};

use super::command::run;

/// A command, and the Debian packages that provide it.
#[derive(Clone, Copy)]
pub struct Program(pub &'static str, pub &'static str);

pub const BROWSER: Program = Program("chromedriver", "chromium chromium-driver");
pub const NPM: Program = Program("npm", "npm");
pub const SHELLCHECK: Program = Program("shellcheck", "shellcheck");

/// Installs those that are not on the path.
pub fn require(programs: &[Program]) -> Result<()> {
    let (commands, packages): (Vec<_>, Vec<_>) = programs
        .iter()
        .filter(|program| !is_on_path(program.0))
        .map(|program| (program.0, program.1))
        .unzip();
    if commands.is_empty() {
        return Ok(());
    }
    let (commands, packages) = (commands.join(", "), packages.join(" "));
    ensure!(
        is_on_path("apt-get"),
        "the tests need these programs on the path: {commands}. Install them. Debian's packages are: {packages}"
    );
    eprintln!("the tests need {commands}, so apt-get will install {packages}");
    let apt = |words: &str| {
        let mut apt = Command::new(if is_root() { "env" } else { "sudo" });
        run(apt.args(["DEBIAN_FRONTEND=noninteractive", "apt-get", "-qq"]).args(words.split(' ')))
    };
    apt("update")?;
    apt(&format!("install --no-install-recommends {packages}"))
}

pub fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn is_on_path(command: &str) -> bool {
    env::split_paths(&env::var_os("PATH").unwrap_or_default()).any(|folder| folder.join(command).is_file())
}
