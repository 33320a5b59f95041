//! `keel project rm` and `restore`

use anyhow::Result;
use keel::{Choice, ClosedProject, Restored};
use keel_client::Recency;
use keel_proof::Ledger;
use keel_proof::catalog::Project;
use keel_proof::removal::History;
use serde_json::json;

use super::address::project_name;
use super::consent::{Consent, Script};
use super::exit::{note, usage};
use super::show::{self, Line};
use super::user_ctx::UserCtx;

/// Remove a project that you own. This cannot be undone.
#[derive(clap::Args)]
#[command(
    after_help = "The project is either removed or left whole, even if this command is killed. A save that \
comes before the decision cancels the removal.

Examples:
  keel project rm scratch                  if it has no files, and keeps no old versions
  keel project rm --erase-files scratch"
)]
pub struct Remove {
    #[arg(value_parser = project_name)]
    name: String,
    /// Remove it even if old versions are still kept. They are erased too. This also erases a project that an S3 tool
    /// has removed.
    #[arg(long)]
    erase_history: bool,
    /// Remove it even if it has files. They are erased, with all old versions. A script needs --yes.
    #[arg(long)]
    erase_files: bool,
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

impl Remove {
    fn history(&self) -> History {
        if self.erase_files {
            History::EraseFiles
        } else if self.erase_history {
            History::Erase
        } else {
            History::MustBeEmpty
        }
    }
}

pub async fn remove(user_ctx: &UserCtx, args: &Remove) -> Result<()> {
    let Remove { name, consent, .. } = args;
    let history = args.history();
    let removal = chosen(user_ctx, name, user_ctx.keel.plan_project_removal(name, history).await?).await?;
    if let Some(ledger) = &removal.erases {
        let (what, script) = match ledger.files {
            0 => (kept(ledger), Script::IsTold),
            files => {
                let live = show::amount(files, "file", ledger.live_bytes);
                (format!("{live}, and {}", kept(ledger)), Script::IsRefused)
            }
        };
        consent.ask(user_ctx, &format!("this erases for good, from {name}: {what}"), script)?;
    }
    removal.run().await?;
    if history.is_erased() && removal.is_of_a_live_project() && !user_ctx.json {
        let mut others = user_ctx.keel.closed_projects(name).await.unwrap_or_default();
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

pub async fn restore(user_ctx: &UserCtx, Restore { name, new_name }: &Restore) -> Result<()> {
    let choice = user_ctx.keel.restore_project(name, new_name.as_deref()).await?;
    let Restored { project, ledger, others, .. } = chosen(user_ctx, name, choice).await?;
    if !others.is_empty() && !user_ctx.json {
        note!("keel: other removed projects have had that name:{}", list(user_ctx, &others).await);
    }
    let name = &project.name;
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
    if user_ctx.user.is_confirmed(project.id, Recency::Fresh).await.is_ok_and(|is_confirmed| !is_confirmed) {
        text += &format!(
            "\nA recovery may have lost changes to its members. To let them in, run `keel accept-loss`, and then \
             `keel project confirm {name}`."
        );
    }
    let json = json!({ "name": name, "outcome": "restored", "old_versions": ledger.old_versions, "old_bytes": ledger.old_bytes });
    user_ctx.show([Line { text, json }])
}

async fn chosen<T>(user_ctx: &UserCtx, name: &str, choice: Choice<T>) -> Result<T> {
    match choice {
        Choice::Made(made) => Ok(made),
        Choice::NoneIsSure(closed) => usage(format!(
            "no removed project is sure to be the one that you know as {name:?}. If you mean one of these, name it as NAME~ID:{}",
            list(user_ctx, &closed).await
        )),
        Choice::Several(closed) => usage(format!(
            "several removed projects have had that name; choose one:{}",
            list(user_ctx, &closed).await
        )),
    }
}

async fn list(user_ctx: &UserCtx, closed: &[ClosedProject]) -> String {
    let creators = user_ctx.keel.identities(closed.iter().map(|it| it.project.owner).collect()).await;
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
