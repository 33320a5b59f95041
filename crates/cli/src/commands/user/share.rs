//! `keel share`, `keel unshare` and `keel project members`

use anyhow::Result;
use keel::plan::{self, Intent};
use keel::{Access, AddedKeys, Address, Grant, Project};
use keel_proof::{Right, Time};
use serde_json::json;

use super::address::project_name;
use super::consent::{Consent, Script};
use super::private;
use super::show::{self, Line, printable};
use super::user_ctx::UserCtx;
use crate::commands::typed;

/// Give a person or a group a right in a project that you own, or change the one they have.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel share demo alice
  keel share demo alice --right write
  keel share demo @ocean-lab    whoever is in that group, now or later
  keel share demo alice --until 2027-09-01
  keel share keel://demo/paper/ bob --right write    and nothing outside that folder
  keel share keel://demo/raw/ microscope --right add")]
pub struct Share {
    #[command(flatten)]
    target: Target,
    /// The right to give [default: read]. Without it, the command asks before it lowers one.
    #[arg(long, value_enum)]
    right: Option<Level>,
    /// When the right ends: a time, or a span such as 30d. A date alone is the start of that day.
    #[arg(long, value_name = "TIME", value_parser = typed::deadline)]
    until: Option<Time>,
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
    /// A project, or one of its folders as keel://PROJECT/FOLDER.
    #[arg(value_name = "PROJECT", value_parser = project_or_folder)]
    place: Address,
    /// An enrolled user's name, the key that their `keel whoami` shows, or @ and a group's name.
    user: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Level {
    /// Create files, and see none. For a day she can replace her own.
    Add,
    Read,
    Write,
    /// Write, and share with others.
    #[value(alias = "own")]
    Owner,
}

fn project_or_folder(text: &str) -> Result<Address, String> {
    match project_name(text) {
        Ok(project) => Ok(Address { project, path: String::new() }),
        Err(_) => format!("keel://{}/", text.trim_start_matches("keel://").trim_end_matches('/')).parse(),
    }
}

pub async fn share(user_ctx: &UserCtx, args: &Share) -> Result<()> {
    let (right, may) = match args.right.unwrap_or(Level::Read) {
        Level::Add => (Right::Add, "add files to"),
        Level::Read => (Right::Read, "read"),
        Level::Write => (Right::Write, "write"),
        Level::Owner => (Right::Own, "write and share"),
    };
    let project = user_ctx.named(&args.target.place.project).await?;
    let intent = if args.right.is_some() { Intent::Named } else { Intent::Unknowing };
    let mut grant = args.target.plan(&project, Some(right), intent).await?;
    grant.until = args.until;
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
    let until = args.until.map(|until| format!(", until {},", show::date(until))).unwrap_or_default();
    user_ctx.show([run(user_ctx, &args.target, &project, &grant, &format!("may{until} {may}")).await?])
}

pub async fn unshare(user_ctx: &UserCtx, Unshare { target, added_keys }: &Unshare) -> Result<()> {
    let project = user_ctx.named(&target.place.project).await?;
    let mut grant = target.plan(&project, None, Intent::Named).await?;
    grant.added_keys = added_keys.map(|fate| match fate {
        Fate::Remove => AddedKeys::Remove,
        Fate::Keep => AddedKeys::Keep,
    });
    let had_right = grant.had().is_some();
    let effect = match (had_right, target.place.path.is_empty()) {
        (false, _) => "had no right to take away in",
        (true, true) => "may no longer use",
        (true, false) => "keeps any other right, and no longer has a grant for",
    };
    let mut line = run(user_ctx, target, &project, &grant, effect).await?;
    line.json["had_right"] = had_right.into();
    user_ctx.show([line])
}

impl Target {
    async fn plan(&self, project: &Project, right: Option<Right>, intent: Intent) -> Result<Grant> {
        match project.plan_grant(&self.user, right, intent).await {
            Ok(grant) => Ok(grant.in_folder(&self.place.path)),
            Err(error) => match error.claimed_key() {
                Some(key) => private::ask_for_the_key(project, &self.user, key, right),
                None => Err(error.into()),
            },
        }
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
        "folder": target.place.path,
        "until": grant.until.map(show::date),
        "certificate": show::certificate(&user_ctx.keel.directory(), &outcome),
    });
    let folder = if target.place.path.is_empty() {
        String::new()
    } else {
        format!("/{}", printable(&target.place.path))
    };
    let mut line = Line { text: format!("{user} {effect} keel://{name}{folder}"), json };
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

pub fn word(right: Right) -> String {
    format!("{right:?}").to_lowercase()
}

fn limit_of(grant: &keel_proof::grant::Grant) -> String {
    let place =
        if grant.folder.is_empty() { String::new() } else { format!(" in {}", printable(&grant.folder)) };
    let until = grant.until.map(|until| format!(" until {}", show::date(until))).unwrap_or_default();
    let kind = if grant.link.is_some() { "a link to " } else { "" };
    format!("  ({kind}{}{place}{until})", word(grant.right))
}

pub async fn members(user_ctx: &UserCtx, name: &str) -> Result<()> {
    let project = user_ctx.named(name).await?;
    let line = |access: &Access| {
        let Access { who, right, in_step, grants, .. } = access;
        let (key, right) = (who.key.to_string(), right.map(word));
        let remark = if !in_step {
            "  (in some rings only; if that lasts, run `keel share` or `keel unshare` for this user again)"
        } else if project.is_private() {
            private::remark(access)
        } else {
            ""
        };
        let limits = String::from_iter(grants.iter().map(limit_of));
        let grants = Vec::from_iter(grants.iter().map(|it| {
            let (until, by, at) = (it.until.map(show::date), it.by.to_string(), show::date(it.at));
            json!({ "folder": it.folder, "right": word(it.right), "until": until, "by": by, "at": at, "is_link": it.link.is_some() })
        }));
        Line {
            text: format!("{key}  {:<5}  {who}{limits}{remark}", right.as_deref().unwrap_or("none")),
            json: json!({ "user": key, "name": who.name(), "right": right, "revoked": who.is_revoked(), "in_step": in_step, "grants": grants }),
        }
    };
    user_ctx.show(project.members().await?.iter().map(line))
}
