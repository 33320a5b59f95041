//! An order that proves its own authority, for when the catalog cannot be asked.
//!
//! A cluster's id commits to its founding administrators. A mandate opens that commitment, and then
//! shows each change of administrators since. So it can be checked knowing only the id.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::Record;
use crate::{Administrators, ClusterId, Command, Hash, Invalid, Order, Seating, Verified, Verifier};

/// The founding document, with all but the administrators reduced to a hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    pub administrators: Administrators,
    pub layout: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mandate {
    pub charter: Charter,
    /// The orders that published new administrators, oldest first.
    pub rotations: Vec<Order>,
    pub order: Order,
}

impl Charter {
    pub fn cluster(&self) -> ClusterId {
        ClusterId(Hash::of("keel/founding/1", self))
    }
}

impl Mandate {
    pub fn seating(&self) -> Option<&Seating> {
        if let Command::Seat(seating) = &self.order.command { Some(seating) } else { None }
    }

    /// Each set of administrators that it names, the founders first. The last one signed the order.
    pub fn generations(&self) -> impl Iterator<Item = &Administrators> {
        std::iter::once(&self.charter.administrators).chain(self.rotations.iter().filter_map(appointed))
    }
}

fn appointed(rotation: &Order) -> Option<&Administrators> {
    let Command::Publish(records) = &rotation.command else { return None };
    records.iter().find_map(|(_, record)| match record {
        Record::Administrators(administrators) => Some(administrators),
        _ => None,
    })
}

impl Verifier {
    pub fn mandate<'a>(
        &self,
        cluster: ClusterId,
        mandate: &'a Mandate,
    ) -> Result<Verified<&'a Command>, Invalid> {
        if mandate.charter.cluster() != cluster {
            return Err(Invalid::Cluster);
        }
        let mut administrators = &mandate.charter.administrators;
        for rotation in &mandate.rotations {
            self.order(cluster, administrators, rotation)?;
            administrators = appointed(rotation).ok_or(Invalid::Malformed("a rotation appoints nobody"))?;
            self.order(cluster, administrators, rotation)?;
        }
        self.order(cluster, administrators, &mandate.order)
    }
}
