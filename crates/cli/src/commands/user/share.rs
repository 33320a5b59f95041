//! `keel share`, `keel unshare` and `keel project members`

use anyhow::{Context, Result};
use keel_client::{Access, AddedKeys, Certified, Error, Identity, IdentityKind, Recency, tidy_name};
use keel_proof::catalog::Project;
use keel_proof::{Outcome, PublicKey, Refusal, Right};
use serde_json::json;

use super::address::project_name;
use super::exit::usage;
use super::private;
use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;

/// Give a person or a group a right in a project that you own, or change the one they have.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel share demo alice
  keel share demo alice --right write
  keel share demo @ocean-lab    whoever is in that group, now or later")]
pub struct Share {
    #[command(flatten)]
    target: Target,
    #[arg(long, value_enum, default_value = "read")]
    right: Level,
}

/// Take a person's or a group's right in a project away. A person keeps any right that their group has.
#[derive(clap::Args)]
#[command(after_help = "Example:
  keel unshare demo alice")]
pub struct Unshare {
    #[command(flatten)]
    target: Target,
    /// What becomes of the keys that they brought into a private project, which may be their own. It is needed if there are any.
    #[arg(long, value_enum, value_name = "FATE")]
    added_keys: Option<Fate>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fate {
    Remove,
    Keep,
}

#[derive(clap::Args)]
struct Target {
    #[arg(value_parser = project_name)]
    project: String,
    /// An enrolled user's name, the key that their `keel whoami` shows, or @ and a group's name.
    user: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Level {
    Read,
    Write,
    /// Write, and share with others.
    #[value(alias = "own")]
    Owner,
}

pub async fn share(user_ctx: &UserCtx, args: &Share) -> Result<()> {
    let (right, may) = match args.right {
        Level::Read => (Right::Read, "read"),
        Level::Write => (Right::Write, "write"),
        Level::Owner => (Right::Own, "write and share"),
    };
    let (project, key) = resolve(user_ctx, &args.target, Some(right)).await?;
    let (grant, effect) = ((key, Some(right)), format!("may {may}"));
    let outcome = user_ctx.user.share(project.id, vec![grant]).await;
    user_ctx.show([report(user_ctx, &args.target, &project, grant, outcome, &effect).await?])
}

pub async fn unshare(user_ctx: &UserCtx, Unshare { target, added_keys }: &Unshare) -> Result<()> {
    let (project, key) = resolve(user_ctx, target, None).await?;
    let access = match user_ctx.user.access_in_first_ring(project.id).await {
        Err(Error::Denied) => Err(Error::Refused(Refusal::Denied)),
        access => access,
    }?;
    let added_keys = added_keys.map(|fate| match fate {
        Fate::Remove => AddedKeys::Remove,
        Fate::Keep => AddedKeys::Keep,
    });
    let outcome = user_ctx.user.unshare(project.id, key, added_keys).await;
    let had_right = access.contains(&key);
    let effect = if had_right { "may no longer use" } else { "had no right to take away in" };
    let mut line = report(user_ctx, target, &project, (key, None), outcome, effect).await?;
    if !had_right && !target.user.contains('@') && target.user.parse::<PublicKey>().is_err() {
        let (user, prefix) = (&user_ctx.user, format!("{}@", tidy_name(&target.user)));
        let mut people = user.identities(access).await;
        for group in people.clone().into_values().filter(|it| matches!(it.kind, IdentityKind::Group { .. })) {
            let members = user.memberships(Some(group.key), Recency::Fresh).await?.into_iter();
            people.extend(user.identities(members.filter(|it| it.is_member).map(|it| it.user)).await);
        }
        if let Some(meant) = people.values().filter_map(Identity::name).find(|it| it.starts_with(&prefix)) {
            let (typed, meant) = (printable(&target.user), printable(&meant));
            let why =
                format!("{typed} {effect} keel://{}; if you mean {meant}, give that name", project.name);
            return Err(Error::NotFound(why).into());
        }
    }
    line.json["had_right"] = had_right.into();
    user_ctx.show([line])
}

async fn resolve(user_ctx: &UserCtx, target: &Target, right: Option<Right>) -> Result<(Project, PublicKey)> {
    let project = user_ctx.project(&target.project).await?;
    if target.user.starts_with('@') && right == Some(Right::Own) {
        return usage("a group may read or write, but only a person may be an owner");
    }
    if target.user.starts_with('@') && project.id.is_private() {
        return usage(
            "a private project cannot be shared with a group, whose manager could add any reader; share it with each person",
        );
    }
    let key = user_ctx.user.key_named(&target.user).await?;
    if project.id.is_private() {
        private::check_target(&project, &target.user, key, right)?;
    }
    Ok((project, key))
}

async fn report(
    user_ctx: &UserCtx,
    target: &Target,
    project: &Project,
    (key, right): (PublicKey, Option<Right>),
    outcome: Result<Certified<Outcome>, Error>,
    effect: &str,
) -> Result<Line> {
    let is_private = project.id.is_private();
    let outcome = outcome.and_then(|outcome| outcome.saved().map(|_| outcome));
    let outcome = outcome.map_err(|error| explain(error, is_private && right.is_some()))?;
    let json = json!({
        "project": project.name,
        "user": key.to_string(),
        "right": right.map(|right| format!("{right:?}").to_lowercase()),
        "certificate": show::certificate(&user_ctx.user.client().directory(), &outcome),
    });
    let mut line =
        Line { text: format!("{} {effect} keel://{}", printable(&target.user), project.name), json };
    if is_private {
        private::after_grant(user_ctx, project, right, &mut line).await?;
    } else if let Some(kept) =
        user_ctx.user.right_of(key, project.id, Recency::NEVER_BACKWARD).await.context(UNKNOWN_GROUPS)?
        && Some(kept) > right
    {
        let (user, kept) = (printable(&target.user), format!("{kept:?}").to_lowercase());
        line.text = format!(
            "whatever {user}'s own right is now, {user} may still {kept} keel://{} as a member of a group; see \
             `keel project members` and `keel group members`",
            project.name
        );
        line.json["right_through_group"] = kept.into();
    }
    Ok(line)
}

const UNKNOWN_GROUPS: &str =
    "the change is made, but a group may give that user a greater right; run this again to see";

/// Adds advice to an error. A request that carries a wrapped key gives that key to the servers, even if the ring
/// then refuses it.
fn explain(error: Error, carried_the_key: bool) -> anyhow::Error {
    let was_sent = matches!(error, Error::Unfinished(_) | Error::Expired | Error::Refused(_));
    let mut error = match error {
        Error::Refused(Refusal::Invalid) => anyhow::Error::new(error)
            .context("a project must keep an owner, and a key must be sound and not revoked"),
        _ => error.into(),
    };
    if was_sent && carried_the_key {
        error = error.context(
            "a server could still pass that user the project's key, until `keel unshare` changes it",
        );
    }
    error
}

pub async fn members(user_ctx: &UserCtx, name: &str) -> Result<()> {
    let project = user_ctx.project(name).await?.id;
    let line = |access: &Access| {
        let Access { who, right, in_step, .. } = access;
        let (key, right) = (who.key.to_string(), right.map(|right| format!("{right:?}").to_lowercase()));
        let remark = if !in_step {
            "  (in some rings only; if that lasts, run `keel share` or `keel unshare` for this user again)"
        } else if project.is_private() {
            private::remark(access)
        } else {
            ""
        };
        Line {
            text: format!("{key}  {:<5}  {who}{remark}", right.as_deref().unwrap_or("none")),
            json: json!({ "user": key, "name": who.name(), "right": right, "revoked": who.is_revoked(), "in_step": in_step }),
        }
    };
    user_ctx.show(user_ctx.user.access(project, user_ctx.recency).await?.iter().map(line))
}
