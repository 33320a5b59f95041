//! One signature for many statements: the signer signs the root of a Merkle tree, and gives each statement its path.
//!
//! Leaves and inner nodes are hashed under different domains, and an odd node is carried up unchanged,
//! so no two lists share a root.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::batch_verify::Signed;
use crate::{Hash, Invalid, PublicKey, SecretKey, Signature, Statement, Verifier};

/// The most steps in a path, which allows a tree of 16 million leaves.
const PATH_STEPS: u32 = 24;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct MerklePath(Vec<Sibling>);

/// A path that is too long fails to decode, because members keep votes in memory before they check the signatures.
impl BorshDeserialize for MerklePath {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let steps = u32::deserialize_reader(reader)?;
        if steps > PATH_STEPS {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a Merkle path is too long"));
        }
        let mut path = Vec::with_capacity(steps as usize);
        for _ in 0..steps {
            path.push(Sibling::deserialize_reader(reader)?);
        }
        Ok(Self(path))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Sibling {
    Left(Hash),
    Right(Hash),
}

/// The root of the tree over these leaves, and each leaf's path. There must be at least one leaf.
pub fn merkle_paths(leaves: &[Hash]) -> (Hash, Vec<MerklePath>) {
    let mut paths = vec![MerklePath::default(); leaves.len()];
    let mut level: Vec<Hash> = leaves.iter().map(leaf).collect();
    let mut depth = 0;
    while level.len() > 1 {
        for (index, path) in paths.iter_mut().enumerate() {
            let at = index >> depth;
            let side = if at % 2 == 0 { Sibling::Right } else { Sibling::Left };
            path.0.extend(level.get(at ^ 1).copied().map(side));
        }
        level =
            level.chunks(2).map(|pair| pair.get(1).map_or(pair[0], |right| inner(&pair[0], right))).collect();
        depth += 1;
    }
    (level[0], paths)
}

fn leaf(hash: &Hash) -> Hash {
    Hash::of("keel/list/leaf/1", hash)
}

fn inner(left: &Hash, right: &Hash) -> Hash {
    Hash::of("keel/list/inner/1", &(left, right))
}

impl MerklePath {
    /// The root that this path leads to from `from`.
    pub fn root(&self, from: &Hash) -> Hash {
        self.0.iter().fold(leaf(from), |hash, sibling| match sibling {
            Sibling::Left(left) => inner(left, &hash),
            Sibling::Right(right) => inner(&hash, right),
        })
    }
}

/// A batch signature: a server's signature on the root of a tree of statements, with the path from one statement to
/// that root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchSignature {
    pub path: MerklePath,
    pub signature: Signature,
}

impl BatchSignature {
    /// Signs one statement by itself, as a batch of one.
    pub fn alone(key: &SecretKey, statement: &Statement) -> Self {
        Self { path: MerklePath::default(), signature: key.sign(&leaf(&statement.digest())) }
    }

    /// The key, message and signature to verify, if this is to be a signature by `key` on the statement with this
    /// digest.
    pub(crate) fn claim(&self, key: PublicKey, statement: &Hash) -> Signed {
        (key, self.path.root(statement), self.signature)
    }
}

/// Signatures on statements, gathered to be checked together.
#[derive(Default)]
pub struct Claimed(BTreeMap<[u8; 64], Signed>);

impl Claimed {
    pub fn add(&mut self, key: PublicKey, statement: &Hash, batch_signature: &BatchSignature) {
        // One signature covers many statements, and is taken once.
        self.0.entry(batch_signature.signature.0).or_insert_with(|| batch_signature.claim(key, statement));
    }
}

impl Verifier {
    /// Checks these signatures as a batch, so that later checks find them in the cache. If one is bad, none is
    /// remembered.
    pub fn preverify_statements(&self, claimed: Claimed) {
        _ = self.signatures(claimed.0.into_values().collect());
    }

    pub fn batch_signature(
        &self,
        key: &PublicKey,
        statement: &Statement,
        batch_signature: &BatchSignature,
    ) -> Result<(), Invalid> {
        self.signatures(vec![batch_signature.claim(*key, &statement.digest())])
    }
}
