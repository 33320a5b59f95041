//! `keel admin invite`, `revoke`, `users`, `set-owner` and `rotate`: who may use the cluster, and who governs it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keel_admin::Amendment;
use keel_client::{Ending, Error, LeftBehind, Recency, tidy_name};
use keel_proof::catalog::{Project, Record, User};
use keel_proof::{Document, PublicKey, RingId, Time};
use serde_json::json;

use super::admin_ctx::AdminCtx;
use super::{cluster_spec, words};
use crate::commands::invitees::Invitees;
use crate::commands::user::address::project_name;
use crate::commands::user::exit::{note, unavailable, usage};
use crate::commands::user::group::invitee;
use crate::commands::user::show::{Line, date, printable};
use crate::commands::{files, typed};

/// Write a file for each name, with which that person can run `keel login`, once. Their site is yours, or --site. An earlier invitation
/// for that name no longer works.
#[derive(clap::Args)]
pub struct Invite {
    #[command(flatten)]
    invitees: Invitees,
    /// How long the invitation can be used.
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = typed::duration)]
    valid: Duration,
}

/// Take away all of a user's rights, in every project, for good. Or withdraw an invitation that is still open.
#[derive(clap::Args)]
pub struct Revoke {
    /// Their name, or their key.
    user: String,
}

/// Make a user an owner of a project, as when its owner has left or lost her key. Its members can see that you did.
#[derive(clap::Args)]
#[command(after_help = "Nobody else's right changes. `keel admin revoke` shuts a lost key out.

Example:
  keel admin set-owner corals vera")]
pub struct SetOwner {
    /// Its name, or NAME~ID for one that an S3 tool has removed.
    #[arg(value_parser = project_name)]
    project: String,
    /// An enrolled user's name, or the key that their `keel whoami` shows.
    user: String,
}

/// Appoint new administrators. A threshold of the old ones must sign, and a threshold of the new.
#[derive(clap::Args)]
pub struct Rotate {
    /// Every administrator from now on, as `keel admin keygen` printed them.
    #[arg(required = true, value_name = "KEY")]
    administrators: Vec<PublicKey>,
    /// How many of them an order needs. It must be more than half.
    #[arg(long)]
    threshold: u8,
    /// Go on although a recovery has passed these rings over. One that knows of a lost `rotate` then never takes an order.
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    pass_over: Vec<RingId>,
}

pub async fn invite(admin_ctx: &AdminCtx, args: &Invite) -> Result<()> {
    let mut names = BTreeSet::new();
    for typed in args.invitees.names()? {
        let name = tidy_name(&typed);
        // Other commands would mistake such a name for a group or a key.
        if name.is_empty()
            || name.starts_with('@')
            || name.parse::<PublicKey>().is_ok()
            || printable(typed.trim()) != typed.trim()
        {
            return usage(format!(
                "a user's name may not be empty, start with @, look like a key, or hold invisible characters, as {typed:?} does"
            ));
        }
        names.insert(name);
    }
    let names = Vec::from_iter(names);
    let taken = admin_ctx.user_ctx.keel.refuse_twins(&names).await?.join(", ");
    ensure!(taken.is_empty(), "{taken} is enrolled already; revoke that key first, or choose another name");
    let (paths, expires) = (args.invitees.files(&names)?, keel_net::now() + args.valid);
    let invites = admin_ctx.operator.invite(&admin_ctx.keyring, &names, expires).await?;
    for ((name, file), invite) in names.iter().zip(paths).zip(invites) {
        files::write(&file, &invite.to_text())?;
        say!(
            "Send {} to {name} privately. `keel login` takes it once, until {}.",
            file.display(),
            date(expires)
        );
    }
    Ok(())
}

pub async fn list(admin_ctx: &AdminCtx) -> Result<()> {
    let line = |User { key, name, revoked }| Line {
        text: format!("{key}  {}{}", printable(&name), if revoked { "  (revoked)" } else { "" }),
        json: json!({ "key": key.to_string(), "name": name, "revoked": revoked }),
    };
    let invited = admin_ctx.user_ctx.keel.fresh().invitations().await?;
    admin_ctx
        .user_ctx
        .show(everyone(admin_ctx).await?.into_iter().map(line).chain(invited.iter().map(invitee)))
}

pub async fn revoke(admin_ctx: &AdminCtx, args: &Revoke) -> Result<()> {
    let mut users = everyone(admin_ctx).await?;
    let key = match args.user.parse::<PublicKey>() {
        Ok(_) => Some(admin_ctx.person(&args.user).await?.key()),
        Err(_) => None,
    };
    let name = if users.iter().any(|user| user.name == args.user) {
        args.user.clone()
    } else {
        tidy_name(&args.user)
    };
    users.retain(|user| user.name == name || Some(user.key) == key);
    // Revoking a user ends her name's invitation by itself.
    if users.iter().all(|user| user.revoked) && withdraw(admin_ctx, &name).await? && users.is_empty() {
        return Ok(());
    }
    let is_enrolled = !users.is_empty();
    if !is_enrolled {
        // An owner may share a project with a key that was never enrolled.
        let Some(key) = key else {
            return usage(format!("no user is named {:?}; see `keel admin users`", args.user));
        };
        users.push(User { key, name: String::new(), revoked: false });
    }
    for user in &users {
        let person = admin_ctx.user_ctx.user.person_of(user.key).await?;
        admin_ctx.user_ctx.user.require_no_administrator(Ending::Person(&person)).await?;
    }
    let active = users.iter().filter(|user| !user.revoked);
    let amendments = Vec::from_iter(active.map(|user| Amendment {
        old: is_enrolled.then(|| Record::User(user.clone())),
        new: Record::User(User { revoked: true, ..user.clone() }),
    }));
    if !amendments.is_empty() {
        amendments.iter().for_each(|it| say!("{}", words::record(admin_ctx.directory(), &it.new)));
        admin_ctx.confirm("This cannot be undone. Go ahead?")?;
        admin_ctx.operator.amend(&admin_ctx.keyring, amendments).await?;
    }
    spread(admin_ctx, &users).await?;
    admin_ctx.user_ctx.user.outlast_reviews().await?;
    say!(
        "Every ring has certified the revocation. A private project gets a new key with an owner's next command, and then loses \
         the recovery keys that the revoked key made."
    );
    Ok(())
}

/// Withdraws the invitation for this name. Returns whether there was one.
async fn withdraw(admin_ctx: &AdminCtx, name: &str) -> Result<bool> {
    let latest = admin_ctx.user_ctx.user.invitation(name).await?;
    let Some(old) = latest.filter(|invitation| !invitation.is_ended()) else { return Ok(false) };
    let new = Record::Invitation(old.clone().ended().into());
    say!("{}", words::record(admin_ctx.directory(), &new));
    admin_ctx.confirm("Go ahead?")?;
    let amendment = Amendment { old: Some(Record::Invitation(old.into())), new };
    admin_ctx.operator.amend(&admin_ctx.keyring, vec![amendment]).await?;
    say!("The invitation for {} no longer works.", printable(name));
    Ok(true)
}

pub async fn set_owner(admin_ctx: &AdminCtx, args: &SetOwner) -> Result<()> {
    let project = project_to_give(admin_ctx, &args.project).await?;
    let person = admin_ctx.enrolled(&args.user).await?;
    let owner = project.id.knows_as(person, args.user.parse().unwrap_or(person));
    if project.id.is_private()
        && !admin_ctx.user_ctx.user.devices_of(person, Recency::Fresh).await?.live.contains(&owner)
    {
        return usage(
            "that key has ended; give the key that `keel whoami` shows on a device that she still has",
        );
    }
    if everyone(admin_ctx).await?.iter().any(|user| user.key == person && user.revoked) {
        return usage(format!("the key {owner} is revoked; invite its user again, and name the new key"));
    }
    let (name, user) = (&args.project, printable(&args.user));
    if project.id.is_private() {
        say!(
            "{user}, with key {owner}, will be able to delete the files of keel://{name}, and to remove it. It is private, \
             and this cannot give its key. That takes an owner's `keel share`, or `keel project recover`."
        );
    } else {
        say!("{user}, with key {owner}, will be able to read, change, share and remove keel://{name}.");
    }
    admin_ctx.confirm("Its members will see that the administrators ordered this. Go ahead?")?;
    let ordered = admin_ctx.operator.set_owner(&admin_ctx.keyring, project, owner).await;
    ordered.context(
        "the order may have applied, and if not, it can still apply for a few minutes; run this command again",
    )?;
    say!("{user} is an owner of keel://{name}, in each of its rings.");
    admin_ctx.user_ctx.remember()
}

/// The project of this name, or else the one removed project that has had it. Any other is named as `NAME~ID`.
async fn project_to_give(admin_ctx: &AdminCtx, typed: &str) -> Result<Project> {
    let (user, by_id) = (&admin_ctx.user_ctx.user, LeftBehind::parse(typed));
    let mut removed = user.restorable_projects(by_id.as_ref().map_or(typed, |it| &it.name)).await?;
    removed.retain(|(project, _)| by_id.as_ref().is_none_or(|it| it.project == project.id));
    let line = |(Project { name, id, owner, .. }, time): &(Project, Time)| {
        format!("\n  {name}~{:x}  created by {owner:.8}  removed {}", id.0, date(*time))
    };
    let list = String::from_iter(removed.iter().map(line));
    match (user.client().project(typed).await, &removed[..]) {
        (Err(Error::NotFound(_)), [(project, _)]) => {
            say!(
                "This is a removed project, which its new owner can bring back with `keel project restore`:{list}"
            );
            Ok(project.clone())
        }
        (Err(Error::NotFound(_)), [_, ..]) => {
            usage(format!("several removed projects have had that name; choose one:{list}"))
        }
        (Ok(project), [_, ..]) => {
            say!("These removed projects have had that name too, and each needs a command of its own:{list}");
            Ok(project)
        }
        (found, _) => Ok(found?),
    }
}

async fn spread(admin_ctx: &AdminCtx, users: &[User]) -> Result<()> {
    let mut open = Vec::new();
    for User { key, .. } in users {
        for (ring, error) in admin_ctx.user_ctx.user.spread_revocation(key).await? {
            note!("keel: {}: {error}", words::ring(admin_ctx.directory(), ring));
            open.push(format!("`keel admin revoke {key}`"));
        }
    }
    open.dedup();
    if !open.is_empty() {
        return unavailable(format!(
            "a revoked user can still use those rings. They apply the revocation by themselves when they are back; to be sure of it, see `keel status` or run {}",
            open.join(", ")
        ));
    }
    Ok(())
}

pub async fn rotate(admin_ctx: &AdminCtx, args: &Rotate) -> Result<()> {
    let successors =
        cluster_spec::administrators(args.administrators.iter().copied().collect(), args.threshold)?;
    cluster_spec::require_majority(&successors)?;
    // Rule O5.
    let unread = admin_ctx.directory().passed_over().filter(|ring| !args.pass_over.contains(ring));
    let unread = Vec::from_iter(unread.map(|ring| ring.to_string())).join(",");
    if !unread.is_empty() {
        return unavailable(format!(
            "a recovery has passed over these rings, which may know of a `rotate` that the catalog has lost: {unread}. So \
             nothing was changed. Bring them back, and run `keel admin recover`. If you know that none was lost, add \
             `--pass-over {unread}`"
        ));
    }
    for key in &successors.keys {
        if admin_ctx.user_ctx.user.has_ended(*key).await? {
            return usage(format!(
                "the key {key} is revoked or has ended, so nothing was changed; run this again without it"
            ));
        }
    }
    let record = Record::Administrators(successors.clone());
    say!("{}", words::record(admin_ctx.directory(), &record));
    admin_ctx.confirm("Go ahead?")?;
    admin_ctx.operator.nominate(&admin_ctx.keyring, &successors).await?;
    say!(
        "The nomination is published. The present administrators and the new ones must now confirm it, so keep the \
         present keys until this command has ended."
    );
    admin_ctx.operator.publish(&admin_ctx.keyring, vec![record]).await?;
    admin_ctx.user_ctx.remember()?;
    retire_administrators(admin_ctx).await?;
    say!(
        "Done. No ring obeys the retired keys. Destroy them even so: they could deceive a client that has not heard."
    );
    Ok(())
}

/// Ends each ring's epoch if retired administrators still have authority in it, and tells the catalog.
pub async fn retire_administrators(admin_ctx: &AdminCtx) -> Result<()> {
    let missed = admin_ctx.operator.spread_appointment().await?;
    for (ring, error) in &missed {
        note!("keel: {}: {error}", words::ring(admin_ctx.directory(), *ring));
    }
    admin_ctx.operator.announce_appointment().await?;
    if !missed.is_empty() {
        return unavailable(
            "retired keys can still take those rings over; when they are back, run `keel admin announce`",
        );
    }
    admin_ctx.user_ctx.remember()
}

pub async fn everyone(admin_ctx: &AdminCtx) -> Result<Vec<User>> {
    Ok(admin_ctx.user_ctx.user.client().users(Recency::Fresh).await?)
}
