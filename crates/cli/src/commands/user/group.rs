//! `keel group`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use keel_admin::Invite;
use keel_client::{Error, Identity, MissedRings, Recency, are_twins, tidy_name};
use keel_proof::catalog::Invitation;
use keel_proof::group::{Group, INVITATION_LIFETIME, Membership};
use keel_proof::{Document, Refusal, Time};
use serde_json::json;

use super::exit::{Reworded, usage};
use super::show::{Line, date, printable};
use super::user_ctx::UserCtx;
use crate::commands::{files, typed};

/// List groups, such as labs, and manage your own. The administrators create a group with `keel admin group`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// List the groups, with their managers.
    Ls,
    /// List who is in a group, and who is invited.
    Members {
        #[arg(value_parser = group_name)]
        group: String,
    },
    /// As its manager, add an enrolled user to a group. They get every right that the group has.
    Add(Member),
    /// As its manager, remove a user from a group, or withdraw an invitation.
    Remove(Member),
    /// As its manager, write a file with which one new user can run `keel login`, and join the group.
    #[command(after_help = "Example:
  keel group invite ocean-lab alice    enrols alice@ocean-lab")]
    Invite(Invitee),
}

#[derive(clap::Args)]
pub struct Member {
    #[arg(value_parser = group_name)]
    group: String,
    /// An enrolled user's name, or the key that their `keel whoami` shows.
    user: String,
}

#[derive(clap::Args)]
pub struct Invitee {
    #[arg(value_parser = group_name)]
    group: String,
    /// Others will know them as NAME@GROUP.
    name: String,
    /// Where to write the invitation. By default it is `NAME@GROUP.invite`.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// How long the invitation can be used: less than 30 days.
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = typed::duration)]
    valid: Duration,
}

pub async fn run(user_ctx: &UserCtx, command: &Command) -> Result<()> {
    match command {
        Command::Ls => list(user_ctx).await,
        Command::Members { group } => members(user_ctx, group).await,
        Command::Add(member) => set_member(user_ctx, member, true).await,
        Command::Remove(member) => set_member(user_ctx, member, false).await,
        Command::Invite(invitee) => invite(user_ctx, invitee).await,
    }
}

/// Parses a group's name, with or without `@`.
pub fn group_name(text: &str) -> Result<String, Error> {
    let group = Group { name: text.trim_start_matches('@').into(), managers: [].into(), invitations: 0 };
    group.check().map(|()| group.name).map_err(Error::Invalid)
}

async fn list(user_ctx: &UserCtx) -> Result<()> {
    let groups = user_ctx.user.groups(user_ctx.recency).await?;
    let people =
        user_ctx.user.identities(groups.iter().flat_map(|group| group.managers.iter().copied())).await;
    let line = |Group { name, managers, invitations }: &Group| {
        let shown = Vec::from_iter(managers.iter().map(|key| people[key].to_string())).join(", ");
        let shown = if managers.is_empty() { "nobody" } else { &shown };
        let keys = Vec::from_iter(managers.iter().map(ToString::to_string));
        Line {
            text: format!("@{:<23} {invitations:>4} invitations left  managed by {shown}", printable(name)),
            json: json!({ "name": name, "managers": keys, "invitations": invitations }),
        }
    };
    user_ctx.show(groups.iter().map(line))
}

async fn members(user_ctx: &UserCtx, group: &str) -> Result<()> {
    let group = user_ctx.user.group(group).await?.key();
    let memberships = user_ctx.user.memberships(Some(group), user_ctx.recency).await?;
    let mut invited = usable_invitations(user_ctx, user_ctx.recency).await?;
    invited.retain(|invitation| invitation.is_into(group));
    let keys = memberships.iter().filter(|membership| membership.is_member).map(|membership| membership.user);
    let mut members = Vec::from_iter(user_ctx.user.identities(keys).await.into_values());
    members.sort_by_cached_key(Identity::name);
    let member = |who: &Identity| Line {
        text: format!("{}  {who}", who.key),
        json: json!({ "user": who.key.to_string(), "name": who.name(), "revoked": who.is_revoked() }),
    };
    user_ctx.show(members.iter().map(member).chain(invited.iter().map(invitee)))
}

/// The open invitations, without those of managers who have been dismissed or revoked.
pub async fn usable_invitations(user_ctx: &UserCtx, recency: Recency) -> Result<Vec<Invitation>> {
    let user = &user_ctx.user;
    let (mut open, groups) = tokio::try_join!(user.open_invitations(recency), user.groups(recency))?;
    let managers = user.identities(open.iter().filter_map(|it| Some(it.inviter?.manager))).await;
    open.retain(|invitation| {
        invitation.inviter.is_none_or(|by| {
            !managers[&by.manager].is_revoked()
                && groups.iter().any(|group| group.managers.contains(&by.manager) && group.key() == by.group)
        })
    });
    Ok(open)
}

/// An open invitation, as a line in a list of users.
pub fn invitee(Invitation { name, expires, .. }: &Invitation) -> Line {
    Line {
        text: format!("{:<64}  {}", format!("(invited until {})", date(*expires)), printable(name)),
        json: json!({ "name": name, "invited_until": date(*expires) }),
    }
}

/// Withdraws the group's invitation for this name. Returns whether there was one.
async fn withdraw(user_ctx: &UserCtx, group: &Group, name: &str) -> Result<bool> {
    let latest = user_ctx.user.invitation(name).await?;
    let Some(open) = latest.filter(|it| it.is_into(group.key()) && !it.is_ended()) else { return Ok(false) };
    user_ctx
        .user
        .invite(group, name, open.ticket, Time(0))
        .await
        .map_err(|error| explain(error, &group.name))?;
    Ok(true)
}

async fn set_member(user_ctx: &UserCtx, Member { group, user }: &Member, is_member: bool) -> Result<()> {
    let found = user_ctx.user.group(group).await?;
    // This comes first, so that whoever enrols just before it is found and removed.
    let withdrew = !is_member && withdraw(user_ctx, &found, user).await?;
    let key = match user_ctx.user.key_named(user).await {
        Err(Error::NotFound(_)) if withdrew => {
            return user_ctx.show([Line {
                text: format!("the invitation for {} no longer works", printable(user)),
                json: json!({ "group": group, "name": user, "member": false }),
            }]);
        }
        key => key?,
    };
    let membership = Membership { group: found.key(), user: key, is_member };
    let was_member = user_ctx.user.is_member(found.key(), key).await?;
    // It is sent in any case, since a ring may have a membership that a recovery of the catalog has lost.
    let missed = user_ctx.user.set_member(membership).await;
    let missed = missed.map_err(|error| explain(error, group))?;
    require_all_rings(missed)?;
    let relation = if is_member {
        "is in"
    } else if was_member == Some(true) || withdrew {
        "is no longer in"
    } else {
        refuse_mistaken_removal(user_ctx, &found, user, was_member.is_some()).await?;
        "was not in"
    };
    user_ctx.show([Line {
        text: format!("{} {relation} @{group}", printable(user)),
        json: json!({ "group": group, "user": key.to_string(), "member": is_member }),
    }])
}

/// For the removal of someone who was not a member. Only a repeated command may succeed.
async fn refuse_mistaken_removal(
    user_ctx: &UserCtx,
    group: &Group,
    user: &str,
    has_left: bool,
) -> Result<()> {
    let (name, full_name) = (&group.name, format!("{}@{}", tidy_name(user), group.name));
    let is_invited = user_ctx.user.invitation(&full_name).await?.is_some_and(|it| !it.is_ended());
    let is_member = match user_ctx.user.key_named(&full_name).await {
        Err(Error::NotFound(_)) => None,
        key => user_ctx.user.is_member(group.key(), key?).await?,
    };
    let advice = match (is_invited || is_member == Some(true), has_left) {
        (true, _) => format!("if you mean {}, give that name", printable(&full_name)),
        (false, false) => format!("see `keel group members {name}`"),
        (false, true) => return Ok(()),
    };
    Err(Error::NotFound(format!("{} is not in @{name}, so nobody was removed; {advice}", printable(user)))
        .into())
}

async fn invite(user_ctx: &UserCtx, args: &Invitee) -> Result<()> {
    let group = user_ctx.user.group(&args.group).await?;
    let suffix = format!("@{}", group.name);
    let name = format!("{}{suffix}", tidy_name(&args.name).trim_end_matches(&suffix));
    if args.valid >= INVITATION_LIFETIME {
        return usage("a manager's invitation must be valid for less than 30 days");
    }
    if user_ctx
        .user
        .client()
        .users(Recency::Fresh)
        .await?
        .iter()
        .any(|user| user.name == name && !user.revoked)
    {
        return usage(format!("{name} is enrolled already; choose another name, or use `keel group add`"));
    }
    refuse_twin(user_ctx, &name).await?;
    let expires = keel_net::now() + args.valid;
    let file = args.out.clone().unwrap_or_else(|| format!("{name}.invite").into());
    files::require_replaceable(&file, &[Invite::KIND])?;
    let invite = Invite::by_manager(&user_ctx.user, &group, &name, expires).await;
    files::write(&file, &invite.map_err(|error| explain(error, &group.name))?.to_text())?;
    let (file, expires) = (file.display().to_string(), date(expires));
    user_ctx.show([Line {
        text: format!("Send {file} to {name} privately. `keel login` takes it once, until {expires}."),
        json: json!({ "name": name, "file": file, "expires": expires }),
    }])
}

/// Refuses a name that people could not tell from that of another user, enrolled or invited. An owner who shares with
/// one would mean the other.
pub async fn refuse_twin(user_ctx: &UserCtx, name: &str) -> Result<()> {
    let user = &user_ctx.user;
    let (enrolled, invited) =
        tokio::try_join!(user.client().users(Recency::Fresh), user.open_invitations(Recency::Fresh))?;
    let enrolled = enrolled.into_iter().filter(|user| !user.revoked).map(|user| user.name);
    let mut others = enrolled.chain(invited.into_iter().map(|invitation| invitation.name));
    match others.find(|other| other != name && are_twins(other, name)) {
        Some(twin) => usage(format!(
            "{twin:?} is enrolled or invited already, and people would take {name:?} for the same name; choose another"
        )),
        None => Ok(()),
    }
}

/// Fails if any ring was missed. A change of membership is complete only when every ring has it.
pub fn require_all_rings(missed: MissedRings) -> Result<()> {
    let rings = Vec::from_iter(missed.iter().map(|(ring, _)| ring.to_string())).join(", ");
    let Some((_, error)) = missed.into_iter().next() else { return Ok(()) };
    Err(error).context(format!(
        "the catalog has the change of membership, but these rings do not: {rings}. They get it by themselves when they are back; to be sure of it, run the same command again"
    ))
}

/// Rewords a refusal for groups. The usual wording is for projects.
fn explain(error: Error, group: &str) -> anyhow::Error {
    let why = match error {
        Error::Refused(Refusal::Denied) => format!("you are not a manager of @{group}; see `keel group ls`"),
        Error::Refused(Refusal::Quota) => {
            format!("@{group} has no invitations left; ask the administrators for more")
        }
        Error::Refused(Refusal::Invalid) => "only an enrolled user can be in a group".into(),
        error => return error.into(),
    };
    Reworded { why, class: error.class() }.into()
}
