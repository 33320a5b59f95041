//! Checks the signatures of the few keys that sign all the time, with a table of each key's multiples.
//!
//! A signature (R, s) is good if R = sB - kA. With tables of B and A that is 64 additions and no doubling.
//! This is only a short cut to yes: whatever meets that equation is good under ZIP-215 too, and whatever
//! does not is left to the ordinary check.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use quick_cache::sync::Cache;
use sha2::{Digest, Sha512};

use crate::PublicKey;
use crate::together::Signed;

/// A table takes 640 KiB, and as long to make as about 30 ordinary checks.
const KEYS: usize = 64;
const FAMILIAR_AFTER: u32 = 100;

/// A scalar is written in 32 digits, each from -128 to 127.
const DIGITS: usize = 32;
const LARGEST_DIGIT: usize = 128;

static BASE: LazyLock<Table> = LazyLock::new(|| Table::of(ED25519_BASEPOINT_POINT));

pub(crate) struct Familiar(Cache<PublicKey, Arc<Acquaintance>>);

#[derive(Default)]
struct Acquaintance {
    met: AtomicU32,
    /// Of -A. `None` for a key that is no point.
    table: OnceLock<Option<Table>>,
}

/// For each digit's place, the point's multiples by every positive digit.
struct Table(Vec<EdwardsPoint>);

impl Familiar {
    pub fn new() -> Self {
        Self(Cache::new(KEYS))
    }

    /// Parts the claims into those that are good, and those that are still to be checked.
    pub fn sift(&self, claims: Vec<Signed>) -> (Vec<Signed>, Vec<Signed>) {
        let (mut tried, mut points, mut open) = (Vec::new(), Vec::new(), Vec::new());
        for claim in claims {
            match self.expected_r(&claim) {
                Some(point) => {
                    tried.push(claim);
                    points.push(point);
                }
                None => open.push(claim),
            }
        }
        if !tried.is_empty() {
            let mut expected = EdwardsPoint::compress_batch_alloc(&points).into_iter();
            open.extend(tried.extract_if(.., |(_, _, signature)| {
                expected.next().is_none_or(|r| r.0 != signature.0[..32])
            }));
        }
        (tried, open)
    }

    fn expected_r(&self, (key, digest, signature): &Signed) -> Option<EdwardsPoint> {
        let known = self.0.get_or_insert_with(key, || Ok::<_, ()>(Arc::default())).ok()?;
        if known.table.get().is_none() && known.met.fetch_add(1, Relaxed) < FAMILIAR_AFTER {
            return None;
        }
        let make = || CompressedEdwardsY(key.0).decompress().map(|point| Table::of(-point));
        let table = known.table.get_or_init(make).as_ref()?;
        let s = Scalar::from_canonical_bytes(*signature.0.last_chunk()?).into_option()?;
        let hash = Sha512::new().chain_update(&signature.0[..32]).chain_update(key.0).chain_update(digest.0);
        Some(BASE.times(&s) + table.times(&Scalar::from_hash(hash)))
    }
}

impl Table {
    fn of(mut unit: EdwardsPoint) -> Self {
        let mut multiples = Vec::with_capacity(DIGITS * LARGEST_DIGIT);
        for _ in 0..DIGITS {
            multiples.extend(std::iter::successors(Some(unit), |last| Some(last + unit)).take(LARGEST_DIGIT));
            let largest = multiples[multiples.len() - 1];
            unit = largest + largest;
        }
        Self(multiples)
    }

    /// Its time depends on the scalar, which is public. A scalar is below 2^253, so no carry is left over.
    fn times(&self, scalar: &Scalar) -> EdwardsPoint {
        let mut carry = 0;
        // The terms are gathered before any is added, so that their cache misses overlap.
        let terms: [_; DIGITS] = std::array::from_fn(|place| {
            let digit = i32::from(scalar.as_bytes()[place]) + carry;
            carry = i32::from(digit >= LARGEST_DIGIT as i32);
            let digit = digit - 256 * carry;
            let index = (digit.unsigned_abs() as usize).checked_sub(1)?;
            Some((digit < 0, self.0[place * LARGEST_DIGIT + index]))
        });
        let add =
            |sum, (negative, term): &(bool, EdwardsPoint)| if *negative { sum - term } else { sum + term };
        terms.iter().flatten().fold(EdwardsPoint::default(), add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, SecretKey, Signature, Verifier};

    fn claim(n: u32) -> Signed {
        let (key, digest) = (SecretKey::from_seed([7; 32]), Hash::of("test", &n));
        (key.public(), digest, key.sign(&digest))
    }

    #[test]
    fn a_table_multiplies_as_the_curve_does() {
        let edges = [0, 1, 127, 128, 129, 255].map(|byte| Scalar::from_bytes_mod_order([byte; 32]));
        let runs = [u128::MAX, u128::MAX / 255 * 128, u128::MAX / 255 * 127 + 1].map(Scalar::from);
        let drawn = (0..50).map(|n| Scalar::from_bytes_mod_order(Hash::of("test", &n).0));
        for scalar in edges.into_iter().chain(runs).chain(drawn).chain([-Scalar::ONE]) {
            assert_eq!(BASE.times(&scalar), EdwardsPoint::mul_base(&scalar));
        }
    }

    #[test]
    fn a_familiar_key_passes_its_own_signatures_and_no_changed_bit() {
        let familiar = Familiar::new();
        assert_eq!(familiar.sift((0..FAMILIAR_AFTER).map(claim).collect()).0, []);
        for bit in 0..8 * 96 {
            let mut forged = claim(1);
            let byte = forged.1.0.iter_mut().chain(&mut forged.2.0).nth(bit / 8).unwrap();
            *byte ^= 1 << (bit % 8);
            let sifted = familiar.sift(vec![claim(0), forged, claim(2)]);
            assert_eq!(sifted, (vec![claim(0), claim(2)], vec![forged]));
        }
    }

    /// Otherwise two servers could disagree on a vote, by how many they had seen.
    #[test]
    fn what_only_zip_215_accepts_is_accepted_from_a_familiar_key_too() {
        let (secret, digest) = (Scalar::from(5u8), Hash::default());
        let key = PublicKey(EdwardsPoint::mul_base(&secret).compress().0);
        let small_order = CompressedEdwardsY([0; 32]).decompress().unwrap();
        let verifier = Verifier::default();
        for nonce in (0..2 * FAMILIAR_AFTER).map(Scalar::from) {
            let r = (EdwardsPoint::mul_base(&nonce) + small_order).compress().0;
            let k =
                Scalar::from_hash(Sha512::new().chain_update(r).chain_update(key.0).chain_update(digest.0));
            let signature = Signature([r, (nonce + k * secret).to_bytes()].concat().try_into().unwrap());
            assert_eq!(verifier.seals(vec![(key, digest, signature)]), Ok(()));
        }
    }
}
