//! The records of automatic balancing: the administrators' policy, what the catalog's members observe, and what the
//! catalog decides. `docs/balancing.md` has the design, and the argument that liars gain nothing by it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::{Record, decision_key};
use crate::limits::ENTRY_BYTES;
use crate::{
    Answer, Blob, Certificate, Command, Committee, Epoch, Found, Invalid, MemberChange, Query, RingId,
    ServerId, Split,
};
use crate::{
    EpochChain, EpochChange, Order, Proof, ProvenOrder, Time, Verified, Verifier, encode, extension,
};

/// The most rings in one [`Observation`], which must fit in a request.
pub const OBSERVED_RINGS: usize = 1024;

/// The largest size of a proven order that carries a decision. A split's proven order must fit in the request that
/// announces the split, beside a certificate and two committees.
const PROVEN_ORDER_BYTES: usize = ENTRY_BYTES / 4 * 3;

/// The administrators' policy, under which the catalog splits rings and moves seats by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// The catalog's committee when the policy was written. A decision is verified from this epoch on.
    pub catalog: Committee,
    /// While this is set, the catalog decides nothing new.
    pub paused: bool,
    pub limits: Limits,
    /// These servers are given no seat.
    pub except: BTreeSet<ServerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// How often each member of the catalog measures the cluster.
    pub period_s: u32,
    /// A ring that applies more updates a second than this is split.
    pub ring_updates_per_s: u32,
    /// A ring whose versions take more bytes than this is split.
    pub ring_bytes: u64,
    /// No ring is split once the cluster has this many rings.
    pub most_rings: u32,
    /// How many rings may be moving at one time. The same number may be splitting.
    pub at_once: u32,
    /// A seat that has moved stays where it is for this long, unless its server dies.
    pub rest_s: u32,
    /// A server that has been silent for this long loses its seats. With `None`, no server ever does.
    pub replace_after_s: Option<u32>,
    /// Whether a ring may split among the files of any project, whatever its owners have set (rule S6).
    pub split_by_name: bool,
}

impl BorshSerialize for Limits {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.period_s, self.ring_updates_per_s, self.ring_bytes, self.most_rings, self.at_once, self.rest_s)
            .serialize(writer)?;
        extension::write(&self.replace_after_s, self.split_by_name, writer)
    }
}

impl BorshDeserialize for Limits {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (period_s, ring_updates_per_s, ring_bytes, most_rings, at_once, rest_s) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (replace_after_s, split_by_name) = extension::read(reader)?;
        Ok(Self {
            period_s,
            ring_updates_per_s,
            ring_bytes,
            most_rings,
            at_once,
            rest_s,
            replace_after_s,
            split_by_name,
        })
    }
}

/// What one member of the catalog found when it last surveyed the primaries.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Observation {
    /// The rings that are saving, and in which 2f+1 members have all the content.
    pub rings: BTreeMap<RingId, Measurement>,
    /// The free disk space that each primary reported. The figures are not verified.
    pub free_bytes: BTreeMap<ServerId, u64>,
    /// The primaries that did not answer, and that the other members of their rings do not hear either.
    pub silent: BTreeSet<ServerId>,
    /// The members of the rings that have had so many epochs that the rest must be kept for repairs.
    pub long_histories: BTreeSet<ServerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Measurement {
    pub epoch: Epoch,
    pub load: Load,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Load {
    /// The difference between [`crate::Header::updates`] in two certificates, for each second between them.
    pub updates_per_s: u32,
    /// The median of the sizes that the members report.
    pub bytes: u64,
}

/// The catalog's latest decision about one ring.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub change: Change,
    pub reason: Reason,
    /// The ring's load when the catalog decided.
    pub load: Load,
    pub time: Time,
    pub status: Status,
}

/// The only commands that a policy delegates to the catalog.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Split(Split),
    Seat(MemberChange),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reason {
    TooBusy,
    TooLarge,
    UnevenLoad,
    DeadServer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    Open,
    Done,
    /// The decision expired, or some other change to the ring came first.
    Abandoned,
}

/// The catalog's proof that it decided on a command. It completes a [`crate::ProvenOrder`] whose order is a policy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DecisionProof {
    pub command: Command,
    /// The catalog's epoch changes from [`Policy::catalog`] to the certificate's epoch. They are kept encoded, since a
    /// epoch change may hold a proven order, and decoding must not nest without bound.
    pub epoch_changes: Blob,
    pub certificate: Certificate,
    /// The Merkle proof that answers [`Query::Latest`] for the ring's decision record.
    pub proof: Proof,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            period_s: 10,
            ring_updates_per_s: 2000,
            ring_bytes: 1_000_000_000_000,
            most_rings: OBSERVED_RINGS as u32,
            at_once: 8,
            rest_s: 600,
            replace_after_s: Some(3600),
            split_by_name: false,
        }
    }
}

impl Limits {
    pub fn period(&self) -> Duration {
        Duration::from_secs(self.period_s.into())
    }

    pub fn rest(&self) -> Duration {
        Duration::from_secs(self.rest_s.into())
    }

    pub fn replace_after(&self) -> Option<Duration> {
        self.replace_after_s.map(|seconds| Duration::from_secs(seconds.into()))
    }

    pub fn check(&self) -> Result<(), Invalid> {
        let flaw =
            if [self.period_s, self.ring_updates_per_s, self.at_once].contains(&0) || self.ring_bytes == 0 {
                "a policy's period, its limits for a ring and its moves at once must be above 0"
            } else if self.most_rings as usize > OBSERVED_RINGS {
                "a policy may allow at most 1024 rings"
            } else if self.rest_s < self.period_s
                || self.replace_after_s.is_some_and(|seconds| seconds < self.period_s)
            {
                "a policy's rest, and its wait for a silent server, must last at least one period"
            } else {
                return Ok(());
            };
        Err(Invalid::Malformed(flaw))
    }
}

impl Policy {
    /// The policy that this command publishes, if any.
    pub fn published_by(command: &Command) -> Option<&Self> {
        let Command::Publish(records) = command else { return None };
        records
            .iter()
            .find_map(|(_, record)| if let Record::Policy(policy) = record { Some(&**policy) } else { None })
    }

    /// Whether the catalog's epoch changes since this policy fill half of a proven order. Once the administrators
    /// sign the policy again, proofs no longer need those epoch changes.
    pub fn is_due_for_renewal(&self, catalog: &[EpochChange]) -> bool {
        let needed =
            catalog.iter().filter(|change| change.ends().is_ok_and(|epoch| epoch >= self.catalog.epoch));
        needed.map(|epoch_change| encode(epoch_change).len()).sum::<usize>() > PROVEN_ORDER_BYTES / 2
    }
}

impl Change {
    pub fn ring(&self) -> RingId {
        match self {
            Self::Split(Split { ring, .. }) | Self::Seat(MemberChange { ring, .. }) => *ring,
        }
    }

    pub fn into_command(self) -> Command {
        match self {
            Self::Split(split) => Command::Split(split),
            Self::Seat(member_change) => Command::ChangeMembers(member_change),
        }
    }
}

impl DecisionProof {
    pub fn new(command: Command, Answer { epoch_changes, certificate, proof }: Answer) -> Self {
        Self { command, epoch_changes: encode(&epoch_changes).into(), certificate, proof }
    }

    /// Whether one of this proof's epoch changes begins this epoch of the catalog, with these keys.
    pub(crate) fn passes_through(&self, catalog: &Committee) -> bool {
        let begins_it = |epoch_change: &EpochChange| match epoch_change {
            EpochChange::Handover { successors, .. } => successors.contains(catalog),
            EpochChange::Recovery(it) => {
                matches!(it.command(), Command::Recover { next, .. } if **next == *catalog)
            }
        };
        self.catalog_epoch_changes().is_ok_and(|all| all.iter().any(begins_it))
    }

    /// Whether these administrators ordered each of the catalog's recoveries in this proof.
    pub(crate) fn stays_under(&self, appointment: Option<crate::Hash>) -> bool {
        self.catalog_epoch_changes().is_ok_and(|all| {
            all.iter().filter_map(EpochChange::recovery_order).all(|it| it.order.appointment == appointment)
        })
    }

    /// Decodes the catalog's epoch changes. It refuses a split, or a recovery that carries a decision: the catalog
    /// has neither, and verifying them could recurse without bound.
    fn catalog_epoch_changes(&self) -> Result<Vec<EpochChange>, Invalid> {
        let is_plain = |epoch_change: &EpochChange| match epoch_change {
            EpochChange::Handover { split, .. } => split.is_none(),
            EpochChange::Recovery(proven_order) => proven_order.decision.is_none(),
        };
        let epoch_changes = borsh::from_slice::<Vec<EpochChange>>(&self.epoch_changes).ok();
        epoch_changes
            .filter(|all| all.iter().all(is_plain))
            .ok_or(Invalid::Malformed("these are not the catalog's epochs"))
    }
}

impl Verifier {
    /// Verifies that the catalog decided on a command under the policy that `order` publishes, and returns the
    /// command. `order` and `decision` are both parts of `proven_order`.
    pub(crate) fn decision<'a>(
        &self,
        proven_order: &ProvenOrder,
        order: Verified<&Command>,
        decision @ DecisionProof { command, .. }: &'a DecisionProof,
    ) -> Result<Verified<&'a Command>, Invalid> {
        let policy = Policy::published_by(order.into_inner()).filter(|policy| !policy.paused);
        let policy = policy.ok_or(Invalid::Malformed("a decision rests on no policy"))?;
        // Otherwise the administrators who were retired could recover the policy's committee.
        if policy.catalog.appointment != proven_order.rotations.last().map(Order::digest) {
            return Err(Invalid::Malformed("the policy lapsed when the administrators changed"));
        }
        let (Command::Split(Split { ring, .. }) | Command::ChangeMembers(MemberChange { ring, .. })) =
            command
        else {
            return Err(Invalid::Malformed("a policy allows only splits and moves"));
        };
        let mut catalog = EpochChain::new(policy.catalog.clone().into());
        let epoch_changes = decision.catalog_epoch_changes()?;
        if encode(proven_order).len() > PROVEN_ORDER_BYTES {
            return Err(Invalid::Malformed(
                "the catalog has had too many epochs since the policy was signed",
            ));
        }
        catalog.extend(self, &epoch_changes)?;
        // An epoch chain skips an epoch change of an earlier epoch without verifying it, so such changes could be
        // padding.
        if catalog.since(policy.catalog.epoch).len() != epoch_changes.len() {
            return Err(Invalid::Malformed("a decision's proof holds epochs that it does not need"));
        }
        let certificate = self.certificate(catalog.committee(), decision.certificate.clone())?;
        let found = certificate.lookup(&Query::Latest(decision_key(*ring)), &decision.proof)?.into_inner();
        let Found::Version(Some(version)) = found else { return Err(UNDECIDED) };
        match Record::from_metadata(&version.metadata) {
            Some(Record::Decision(decision)) if decision.status == Status::Open => {
                (decision.change.into_command() == *command).then_some(Verified(command)).ok_or(UNDECIDED)
            }
            _ => Err(UNDECIDED),
        }
    }
}

const UNDECIDED: Invalid = Invalid::Malformed("the catalog did not decide this");

/// The median of the figures that a ring's members report, or `None` if there are none. Of 2f+1 figures or more,
/// the median lies between two honest figures.
pub fn median<T: Ord + Copy>(figures: impl IntoIterator<Item = T>) -> Option<T> {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable();
    figures.get(figures.len() / 2).copied()
}
