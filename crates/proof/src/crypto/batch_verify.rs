//! Batch verification of Ed25519 signatures: one equation checks them all, and they share its point doublings.
//!
//! Under ZIP-215 the result is the same as that of checking each signature. The equation needs weights that no signer
//! can choose. They are derived from a hash of everything that is checked, so no randomness is needed.

use std::convert::Infallible;

use ed25519_zebra::{VerificationKeyBytes, batch};
use rand_core::{TryCryptoRng, TryRng, utils};

use crate::{Hash, PublicKey, Signature};

/// A key, a digest, and what claims to be that key's signature on it.
pub(crate) type Signed = (PublicKey, Hash, Signature);

pub(crate) fn all_signed(claims: &[Signed]) -> bool {
    let mut batch = batch::Verifier::new();
    for (key, digest, signature) in claims {
        batch.queue((VerificationKeyBytes::from(key.0), signature.0.into(), &digest.0));
    }
    let seed = Hash::of("keel/weights/1", claims);
    batch.verify(Weights(blake3::Hasher::new_keyed(&seed.0).finalize_xof())).is_ok()
}

struct Weights(blake3::OutputReader);

impl TryRng for Weights {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        utils::next_word_via_fill(self)
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill(bytes);
        Ok(())
    }
}

impl TryCryptoRng for Weights {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SecretKey, Verifier};

    fn claims() -> Vec<Signed> {
        let claim = |n: u8| {
            let (key, digest) = (SecretKey::from_seed([n / 2; 32]), Hash([n; 32]));
            (key.public(), digest, key.sign(&digest))
        };
        (0..5).map(claim).collect()
    }

    #[test]
    fn one_bad_signature_fails_them_all_and_is_not_remembered() {
        assert!(all_signed(&claims()));
        for (at, byte) in (0..5).flat_map(|at| [0, 31, 32, 63].map(|byte| (at, byte))) {
            let (mut claims, verifier) = (claims(), Verifier::default());
            claims[at].2.0[byte] ^= 1;
            assert!(verifier.signatures(claims.clone()).is_err());
            for (index, (key, digest, signature)) in claims.iter().enumerate() {
                assert_eq!(verifier.signature(key, digest, signature).is_ok(), index != at);
            }
        }
    }

    /// With equal weights, the two would pass.
    #[test]
    fn errors_that_cancel_out_are_caught() {
        let mut claims = claims();
        claims[0].2.0[32] = claims[0].2.0[32].checked_add(1).unwrap();
        claims[1].2.0[32] = claims[1].2.0[32].checked_sub(1).unwrap();
        assert!(!all_signed(&claims));
    }
}
