//! `keel admin projects` and `set-quota`: how much each project holds, and how much it may hold.

use std::cmp::Reverse;

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use keel_admin::Amendment;
use keel_client::{Identity, Recency, User};
use keel_proof::Ledger;
use keel_proof::catalog::{Project, Record};
use serde_json::json;

use super::admin_ctx::AdminCtx;
use super::words;
use crate::commands::typed::{self, Limit};
use crate::commands::user::address::project_name;
use crate::commands::user::exit::{self, usage};
use crate::commands::user::settings::quota_in_words;
use crate::commands::user::show::{Line, size};

const PROJECTS_AT_ONCE: usize = 128;

/// Limit how much a project may hold, old versions included. Its owners cannot raise this limit.
#[derive(clap::Args)]
#[command(
    after_help = "Nothing is deleted. A project over its quota refuses every save that needs more room.

Examples:
  keel admin set-quota corals 2TB
  keel admin set-quota corals unlimited"
)]
pub struct SetQuota {
    #[arg(value_parser = project_name)]
    project: String,
    #[arg(value_parser = typed::size_limit)]
    size: Limit,
}

/// Make new projects private unless their creator gives --plain. S3 tools and the web site then create none.
#[derive(clap::Args)]
#[command(
    after_help = "Existing projects stay as they are. A private project cannot be shared with a group, and is lost \
if all its members lose their keys. So `keel project create` then needs --recovery-key FILE, --no-recovery-key or --plain.

Example:
  keel admin private-by-default on"
)]
pub struct PrivateByDefault {
    #[arg(value_name = "on|off", action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
    is_on: bool,
}

pub async fn private_by_default(admin_ctx: &AdminCtx, args: &PrivateByDefault) -> Result<()> {
    let new = Record::PrivateByDefault(args.is_on);
    let old = admin_ctx.user_ctx.user.record(new.key(), Recency::Fresh).await?;
    if old.as_ref() != Some(&new) {
        say!("{}", words::record(admin_ctx.directory(), &new));
        admin_ctx.confirm("Go ahead?")?;
        admin_ctx.operator.amend(&admin_ctx.keyring, vec![Amendment { old, new }]).await?;
    }
    say!("New projects are {} by default.", if args.is_on { "private" } else { "not private" });
    admin_ctx.user_ctx.remember()
}

/// If a project's ring does not answer, that is an error, but the other projects are still listed.
pub async fn list(admin_ctx: &AdminCtx) -> Result<()> {
    let (administrator, recency) = (&administrator(admin_ctx)?, admin_ctx.user_ctx.recency);
    let projects = administrator.projects(recency).await?;
    let founders = admin_ctx.user_ctx.user.identities(projects.iter().map(|project| project.owner)).await;
    let read = async |project: &Project| {
        let ledger = administrator
            .ledger(project.id, recency)
            .await
            .with_context(|| format!("keel://{}", project.name));
        ledger.map(|ledger| (project.clone(), ledger.value))
    };
    let results: Vec<_> = stream::iter(&projects).map(read).buffered(PROJECTS_AT_ONCE).collect().await;
    let (mut sizes, mut errors) = (Vec::new(), Vec::new());
    for result in results {
        match result {
            Ok(size) => sizes.push(size),
            Err(error) => errors.push(error),
        }
    }
    sizes.sort_by_key(|(_, ledger)| Reverse(ledger.bytes()));
    admin_ctx
        .user_ctx
        .show(sizes.iter().map(|(project, ledger)| line(project, ledger, &founders[&project.owner])))?;
    let last = errors.pop();
    errors.iter().for_each(|error| exit::warn(error, admin_ctx.user_ctx.json));
    last.map_or(Ok(()), Err)
}

fn line(project: &Project, ledger: &Ledger, founder: &Identity) -> Line {
    let Ledger { files, live_bytes, old_bytes, settings, cap, .. } = *ledger;
    let (name, total, old) =
        (&project.name, size(ledger.bytes()), size(old_bytes.saturating_sub(ledger.shared_bytes)));
    let quota = quota_in_words(settings.quota, cap.bytes);
    Line {
        text: format!(
            "{name:<24} {total:>9} ({old} of history) in {files} files; quota {quota}; created by {founder}"
        ),
        json: json!({
            "name": name, "files": files, "live_bytes": live_bytes, "old_bytes": old_bytes,
            "quota": settings.quota, "cap": cap.bytes, "creator": project.owner.to_string(),
        }),
    }
}

pub async fn set_quota(admin_ctx: &AdminCtx, args: &SetQuota) -> Result<()> {
    let (client, name, Limit(bytes)) = (admin_ctx.user_ctx.user.client(), &args.project, args.size);
    let project = client.project(name).await?;
    let reader = administrator(admin_ctx)?;
    let (id, held) = (project.id, size(reader.ledger(project.id, Recency::Fresh).await?.bytes()));
    let limit = bytes.map_or("unlimited".into(), size);
    admin_ctx.confirm(&format!("keel://{name} holds {held}. Set its quota to {limit}?"))?;
    let ordered = admin_ctx.operator.set_cap(&admin_ctx.keyring, project, bytes).await;
    ordered.context("some of the project's rings may not have the new quota; run this command again")?;
    reader.await_recount(id).await.context("the new quota is set")?;
    say!("The administrators' quota for keel://{name} is {limit}.");
    admin_ctx.user_ctx.remember()
}

/// A user with an administrator's key. Servers show a project's size only to such a user, and to the project's
/// members.
pub fn administrator(admin_ctx: &AdminCtx) -> Result<User> {
    let user = &admin_ctx.user_ctx.user;
    match admin_ctx.keyring.administrator() {
        Some(key) if key.public() == user.key() => Ok(user.clone()),
        Some(key) => Ok(user.client().user(key.clone())),
        None => usage("this needs an administrator's key; give it with --key"),
    }
}
