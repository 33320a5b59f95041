//! Rule D2: commit votes that are signed ahead of time, so that a save waits for the signer once and not twice.
//!
//! The signature on a prepare vote also covers the commit vote for the same header. The sibling of that commit's
//! leaf is a secret, so nobody else can compute the leaf's Merkle path, and without its path the leaf is not a
//! vote. We reveal the path exactly when we would otherwise have signed the commit vote.

use std::collections::{BTreeMap, VecDeque};

use keel_proof::{
    BatchSignature, Claim, Hash, MerklePath, Phase, SecretKey, Signature, Statement, merkle_paths,
};

/// How many unreleased commit votes are kept, which is more than all rings have in flight. A commit vote that has
/// been dropped is signed in the usual way.
const KEPT: usize = 4096;

/// The commit votes that are signed and not yet released. Each is identified by the digest of its statement.
#[derive(Default)]
pub(crate) struct PresignedCommits {
    /// The commit votes in the batch whose root is being signed, with their paths.
    signing: Vec<(Hash, MerklePath)>,
    batch_signatures: BTreeMap<Hash, BatchSignature>,
    oldest_first: VecDeque<Hash>,
}

impl PresignedCommits {
    /// Builds a batch's Merkle tree, and returns the root to sign and each statement's path. The tree also has a
    /// hidden commit vote for each prepare vote.
    pub fn cover(&mut self, key: &SecretKey, statements: &[&Statement]) -> (Hash, Vec<MerklePath>) {
        let commits: Vec<_> = statements.iter().copied().filter_map(commit_that_follows).collect();
        // ⚠ The pairs come first, so that each commit and its secret are siblings.
        let pairs =
            commits.iter().flat_map(|commit| [*commit, Hash::of("keel/veil/1", &(key.seed(), commit))]);
        let leaves: Vec<_> = pairs.chain(statements.iter().map(|statement| statement.digest())).collect();
        let (root, mut presigned) = merkle_paths(&leaves);
        let open = presigned.split_off(2 * commits.len());
        self.signing = commits.into_iter().zip(presigned.into_iter().step_by(2)).collect();
        (root, open)
    }

    /// Handles the signature on the root that [`Self::cover`] returned last.
    pub fn signed(&mut self, signature: Signature) {
        for (commit, path) in self.signing.drain(..) {
            self.batch_signatures.insert(commit, BatchSignature { path, signature });
            self.oldest_first.push_back(commit);
        }
        for commit in self.oldest_first.drain(..self.oldest_first.len().saturating_sub(KEPT)) {
            self.batch_signatures.remove(&commit);
        }
    }

    /// Reveals the signature of a commit vote, if the vote was signed ahead of time.
    ///
    /// ⚠ Call this only for a statement that rules C1, C2 and D1 allow to be signed now.
    pub fn release(&mut self, statement: &Statement) -> Option<BatchSignature> {
        let is_commit = matches!(statement.claim, Claim::Vote(Phase::Commit, _));
        is_commit.then(|| self.batch_signatures.remove(&statement.digest()))?
    }
}

fn commit_that_follows(statement: &Statement) -> Option<Hash> {
    let Claim::Vote(Phase::Prepare, vote_target) = statement.claim else { return None };
    Some(Statement { claim: Claim::Vote(Phase::Commit, vote_target), ..*statement }.digest())
}

#[cfg(test)]
mod tests {
    use keel_proof::{ClusterId, Epoch, Height, Position, RingId, View, VoteTarget, encode};

    use super::*;

    fn vote(phase: Phase, height: u64) -> Statement {
        let position = Position { view: View(0), height: Height(height) };
        let claim = Claim::Vote(phase, VoteTarget { position, header: Hash::default() });
        Statement {
            cluster: ClusterId(Hash::default()),
            ring: RingId(1),
            epoch: Epoch(0),
            claim,
            era: Default::default(),
        }
    }

    /// The encoded paths of the statements, and the encoded paths of the hidden commit votes.
    fn paths(seed: u8, statements: &[Statement]) -> [Vec<Vec<u8>>; 2] {
        let mut presigned = PresignedCommits::default();
        let (_, open) = presigned.cover(&SecretKey::from_seed([seed; 32]), &Vec::from_iter(statements));
        [open.iter().map(encode).collect(), presigned.signing.iter().map(|(_, path)| encode(path)).collect()]
    }

    /// A path begins with its length, the side of the first sibling, and that sibling.
    fn sibling(path: &[u8]) -> &[u8] {
        &path[5..37]
    }

    /// This is checked in trees of every shape, so that a node without a sibling occurs at every level.
    #[test]
    fn no_other_path_gives_away_the_sibling_of_a_commit() {
        for (prepares, others) in (1..=9).flat_map(|prepares| (0..=8).map(move |others| (prepares, others))) {
            let others = (0..others).map(|n| vote(Phase::Commit, 100 + n));
            let statements = Vec::from_iter(others.chain((0..prepares).map(|n| vote(Phase::Prepare, n))));
            let ([open, commits], [_, guessed]) = (paths(1, &statements), paths(2, &statements));
            for (withheld, guess) in commits.iter().zip(&guessed) {
                assert_ne!(sibling(withheld), sibling(guess));
                let shown = open.iter().chain(commits.iter().filter(|path| *path != withheld));
                assert!(shown.flat_map(|path| path.windows(32)).all(|hash| hash != sibling(withheld)));
            }
        }
    }
}
