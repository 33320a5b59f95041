//! The project's own chores, run as `cargo xtask`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check the formatting, run clippy, and run every test.
    Check,
    /// Run the simulator: `--seeds N` for many seeds, or `--seed S` to replay one.
    #[command(disable_help_flag = true)]
    Sim {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
}

fn main() -> anyhow::Result<()> {
    match Task::parse() {
        Task::Check => {
            cargo("fmt --all --check", &[])?;
            cargo("clippy --workspace --all-targets --locked -- -D warnings", &[])?;
            cargo("test --workspace --locked --no-fail-fast", &[])
        }
        Task::Sim { arguments } => cargo("run --release --package keel-sim --", &arguments),
    }
}

fn cargo(words: &str, more: &[String]) -> anyhow::Result<()> {
    eprintln!("$ cargo {words} {}", more.join(" "));
    let mut command = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    command
        .args(words.split(' '))
        .args(more)
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    let status = command.status().context("cannot run cargo")?;
    ensure!(status.success(), "`cargo {words}` failed");
    Ok(())
}
