//! Proof that a member lied (rule A1): its signatures on two claims, which no honest member would both make.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchSignature, Claim, Epoch, EpochChain, Invalid, Phase, RingId, ServerId, Verified, Verifier};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub ring: RingId,
    pub epoch: Epoch,
    pub culprit: ServerId,
    /// A vote, and then the claim that contradicts it.
    pub claims: [(Claim, BatchSignature); 2],
}

impl Claim {
    /// Whether `other` contradicts this vote. A fork within a view needs votes for two headers at one position. A
    /// fork across views needs a VIEW-CHANGE whose lock is below an earlier commit vote.
    pub fn is_contradicted_by(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Self::Vote(phase, one), Self::Vote(same, other)) => {
                (phase, one.position) == (same, other.position) && one.header != other.header
            }
            (Self::Vote(Phase::Commit, committed), Self::ViewChange { view, lock }) => {
                committed.position.view < view && lock.map(|lock| lock.position) < Some(committed.position)
            }
            _ => false,
        }
    }
}

impl Verifier {
    pub fn evidence(
        &self,
        epoch_chain: &EpochChain,
        evidence: Evidence,
    ) -> Result<Verified<Evidence>, Invalid> {
        let Evidence { ring, epoch, culprit, ref claims } = evidence;
        let newest = epoch_chain.committee();
        let committee =
            epoch_chain.committee_at(epoch).ok_or(Invalid::Epoch { expected: newest.epoch, found: epoch })?;
        if ring != committee.ring {
            return Err(Invalid::Ring { expected: committee.ring, found: ring });
        }
        if !claims[0].0.is_contradicted_by(&claims[1].0) {
            return Err(Invalid::Malformed("the two claims agree"));
        }
        for (claim, batch_signature) in claims {
            self.batch_signature(
                &committee.member(culprit)?.voting,
                &committee.statement(*claim),
                batch_signature,
            )?;
        }
        Ok(Verified(evidence))
    }
}
