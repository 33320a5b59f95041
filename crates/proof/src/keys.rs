//! Ed25519 keys, under one verification rule everywhere (ZIP-215).
//!
//! What is signed is always a [`Hash`] made under a domain, so a signature names its purpose.

use std::{fmt, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::{SigningKey, VerificationKey};

use crate::Hash;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    signing: Arc<SigningKey>,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let signing = SigningKey::from(seed);
        let public = PublicKey(VerificationKey::from(&signing).into());
        Self { seed, signing: Arc::new(signing), public }
    }

    pub fn seed(&self) -> [u8; 32] {
        self.seed
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.signing.sign(&digest.0).into())
    }
}

impl PublicKey {
    pub(crate) fn signed(&self, digest: &Hash, signature: &Signature) -> bool {
        VerificationKey::try_from(self.0).is_ok_and(|key| key.verify(&signature.0.into(), &digest.0).is_ok())
    }

    /// Whether anyone at all could sign for this key. ZIP-215 accepts points of small order, so they
    /// must be turned away when a key is enrolled.
    pub fn is_weak(&self) -> bool {
        // R = the identity and s = 0 verifies under exactly the keys of small order.
        let mut forgery = [0; 64];
        forgery[0] = 1;
        self.signed(&Hash::default(), &Signature(forgery))
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Hash(self.0).fmt(f)
    }
}

impl FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(|Hash(bytes)| Self(bytes))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key:{self:.8}")
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "secret of {:?}", self.public)
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "sig:{}", hex::encode(&self.0[..4]))
    }
}
