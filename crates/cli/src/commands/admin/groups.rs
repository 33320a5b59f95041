//! `keel admin group`

use anyhow::Result;
use keel_admin::Amendment;
use keel_client::{Error, Recency};
use keel_proof::PublicKey;
use keel_proof::catalog::{Record, group_key};
use keel_proof::group::Group;
use keel_proof::limits::PAGE_ITEMS;

use super::admin_ctx::AdminCtx;
use super::words;
use crate::commands::user::group::group_name;
use crate::commands::user::show::printable;

/// Create or change a group, such as a lab. Its managers add and remove members, and invite new users.
#[derive(clap::Args)]
#[command(after_help = "A manager can join the group, and so use every project that is shared with it.

Examples:
  keel admin group ocean-lab --manager vera --invitations 50
  keel admin group ocean-lab --dismiss vera --manager li")]
pub struct Args {
    #[arg(value_parser = group_name)]
    name: String,
    /// Make this enrolled user a manager. May be given several times.
    #[arg(long, value_name = "USER")]
    manager: Vec<String>,
    /// Dismiss this manager, whose open invitations then no longer work. May be given several times.
    #[arg(long, value_name = "USER")]
    dismiss: Vec<String>,
    /// How many users the managers may invite from now on [default: what is left, and 0 for a new group].
    #[arg(long, value_name = "N")]
    invitations: Option<u32>,
}

pub async fn run(admin_ctx: &AdminCtx, args: &Args) -> Result<()> {
    let before = match admin_ctx.user_ctx.user.group(&args.name).await {
        Err(Error::NotFound(_)) if args.dismiss.is_empty() => None,
        found => Some(found?),
    };
    let mut group =
        before.clone().unwrap_or(Group { name: args.name.clone(), managers: [].into(), invitations: 0 });
    let mut dismissed = Vec::new();
    for name in &args.dismiss {
        let person = admin_ctx.person(name).await?;
        let key = person.key();
        if !person.is_revoked() {
            dismissed.push((name, key));
        }
        if !group.managers.remove(&key) && !has_managed(admin_ctx, &group, key).await? {
            let why = format!("{name} is not a manager of @{}; see `keel group ls`", group.name);
            return Err(Error::NotFound(why).into());
        }
    }
    for name in &args.manager {
        group.managers.insert(admin_ctx.enrolled(name).await?);
    }
    group.invitations = args.invitations.unwrap_or(group.invitations);
    for (name, key) in dismissed {
        say_what_is_left(admin_ctx, &group, name, key).await?;
    }
    if before.as_ref() == Some(&group) {
        say!("The group's managers and invitations stay as they are.");
    } else {
        let record = Record::Group(group.clone());
        if before.is_none() {
            say!("There is no @{} yet, so this creates it.", group.name);
        }
        say!("{}", words::record(admin_ctx.directory(), &record));
        admin_ctx.confirm("Go ahead?")?;
        let amendment = Amendment { old: before.map(Record::Group), new: record };
        admin_ctx.operator.amend(&admin_ctx.keyring, vec![amendment]).await?;
    }
    keel::raw::require_all_rings(admin_ctx.user_ctx.user.spread_news().await?)?;
    say!("Done. Owners can share with @{}, and its managers use `keel group`.", args.name);
    admin_ctx.user_ctx.remember()
}

/// Names the powers that a dismissal leaves to this manager.
async fn say_what_is_left(admin_ctx: &AdminCtx, group: &Group, name: &str, key: PublicKey) -> Result<()> {
    let user = &admin_ctx.user_ctx.user;
    let name = printable(name);
    let hosted = user.people_hosted_by(key).await?;
    if hosted > 0 {
        say!(
            "{name} is a lab's site, and STILL ACTS AS EVERYONE who has joined it ({hosted} in all). A dismissal only stops it \
             from enrolling more. To end the keys that it holds, run `keel admin revoke {key}`."
        );
    }
    if user.is_member(group.key(), key).await? == Some(true) {
        say!(
            "{name} stays a member of @{0}, with all its rights, until a manager runs `keel group remove {0} {key}`.",
            group.name
        );
    }
    Ok(())
}

/// Whether the user was lately a manager of the group. A dismissal that missed a ring is run again.
async fn has_managed(admin_ctx: &AdminCtx, group: &Group, user: PublicKey) -> Result<bool> {
    let record = group_key(&group.key());
    let versions = admin_ctx.user_ctx.user.history(&record, None, PAGE_ITEMS, Recency::Fresh).await?.value;
    let mut records = versions.iter().filter_map(|version| Record::from_metadata(&version.metadata));
    Ok(records.any(|record| matches!(record, Record::Group(then) if then.managers.contains(&user))))
}
