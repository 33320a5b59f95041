use std::sync::Arc;

use keel_proof::*;

use crate::fixture::{committee, header, key, quorum, vote};

fn check(committee: &Committee, quorum: QuorumCert) -> Result<(), Invalid> {
    Verifier::default().certificate(committee, Certificate(Arc::new(quorum))).map(drop)
}

fn commits(committee: &Committee, signers: &[u32]) -> QuorumCert {
    quorum(committee, Phase::Commit, header(committee), signers)
}

#[test]
fn it_takes_2f_plus_1_votes() {
    for (faults, signers) in [(1, &[0, 2, 3][..]), (2, &[0, 2, 3, 5, 6])] {
        let (ring, needed) = (committee(faults), signers.len());
        assert_eq!(check(&ring, commits(&ring, signers)), Ok(()));
        let too_few = Invalid::TooFewSigners { found: needed - 1, needed };
        assert_eq!(check(&ring, commits(&ring, &signers[1..])), Err(too_few));
    }
}

#[test]
fn a_signer_counts_once() {
    let ring = committee(1);
    assert_eq!(check(&ring, commits(&ring, &[0, 1, 1])), Err(Invalid::RepeatedSigner(ServerId(1))));
    assert_eq!(check(&ring, commits(&ring, &[0, 1, 0])), Err(Invalid::RepeatedSigner(ServerId(0))));
}

#[test]
fn a_stranger_does_not_count_even_under_a_members_name() {
    let ring = committee(1);
    let mut quorum = commits(&ring, &[0, 1, 9]);
    assert_eq!(check(&ring, quorum.clone()), Err(Invalid::Stranger(ServerId(9))));
    quorum.votes[2].0 = ServerId(2);
    assert_eq!(check(&ring, quorum), Err(Invalid::Signature));
}

#[test]
fn prepare_votes_certify_nothing() {
    let ring = committee(1);
    let prepared = quorum(&ring, Phase::Prepare, header(&ring), &[0, 1, 2]);
    assert!(Verifier::default().quorum(&ring, Arc::new(prepared.clone())).is_ok());
    assert_eq!(check(&ring, prepared.clone()), Err(Invalid::NotCommitted));
    assert_eq!(check(&ring, QuorumCert { phase: Phase::Commit, ..prepared }), Err(Invalid::Signature));
}

#[test]
fn votes_of_two_views_do_not_add_up() {
    let ring = committee(1);
    let mut quorum = commits(&ring, &[0, 1]);
    quorum.votes.push(vote(&ring, Phase::Commit, quorum.header.vote_target(View(3)), 2));
    assert_eq!(check(&ring, quorum), Err(Invalid::Signature));
}

#[test]
fn the_same_keys_certify_nothing_for_another_cluster_ring_epoch_or_range() {
    let ring = committee(1);
    let others = [
        (Committee { cluster: ClusterId::default(), ..ring.clone() }, Invalid::Cluster),
        (
            Committee { ring: RingId(2), ..ring.clone() },
            Invalid::Ring { expected: RingId(1), found: RingId(2) },
        ),
        (
            Committee { epoch: Epoch(1), ..ring.clone() },
            Invalid::Epoch { expected: Epoch(0), found: Epoch(1) },
        ),
        (Committee { range: KeyRange::born_in(RingId(2)), ..ring.clone() }, Invalid::Range),
    ];
    for (other, why) in others {
        let foreign = commits(&other, &[0, 1, 2]);
        assert_eq!(check(&ring, foreign.clone()), Err(why));
        assert_eq!(check(&ring, QuorumCert { header: header(&ring), ..foreign }), Err(Invalid::Signature));
    }
}

#[test]
fn no_byte_of_a_certificate_can_change_even_after_the_true_one_was_seen() {
    let (ring, verifier) = (committee(1), Verifier::default());
    let good = Certificate(Arc::new(commits(&ring, &[0, 1, 2])));
    let bytes = encode(&*verifier.certificate(&ring, good).unwrap());
    for at in 0..bytes.len() {
        let mut tampered = bytes.clone();
        tampered[at] ^= 1;
        let accepted = borsh::from_slice(&tampered).is_ok_and(|bad| verifier.certificate(&ring, bad).is_ok());
        assert!(!accepted, "byte {at}");
    }
}

#[test]
fn a_remembered_certificate_is_no_good_under_other_keys() {
    let (mut ring, verifier) = (committee(1), Verifier::default());
    let certificate = Certificate(Arc::new(commits(&ring, &[0, 1, 2])));
    verifier.certificate(&ring, certificate.clone()).unwrap();
    ring.members[1].voting = key(50).public();
    assert_eq!(verifier.certificate(&ring, certificate), Err(Invalid::Signature));
}
