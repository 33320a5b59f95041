//! Proof that a member lied: its signatures on two heads, in one phase at one position.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Ballot, Claim, Epoch, Hash, Invalid, Lineage, Phase, Position, RingId, Seal, ServerId, Verified, Verifier,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub ring: RingId,
    pub epoch: Epoch,
    pub culprit: ServerId,
    pub phase: Phase,
    pub position: Position,
    pub votes: [(Hash, Seal); 2],
}

impl Verifier {
    pub fn evidence(&self, lineage: &Lineage, evidence: Evidence) -> Result<Verified<Evidence>, Invalid> {
        let Evidence { ring, epoch, culprit, phase, position, ref votes } = evidence;
        let newest = lineage.committee();
        let committee =
            lineage.committee_at(epoch).ok_or(Invalid::Epoch { expected: newest.epoch, found: epoch })?;
        if ring != committee.ring {
            return Err(Invalid::Ring { expected: committee.ring, found: ring });
        }
        if votes[0].0 == votes[1].0 {
            return Err(Invalid::Malformed("the two votes agree"));
        }
        for (head, seal) in votes {
            let statement = committee.statement(Claim::Vote(phase, Ballot { position, head: *head }));
            self.seal(&committee.member(culprit)?.voting, &statement, seal)?;
        }
        Ok(Verified(evidence))
    }
}
