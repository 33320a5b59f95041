//! What a fenced member signs, so that an administrator who cannot ask it can still judge a recovery (rule O3).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, Epoch, Hash, Member, Position, PublicKey, SecretKey, Signature, Verifier};

/// A member's word that it is fenced in an epoch, and on what it has there.
///
/// An old one is as good as a new one: a fenced member casts no more votes, and its reservations only rise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// A member without the key that the committee names may have forgotten a vote.
    pub voting: PublicKey,
    /// Where the highest header that it holds, or has lost, was prepared, if that was in this epoch. A lock counts only
    /// up to a firm reservation that cannot lose saves.
    pub held: Option<Position>,
    /// The rank of the highest reservation that it has taken.
    pub promised: Option<(Epoch, u32, Hash)>,
    /// The successor of its highest firm reservation.
    pub reserved: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTestimony {
    pub testimony: Testimony,
    /// By the member's identity key.
    pub signature: Signature,
}

impl Testimony {
    pub fn signed_by(self, identity: &SecretKey, fenced: &Committee) -> SignedTestimony {
        SignedTestimony { testimony: self, signature: identity.sign(&self.digest(fenced)) }
    }

    fn digest(&self, fenced: &Committee) -> Hash {
        Hash::of("keel/testimony/1", &(fenced, self))
    }
}

impl SignedTestimony {
    pub fn is_by(&self, verifier: &Verifier, member: &Member, fenced: &Committee) -> bool {
        verifier.signature(&member.identity, &self.testimony.digest(fenced), &self.signature).is_ok()
    }
}
