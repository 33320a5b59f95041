//! The options of commands that sign orders: which keys sign, and whether to ask first.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, bail};

#[derive(clap::Args, Default)]
#[command(next_help_heading = "Options for orders")]
pub struct Signing {
    /// Sign with this key file too, in addition to your profile's key. May be given several times.
    #[arg(long = "key", global = true, value_name = "FILE")]
    pub keys: Vec<PathBuf>,
    /// Go ahead without asking.
    #[arg(long, short, global = true)]
    pub yes: bool,
}

impl Signing {
    pub fn confirm(&self, question: &str) -> Result<()> {
        confirm(self.yes, question)
    }
}

/// Asks the question on the terminal, unless `yes` is set. Any answer but yes is an error.
pub fn confirm(yes: bool, question: &str) -> Result<()> {
    if yes {
        return Ok(());
    }
    print!("{question} [y/N] ");
    io::stdout().flush()?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    if !matches!(answer.trim().to_lowercase().as_str(), "y" | "yes") {
        bail!("nothing was changed; answer y, or add --yes, to go ahead");
    }
    Ok(())
}
