//! `keel share`, `keel unshare` and `keel project members`

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use keel_client::{Error, Recency};
use keel_proof::{PublicKey, Refusal, Right};
use serde_json::json;

use super::address::project_name;
use super::desk::Desk;
use super::exit::usage;
use super::show::{self, Line, printable};

/// Give someone a right in a project that you own, or change the one they have.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  keel share demo alice
  keel share demo alice --right write")]
pub struct Share {
    #[command(flatten)]
    target: Target,
    #[arg(long, value_enum, default_value = "read")]
    right: Level,
}

/// Take someone's right in a project away.
#[derive(clap::Args)]
#[command(after_help = "Example:
  keel unshare demo alice")]
pub struct Unshare {
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
struct Target {
    #[arg(value_parser = project_name)]
    project: String,
    /// An enrolled user's name, or the key that their `keel whoami` shows.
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

pub async fn share(desk: &Desk, args: &Share) -> Result<()> {
    let (right, may) = match args.right {
        Level::Read => (Right::Read, "read"),
        Level::Write => (Right::Write, "write"),
        Level::Owner => (Right::Own, "write and share"),
    };
    grant(desk, &args.target, Some(right), &format!("may {may}")).await
}

pub async fn unshare(desk: &Desk, args: &Unshare) -> Result<()> {
    grant(desk, &args.target, None, "may no longer use").await
}

async fn grant(desk: &Desk, target: &Target, right: Option<Right>, effect: &str) -> Result<()> {
    let project = desk.user.client().project(&target.project).await?;
    let key = key_of(desk, &target.user).await?;
    let outcome = desk.user.share(project.id, vec![(key, right)]).await?;
    match outcome.saved() {
        Err(error @ Error::Refused(Refusal::Invalid)) => {
            return Err(error)
                .context("a project must keep an owner, and a key must be sound and not revoked");
        }
        result => result?,
    };
    let json = json!({
        "project": project.name,
        "user": key.to_string(),
        "right": right.map(|right| format!("{right:?}").to_lowercase()),
        "certificate": show::certificate(&desk.user.client().directory(), &outcome),
    });
    desk.show([Line { text: format!("{} {effect} keel://{}", printable(&target.user), project.name), json }])
}

pub async fn members(desk: &Desk, name: &str) -> Result<()> {
    let project = desk.user.client().project(name).await?.id;
    let rings = desk.user.members(project, desk.recency).await?;
    let users = desk.user.client().users(desk.recency).await?;
    let users = BTreeMap::from_iter(users.iter().map(|user| (user.key, user)));
    let line = |key: &PublicKey| {
        // The most that the user may do anywhere is what an owner needs to know.
        let rights = BTreeSet::from_iter(rings.iter().map(|ring| ring.get(key)));
        let right = rights.last().copied().flatten().map(|right| format!("{right:?}").to_lowercase());
        let (name, revoked) =
            (users.get(key).map(|user| &user.name), users.get(key).is_some_and(|user| user.revoked));
        let remark = match (revoked, rights.len() == 1) {
            (true, _) => "  (revoked)",
            (false, false) => {
                "  (in some rings only; run `keel share` or `keel unshare` for this user again)"
            }
            (false, true) => "",
        };
        let shown = name.map_or("not enrolled".into(), |name| printable(name));
        Line {
            text: format!("{key}  {:<5}  {shown}{remark}", right.as_deref().unwrap_or_default()),
            json: json!({ "user": key.to_string(), "name": name, "right": right, "revoked": revoked, "in_step": rights.len() == 1 }),
        }
    };
    desk.show(BTreeSet::from_iter(rings.iter().flat_map(BTreeMap::keys)).into_iter().map(line))
}

pub async fn key_of(desk: &Desk, user: &str) -> Result<PublicKey> {
    if let Ok(key) = user.parse() {
        return Ok(key);
    }
    let mut users = desk.user.client().users(Recency::Fresh).await?;
    users.retain(|enrolled| enrolled.name == user && !enrolled.revoked);
    match users.as_slice() {
        [enrolled] => Ok(enrolled.key),
        [] => Err(Error::NotFound(format!("nobody is enrolled as {user:?}; give their key instead")).into()),
        _ => usage(format!("several users are named {user:?}; give the key instead")),
    }
}
