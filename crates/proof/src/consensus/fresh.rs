//! Rule Q4: evidence that a certificate reflects every update saved before a read began.
//!
//! Whoever cast a commit vote attests a position at or past it. A saved update has 2f+1 such voters,
//! so any 2f+1 attestations include an honest one of them. A certificate at or past all 2f+1 is
//! therefore fresh. A liar that attests too high a position is simply left out, like a silent one.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchSignature, Certificate, Claim, Committee, Hash, Invalid, MerklePath, Position, ServerId, Verified,
    Verifier,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub server: ServerId,
    pub position: Position,
    pub batch_signature: BatchSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Freshness {
    /// From the reader's nonce to the root that the members signed.
    pub path: MerklePath,
    /// In rising order of server.
    pub attestations: Vec<Attestation>,
}

impl Verifier {
    pub fn attestation(
        &self,
        committee: &Committee,
        nonce: Hash,
        attestation: &Attestation,
    ) -> Result<(), Invalid> {
        self.attestations(committee, nonce, std::slice::from_ref(attestation))
    }

    pub fn attestations(
        &self,
        committee: &Committee,
        nonce: Hash,
        attestations: &[Attestation],
    ) -> Result<(), Invalid> {
        let claim = |Attestation { server, position, batch_signature }: &Attestation| {
            let statement = committee.statement(Claim::Fresh { nonce, position: *position });
            Ok(batch_signature.claim(committee.member(*server)?.voting, &statement.digest()))
        };
        self.signatures(attestations.iter().map(claim).collect::<Result<_, Invalid>>()?)
    }

    /// `committee` is the one that `certificate` was verified against.
    pub fn freshness(
        &self,
        committee: &Committee,
        certificate: &Verified<Certificate>,
        nonce: &Hash,
        freshness: &Freshness,
    ) -> Result<(), Invalid> {
        // The next epoch may have saved more, and these members would not know.
        if certificate.header.handover.is_some() || certificate.header.epoch != committee.epoch {
            return Err(Invalid::NotFresh);
        }
        committee.check_signers(freshness.attestations.iter().map(|attestation| attestation.server))?;
        if freshness.attestations.iter().any(|attestation| attestation.position > certificate.position()) {
            return Err(Invalid::NotFresh);
        }
        self.attestations(committee, freshness.path.root(nonce), &freshness.attestations)
    }
}
