//! Rule D2: commit votes that are signed ahead of time, so that a save waits for the signer once and not twice.
//!
//! The signature on a prepare vote also covers the commit vote for the same header. That leaf's sibling is a
//! secret, so nobody can make its path, and without a path it is no vote. It becomes one when we show the
//! path, which we do exactly when we would otherwise have signed it.

use std::collections::{BTreeMap, VecDeque};

use keel_proof::{
    BatchSignature, Claim, Hash, MerklePath, Phase, SecretKey, Signature, Statement, merkle_paths,
};

/// More than all rings have in flight. A commit that is no longer here is signed in the usual way.
const KEPT: usize = 4096;

/// Each commit goes by its digest.
#[derive(Default)]
pub(crate) struct PresignedCommit {
    signing: Vec<(Hash, MerklePath)>,
    batch_signatures: BTreeMap<Hash, BatchSignature>,
    oldest_first: VecDeque<Hash>,
}

impl PresignedCommit {
    /// The root to sign and the path of each statement. Under it lies a veiled commit for each prepare.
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

    /// The last root is signed.
    pub fn signed(&mut self, signature: Signature) {
        for (commit, path) in self.signing.drain(..) {
            self.batch_signatures.insert(commit, BatchSignature { path, signature });
            self.oldest_first.push_back(commit);
        }
        for commit in self.oldest_first.drain(..self.oldest_first.len().saturating_sub(KEPT)) {
            self.batch_signatures.remove(&commit);
        }
    }

    /// ⚠ Only for a statement that is ready to be signed.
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
        Statement { cluster: ClusterId(Hash::default()), ring: RingId(1), epoch: Epoch(0), claim }
    }

    /// The bytes of the paths of the statements, and of the commits that follow the prepares among them.
    fn paths(seed: u8, statements: &[Statement]) -> [Vec<Vec<u8>>; 2] {
        let mut presigned = PresignedCommit::default();
        let (_, open) = presigned.cover(&SecretKey::from_seed([seed; 32]), &Vec::from_iter(statements));
        [open.iter().map(encode).collect(), presigned.signing.iter().map(|(_, path)| encode(path)).collect()]
    }

    /// A path begins with its length, the side of the first sibling, and that sibling.
    fn sibling(path: &[u8]) -> &[u8] {
        &path[5..37]
    }

    /// In trees of every shape, so that odd nodes are carried up at every level.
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
