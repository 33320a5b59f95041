//! Runs the system's tools, such as `ip` and `tc`.

use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Runs a command, whose words are split at spaces. An error has the command and its standard error.
pub fn run(command: &str) -> Result<()> {
    let words: Vec<&str> = command.split(' ').collect();
    let output = Command::new(words[0]).args(&words[1..]).output().with_context(|| format!("`{command}`"))?;
    ensure!(output.status.success(), "`{command}`: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
