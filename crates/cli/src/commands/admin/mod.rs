//! The commands that operators run. The jobs themselves are in `keel_admin`; here they meet a person.

mod console;
mod evidence;
mod files;
mod keyring;
mod recover;
mod seats;
mod words;

use std::process::ExitCode;

use anyhow::Result;

use super::user::{Options, exit};
use console::{Console, Signing};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Install, change and mend a cluster.
    Admin {
        #[command(subcommand)]
        job: Job,
        #[command(flatten)]
        signing: Signing,
    },
}

#[derive(clap::Subcommand)]
pub enum Job {
    Keygen(keyring::Keygen),
    Sign(keyring::Sign),
    #[command(visible_alias = "drain")]
    Replace(seats::Replace),
    Rebalance(seats::Rebalance),
    /// Tell the catalog of every ring's newest members. The other jobs do this when they finish.
    Announce,
    Recover(recover::Args),
    #[command(subcommand)]
    Evidence(evidence::Command),
}

pub fn run(command: &Command, options: &Options) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            Command::Admin { job, signing } => administer(job, signing, options).await,
        }
    });
    Ok(exit::report(result, options.json))
}

async fn administer(job: &Job, signing: &Signing, options: &Options) -> Result<()> {
    let console = || Console::open(options, signing);
    match job {
        Job::Keygen(args) => keyring::keygen(args),
        Job::Sign(args) => keyring::sign(args, signing),
        Job::Replace(args) => seats::replace(&console().await?, args).await,
        Job::Rebalance(args) => seats::rebalance(&console().await?, args).await,
        Job::Announce => seats::announce(&console().await?).await,
        Job::Recover(args) => recover::run(&console().await?, args).await,
        Job::Evidence(command) => evidence::run(command, console).await,
    }
}
