//! Ed25519 keys, under one verification rule everywhere (ZIP-215).
//!
//! What is signed is always a [`struct@Hash`] made under a domain, so a signature names its purpose.

use std::{fmt, str::FromStr, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::{SigningKey, VerificationKey};

use crate::Hash;

/// Every encoding of a point of small order, without its sign bit. We compare with a list because one batch may grant
/// rights to thousands of keys, and curve arithmetic on each key would stall execution.
const SMALL_ORDER: [&[u8; 64]; 7] = [
    b"0000000000000000000000000000000000000000000000000000000000000000",
    b"0100000000000000000000000000000000000000000000000000000000000000",
    b"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    b"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    b"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    b"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    b"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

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
        crate::Work::count(|work| work.signatures_made += 1);
        Signature(self.signing.sign(&digest.0).into())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ParsedKey(VerificationKey);

impl ParsedKey {
    pub fn signed(&self, digest: &Hash, signature: &Signature) -> bool {
        self.0.verify(&signature.0.into(), &digest.0).is_ok()
    }
}

impl PublicKey {
    /// Decompresses the key. That is a tenth of the work of checking a signature, so the verifier caches the result.
    pub(crate) fn parse(&self) -> Option<ParsedKey> {
        VerificationKey::try_from(self.0).ok().map(ParsedKey)
    }

    /// Whether anyone at all could sign for this key. ZIP-215 accepts points of small order, so they
    /// must be turned away when a key is enrolled.
    pub fn is_weak(&self) -> bool {
        let mut y = self.0;
        y[31] &= 0x7f;
        let mut digits = [0; 64];
        hex::encode_to_slice(y, &mut digits).is_ok() && SMALL_ORDER.contains(&&digits)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// R = the identity and s = 0 verifies under exactly the keys of small order.
    fn is_forgeable(key: &PublicKey) -> bool {
        let mut forgery = [0; 64];
        forgery[0] = 1;
        key.parse().is_some_and(|key| key.signed(&Hash::default(), &Signature(forgery)))
    }

    #[test]
    fn the_weak_keys_are_the_fourteen_that_anyone_can_sign_for() {
        let mut weak = std::collections::BTreeSet::new();
        for (y, sign) in SMALL_ORDER.iter().flat_map(|y| [(y, 0), (y, 0x80)]) {
            let mut key: PublicKey = str::from_utf8(*y).unwrap().parse().unwrap();
            key.0[31] |= sign;
            assert!(key.is_weak() && is_forgeable(&key), "{key}");
            weak.insert(key);
        }
        assert_eq!(weak.len(), 14);
        let sound = SecretKey::from_seed([1; 32]).public();
        assert!(!sound.is_weak() && !is_forgeable(&sound));
    }
}
