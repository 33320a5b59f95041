//! What the rings show the administrators after a recovery that may have lost saves, and the order by which they bring
//! the catalog into line (rules W16 and W17).

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::{Project, Record};
use crate::group::Membership;
use crate::removal::Removal;
use crate::{Era, ProjectId, PublicKey, RingId, VersionNumber};

/// The parts of a ring's *register*: its copy of what the catalog has decided. All of it was public in the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Register {
    Projects,
    Revocations,
    /// The removals from groups that the catalog's log lacks.
    LostRemovals,
}

/// An entry of a ring's register.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Registered {
    Project(Box<RegisteredProject>),
    Revocation(PublicKey),
    /// The membership as the catalog has it.
    LostRemoval(Membership),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegisteredProject {
    /// The latest record that has given the project a name, with the number of its version.
    pub claim: Option<(VersionNumber, Project)>,
    /// The latest decision on removing it.
    pub removal: Removal,
    /// The attempt that last closed it here. A claim from before that is not the one which restored it.
    pub closed_in: Option<u64>,
    /// Whether the ring has it, and has neither frozen nor closed it.
    pub is_open: bool,
}

impl RegisteredProject {
    pub fn new(project: ProjectId) -> Self {
        Self { claim: None, removal: Removal::begin(project, 0), closed_in: None, is_open: false }
    }

    /// Numbers count the versions of one name, so a later restoration is the later claim whatever its number.
    pub fn learn_claim(&mut self, claim: (VersionNumber, Project)) {
        let rank = |(number, claim): &(VersionNumber, Project)| (closing_before(claim), *number);
        if self.claim.as_ref().is_none_or(|known| rank(known) < rank(&claim)) {
            self.claim = Some(claim);
        }
    }

    /// A commit follows the beginning of its attempt, and a later attempt follows both.
    pub fn learn_removal(&mut self, removal: &Removal) {
        if (self.removal.attempt, self.removal.is_committed()) < (removal.attempt, removal.is_committed()) {
            self.removal = removal.clone();
        }
    }

    /// Whether the project has a name that this entry does not tell.
    pub fn lacks_claim(&self) -> bool {
        !self.removal.is_committed()
            && self.claim.as_ref().is_none_or(|(_, claim)| closing_before(claim) < self.closed_in)
    }
}

fn closing_before(claim: &Project) -> Option<u64> {
    claim.restored.as_ref().map(|restored| restored.closed_in)
}

/// Orders the catalog to write what a recovery has lost.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reconciliation {
    /// The catalog's era. After a further recovery, the rings must be read again.
    pub era: Era,
    pub repairs: Vec<Repair>,
}

/// The next versions of one record of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repair {
    pub path: String,
    /// The record's latest version, or 0.
    pub replaces: VersionNumber,
    /// `None` is a delete. A name may get several, so that its history shows a removed project to an owner who wants to
    /// restore it.
    pub versions: Vec<Option<Record>>,
}

/// The record that ends the catalog's provisional epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reconciled {
    /// The rings whose registers have not been read. Their projects lose any name that is taken until they are.
    pub passed_over: BTreeSet<RingId>,
}
