//! Orders and tables as a person reads them.

pub use keel_admin::words::{ring, stage, used_percent};
use keel_proof::catalog::{Project, Record};
use keel_proof::{Command, Directory, Member, MemberChange, NextMember, Role, SetCap, SetOwner, Split};

use crate::commands::user::show::{date, printable, size};

/// Describes everything that an order would do, since an administrator decides by this text whether to sign.
pub fn command(directory: &Directory, command: &Command) -> String {
    match command {
        Command::Publish(records) => {
            Vec::from_iter(records.iter().map(|(_, it)| printable(&record(directory, it)))).join("\n")
        }
        Command::ChangeMembers(member_change) => {
            let to = next_members(directory, member_change.to.iter().copied());
            format!("{}, to be [{to}], by {}", change(directory, member_change), date(member_change.expires))
        }
        Command::Split(Split { ring: id, at, .. }) => {
            let place = at
                .as_ref()
                .map_or("its middle".into(), |at| format!("{:?} of project {}", at.path, at.project));
            format!("split {} at {place}", ring(directory, *id))
        }
        Command::SetOwner(SetOwner { project, owner, expires }) => {
            format!("make key {owner} an owner of {}, by {}", project_named(project), date(*expires))
        }
        Command::SetCap(SetCap { project, bytes, shares, expires }) => format!(
            "set the quota of {} to {}, of which its rings get {}, by {}",
            project_named(project),
            bytes.map_or("unlimited".into(), size),
            Vec::from_iter(
                shares.iter().map(|(_, share)| bytes.map_or("any amount".into(), |_| size(*share)))
            )
            .join(", "),
            date(*expires)
        ),
        Command::Fence { ring: id, epoch } => {
            format!("{}: stop epoch {epoch} for good", ring(directory, *id))
        }
        Command::Reserve(reservation) => format!(
            "{} (attempt {}{}): {}",
            if reservation.is_firm { "reserve" } else { "ask to reserve" },
            reservation.attempt,
            if reservation.may_lose_saves { ", SAVES MAY BE LOST" } else { "" },
            self::command(directory, &reservation.recovery())
        ),
        Command::Recover { last, next } => format!(
            "{}: begin epoch {} from height {} of {} (header {:.16}), with [{}]",
            ring(directory, next.ring),
            next.epoch,
            last.height,
            date(last.time),
            last.hash(),
            members(directory, &next.members),
        ),
    }
}

/// A project's name, after checking that it matches the id. An order could pair one project's name with another's
/// id.
fn project_named(project: &Project) -> String {
    project.check().map_or("an INVALID project".into(), |()| format!("the project {}", project.name))
}

pub fn record(directory: &Directory, record: &Record) -> String {
    match record {
        Record::Administrators(new) => {
            let keys = Vec::from_iter(new.keys.iter().map(ToString::to_string)).join(", ");
            format!("make any {} of these the administrators: {keys}", new.threshold)
        }
        Record::Site(site) => {
            let trips =
                site.round_trips_ms.iter().map(|(to, ms)| format!("{ms} ms to {}", directory.site_name(*to)));
            format!("list site {} as {} ({})", site.id, site.name, Vec::from_iter(trips).join(", "))
        }
        Record::Server(server) => format!(
            "list server {} as {}: a {} at {}, on {}, with key {}",
            server.id,
            server.name,
            if server.role == Role::Primary { "primary" } else { "secondary" },
            directory.site_name(server.site),
            server.address,
            server.identity
        ),
        Record::Departure(server) => format!("remove {} from the cluster", server.name),
        Record::Ring(plan) => {
            format!("found ring {} with [{}]", plan.ring, members(directory, &plan.members))
        }
        Record::User(user) => {
            format!("{} {}, key {}", if user.revoked { "revoke" } else { "enrol" }, user.name, user.key)
        }
        Record::Invitation(it) => {
            let group = it.inviter.map(|inviter| format!(", and join the group with key {}", inviter.group));
            format!(
                "let one user enrol as {} until {}{}",
                it.name,
                date(it.expires),
                group.unwrap_or_default()
            )
        }
        Record::Group(group) => format!(
            "let the keys [{}] manage the group {}, and invite {} more users",
            Vec::from_iter(group.managers.iter().map(ToString::to_string)).join(", "),
            group.name,
            group.invitations
        ),
        Record::Membership(it) => {
            format!(
                "put key {} {} the group with key {}",
                it.user,
                if it.is_member { "into" } else { "out of" },
                it.group
            )
        }
        Record::Project(it) => format!("give the project name {} to key {}", it.name, it.owner),
        Record::Policy(policy) => {
            let catalog = members(directory, &policy.catalog.members);
            format!(
                "{}; as the catalog [{catalog}] and its successors decide",
                keel_admin::words::policy(directory, policy)
            )
        }
        Record::PolicyOrder(_)
        | Record::Decision(_)
        | Record::Announcement(_)
        | Record::Rotation { .. }
        | Record::Removal(_) => "write a record that the catalog refuses".into(),
    }
}

fn members(directory: &Directory, members: &[Member]) -> String {
    next_members(directory, members.iter().copied().map(NextMember::from))
}

/// The members' names, after checking their keys. An order could pair a known server's id with someone else's key.
fn next_members(directory: &Directory, next_members: impl Iterator<Item = NextMember>) -> String {
    let name = |next_member: NextMember| match directory.servers.get(&next_member.server) {
        Some(known) if (known.identity, known.site) == (next_member.identity, next_member.site) => {
            known.name.clone()
        }
        _ => {
            format!("UNKNOWN server {} with key {:.16}", next_member.server, next_member.identity.to_string())
        }
    };
    Vec::from_iter(next_members.map(name)).join(", ")
}

pub fn change(directory: &Directory, member_change: &MemberChange) -> String {
    let (ring, joiners) = (
        ring(directory, member_change.ring),
        directory.server_names(member_change.joiners().map(|joiner| joiner.server)),
    );
    match directory.server_names(member_change.leavers()) {
        leavers if leavers.is_empty() => format!("{ring}: add {joiners}"),
        leavers => format!("{ring}: {leavers} -> {joiners}"),
    }
}

pub fn columns(heading: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let rows = Vec::from_iter([heading.iter().map(ToString::to_string).collect()].into_iter().chain(rows));
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..heading.len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}
