//! Commit votes that are signed ahead of time, so that a save waits for the signer once and not twice.
//!
//! The signature on a prepare vote also covers the commit vote for the same head. That leaf's sibling is a
//! secret, so nobody can make its path, and without a path it is no vote. It becomes one when we show the
//! path, which we do exactly when we would otherwise have signed it.

use std::collections::{BTreeMap, VecDeque};

use keel_proof::{Claim, Hash, MerklePath, Phase, Seal, SecretKey, Signature, Statement, merkle_paths};

/// More than all rings have in flight. A commit that is no longer here is signed in the usual way.
const KEPT: usize = 4096;

/// Each commit goes by its digest.
#[derive(Default)]
pub(crate) struct Veiled {
    signing: Vec<(Hash, MerklePath)>,
    seals: BTreeMap<Hash, Seal>,
    oldest_first: VecDeque<Hash>,
}

impl Veiled {
    /// The root to sign and the path of each statement. Under it lies a veiled commit for each prepare.
    pub fn cover(&mut self, key: &SecretKey, statements: &[&Statement]) -> (Hash, Vec<MerklePath>) {
        let commits: Vec<_> = statements.iter().copied().filter_map(commit_that_follows).collect();
        // ⚠ The pairs come first, so that each commit and its secret are siblings.
        let pairs =
            commits.iter().flat_map(|commit| [*commit, Hash::of("keel/veil/1", &(key.seed(), commit))]);
        let leaves: Vec<_> = pairs.chain(statements.iter().map(|statement| statement.digest())).collect();
        let (root, mut veiled) = merkle_paths(&leaves);
        let open = veiled.split_off(2 * commits.len());
        self.signing = commits.into_iter().zip(veiled.into_iter().step_by(2)).collect();
        (root, open)
    }

    /// The last root is signed.
    pub fn signed(&mut self, signature: Signature) {
        for (commit, path) in self.signing.drain(..) {
            self.seals.insert(commit, Seal { path, signature });
            self.oldest_first.push_back(commit);
        }
        for commit in self.oldest_first.drain(..self.oldest_first.len().saturating_sub(KEPT)) {
            self.seals.remove(&commit);
        }
    }

    /// ⚠ Only for a statement that is ready to be signed.
    pub fn unveil(&mut self, statement: &Statement) -> Option<Seal> {
        let is_commit = matches!(statement.claim, Claim::Vote(Phase::Commit, _));
        is_commit.then(|| self.seals.remove(&statement.digest()))?
    }
}

fn commit_that_follows(statement: &Statement) -> Option<Hash> {
    let Claim::Vote(Phase::Prepare, ballot) = statement.claim else { return None };
    Some(Statement { claim: Claim::Vote(Phase::Commit, ballot), ..*statement }.digest())
}
