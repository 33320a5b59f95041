//! The programs that only the system's packages provide.

use std::env;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::command::run;
use super::tools;

/// A command, and the Debian packages that provide it.
#[derive(Clone, Copy)]
pub struct Program(pub &'static str, pub &'static str);

pub const MAVEN: Program = Program("mvn", "maven");
pub const BROWSER: Program = Program("chromedriver", "chromium chromium-driver");
pub const BSDTAR: Program = Program("bsdtar", "libarchive-tools");
pub const BTRFS: Program = Program("mkfs.btrfs", "btrfs-progs");
pub const BUSYBOX: Program = Program("busybox", "busybox");
pub const CURL: Program = Program("curl", "curl");
pub const CXX: Program = Program("c++", "g++");
pub const FAKETIME: Program = Program("faketime", "faketime");
pub const FUSE: Program = Program("fusermount3", "fuse3");
pub const IP: Program = Program("ip", "iproute2");
pub const JQ: Program = Program("jq", "jq");
pub const MKFS: Program = Program("mkfs.ext4", "e2fsprogs");
pub const NFT: Program = Program("nft", "nftables");
pub const NPM: Program = Program("npm", "npm");
pub const NTFS: Program = Program("mkntfs", "ntfs-3g");
pub const PGREP: Program = Program("pgrep", "procps");
pub const RPM: Program = Program("rpmbuild", "rpm");
pub const SCRIPT: Program = Program("script", "bsdutils");
pub const SHELLCHECK: Program = Program("shellcheck", "shellcheck");
pub const SOCAT: Program = Program("socat", "socat");
pub const SQLITE: Program = Program("sqlite3", "sqlite3");
pub const STRACE: Program = Program("strace", "strace");
pub const UNZIP: Program = Program("unzip", "unzip");
pub const XFS: Program = Program("mkfs.xfs", "xfsprogs");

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

/// Unpacks promtool if it is not on the path. Installing Debian's package would start a Prometheus server.
pub fn promtool() -> Result<PathBuf> {
    let folder = tools::folder("promtool-tools")?;
    let unpacked = folder.join("usr/bin/promtool");
    if is_on_path("promtool") {
        return Ok("promtool".into());
    }
    if !unpacked.exists() {
        // Releases after Debian 12 have it in a package of its own.
        let script = r#"mkdir -p "$0" && cd "$0" && fetch() { apt-get -qq -o APT::Sandbox::User=root download "$1"; }
            { fetch promtool 2>/dev/null || fetch prometheus; } && dpkg-deb --extract ./*.deb . && rm ./*.deb"#;
        run(Command::new("sh").args(["-c", script]).arg(folder))
            .context("run `sudo apt-get update`, or put Prometheus's promtool on the path")?;
    }
    Ok(unpacked)
}

pub fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn is_on_path(command: &str) -> bool {
    // Only root has /usr/sbin on its path, and only root's tests use what is there.
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path).chain(["/usr/sbin".into()]).any(|folder| folder.join(command).is_file())
}
