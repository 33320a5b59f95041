//! Proof of possession of a server's voting key, or of a new user's key.
//!
//! No two members of a ring may have the same voting key. Without this proof, a liar could name another server's new
//! key as its own, and so keep that server out of the ring. Likewise, an invitation's holder could enrol someone
//! else's key, and so have that person's saves shown under the invitation's name.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Hash, Invalid, PublicKey, SecretKey, Signature, Verified, Verifier};

/// A key, with its signature on the identity that offers it: a server's identity, or an invitation's ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OfferedKey {
    pub key: PublicKey,
    pub proof: Signature,
}

impl OfferedKey {
    pub fn new(offered: &SecretKey, identity: PublicKey) -> Self {
        Self { key: offered.public(), proof: offered.sign(&digest(offered.public(), identity)) }
    }
}

fn digest(offered: PublicKey, identity: PublicKey) -> Hash {
    Hash::of("keel/possession/1", &(offered, identity))
}

impl Verifier {
    /// Returns the offered key, if that key has signed this identity.
    pub fn offered_key(
        &self,
        identity: PublicKey,
        offer: &OfferedKey,
    ) -> Result<Verified<PublicKey>, Invalid> {
        if offer.key.is_weak() {
            return Err(Invalid::Malformed("anyone can sign for this key"));
        }
        self.signature(&offer.key, &digest(offer.key, identity), &offer.proof)?;
        Ok(Verified(offer.key))
    }
}
