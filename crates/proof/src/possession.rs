//! Proof of possession of a voting key.
//!
//! No two members of a ring may have the same voting key. Without this proof, a liar could name another server's new
//! key as its own, and so keep that server out of the ring.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, Invalid, PublicKey, SecretKey, Signature, Verified, Verifier};

/// A voting key that a server offers to a ring, with that key's signature on the server's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OfferedKey {
    pub key: PublicKey,
    pub proof: Signature,
}

impl OfferedKey {
    pub fn new(voting: &SecretKey, identity: PublicKey) -> Self {
        Self { key: voting.public(), proof: voting.sign(&digest(voting.public(), identity)) }
    }
}

fn digest(voting: PublicKey, identity: PublicKey) -> Hash {
    Hash::of("keel/possession/1", &(voting, identity))
}

impl Verifier {
    /// Returns the offered key, if that key has signed this server's identity.
    pub fn offered_key(
        &self,
        identity: PublicKey,
        offer: &OfferedKey,
    ) -> Result<Verified<PublicKey>, Invalid> {
        if offer.key.is_weak() {
            return Err(Invalid::Malformed("anyone can sign for this voting key"));
        }
        self.signature(&offer.key, &digest(offer.key, identity), &offer.proof)?;
        Ok(Verified(offer.key))
    }
}
