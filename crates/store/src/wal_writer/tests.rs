use keel_proof::content::ChunkId;
use keel_proof::{Hash, ProjectId};

use super::*;
use crate::log::MemoryFiles;

/// The steps that a vote for a block with this much content takes.
fn steps(content_bytes: usize) -> Vec<&'static str> {
    let mut wal_writer = WalWriter::new(Log::open(MemoryFiles::default(), 1 << 24).unwrap().0, 1 << 24);
    let chunk = ChunkId { project: ProjectId(1), hash: Hash::default() };
    let writes = [Write::Chunk(chunk, vec![0; content_bytes].into()), Write::Record(vec![1].into())];
    wal_writer.take(writes.into_iter().map(Job::Write).chain([Job::Sync(Ticket(1))]).collect());
    let name = |step| match step {
        Step::Pass(_) => "pass",
        Step::Flush => "flush",
        Step::CollectFlushes { all: false } => "hear",
        Step::CollectFlushes { all: true } => "wait",
        Step::AboutToSync => "sync",
        Step::Synced(_) => "synced",
    };
    std::iter::from_fn(|| wal_writer.step().unwrap()).map(name).collect()
}

#[test]
fn a_vote_waits_for_the_lane_only_if_the_log_cannot_carry_its_content() {
    assert_eq!(steps(4096), ["pass", "hear", "sync", "synced"]);
    assert_eq!(steps(1 << 20), ["pass", "flush", "wait", "sync", "synced"]);
}
