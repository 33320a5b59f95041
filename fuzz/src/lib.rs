//! What the targets share: a small cluster to take valid inputs from, and the way to plant them.

mod cluster;

use std::fs;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::encode;

pub use cluster::{CLUSTER, Cluster, NONCE, Step, key};

/// Writes valid inputs to this target's corpus. They are made at every start, so they follow the formats.
pub fn write_seeds(target: &str, seeds: impl IntoIterator<Item = Vec<u8>>) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&corpus).expect("the corpus is writable");
    for (number, seed) in seeds.into_iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).expect("the corpus is writable");
    }
}

/// Decodes, and insists that a value has one encoding, as hashes and signatures assume.
pub fn decode<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}
