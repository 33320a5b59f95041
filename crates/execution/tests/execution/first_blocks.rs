//! Rule E5: the blocks that Keel 0.1 and 0.3 made give the same headers now. `../fixtures/README.md` says where they are from.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;

use borsh::BorshDeserialize;
use keel_execution::Rules;
use keel_proof::map::MemoryNodes;
use keel_proof::*;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

#[test]
fn e5_the_blocks_of_the_first_rules_replay_to_their_headers() {
    assert_eq!(replay("first-blocks.xz"), 2095);
}

#[test]
fn e5_the_blocks_of_ruleset_3_replay_to_their_headers() {
    assert_eq!(replay("third-blocks.xz"), 5608);
}

/// Returns how many blocks the file has.
fn replay(file: &str) -> usize {
    let path = format!("{FIXTURES}/{file}");
    let bytes = Command::new("xz").args(["--decompress", "--stdout", &path]).output().unwrap().stdout;
    let (nodes, verifier) = (Arc::new(MemoryNodes::default()), Verifier::default());
    let (mut states, mut rest, mut replayed) = (BTreeMap::new(), &bytes[..], 0);
    while !rest.is_empty() {
        let (founding, committee, parent, block) =
            <(Founding, Committee, Header, Block)>::deserialize(&mut rest).unwrap();
        let directory = Arc::new(Directory::new(founding).unwrap());
        let rules = Rules { directory, committee: committee.into(), verifier: verifier.clone() };
        let genesis = rules.genesis(nodes.clone()).state;
        states.insert(genesis.root(), genesis);
        let executed = rules.replay(&parent, &states[&parent.root], &block);
        let executed = executed.unwrap_or_else(|why| panic!("block {replayed}: {why}: {block:?}"));
        nodes.flush(executed.state.map());
        states.insert(executed.header.root, executed.state);
        replayed += 1;
    }
    replayed
}
