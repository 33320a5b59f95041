//! `keel-lab up`: the cluster, its delays and its faults, with a command of yours in place of the load.

use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{ExitCode, ExitStatus};

use anstream::eprintln;
use anyhow::{Context, Result};
use keel_s3::Gateway;

use super::{ClusterArgs, as_user, owner_profile, until_signal};
use crate::clock::{Clock, SECOND, unix_us};
use crate::cluster::Cluster;
use crate::folder::RunFolder;
use crate::formats::run_info::RunInfo;
use crate::load::preload;
use crate::plan::Plan;
use crate::wan;

/// The margin before and after 0 s, so that the faults which begin at 0 s are in force when the command starts.
const LEAD_US: i64 = SECOND / 10;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Where the user is, and the home of the project `demo`.
    #[arg(long, value_name = "NAME")]
    site: String,
    /// Keep the servers' folders and logs here [default: a temporary folder]
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    /// What to run. The faults are timed from its start.
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

/// Returns the exit code of the user's command.
pub fn command(args: &Args) -> Result<ExitCode> {
    let plan = Plan::of(args.cluster.demo_setup(&args.site)?)?;
    let site = plan.population.projects[0].home;
    let temporary = tempfile::Builder::new().prefix("keel-lab-").tempdir()?;
    let folder = RunFolder::create(args.out.as_deref().unwrap_or(temporary.path()), &plan.setup)?;
    let status = until_signal(host(plan, &folder, site, &args.command))?;
    // A signal is reported as a shell reports it.
    Ok(ExitCode::from(status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8))
}

async fn host(plan: &'static Plan, folder: &RunFolder, site: usize, words: &[String]) -> Result<ExitStatus> {
    let mut cluster = Cluster::of(plan, folder)?;
    cluster.found()?;
    cluster.start().await?;
    preload::run(plan, folder).await?;
    cluster.keep_old_disks().await?;
    eprintln!(
        "{} servers are up; `keel` is at {}, the home of `demo`",
        plan.servers.len(),
        plan.site_name(site)
    );

    let profile = owner_profile(plan, folder, site)?;
    let mut command = as_user(profile.folder(), site, words)?;
    let start = async move || Ok(Gateway::start(&profile, &[], &Default::default())?);
    let gateway = wan::at_site(plan, site, start).await?;
    command.envs(gateway.environment(&gateway.keys()[0])).envs(gateway.rclone_environment());
    let clock = Clock::starting_at(unix_us() + LEAD_US);
    let work = async {
        clock.reach(LEAD_US).await;
        command.status().await.with_context(|| format!("cannot run {}", words[0]))
    };
    let status = tokio::select! {
        status = work => status?,
        Err(error) = cluster.inject_faults(clock) => return Err(error),
    };

    let mut info = RunInfo { start_unix_us: clock.start_unix_us, ..RunInfo::default() };
    cluster.account(&Default::default(), &mut info);
    for fault in info.faults.iter().filter(|fault| fault.kind.is_attack()) {
        eprintln!("{} by {} acted {} times", fault.kind, fault.servers.join(", "), fault.acted);
    }
    cluster.stop().await?;
    Ok(status)
}
