//! `keel-lab audit`: starts a run's servers again on their old folders, and reads back every saved version.

use std::path::PathBuf;
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, Result, ensure};

use super::until_signal;
use crate::check;
use crate::clock::Clock;
use crate::cluster::Cluster;
use crate::folder::RunFolder;
use crate::formats::run_info::RunInfo;
use crate::load::{audit, barrier, saved};
use crate::plan::Plan;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// This machine's folder, whose servers are started, and then any others whose histories to audit.
    #[arg(required = true)]
    folders: Vec<PathBuf>,
    /// Start no servers: they are running already, or are on other machines.
    #[arg(long)]
    no_servers: bool,
    /// With several machines, the longest that the servers wait for the others to finish their audits.
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    linger_s: u64,
    /// How far apart the machines' clocks may be, for the check that follows.
    #[arg(long, default_value_t = 0.0)]
    clock_slack_ms: f64,
}

pub fn command(args: &Args) -> Result<()> {
    let root = &args.folders[0];
    let plan = Plan::of(RunFolder::setup(root)?)?;
    let folder = RunFolder::open(root, &plan.setup)?;
    let mut info =
        RunInfo::read(root)?.with_context(|| format!("the run in {} never began", root.display()))?;
    args.folders.iter().try_for_each(|folder| saved::mend(folder))?;
    let (saved, clock) = (saved::read(plan, &args.folders)?, Clock::starting_at(info.start_unix_us));

    until_signal(async {
        let mut cluster = Cluster::of(plan, &folder)?;
        if !args.no_servers {
            ensure!(
                folder.has_servers(),
                "the servers' folders are not here; if they run elsewhere, add --no-servers"
            );
            cluster.start().await?;
        }
        let audited = audit::run(plan, &folder, saved, clock).await?;
        info.remarks.extend(audited.remarks);
        info.write(root)?;
        barrier::wait_for_audits(plan, audited.round, Duration::from_secs(args.linger_s)).await?;
        cluster.stop().await
    })?;

    if !has_every_user(plan, &args.folders)? {
        eprintln!("done: gather every machine's folder, and give them all to `keel-lab check`");
        return Ok(());
    }
    let (folders, clock_slack_ms) = (args.folders.clone(), args.clock_slack_ms);
    check::command(&check::Args { folders, clock_slack_ms, ..check::Args::default() })
}

/// Whether the folders hold the history of every user. A part of a history cannot be checked, since it has reads
/// of what other users saved.
fn has_every_user(plan: &Plan, folders: &[PathBuf]) -> Result<bool> {
    let machines =
        folders.iter().map(|folder| Ok(RunFolder::setup(folder)?.me)).collect::<Result<Vec<_>>>()?;
    Ok(plan.population.labs.iter().all(|lab| machines.contains(&lab.machine)))
}
