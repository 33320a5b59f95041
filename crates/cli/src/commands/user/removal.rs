//! `keel project rm` and `restore`

use anyhow::{Context, Result};
use keel_client::{ClosedProject, Error, LeftBehind, Recency};
use keel_proof::catalog::Project;
use keel_proof::removal::History;
use keel_proof::{Ledger, Refusal};
use serde_json::json;

use super::address::project_name;
use super::consent::{Consent, Script};
use super::exit::{note, usage};
use super::settings::whole;
use super::show::{self, Line};
use super::user_ctx::UserCtx;

/// Remove a project that you own, once it has no files. This cannot be undone.
#[derive(clap::Args)]
#[command(
    after_help = "The project is either removed or left whole, even if this command is killed. A save that \
comes before the decision cancels the removal.

Example:
  keel rm -r keel://scratch && keel project rm --erase-history scratch"
)]
pub struct Remove {
    #[arg(value_parser = project_name)]
    name: String,
    /// Remove it even if old versions are still kept. They are erased too. This also erases a project that an S3 tool
    /// has removed.
    #[arg(long)]
    erase_history: bool,
    #[command(flatten)]
    consent: Consent,
}

/// Bring back a project that you own, and that an S3 tool has removed.
#[derive(clap::Args)]
#[command(
    after_help = "It comes back with its members, its settings, and the old versions that have not expired. Its files \
were deleted before it was removed, so `keel restore -r` is the next step.

NAME means the project that you used under that name, or one that you gave it to. Of those, the last that keeps anything \
comes back. Any other must be named as NAME~ID, and the command lists them.

Examples:
  keel project restore survey && keel restore -r keel://survey
  keel project restore survey --as survey-old      if the name has been taken again"
)]
pub struct Restore {
    /// The name that it had, or NAME~ID.
    #[arg(value_parser = project_name)]
    name: String,
    /// Give it this name instead.
    #[arg(long = "as", value_name = "NAME", value_parser = project_name)]
    new_name: Option<String>,
}

pub async fn remove(user_ctx: &UserCtx, args @ Remove { name, erase_history, .. }: &Remove) -> Result<()> {
    let (user, by_id) = (&user_ctx.user, LeftBehind::parse(name));
    let history = if *erase_history { History::Erase } else { History::MustBeEmpty };
    let live =
        if by_id.is_none() { user.client().look_up_project(name, Recency::Fresh).await? } else { None };
    let was_live = live.is_some();
    let closed = if !was_live { closed(user_ctx, name).await? } else { Vec::new() };
    let removed = match (&closed[..], by_id) {
        ([_], None) if user.meant_among(&closed).is_empty() => {
            return choose_by_id(user_ctx, name, &closed).await;
        }
        ([ClosedProject { project, ledger, .. }], _) if *erase_history || ledger.old_versions == 0 => {
            ask_before_erasing(user_ctx, args, ledger)?;
            user.erase_closed(project.id).await
        }
        ([_], _) => Err(Error::Refused(Refusal::HasHistory)),
        ([_, ..], _) => {
            return usage(format!(
                "several removed projects have had that name; choose one:{}",
                list(user_ctx, &closed).await
            ));
        }
        ([], Some(_)) => Err(Error::NotFound(format!("no removed project of yours is {name}"))),
        ([], None) => {
            // Whatever stands in the way of reading the ledgers is reported by the removal.
            if let Some(project) = live.filter(|_| *erase_history)
                && let Ok(parts) = user.ledgers(project.id, Recency::Fresh).await
            {
                ask_before_erasing(user_ctx, args, &whole(&parts))?;
            }
            user.remove_project(name, history).await
        }
    };
    if let Err(Error::Refused(Refusal::HasHistory)) = removed {
        return usage(format!("{name} still keeps old versions; --erase-history removes them too"));
    }
    removed?;
    if *erase_history && was_live && !user_ctx.json {
        let mut others = user.closed_projects(name).await.unwrap_or_default();
        others.retain(|it| it.ledger.old_versions > 0);
        if !others.is_empty() {
            note!(
                "keel: earlier projects of that name still keep versions:{}",
                list(user_ctx, &others).await
            );
        }
    }
    user_ctx
        .show([Line { text: format!("removed {name}"), json: json!({ "name": name, "outcome": "removed" }) }])
}

fn ask_before_erasing(user_ctx: &UserCtx, args: &Remove, ledger: &Ledger) -> Result<()> {
    if ledger.files > 0 || ledger.old_versions == 0 {
        return Ok(());
    }
    let what = format!("this erases for good, from {}: {}", args.name, kept(ledger));
    args.consent.ask(user_ctx, &what, Script::IsTold)
}

pub async fn restore(user_ctx: &UserCtx, Restore { name: typed, new_name }: &Restore) -> Result<()> {
    let (user, mut closed) = (&user_ctx.user, closed(user_ctx, typed).await?);
    let old_name = LeftBehind::parse(typed).map_or(typed.clone(), |by_id| by_id.name);
    let name = new_name.as_ref().unwrap_or(&old_name);
    let by_id = LeftBehind::parse(typed).map(|by_id| by_id.project);
    let meant = if by_id.is_some() { Vec::from_iter(&closed) } else { user.meant_among(&closed) };
    // Of equals the first is taken, which is the last to have had the name.
    let chosen =
        meant.into_iter().min_by_key(|it| it.ledger.files == 0 && it.ledger.old_versions == 0).cloned();
    // An earlier run may have been cut short.
    if chosen.is_none()
        && let Some(project) = user.finish_restoration(&old_name, name).await?
        && by_id.is_none_or(|id| id == project.id)
    {
        return report(user_ctx, &project).await;
    }
    if closed.is_empty() {
        return Err(Error::NotFound(format!(
            "no removed project of yours has had the name {typed:?}. One that was removed by `keel project rm`, or with no \
             old versions, is gone for good"
        ))
        .into());
    }
    let Some(chosen) = chosen else { return choose_by_id(user_ctx, typed, &closed).await };
    closed.retain(|other| other.project.id != chosen.project.id);
    let project = match user.restore_project(&chosen, name).await {
        Err(error @ Error::NameTaken(_)) => {
            return Err(error).context(format!(
                "give the removed project another name, as in `keel project restore {typed} --as {name}-restored`"
            ));
        }
        restored => restored?,
    };
    if !closed.is_empty() && !user_ctx.json {
        note!("keel: other removed projects have had that name:{}", list(user_ctx, &closed).await);
    }
    report(user_ctx, &project).await
}

async fn report(user_ctx: &UserCtx, project: &Project) -> Result<()> {
    let (name, ledger) = (&project.name, whole(&user_ctx.user.ledgers(project.id, Recency::Fresh).await?));
    let mut text = format!(
        "keel://{name} is back, with {}. `keel restore -r keel://{name}` brings back its deleted files.",
        kept(&ledger)
    );
    if project.id.is_private() && project.first_name() != name {
        text += &format!(
            "\nIts members must run `keel project accept {name} FINGERPRINT`, with the fingerprint that \
             `keel project show {name}` gives you."
        );
    }
    let json = json!({ "name": name, "outcome": "restored", "old_versions": ledger.old_versions, "old_bytes": ledger.old_bytes });
    user_ctx.show([Line { text, json }])
}

/// The closed projects that `NAME` or `NAME~ID` may mean.
async fn closed(user_ctx: &UserCtx, typed: &str) -> Result<Vec<ClosedProject>> {
    let by_id = LeftBehind::parse(typed);
    let mut closed = user_ctx.user.closed_projects(by_id.as_ref().map_or(typed, |it| &it.name)).await?;
    closed.retain(|it| by_id.as_ref().is_none_or(|by_id| by_id.project == it.project.id));
    Ok(closed)
}

async fn choose_by_id(user_ctx: &UserCtx, name: &str, closed: &[ClosedProject]) -> Result<()> {
    usage(format!(
        "no removed project is sure to be the one that you know as {name:?}. If you mean one of these, name it as NAME~ID:{}",
        list(user_ctx, closed).await
    ))
}

async fn list(user_ctx: &UserCtx, closed: &[ClosedProject]) -> String {
    let creators = user_ctx.user.identities(closed.iter().map(|it| it.project.owner)).await;
    let line =
        |ClosedProject { project: Project { name, id, owner, .. }, removed, ledger, .. }: &ClosedProject| {
            format!(
                "\n  {name}~{:x}  created by {}  removed {}  {}",
                id.0,
                creators[owner],
                show::date(*removed),
                kept(ledger)
            )
        };
    closed.iter().map(line).collect()
}

fn kept(ledger: &Ledger) -> String {
    show::amount(ledger.old_versions, "old version", ledger.old_bytes)
}
