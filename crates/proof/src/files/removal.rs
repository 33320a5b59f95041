//! What the catalog and a project's rings show each other while the project is being removed.
//!
//! A removal is a two-phase commit. Each ring *freezes* its part of the project, which is its promise to stay
//! empty. The catalog then commits on proof of every freeze, or cancels, and the rings import that decision.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, ProjectId, Proof};

/// The catalog's record of the attempts to remove one project.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Removal {
    pub project: ProjectId,
    /// How many attempts have been cancelled. A freeze counts only in the attempt in which it was made.
    pub attempt: u64,
    pub progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Progress {
    /// The catalog has been shown that the rings of all paths below this one are frozen.
    FrozenBelow(String),
    /// The project is removed for good.
    Committed,
}

/// Whether a removal may erase the project's old versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum History {
    MustBeEmpty,
    Erase,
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

    pub fn is_committed(&self) -> bool {
        self.progress == Progress::Committed
    }
}
