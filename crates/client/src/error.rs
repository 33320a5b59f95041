//! How an operation can fail, and what each server did.

use std::{fmt, io, time::Duration};

use keel_net::LinkError;
use keel_proof::{Invalid, PublicKey, Refusal, RingId, ServerId, VersionNumber};
use keel_wire::reply::Declined;

use crate::core::Floor;
use crate::{PrivacyError, Ticket};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The update may still apply. Submit it again, or recall it with the ticket.
    #[error("not known to be saved, and it may yet apply (request {request}): {report}")]
    Unknown { request: Ticket, report: FailureReport },
    /// The update was sent to no server, so it applies only if it is submitted again.
    #[error("not saved: the ring is too busy to take the update, which was not sent; try again later")]
    NotSent,
    /// As `NotSent`, where the ring has not answered the updates ahead of this one.
    #[error("not saved: the update was not sent, since the ring has not answered earlier ones: {0}")]
    Stalled(FailureReport),
    /// As `NotSent`, where nobody has confirmed that the project still has its name.
    #[error("not saved: the update was not sent, since no server gave an answer in time: {0}")]
    NameUnconfirmed(FailureReport),
    /// A certificate shows that the request expired before the ring ordered it, or came while the ring lacked credit.
    #[error(
        "the request expired, or found no credit in its ring, and will never apply; it is safe to make a new one"
    )]
    Expired,
    /// A change to a whole project was interrupted. Each of its rings has either applied the change or works as
    /// before.
    #[error(
        "the change may not have reached all of the project's rings yet; run the same command again to be sure of it: {0}"
    )]
    Unfinished(Box<Error>),
    #[error("ring {0} has not applied a change that another ring has decided; see `keel status`")]
    RingLacksChange(keel_proof::RingId),
    #[error(
        "ring {0} differs from the project's first ring; see `keel project members` and `keel project show`, and set again what differs"
    )]
    RingDiffers(keel_proof::RingId),
    /// The update was refused and will never apply. The inner error is about the attempt to cancel the removal.
    #[error("not saved: someone began to remove the project, and cancelling that failed; try again: {0}")]
    StillFrozen(Box<Error>),
    /// The update was refused and will never apply, though the project may be within its quota.
    #[error(
        "not saved: this ring's share of the quota is full, and no room could be brought from the project's other rings; try again: {0}"
    )]
    RoomElsewhere(Box<Error>),
    #[error(
        "the project cannot grow until all its rings have been counted against its quota; see `keel status`"
    )]
    Recounting,
    /// The content did not reach a quorum, so the update was not submitted.
    #[error("not saved: too few of the ring's members took the content: {0}")]
    NotStored(FailureReport),
    #[error("no server gave an answer in time{cause}: {report}", cause = .0.cause(), report = .0)]
    Unavailable(FailureReport),
    /// A listing of several pages could have shown half of a move.
    #[error(
        "files kept being moved during the listing, and the project does not keep the versions that they replaced; \
         try again when the moves have ended, or keep old versions"
    )]
    KeepsMoving,
    #[error("every answer failed verification: {0}")]
    Unverified(FailureReport),
    /// The ring's history does not go on from these floors. Each read there fails until the user accepts that.
    #[error(
        "ring {ring} no longer has all that you have seen in it, so saved work may be lost: a recovery or a restore has \
         dropped it; keep your own copies, tell the administrators, and run `keel accept-loss` to go on"
    )]
    Rewound { ring: RingId, lost: Vec<Floor> },
    #[error(
        "the version was saved, but a quorum of its ring lacks its bytes, so they are lost; save the file again: {0}"
    )]
    BytesLost(FailureReport),
    #[error("you may not read this project, or that part of it; ask an owner to share it with you")]
    Denied,
    /// Rule Q13.
    #[error("only an enrolled user or an administrator may read that from the catalog; see `keel whoami`")]
    NotEnrolled,
    #[error("refused: {0}")]
    Refused(Refusal),
    #[error("conflict: the latest version is {latest}{}", if *live { "" } else { ", and the file is absent" })]
    Conflict { latest: VersionNumber, live: bool },
    /// The update would have given a file and a folder one name. A folder's path ends in a slash.
    #[error(
        "the {} keel://{project}/{obstacle} is in the way, and a file and a folder cannot share a name",
        if obstacle.ends_with('/') { "folder" } else { "file" }
    )]
    InTheWay { project: String, obstacle: String },
    #[error("there is another project named {0:?} already")]
    NameTaken(String),
    #[error(
        "the project {name:?} that you knew was removed, and the name now belongs to another, which user {creator:.8} created; \
         if you mean to use that one, run `keel project forget {name}`"
    )]
    ChangedHands { name: String, creator: PublicKey },
    #[error("{0}")]
    NotFound(String),
    /// A certificate shows that the version once existed. That distinguishes this error from `NotFound`.
    #[error("version {0} was saved, but has expired or been erased since")]
    Gone(VersionNumber),
    /// A read at a time. It is never answered with another version, or without the file.
    #[error(
        "what {0:?} was at that time is not known: a version of it has expired or been erased, or was saved under wrong \
         clocks, or a recovery may have lost the saves of that time"
    )]
    NotKept(String),
    #[error(
        "ring {0} lacks its part of the snapshot: it is being taken or has been removed, `snapshot create` was cut short, \
         or a recovery has lost it"
    )]
    SnapshotMissing(RingId),
    #[error(
        "the snapshot of that name is incomplete, and a name is never used twice; unless it is still being taken, \
         remove it with `keel snapshot rm`, and take one under another name"
    )]
    IncompleteSnapshot,
    #[error(
        "the snapshot that you knew at this address was lost in a recovery, and another has been taken under its name; \
         ask an owner for one under a new name"
    )]
    SnapshotReplaced,
    #[error("the ring's clock and this machine's differ, so that time cannot be read; check both")]
    ClocksDiffer,
    #[error("the owner {0:.8} has recorded an id for that folder which its files do not have")]
    Miscited(PublicKey),
    #[error(
        "a snapshot or an earlier time can only be read; for anything else, name the project without its @"
    )]
    ReadOnly,
    #[error("no known ring holds this project")]
    NoRing,
    #[error(transparent)]
    Privacy(#[from] PrivacyError),
    /// The request was rejected before it was sent.
    #[error("{}", complaint(.0))]
    Invalid(Invalid),
    #[error("{what}: {cause}")]
    Io { what: String, cause: io::Error },
    /// A read met a link that leads to no file. It must never pass for a missing file.
    #[error("{0}")]
    Link(String),
}

/// The kind of an error, which is all that a script needs. The `keel` command has an exit code for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Usage,
    NotFound,
    Conflict,
    /// The service is unavailable, or an update's outcome is unknown.
    Unavailable,
    Denied,
    Unverified,
    /// A fault on this machine.
    Local,
}

/// What the servers did in place of answering.
#[derive(Clone, Debug, Default)]
pub struct FailureReport {
    /// How many commit votes arrived, and how many were needed. `None` if no vote arrived.
    pub signatures: Option<(usize, usize)>,
    pub servers: Vec<ServerReport>,
}

/// What one server did.
#[derive(Clone, Debug)]
pub struct ServerReport {
    pub server: ServerId,
    /// The names of the server and of its site.
    pub name: String,
    pub server_error: ServerError,
}

/// Why one server did not supply a usable answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ServerError {
    #[error("timed out")]
    Silent,
    #[error("is unreachable")]
    Unreachable,
    /// Something answers at the server's address, and a link to it cannot be made.
    #[error("{0}")]
    NoLink(LinkError),
    #[error("{0}")]
    Declined(Declined),
    #[error("holds only what is {:.1} s old", .0.as_secs_f64())]
    Stale(Duration),
    #[error("answered with a date in the future; check this machine's clock and the servers'")]
    Ahead,
    #[error("answered for members that have since been replaced")]
    Retired,
    #[error("answered from a history that lacks what you have seen")]
    Diverged,
    #[error(
        "answered for a recovery that is not finished; if that lasts, ask an administrator to run `keel admin recover` again"
    )]
    Provisional,
    #[error("says that you may not read this project, and too few of the ring's members have confirmed that")]
    Denied,
    /// No honest server would have sent this reply.
    #[error("sent a false answer ({0})")]
    Lied(Invalid),
}

impl From<LinkError> for ServerError {
    /// Keeps a refusal or a wrong key, since waiting seldom ends those and the user has to act.
    fn from(why: LinkError) -> Self {
        match why {
            LinkError::Refused(_) | LinkError::WrongKey => Self::NoLink(why),
            _ => Self::Unreachable,
        }
    }
}

impl Error {
    pub fn class(&self) -> Class {
        match self {
            Self::Invalid(_)
            | Self::Link(_)
            | Self::ReadOnly
            | Self::Refused(
                Refusal::TooMuchToPublish | Refusal::Invalid | Refusal::Latest | Refusal::HasHistory,
            ) => Class::Usage,
            Self::NotFound(_)
            | Self::Gone(_)
            | Self::NotKept(_)
            | Self::SnapshotMissing(_)
            | Self::SnapshotReplaced
            | Self::NoRing
            | Self::Refused(Refusal::NoProject | Refusal::NoUpload | Refusal::NoSnapshot) => Class::NotFound,
            Self::Conflict { .. }
            | Self::InTheWay { .. }
            | Self::NameTaken(_)
            | Self::IncompleteSnapshot
            | Self::Refused(
                Refusal::Outdated
                | Refusal::NotEmpty
                | Refusal::Cancelled
                | Refusal::SpansRings
                | Refusal::Overtaken
                | Refusal::Guard
                | Refusal::Leased(_)
                | Refusal::Lapsed
                | Refusal::TooManyLeases
                | Refusal::Clash(_)
                | Refusal::Uncleared(_)
                | Refusal::InSnapshot
                | Refusal::HasSnapshots
                | Refusal::SnapshotNameUsed
                | Refusal::ProjectNameKept
                | Refusal::TooOften,
            ) => Class::Conflict,
            Self::Unknown { .. }
            | Self::Expired
            | Self::Unfinished(_)
            | Self::RingLacksChange(_)
            | Self::RingDiffers(_)
            | Self::StillFrozen(_)
            | Self::RoomElsewhere(_)
            | Self::Recounting
            | Self::Refused(Refusal::Frozen | Refusal::Provisional | Refusal::Shedding | Refusal::Early)
            | Self::NotSent
            | Self::Stalled(_)
            | Self::NameUnconfirmed(_)
            | Self::NotStored(_)
            | Self::KeepsMoving
            | Self::ClocksDiffer
            | Self::Unavailable(_) => Class::Unavailable,
            Self::Denied
            | Self::NotEnrolled
            | Self::ChangedHands { .. }
            | Self::Refused(
                Refusal::Denied
                | Refusal::Unconfirmed
                | Refusal::Quota
                | Refusal::LinkFull
                | Refusal::LeadsOut
                | Refusal::Later(_)
                | Refusal::TooManyVersions,
            ) => Class::Denied,
            Self::Unverified(_) | Self::Rewound { .. } | Self::Miscited(_) | Self::BytesLost(_) => {
                Class::Unverified
            }
            Self::Privacy(error) => error.class(),
            Self::Io { .. } => Class::Local,
        }
    }

    /// For the first request of a change to a whole project. Recalling that request would say nothing about the
    /// other rings, so the user is told to run the command again.
    pub(crate) fn unfinished_if_unknown(self) -> Self {
        if matches!(self, Self::Unknown { .. }) { self.unfinished() } else { self }
    }

    pub(crate) fn unfinished(self) -> Self {
        Self::Unfinished(Box::new(self))
    }

    pub fn no_project(name: &str) -> Self {
        Self::NotFound(format!(
            "there is no project named {name:?}; see `keel project ls`, or `keel project restore` if an S3 tool removed it"
        ))
    }

    pub fn folder_has_no_certificate() -> Self {
        Self::Invalid(Invalid::Malformed(
            "a certificate proves one version of one file, and would say nothing of what is in a folder; to cite a folder, \
             run `keel snapshot create keel://PROJECT NAME`, and export keel://PROJECT@NAME/FOLDER",
        ))
    }

    /// For `map_err`: an IO error, with what was being attempted.
    pub fn io(what: impl fmt::Display) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { what: what.to_string(), cause }
    }
}

impl PrivacyError {
    fn class(&self) -> Class {
        match self {
            Self::NoKey
            | Self::WrongKey
            | Self::NoKeyring
            | Self::NotAccepted
            | Self::Renamed(_)
            | Self::WouldExpose
            | Self::HeirNotEnrolled
            | Self::RemovalLost(..)
            | Self::NotOwner => Class::Denied,
            Self::Undecryptable
            | Self::Malformed
            | Self::KeyringRolledBack
            | Self::Forgotten
            | Self::NoSuchFingerprint(_)
            | Self::NameChanged(_) => Class::Unverified,
            Self::SelfRemoval | Self::AddedKeys(_) | Self::InvalidHolders | Self::Bypassed => Class::Usage,
        }
    }
}

fn complaint(why: &Invalid) -> String {
    match why {
        Invalid::Malformed(flaw) => (*flaw).into(),
        why => format!("the request is not valid: {why}"),
    }
}

impl FailureReport {
    pub(crate) fn most_lack_content(&self) -> bool {
        let lacks = |said: &&ServerReport| said.server_error == ServerError::Declined(Declined::NoContent);
        2 * self.servers.iter().filter(lacks).count() > self.servers.len()
    }

    /// The error for a read that timed out, in a ring that tolerates this many faults. It is `Unverified` only if more
    /// servers than that lied, and no server gave an honest reason. Otherwise it is an outage, since so few liars
    /// cannot fail a read by themselves.
    pub(crate) fn into_failed_read(self, faults: usize) -> Error {
        let server_errors = || self.servers.iter().map(|entry| &entry.server_error);
        let liars =
            server_errors().filter(|server_error| matches!(server_error, ServerError::Lied(_))).count();
        let explained = server_errors().any(|server_error| {
            matches!(
                server_error,
                ServerError::Declined(_)
                    | ServerError::Stale(_)
                    | ServerError::Ahead
                    | ServerError::Retired
                    | ServerError::Diverged
                    | ServerError::Provisional
                    | ServerError::Denied
            )
        });
        if liars > faults && !explained { Error::Unverified(self) } else { Error::Unavailable(self) }
    }
}

impl FailureReport {
    /// Only a fresh read is refused for want of a quorum.
    fn cause(&self) -> &'static str {
        let says_so = |entry: &ServerReport| entry.server_error == ServerError::Declined(Declined::NoQuorum);
        if self.servers.iter().any(says_so) {
            ", since the ring has no quorum within reach (--newest reads what can still be proved)"
        } else {
            ""
        }
    }
}

impl fmt::Display for FailureReport {
    /// Servers with the same error are listed together.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut groups: Vec<(String, Vec<&str>)> = Vec::new();
        for entry in &self.servers {
            let server_error = entry.server_error.to_string();
            match groups.iter_mut().find(|(same, _)| *same == server_error) {
                Some((_, names)) => names.push(&entry.name),
                None => groups.push((server_error, vec![&entry.name])),
            }
        }
        let signatures = self.signatures.map(|(found, needed)| format!("{found} of {needed} signatures"));
        let groups = groups.iter().map(|(server_error, names)| match names.as_slice() {
            [name] => format!("{name} {server_error}"),
            names => format!("each of {} {server_error}", names.join(", ")),
        });
        let parts: Vec<_> = signatures.into_iter().chain(groups).collect();
        if parts.is_empty() {
            f.write_str("the ring has not taken it")
        } else {
            f.write_str(&parts.join("; "))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_honest_servers_answer_for_an_ended_epoch_is_an_outage_beside_a_liar_too() {
        let servers = [ServerError::Retired, ServerError::Lied(Invalid::NotFresh)].into_iter().zip(0..).map(
            |(server_error, id)| ServerReport { server: ServerId(id), name: id.to_string(), server_error },
        );
        let error = FailureReport { signatures: None, servers: servers.collect() }.into_failed_read(0);
        assert_eq!(error.class(), Class::Unavailable, "an outage was called a failed verification");
    }
}
