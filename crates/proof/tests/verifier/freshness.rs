use keel_proof::*;

use crate::fixture::{committee, header, key, verified};

const NONCE: Hash = Hash([9; 32]);

/// The position of the fixture's certificate.
const CERTIFIED: (u64, u64) = (2, 5);

/// Server n attests the n-th (view, height), in a round shared with another reader.
fn attested(ring: &Committee, positions: &[(u64, u64)]) -> Freshness {
    let (nonce, mut paths) = merkle_paths(&[Hash([8; 32]), NONCE]);
    let attest = |(server, &(view, height))| {
        let position = Position { view: View(view), height: Height(height) };
        let batch_signature =
            BatchSignature::alone(&key(server), &ring.statement(Claim::Fresh { nonce, position }));
        Attestation { server: ServerId(server), position, batch_signature }
    };
    Freshness { path: paths.remove(1), attestations: (0..).zip(positions).map(attest).collect() }
}

fn check(header: Header, nonce: Hash, freshness: &Freshness) -> Result<(), Invalid> {
    let ring = committee(1);
    Verifier::default().freshness(&ring, &verified(&ring, header), &nonce, freshness)
}

#[test]
fn a_certificate_is_fresh_at_or_past_every_attestation_by_view_first() {
    let ring = committee(1);
    let with = |third| check(header(&ring), NONCE, &attested(&ring, &[CERTIFIED, (2, 4), third]));
    assert_eq!(with((1, 9)), Ok(()));
    assert_eq!(with((2, 6)), Err(Invalid::NotFresh));
    assert_eq!(with((3, 1)), Err(Invalid::NotFresh));
}

#[test]
fn it_takes_2f_plus_1_different_members() {
    let ring = committee(1);
    let mut freshness = attested(&ring, &[CERTIFIED; 2]);
    assert_eq!(check(header(&ring), NONCE, &freshness), Err(Invalid::TooFewSigners { found: 2, needed: 3 }));
    freshness.attestations.push(freshness.attestations[1].clone());
    assert_eq!(check(header(&ring), NONCE, &freshness), Err(Invalid::RepeatedSigner(ServerId(1))));
}

#[test]
fn attestations_cannot_be_replayed_or_lowered() {
    let ring = committee(1);
    assert_eq!(
        check(header(&ring), Hash([10; 32]), &attested(&ring, &[CERTIFIED; 3])),
        Err(Invalid::Signature)
    );
    let mut lowered = attested(&ring, &[CERTIFIED, CERTIFIED, (2, 6)]);
    lowered.attestations[2].position.height = Height(5);
    assert_eq!(check(header(&ring), NONCE, &lowered), Err(Invalid::Signature));
}

#[test]
fn attestations_count_within_one_epoch() {
    let ring = committee(1);
    let later = Committee { epoch: Epoch(1), ..ring.clone() };
    assert_eq!(check(header(&ring), NONCE, &attested(&later, &[CERTIFIED; 3])), Err(Invalid::Signature));
    let handover = Header { handover: Some(Header::digest_of_successors(&[later])), ..header(&ring) };
    assert_eq!(check(handover, NONCE, &attested(&ring, &[CERTIFIED; 3])), Err(Invalid::NotFresh));
}
