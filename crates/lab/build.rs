//! Aligns a release build's code as that of `keel` is, so that the lab measures the same servers.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var("PROFILE").as_deref() == Ok("release")
        && env::var("CARGO_CFG_TARGET_OS").as_deref() == Ok("linux")
    {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=2097152");
    }
}
