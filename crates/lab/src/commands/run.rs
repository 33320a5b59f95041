//! `keel-lab run`: start, preload, load and faults, audit, stop, check, report.

use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use tokio::task::spawn_blocking;

use super::{ClusterArgs, MachineArgs, as_user, owner_profile, until_signal};
use crate::clock::{Clock, SECOND, micros, seconds, unix_us};
use crate::cluster::Cluster;
use crate::folder::RunFolder;
use crate::formats::run_info::{Balancing, RunInfo};
use crate::formats::workload::FaultKind;
use crate::load::{Load, audit, balancing, barrier, flood, preload, saved};
use crate::plan::{Plan, Setup, Sharing, Wan};
use crate::{check, cores, report, wan};

/// The time between fixing the run's start and the first operation.
const LEAD_US: i64 = SECOND / 2;

/// With an agreed start, the preload must be over this long before the warm-up.
const MARGIN_US: i64 = 3 * SECOND;

#[derive(Debug, clap::Args)]
#[command(mut_arg("hosts", |hosts| hosts.requires("start_at")))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The folder for the history, the logs and the report. An earlier run in it is replaced.
    #[arg(long, value_name = "FOLDER", default_value = "run")]
    out: PathBuf,
    /// Multiplies the rate of every stream.
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    load: f64,
    /// Who shares connections and checked certificates.
    #[arg(long, value_enum, default_value_t)]
    sharing: Sharing,
    /// Keep the servers' folders under this one, and not with the history.
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Remove the servers' folders at the end. The run then cannot be audited again.
    #[arg(long)]
    remove_data: bool,
    /// Leave it to the kernel which cores each site runs on, even when the machine is busy.
    #[arg(long)]
    any_core: bool,
    /// After the preload, hold the servers to this many cores, and the load to the others.
    #[arg(long, value_name = "COUNT", conflicts_with = "any_core")]
    server_cores: Option<usize>,
    #[command(flatten)]
    machines: MachineArgs,
    /// When the measured run begins. Leave time for the preload and the warm-up.
    #[arg(long, value_name = "UNIX_TIME", requires = "hosts")]
    start_at: Option<f64>,
    /// The longest that the servers wait for other machines to finish their audits.
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    linger_s: u64,
    /// Run this beside the load, from 0 s, with `keel` set up. The run is void if it fails.
    #[arg(last = true)]
    command: Vec<String>,
}

/// The state in which this machine enters the run.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StartMode {
    First,
    /// The machine has been in this run before and has its folders, as after a power cut.
    OldFolders,
    /// The machine replaces a lost machine that ran only servers.
    EmptyFolders,
}

pub fn command(args: &Args) -> Result<()> {
    let plan = Plan::of(args.setup()?)?;
    let start_mode = start_mode(plan, &args.out)?;
    let folder = match start_mode {
        StartMode::OldFolders => RunFolder::open(&args.out, &plan.setup)?,
        StartMode::First | StartMode::EmptyFolders => RunFolder::create(&args.out, &plan.setup)?,
    };
    if !args.any_core && args.server_cores.is_none() {
        cores::share_out(plan.setup.topology.sites.len())?;
    }
    let outcome = until_signal(run_on_this_machine(plan, &folder, start_mode, args));
    if args.remove_data {
        folder.remove_servers()?;
    }
    let void = outcome?;
    if plan.setup.hosts.len() > 1 {
        eprintln!("done: gather every machine's folder, and give them all to `keel-lab check` and `report`");
        ensure!(void.is_empty(), "the run is void: {}", void.join("; "));
        return Ok(());
    }
    let folders = vec![args.out.clone()];
    let checked = check::command(&check::Args { folders: folders.clone(), ..check::Args::default() });
    checked.and(report::command(&report::Args { folders, ..report::Args::default() }))
}

impl Args {
    fn setup(&self) -> Result<Setup> {
        ensure!(!self.cluster.files.is_empty(), "name a workload file, such as lab/workloads/quiet.toml");
        let mut setup = self.cluster.setup()?;
        ensure!(self.load.is_finite() && self.load >= 0.0, "--load must be 0 or more");
        setup.workload.traffic.iter_mut().for_each(|stream| stream.per_s *= self.load);
        let cores = cores::allowed()?.len();
        ensure!(
            self.server_cores.is_none_or(|count| (1..cores).contains(&count)),
            "--server-cores must be at least 1, and leave the load one of the {cores} cores"
        );
        setup.sharing = self.sharing;
        setup.data = self.data.as_deref().map(std::path::absolute).transpose()?;
        self.machines.spread(&mut setup)?;
        setup.start_unix_us = self.start_at.map(micros);
        Ok(setup)
    }
}

fn start_mode(plan: &Plan, out: &Path) -> Result<StartMode> {
    let Some(start) = plan.setup.start_unix_us else { return Ok(StartMode::First) };
    if RunFolder::setup(out).is_ok_and(|earlier| earlier == plan.setup) && RunInfo::read(out)?.is_some() {
        return Ok(StartMode::OldFolders);
    }
    let begun = unix_us() >= start;
    ensure!(
        !begun || plan.local_labs().next().is_none(),
        "it is too late for --start-at: that time has passed"
    );
    Ok(if begun { StartMode::EmptyFolders } else { StartMode::First })
}

/// Runs this machine's servers, load and audit. Returns the reasons why the run is void, as far as this machine
/// knows.
async fn run_on_this_machine(
    plan: &'static Plan,
    folder: &RunFolder,
    start_mode: StartMode,
    args: &Args,
) -> Result<Vec<String>> {
    let mut cluster = Cluster::of(plan, folder)?;
    let mut info = describe(plan);
    match start_mode {
        StartMode::First => prepare(plan, folder, &mut cluster).await?,
        StartMode::OldFolders => {
            saved::mend(folder.root())?;
            info.remarks.push(format!("{} was started again on its old folders", info.machine));
        }
        StartMode::EmptyFolders => {
            cluster.replace()?;
            info.remarks.push(format!("{} joined the run under way, with empty disks", info.machine));
        }
    }
    if let Some(count) = args.server_cores {
        cores::keep_apart(count)?;
        info.remarks
            .push(format!("the servers had {count} of {}'s cores, and the load the others", info.machine));
    }
    let load = Load::connect(plan, folder).await?;
    let clock =
        Clock::starting_at(plan.setup.start_unix_us.unwrap_or(unix_us() + LEAD_US + plan.warmup_us()));
    let late = clock.now() + plan.warmup_us();
    if late > 0 && start_mode == StartMode::First {
        info.void.push(format!("{} was ready {:.1} s too late for --start-at", info.machine, seconds(late)));
    }
    info.start_unix_us = clock.start_unix_us;
    info.write(folder.root())?;

    eprintln!("the run's clock stands at {:.1} s", seconds(clock.now()));
    let (findings, floods, echoes, ran, (), ()) = tokio::try_join!(
        load.play(clock),
        flood::run(plan, clock),
        wan::echoes(plan, clock),
        run_user_command(plan, folder, clock, &args.command),
        cluster.inject_faults(clock),
        date_preload(folder, clock),
    )?;
    info.remarks.extend(floods);
    if let Some((status, at)) = ran {
        let said = format!("the command ended at {:.1} s, with {status}", seconds(at));
        if status.success() { info.remarks.push(said) } else { info.void.push(said) }
    }
    clock.reach(plan.faults_over_us()).await;
    (info.echoes, info.probes, info.lateness_us) = (echoes, findings.probes, findings.lateness_us);
    info.resources.extend(findings.resources);
    info.content_sent = findings.content_sent;
    // `run.json` is written before the audit too, since a long audit may be cut short and made later by `keel-lab
    // audit`.
    let mut so_far = info.clone();
    cluster.account(&findings.lies, &mut so_far);
    so_far.write(folder.root())?;

    match balancing::outcome(plan, clock).await {
        Ok(outcome) => info.balancing = outcome,
        Err(error) => info.remarks.push(format!("{error:#}")),
    }
    info.remarks.extend(info.balancing.as_ref().map(Balancing::remark));
    let folders = [folder.root().to_owned()];
    let saved = spawn_blocking(move || saved::read(plan, &folders)).await??;
    let audited = audit::run(plan, folder, saved, clock).await?;
    info.remarks.extend(audited.remarks);
    barrier::wait_for_audits(plan, audited.round, Duration::from_secs(args.linger_s)).await?;
    cluster.account(&findings.lies, &mut info);
    info.write(folder.root())?;
    cluster.stop().await?;
    Ok(info.void)
}

async fn prepare(plan: &'static Plan, folder: &RunFolder, cluster: &mut Cluster) -> Result<()> {
    let began = Instant::now();
    eprintln!("starting {} of {} servers", plan.local_servers().count(), plan.servers.len());
    cluster.found()?;
    cluster.start().await?;
    let create_notes =
        async { if plan.setup.hosts.len() > 1 { barrier::create(plan).await } else { Ok(()) } };
    let preloaded = tokio::try_join!(preload::run(plan, folder), flood::prepare(plan), create_notes);
    let (took, replaced) = (began.elapsed().as_secs_f64(), cluster.leaders_replaced());
    let course = format!("{took:.1} s, with {replaced} leaders replaced");
    preloaded.with_context(|| format!("the preload failed after {course}"))?;
    balancing::sign_policy(plan).await?;
    owner_profile(plan, folder, plan.setup.hosts[plan.setup.me].site)?;
    eprintln!("started and preloaded in {course}");
    if let Some(start) = plan.setup.start_unix_us.filter(|_| plan.has_old_disks()) {
        Clock::starting_at(start).reach(-plan.warmup_us() - MARGIN_US).await;
    }
    cluster.keep_old_disks().await
}

/// Runs the user's command beside the load, if there is one. Returns its exit status and the time at which it
/// ended.
async fn run_user_command(
    plan: &Plan,
    folder: &RunFolder,
    clock: Clock,
    words: &[String],
) -> Result<Option<(ExitStatus, i64)>> {
    let Some(program) = words.first() else { return Ok(None) };
    let mut command =
        as_user(&std::path::absolute(folder.profile())?, plan.setup.hosts[plan.setup.me].site, words)?;
    clock.reach(0).await;
    let status = command.status().await.with_context(|| format!("cannot run {program}"))?;
    Ok(Some((status, clock.now())))
}

async fn date_preload(folder: &RunFolder, clock: Clock) -> Result<()> {
    let (undated, history) = (folder.undated_preload(), folder.root().join("history-preload.jsonl"));
    if undated.exists() {
        spawn_blocking(move || preload::date(&undated, &history, clock.start_unix_us)).await??;
    }
    Ok(())
}

fn describe(plan: &Plan) -> RunInfo {
    let setup = &plan.setup;
    let beyond = "a site's labs shared checked certificates, where the contract lets only a lab's users";
    let is_degraded = setup.workload.faults.iter().any(|fault| fault.kind == FaultKind::Degrade);
    let not_ours = "under --wan none the lab degrades no link: that was left to whoever shapes them";
    let remarks =
        [(setup.sharing == Sharing::Site, beyond), (setup.wan == Wan::None && is_degraded, not_ours)];
    RunInfo {
        command: std::env::args().collect::<Vec<_>>().join(" "),
        machine: setup.hosts[setup.me].name.clone(),
        cores: std::thread::available_parallelism().map_or(1, usize::from),
        wan: setup.wan.to_string(),
        workload: Some(setup.workload.clone()),
        topology: Some(setup.topology.clone()),
        remarks: remarks
            .into_iter()
            .filter(|(applies, _)| *applies)
            .map(|(_, remark)| remark.into())
            .collect(),
        ..RunInfo::default()
    }
}
