//! Tells the program which commit it is built from, for `keel --version`, and aligns its code.

use std::env;
use std::process::Command;

fn git(arguments: &str) -> Option<String> {
    let output = Command::new("git").args(arguments.split(' ')).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    // A development build names no commit, since every commit would then compile the program and its tests again.
    if env::var("PROFILE").as_deref() != Ok("release") {
        println!("cargo::rustc-env=KEEL_COMMIT=unknown");
        println!("cargo::rerun-if-changed=build.rs");
        return;
    }
    // A server maps its code in huge pages, which must be aligned alike in the file and in memory.
    if env::var("CARGO_CFG_TARGET_OS").as_deref() == Ok("linux") {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=2097152");
    }
    // An unpacked archive has no commit of its own, even if it lies inside another repository.
    let commit = git("log -1 --format=%h --abbrev=8 HEAD")
        .filter(|_| git("ls-files --error-unmatch build.rs").is_some());
    println!("cargo::rustc-env=KEEL_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
    // Git appends to this log whenever the checkout moves to another commit.
    let log = git("rev-parse --path-format=absolute --git-path logs/HEAD");
    println!("cargo::rerun-if-changed={}", log.as_deref().unwrap_or("build.rs"));
}
