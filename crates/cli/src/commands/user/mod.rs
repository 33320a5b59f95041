//! The commands that a user runs from their profile: files, projects and sharing.

mod accept_loss;
pub mod address;
mod batch;
mod cat;
mod certificate;
mod citation;
pub mod consent;
mod cp;
pub mod device;
mod diff;
mod du;
mod elsewhere;
pub mod exit;
mod folder;
pub mod group;
mod link;
mod log;
mod ls;
mod mv;
mod open_link;
mod outcome;
mod pipes;
mod private;
mod progress;
mod project;
mod publish;
mod removal;
mod restore;
mod rm;
pub mod settings;
mod share;
pub mod show;
mod snapshot;
mod stat;
mod steps;
mod sync;
pub mod user_ctx;
mod verify;
mod watch;
mod whoami;

use std::process::ExitCode;

use anyhow::Result;

pub use exit::CODES;
pub use user_ctx::Options;
use user_ctx::UserCtx;

/// The most threads for file system calls. More would only contend for the lock of the folder that they write to.
const DISK_THREADS: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    Cp(cp::Args),
    Sync(sync::Args),
    Publish(publish::Args),
    Mv(mv::Args),
    Cat(cat::Args),
    Ls(ls::Args),
    Du(du::Args),
    Rm(rm::Args),
    Restore(restore::Args),
    Stat(stat::Args),
    Log(log::Args),
    Diff(diff::Args),
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    Watch(watch::Args),
    Verify(verify::Args),
    #[command(subcommand)]
    Certificate(certificate::Command),
    Outcome(outcome::Args),
    #[command(subcommand)]
    Project(project::Command),
    Share(share::Share),
    Unshare(share::Unshare),
    #[command(subcommand)]
    Link(link::Command),
    #[command(subcommand)]
    Group(group::Command),
    #[command(subcommand)]
    Device(device::Command),
    /// Go on after Keel has said that work which you had seen is lost.
    ///
    /// It asks each ring that you have used, and forgets only what a ring proves that it no longer has. It names the
    /// projects that are affected. Your reads of everything else still never go backward.
    AcceptLoss,
    /// Show your key, your site and your cluster.
    Whoami,
    #[command(hide = true)]
    Find(elsewhere::Anything),
}

impl Command {
    fn may_update(&self) -> bool {
        use Command::*;
        match self {
            Cp(args) => args.saves(),
            Snapshot(snapshot::Command::Ls { .. }) => false,
            Project(
                project::Command::Ls | project::Command::Show { .. } | project::Command::Members { .. },
            ) => false,
            Link(command) => !matches!(command, link::Command::Ls { .. }),
            Device(command) => matches!(command, device::Command::Rm { .. }),
            Sync(_) | Publish(_) | Mv(_) | Rm(_) | Restore(_) => true,
            _ => matches!(self, Snapshot(_) | Project(_) | Share(_) | Unshare(_) | Group(_)),
        }
    }
}

pub fn run(command: &Command, options: &Options) -> Result<ExitCode> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(4).max_blocking_threads(DISK_THREADS).enable_all().build()?;
    let result = runtime.block_on(run_command(command, options));
    // A thread may still be waiting for standard input.
    runtime.shutdown_background();
    Ok(exit::report(result, options.json))
}

async fn run_command(command: &Command, options: &Options) -> Result<()> {
    if let Command::Certificate(certificate::Command::Check(args)) = command {
        return certificate::check(args, options);
    }
    if let Command::Link(link::Command::Open(args)) = command {
        return open_link::run(args, options).await;
    }
    let user_ctx = UserCtx::open(options)?;
    if command.may_update() {
        user_ctx.profile.require_room()?;
    }
    let _notice = progress::say_if_held_back(&user_ctx);
    let result = match command {
        Command::Cp(args) => cp::run(&user_ctx, args).await,
        Command::Sync(args) => sync::run(&user_ctx, args).await,
        Command::Publish(args) => publish::run(&user_ctx, args).await,
        Command::Diff(args) => diff::run(&user_ctx, args).await,
        Command::Snapshot(command) => snapshot::run(&user_ctx, command).await,
        Command::Mv(args) => mv::run(&user_ctx, args).await,
        Command::Link(command) => link::run(&user_ctx, command).await,
        Command::Du(args) => du::run(&user_ctx, args).await,
        Command::Restore(args) => restore::run(&user_ctx, args).await,
        Command::Verify(args) => verify::run(&user_ctx, args).await,
        Command::Outcome(args) => outcome::run(&user_ctx, args).await,
        Command::Certificate(certificate::Command::Export(args)) => {
            certificate::export(&user_ctx, args).await
        }
        Command::Certificate(certificate::Command::Check(_)) => unreachable!("it was handled above"),
        Command::Cat(args) => cat::run(&user_ctx, args).await,
        Command::Ls(args) => ls::run(&user_ctx, args).await,
        Command::Rm(args) => rm::run(&user_ctx, args).await,
        Command::Stat(args) => stat::run(&user_ctx, args).await,
        Command::Watch(args) => watch::run(&user_ctx, args).await,
        Command::Log(args) => log::run(&user_ctx, args).await,
        Command::Project(command) => project::run(&user_ctx, command).await,
        Command::Share(args) => share::share(&user_ctx, args).await,
        Command::Unshare(args) => share::unshare(&user_ctx, args).await,
        Command::Group(command) => group::run(&user_ctx, command).await,
        Command::Device(command) => device::run(&user_ctx, command).await,
        Command::AcceptLoss => accept_loss::run(&user_ctx).await,
        Command::Whoami => whoami::run(&user_ctx).await,
        Command::Find(_) => exit::usage(elsewhere::FIND),
    };
    for new_key in user_ctx.user.take_new_keys() {
        eprintln!("{new_key}");
    }
    if let Some(age) = user_ctx.user.client().greatest_age_of_newest() {
        let age = humantime::format_duration(std::time::Duration::from_secs(age.as_secs() + 1));
        eprintln!("no quorum answered; the newest state that could be proved is {age} old");
    }
    // Remember what was seen even after an error, since "no such file" and "conflict" are verified answers too.
    let remembered = user_ctx.remember();
    // If the profile cannot be written, only this error says whether a change was made.
    if result.as_ref().is_err_and(|error| exit::is_not_found(error) || exit::is_of_the_library_here(error)) {
        remembered.and(result)
    } else {
        result.and(remembered)
    }
}
