//! Rule Q12: a guest is shown a lookup's result without its proof, which would hold other folders' files.
//!
//! The server that answers her shows the proof to the ring's members instead. Each runs the lookup, and signs the result. One of
//! any f+1 is honest, so the result is the one that the proof gives under that very header.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Blob, encode, state};
use crate::{
    ClusterId, Committee, Found, Hash, Header, Invalid, Proof, Query, ServerId, Signature, Verifier,
};

/// A lookup's result, and the members who have checked it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Countersigned {
    /// A [`Found`]. It is decoded only once the signatures have been checked.
    pub found: Blob,
    /// Under their identity keys, sorted by server.
    pub signatures: Vec<(ServerId, Signature)>,
}

/// A lookup, for a member to check. She needs no state, and need not know whether the header is certified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenLookup {
    pub header: Header,
    pub query: Query,
    pub proof: Proof,
}

impl ProvenLookup {
    /// Runs the lookup, and gives what a member signs.
    pub fn check(&self, cluster: ClusterId) -> Result<Hash, Invalid> {
        let (found, ..) = state::verify(&self.header, &self.query, &self.proof, &[])?;
        Ok(digest(cluster, &self.header, &self.query, &encode(&found)))
    }
}

/// What is signed of an encoded result.
pub fn digest(cluster: ClusterId, header: &Header, query: &Query, found: &[u8]) -> Hash {
    Hash::of("keel/countersigned/1", &(cluster, header.hash(), query, Hash::of_bytes(found)))
}

impl Verifier {
    /// The query's result under this header, if f+1 of these members have signed it.
    pub fn countersigned(
        &self,
        committee: &Committee,
        header: &Header,
        query: &Query,
        Countersigned { found, signatures }: &Countersigned,
    ) -> Result<Found, Invalid> {
        if signatures.len() != committee.faults() + 1 || !signatures.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Invalid::Proof);
        }
        let digest = digest(committee.cluster, header, query, found);
        for (server, signature) in signatures {
            self.signature(&committee.member(*server)?.identity, &digest, signature)?;
        }
        borsh::from_slice(found).map_err(|_| Invalid::Proof)
    }
}
