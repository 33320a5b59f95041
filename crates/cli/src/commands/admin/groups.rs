//! `keel admin group`

use anyhow::Result;
use keel_admin::Amendment;
use keel_client::Error;
use keel_proof::catalog::Record;
use keel_proof::group::Group;

use super::admin_ctx::AdminCtx;
use super::words;
use crate::commands::user::group::{group_name, require_all_rings};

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
        Err(Error::NotFound(_)) => None,
        found => Some(found?),
    };
    let mut group =
        before.clone().unwrap_or(Group { name: args.name.clone(), managers: [].into(), invitations: 0 });
    for name in &args.dismiss {
        group.managers.remove(&admin_ctx.person(name).await?);
    }
    for name in &args.manager {
        group.managers.insert(admin_ctx.person(name).await?);
    }
    group.invitations = args.invitations.unwrap_or(group.invitations);
    if before.as_ref() == Some(&group) {
        say!("The group's managers and invitations stay as they are.");
    } else {
        let record = Record::Group(group.clone());
        say!("{}", words::record(admin_ctx.directory(), &record));
        admin_ctx.confirm("Go ahead?")?;
        let amendment = Amendment { old: before.map(Record::Group), new: record };
        admin_ctx.operator.amend(&admin_ctx.keyring, vec![amendment]).await?;
    }
    require_all_rings(admin_ctx.user_ctx.user.spread_news().await?)?;
    say!("Done. Owners can share with @{}, and its managers use `keel group`.", args.name);
    admin_ctx.user_ctx.remember()
}
