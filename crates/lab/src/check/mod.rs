//! `keel-lab check`.

use std::path::PathBuf;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Args {
    /// The run's folder, or one for each machine.
    #[arg(required = true)]
    pub folders: Vec<PathBuf>,
    /// How far apart the machines' clocks may be.
    #[arg(long, default_value_t = 0.0)]
    pub clock_slack_ms: f64,
}

pub fn command(_args: &Args) -> anyhow::Result<()> {
    anyhow::bail!("this command is not written yet")
}
