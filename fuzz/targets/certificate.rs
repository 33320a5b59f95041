//! Certificates, epoch changes and attestations prove only what was signed.
#![no_main]

use std::sync::{Arc, LazyLock};

use keel_fuzz::{CLUSTER, NONCE, decode, write_seeds};
use keel_proof::{Certificate, Committee, EpochChain, EpochChange, Freshness, encode};

static HANDOVER: LazyLock<EpochChange> = LazyLock::new(|| CLUSTER.handover());

/// The committees that the true epoch changes lead to.
static SUCCESSORS: LazyLock<[Committee; 2]> = LazyLock::new(|| {
    let rules = &CLUSTER.ring.rules;
    let follow = |epoch_change| rules.verifier.epoch_change(&rules.committee, &epoch_change).ok().flatten();
    [CLUSTER.handover(), CLUSTER.recovery()]
        .map(|epoch_change| follow(epoch_change).expect("it is ours").into_inner())
});

fn seeds() -> [Vec<u8>; 2] {
    let ring = &CLUSTER.ring;
    [CLUSTER.handover(), CLUSTER.recovery()].map(|epoch_change| {
        encode(&(vec![epoch_change], ring.certify(ring.tip.header.clone()), ring.freshness()))
    })
}

fn check(bytes: &[u8]) {
    let Some((epoch_changes, certificate, freshness)) =
        decode::<(Vec<EpochChange>, Certificate, Freshness)>(bytes)
    else {
        return;
    };
    let (committee, verifier) = (&CLUSTER.ring.rules.committee, &CLUSTER.ring.rules.verifier);
    let mut epoch_chain = EpochChain::new(Arc::clone(committee));
    drop(epoch_chain.extend(verifier, &epoch_changes));
    assert!(epoch_chain.committee() == committee || SUCCESSORS.contains(epoch_chain.committee()));

    let Ok(certificate) = verifier.certificate(committee, certificate) else { return };
    assert!([&CLUSTER.ring.tip.header, HANDOVER.last_header()].contains(&&certificate.header));
    if verifier.freshness(committee, &certificate, &NONCE, &freshness).is_ok() {
        assert_eq!(freshness, CLUSTER.ring.freshness());
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds("certificate", seeds()), |bytes: &[u8]| check(bytes));
