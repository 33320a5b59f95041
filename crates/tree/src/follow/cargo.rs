//! The small content that rides with pushed blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use keel_machine::{Action, Write};
use keel_proof::content::ChunkId;
use keel_proof::{Blob, Block, Hash};

use crate::turn::Turn;

/// What does not fit is pulled when it is read.
const BYTES: usize = 1 << 20;

pub fn load(turn: &Turn, blocks: &[Arc<Block>]) -> Vec<Blob> {
    let mut bytes = 0;
    let found = inline_chunks(blocks).filter_map(|chunk| turn.place.context.disk.chunk(&chunk));
    let fits = |content: &Blob| {
        bytes += content.len();
        bytes <= BYTES
    };
    found.take_while(fits).collect()
}

/// Caches those of `contents` that these certified blocks name.
pub fn unload(turn: &mut Turn, blocks: &[Arc<Block>], contents: Vec<Blob>) {
    let mut contents: BTreeMap<_, _> =
        contents.into_iter().map(|bytes| (Hash::of_bytes(&bytes), bytes)).collect();
    let cache = |chunk: ChunkId| Some(Action::Write(Write::Cache(chunk, contents.remove(&chunk.hash)?)));
    turn.out.extend(inline_chunks(blocks).filter_map(cache));
}

fn inline_chunks(blocks: &[Arc<Block>]) -> impl Iterator<Item = ChunkId> {
    let requests = blocks.iter().flat_map(|block| &block.batch.entries).map(|entry| &entry.signed.request);
    requests.filter_map(|request| {
        Some(ChunkId { project: request.key.project, hash: request.inline_content()?.root })
    })
}
