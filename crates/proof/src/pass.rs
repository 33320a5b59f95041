//! A user's permission for one connection key to read in their name, so that users can share links.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ClusterId, Hash, Invalid, PublicKey, SecretKey, Signature, Verified, Verifier};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    pub user: PublicKey,
    pub signature: Signature,
}

impl Pass {
    pub fn new(user: &SecretKey, cluster: ClusterId, link_key: &PublicKey) -> Self {
        Self { user: user.public(), signature: user.sign(&digest(cluster, link_key)) }
    }
}

fn digest(cluster: ClusterId, link_key: &PublicKey) -> Hash {
    Hash::of("keel/pass/1", &(cluster, link_key))
}

impl Verifier {
    /// The user behind a pass that came over the link with this key.
    pub fn pass(
        &self,
        cluster: ClusterId,
        link_key: &PublicKey,
        pass: &Pass,
    ) -> Result<Verified<PublicKey>, Invalid> {
        self.signature(&pass.user, &digest(cluster, link_key), &pass.signature)?;
        Ok(Verified(pass.user))
    }
}
