//! What the catalog and a project's rings show each other while the project is being removed.
//!
//! A removal is a two-phase commit. Each ring *freezes* its part of the project, which is its promise to take
//! no more files. The catalog then commits on proof of every freeze, or cancels, and the rings import that decision.
//!
//! A commit erases the project, or *closes* it. A closed project has lost its name, and answers nobody. It keeps its
//! rights and its versions, which expire as before, until an owner restores it or erases it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::catalog::Project;
use crate::{Certificate, Ledger, ProjectId, Proof, Right};

/// The catalog's record of the attempts to remove one project.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Removal {
    pub project: ProjectId,
    /// How many attempts have been cancelled, or have closed the project and been settled. A freeze counts only in the attempt in which it was made.
    pub attempt: u64,
    pub progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Progress {
    /// The catalog has been shown that the rings of all paths below this one are frozen.
    FrozenBelow(String),
    /// The project is removed for good.
    Committed,
    /// The project is closed.
    Closed,
}

/// Whether a removal may erase the project's old versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum History {
    MustBeEmpty,
    Erase,
    /// They stay for as long as the project's limits keep them, and the project is closed.
    Keep,
    /// They are erased, and the live files too. With any other choice there must be none of those.
    EraseFiles,
}

impl History {
    pub fn is_erased(self) -> bool {
        matches!(self, Self::Erase | Self::EraseFiles)
    }
}

/// What a ring remembers of the last time that it closed a project.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Closure {
    /// The last attempt that closed it, or that left it closed.
    pub attempt: u64,
    /// While it is closed, the count of its owners. `None` once it has been restored.
    pub owners: Option<u64>,
}

/// What one ring shows a member of a project, even of a closed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// The right that the member has while the project is open.
    pub right: Right,
    pub ledger: Ledger,
    pub closure: Option<Closure>,
}

/// An owner's request that the catalog restore a closed project, or have it erased.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    pub project: ProjectId,
    /// Answers [`crate::Query::Standing`] for the author, in a ring that has closed the project.
    pub standing: (Certificate, Proof),
    /// The project's new record. `None` to erase it.
    pub restores: Option<Project>,
}

/// Shows the catalog that one ring has frozen a project, and what right the request's author has in that project.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreezeProof {
    pub project: ProjectId,
    /// Answers [`crate::Query::Ledger`], in the frozen ring.
    pub ledger: (Certificate, Proof),
    /// Answers [`crate::Query::Right`], in any ring of the project.
    pub right: (Certificate, Proof),
}

impl Removal {
    /// A new attempt, for which the catalog has seen no freeze yet.
    pub fn begin(project: ProjectId, attempt: u64) -> Self {
        Self { project, attempt, progress: Progress::FrozenBelow(String::new()) }
    }

    /// Whether it commits an attempt or cancels one, and does not just count a frozen ring.
    pub fn is_decision(&self) -> bool {
        !matches!(&self.progress, Progress::FrozenBelow(path) if !path.is_empty())
    }

    /// Whether the project has lost its name, to be closed or erased.
    pub fn is_committed(&self) -> bool {
        matches!(self.progress, Progress::Committed | Progress::Closed)
    }

    pub fn erases(&self) -> bool {
        self.progress == Progress::Committed
    }
}

impl Standing {
    pub fn is_closed(&self) -> bool {
        self.closure.is_some_and(|closure| closure.owners.is_some())
    }

    /// Whether the ring has the project open under this record. An earlier record may have another name.
    pub fn confirms(&self, record: &Project) -> bool {
        let closed_in = record.restored.as_ref().map(|restored| restored.closed_in);
        !self.is_closed() && self.closure.map(|closure| closure.attempt) == closed_in
    }

    /// Whether the project has been closed since this record was made. A ring that is merely behind refutes nothing.
    pub fn refutes(&self, record: &Project) -> bool {
        self.closure.map(|closure| closure.attempt)
            > record.restored.as_ref().map(|restored| restored.closed_in)
    }
}
