//! A founding document is refused, or makes a directory that can be asked anything.
#![no_main]

use keel_fuzz::{CLUSTER, decode, write_seeds};
use keel_proof::{Directory, SiteId, View, encode};

fn check(bytes: &[u8]) {
    let Some(Ok(directory)) = decode(bytes).map(Directory::new) else { return };
    for site in directory.sites.keys() {
        directory.rings.keys().for_each(|ring| _ = directory.placement(*site).followers(*ring));
        directory.rings_for(*site, 1);
    }
    for ring in directory.rings.values() {
        directory.ring_of(&ring.range.start);
        directory.save_time(ring, ring.leader(View(u64::MAX)).site, SiteId(0), ring.quorum());
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds("founding", [encode(&CLUSTER.founding)]), |bytes: &[u8]| check(bytes));
