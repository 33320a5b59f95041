//! The commands that start servers, and the arguments that they share.

pub mod audit;
pub mod large;
pub mod run;
pub mod up;

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, bail};
use keel_client::{HOME_VARIABLE, Profile};
use keel_proof::{Hash, SiteId};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

use crate::folder::RunFolder;
use crate::formats::hosts::{self, Host, HostRole};
use crate::formats::topology::Topology;
use crate::formats::workload::Workload;
use crate::plan::{Node, Plan, Setup, Sharing, Wan};
use crate::wan;

/// The first port of a run on one machine. It is clear of the ports that `--hosts` uses, and of the ephemeral
/// ones.
const FIRST_LOCAL_PORT: u16 = 20_000;

#[derive(Debug, clap::Args)]
struct ClusterArgs {
    /// Workload files. Later values win, and their lists of traffic and faults add up.
    files: Vec<PathBuf>,
    /// The sites and their round trips [default: the eight of tidewater.toml]
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    /// One more line of workload, after the files, such as duration_s=20 or cluster.sync_ms=5.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// What shapes the links between sites.
    #[arg(long, value_enum, default_value_t)]
    wan: Wan,
}

impl ClusterArgs {
    /// The setup of a run on this machine alone.
    fn setup(&self) -> Result<Setup> {
        let topology = self.topology.as_deref().map_or_else(|| Ok(Topology::tidewater()), Topology::load)?;
        let workload = Workload::load(&self.files, &self.set, &topology)?;
        Ok(Setup {
            topology: topology.scaled(workload.cluster.delay_scale),
            workload,
            wan: self.wan,
            sharing: Sharing::Lab,
            hosts: vec![Host { name: "local".into(), address: own_loopback(), site: 0, role: HostRole::All }],
            me: 0,
            first_port: FIRST_LOCAL_PORT,
            start_unix_us: None,
            demo_site: None,
            data: None,
            stages: false,
        })
    }

    /// A setup with no load, and one project `demo` whose home is at this site.
    fn demo_setup(&self, site: &str) -> Result<Setup> {
        let mut setup = self.setup()?;
        let sites = setup.topology.sites.join(", ");
        let site = setup.topology.site(site).with_context(|| format!("--site must be one of {sites}"))?;
        let workload = &mut setup.workload;
        (workload.users, workload.projects, workload.files, workload.cache_share) = (1, 1, 0, None);
        workload.traffic.clear();
        setup.demo_site = Some(site);
        Ok(setup)
    }
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Several machines")]
struct MachineArgs {
    /// A line for each machine: name, address, site and role (primary, secondary, users or all).
    #[arg(long, value_name = "FILE", requires = "me")]
    hosts: Option<PathBuf>,
    /// This machine's name in that file.
    #[arg(long, value_name = "NAME", requires = "hosts")]
    me: Option<String>,
    /// Server n listens on this port plus n.
    #[arg(long, value_name = "PORT", default_value_t = 10_000)]
    first_port: u16,
}

impl MachineArgs {
    fn spread(&self, setup: &mut Setup) -> Result<()> {
        let (Some(file), Some(me)) = (&self.hosts, &self.me) else { return Ok(()) };
        setup.hosts = hosts::load(file, &setup.topology)?;
        let place = setup.hosts.iter().position(|host| host.name == *me);
        setup.me = place.with_context(|| format!("{}: no machine is named {me}", file.display()))?;
        setup.first_port = self.first_port;
        Ok(())
    }
}

/// A loopback address that no other lab uses, since it is made from the process id. All of 127/8 is loopback.
fn own_loopback() -> String {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    format!("127.{}.{middle}.{low}", 128 | high)
}

/// Creates a profile with which `keel` acts as the owner of the first project. It holds `administrator.key` too.
fn owner_profile(plan: &Plan, folder: &RunFolder, site: usize) -> Result<Profile> {
    let owner = &plan.population.projects[0].owner;
    let profile = Profile::create(folder.profile(), &plan.directory.founding, owner, SiteId(site as u16))?;
    let seed = Hash(plan.setup.administrator().seed());
    fs::write(profile.folder().join("administrator.key"), seed.to_string())?;
    Ok(profile)
}

/// A command that runs at this site with this profile. A `keel` in the same folder as this program comes first on
/// the command's `PATH`.
fn as_user(profile: &Path, site: usize, words: &[String]) -> Result<Command> {
    let beside = env::current_exe()?.parent().map(Path::to_owned);
    let path = env::var_os("PATH").unwrap_or_default();
    let path = env::join_paths(beside.into_iter().chain(env::split_paths(&path)))?;

    let inside =
        wan::namespace(Node::site(site)).map(|file| ["nsenter".into(), format!("--net={}", file.display())]);
    let mut words = inside.iter().flatten().chain(words);
    let mut command = Command::new(words.next().context("no command was given")?);
    command.args(words).env(HOME_VARIABLE, profile).env("PATH", path).kill_on_drop(true);
    Ok(command)
}

/// Runs `work` on this thread. SIGINT or SIGTERM drops it, which ends its servers and removes its namespaces.
fn until_signal<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    keel_server::raise_file_limit();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            outcome = work => outcome,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    });
    runtime.shutdown_background();
    outcome
}
