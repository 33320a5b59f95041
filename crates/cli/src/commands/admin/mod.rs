//! The commands that operators run. The jobs themselves are in `keel_admin`. This module parses their arguments,
//! asks for confirmation, and prints the results.

/// As `println!`, but ignores a closed output, so that a job is not interrupted when its reader goes away.
macro_rules! say {
    ($($words:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stdout(), $($words)*);
    }};
}

mod admin_ctx;
mod balance;
mod cluster_spec;
mod confirm;
mod doctor;
mod evidence;
mod groups;
mod install;
mod keyring;
mod link;
pub mod login;
mod lost_orders;
mod ok_to_stop;
mod projects;
mod reconcile;
mod recover;
mod salvage;
mod seats;
mod server_names;
mod signer_files;
mod signing;
mod split;
mod status;
mod targets;
mod unit;
mod upgrade;
mod users;
mod words;

pub use cluster_spec::MOST_PRIMARIES;

use std::process::ExitCode;

use anyhow::Result;

use super::user::{Options, exit};
use admin_ctx::AdminCtx;
use signing::Signing;

#[derive(clap::Subcommand)]
pub enum Command {
    Login(login::Args),
    BackUpKey(login::BackUp),
    Status(status::Args),
    Doctor(doctor::Args),
    /// Install, change and repair a cluster.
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
    Prepare(install::Prepare),
    /// Found a cluster, and write each server's config and systemd unit. It needs no network.
    Init(install::Files),
    /// Publish the sites and servers that are new in the cluster's file, and changed addresses and round trips.
    Add(install::Files),
    Remove(install::Remove),
    OkToStop(ok_to_stop::Args),
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    Targets(targets::Args),
    Invite(users::Invite),
    /// List everyone who is enrolled.
    Users,
    Revoke(users::Revoke),
    SetOwner(users::SetOwner),
    Group(groups::Args),
    /// List every project's size and quota, the largest first.
    Projects,
    SetQuota(projects::SetQuota),
    PrivateByDefault(projects::PrivateByDefault),
    Rotate(users::Rotate),
    Sign(keyring::Sign),
    #[command(visible_alias = "drain")]
    Replace(seats::Replace),
    Rebalance(seats::Rebalance),
    Split(split::Args),
    #[command(subcommand)]
    Balance(balance::Command),
    /// Tell the catalog of every ring's newest members. The other jobs do this when they finish.
    Announce,
    Recover(recover::Args),
    /// After a recovery that may have lost saves: check the users, and open the plain projects to their members again.
    Confirm,
    Salvage(salvage::Args),
    #[command(subcommand)]
    Evidence(evidence::Command),
}

pub fn run(command: &Command, options: &Options) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            Command::Login(args) => login::run(args, options).await?,
            Command::BackUpKey(args) => login::back_up(args, options).await?,
            Command::Status(args) => return status::run(args, options).await,
            Command::Doctor(args) => return doctor::run(args, options).await,
            Command::Admin { job, signing } => return administer(job, signing, options).await,
        }
        Ok(ExitCode::SUCCESS)
    });
    Ok(result.unwrap_or_else(|error| exit::report(Err(error), options.json)))
}

async fn administer(job: &Job, signing: &Signing, options: &Options) -> Result<ExitCode> {
    let admin_ctx = || AdminCtx::open(options, signing);
    let done = match job {
        Job::Keygen(args) => keyring::keygen(args),
        Job::Prepare(args) => install::prepare(args),
        Job::Init(args) => install::init(args),
        Job::Add(args) => install::add(&mut admin_ctx().await?, args).await,
        Job::Remove(args) => install::remove(&mut admin_ctx().await?, args).await,
        Job::OkToStop(args) => return ok_to_stop::run(&admin_ctx().await?, args).await,
        Job::Upgrade(command) => return upgrade::run(&mut admin_ctx().await?, command).await,
        Job::Targets(args) => targets::run(&admin_ctx().await?, args),
        Job::Invite(args) => users::invite(&admin_ctx().await?, args).await,
        Job::Users => users::list(&admin_ctx().await?).await,
        Job::Revoke(args) => users::revoke(&admin_ctx().await?, args).await,
        Job::SetOwner(args) => users::set_owner(&admin_ctx().await?, args).await,
        Job::Group(args) => groups::run(&admin_ctx().await?, args).await,
        Job::Projects => projects::list(&admin_ctx().await?).await,
        Job::SetQuota(args) => projects::set_quota(&admin_ctx().await?, args).await,
        Job::PrivateByDefault(args) => projects::private_by_default(&admin_ctx().await?, args).await,
        Job::Rotate(args) => users::rotate(&admin_ctx().await?, args).await,
        Job::Sign(args) => keyring::sign(args, signing),
        Job::Replace(args) => seats::replace(&admin_ctx().await?, args).await,
        Job::Rebalance(args) => seats::rebalance(&admin_ctx().await?, args).await,
        Job::Split(args) => split::run(&admin_ctx().await?, args).await,
        Job::Balance(command) => balance::run(&admin_ctx().await?, command).await,
        Job::Announce => seats::announce(&admin_ctx().await?).await,
        Job::Recover(args) => recover::run(&mut admin_ctx().await?, args).await,
        Job::Confirm => confirm::run(&admin_ctx().await?).await,
        Job::Salvage(args) => salvage::run(args),
        Job::Evidence(command) => evidence::run(command, admin_ctx).await,
    };
    done.map(|()| ExitCode::SUCCESS)
}
