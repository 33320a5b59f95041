//! A citation proves only what the ring has recorded.
#![no_main]

use keel_fuzz::{CLUSTER, NONCE, decode, write_seeds};
use keel_proof::catalog::{Fact, project_key};
use keel_proof::citation::Citation;
use keel_proof::{Query, encode};

fn seed() -> Vec<u8> {
    let (key, project) = (project_key("fuzz"), CLUSTER.steps[2].1.project);
    let (snapshot, folder) = (String::from("v1"), String::new());
    let query = Query::Cited { project, snapshot: snapshot.clone(), folder: folder.clone() };
    let citation = Citation {
        founding: CLUSTER.founding.clone(),
        project: Fact { path: key.path.clone(), answer: CLUSTER.catalog.answer(&Query::Latest(key)) },
        ring: None,
        request: None,
        snapshot,
        folder,
        id: NONCE,
        salt: None,
        answer: CLUSTER.ring.answer(&query),
    };
    assert!(CLUSTER.ring.rules.verifier.citation(&citation).is_ok());
    encode(&citation)
}

fn check(bytes: &[u8]) {
    let Some(citation) = decode::<Citation>(bytes) else { return };
    let Ok(proven) = CLUSTER.ring.rules.verifier.citation(&citation) else { return };
    assert_eq!((&*citation.snapshot, &*citation.folder, citation.id), ("v1", "", NONCE));
    assert_eq!(proven.certificate.header, CLUSTER.ring.tip.header);
}

libfuzzer_sys::fuzz_target!(init: write_seeds("citation", [seed()]), |bytes: &[u8]| check(bytes));
