//! An update as its author signs it, and its possible outcomes.
//!
//! A request's id is the hash of the request without its signature, and a retry sends the same request again.
//! Receipts are not covered by the id, so they can be renewed without making a second request.

use std::ops::RangeInclusive;
use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::after::After;
use crate::balance::Observation;
use crate::bundle::Bundled;
use crate::call::{Action, Call, Effect};
use crate::catalog::{Fact, Invitation};
use crate::content::Content;
use crate::device::Device;
use crate::first_rules::{GiveRoom, QuotaShares, TakeRoom};
use crate::grant::GrantChange;
use crate::group::Membership;
use crate::guard::Guarded;
use crate::lease::{LeaseChange, Rival};
use crate::limits::{INLINE_BYTES, KEYRING_ENTRY_BYTES, METADATA_BYTES, PATH_BYTES};
use crate::overlap::Extending;
use crate::propagation::ProjectChange;
use crate::provided::{Clash, Provided, Stamp};
use crate::publication::{Publish, Stage};
use crate::records::metadata_bytes;
use crate::removal::{FreezeProof, History, Settlement};
use crate::room::{GiveCredit, HoldRoom, ShowAccount};
use crate::snapshot::{self, Cite, SnapshotId, TakeSnapshot};
use crate::{
    Answer, Attested, Committee, EpochChange, ProjectId, ProvenOrder, RingId, Setting, Signature, Time,
    Verified, Verifier, VersionNumber,
};
use crate::{
    Blob, ClusterId, Deletion, Epoch, Hash, Invalid, Key, Metadata, Move, OfferedKey, Order, PublicKey,
    Receipt, RequestId, Ruleset, SecretKey,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub cluster: ClusterId,
    pub author: PublicKey,
    pub expires: Time,
    /// Tells apart two requests that are otherwise the same.
    pub nonce: u64,
    /// The file. For an operation on a whole project or ring, any key in that project or ring, which only picks the
    /// ring.
    pub key: Key,
    pub op: Op,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Op {
    Save {
        condition: Condition,
        content: Content,
        metadata: Metadata,
    },
    Delete {
        condition: Condition,
    },
    /// An owner sets users' rights, in the project's first ring. `None` takes a right away.
    Share {
        grants: Vec<(PublicKey, Option<Right>)>,
    },
    /// Brings one of the catalog's records into the ring: a new project, a revoked user, a user's membership
    /// of a group, or a decision on a removal.
    Import(Box<Fact>),
    /// Carries the administrators' order.
    Order(Box<Order>),
    /// A member that lost its vote log asks, under its identity key, to end this epoch for a new key.
    Rekey {
        epoch: Epoch,
        voting: OfferedKey,
    },
    /// A server that has copied the ring's data asks, under its identity key, for the seat it was given. If the
    /// order keeps the members, any of them asks, and `voting` is ignored (rule F8).
    Join {
        proven_order: Box<ProvenOrder>,
        epoch: Epoch,
        voting: OfferedKey,
    },
    /// Brings the ring up to date with the catalog's epochs, when they are too many for one import.
    FollowCatalog(Vec<EpochChange>),
    /// Shows the catalog a ring's epoch changes since its last announcement. Anyone may submit it.
    Announce {
        ring: RingId,
        epoch_changes: Vec<EpochChange>,
    },
    /// Enrols this key as a user. The request names an invitation's record and is signed with its ticket, and the key
    /// has signed that ticket.
    Enrol(OfferedKey),
    /// One attempt of an S3 operation.
    Call(Box<Call>),
    /// An owner changes these settings and no others, in the project's first ring.
    Configure(Vec<Setting>),
    /// An owner removes one old version of the file.
    Erase(VersionNumber),
    /// An owner freezes this ring's part of a project, so that it can be removed.
    Freeze(History),
    /// A member asks, under its identity key, for the split that the administrators have ordered.
    Split(Box<ProvenOrder>),
    /// A member of the catalog names, under its identity key, its voting keys for this epoch and the next few.
    NextKeys(Vec<OfferedKey>),
    /// Shows a ring every change of administrators. That ends the epoch in which the retired administrators had
    /// authority. Anyone may submit it.
    Appoint(Vec<Order>),
    /// Retired. Like [`Op::Configure`], with each ring's share of the quota.
    ConfigureRings(Vec<Setting>, QuotaShares),
    /// A member says, under its identity key, that this change follows the entry `after` in the log of the
    /// project's first ring.
    Vouch {
        after: u64,
        change: ProjectChange,
    },
    /// An owner shows the catalog the next ring that has frozen the project whose record is at the request's key.
    /// The last ring commits the removal, and frees the name.
    Remove(Box<FreezeProof>),
    /// A writer has the catalog cancel the attempt for which a ring has frozen the project.
    CancelRemoval(Box<FreezeProof>),
    /// Carries the administrators' order to give the project an owner, to its first ring. The order names who may submit it.
    SetOwner(Box<ProvenOrder>),
    /// Moves all of these files, or none.
    Move(Vec<Move>),
    /// Like [`Op::Share`], and also appends an entry to the project's keyring, if `position` is the keyring's next
    /// position.
    AppendToKeyring {
        position: u64,
        entry: Blob,
        grants: Vec<(PublicKey, Option<Right>)>,
    },
    /// A group's manager invites a new user into the group. An invitation that has ended withdraws the group's open one.
    Invite(Box<Invitation>),
    /// A group's manager adds a user to the group, or removes a member.
    SetMember(Membership),
    /// Carries the administrators' order that sets the project's cap, to its first ring. Anyone may submit it.
    SetCap(Box<ProvenOrder>),
    /// A member of the catalog reports, under its identity key, the state in which it found the rings and the
    /// primaries.
    Observe(Box<Observation>),
    /// Brings into the ring the page of the catalog's log that follows the entry `after`. Anyone may submit it.
    ImportNews {
        after: u64,
        answer: Box<Answer>,
    },
    /// A member says, under its identity key, that this is the catalog's first committee under the ring's
    /// administrators.
    VouchForCatalog(Box<Committee>),
    /// A change of rights, settings or a group, unless a later one has come first. Clients send each of those this way.
    Guarded(Box<Guarded>),
    /// Retired for [`Op::GiveCredit`].
    GiveRoom(Box<GiveRoom>),
    /// Retired for [`Op::ShowAccount`].
    TakeRoom(Box<TakeRoom>),
    /// A writer has this ring keep room for one of her requests.
    HoldRoom(HoldRoom),
    /// Shows a ring an order for a project's owner or cap, before the project's first ring applies it. Anyone may submit it.
    Foretell(Box<ProvenOrder>),
    /// A member asks, under its identity key, to end this epoch and go on under later rules, up to the first level
    /// (rule E5).
    RaiseRules {
        epoch: Epoch,
        ruleset: Ruleset,
    },
    /// As [`Op::Remove`], but the last ring has the project closed, and not erased.
    Close(Box<FreezeProof>),
    /// An owner has the catalog restore a closed project, or have it erased.
    Settle(Box<Settlement>),
    /// A writer has this ring give credit to another of the project's rings. A member may, while the ring is closed.
    GiveCredit(Box<GiveCredit>),
    /// A writer, or a member of either ring, shows this ring the account of another of the project's rings.
    ShowAccount(Box<ShowAccount>),
    /// An owner names the project's present state, in its first ring.
    TakeSnapshot(Box<TakeSnapshot>),
    /// An owner removes the snapshot of this name, in the project's first ring. The name is never used again.
    RemoveSnapshot(String),
    /// An owner records what a folder of a snapshot holds, in the project's first ring.
    Cite(Box<Cite>),
    /// A writer begins a publication of the paths that start with the request's.
    BeginPublication,
    Stage(Box<Stage>),
    /// Makes all the changes that a publication has staged, or none.
    Publish(Publish),
    /// Ends a publication, and changes no file.
    AbandonPublication(RequestId),
    Extending(Box<Extending>),
    /// A member ends the epoch, to give the ring a later committee of the catalog as its anchor (rule E7).
    MoveAnchor(Box<ProvenOrder>),
    /// A snapshot's author tells the project's first ring that every ring has taken its part (rule N7).
    ConfirmSnapshot {
        snapshot: Box<SnapshotId>,
        is_one_instant: bool,
    },
    /// A reader has the ring confirm one entry of its state, for a certificate file. It changes nothing (rule W23).
    Attest(Box<Attested>),
    /// An owner tells the project's first ring that snapshots have had these names. Any that it still has stay (rule N9).
    RetireSnapshotNames(Vec<String>),
    /// A member says, under its identity key, that a recovery under earlier rules may have lost the saves between these times
    /// (rule N5).
    VouchForLoss(Time, Time),
    /// Tells the catalog that this project has had a snapshot under the free name at the request's key (rule N8). The author
    /// is an enrolled user, or else a member of this ring.
    KeepName(ProjectId, Option<RingId>),
    After(Box<After>),
    /// A recovery key makes this user an owner, in the project's first ring. The fact is her record in the catalog (rule W25).
    Recover {
        owner: PublicKey,
        enrolment: Box<Fact>,
    },
    /// An owner confirms the project's members, in its first ring (rule W24).
    ConfirmMembers {
        /// The era in which she read them in each ring, as for [`snapshot::era_at`].
        eras: Vec<(String, crate::Era)>,
    },
    /// Carries the administrators' order that confirms the members of the ring's plain projects. Anyone may submit it.
    ConfirmPlainProjects(Box<ProvenOrder>),
    Provided(Box<Provided>),
    /// A writer has this ring check that nothing in it clashes with a path of another ring. It changes no file (rule X9).
    ClearName(String),
    /// In the catalog, adds a device to a person (rule W27). Anyone may submit it.
    AddDevice(Box<Device>),
    /// In the catalog, one of a person's devices ends this one of hers.
    EndDevice(PublicKey),
    /// In the catalog, a manager of the group that enrolled this person revokes her.
    EndPerson(PublicKey),
    /// An owner gives or takes away a grant, in the project's first ring (rule W28).
    Grant(Box<GrantChange>),
    /// Deletes all of these files, or none (rule X11).
    DeleteFiles(Vec<Deletion>),
    Bundled(Box<Bundled>),
    /// A writer takes, renews or ends a lease (rule X12).
    Lease(Box<LeaseChange>),
    /// Carries the administrators' order to go on to the next level (rule E11). Anyone may submit it.
    RaiseLevel(Box<ProvenOrder>),
    /// A member's request at [`Ruleset::MADE_UP`], which stands for an operation that a later level adds.
    MadeUp,
}

/// What must be true of a file for a save or a delete to apply. Otherwise the outcome is a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    Always,
    /// The file never existed, or its latest version is a delete.
    Absent,
    /// The latest version, which may be a delete or 0, has this number.
    Version(VersionNumber),
}

/// Rights are ordered by their numbers, and encoded by their places. From `Read` on, each includes those below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = false)]
pub enum Right {
    Read = 3,
    Write = 4,
    Own = 5,
    /// A recovery key's grant, which allows [`Op::Recover`] and nothing else. A lookup of a user's right never gives it.
    Recover = 0,
    /// She may add files where her [grants](crate::grant) say. She is a guest.
    Add = 2,
    /// She may read or write only where her grants say.
    Guest = 1,
}

impl Right {
    /// Whether it only stands for grants, which do not let her read the whole project.
    pub fn is_a_guests(self) -> bool {
        matches!(self, Self::Guest | Self::Add)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedRequest {
    pub request: Request,
    pub signature: Signature,
    /// Keel 0.1 signed a request that named a version for one epoch and one history of its ring. Nothing reads these
    /// now, and new requests have zeros. They are kept so that old blocks decode and verify.
    pub retired: [u64; 3],
}

/// A request in a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub signed: SignedRequest,
    /// For content that is too large to travel with its block: the receipts of 2f+1 members, sorted by server (rule
    /// X2).
    pub receipts: Vec<Receipt>,
}

/// The key under which a ring keeps a request's outcome. The expiry comes first, so new outcomes are close together
/// in the map, and the expired outcomes form one range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RequestKey {
    pub expires: Time,
    pub id: RequestId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The version that the update made, or 0 for an operation that makes none.
    Saved(VersionNumber),
    /// The condition failed against this latest version.
    Conflict {
        latest: VersionNumber,
        live: bool,
    },
    /// A delete found nothing to delete. The number is that of the earlier delete, or 0.
    Absent(VersionNumber),
    Refused(Refusal),
    /// What a call did.
    Applied(Effect),
    /// What an earlier attempt of a call did. This attempt changed nothing.
    Repeated(Effect),
}

impl Outcome {
    /// Whether the request took effect, so that the ring keeps any content that it names.
    pub fn is_applied(self) -> bool {
        matches!(self, Self::Saved(_) | Self::Applied(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("there is no such project")]
    NoProject,
    #[error("you lack the right to do this; ask an owner of the project")]
    Denied,
    #[error("it would take the project over its quota; see `keel project show`")]
    Quota,
    #[error("it no longer applies to the ring's present state")]
    Outdated,
    #[error("it is not a valid operation here")]
    Invalid,
    #[error("the latest version cannot be erased; delete or replace the file first")]
    Latest,
    #[error("the project still has files; delete them first")]
    NotEmpty,
    #[error("the project still keeps old versions")]
    HasHistory,
    #[error("the project is being removed")]
    Frozen,
    #[error("someone changed the project while it was being removed, so it stays")]
    Cancelled,
    #[error("there is no such upload; it may have been completed or aborted")]
    NoUpload,
    #[error("the ring has split, and no longer holds all of these paths; run the command again")]
    SpansRings,
    #[error("another change of the same thing came first; run the command again")]
    Overtaken,
    #[error("you have changed the project faster than its rings can follow; wait a minute")]
    TooOften,
    #[error("the file has had 999,999,999 versions, which is the most; save it under another name")]
    TooManyVersions,
    #[error(
        "a recovery is not finished yet; try again later, or ask an administrator to run `keel admin recover` again"
    )]
    Provisional,
    #[error(
        "a snapshot has that version, and never changes; see `keel snapshot ls`, and remove the snapshot first"
    )]
    InSnapshot,
    #[error("the project has snapshots; see `keel snapshot ls`, and remove them first")]
    HasSnapshots,
    #[error("the project has, or once had, a snapshot of that name; a name is never used twice")]
    SnapshotNameUsed,
    #[error("there is no such snapshot; see `keel snapshot ls`")]
    NoSnapshot,
    #[error("that is more files, or more of their names and metadata, than can be published at once")]
    TooMuchToPublish,
    #[error(
        "a removed project had snapshots under that name, whose addresses must never mean other files; choose another name"
    )]
    ProjectNameKept,
    #[error("the project has just been split, and its rings still count each other's files; try again soon")]
    Shedding,
    #[error("a change that must come before it has not applied")]
    Early,
    #[error(
        "a recovery may have lost changes to this project, so it is closed to all but its owners, and takes no snapshot and no \
         private file, until one of its owners runs `keel project confirm` for it"
    )]
    Unconfirmed,
    #[error("another path has changed, on which the update rests; try again")]
    Guard,
    #[error("a file and a folder cannot share a name")]
    Clash(Clash),
    #[error("another of the project's rings holds part of that name, and has not cleared it; try again")]
    Uncleared(Stamp),
    #[error("the link has no room left for a file of that size; ask whoever made it for another")]
    LinkFull,
    #[error(transparent)]
    Leased(Rival),
    #[error("its lock has lapsed, so another site may have taken it")]
    Lapsed,
    #[error("the project has 65,536 locks in one ring, which is the most")]
    TooManyLeases,
    #[error(
        "a guest may neither save nor move a symbolic link, or a name that cannot be downloaded, as one with .. in it"
    )]
    LeadsOut,
    /// Levels after the first number their new reasons here, so that the clients of the level before can read the outcome.
    #[error(
        "the cluster has a rule against it that this version of Keel does not know (number {0}); upgrade Keel"
    )]
    Later(u16),
}

/// The form that is shown to people: `ID@EXPIRY`.
impl fmt::Display for RequestKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.id, self.expires.0)
    }
}

impl FromStr for RequestKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(id, expires): (&str, &str)| {
            Some(Self { id: RequestId(id.parse().ok()?), expires: Time(expires.parse().ok()?) })
        };
        text.split_once('@').and_then(parse).ok_or("a request is 64 hex digits, an @, and a number")
    }
}

impl Op {
    /// Whether a batch under these rules may hold this operation.
    pub fn is_valid_under(&self, ruleset: Ruleset) -> bool {
        match self {
            Self::MadeUp => ruleset == Ruleset::MADE_UP,
            _ => self.rulesets().contains(&ruleset.min(Ruleset::NEWEST)),
        }
    }

    /// A retired operation keeps its place and its bytes, so that old blocks still decode.
    pub fn rulesets(&self) -> RangeInclusive<Ruleset> {
        match self {
            Self::RaiseLevel(_) => Ruleset::FIRST_LEVEL..=Ruleset::NEWEST,
            Self::Guarded(guarded) => guarded.op.rulesets(),
            Self::Freeze(History::Keep) | Self::Close(_) | Self::Settle(_) => Ruleset::V1..=Ruleset::NEWEST,
            Self::ConfigureRings(..) | Self::GiveRoom(_) | Self::TakeRoom(_) => Ruleset::V0..=Ruleset::V0,
            Self::Configure(changes) if changes.iter().any(|it| matches!(it, Setting::SplitByName(_))) => {
                Ruleset::V1..=Ruleset::NEWEST
            }
            Self::Call(call) if matches!(call.action, Action::CompleteFromPart { .. }) => {
                Ruleset::V1..=Ruleset::NEWEST
            }
            Self::GiveCredit(_) | Self::ShowAccount(_) | Self::MoveAnchor(_) => Ruleset::V1..=Ruleset::NEWEST,
            Self::TakeSnapshot(_)
            | Self::RemoveSnapshot(_)
            | Self::Cite(_)
            | Self::BeginPublication
            | Self::Stage(_)
            | Self::Publish(_)
            | Self::AbandonPublication(_)
            | Self::Extending(_) => Ruleset::V1..=Ruleset::NEWEST,
            Self::ConfirmSnapshot { .. }
            | Self::Attest(_)
            | Self::RetireSnapshotNames(_)
            | Self::KeepName(..)
            | Self::VouchForLoss(..) => Ruleset::V2..=Ruleset::NEWEST,
            Self::After(_) | Self::Recover { .. } => Ruleset::V3..=Ruleset::NEWEST,
            Self::Bundled(_) => Ruleset::V3..=Ruleset::NEWEST,
            Self::Lease(change) if change.path.is_empty() => Ruleset::V4..=Ruleset::NEWEST,
            Self::Provided(_) | Self::ClearName(_) | Self::Lease(_) => Ruleset::V3..=Ruleset::NEWEST,
            Self::ConfirmMembers { .. } | Self::ConfirmPlainProjects(_) => Ruleset::V3..=Ruleset::NEWEST,
            Self::AddDevice(_) | Self::EndDevice(_) | Self::EndPerson(_) | Self::Grant(_) => {
                Ruleset::V3..=Ruleset::NEWEST
            }
            Self::DeleteFiles(_) | Self::Freeze(History::EraseFiles) => Ruleset::V3..=Ruleset::NEWEST,
            _ => Ruleset::V0..=Ruleset::NEWEST,
        }
    }

    /// Whether a signed request with this operation is encoded with [`SignedRequest::retired`]. The list is closed.
    fn has_retired_fields(&self) -> bool {
        let names = |condition: &Condition| matches!(condition, Condition::Version(number) if number.0 > 0);
        match self {
            Self::Save { condition, .. } | Self::Delete { condition } => names(condition),
            Self::Erase(_) | Self::Move(_) => true,
            Self::Call(call) => match &call.action {
                Action::Save { condition, .. }
                | Action::Delete { condition }
                | Action::DeleteUnversioned { condition } => names(condition),
                other => matches!(other, Action::Erase(_) | Action::RollBack { .. }),
            },
            _ => false,
        }
    }
}

impl Request {
    pub fn id(&self) -> RequestId {
        RequestId(Hash::of("keel/request/1", self))
    }

    pub fn request_key(&self) -> RequestKey {
        RequestKey { expires: self.expires, id: self.id() }
    }

    pub fn sign(self, author: &SecretKey) -> SignedRequest {
        let signature = author.sign(&self.id().0);
        SignedRequest { request: self, signature, retired: [0; 3] }
    }

    /// The content that the request saves, if any.
    pub fn content(&self) -> Option<Content> {
        match self.op.plain() {
            Op::Save { content, .. } => Some(*content),
            Op::Call(call) => call.action.content(),
            Op::Stage(stage) => stage.content,
            _ => None,
        }
    }

    /// Whether the request adds a name or metadata to the state. Deletes do not count, since only they can free a disk.
    pub fn adds_a_name(&self) -> bool {
        match self.op.plain() {
            Op::Move(_) | Op::Stage(_) | Op::Publish(_) => true,
            Op::Call(call) => call.action.metadata().is_some(),
            _ => self.content().is_some(),
        }
    }

    /// The content that is small enough to travel with this request's block, if any.
    pub fn inline_content(&self) -> Option<Content> {
        self.content().filter(|content| content.size <= INLINE_BYTES)
    }

    /// The content that is too large for a block and needs receipts, if any.
    pub fn large_content(&self) -> Option<Content> {
        self.content().filter(|content| content.size > INLINE_BYTES)
    }

    pub fn metadata(&self) -> Option<&Metadata> {
        match self.op.plain() {
            Op::Save { metadata, .. } => Some(metadata),
            Op::Call(call) => call.action.metadata(),
            Op::Stage(stage) => Some(&stage.metadata),
            _ => None,
        }
    }

    /// Refuses a request that no ring would take, whatever its state.
    pub fn check_shape(&self) -> Result<(), Invalid> {
        if self.key.path.len() > PATH_BYTES {
            return Err(Invalid::Malformed("a path may have at most 1024 bytes"));
        }
        if let Op::Provided(provided) = &self.op {
            provided.check_shape()?;
        }
        if matches!(&self.op, Op::ClearName(name) if name.len() > PATH_BYTES) {
            return Err(Invalid::Malformed("a path may have at most 1024 bytes"));
        }
        if let Op::Move(moves) = self.op.plain() {
            Move::check_shape(moves, &self.key.path)?;
        }
        if let Op::Lease(change) = &self.op {
            change.check_shape(&self.key.path)?;
        }
        if let Op::DeleteFiles(files) = &self.op {
            Deletion::check_shape(files, &self.key.path)?;
        }
        if let Op::TakeSnapshot(take) = &self.op {
            snapshot::check_name(&take.name)?;
        }
        if matches!(&self.op, Op::Cite(cite) if cite.folder.len() > PATH_BYTES) {
            return Err(Invalid::Malformed("a folder's path may have at most 1024 bytes"));
        }
        if matches!(&self.op, Op::AppendToKeyring { entry, .. } if entry.len() > KEYRING_ENTRY_BYTES) {
            return Err(Invalid::Malformed("an entry of a keyring may have at most 48 KiB"));
        }
        if matches!(&self.op, Op::Guarded(guarded) if guarded.op.subjects().is_none()) {
            return Err(Invalid::Malformed("only a change of rights, settings or a group may be guarded"));
        }
        // Only the administrators raise the rules further (rule E11).
        if let Op::RaiseRules { ruleset, .. } = self.op
            && ruleset > Ruleset::FIRST_LEVEL
        {
            return Err(Invalid::Ruleset(ruleset));
        }
        let needs_path = match self.op.plain() {
            Op::Save { .. } | Op::Delete { .. } | Op::Stage(_) => true,
            Op::Call(call) => !matches!(call.action, Action::Configure(_) | Action::Recall | Action::Cancel),
            _ => false,
        };
        if needs_path && self.key.path.is_empty() {
            return Err(Invalid::Malformed("a file needs a path"));
        }
        if self.common_start().is_some() && self.large_content().is_none() {
            return Err(Invalid::Malformed("only a save of large content extends a version"));
        }
        if self.metadata().is_some_and(|metadata| metadata_bytes(metadata) > METADATA_BYTES) {
            return Err(Invalid::Malformed("metadata may have at most 4096 bytes"));
        }
        if self.inline_content().is_some_and(|content| content.depth != 0) {
            return Err(Invalid::Malformed("small content is a single chunk"));
        }
        Ok(())
    }
}

/// What an author signs.
fn signed_digest(id: RequestId, retired: [u64; 3]) -> Hash {
    if retired == [0; 3] { id.0 } else { Hash::of("keel/request-for-epoch/1", &(id, retired)) }
}

impl BorshSerialize for SignedRequest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.request, &self.signature).serialize(writer)?;
        if self.request.op.has_retired_fields() { self.retired.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for SignedRequest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (request, signature) = <(Request, Signature)>::deserialize_reader(reader)?;
        let retired =
            if request.op.has_retired_fields() { <[u64; 3]>::deserialize_reader(reader)? } else { [0; 3] };
        Ok(Self { request, signature, retired })
    }
}

impl Verifier {
    /// Checks a request's shape and signature, and returns its key.
    pub fn request(
        &self,
        cluster: ClusterId,
        signed: &SignedRequest,
    ) -> Result<Verified<RequestKey>, Invalid> {
        let request = &signed.request;
        if request.cluster != cluster {
            return Err(Invalid::Cluster);
        }
        request.check_shape()?;
        let key = request.request_key();
        self.signature(&request.author, &signed_digest(key.id, signed.retired), &signed.signature)?;
        Ok(Verified(key))
    }

    /// Checks these entries' signatures as a batch, so that [`Self::request`] later finds them in the cache.
    pub fn preverify<'a>(&self, entries: impl IntoIterator<Item = &'a Entry>) -> Result<(), Invalid> {
        let claim = |Entry { signed, .. }: &Entry| {
            (signed.request.author, signed_digest(signed.request.id(), signed.retired), signed.signature)
        };
        self.signatures(entries.into_iter().map(claim).collect())
    }
}
