//! Cutting a stream of bytes into chunks, in bounded memory and without knowing its length.

use bytes::Bytes;
use fastcdc::v2020::FastCDC;

use super::index::Indexer;
use super::{CHUNK_BYTES, Chunk, Content};
use crate::Blob;

const MAX_BYTES: usize = CHUNK_BYTES as usize;
const USUAL_BYTES: usize = MAX_BYTES / 2;
const MIN_BYTES: usize = MAX_BYTES / 4;

/// Cuts a stream into chunks. The same bytes make the same chunks, in whatever pieces they are pushed. A chunk comes
/// out before the index that lists it.
#[derive(Default)]
pub struct Builder {
    uncut: Vec<u8>,
    indexer: Indexer,
}

/// The chunks of a file that is all in memory. They share its bytes.
pub fn split(file: Blob) -> (Content, Vec<Chunk>) {
    let (mut rest, mut indexer, mut chunks) = (file.0, Indexer::default(), Vec::new());
    while rest.len() > MAX_BYTES {
        emit(rest.split_to(boundary(&rest)), &mut indexer, &mut chunks);
    }
    emit(rest, &mut indexer, &mut chunks);
    (indexer.finish(&mut chunks), chunks)
}

impl Builder {
    pub fn push(&mut self, bytes: &[u8], out: &mut Vec<Chunk>) {
        self.uncut.extend_from_slice(bytes);
        let mut rest = &self.uncut[..];
        while rest.len() > MAX_BYTES {
            // A copy, since a chunk that shared the buffer would keep twice its size alive.
            let data = rest.split_off(..boundary(rest)).expect("a boundary is within the bytes");
            emit(Bytes::copy_from_slice(data), &mut self.indexer, out);
        }
        self.uncut.drain(..self.uncut.len() - rest.len());
    }

    /// Ends a chunk here, as one ends at the end of each part of a file that was joined. More bytes must follow.
    pub fn cut(&mut self, out: &mut Vec<Chunk>) {
        if !self.uncut.is_empty() {
            emit(std::mem::take(&mut self.uncut).into(), &mut self.indexer, out);
        }
    }

    pub fn finish(mut self, out: &mut Vec<Chunk>) -> Content {
        emit(self.uncut.into(), &mut self.indexer, out);
        self.indexer.finish(out)
    }
}

/// The length of the first chunk of `bytes`.
fn boundary(bytes: &[u8]) -> usize {
    FastCDC::new(bytes, MIN_BYTES, USUAL_BYTES, MAX_BYTES).cut(0, MAX_BYTES).1
}

fn emit(data: Bytes, indexer: &mut Indexer, out: &mut Vec<Chunk>) {
    let content = Content::of_chunk(&data);
    out.push(Chunk { hash: content.root, bytes: data.into() });
    indexer.push(content, out);
}
