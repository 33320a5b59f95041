use keel_proof::*;

use crate::fixture::{committee, key};

fn statement(view: u64) -> Statement {
    committee(1).statement(Claim::ViewChange { view: View(view), lock: None })
}

#[test]
fn one_signature_seals_each_statement_and_no_other() {
    let (signer, verifier) = (key(0), Verifier::default());
    for count in 1..=9 {
        let statements: Vec<_> = (0..=count).map(statement).collect();
        let sealed: Vec<_> = statements.iter().take(count as usize).map(Statement::digest).collect();
        let (root, paths) = merkle_paths(&sealed);
        for (index, path) in paths.into_iter().enumerate() {
            let batch_signature = BatchSignature { path, signature: signer.sign(&root) };
            for (other, statement) in statements.iter().enumerate() {
                assert_eq!(
                    verifier.batch_signature(&signer.public(), statement, &batch_signature).is_ok(),
                    other == index
                );
            }
            assert_eq!(
                verifier.batch_signature(&key(1).public(), &statements[index], &batch_signature),
                Err(Invalid::Signature)
            );
        }
    }
}

#[test]
fn no_two_lists_share_a_root() {
    let [a, b, c] = [1, 2, 3].map(|byte| Hash([byte; 32]));
    let root = |leaves: &[Hash]| merkle_paths(leaves).0;
    assert_ne!(root(&[a, b, c]), root(&[a, b, c, c]));
    assert_ne!(root(&[a, b, c]), root(&[root(&[a, b]), c]));
}

#[test]
fn an_endless_path_does_not_decode() {
    let decodes =
        |steps| borsh::from_slice::<MerklePath>(&encode(&vec![(0u8, Hash::default()); steps])).is_ok();
    assert!(decodes(24) && !decodes(25));
}
