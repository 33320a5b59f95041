//! `keel snapshot`

use anyhow::{Context, Result};
use keel::{ListedSnapshot, TakenSnapshot};
use keel_proof::snapshot::Snapshot;
use serde_json::{Value, json};

use super::address::{Address, project_name};
use super::consent::{Consent, Script};
use super::exit::{note, usage};
use super::show::{self, Line};
use super::user_ctx::UserCtx;

/// Name a project's present state, so that it can be read and cited for as long as you like.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a snapshot of a project that you own. It copies nothing, and never changes.
    #[command(
        after_help = "Read it as keel://PROJECT@NAME/path. It keeps its versions whatever the project's \
retention, and they count towards the quota once. A name is never used twice.

Examples:
  keel snapshot create keel://demo paper-1
  keel cp -r keel://demo@paper-1/results results
  keel certificate export keel://demo@paper-1 paper-1.cert"
    )]
    Create(Named),
    /// List a project's snapshots, oldest first.
    #[command(visible_alias = "list", after_help = "Example:\n  keel snapshot ls keel://demo")]
    Ls {
        #[arg(value_parser = project_name)]
        project: String,
    },
    /// Remove a snapshot, and the versions that only it keeps.
    #[command(after_help = "Example:\n  keel snapshot rm keel://demo paper-1")]
    Rm {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(clap::Args)]
pub struct Named {
    /// keel://PROJECT, or keel://PROJECT@NAME.
    #[arg(value_parser = project_name)]
    project: String,
    name: Option<String>,
}

impl Named {
    fn parts(&self) -> Result<(&str, &str)> {
        match (self.project.split_once('@'), self.name.as_deref()) {
            (Some(parts), None) => Ok(parts),
            (None, Some(name)) => Ok((&self.project, name)),
            _ => usage("name one snapshot, as in `keel://demo paper-1`"),
        }
    }
}

pub async fn run(user_ctx: &UserCtx, command: &Command) -> Result<()> {
    match command {
        Command::Create(named) => create(user_ctx, named.parts()?).await,
        Command::Ls { project } => list(user_ctx, project).await,
        Command::Rm { named, consent } => remove(user_ctx, named.parts()?, *consent).await,
    }
}

async fn create(user_ctx: &UserCtx, (project, name): (&str, &str)) -> Result<()> {
    let address = address_of(project, name);
    let taken = user_ctx.named(project).await?.take_snapshot(name).await.with_context(|| address.to_string());
    let TakenSnapshot { snapshot, is_one_instant } = taken?;
    if !is_one_instant && !user_ctx.json {
        note!(
            "keel: files changed while the project's rings took the snapshot in turn. It has every save from before \
             this command, and may have only some of those made meanwhile"
        );
    }
    let mut json = describe(project, &snapshot);
    json["one_instant"] = is_one_instant.into();
    user_ctx.show([Line { text: format!("created {address}"), json }])
}

async fn list(user_ctx: &UserCtx, project: &str) -> Result<()> {
    let all = user_ctx.named(project).await?.snapshots().await?;
    let authors = user_ctx.keel.identities(all.iter().map(|it| it.snapshot.author).collect()).await;
    user_ctx.show(all.iter().map(|ListedSnapshot { snapshot, is_whole }| {
        let (author, mut json) = (&authors[&snapshot.author], describe(project, snapshot));
        (json["author_name"], json["whole"]) = (author.name().into(), (*is_whole).into());
        json["one_instant"] = snapshot.timing.is_one_instant().into();
        let remark = match (is_whole, snapshot.timing.is_one_instant()) {
            (false, _) => "  (incomplete: some of the project's rings lack it, or may have taken it late)",
            (true, Some(false)) => "  (not of one instant)",
            (true, _) => "",
        };
        Line {
            text: format!("{}  {author:<28}  {}{remark}", show::date(snapshot.time), snapshot.id.name),
            json,
        }
    }))
}

async fn remove(user_ctx: &UserCtx, (project, name): (&str, &str), consent: Consent) -> Result<()> {
    let address = address_of(project, name);
    let project = user_ctx.named(project).await?;
    let what = format!("this removes {address} for good, with the versions that only it keeps");
    consent.ask(user_ctx, &what, Script::IsTold)?;
    project.remove_snapshot(name).await.with_context(|| address.to_string())?;
    let json = json!({ "url": address.url(), "name": name, "outcome": "removed" });
    user_ctx.show([Line { text: format!("removed {address}"), json }])
}

fn address_of(project: &str, name: &str) -> Address {
    Address { project: format!("{project}@{name}"), path: String::new() }
}

fn describe(project: &str, Snapshot { id, author, time, .. }: &Snapshot) -> Value {
    let url = address_of(project, &id.name).url();
    json!({ "url": url, "name": id.name, "author": author.to_string(), "time": show::date(*time) })
}
