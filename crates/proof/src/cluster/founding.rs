//! The founding document: the root of all trust. A cluster's id is its hash, which clients pin.
//!
//! It holds the first layout as well as the first catalog, so a cluster can start without asking anyone.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Administrators, ClusterId, Committee, Epoch, Hash, KeyRange, Member, PublicKey, RingId};
use crate::{Era, FoundingSummary, Ruleset, ServerId, SiteId, Time, View, extension};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Founding {
    pub name: String,
    pub time: Time,
    pub administrators: Administrators,
    pub sites: Vec<Site>,
    pub servers: Vec<Server>,
    /// The first rings, including [`RingId::CATALOG`].
    pub rings: Vec<RingPlan>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Site {
    pub id: SiteId,
    pub name: String,
    /// The usual round trip to each other site. It is configured and not measured, so no liar can inflate it.
    pub round_trips_ms: Vec<(SiteId, u16)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Server {
    pub id: ServerId,
    pub name: String,
    pub site: SiteId,
    pub role: Role,
    /// `host:port`.
    pub address: String,
    pub identity: PublicKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    Primary,
    Secondary,
}

/// A ring's first members, beginning with the home member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RingPlan {
    pub ring: RingId,
    /// As in [`Committee::appointment`].
    pub appointment: Option<Hash>,
    pub ruleset: Ruleset,
    pub members: Vec<Member>,
}

impl BorshSerialize for RingPlan {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { ring, appointment, ruleset, members } = self;
        ring.serialize(writer)?;
        extension::write(appointment, *ruleset, writer)?;
        members.serialize(writer)
    }
}

impl BorshDeserialize for RingPlan {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let ring = BorshDeserialize::deserialize_reader(reader)?;
        let (appointment, ruleset) = extension::read(reader)?;
        let members = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { ring, appointment, ruleset, members })
    }
}

impl Founding {
    pub fn cluster(&self) -> ClusterId {
        self.founding_summary().cluster()
    }

    pub fn founding_summary(&self) -> FoundingSummary {
        FoundingSummary {
            administrators: self.administrators.clone(),
            layout: Hash::of("keel/layout/1", self),
        }
    }
}

impl RingPlan {
    pub fn committee(&self, cluster: ClusterId) -> Committee {
        Committee {
            cluster,
            ring: self.ring,
            epoch: Epoch(0),
            range: KeyRange::born_in(self.ring),
            first_view: View(0),
            recovered_from: None,
            ruleset: self.ruleset,
            era: Era(0),
            appointment: self.appointment,
            is_provisional: false,
            seated: None,
            anchor: None,
            members: self.members.clone(),
        }
    }
}
