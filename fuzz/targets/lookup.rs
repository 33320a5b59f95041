//! No proof makes a certified root yield a false answer. And even if liars certified the proof's own nodes,
//! whatever those are, the lookup ends without a panic.
#![no_main]

use std::sync::{Arc, LazyLock, Mutex};

use keel_fuzz::{CLUSTER, decode, write_seeds};
use keel_proof::map::{MissingNode, Node, NodeSource};
use keel_proof::state::State;
use keel_proof::{Blob, Certificate, Hash, Proof, Query, Verified, encode};

static CERTIFICATE: LazyLock<Verified<Certificate>> = LazyLock::new(|| {
    let (ring, rules) = (&CLUSTER.ring, &CLUSTER.ring.rules);
    rules.verifier.certificate(&rules.committee, ring.certify(ring.tip.header.clone())).expect("it is ours")
});

/// Returns a proof's nodes in order without checking their hashes, since a fuzzer could never make the hashes
/// match.
struct UncheckedNodes(Mutex<std::vec::IntoIter<Blob>>);

impl NodeSource for UncheckedNodes {
    fn node(&self, hash: &Hash) -> Result<Arc<Node>, MissingNode> {
        let bytes = self.0.lock().expect("there is one thread").next();
        bytes.and_then(|bytes| Node::decode(bytes).ok()).map(Arc::new).ok_or(MissingNode(*hash))
    }
}

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    CLUSTER.queries.iter().map(|query| encode(&(query, CLUSTER.ring.answer(query).proof)))
}

fn check(bytes: &[u8]) {
    let Some((query, proof)) = decode::<(Query, Proof)>(bytes) else { return };
    let range = &CERTIFICATE.header.range;
    let (truth, true_proof) = CLUSTER.ring.tip.state.prove(range, &query).expect("every node is in memory");
    let expected = (query.within(range) && proof == true_proof).then_some(truth);
    assert_eq!(CERTIFICATE.lookup(&query, &proof).ok().map(Verified::into_inner), expected);

    let hostile = State::stored(Hash::default(), Arc::new(UncheckedNodes(proof.0.into_iter().into())));
    drop(hostile.prove(range, &query));
}

libfuzzer_sys::fuzz_target!(init: write_seeds("lookup", seeds()), |bytes: &[u8]| check(bytes));
