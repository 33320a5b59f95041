//! `keel project`

mod confirm;
mod decrypt;
mod uploads;

use std::path::PathBuf;

use anyhow::{Context, Result};
use keel::NewProject;
use keel_proof::catalog::Project;
use serde_json::json;

use super::address::project_name;
use super::exit::usage;
use super::show::Line;
use super::user_ctx::{UserCtx, site_named};
use super::{private, removal, settings, share};

/// Create, list, set up and remove projects.
#[derive(clap::Subcommand)]
pub enum Command {
    Create(Create),
    /// List all of the cluster's projects. `keel ls` lists those that you may read.
    Ls,
    /// Show how much a project holds, what it keeps, its quota, and any owner whom the administrators gave it.
    Show {
        #[arg(value_parser = project_name)]
        name: String,
    },
    /// List the people and groups that have a right in a project.
    Members {
        #[arg(value_parser = project_name)]
        name: String,
    },
    Confirm(confirm::Confirm),
    Set(settings::Set),
    AbortUploads(uploads::AbortUploads),
    Rm(removal::Remove),
    Restore(removal::Restore),
    Accept(private::Accept),
    /// Let the name of a project that has been removed mean another project.
    Forget {
        #[arg(value_parser = project_name)]
        name: String,
    },
    RecoveryKey(private::NewRecoveryKey),
    /// Become an owner of a private project, with its recovery key.
    ///
    /// It also takes your own revoked key, as a backup or a `user.key`. That opens each private project which the key owned, once
    /// `keel admin set-owner` has made you an owner of it.
    Recover {
        file: PathBuf,
    },
    /// Print a private file that a server has set aside, and show its labels on standard error.
    Decrypt {
        /// A `.private` file, in a copy of its folder.
        file: PathBuf,
    },
    #[command(hide = true, alias = "mv")]
    Rename(super::elsewhere::Anything),
}

/// Create a project that you own. Running it again is harmless.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel project create corals
  keel project create scratch --home tokyo --faults 1
  keel project create trial --private --recovery-key trial.recovery")]
pub struct Create {
    #[arg(value_parser = project_name)]
    name: String,
    /// The site where saves are quickest [default: yours].
    #[arg(long, value_name = "SITE")]
    home: Option<String>,
    /// How many of its 3f+1 servers may fail or lie [default: 2, or 1 with under seven sites].
    #[arg(short, long, value_name = "F")]
    faults: Option<u8>,
    /// Encrypt its files, so that no server can read them. If its members lose their keys, nobody can.
    /// It needs --recovery-key or --no-recovery-key. The administrators can make this the default.
    #[arg(long)]
    private: bool,
    /// Do not encrypt its files, even if that is the cluster's default. The operator of any server can then read them.
    #[arg(long, conflicts_with_all = ["private", "recovery_key", "no_recovery_key"])]
    plain: bool,
    /// Make it private, and write a key to this file that gets it back even if every member's key is lost.
    #[arg(long, value_name = "FILE")]
    recovery_key: Option<PathBuf>,
    /// Make it private, and accept that its files are lost for good if every member's key is.
    #[arg(long, conflicts_with = "recovery_key")]
    no_recovery_key: bool,
}

impl Create {
    /// Whether the project is private. Its creator must then have said whether it gets a recovery key.
    async fn is_private(&self, user_ctx: &UserCtx) -> Result<bool> {
        if self.recovery_key.is_some() || self.no_recovery_key {
            return Ok(true);
        }
        let choice = "Its files are lost for good with its members' keys, unless it has a recovery key. Add \
                      `--recovery-key FILE` to make one, or `--no-recovery-key`";
        if self.private {
            return usage(format!("nothing was created: the project would be private. {choice}"));
        }
        if !self.plain && user_ctx.keel.is_private_by_default(&self.name).await? {
            return usage(format!(
                "nothing was created: new projects are private in this cluster, unless you add `--plain`. {choice}"
            ));
        }
        Ok(false)
    }
}

pub async fn run(user_ctx: &UserCtx, command: &Command) -> Result<()> {
    match command {
        Command::Create(args) => create(user_ctx, args).await,
        Command::Ls => list(user_ctx, user_ctx.keel.records().await?).await,
        Command::Show { name } => settings::show(user_ctx, name).await,
        Command::Members { name } => share::members(user_ctx, name).await,
        Command::Confirm(args) => confirm::run(user_ctx, args).await,
        Command::Set(args) => settings::set(user_ctx, args).await,
        Command::AbortUploads(args) => uploads::abort(user_ctx, args).await,
        Command::Rm(args) => removal::remove(user_ctx, args).await,
        Command::Restore(args) => removal::restore(user_ctx, args).await,
        Command::Decrypt { file } => decrypt::run(user_ctx, file).await,
        Command::Accept(args) => private::accept(user_ctx, args).await,
        Command::Forget { name } => private::forget(user_ctx, name).await,
        Command::RecoveryKey(args) => private::new_recovery_key(user_ctx, args).await,
        Command::Recover { file } => private::recover(user_ctx, file).await,
        Command::Rename(_) => usage(super::elsewhere::RENAME),
    }
}

async fn create(user_ctx: &UserCtx, args: &Create) -> Result<()> {
    let Create { name, home, faults, recovery_key, .. } = args;
    recovery_key.as_deref().map_or(Ok(()), private::require_unused)?;
    let keel = &user_ctx.keel;
    let home = match home {
        Some(name) => site_named(&*keel.directory_with_site(name).await?, name)?,
        None => keel.site(),
    };
    let faults = match faults {
        Some(faults) => *faults,
        None => keel.faults_by_default(name, home).await?,
    };
    let directory = keel.directory();
    let is_private = args.is_private(user_ctx).await?;
    let (project, record) = keel.found_project(NewProject { name, home, faults, is_private }).await?;
    let mut text =
        format!("keel://{name} is yours, at home in {}, with f = {faults}", directory.site_name(home));
    if is_private {
        text = format!("{text}\n{}", private::after_creation(&project, recovery_key.as_deref()).await?);
    } else {
        text += "\nIt is not private: besides those you share it with, the operator of any of the cluster's servers can read \
                 it. For secrets, create a project with `--private --recovery-key FILE`.";
    }
    user_ctx.show([Line { text, ..line(user_ctx, &record, "you") }])
}

/// Lists the projects in which this user has a right.
pub async fn list_readable(user_ctx: &UserCtx) -> Result<()> {
    let keel::Readable { projects, mut unknown, stopped } = user_ctx.keel.readable().await?;
    list(user_ctx, projects).await?;
    for (ring, age) in stopped {
        let age = age.as_secs();
        let text =
            format!("ring {ring} is down, so its projects are as they were {} ago", super::show::age(age));
        super::folder::tell(user_ctx, &text, json!({ "ring": ring.to_string(), "age_seconds": age }));
    }
    let count = unknown.len();
    let Some((Project { name, .. }, error)) = unknown.pop() else { return Ok(()) };
    Err(keel::Error::from(error)).context(format!(
        "the list may lack {count} projects, such as {name}; `keel project ls` lists them all"
    ))
}

async fn list(user_ctx: &UserCtx, projects: Vec<Project>) -> Result<()> {
    let founders = user_ctx.keel.identities(projects.iter().map(|project| project.owner).collect()).await;
    let founder = |key| if user_ctx.keel.is_mine(&key) { "you".into() } else { founders[&key].to_string() };
    user_ctx.show(projects.iter().map(|project| line(user_ctx, project, &founder(project.owner))))
}

fn line(user_ctx: &UserCtx, Project { id, name, home, faults, owner, .. }: &Project, founder: &str) -> Line {
    let home = user_ctx.keel.directory().site_name(*home);
    let remark = if id.is_private() { ", private" } else { "" };
    Line {
        text: format!("{name:<24} home {home:<12} f = {faults}  created by {founder}{remark}"),
        json: json!({ "name": name, "home": home, "faults": faults, "creator": owner.to_string(), "private": id.is_private() }),
    }
}
