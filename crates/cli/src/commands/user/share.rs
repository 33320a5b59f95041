//! `keel share`, `keel unshare` and `keel project members`

use anyhow::Result;
use keel::plan::{self, Intent};
use keel::{Access, AddedKeys, Grant, Project};
use keel_proof::Right;
use serde_json::json;

use super::address::project_name;
use super::consent::{Consent, Script};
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
    /// The right to give [default: read]. Without it, the command asks before it lowers one.
    #[arg(long, value_enum)]
    right: Option<Level>,
    #[command(flatten)]
    consent: Consent,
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
    let (right, may) = match args.right.unwrap_or(Level::Read) {
        Level::Read => (Right::Read, "read"),
        Level::Write => (Right::Write, "write"),
        Level::Owner => (Right::Own, "write and share"),
    };
    let project = user_ctx.named(&args.target.project).await?;
    let intent = if args.right.is_some() { Intent::Named } else { Intent::Unknowing };
    let grant = args.target.plan(&project, Some(right), intent).await?;
    if grant.lowers() {
        let what = format!(
            "{} has the right to {} keel://{}, and with no --right this lowers it to read",
            args.target.user,
            grant.had().map(word).unwrap_or_default(),
            project.name()
        );
        // A project keeps an owner, who can undo this.
        args.consent.ask(user_ctx, &what, Script::IsTold)?;
    }
    user_ctx.show([run(user_ctx, &args.target, &project, &grant, &format!("may {may}")).await?])
}

pub async fn unshare(user_ctx: &UserCtx, Unshare { target, added_keys }: &Unshare) -> Result<()> {
    let project = user_ctx.named(&target.project).await?;
    let mut grant = target.plan(&project, None, Intent::Named).await?;
    grant.added_keys = added_keys.map(|fate| match fate {
        Fate::Remove => AddedKeys::Remove,
        Fate::Keep => AddedKeys::Keep,
    });
    let had_right = grant.had().is_some();
    let effect = if had_right { "may no longer use" } else { "had no right to take away in" };
    let mut line = run(user_ctx, target, &project, &grant, effect).await?;
    line.json["had_right"] = had_right.into();
    user_ctx.show([line])
}

impl Target {
    async fn plan(&self, project: &Project, right: Option<Right>, intent: Intent) -> Result<Grant> {
        project.plan_grant(&self.user, right, intent).await.or_else(|error| match error.claimed_key() {
            Some(key) => private::ask_for_the_key(project, &self.user, key, right),
            None => Err(error.into()),
        })
    }
}

async fn run(
    user_ctx: &UserCtx,
    target: &Target,
    project: &Project,
    grant: &Grant,
    effect: &str,
) -> Result<Line> {
    let outcome = grant.run(plan::Consent::Given).await?;
    let user = printable(&target.user);
    let name = project.name();
    let json = json!({
        "project": name,
        "user": grant.key.to_string(),
        "right": grant.right.map(word),
        "certificate": show::certificate(&user_ctx.keel.directory(), &outcome),
    });
    let mut line = Line { text: format!("{user} {effect} keel://{name}"), json };
    if project.is_private() {
        private::after_grant(user_ctx, project, grant.right, &mut line).await?;
    } else if let Some(kept) = grant.right_through_a_group().await?.map(word) {
        line.text = format!(
            "whatever {user}'s own right is now, {user} may still {kept} keel://{name} as a member of a group; see \
             `keel project members` and `keel group members`"
        );
        line.json["right_through_group"] = kept.into();
    }
    Ok(line)
}

fn word(right: Right) -> String {
    format!("{right:?}").to_lowercase()
}

pub async fn members(user_ctx: &UserCtx, name: &str) -> Result<()> {
    let project = user_ctx.named(name).await?;
    let line = |access: &Access| {
        let Access { who, right, in_step, .. } = access;
        let (key, right) = (who.key.to_string(), right.map(word));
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
    user_ctx.show(project.members().await?.iter().map(line))
}
