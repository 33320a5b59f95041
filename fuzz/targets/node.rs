//! A node from a peer or a disk is refused, or can be read in full.
#![no_main]

use keel_fuzz::{CLUSTER, write_seeds};
use keel_proof::map::Node;
use keel_proof::state::contents_of;

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    CLUSTER.ring.tip.state.map().unflushed().into_iter().map(|node| node.bytes().to_vec())
}

libfuzzer_sys::fuzz_target!(init: write_seeds("node", seeds()), |bytes: &[u8]| {
    if let Ok(node) = Node::decode(bytes.to_vec().into()) {
        assert!(node.children().count() == 0 || contents_of(&node).is_empty());
    }
});
