//! Certificates, successions and attestations prove only what was signed.
#![no_main]

use std::sync::{Arc, LazyLock};

use keel_fuzz::{CLUSTER, NONCE, decode, plant};
use keel_proof::{Certificate, Committee, Freshness, Lineage, Succession, encode};

static HANDOVER: LazyLock<Succession> = LazyLock::new(|| CLUSTER.handover());

/// The committees that the true successions lead to.
static SUCCESSORS: LazyLock<[Committee; 2]> = LazyLock::new(|| {
    let rules = &CLUSTER.ring.rules;
    let follow = |succession| rules.verifier.succession(&rules.committee, &succession).ok().flatten();
    [CLUSTER.handover(), CLUSTER.recovery()]
        .map(|succession| follow(succession).expect("it is ours").into_inner())
});

fn seeds() -> [Vec<u8>; 2] {
    let ring = &CLUSTER.ring;
    [CLUSTER.handover(), CLUSTER.recovery()]
        .map(|succession| encode(&(vec![succession], ring.certify(ring.tip.head.clone()), ring.freshness())))
}

fn check(bytes: &[u8]) {
    let Some((successions, certificate, freshness)) =
        decode::<(Vec<Succession>, Certificate, Freshness)>(bytes)
    else {
        return;
    };
    let (committee, verifier) = (&CLUSTER.ring.rules.committee, &CLUSTER.ring.rules.verifier);
    let mut lineage = Lineage::new(Arc::clone(committee));
    drop(lineage.extend(verifier, &successions));
    assert!(lineage.committee() == committee || SUCCESSORS.contains(lineage.committee()));

    let Ok(certificate) = verifier.certificate(committee, certificate) else { return };
    assert!([&CLUSTER.ring.tip.head, HANDOVER.last_head()].contains(&&certificate.head));
    if verifier.freshness(committee, &certificate, &NONCE, &freshness).is_ok() {
        assert_eq!(freshness, CLUSTER.ring.freshness());
    }
}

libfuzzer_sys::fuzz_target!(init: plant("certificate", seeds()), |bytes: &[u8]| check(bytes));
