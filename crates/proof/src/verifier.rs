//! The [`Verifier`], and the [`Verified`] type that only it can make.
//!
//! [`Verified`] has no public constructor and cannot be decoded. The [`Verifier`] caches the checks that have passed,
//! which changes no result. So any thread may check a signature ahead of the protocol logic, which then repeats the
//! check for the price of a lookup.

use std::{ops::Deref, sync::Arc};

use curve25519_dalek::EdwardsPoint;
use quick_cache::sync::Cache;

use crate::crypto::batch_verify::{Signed, all_signed, decompress};
use crate::crypto::keys::ParsedKey;
use crate::crypto::passed::Passed;
use crate::{Epoch, Hash, PublicKey, RingId, Ruleset, SecretKey, ServerId, Signature, Work};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Why something from outside failed verification.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("a signature does not verify")]
    Signature,
    #[error("it belongs to another cluster")]
    Cluster,
    #[error("it is of ring {found}, not ring {expected}")]
    Ring { expected: RingId, found: RingId },
    #[error("it is of epoch {found}, not epoch {expected}")]
    Epoch { expected: Epoch, found: Epoch },
    #[error("it lies outside the ring's key range")]
    Range,
    #[error("server {0} is not a member of the ring")]
    Stranger(ServerId),
    #[error("server {0} signed twice, or out of order")]
    RepeatedSigner(ServerId),
    #[error("it has {found} of the {needed} signatures needed")]
    TooFewSigners { found: usize, needed: usize },
    #[error("its votes are prepares, which are not final")]
    NotCommitted,
    #[error("its header is older than what the members attested")]
    NotFresh,
    #[error("its proof does not lead to the certified root")]
    Proof,
    #[error("its content does not match the hash")]
    Content,
    #[error("it has expired; check this machine's clock")]
    Expired,
    #[error("it is at level {0}, which this version of Keel does not know; upgrade Keel")]
    Ruleset(Ruleset),
    #[error("it is malformed: {0}")]
    Malformed(&'static str),
}

/// How many keys are kept decompressed for batches, in at most 4 MB.
const POINTS: usize = 1 << 14;

/// The same for single checks, in 1 MB. The library's parsed key hides its point, so the two cannot share a cache.
const KEYS: usize = 1 << 12;

/// Checks signatures, and remembers those that were good. Clones share that memory.
#[derive(Clone)]
pub struct Verifier {
    good: Arc<Passed>,
    keys: Arc<Cache<PublicKey, ParsedKey>>,
    points: Arc<Cache<PublicKey, EdwardsPoint>>,
    level: Ruleset,
}

impl Default for Verifier {
    fn default() -> Self {
        Self::remembering(Self::USUAL_CHECKS)
    }
}

impl Verifier {
    /// A few seconds of a busy server's signatures, in 4 MB.
    pub const USUAL_CHECKS: usize = 7 << 13;

    /// A verifier that remembers at least this many of its latest checks.
    pub fn remembering(checks: usize) -> Self {
        Self {
            good: Arc::new(Passed::new(checks)),
            keys: Arc::new(Cache::new(KEYS)),
            points: Arc::new(Cache::new(POINTS)),
            level: Ruleset::NEWEST,
        }
    }

    /// This verifier, for a build of this level. The simulator has servers of two levels in one process.
    pub fn at_level(self, level: Ruleset) -> Self {
        Self { level, ..self }
    }

    /// The latest rules by which this verifier's server can execute blocks.
    pub fn level(&self) -> Ruleset {
        self.level
    }

    pub fn signature(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> Result<(), Invalid> {
        self.once(subject(&(*key, *digest, *signature)), || self.check(&[(*key, *digest, *signature)]))
    }

    /// Checks all these signatures as a batch, which is cheaper than checking each. An error does not say which
    /// signature is bad.
    pub(crate) fn signatures(&self, mut claims: Vec<Signed>) -> Result<(), Invalid> {
        let mut subjects = Vec::new();
        claims.retain(|claim| {
            let unknown = Some(subject(claim)).filter(|subject| !self.good.has(subject));
            subjects.extend(unknown);
            unknown.is_some()
        });
        self.check(&claims)?;
        subjects.into_iter().for_each(|subject| self.good.add(subject));
        Ok(())
    }

    fn check(&self, claims: &[Signed]) -> Result<(), Invalid> {
        Work::count(|work| work.signatures_checked += claims.len() as u64);
        let point_of =
            |key: &PublicKey| self.points.get_or_insert_with(key, || decompress(key.0).ok_or(())).ok();
        let are_good = match claims {
            [] => true,
            [(key, digest, signature)] => {
                let key = self.keys.get_or_insert_with(key, || key.parse().ok_or(Invalid::Signature))?;
                key.signed(digest, signature)
            }
            several => all_signed(several, point_of),
        };
        are_good.then_some(()).ok_or(Invalid::Signature)
    }

    /// Signs, and remembers the signature as good: a member's own vote is in most quorums that it checks.
    pub fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature {
        let signature = key.sign(digest);
        self.good.add(subject(&(key.public(), *digest, signature)));
        signature
    }

    /// Runs `check` unless it passed before. `subject` must cover everything that the check reads.
    pub(crate) fn once(
        &self,
        subject: Hash,
        check: impl FnOnce() -> Result<(), Invalid>,
    ) -> Result<(), Invalid> {
        if !self.good.has(&subject) {
            check()?;
            self.good.add(subject);
        }
        Ok(())
    }
}

fn subject(claim: &Signed) -> Hash {
    Hash::of("keel/memo/signature", claim)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_cache_still_remembers_the_checks_of_a_long_queue() {
        let verifier = Verifier::default();
        let check = |number: u32, result| verifier.once(Hash::of("check", &number), || result);
        (0..400_000).for_each(|step| check(step / 2, Ok(())).unwrap());
        let mut queued = 200_000..230_000;
        queued.clone().for_each(|number| check(number, Ok(())).unwrap());
        assert!(queued.all(|number| check(number, Err(Invalid::Signature)).is_ok()));
    }
}
