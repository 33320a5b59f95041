//! The records of automatic balancing: the administrators' policy, what the catalog's members observe, and what the
//! catalog decides. `docs/run/balancing.md` has the design, and the argument that liars gain nothing by it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

pub use super::decision::DecisionProof;
use crate::catalog::Record;
use crate::{Command, Committee, Epoch, Invalid, MemberChange, RingId, ServerId, Split, Time, extension};
use crate::{Order, Ruleset, Server, SiteId};

/// The most rings in one [`Observation`], which must fit in a request.
pub const OBSERVED_RINGS: usize = 1024;

/// The administrators' policy, under which the catalog splits rings and moves seats by itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// The catalog's committee when the policy was written. A decision is verified from this epoch on.
    pub catalog: Committee,
    /// While this is set, the catalog decides nothing new.
    pub paused: bool,
    pub limits: Limits,
    /// These servers are given no seat. An entry may stand for a [whole site](Self::whole_site).
    pub except: BTreeSet<ServerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// How often each member of the catalog measures the cluster.
    pub period_s: u32,
    /// A ring that applies more updates a second than this is split. One group takes as many before the next is used.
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
    /// The members of the rings that are only to be repaired. Only Keel 0.1 reported any, and its blocks must replay.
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

impl Default for Limits {
    fn default() -> Self {
        Self {
            period_s: 3,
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

    /// The period while a ring is being split or moved, since each step waits for new reports.
    pub fn brisk_period(&self) -> Duration {
        self.period() / 5
    }

    /// How many groups a load is spread over. It is given in thousandths of what one group takes before the next is used.
    /// Beyond that, each group gets two thirds of as much, so that a little growth moves nothing.
    pub fn groups_for(thousandths: u64) -> usize {
        if thousandths <= 1000 {
            1
        } else {
            (thousandths.saturating_mul(3).div_ceil(2000)).min(1 << 16) as usize
        }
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
    /// One that is not paused, and excepts no server.
    pub fn new(catalog: Committee, limits: Limits) -> Self {
        Self { catalog, paused: false, limits, except: BTreeSet::new() }
    }

    /// No server has such an id: the founders' count from 0, and later ones have their highest bit set.
    pub fn whole_site(site: SiteId) -> ServerId {
        ServerId(0x7fff_0000 | u32::from(site.0))
    }

    pub fn excepts(&self, server: &Server) -> bool {
        self.except.contains(&server.id)
            || self.catalog.ruleset >= Ruleset::V2 && self.except.contains(&Self::whole_site(server.site))
    }

    /// The policy that this command publishes, if any.
    pub fn published_by(command: &Command) -> Option<&Self> {
        let Command::Publish(records) = command else { return None };
        records
            .iter()
            .find_map(|(_, record)| if let Record::Policy(policy) = record { Some(&**policy) } else { None })
    }
}

impl Order {
    /// The policy that this order publishes or stands for, if any.
    pub fn policy(&self) -> Option<Policy> {
        match &self.command {
            Command::FoundingPolicy { catalog, .. } => {
                Some(Policy::new(catalog.committee(self.cluster), Limits::default()))
            }
            command => Policy::published_by(command).cloned(),
        }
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

/// Rule B4: the free space that a primary needs to join rings of this size.
pub fn room_to_copy(bytes: u64) -> u64 {
    bytes.saturating_mul(2).saturating_add(256 << 20)
}

/// The median of the figures that a ring's members report, or `None` if there are none. Of 2f+1 figures or more,
/// the median lies between two honest figures.
pub fn median<T: Ord + Copy>(figures: impl IntoIterator<Item = T>) -> Option<T> {
    let mut figures = Vec::from_iter(figures);
    figures.sort_unstable();
    figures.get(figures.len() / 2).copied()
}
