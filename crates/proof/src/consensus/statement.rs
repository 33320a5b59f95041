//! Everything that a voting key ever signs. A statement names its kind, cluster, ring and epoch.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::content::Content;
use crate::{ClusterId, Epoch, Era, Hash, Height, ProjectId, RingId, Time, View};

/// A claim, with the cluster, ring, epoch and era in which it is made. A signature on it therefore counts nowhere else.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub cluster: ClusterId,
    pub ring: RingId,
    pub epoch: Epoch,
    /// Only the digest covers this. A statement is never sent or stored: its reader rebuilds it from the committee.
    #[borsh(skip)]
    pub era: Era,
    pub claim: Claim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Claim {
    Vote(Phase, VoteTarget),
    /// "I vote in no view below this one, and this is the highest header that I know to be prepared."
    ViewChange {
        view: View,
        lock: Option<VoteTarget>,
    },
    /// "At some moment after this nonce was made, I had cast no commit vote past this position."
    Fresh {
        nonce: Hash,
        position: Position,
    },
    /// "I have synced every chunk of this content, and keep it until the ring's time passes the expiry."
    Receipt {
        project: ProjectId,
        content: Content,
        expires: Time,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    Prepare,
    Commit,
}

/// A point in an epoch's agreement. Positions order by view first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub view: View,
    pub height: Height,
}

/// What a vote is for: one header, in one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct VoteTarget {
    pub position: Position,
    pub header: Hash,
}

impl Statement {
    pub fn digest(&self) -> Hash {
        match self.era {
            Era(0) => Hash::of("keel/statement/1", self),
            era => Hash::of("keel/statement/2", &(self, era)),
        }
    }
}
