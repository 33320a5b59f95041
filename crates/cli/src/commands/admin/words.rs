//! Orders and tables as a person reads them.

pub use keel_admin::words::{ring, stage, used_percent};
use keel_proof::catalog::{Project, Record};
use keel_proof::reconciliation::Repair;
use keel_proof::{Administrators, SetCap, SetOwner, Split, VersionNumber};
use keel_proof::{Command, Directory, KeyRange, Member, MemberChange, NextMember, Order, PublicKey, Role};

use crate::commands::user::show::{date, printable, size};

/// Describes everything that an order would do, since an administrator decides by this text whether to sign.
pub fn order(directory: &Directory, order: &Order) -> String {
    let expires = order.expires().map_or("its ring's epoch ends".into(), date);
    let administrators = match order.appointment {
        appointment if appointment == directory.appointment() => "the present administrators",
        _ => "OTHER administrators than your profile knows",
    };
    let (command, planned) = (command(directory, &order.command), date(order.planned));
    format!("{command}\n  planned at {planned}, under {administrators}, and valid until {expires}")
}

fn command(directory: &Directory, command: &Command) -> String {
    match command {
        Command::Publish(records) => {
            let line = |(replaces, it): &(VersionNumber, Record)| match replaces.0 {
                0 => format!("{} (a new record)", printable(&record(directory, it))),
                version => format!("{} (in place of version {version})", printable(&record(directory, it))),
            };
            Vec::from_iter(records.iter().map(line)).join("\n")
        }
        Command::MoveAnchor(_) | Command::FoundingPolicy { .. } => {
            "nothing: no server obeys an order of this kind".into()
        }
        Command::ChangeMembers(member_change) => {
            let to =
                Vec::from_iter(member_change.to.iter().map(|next| member(directory, *next, None))).join(", ");
            format!("{}, to be [{to}]", change(directory, member_change))
        }
        Command::Split(Split { ring: id, range, at, by_name, .. }) => {
            let middle = match by_name {
                true => {
                    "its middle, even inside any project, which shows everyone the start of one of its files' names"
                }
                false => "its middle",
            };
            let place =
                at.as_ref().map_or(middle.into(), |at| format!("{:?} of project {}", at.path, at.project));
            format!("split {}, which holds {}, at {place}", ring(directory, *id), keys(range))
        }
        Command::SetOwner(SetOwner { project, owner, submitter, .. }) => {
            format!(
                "make key {owner} an owner of {}, when key {submitter} submits this",
                project_named(project)
            )
        }
        Command::SetCap(SetCap { project, bytes, shares, .. }) => format!(
            "set the quota of {} to {}, of which its rings get {}",
            project_named(project),
            bytes.map_or("unlimited".into(), size),
            Vec::from_iter(shares.iter().map(|(range, share)| format!(
                "{} for {}",
                bytes.map_or("any amount".into(), |_| size(*share)),
                keys(range)
            )))
            .join(", ")
        ),
        Command::Reconcile(reconciliation) => {
            let lines = Vec::from_iter(repairs(directory, &reconciliation.repairs)).join("\n  ");
            format!("bring the catalog into line with the rings, on their word:\n  {lines}")
        }
        Command::ConfirmPlainProjects { ring: id, era } => format!(
            "{}: open its plain projects to the members that they have in era {}, though a recovery may have undone the \
             removal or revocation of some; check `keel admin users` first",
            ring(directory, *id),
            era.0
        ),
        Command::RaiseLevel(level) => {
            format!(
                "raise the cluster to level {level} for good, so that no server can go back to an earlier release"
            )
        }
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
        Command::Recover { last, next, .. } => format!(
            "{}: begin epoch {} from height {} of epoch {}, stamped {} (header {:.16}), with [{}]",
            ring(directory, next.ring),
            next.epoch,
            last.height,
            last.epoch,
            date(last.time),
            last.hash(),
            members(directory, &next.members),
        ),
    }
}

/// One line for each version that the repairs write.
pub fn repairs<'a>(directory: &'a Directory, repairs: &'a [Repair]) -> impl Iterator<Item = String> {
    let line = |path: &str, version: &Option<Record>| match version {
        None => format!("free the name {}", path.rsplit('/').next().unwrap_or_default()),
        Some(Record::Removal(it)) if it.is_committed() => format!("list project {} as removed", it.project),
        Some(Record::Removal(it)) => format!("list project {} as not removed", it.project),
        Some(Record::Reconciled(it)) if it.passed_over.is_empty() => {
            "give out names, with every ring read".into()
        }
        Some(Record::Reconciled(it)) => {
            let rings = Vec::from_iter(it.passed_over.iter().map(|id| ring(directory, *id))).join(", ");
            format!("give out names WITHOUT having read {rings}, whose projects may lose theirs")
        }
        Some(it) => record(directory, it),
    };
    repairs.iter().flat_map(move |it| {
        it.versions.iter().map(move |version| printable(&line(&it.path, version)).to_string())
    })
}

fn keys(KeyRange { start, end }: &KeyRange) -> String {
    format!("{:?} of project {} up to {:?} of project {}", start.path, start.project, end.path, end.project)
}

/// A project's name, after checking that it matches the id. An order could pair one project's name with another's
/// id.
fn project_named(project: &Project) -> String {
    project.check().map_or("an INVALID project".into(), |()| {
        format!("the project {} (id {}, created by key {})", project.name, project.id, project.owner)
    })
}

fn any_of(Administrators { keys, threshold }: &Administrators) -> String {
    format!("any {threshold} of [{}]", Vec::from_iter(keys.iter().map(ToString::to_string)).join(", "))
}

pub fn record(directory: &Directory, record: &Record) -> String {
    match record {
        Record::Nomination(it) => format!(
            "nominate as the administrators, with no power until a second order confirms it, {}",
            any_of(&it.nominees)
        ),
        Record::Administrators(new) => {
            format!(
                "make {} the administrators. Once this is signed, only a later change ends their power",
                any_of(new)
            )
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
        Record::Departure(server) => {
            format!("remove server {}, {}, from the cluster", server.id, server.name)
        }
        Record::Ring(plan) => {
            format!("found ring {} with [{}]", plan.ring, members(directory, &plan.members))
        }
        Record::User(user) => {
            format!("{} {}, key {}", if user.revoked { "revoke" } else { "enrol" }, user.name, user.key)
        }
        Record::Invitation(it) if it.is_ended() => format!("withdraw the invitation for {}", it.name),
        Record::Invitation(it) => {
            let group = it.inviter.map(|inviter| {
                format!(", and join the group with key {} as key {} invites", inviter.group, inviter.manager)
            });
            format!(
                "let whoever has the ticket {} enrol as {} until {}{}",
                it.ticket,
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
        Record::Device(it) => format!("make key {} a device of key {}", it.key(), it.person()),
        Record::Devices(it) => format!("change the devices of key {}", it.person),
        Record::Membership(it) => {
            format!(
                "put key {} {} the group with key {}",
                it.user,
                if it.is_member { "into" } else { "out of" },
                it.group
            )
        }
        Record::Project(it) => format!(
            "give the name to {}, which is {}",
            project_named(it),
            if it.id.is_private() { "private" } else { "not private" }
        ),
        Record::PrivateByDefault(true) => {
            "make new projects private, unless their creator says otherwise".into()
        }
        Record::PrivateByDefault(false) => {
            "let any server read new projects, unless their creator makes them private".into()
        }
        Record::Policy(policy) => {
            let catalog = members(directory, &policy.catalog.members);
            format!(
                "{}; as the catalog [{catalog}] of epoch {} and its successors decide",
                keel_admin::words::policy(directory, policy),
                policy.catalog.epoch
            )
        }
        Record::PolicyOrder(_)
        | Record::Decision(_)
        | Record::Reconciled(_)
        | Record::Turn(_)
        | Record::Announcement(_)
        | Record::Rotation { .. }
        | Record::Removal(_) => "write a record that the catalog refuses".into(),
    }
}

fn members(directory: &Directory, members: &[Member]) -> String {
    Vec::from_iter(members.iter().map(|it| member(directory, (*it).into(), Some(it.voting)))).join(", ")
}

/// A member's name, after checking its key. An order could pair a known server's id with someone else's key. The
/// voting key of a known server is left out, since [`keel_admin::Grounds`] proves it.
fn member(directory: &Directory, member: NextMember, voting: Option<PublicKey>) -> String {
    let NextMember { server, site, identity } = member;
    match directory.servers.get(&server) {
        Some(known) if NextMember::from(known) == member => printable(&known.name),
        _ => {
            let is_removed = directory.departed.values().any(|departed| departed.identity == identity);
            let (kind, site) =
                (if is_removed { "REMOVED" } else { "UNKNOWN" }, printable(&directory.site_name(site)));
            let voting = voting.map(|voting| format!(" and voting key {voting}")).unwrap_or_default();
            format!("{kind} server {server} at {site} with key {identity}{voting}")
        }
    }
}

pub fn change(directory: &Directory, member_change: &MemberChange) -> String {
    let (ring, joiners) = (
        ring(directory, member_change.ring),
        directory.server_names(member_change.joiners().map(|joiner| joiner.server)),
    );
    match directory.server_names(member_change.leavers()) {
        _ if member_change.keeps_members() => {
            format!("{ring}: withdraw any unfinished move, and keep the members")
        }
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
