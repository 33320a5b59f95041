//! Rule Q4: the proof that a certificate reflects every update that was saved before a read began.
//!
//! A member attests to the position of its lock, which is at or past each of its commit votes. A saved update has
//! commit votes from 2f+1 members, so any 2f+1 attestations include an honest one of those voters. A certificate at
//! or past all 2f+1 attestations is therefore fresh. A liar that attests to too high a position is left out, like a
//! silent member.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchSignature, Certificate, Claim, Committee, Hash, Invalid, MerklePath, Position, ServerId, Verified,
    Verifier,
};

/// A member's signature on a nonce and on the position of its lock (rule Q3).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub server: ServerId,
    pub position: Position,
    pub batch_signature: BatchSignature,
}

/// What a server adds to its answer to a fresh read.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Freshness {
    /// The Merkle path from the reader's nonce to the root that the members signed.
    pub path: MerklePath,
    /// The attestations of 2f+1 members, sorted by server.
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

    /// Verifies that the certificate is fresh for the reader that chose `nonce`. `committee` must be the one that
    /// `certificate` was verified against.
    pub fn freshness(
        &self,
        committee: &Committee,
        certificate: &Verified<Certificate>,
        nonce: &Hash,
        freshness: &Freshness,
    ) -> Result<(), Invalid> {
        // After a handover the next epoch may have saved more, and these members would not know of that.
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
