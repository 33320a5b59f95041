//! A user's permission for one connection key to read in their name, so that users can share links.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClusterId, Hash, Invalid, PublicKey, SecretKey, Signature, Verified, Verifier};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegation {
    pub user: PublicKey,
    pub signature: Signature,
}

impl Delegation {
    pub fn new(user: &SecretKey, cluster: ClusterId, link_key: &PublicKey) -> Self {
        Self { user: user.public(), signature: user.sign(&digest(cluster, link_key)) }
    }
}

fn digest(cluster: ClusterId, link_key: &PublicKey) -> Hash {
    Hash::of("keel/pass/1", &(cluster, link_key))
}

impl Verifier {
    /// The user behind a delegation that came over the link with this key.
    pub fn delegation(
        &self,
        cluster: ClusterId,
        link_key: &PublicKey,
        delegation: &Delegation,
    ) -> Result<Verified<PublicKey>, Invalid> {
        self.signature(&delegation.user, &digest(cluster, link_key), &delegation.signature)?;
        Ok(Verified(delegation.user))
    }
}
