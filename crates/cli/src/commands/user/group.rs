//! `keel group`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use keel::{Identity, Invited, Removed};
use keel_admin::Invite;
use keel_proof::catalog::Invitation;
use keel_proof::charter::Charter;
use keel_proof::group::Group;
use keel_proof::{Document, Invalid, PublicKey, SecretKey};
use serde_json::json;

use super::consent::{Consent, Script};
use super::exit::usage;
use super::show::{Line, date, printable};
use super::user_ctx::UserCtx;
use crate::commands::invitees::Invitees;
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
    /// As its manager, end all the devices of someone whom the group enrolled, when she leaves. That cannot be undone.
    EndDevices {
        #[command(flatten)]
        member: Member,
        #[command(flatten)]
        consent: Consent,
    },
    /// As its manager, write a file for each new user, with which she can run `keel login`, and join the group.
    #[command(after_help = "Example:
  keel group invite ocean-lab alice    enrols alice@ocean-lab")]
    Invite(Invitee),
    /// Write the charter with which a lab's web site signs people in. Run this on your own machine, and not on the site's.
    #[command(after_help = "Example:
  keel group charter ocean-lab ocean-site --lab-key ocean-lab.key --new-key")]
    Charter(Chartered),
}

#[derive(clap::Args)]
pub struct Chartered {
    #[arg(value_parser = group_name)]
    group: String,
    /// The user as whom the site runs. It must be a manager of the group.
    user: String,
    /// The lab's key. Only with the same one does a later site find the same people, so keep it safe.
    #[arg(long, value_name = "FILE")]
    lab_key: PathBuf,
    /// Make that key now, for the lab's first site.
    #[arg(long)]
    new_key: bool,
    /// Where to write the charter. It is no secret.
    #[arg(long, value_name = "FILE", default_value = "charter.keel")]
    out: PathBuf,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct LabKey([u8; 32]);

impl Document for LabKey {
    const KIND: &'static str = "lab-key";
    const FORMAT: u32 = 1;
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
    #[command(flatten)]
    invitees: Invitees,
    /// How long the invitation can be used: less than 30 days.
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = typed::duration)]
    valid: Duration,
}

pub async fn run(user_ctx: &UserCtx, command: &Command) -> Result<()> {
    match command {
        Command::Ls => list(user_ctx).await,
        Command::Members { group } => members(user_ctx, group).await,
        Command::Add(member) => add(user_ctx, member).await,
        Command::Remove(member) => remove(user_ctx, member).await,
        Command::EndDevices { member, consent } => end_devices(user_ctx, member, consent).await,
        Command::Invite(invitee) => invite(user_ctx, invitee).await,
        Command::Charter(site) => charter(user_ctx, site).await,
    }
}

/// Parses a group's name, with or without `@`.
pub fn group_name(text: &str) -> Result<String, String> {
    let group = Group { name: text.trim_start_matches('@').into(), managers: [].into(), invitations: 0 };
    group
        .check()
        .map(|()| group.name)
        .map_err(|flaw| if let Invalid::Malformed(why) = flaw { why.into() } else { flaw.to_string() })
}

async fn list(user_ctx: &UserCtx) -> Result<()> {
    let groups = user_ctx.keel.groups().await?;
    let people = user_ctx
        .keel
        .identities(groups.iter().flat_map(|group| group.managers.iter().copied()).collect())
        .await;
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
    let (members, invited) = user_ctx.keel.group(group).await?.members().await?;
    let member = |who: &Identity| Line {
        text: format!("{}  {who}", who.key),
        json: json!({ "user": who.key.to_string(), "name": who.name(), "revoked": who.is_revoked() }),
    };
    user_ctx.show(members.iter().map(member).chain(invited.iter().map(invitee)))
}

/// An open invitation, as a line in a list of users.
pub fn invitee(Invitation { name, expires, .. }: &Invitation) -> Line {
    Line {
        text: format!("{:<64}  {}", format!("(invited until {})", date(*expires)), printable(name)),
        json: json!({ "name": name, "invited_until": date(*expires) }),
    }
}

async fn add(user_ctx: &UserCtx, member: &Member) -> Result<()> {
    let key = user_ctx.keel.group(&member.group).await?.add(&member.user).await?;
    user_ctx.show([member.line("is in", key, true)])
}

async fn remove(user_ctx: &UserCtx, member @ Member { group, user }: &Member) -> Result<()> {
    user_ctx.show([match user_ctx.keel.group(group).await?.remove(user).await? {
        Removed::Member(key) => member.line("is no longer in", key, false),
        Removed::Already(key) => member.line("was not in", key, false),
        Removed::Invitation => Line {
            text: format!("the invitation for {} no longer works", printable(user)),
            json: json!({ "group": group, "name": user, "member": false }),
        },
    }])
}

async fn end_devices(user_ctx: &UserCtx, Member { group, user }: &Member, consent: &Consent) -> Result<()> {
    let name = printable(user);
    let what = format!(
        "this ends every key of {name} for good, and with them her rights in all projects, her own too"
    );
    consent.ask(user_ctx, &what, Script::IsRefused)?;
    let key = user_ctx.keel.group(group).await?.end_devices_of(user).await?;
    user_ctx.show([Line {
        text: format!("all devices of {name} have ended"),
        json: json!({ "group": group, "user": key.to_string(), "outcome": "ended" }),
    }])
}

impl Member {
    fn line(&self, relation: &str, key: PublicKey, is_member: bool) -> Line {
        Line {
            text: format!("{} {relation} @{}", printable(&self.user), self.group),
            json: json!({ "group": self.group, "user": key.to_string(), "member": is_member }),
        }
    }
}

async fn invite(user_ctx: &UserCtx, args: &Invitee) -> Result<()> {
    let keel = &user_ctx.keel;
    let group = keel.group(&args.group).await?;
    let names = group.names_to_invite(&args.invitees.names()?, args.valid).await?;
    for (file, name) in args.invitees.files(&names)?.into_iter().zip(names) {
        let Invited { name, ticket, expires, catalog, .. } =
            group.invite(name, keel_net::now() + args.valid).await?;
        files::write(&file, &Invite::of(&keel.directory(), catalog, keel.site(), &name, &ticket).to_text())?;
        let file = file.display().to_string();
        let expires = date(expires);
        user_ctx.show([Line {
            text: format!("Send {file} to {name} privately. `keel login` takes it once, until {expires}, and tells her that your group can end her devices."),
            json: json!({ "name": name, "file": file, "expires": expires }),
        }])?;
    }
    Ok(())
}

async fn charter(user_ctx: &UserCtx, args: &Chartered) -> Result<()> {
    let site = user_ctx.keel.group(&args.group).await?.manager_named(&args.user).await?;
    let key_file = args.lab_key.display();
    match (args.new_key, args.lab_key.symlink_metadata().is_ok()) {
        (true, true) => {
            return usage(format!("{key_file} exists already; to use that key, leave out --new-key"));
        }
        (false, false) => {
            return usage(format!("there is no {key_file}; for the lab's first site, add --new-key"));
        }
        (true, false) => files::write(&args.lab_key, &LabKey(keel_net::random_key().seed()).to_text())?,
        (false, true) => {}
    }
    let lab = SecretKey::from_seed(files::read::<LabKey>(&args.lab_key)?.0);
    files::require_replaceable(&args.out, &[Charter::KIND])?;
    let charter = Charter::new(user_ctx.keel.directory().cluster, &lab, args.group.clone(), site);
    files::write_public(&args.out, &charter.to_text())?;
    let file = args.out.display().to_string();
    user_ctx.show([Line {
        text: format!("Give {file} to the site. Keep {key_file} secret, and off the site's machine: the next site will need it."),
        json: json!({ "file": file, "site": site.to_string(), "lab": lab.public().to_string() }),
    }])
}
