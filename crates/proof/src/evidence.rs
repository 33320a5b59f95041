//! Proof that a member lied (rule A1): its signatures on two claims that no honest member makes both of.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Claim, Epoch, Invalid, Lineage, Phase, RingId, Seal, ServerId, Verified, Verifier};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub ring: RingId,
    pub epoch: Epoch,
    pub culprit: ServerId,
    /// A vote, and then what belies it.
    pub claims: [(Claim, Seal); 2],
}

impl Claim {
    /// A fork within a view takes votes for two heads. One across views takes a view change that hides a commit.
    pub fn is_belied_by(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Self::Vote(phase, one), Self::Vote(same, other)) => {
                (phase, one.position) == (same, other.position) && one.head != other.head
            }
            (Self::Vote(Phase::Commit, committed), Self::ViewChange { view, lock }) => {
                committed.position.view < view && lock.map(|lock| lock.position) < Some(committed.position)
            }
            _ => false,
        }
    }
}

impl Verifier {
    pub fn evidence(&self, lineage: &Lineage, evidence: Evidence) -> Result<Verified<Evidence>, Invalid> {
        let Evidence { ring, epoch, culprit, ref claims } = evidence;
        let newest = lineage.committee();
        let committee =
            lineage.committee_at(epoch).ok_or(Invalid::Epoch { expected: newest.epoch, found: epoch })?;
        if ring != committee.ring {
            return Err(Invalid::Ring { expected: committee.ring, found: ring });
        }
        if !claims[0].0.is_belied_by(&claims[1].0) {
            return Err(Invalid::Malformed("the two claims agree"));
        }
        for (claim, seal) in claims {
            self.seal(&committee.member(culprit)?.voting, &committee.statement(*claim), seal)?;
        }
        Ok(Verified(evidence))
    }
}
