//! Certificates, handovers and attestations prove only what the members signed.
#![no_main]

use std::sync::{Arc, LazyLock};

use keel_fuzz::{CLUSTER, NONCE, decode, plant};
use keel_proof::{Certificate, Freshness, Lineage, Succession, encode};

static HANDOVER: LazyLock<Succession> = LazyLock::new(|| CLUSTER.handover());

fn seed() -> Vec<u8> {
    let ring = &CLUSTER.ring;
    encode(&(vec![HANDOVER.clone()], ring.certify(ring.tip.head.clone()), ring.freshness()))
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
    assert!(lineage.since(committee.epoch).iter().all(|succession| *succession == *HANDOVER));

    let Ok(certificate) = verifier.certificate(committee, certificate) else { return };
    assert!([&CLUSTER.ring.tip.head, HANDOVER.last_head()].contains(&&certificate.head));
    if verifier.freshness(committee, &certificate, &NONCE, &freshness).is_ok() {
        assert_eq!(freshness, CLUSTER.ring.freshness());
    }
}

libfuzzer_sys::fuzz_target!(init: plant("certificate", [seed()]), |bytes: &[u8]| check(bytes));
