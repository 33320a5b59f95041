//! Turning a file's bytes into the chunks that are sent. Only an [`Outgoing`] chunk can be sent, and only this file
//! makes one, so no way of saving can skip the encryption.
//!
//! A private file has two trees over the same encrypted chunks. The readers' tree gives plain sizes, and its indexes
//! are encrypted. The stored tree is an ordinary tree whose leaves are the encrypted chunks of both kinds, so
//! servers keep, copy and collect a private file as they do any other.

use std::io::{self, Read};
use std::sync::Arc;

use bytes::Bytes;
use keel_proof::content::{self, CHUNK_BYTES, Chunk, Content, IndexSink, Indexer};
use keel_proof::{Hash, ProjectId};

use super::chunker::{Chunker, MOST_PLAIN_BYTES};
use super::cipher::{Kind, ProjectKey, stored_size};

/// Turns one project's bytes into chunks. It holds the key if the project is private.
#[derive(Clone)]
pub(crate) struct Encoder(Option<Arc<ProjectKey>>);

/// A chunk as the servers may see it.
pub(crate) struct Outgoing(Chunk);

/// The roots of a file's two trees. They are the same unless the project is private.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Roots {
    pub readers: Content,
    pub stored: Content,
}

/// Makes the trees over a stream of data chunks.
#[derive(Default)]
pub(crate) struct Trees {
    readers: Indexer,
    stored: Indexer,
}

/// Makes the chunks and trees of a stream of bytes. The key may change in mid-stream.
pub(crate) enum Builder {
    Public(content::Builder),
    Private(PrivateBuilder),
}

pub(crate) struct PrivateBuilder {
    uncut: Vec<u8>,
    chunker: Chunker,
    trees: Trees,
}

/// Encrypts each index of a readers' tree, and makes it a leaf of the stored tree.
struct ReadersIndexes<'a> {
    key: &'a ProjectKey,
    stored: &'a mut Indexer,
    out: &'a mut Vec<Chunk>,
}

impl Encoder {
    /// `None` for a private project, which needs a key.
    pub fn public(project: ProjectId) -> Option<Self> {
        (!project.is_private()).then_some(Self(None))
    }

    pub fn private(key: Arc<ProjectKey>) -> Self {
        Self(Some(key))
    }

    /// The largest file that fits in one chunk.
    pub fn chunk_bytes(project: ProjectId) -> u64 {
        if project.is_private() { MOST_PLAIN_BYTES as u64 } else { CHUNK_BYTES }
    }

    /// One data chunk, as content of its own.
    pub fn chunk(&self, bytes: Bytes) -> (Roots, Outgoing) {
        let size = bytes.len() as u64;
        let chunk = match &self.0 {
            None => Chunk::new(bytes.into()),
            Some(key) => key.encrypt_chunk(Kind::Data, &bytes),
        };
        let readers = Content { size, root: chunk.hash, depth: 0 };
        (Roots { readers, stored: Content { size: chunk.bytes.len() as u64, ..readers } }, Outgoing(chunk))
    }

    /// The data chunks of all these bytes, if they begin with parts of these sizes that were cut one by one. It blocks.
    pub fn data_chunks_of_parts(&self, mut source: impl Read, parts: &[u64]) -> io::Result<Vec<Content>> {
        let mut chunks = Vec::new();
        for size in parts.iter().filter(|size| **size > 0).chain([&u64::MAX]) {
            let of_part = self.data_chunks(source.by_ref().take(*size))?;
            // The bytes have ended. Only an empty file has an empty chunk.
            if of_part[0].size == 0 && !chunks.is_empty() {
                break;
            }
            chunks.extend(of_part);
        }
        Ok(chunks)
    }

    /// The data chunks that a [`Builder`] cuts these bytes into. There is at least one.
    fn data_chunks(&self, mut source: impl Read) -> io::Result<Vec<Content>> {
        let chunker = self.0.as_deref().map(Chunker::new);
        let most = if chunker.is_some() { MOST_PLAIN_BYTES } else { CHUNK_BYTES as usize };
        let (mut chunks, mut uncut) = (Vec::new(), Vec::new());
        loop {
            source.by_ref().take((most + 1 - uncut.len()) as u64).read_to_end(&mut uncut)?;
            if uncut.len() <= most {
                chunks.push(self.chunk(uncut.into()).0.readers);
                return Ok(chunks);
            }
            let rest = uncut.split_off(chunker.as_ref().map_or(most, |chunker| chunker.boundary(&uncut)));
            chunks.push(self.chunk(std::mem::replace(&mut uncut, rest).into()).0.readers);
        }
    }

    /// The roots of the trees over these data chunks, of which there must be at least one.
    pub fn roots_over(&self, chunks: &[Content]) -> Roots {
        let mut trees = Trees::default();
        chunks.iter().for_each(|chunk| trees.push(self, *chunk, &mut Vec::new()));
        trees.finish(self, &mut Vec::new())
    }

    fn key(&self) -> &ProjectKey {
        self.0.as_ref().expect("a file is built with the encoders of one project")
    }
}

impl Outgoing {
    pub fn size(&self) -> u64 {
        self.0.bytes.len() as u64
    }

    pub fn chunk(&self) -> &Chunk {
        &self.0
    }

    pub fn into_chunk(self) -> Chunk {
        self.0
    }
}

impl Roots {
    /// The roots of this content. `None` if the stored root cannot be computed from the readers' root.
    pub fn of(project: ProjectId, readers: Content) -> Option<Self> {
        if !project.is_private() {
            return Some(Self { readers, stored: readers });
        }
        (readers.depth == 0 && !is_unreadable(readers))
            .then(|| Self { readers, stored: stored_leaf(readers) })
    }
}

impl Trees {
    /// Takes the next data chunk, with the size of its plain text.
    pub fn push(&mut self, encoder: &Encoder, chunk: Content, out: &mut Vec<Outgoing>) {
        emitting(out, |out| match &encoder.0 {
            None => self.stored.push(chunk, out),
            Some(key) => {
                self.stored.push(stored_leaf(chunk), out);
                self.readers.push(chunk, &mut ReadersIndexes { key, stored: &mut self.stored, out });
            }
        });
    }

    /// At least one chunk must have been pushed.
    pub fn finish(self, encoder: &Encoder, out: &mut Vec<Outgoing>) -> Roots {
        let Self { readers, mut stored } = self;
        emitting(out, |out| {
            let key = encoder.0.as_ref();
            let readers =
                key.map(|key| readers.finish(&mut ReadersIndexes { key, stored: &mut stored, out }));
            let stored = stored.finish(out);
            Roots { readers: readers.unwrap_or(stored), stored }
        })
    }
}

impl IndexSink for ReadersIndexes<'_> {
    fn store(&mut self, index: Vec<u8>) -> Hash {
        let chunk = self.key.encrypt_chunk(Kind::Index, &index);
        let leaf = Content { size: chunk.bytes.len() as u64, root: chunk.hash, depth: 0 };
        self.out.push(chunk);
        self.stored.push(leaf, self.out);
        leaf.root
    }
}

impl Builder {
    pub fn new(encoder: &Encoder) -> Self {
        match &encoder.0 {
            None => Self::Public(content::Builder::default()),
            Some(key) => Self::Private(PrivateBuilder {
                uncut: Vec::new(),
                chunker: Chunker::new(key),
                trees: Trees::default(),
            }),
        }
    }

    pub fn push(&mut self, encoder: &Encoder, bytes: &[u8], out: &mut Vec<Outgoing>) {
        match self {
            Self::Public(builder) => emitting(out, |out| builder.push(bytes, out)),
            Self::Private(builder) => builder.push(encoder, bytes, out),
        }
    }

    pub fn finish(self, encoder: &Encoder, out: &mut Vec<Outgoing>) -> Roots {
        match self {
            Self::Public(builder) => {
                let stored = emitting(out, |out| builder.finish(out));
                Roots { readers: stored, stored }
            }
            Self::Private(PrivateBuilder { uncut, mut trees, .. }) => {
                add_private_chunk(&mut trees, encoder, &uncut, out);
                trees.finish(encoder, out)
            }
        }
    }
}

impl PrivateBuilder {
    fn push(&mut self, encoder: &Encoder, bytes: &[u8], out: &mut Vec<Outgoing>) {
        // A former member knows the old key's table, so a new key needs a new table.
        if self.chunker.generation != encoder.key().generation {
            self.chunker = Chunker::new(encoder.key());
        }
        self.uncut.extend_from_slice(bytes);
        let mut rest = &self.uncut[..];
        while rest.len() > MOST_PLAIN_BYTES {
            let plain =
                rest.split_off(..self.chunker.boundary(rest)).expect("a boundary is within the bytes");
            add_private_chunk(&mut self.trees, encoder, plain, out);
        }
        self.uncut.drain(..self.uncut.len() - rest.len());
    }
}

fn add_private_chunk(trees: &mut Trees, encoder: &Encoder, plain: &[u8], out: &mut Vec<Outgoing>) {
    let chunk = encoder.key().encrypt_chunk(Kind::Data, plain);
    let leaf = Content { size: plain.len() as u64, root: chunk.hash, depth: 0 };
    out.push(Outgoing(chunk));
    trees.push(encoder, leaf, out);
}

/// A data chunk of a readers' tree, as the stored tree lists it.
pub(super) fn stored_leaf(chunk: Content) -> Content {
    Content { size: stored_size(chunk.size), ..chunk }
}

/// Runs `make`, and passes on the chunks that it makes.
fn emitting<T>(out: &mut Vec<Outgoing>, make: impl FnOnce(&mut Vec<Chunk>) -> T) -> T {
    let mut chunks = Vec::new();
    let made = make(&mut chunks);
    out.extend(chunks.into_iter().map(Outgoing));
    made
}

/// No chunk has this hash. It marks the content of a version whose envelope did not open.
pub(super) const UNREADABLE_ROOT: Hash = Hash([0; 32]);

pub(crate) fn is_unreadable(content: Content) -> bool {
    content.root == UNREADABLE_ROOT
}
