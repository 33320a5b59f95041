//! What the targets share: a small cluster that makes valid inputs, and the code that writes them to a corpus.

mod cluster;
mod damage;
mod scales;

use std::fs;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keel_proof::encode;

pub use cluster::{CLUSTER, Cluster, NONCE, Step, key};
pub use damage::{Damage, damage};
pub use scales::{Scales, Weight};

/// Writes valid inputs to this target's corpus. They are made at every start, so they follow the formats.
pub fn write_seeds(target: &str, seeds: impl IntoIterator<Item = Vec<u8>>) {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&corpus).expect("the corpus is writable");
    for (number, seed) in seeds.into_iter().enumerate() {
        fs::write(corpus.join(format!("seed-{number}")), seed).expect("the corpus is writable");
    }
}

/// Decodes a value, and asserts that it encodes to the same bytes. Hashes and signatures assume that a value has
/// one encoding.
pub fn decode<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}
