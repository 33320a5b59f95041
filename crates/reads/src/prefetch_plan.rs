//! What to [prefetch](crate::prefetch) for a message.

use keel_machine::Lookup;
use keel_proof::content::ChunkId;
use keel_wire::reads::{ToMirror, ToReads};

use crate::mirror::Mirror;
use crate::pulls::CHUNKS_A_FETCH;
use crate::serve::chunk_right::{self, ChunkRight};
use crate::state_transfer::NODES_A_FETCH;

/// The lookups that handling this message will make. Not for reads or pushes.
pub fn lookups_for(mirror: &Mirror, message: &ToReads) -> Vec<Lookup> {
    let read_chunk = |&chunk: &ChunkId| Lookup::new(move |disk| drop(disk.chunk(&chunk)));
    match (message, mirror.served()) {
        (ToReads::ReadChunk { delegation, chunk, place, .. }, Some(snapshot))
            if mirror.hot_chunks().all(|hot| hot != *chunk) =>
        {
            let (state, user, chunk) = (snapshot.state.clone(), delegation.user, *chunk);
            let place = place.clone();
            vec![Lookup::new(move |disk| {
                let right = chunk_right::look_up(&state, chunk, user, place.as_deref(), |id| disk.chunk(id));
                if matches!(right, Ok(ChunkRight::Granted(_))) {
                    disk.chunk(&chunk);
                }
            })]
        }
        (ToReads::Mirror { message: ToMirror::FetchChunks(_, chunks), .. }, _) => {
            chunks.iter().take(CHUNKS_A_FETCH).map(read_chunk).collect()
        }
        (ToReads::Mirror { ring, message: ToMirror::FetchNodes { hashes, .. } }, _) => {
            let (ring, hashes) = (*ring, hashes[..hashes.len().min(NODES_A_FETCH)].to_vec());
            vec![Lookup::new(move |disk| disk.load_nodes(ring, &hashes))]
        }
        _ => Vec::new(),
    }
}
