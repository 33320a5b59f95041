//! Batch verification of Ed25519 signatures under ZIP-215, with keys that are decompressed already. One equation checks
//! them all, and they share its point doublings. A single signature is checked by the signing library.
//!
//! The result is the same as that of checking each signature. The equation needs weights that no signer can choose. They
//! are derived from a hash of everything that is checked, so no randomness is needed.
//!
//! That library has the same equation, and the tests compare the two. But it decompresses each key in each batch,
//! which is a quarter of the work.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::{Hash, PublicKey, Signature};

/// A key, a digest, and what claims to be that key's signature on it.
pub(crate) type Signed = (PublicKey, Hash, Signature);

/// A point of the curve. Encodings that are not canonical are accepted too.
pub(crate) fn decompress(bytes: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(bytes).decompress()
}

/// `point_of` gives a key's [decompressed](decompress) form.
pub(crate) fn all_signed(claims: &[Signed], point_of: impl Fn(&PublicKey) -> Option<EdwardsPoint>) -> bool {
    weighted_error(claims, point_of).is_some_and(|error| error.is_small_order())
}

/// A signature by the key A is good if its *error*, R + kA − sB, is a point of small order.
struct Terms {
    r: EdwardsPoint,
    s: Scalar,
    k: Scalar,
}

impl Terms {
    fn of((key, digest, Signature(signature)): &Signed) -> Option<Self> {
        let (r, s) = (*signature.first_chunk()?, *signature.last_chunk()?);
        let k = Sha512::new().chain_update(r).chain_update(key.0).chain_update(digest.0).finalize();
        Some(Self {
            s: Scalar::from_canonical_bytes(s).into_option()?,
            r: decompress(r)?,
            k: Scalar::from_bytes_mod_order_wide(&k.into()),
        })
    }
}

/// The sum of the signatures' errors, each with a weight of 128 bits.
fn weighted_error(
    claims: &[Signed],
    point_of: impl Fn(&PublicKey) -> Option<EdwardsPoint>,
) -> Option<EdwardsPoint> {
    let mut weights = vec![[0; 16]; claims.len()];
    let seed = Hash::of("keel/weights/1", claims);
    blake3::Hasher::new_keyed(&seed.0).finalize_xof().fill(weights.as_flattened_mut());
    let mut weighted = Vec::from_iter(claims.iter().zip(weights));
    weighted.sort_unstable_by_key(|((key, ..), _)| key);

    let (mut sum, mut of_base) = (Vec::with_capacity(2 * claims.len() + 1), Scalar::ZERO);
    for by_one_key in weighted.chunk_by(|((key, ..), _), ((next, ..), _)| key == next) {
        let mut of_key = Scalar::ZERO;
        for (claim, weight) in by_one_key {
            let (Terms { r, s, k }, weight) = (Terms::of(claim)?, Scalar::from(u128::from_le_bytes(*weight)));
            sum.push((weight, r));
            of_key += weight * k;
            of_base -= weight * s;
        }
        let ((key, ..), _) = by_one_key[0];
        sum.push((of_key, point_of(key)?));
    }
    sum.push((of_base, ED25519_BASEPOINT_POINT));
    Some(EdwardsPoint::vartime_multiscalar_mul(sum.iter().map(|it| &it.0), sum.iter().map(|it| &it.1)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{SecretKey, Verifier};

    fn all_signed(claims: &[Signed]) -> bool {
        super::all_signed(claims, |key| decompress(key.0))
    }

    /// Returns the library's verdict, having compared it with ours, alone and in a batch.
    #[track_caller]
    fn agreed_verdict(claim @ (key, digest, signature): Signed) -> bool {
        let is_good = ed25519_zebra::VerificationKey::try_from(key.0)
            .is_ok_and(|key| key.verify(&signature.0.into(), &digest.0).is_ok());
        assert_eq!(Verifier::default().signature(&key, &digest, &signature).is_ok(), is_good);
        assert_eq!(Verifier::default().signatures(vec![claim, claims()[0], claim]).is_ok(), is_good);
        assert_eq!(all_signed(&[claim]), is_good);
        assert_eq!(all_signed(&[claims()[0], claim]), is_good);
        is_good
    }

    fn joined(r: [u8; 32], s: [u8; 32]) -> Signature {
        Signature([r, s].as_flattened().try_into().unwrap())
    }

    #[test]
    fn a_changed_bit_is_refused_as_by_the_library() {
        assert!(agreed_verdict(claims()[1]));
        for bit in 0..128 * 8 {
            let mut bytes = crate::encode(&claims()[1]);
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(!agreed_verdict(borsh::from_slice(&bytes).unwrap()));
        }
    }

    /// These are the 196 cases of ZIP-215.
    #[test]
    fn every_encoding_of_a_point_of_small_order_is_accepted_as_by_the_library() {
        let mut encodings = BTreeSet::from_iter(EIGHT_TORSION.map(|point| point.compress().0));
        encodings.extend([0xed, 0xee].map(|low| std::array::from_fn(|at| if at == 0 { low } else { 0xff })));
        for mut other_sign in encodings.clone() {
            other_sign[31] ^= 0x80;
            encodings.insert(other_sign);
        }
        assert_eq!(encodings.len(), 14);
        for (key, r) in encodings.iter().flat_map(|key| encodings.iter().map(move |r| (*key, *r))) {
            assert!(agreed_verdict((PublicKey(key), Hash::default(), joined(r, [0; 32]))));
        }
    }

    #[test]
    fn points_of_mixed_order_are_accepted_and_a_scalar_past_the_order_is_not() {
        let (secret, nonce, digest) = (Scalar::from(7_u8), Scalar::from(11_u8), Hash([3; 32]));
        for (in_key, in_r) in (0..8).flat_map(|in_key| (0..8).map(move |in_r| (in_key, in_r))) {
            let mixed =
                |scalar, at: usize| (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[at]).compress().0;
            let (key, r) = (PublicKey(mixed(secret, in_key)), mixed(nonce, in_r));
            let s = nonce + Terms::of(&(key, digest, joined(r, [0; 32]))).unwrap().k * secret;
            assert!(agreed_verdict((key, digest, joined(r, s.to_bytes()))));

            let (below_order, mut carry) = ((-Scalar::ONE).to_bytes(), 256);
            let past_order = std::array::from_fn(|at| {
                carry = carry / 256 + u16::from(s[at]) + u16::from(below_order[at]);
                carry as u8
            });
            assert_eq!(Scalar::from_bytes_mod_order(past_order), s);
            assert!(!agreed_verdict((key, digest, joined(r, past_order))));
        }
    }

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
