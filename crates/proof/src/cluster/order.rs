//! What the administrators may order. An order needs a threshold of their keys.
//!
//! ⚠ Whoever has seen a signed order can submit it, at a moment of their choice. So an order names the administrators
//! under whom it applies, the state that it was planned on, and when it was planned (rules O1 and O2).

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Position;
use crate::catalog::{Project, Record};
use crate::limits::{ORDER_LIFETIME, ORDER_SIGNATURES};
use crate::reconciliation::Reconciliation;
use crate::{ClusterId, Hash, Invalid, PublicKey, SecretKey, Signature, Verified, Verifier, VersionNumber};
use crate::{Committee, Epoch, Header, Key, KeyRange, Member, RingId, Server, ServerId, SiteId, Time};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Administrators {
    pub keys: BTreeSet<PublicKey>,
    pub threshold: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Writes records to the catalog. Each record names the version that it replaces, or 0, so the order cannot be
    /// replayed.
    Publish(Vec<(VersionNumber, Record)>),
    ChangeMembers(MemberChange),
    /// Stops the members from voting in this epoch for good (rule F1).
    Fence {
        ring: RingId,
        epoch: Epoch,
    },
    /// Follows a fence: the ring goes on from the header `last`, with the committee `next`.
    Recover {
        last: Box<Header>,
        next: Box<Committee>,
        /// As in [`Reservation`]. By it a user can tell whether `last` includes what the user has seen (rule F3).
        position: Option<Position>,
    },
    Split(Split),
    SetOwner(SetOwner),
    SetCap(SetCap),
    Reserve(Box<Reservation>),
    Reconcile(Reconciliation),
    /// Nobody signs this. It stands in a [`DecisionProof`](crate::balance::DecisionProof) that only proves a later committee
    /// of the catalog to this ring (rule E7).
    MoveAnchor(RingId),
    /// Confirms the members that this ring's plain projects have in this era (rule W24).
    ConfirmPlainProjects {
        ring: RingId,
        era: crate::Era,
    },
    /// Nobody signs this, since the cluster's id commits to it: the [first policy](crate::Founding::policy_order) of a
    /// cluster that was founded with several groups (rule E10).
    FoundingPolicy {
        /// The hash of the founding document.
        document: Hash,
        catalog: crate::RingPlan,
    },
    /// Raises the cluster's level by one, for good (rule E11). The catalog obeys it first, and then every other ring.
    RaiseLevel(crate::Ruleset),
}

/// Asks a fenced epoch's members to agree on its one successor, before the [`Command::Recover`] for it is sent (rule
/// F4). This is a ballot of Paxos, with the administrators as proposers and the members as acceptors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reservation {
    pub attempt: u32,
    /// Each attempt has two orders. The first only shuts out earlier attempts. The second, which is firm, is sent if
    /// no member has a firm one for another successor. Later attempts must then take up this successor.
    pub is_firm: bool,
    pub last: Header,
    pub next: Committee,
    /// Where `last` was prepared, unless it is the header that the epoch builds on.
    pub position: Option<Position>,
    /// Whether too few members survived to be sure that `last` includes every save.
    pub may_lose_saves: bool,
}

/// Makes a user an owner of a project, whose owners may all be gone. Nobody else's right changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetOwner {
    /// The whole record, so that an administrator with no network can check which project the id stands for.
    pub project: Project,
    pub owner: PublicKey,
    pub expires: Time,
    /// The only user whose request may carry the order. A request expires within minutes, so the order ends with the run
    /// that was to deliver it.
    pub submitter: PublicKey,
}

/// The administrators limit how much a project may hold. See [`crate::Cap`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetCap {
    /// The whole record, as in [`SetOwner`].
    pub project: Project,
    /// `None` lifts the cap.
    pub bytes: Option<u64>,
    /// Empty. Only the [first rules](crate::first_rules) read each ring's share of `bytes` here.
    pub shares: Vec<(KeyRange, u64)>,
    /// Of two orders, the one that expires later prevails.
    pub expires: Time,
}

/// A ring's permanent record that it has applied a [`SetOwner`]. Every user with a right in the project can read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Takeover {
    /// The order's digest.
    pub order: Hash,
    pub owner: PublicKey,
    pub time: Time,
}

/// Orders a ring to give its upper keys to a child ring with the same members.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split {
    pub ring: RingId,
    /// The order applies only while this is the ring's range, and so only once.
    pub range: KeyRange,
    /// The child ring's first key. With `None`, the ring splits near the middle of its files.
    pub at: Option<Key>,
    /// Whether the ring may choose a key among the files of any project (rule S6). A decision of the catalog goes by its
    /// policy instead.
    pub by_name: bool,
    pub expires: Time,
}

impl BorshSerialize for Split {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.ring, &self.range).serialize(writer)?;
        crate::extension::write(&self.at, self.by_name, writer)?;
        self.expires.serialize(writer)
    }
}

impl BorshDeserialize for Split {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (ring, range) = BorshDeserialize::deserialize_reader(reader)?;
        let (at, by_name) = crate::extension::read(reader)?;
        Ok(Self { ring, range, at, by_name, expires: Time::deserialize_reader(reader)? })
    }
}

/// Orders a ring to change its members, once all the joiners have copied its data.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberChange {
    pub ring: RingId,
    /// The order applies only while this is the ring's [`Committee::seating`], and so only once. The members alone
    /// would not do, since a seat can move back.
    pub seating: Option<Hash>,
    /// The members that the order replaces, in their order.
    pub from: Vec<ServerId>,
    /// The next members, with the home member first.
    pub to: Vec<NextMember>,
    pub expires: Time,
}

/// A future member, without its voting key. The server supplies that key when it joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NextMember {
    pub server: ServerId,
    pub site: SiteId,
    pub identity: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub cluster: ClusterId,
    /// The administrators under whom the order applies, as in [`Committee::appointment`]. Its signers may be among
    /// the next administrators too, so their keys alone would not show this.
    pub appointment: Option<Hash>,
    /// When the order was planned. No administrator signs an order that is dated ahead.
    pub planned: Time,
    pub command: Command,
    pub signatures: Vec<(PublicKey, Signature)>,
}

impl Reservation {
    /// The order of the attempts to end one epoch, whatever their eras. Two that have one number and differ in their successors never rank the same.
    pub fn rank(&self) -> (Epoch, u32, Hash) {
        (
            Epoch(self.next.epoch.0 % crate::consensus::committee::EPOCHS_AN_ERA),
            self.attempt,
            self.successor(),
        )
    }

    /// The digest of what is reserved.
    pub fn successor(&self) -> Hash {
        Self::successor_of(&self.last, &self.next)
    }

    pub fn successor_of(last: &Header, next: &Committee) -> Hash {
        Hash::of("keel/reservation/1", &(last, next))
    }

    pub fn recovery(&self) -> Command {
        let Self { last, next, position, .. } = self.clone();
        Command::Recover { last: Box::new(last), next: Box::new(next), position }
    }
}

impl MemberChange {
    pub fn applies_to(&self, committee: &Committee, time: Time) -> bool {
        self.is_for(committee) && time <= self.expires
    }

    pub fn is_for(&self, committee: &Committee) -> bool {
        (self.ring, self.seating) == (committee.ring, committee.seating())
            && committee.servers().eq(self.from.iter().copied())
    }

    /// Whether this move changes only the seating, and so withdraws the ring's other moves (rule F8).
    pub fn keeps_members(&self) -> bool {
        self.to.iter().map(|next_member| next_member.server).eq(self.from.iter().copied())
    }

    pub fn joiners(&self) -> impl Iterator<Item = &NextMember> {
        self.to.iter().filter(|next_member| !self.from.contains(&next_member.server))
    }

    pub fn leavers(&self) -> impl Iterator<Item = ServerId> {
        self.from
            .iter()
            .copied()
            .filter(|server| self.to.iter().all(|next_member| next_member.server != *server))
    }
}

impl From<Member> for NextMember {
    fn from(Member { server, site, identity, .. }: Member) -> Self {
        Self { server, site, identity }
    }
}

impl From<&Server> for NextMember {
    fn from(&Server { id: server, site, identity, .. }: &Server) -> Self {
        Self { server, site, identity }
    }
}

impl Split {
    pub fn applies_to(&self, committee: &Committee, time: Time) -> bool {
        self.is_for(committee) && time <= self.expires
    }

    pub fn is_for(&self, committee: &Committee) -> bool {
        (self.ring, &self.range) == (committee.ring, &committee.range)
    }
}

impl NextMember {
    pub fn voting_with(self, voting: PublicKey) -> Member {
        Member { server: self.server, site: self.site, identity: self.identity, voting }
    }
}

impl Order {
    /// An order of the founders that is dated at the end of time, for tests. `keel admin sign` refuses it, so all
    /// else uses [`crate::Directory::order`].
    pub fn new(cluster: ClusterId, command: Command) -> Self {
        Self { cluster, appointment: None, planned: Time(u64::MAX), command, signatures: Vec::new() }
    }

    /// The last time at which a server acts on this order. A recovery has none: it is a link in its ring's epoch
    /// chain, which must verify for ever.
    pub fn expires(&self) -> Option<Time> {
        match &self.command {
            Command::Publish(_)
            | Command::Fence { .. }
            | Command::Reserve(_)
            | Command::Reconcile(_)
            | Command::RaiseLevel(_)
            | Command::ConfirmPlainProjects { .. } => Some(self.planned + ORDER_LIFETIME),
            Command::ChangeMembers(MemberChange { expires, .. })
            | Command::Split(Split { expires, .. })
            | Command::SetOwner(SetOwner { expires, .. })
            | Command::SetCap(SetCap { expires, .. }) => Some(*expires),
            Command::Recover { .. } | Command::MoveAnchor(_) | Command::FoundingPolicy { .. } => None,
        }
    }

    pub fn has_expired(&self, time: Time) -> bool {
        self.expires().is_some_and(|expires| expires < time)
    }

    /// Whether something that a ring stamped with the time `done` came after this order was planned. A stamp that is
    /// later than `now` was left by a jump of the clocks, and shows nothing.
    pub fn predates(&self, done: Time, now: Time) -> bool {
        self.planned < done && done <= now
    }

    pub fn digest(&self) -> Hash {
        Hash::of("keel/order/2", &(self.cluster, self.appointment, self.planned, &self.command))
    }

    pub fn signed_by(mut self, administrator: &SecretKey) -> Self {
        self.signatures.push((administrator.public(), administrator.sign(&self.digest())));
        self
    }
}

impl Verifier {
    pub fn order<'a>(
        &self,
        cluster: ClusterId,
        administrators: &Administrators,
        order: &'a Order,
    ) -> Result<Verified<&'a Command>, Invalid> {
        if order.cluster != cluster {
            return Err(Invalid::Cluster);
        }
        // Without this limit, anyone who relays an order could pad it, and rings keep orders in their epoch chains
        // for good.
        if order.signatures.len() > ORDER_SIGNATURES {
            return Err(Invalid::Malformed("an order has too many signatures"));
        }
        let digest = order.digest();
        let mut signers = BTreeSet::new();
        for (key, signature) in &order.signatures {
            if administrators.keys.contains(key) && signers.insert(key) {
                self.signature(key, &digest, signature)?;
            }
        }
        let (found, needed) = (signers.len(), usize::from(administrators.threshold.max(1)));
        if found < needed {
            Err(Invalid::TooFewSigners { found, needed })
        } else {
            Ok(Verified(&order.command))
        }
    }
}
