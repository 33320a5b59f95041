//! The catalog's records. Each is a file of [`ProjectId::CATALOG`] with empty content and the record in
//! its metadata, so reads, listings, proofs and secondaries all work on the catalog unchanged.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::balance::{Decision, Policy};
use crate::device::{Device, Devices};
use crate::group::{Group, Inviter, Membership};
use crate::limits::ENTRY_BYTES;
use crate::reconciliation::Reconciled;
use crate::removal::Removal;
use crate::{Administrators, Answer, Blob, Committee, Cut, Invalid, Key, Metadata, Op, ProjectId, PublicKey};
use crate::{EpochChange, Hash, RingId, RingPlan, Server, ServerId, Site, SiteId, Time, encode};

const LABEL: &str = "record";
const CALL_LABEL: &str = "call";

/// The records under this prefix are those that amend a [`crate::Directory`].
pub const LAYOUT: &str = "layout/";

pub const RINGS: &str = "layout/rings/";

pub const USERS: &str = "users/";

pub const DEVICES: &str = "devices/";

pub const PEOPLE: &str = "people/";

pub const PROJECTS: &str = "projects/";

pub const REMOVALS: &str = "removals/";

pub const INVITATIONS: &str = "invitations/";

pub const GROUPS: &str = "groups/";

pub const MEMBERSHIPS: &str = "members/";

/// The latest [`Decision`] about each ring is under this prefix.
pub const DECISIONS: &str = "balance/decisions/";

/// The large kinds are boxed. Otherwise a frame full of the smallest kind would take 27 times its size in memory.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Administrators(Administrators),
    Site(Site),
    Server(Server),
    Ring(RingPlan),
    User(User),
    Project(Project),
    /// Replaces the record of a server that was removed. The server's id and its key are never used again.
    Departure(Server),
    Announcement(Box<Announcement>),
    /// The order that appointed this generation of administrators. The catalog keeps it so that proven orders can
    /// include it. It is kept encoded, since an order holds records, and decoding must not nest without bound.
    Rotation {
        generation: u64,
        order: Blob,
    },
    Invitation(Box<Invitation>),
    Removal(Removal),
    Group(Group),
    Membership(Membership),
    Policy(Box<Policy>),
    /// The encoded order that published the policy. The catalog keeps it so that proven orders can include it.
    PolicyOrder(Blob),
    Decision(Box<Decision>),
    Nomination(Nomination),
    /// Whether a new project is private, unless its creator says otherwise. Without this record it is not.
    PrivateByDefault(bool),
    Reconciled(Reconciled),
    Device(Box<Device>),
    Devices(Devices),
    Turn(Turn),
}

/// An operator's word that these servers may be stopped. The catalog has one such record, so sites take turns (rule E12).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Turn {
    pub holder: PublicKey,
    pub servers: BTreeSet<ServerId>,
    pub until: Time,
}

impl Turn {
    /// A turn that nobody ends keeps the other sites waiting for at most this long.
    pub const LONGEST: Duration = Duration::from_secs(12 * 3600);

    pub fn is_too_long_at(&self, time: Time) -> bool {
        self.until > time + Self::LONGEST + crate::limits::CLOCK_TOLERANCE
    }

    /// `holder` is her record. A revoked user's turn has ended, and so has one that was taken while the catalog's time was far ahead.
    pub fn lasts_at(&self, time: Time, holder: Option<&Record>) -> bool {
        let is_enrolled = matches!(holder, Some(Record::User(user)) if !user.revoked);
        is_enrolled && time < self.until && !self.is_too_long_at(time)
    }

    /// Whether the other may take this turn's place while it lasts.
    pub fn is_renewed_by(&self, other: &Self) -> bool {
        (self.holder, &self.servers) == (other.holder, &other.servers)
    }
}

/// The first step of a change of administrators (rule O4). It gives no power, but it lets those in office confirm the
/// change. So it is never withdrawn or replaced, and is open until they have left office.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Nomination {
    /// Those in office, as in [`Committee::appointment`].
    pub appointment: Option<Hash>,
    pub nominees: Administrators,
}

/// The newest epoch of a ring that the catalog has been shown. A client that knows it accepts no earlier epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub committee: Committee,
    /// Empty, unless the catalog wrote this under the first rules.
    pub cuts: Vec<Cut>,
}

/// Whoever holds the ticket's secret may enrol one key under this name. The catalog has one for each name, so a new
/// invitation ends the one before, and none is ever left over.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Invitation {
    pub ticket: PublicKey,
    pub name: String,
    /// Set to zero when the invitation is used or withdrawn.
    pub expires: Time,
    /// `None` if the administrators issued it.
    pub inviter: Option<Inviter>,
    /// The administrators who issued it, as in [`Committee::appointment`]. It ends when they are replaced. A manager's
    /// invitation does not use this.
    pub appointment: Option<Hash>,
}

impl Invitation {
    /// This invitation, once it is used or withdrawn.
    pub fn ended(self) -> Self {
        Self { expires: Time(0), ..self }
    }

    pub fn is_ended(&self) -> bool {
        self.expires == Time(0)
    }

    /// Whether it can be used at this time, under these administrators. A manager's also needs its manager in office.
    pub fn is_open(&self, time: Time, appointment: Option<Hash>) -> bool {
        !self.is_ended()
            && time <= self.expires
            && (self.inviter.is_some() || self.appointment == appointment)
    }

    pub fn is_into(&self, group: PublicKey) -> bool {
        self.inviter.is_some_and(|inviter| inviter.group == group)
    }
}

/// An enrolled user, who may create projects.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct User {
    pub key: PublicKey,
    pub name: String,
    pub revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Project {
    pub id: ProjectId,
    pub name: String,
    pub home: SiteId,
    pub faults: u8,
    pub owner: PublicKey,
    /// The salt from which the id was hashed. The catalog computes the id again, so nobody can claim another
    /// project's id.
    pub salt: u64,
    pub restored: Option<Restoration>,
}

/// In the record of a project that was closed and has been restored, perhaps under another name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restoration {
    /// The name from which the id was hashed.
    pub first_name: String,
    /// The attempt that closed it, as in [`crate::removal::Closure`].
    pub closed_in: u64,
}

/// Added to the length of a project's name if a [`Restoration`] follows the name. No earlier record can have it.
const RESTORED: u32 = 1 << 31;

impl BorshSerialize for Project {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, name, home, faults, owner, salt, restored } = self;
        (id, name.len() as u32 + if restored.is_some() { RESTORED } else { 0 }).serialize(writer)?;
        writer.write_all(name.as_bytes())?;
        restored.iter().try_for_each(|restored| restored.serialize(writer))?;
        (home, faults, owner, salt).serialize(writer)
    }
}

impl BorshDeserialize for Project {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, length) = <(ProjectId, u32)>::deserialize_reader(reader)?;
        let name = String::deserialize_reader(&mut (length % RESTORED).to_le_bytes().chain(&mut *reader))?;
        let restored = (length >= RESTORED).then(|| Restoration::deserialize_reader(reader)).transpose()?;
        let (home, faults, owner, salt) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { id, name, home, faults, owner, salt, restored })
    }
}

/// A catalog record with its proof, which a ring can verify knowing only the founding document.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fact {
    pub path: String,
    /// The answer to [`crate::Query::Latest`] for that path, with the catalog's epoch changes since its founding.
    pub answer: Answer,
}

impl Fact {
    /// The operations that import this record into a ring, in order. One is enough, unless the catalog has had more
    /// epochs than fit in a request.
    pub fn into_imports(mut self) -> Vec<Op> {
        let mut ops = self.answer.take_early_epoch_changes();
        ops.push(Op::Import(Box::new(self)));
        ops
    }
}

impl Answer {
    /// For an answer of the catalog with its epoch changes since its founding: leaves only as many as fit in a
    /// request, and returns the operations that show a ring the earlier ones.
    pub fn take_early_epoch_changes(&mut self) -> Vec<Op> {
        let epoch = self.certificate.header.epoch;
        self.epoch_changes.retain(|change| change.ends().is_ok_and(|ended| ended < epoch));
        let mut runs = in_runs(std::mem::take(&mut self.epoch_changes));
        self.epoch_changes = runs.pop_if(|run| encode(run).len() <= ENTRY_BYTES / 2).unwrap_or_default();
        runs.into_iter().map(Op::FollowCatalog).collect()
    }
}

/// Cuts epoch changes into runs that each fit in a request.
pub fn in_runs(epoch_changes: Vec<EpochChange>) -> Vec<Vec<EpochChange>> {
    let (mut runs, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for epoch_change in epoch_changes {
        let size = encode(&epoch_change).len();
        match runs.last_mut().filter(|_| bytes + size <= ENTRY_BYTES / 2) {
            Some(run) => run.push(epoch_change),
            None => {
                runs.push(vec![epoch_change]);
                bytes = 0;
            }
        }
        bytes += size;
    }
    runs
}

impl Project {
    pub fn new(ring: RingId, name: &str, home: SiteId, faults: u8, owner: PublicKey, salt: u64) -> Self {
        Self {
            id: ProjectId::new(ring, name, &owner, salt),
            name: name.to_owned(),
            home,
            faults,
            owner,
            salt,
            restored: None,
        }
    }

    /// The name under which the project was created.
    pub fn first_name(&self) -> &str {
        self.restored.as_ref().map_or(&self.name, |restored| &restored.first_name)
    }

    pub fn into_private(self) -> Self {
        Self { id: self.id.into_private(), ..self }
    }

    /// Refuses a project that the catalog would not take, whatever its state.
    pub fn check(&self) -> Result<(), Invalid> {
        let (name, ring) = (&self.name, self.id.born_in());
        if !is_plain_name(name) || !is_plain_name(self.first_name()) {
            return Err(Invalid::Malformed(
                "a project's name has 1 to 63 of a-z, 0-9, '.', '_' and '-', and starts with a letter or digit",
            ));
        }
        let public_id = ProjectId::new(ring, self.first_name(), &self.owner, self.salt);
        if ring == RingId::CATALOG || ![public_id, public_id.into_private()].contains(&self.id) {
            return Err(Invalid::Malformed("a project's id is not made from its name and owner"));
        }
        Ok(())
    }
}

/// Whether a name is safe in an address, in a file name and on a terminal.
pub fn is_plain_name(name: &str) -> bool {
    let plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit();
    name.len() <= 63 && name.starts_with(plain) && name.chars().all(|c| plain(c) || "._-".contains(c))
}

impl Record {
    pub fn key(&self) -> Key {
        match self {
            Self::Administrators(_) => administrators_key(),
            Self::Site(site) => key(format!("{LAYOUT}sites/{}", site.id)),
            Self::Server(server) | Self::Departure(server) => key(format!("{LAYOUT}servers/{}", server.id)),
            Self::Announcement(announcement) => announcement_key(announcement.committee.ring),
            Self::Rotation { generation, .. } => rotation_key(*generation),
            Self::Nomination(it) => key(format!("{LAYOUT}nominations/{}", Hash::of("keel/nomination/1", it))),
            Self::Invitation(invitation) => invitation_key(&invitation.name),
            Self::Reconciled(_) => reconciled_key(),
            Self::Policy(_) => policy_key(),
            Self::Turn(_) => turn_key(),
            Self::PrivateByDefault(_) => private_by_default_key(),
            Self::PolicyOrder(_) => policy_order_key(),
            Self::Decision(decision) => decision_key(decision.change.ring()),
            Self::Removal(removal) => removal_key(removal.project),
            Self::Ring(plan) => ring_key(plan.ring),
            Self::User(user) => user_key(&user.key),
            Self::Device(device) => device_key(&device.key()),
            Self::Devices(devices) => devices_key(&devices.person),
            Self::Project(project) => project_key(&project.name),
            Self::Group(group) => group_key(&group.key()),
            Self::Membership(membership) => membership_key(&membership.group, &membership.user),
        }
    }

    pub fn to_metadata(&self) -> Metadata {
        Metadata::from([(LABEL.to_owned(), encode(self).into())])
    }

    /// `None` also for a kind that a later level has added, which readers pass over.
    pub fn from_metadata(metadata: &Metadata) -> Option<Self> {
        crate::extension::value(metadata.get(LABEL)?).ok()
    }

    /// The metadata of the save that claims a project's name. It has the token of the call that makes the claim, if
    /// there is one.
    pub fn to_claim(&self, token: Option<Hash>) -> Metadata {
        let mut metadata = self.to_metadata();
        metadata.extend(token.map(|token| (CALL_LABEL.to_owned(), encode(&token).into())));
        metadata
    }
}

/// The token in a claim: see [`Record::to_claim`].
pub fn token_of_claim(metadata: &Metadata) -> Option<Hash> {
    borsh::from_slice(metadata.get(CALL_LABEL)?).ok()
}

pub fn administrators_key() -> Key {
    key(format!("{LAYOUT}administrators"))
}

pub fn rotation_key(generation: u64) -> Key {
    key(format!("{LAYOUT}rotations/{generation}"))
}

pub fn private_by_default_key() -> Key {
    key("defaults/private".into())
}

pub fn turn_key() -> Key {
    key("turn".into())
}

pub fn policy_key() -> Key {
    key(format!("{LAYOUT}policy"))
}

pub fn policy_order_key() -> Key {
    key("balance/order".into())
}

pub fn decision_key(ring: RingId) -> Key {
    key(format!("{DECISIONS}{ring}"))
}

pub fn ring_key(ring: RingId) -> Key {
    key(format!("{RINGS}{ring}"))
}

pub fn announcement_key(ring: RingId) -> Key {
    key(format!("{LAYOUT}epochs/{ring}"))
}

/// The name is hashed, since it may be longer than a path.
pub fn invitation_key(name: &str) -> Key {
    key(format!("{INVITATIONS}{}", Hash::of("keel/invitation/1", &name)))
}

pub fn user_key(user: &PublicKey) -> Key {
    key(format!("{USERS}{user}"))
}

pub fn device_key(device: &PublicKey) -> Key {
    key(format!("{DEVICES}{device}"))
}

pub fn devices_key(person: &PublicKey) -> Key {
    key(format!("{PEOPLE}{person}"))
}

pub fn group_key(group: &PublicKey) -> Key {
    key(format!("{GROUPS}{group}"))
}

pub fn membership_key(group: &PublicKey, user: &PublicKey) -> Key {
    key(format!("{MEMBERSHIPS}{group}/{user}"))
}

pub fn project_key(name: &str) -> Key {
    key(format!("{PROJECTS}{name}"))
}

pub fn reconciled_key() -> Key {
    key(format!("{LAYOUT}reconciled"))
}

/// The prefix of every [`removal_key`].
pub fn removals_key() -> Key {
    key(REMOVALS.into())
}

pub fn removal_key(project: ProjectId) -> Key {
    key(format!("{REMOVALS}{project}"))
}

fn key(path: String) -> Key {
    Key::new(ProjectId::CATALOG, path)
}
