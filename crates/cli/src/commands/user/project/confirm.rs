//! `keel project confirm`

use anyhow::Result;
use keel::{MemberList, Role};
use serde_json::json;

use crate::commands::user::address::project_name;
use crate::commands::user::consent::{Consent, Script};
use crate::commands::user::device::describe;
use crate::commands::user::exit::note;
use crate::commands::user::show::Line;
use crate::commands::user::user_ctx::UserCtx;

/// Open a project that you own to its members again, after a recovery that may have lost changes to them.
///
/// It shows the members and asks. A private project gets a new key. If someone should not be on the list, answer no and run
/// `keel unshare` first, or have her group's manager remove her.
#[derive(clap::Args)]
pub struct Confirm {
    #[arg(value_parser = project_name)]
    name: String,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(user_ctx: &UserCtx, Confirm { name, consent }: &Confirm) -> Result<()> {
    let project = user_ctx.named(name).await?.fresh();
    if project.is_confirmed().await? {
        let text = format!("keel://{name} is open to its members, so there is nothing to confirm");
        return user_ctx.show([Line { text, json: json!({ "name": name, "outcome": "unchanged" }) }]);
    }
    let list = project.members_to_confirm().await?;
    if !user_ctx.json {
        show(&list);
    }
    let what = format!(
        "this opens keel://{name} to these members. A recovery may have lost its last changes, so the list may have someone \
         who was removed, and a lost snapshot's name can be used again. Have its other owners and its groups' managers run \
         `keel accept-loss` first"
    );
    consent.ask(user_ctx, &what, Script::IsRefused)?;
    project.confirm(&list).await?;
    if project.is_private() && !project.members().await?.iter().any(|it| it.role == Some(Role::Recovery)) {
        note!("keel://{name} has no recovery key; `keel project recovery-key {name} FILE` makes one");
    }
    let new_key = if project.is_private() { ", under a new key" } else { "" };
    let members = list.members.iter().map(|(who, right)| {
        let mut member =
            json!({ "user": who.key.to_string(), "name": who.name(), "right": format!("{right:?}").to_lowercase() });
        if let Some(people) = list.groups.get(&who.key) {
            member["members"] = people.iter().map(|it| json!({ "user": it.key.to_string(), "name": it.name() })).collect();
        }
        member
    });
    user_ctx.show([Line {
        text: format!("keel://{name} is open to its members again{new_key}"),
        json: json!({ "name": name, "outcome": "confirmed", "members": Vec::from_iter(members) }),
    }])
}

fn show(list: &MemberList) {
    for (who, right) in &list.members {
        note!("{}  {:<5}  {who}", who.key, format!("{right:?}").to_lowercase());
        for person in list.groups.get(&who.key).into_iter().flatten() {
            note!("{}           {person}, in {who}", person.key);
        }
    }
    for (person, devices) in &list.devices {
        for device in devices {
            note!("{}  (a device of {person:.8})", describe(device));
        }
    }
    for (who, role) in &list.dropped {
        let why = match role {
            Some(Role::Recovery) => "a recovery key that will no longer work",
            _ => "revoked, or the recovery has lost a change of her right",
        };
        note!("{}  none   {who}  ({why})", who.key);
    }
}
