//! `keel-lab large`: saves one large file at its home and reads it at another site, through the `keel` command.
//!
//! Each rate is printed beside the rates of the disks and of plain TCP, measured just before it. Every machine
//! prints the figures of its own part. The machines coordinate through notes that they save in the cluster.

mod copy;
mod trial;

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, anyhow};

use super::{ClusterArgs, MachineArgs, until_signal};
use crate::cluster::Cluster;
use crate::folder::RunFolder;
use crate::load::{barrier, preload};
use crate::plan::{Node, Plan};
use crate::wan::{self, plain};
use trial::Trial;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The site where the file is saved, which is the home of its project.
    #[arg(long, value_name = "NAME", default_value = "boston")]
    site: String,
    /// The site where the file is read.
    #[arg(long, value_name = "NAME", default_value = "singapore")]
    abroad: String,
    /// The file's size. Every member stores that much, and so does a cache at the reading site.
    #[arg(long, value_name = "NUMBER", default_value_t = 2000)]
    megabytes: u64,
    /// The folder for the servers and their logs. The servers' folders are removed at the end.
    #[arg(long, value_name = "FOLDER", default_value = "run")]
    out: PathBuf,
    #[command(flatten)]
    machines: MachineArgs,
}

pub fn command(args: &Args) -> Result<()> {
    let mut setup = args.cluster.demo_setup(&args.site)?;
    let abroad = setup.topology.site(&args.abroad).context("--abroad is no site of the topology")?;
    args.machines.spread(&mut setup)?;
    let plan = Plan::of(setup)?;
    let folder = RunFolder::create(&args.out, &plan.setup)?;
    let outcome = until_signal(async {
        let mut cluster = Cluster::of(plan, &folder)?;
        // This thread's client posts and reads the notes.
        wan::enter_node(Node::site(plan.setup.hosts[plan.setup.me].site))?;
        cluster.found()?;
        cluster.start().await?;
        tokio::try_join!(plain::listen(plan), preload::run(plan, &folder), barrier::create(plan))?;
        Trial::new(plan, &folder, abroad, args.megabytes).run(&cluster).await?;
        if let Some(shaping) = cluster.wide_area().shaping_so_far(plan)? {
            println!("shaper: {shaping}");
            shaping.fell_behind().map_or(Ok(()), |how| Err(anyhow!("the run is void: {how}")))?;
        }
        cluster.stop().await
    });
    folder.remove_servers().and(outcome)
}
