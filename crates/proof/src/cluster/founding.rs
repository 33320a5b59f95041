//! The founding document: the root of all trust. A cluster's id is its hash, which clients pin.
//!
//! It holds the first layout as well as the first catalog, so a cluster can start without asking anyone.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Administrators, ClusterId, Committee, Epoch, Hash, KeyRange, Member, PublicKey, RingId};
use crate::{Command, Era, FoundingSummary, Order, Ruleset, ServerId, SiteId, Time, View, extension};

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
    /// The level at which the cluster began.
    pub fn first_level(&self) -> Ruleset {
        let catalog = self.rings.iter().find(|plan| plan.ring == RingId::CATALOG);
        catalog.map_or(Ruleset::FIRST_LEVEL, |plan| plan.ruleset.max(Ruleset::FIRST_LEVEL))
    }

    /// Whether the catalog proves its layout and its projects from copies (rule Q13). Level 3 cannot check such a proof, so a
    /// document with one has a later mark.
    pub fn began_with_open_records(&self) -> bool {
        self.first_level() >= Ruleset::V4
    }

    /// Rule E11: the level of the oldest clients that the cluster serves at this level. It is the one before, if the cluster
    /// has been at that. Whatever those clients could not verify waits until this has risen.
    pub fn oldest_clients(&self, level: Ruleset) -> Ruleset {
        Ruleset(level.0.saturating_sub(1)).max(self.first_level())
    }

    pub fn cluster(&self) -> ClusterId {
        self.founding_summary().cluster()
    }

    pub fn founding_summary(&self) -> FoundingSummary {
        let document = Hash::of("keel/layout/1", self);
        let layout = match self.balancing_catalog() {
            Some(catalog) => layout_with_policy(document, catalog),
            None => document,
        };
        FoundingSummary { administrators: self.administrators.clone(), layout }
    }

    /// Rule E10: what stands for a signed policy, if the cluster balances from its founding.
    pub fn policy_order(&self) -> Option<Order> {
        let catalog = self.balancing_catalog()?.clone();
        let command = Command::FoundingPolicy { document: Hash::of("keel/layout/1", self), catalog };
        Some(Order { planned: Time(0), ..Order::new(self.cluster(), command) })
    }

    /// The catalog, if a second group has enough sites for a ring. With one group there is nothing to place.
    fn balancing_catalog(&self) -> Option<&RingPlan> {
        let mut primaries = BTreeMap::<SiteId, usize>::new();
        for server in self.servers.iter().filter(|server| server.role == Role::Primary) {
            *primaries.entry(server.site).or_default() += 1;
        }
        let has_several_groups = primaries.values().filter(|count| **count > 1).count() >= 4;
        let catalog = self.rings.iter().find(|plan| plan.ring == RingId::CATALOG);
        catalog.filter(|plan| has_several_groups && plan.ruleset >= Ruleset::V3)
    }
}

fn layout_with_policy(document: Hash, catalog: &RingPlan) -> Hash {
    Hash::of("keel/layout/2", &(document, catalog))
}

impl FoundingSummary {
    /// Whether this is the founding's [own order](Founding::policy_order). No part of that is left to whoever relays it.
    pub(crate) fn commits_to(&self, order: &Order) -> bool {
        let Command::FoundingPolicy { document, catalog } = &order.command else { return false };
        let plain = Order { planned: Time(0), ..Order::new(self.cluster(), order.command.clone()) };
        *order == plain && self.layout == layout_with_policy(*document, catalog)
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
            tail: Default::default(),
        }
    }
}
