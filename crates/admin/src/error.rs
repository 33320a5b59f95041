//! Why a job failed.

use keel_client::Class;
use keel_proof::RingId;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("could not sign the order: {0}")]
    Signing(String),
    #[error("{server} refused the order: {why}")]
    Refused { server: String, why: String },
    #[error("the catalog did not take it: {0}")]
    Catalog(keel_client::Error),
    #[error(
        "someone has changed the catalog's record {0:?} since this command read it; run this command again"
    )]
    Changed(String),
    #[error("the order has expired, or another order came first; run this command again")]
    Outdated,
    #[error(
        "ring {ring} has no server to take the seat of {leaver}; add a primary at a site where the ring has no other member"
    )]
    NoJoiner { ring: RingId, leaver: String },
    #[error(
        "ring {0} has no quorum, so it cannot hand over; bring its members back, or run `keel admin recover`"
    )]
    NoQuorum(RingId),
    #[error(
        "ring {ring}: no answer from {silent}; bring them back, or name them with --lost if they are gone for good"
    )]
    Unaccounted { ring: RingId, silent: String },
    #[error(
        "ring {0}: the catalog knows of a later epoch than any server that answers; bring back a member of that epoch"
    )]
    BehindTheCatalog(RingId),
    #[error(
        "ring {0}: another recovery of it is under way, or has ended; run this command again to finish it"
    )]
    Rival(RingId),
    #[error(
        "ring {0}: it had changed its members, and saves of its new members may be lost; run this command again to see the plan"
    )]
    Riskier(RingId),
    #[error(
        "ring {0}: a survivor has lost its state or its key since the plan, so saves may be lost; run this command again to see the plan"
    )]
    FewerWitnesses(RingId),
    #[error("ring {0}: no member that has any of its data is left, so there is nothing to recover from")]
    NoSurvivor(RingId),
    #[error(
        "ring {ring}: no server in the cluster has any of its data. Its members {removed} were removed. If they \
         have backups, see \"After a restore from backups\" in docs/run/runbook.md"
    )]
    OnlyRemoved { ring: RingId, removed: String },
    #[error(
        "ring {ring}: no server can take the seat of {removed}, which was removed and must stay out; add a primary at a \
         site where the ring has no other with `keel admin add`, start it, and run this command again"
    )]
    SeatOfRemoved { ring: RingId, removed: String },
    #[error(
        "the catalog seems to have been recovered by retired administrators, and this profile cannot recover it again yet. \
         If they have added servers, give those to `keel admin add` here. If they have run `rotate`, have them run it again \
         for the administrators of this profile. Then run this command again"
    )]
    LostRotation,
    #[error(
        "the catalog has stopped, and {0} shows that retired administrators have recovered it. If they have, and have added \
         servers, give those to `keel admin add` here. If that is a lie, name its server with --lost. Then run this command again"
    )]
    RivalCatalog(String),
    #[error(
        "ring {0}: a ring needs primaries at four sites, and fewer answer; add new ones with `keel admin add`, which works without the catalog, start them, and name only the lost servers of their sites"
    )]
    TooFewSites(RingId),
    #[error("ring {0}: another job has changed its members meanwhile; run this command again")]
    Overtaken(RingId),
    #[error(
        "ring {0} obeys other administrators than the order's; run `keel admin announce`, and then this again"
    )]
    OtherAdministrators(RingId),
    #[error(
        "ring {ring}: {server} lacks the content of {versions} versions. If its disk is nearly full, add space or another \
         server, and run this again. Otherwise no member gives it them: keep the servers that left running. If every \
         server that had those versions is gone, they are lost"
    )]
    Lacking { ring: RingId, server: String, versions: u64 },
    #[error(
        "ring {ring} still needs the copy on {leaver}: {why}. Keep {leaver} running, see `keel status`, and run this \
         command again"
    )]
    StillNeeded { ring: RingId, leaver: String, why: String },
    #[error("ring {ring} cannot be split: {why}")]
    Unsplittable { ring: RingId, why: &'static str },
    #[error("ring {ring}: gave up waiting for {what}; it is safe to run this command again")]
    Stuck { ring: RingId, what: String },
    #[error(
        "these rings are not at level {level} yet: {rings}; see `keel status`, and run this command again once they save"
    )]
    BelowLevel { level: keel_proof::Ruleset, rings: String },
    #[error(
        "only an enrolled user can take or end a turn, and this profile is not one; run `keel admin invite NAME`, \
         and `keel login` with that invitation under another KEEL_HOME"
    )]
    NotEnrolled,
}

/// It is no `source`, since the message has it already.
impl From<keel_client::Error> for Error {
    fn from(error: keel_client::Error) -> Self {
        Self::Catalog(error)
    }
}

impl Error {
    /// What kind of failure this is, which decides a command's exit code.
    pub fn class(&self) -> Class {
        match self {
            Self::Signing(_) => Class::Local,
            Self::Catalog(error) => error.class(),
            Self::Refused { .. } | Self::NotEnrolled => Class::Denied,
            Self::Unsplittable { .. } => Class::Usage,
            Self::Changed(_)
            | Self::Outdated
            | Self::Rival(_)
            | Self::Riskier(_)
            | Self::FewerWitnesses(_)
            | Self::Overtaken(_)
            | Self::OtherAdministrators(_) => Class::Conflict,
            Self::NoJoiner { .. }
            | Self::NoQuorum(_)
            | Self::BelowLevel { .. }
            | Self::Unaccounted { .. }
            | Self::LostRotation
            | Self::RivalCatalog(_)
            | Self::BehindTheCatalog(_)
            | Self::NoSurvivor(_)
            | Self::OnlyRemoved { .. }
            | Self::SeatOfRemoved { .. }
            | Self::TooFewSites(_)
            | Self::Lacking { .. }
            | Self::StillNeeded { .. }
            | Self::Stuck { .. } => Class::Unavailable,
        }
    }
}
