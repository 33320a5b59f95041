//! Encrypting a project's key to one user, with HPKE (RFC 9180).
//!
//! The user's X25519 key is their Ed25519 key in Montgomery form, as in age and libsodium. So an owner who has
//! checked a colleague's key needs no second one, which a server could substitute.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use keel_proof::{ProjectId, PublicKey, SecretKey, encode};
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use sha2::{Digest, Sha512};

use super::cipher::ProjectKey;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct WrappedKey {
    encapsulated: [u8; 32],
    ciphertext: [u8; 48],
}

impl WrappedKey {
    /// `None` if `user` is not a valid key, or is a weak key that anyone could use.
    pub fn new(project: ProjectId, key: &ProjectKey, user: &PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(user.0).decompress().filter(|_| !user.is_weak())?;
        let receiver = HpkePublicKey(point.to_montgomery().0.into());
        let context = context(project, key.generation, user);
        let (encapsulated, ciphertext) = SUITE.seal(&context, &[], &key.secret, &receiver).ok()?;
        Some(Self { encapsulated: encapsulated.0.try_into().ok()?, ciphertext: ciphertext.try_into().ok()? })
    }

    pub fn open(&self, project: ProjectId, generation: u32, user: &SecretKey) -> Option<ProjectKey> {
        let scalar = Sha512::digest(user.seed())[..32].to_vec();
        let encapsulated = EncapsulatedSecret(self.encapsulated.into());
        let context = context(project, generation, &user.public());
        let secret = SUITE.open(&encapsulated, &context, &[], &self.ciphertext, &scalar.into()).ok()?;
        Some(ProjectKey { generation, secret: secret.try_into().ok()? })
    }
}

fn context(project: ProjectId, generation: u32, user: &PublicKey) -> Vec<u8> {
    encode(&("keel/wrapped-key/1", project, generation, user))
}
