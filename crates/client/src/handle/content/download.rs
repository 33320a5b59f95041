//! Reading content of any size. No byte reaches the caller before it is verified.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::pin::pin;

use bytes::Bytes;
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, Sink, SinkExt, StreamExt, sink};
use keel_machine::Instant;
use keel_proof::content::{CHUNK_BYTES, Content, DistinctWalk, Need, Piece, Visited, Walk};
use keel_proof::{Blob, Hash, Invalid, Key, VersionNumber};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

use super::sparse::SparseWriter;
use crate::core::{Direction, Done, Operation, Transfer};
use crate::handle::READ_PATIENCE;
use crate::handle::private::stored_piece;
use crate::private::encoder::Encoder;
use crate::{Draft, Error, Pick, Recency, User, WHOLE};

/// How many pieces the walk of the chunk tree may run ahead, so that the transfer never waits for an index.
const PIECES_AHEAD: usize = 512;

/// The most memory that is reserved in advance. A file's stated size comes from its author, who may lie.
const RESERVED_BYTES: u64 = 256 * 1024 * 1024;

const HISTORY_PAGE: u32 = 256;

impl User {
    /// Writes a range of the content of a version of this file, as far as the range exists.
    pub async fn download(
        &self,
        key: &Key,
        content: Content,
        range: Range<u64>,
        mut sink: impl AsyncWrite + Unpin,
    ) -> Result<(), Error> {
        async fn write<Writer: AsyncWrite + Unpin>(mut writer: Writer, piece: Bytes) -> io::Result<Writer> {
            writer.write_all(&piece).await.map(|()| writer)
        }
        self.download_pieces(key, content, range, pin!(sink::unfold(&mut sink, write))).await?;
        sink.flush().await.map_err(Error::io("cannot write what was read"))
    }

    /// As [`Self::download`], and copies no byte. Each piece is a part of one chunk.
    pub async fn download_pieces(
        &self,
        key: &Key,
        content: Content,
        range: Range<u64>,
        sink: impl Sink<Bytes, Error = io::Error> + Unpin,
    ) -> Result<(), Error> {
        match self.download_chunks(key, content, range, sink).await {
            Err(Error::BytesLost(_)) if !Box::pin(self.is_in_history(key, content)).await? => {
                Err(Error::NotKept(key.path.clone()))
            }
            result => result,
        }
    }

    /// Whether any kept version of this file has this content. The servers drop the chunks of the others.
    async fn is_in_history(&self, key: &Key, content: Content) -> Result<bool, Error> {
        let (user, mut before) = (Self { mode: None, ..self.clone() }, None);
        loop {
            let page = user.history(key, before, HISTORY_PAGE, Recency::Fresh).await?.value;
            before = page.last().map(|oldest| oldest.number);
            if before.is_none() || page.iter().any(|version| version.content == Some(content)) {
                return Ok(before.is_some());
            }
        }
    }

    async fn download_chunks(
        &self,
        key: &Key,
        content: Content,
        range: Range<u64>,
        sink: impl Sink<Bytes, Error = io::Error> + Unpin,
    ) -> Result<(), Error> {
        let (found, pieces) = mpsc::channel(PIECES_AHEAD);
        tokio::try_join!(
            self.walk(key, content, range, found),
            self.fetch_pieces(key, content.root, pieces, sink)
        )
        .map(drop)
    }

    /// Fills a draft with this content, and syncs it. Bytes that an earlier download left in the draft are checked,
    /// and kept as far as they match.
    pub async fn download_draft(&self, key: &Key, content: Content, draft: &Draft) -> Result<(), Error> {
        let failed = || Error::io("cannot write what was read");
        draft.forget_unstored().await.map_err(failed())?;
        let sound = self.sound_length(key, content, draft.file()).await?;
        draft.file().set_len(sound).map_err(failed())?;
        let writer = SparseWriter::new(draft.file().try_clone().map_err(failed())?, sound);
        self.download(key, content, sound..content.size, writer).await?;
        draft.sync().await.map_err(failed())
    }

    /// Whether a local file has exactly this content. Only a large file's indexes are fetched.
    pub async fn matches_file(&self, key: &Key, content: Content, path: &Path) -> Result<bool, Error> {
        let failed = || Error::io(format!("cannot read {}", path.display()));
        self.require_readable(key.project, content)?;
        if fs::metadata(path).map_err(failed())?.len() != content.size {
            Ok(false)
        } else if content.depth == 0 {
            let bytes = tokio::fs::read(path).await.map_err(failed())?;
            Ok(is_chunk(&mut self.past_encoders(key.project), bytes.into(), content.root))
        } else {
            self.begins_file(key, content, path).await
        }
    }

    /// Whether a local file begins with this content.
    pub async fn begins_file(&self, key: &Key, content: Content, path: &Path) -> Result<bool, Error> {
        let file = File::open(path).map_err(Error::io(format!("cannot read {}", path.display())))?;
        Ok(self.sound_length(key, content, &file).await? == content.size)
    }

    /// Whether the servers keep every chunk of `content`, which was read from this version.
    ///
    /// Servers keep a private version's stored tree, and cannot see whether its readers' tree names other chunks. For
    /// a file of one chunk that is checked when the version is opened. For a larger one, this fetches both trees'
    /// indexes.
    pub async fn is_kept(&self, key: &Key, number: VersionNumber, content: Content) -> Result<bool, Error> {
        if self.require_readable(key.project, content).is_err() {
            return Ok(false);
        } else if !key.project.is_private() || content.depth == 0 {
            return Ok(true);
        }
        let stored = self.stored_content(key, number).await?;
        // A few indexes can list one subtree any number of times, so each walk opens an index only once.
        let (mut kept, mut visited) = (HashSet::new(), Visited::default());
        let mut walk = DistinctWalk::new(key.project, stored).map_err(Error::Invalid)?;
        while let Some((chunk, size)) = walk.need(&mut visited) {
            if size.is_some() {
                kept.insert(chunk.hash);
            } else {
                let index = self.fetch_chunk(key, Need::Index(chunk.hash), None).await?.0;
                walk.open(&index).map_err(Error::Invalid)?;
            }
        }
        let (mut opened, mut walk) = (HashSet::new(), Walk::range(content, WHOLE).map_err(Error::Invalid)?);
        while let Some(need) = walk.need() {
            let (Need::Index(hash) | Need::Data(Piece { hash, .. })) = need;
            if !kept.contains(&hash) {
                return Ok(false);
            }
            if matches!(need, Need::Index(_)) && !walk.skip_if(|subtree| !opened.insert(subtree)) {
                let index = self.fetch_chunk(key, need, None).await?.0;
                walk.open_decrypted(&self.decrypt_index(key.project, &index).await?)
                    .map_err(Error::Invalid)?;
            }
        }
        Ok(true)
    }

    /// The content of a version that this user has read, as the servers hold it.
    pub(super) async fn stored_content(&self, key: &Key, number: VersionNumber) -> Result<Content, Error> {
        let version = self.stat_stored(key, Pick::Version(number), Recency::NEVER_BACKWARD).await?.value;
        let gone = || Error::NotFound(format!("version {number} has just expired or been erased; try again"));
        version.and_then(|version| version.content).ok_or_else(gone)
    }

    /// Whether two files' contents are known to be the same bytes. Equal bytes encrypt differently under different
    /// keys, so private files of one size may have to be read.
    pub async fn have_same_bytes(&self, a: (&Key, Content), b: (&Key, Content)) -> Result<bool, Error> {
        let is_private = a.0.project.is_private() || b.0.project.is_private();
        if [a, b].iter().any(|(key, content)| self.require_readable(key.project, *content).is_err()) {
            return Ok(false);
        }
        if a.1 == b.1 || a.1.size != b.1.size || !is_private {
            return Ok(a.1 == b.1);
        }
        tokio::try_join!(self.digest(a.0, a.1), self.digest(b.0, b.1)).map(|(a, b)| a == b)
    }

    pub(in crate::handle) async fn digest(&self, key: &Key, content: Content) -> Result<blake3::Hash, Error> {
        let (mut reader, writer) = tokio::io::duplex(CHUNK_BYTES as usize);
        let hash = async {
            let (mut hasher, mut bytes) = (blake3::Hasher::new(), Vec::with_capacity(CHUNK_BYTES as usize));
            while reader.read_buf(&mut bytes).await.map_err(Error::io("cannot read what was fetched"))? > 0 {
                hasher.update(&bytes);
                bytes.clear();
            }
            Ok(hasher.finalize())
        };
        tokio::try_join!(self.download(key, content, WHOLE, writer), hash).map(|((), hash)| hash)
    }

    /// A range of content, in memory.
    pub async fn fetch(&self, key: &Key, content: Content, range: Range<u64>) -> Result<Bytes, Error> {
        let length = range.end.min(content.size).saturating_sub(range.start);
        let mut bytes = Vec::with_capacity(length.min(RESERVED_BYTES) as usize);
        Box::pin(self.download(key, content, range, &mut bytes)).await?;
        Ok(bytes.into())
    }

    /// Walks the chunk tree, and sends each piece of the range to `found`. It stops early if the receiver is
    /// dropped.
    pub(super) async fn walk(
        &self,
        key: &Key,
        content: Content,
        range: Range<u64>,
        found: mpsc::Sender<Piece>,
    ) -> Result<(), Error> {
        self.require_readable(key.project, content)?;
        let mut walk = Walk::range(content, range).map_err(Error::Invalid)?;
        while let Some(need) = walk.need().filter(|_| !found.is_closed()) {
            if let Need::Data(piece) = need {
                found.send(piece).await.ok();
            } else {
                let index = self.fetch_index(key, need, Some((content.root, walk.offset_of_index()))).await?;
                let opened = if key.project.is_private() {
                    walk.open_decrypted(&self.decrypt_index(key.project, &index).await?)
                } else {
                    walk.open(&index)
                };
                opened.map_err(Error::Invalid)?;
            }
        }
        Ok(())
    }

    /// Fetches a window of pieces at a time, and writes them in order.
    async fn fetch_pieces(
        &self,
        key: &Key,
        root: Hash,
        mut pieces: mpsc::Receiver<Piece>,
        mut sink: impl Sink<Bytes, Error = io::Error> + Unpin,
    ) -> Result<(), Error> {
        let (mut transfer, mut under_way) = (self.transfer(key, Direction::Down), FuturesOrdered::new());
        loop {
            tokio::select! {
                biased;
                Some(piece) = pieces.recv(), if transfer.has_room() => {
                    let flight = transfer.begin(self.client.driver().now(), piece.range.end - piece.range.start);
                    under_way.push_back(self.fetch_piece(key, root, piece).map(|fetched| (flight, fetched)));
                }
                Some((flight, fetched)) = under_way.next() => {
                    let (bytes, arrived) = fetched?;
                    transfer.end(flight, arrived);
                    sink.send(bytes).await.map_err(Error::io("cannot write what was read"))?;
                }
                else => return Ok(()),
            }
        }
    }

    /// A part of the window for this key's ring.
    pub(super) fn transfer(&self, key: &Key, direction: Direction) -> Transfer<'_> {
        let ring = self.client.ring_of(key).unwrap_or(key.project.born_in());
        let transfer = self.client.0.windows.open(ring, direction);
        if self.is_relaying { transfer.halved() } else { transfer }
    }

    /// Returns the bytes, and when they arrived.
    pub(super) async fn fetch_piece(
        &self,
        key: &Key,
        root: Hash,
        piece: Piece,
    ) -> Result<(Bytes, Instant), Error> {
        let within = Some((root, piece.offset));
        let wanted = stored_piece(key.project, &piece);
        let (stored, arrived) = match self.fetch_chunk(key, Need::Data(wanted.clone()), within).await {
            // Either the server or the writer has lied about a range of a private chunk. The whole chunk settles it.
            Err(Error::Invalid(Invalid::Content)) => {
                let whole = Need::Data(Piece { range: 0..wanted.size, ..wanted });
                let (chunk, arrived) = self.fetch_chunk(key, whole, within).await?;
                let Range { start, end } = wanted.range;
                (chunk.0.slice(start.min(end) as usize..end as usize).into(), arrived)
            }
            fetched => fetched?,
        };
        Ok((self.decrypt_data(key.project, piece.size, piece.range, stored).await?, arrived))
    }

    pub(super) async fn fetch_chunk(
        &self,
        key: &Key,
        need: Need,
        within: Option<(Hash, u64)>,
    ) -> Result<(Blob, Instant), Error> {
        let operation = Operation::Fetch { key: key.clone(), need, within };
        let fetched = self.run(key, operation, 3 * READ_PATIENCE).await;
        // A server's denial proves nothing, and so has counted as a lack of the chunk. A fresh read proves one.
        if matches!(fetched, Err(Error::BytesLost(_))) {
            Box::pin(self.ledger_at(key, Recency::Fresh)).await?;
        }
        let Done::Fetched(bytes) = fetched? else { unreachable!("a fetch ends in bytes") };
        Ok((bytes, self.client.driver().now()))
    }

    /// The length of the longest run of whole chunks at the start of `file` that matches this content.
    async fn sound_length(&self, key: &Key, content: Content, file: &File) -> Result<u64, Error> {
        if file.metadata().is_ok_and(|file| file.len() == 0) {
            return Ok(0);
        }
        let (found, mut pieces) = mpsc::channel(PIECES_AHEAD);
        let compare = async move {
            let (mut sound, mut encoders) = (0, self.past_encoders(key.project));
            while let Some(Piece { hash, size, offset, .. }) = pieces.recv().await {
                let mut bytes = vec![0; size as usize];
                if file.read_exact_at(&mut bytes, offset).is_err()
                    || !is_chunk(&mut encoders, bytes.into(), hash)
                {
                    break;
                }
                sound += size;
            }
            Ok(sound)
        };
        tokio::try_join!(self.walk(key, content, WHOLE, found), compare).map(|((), sound)| sound)
    }
}

/// Whether one of these encoders turns `bytes` into the chunk with this hash. The encoder that does is moved to the
/// front, so that it is tried first for the next chunk.
fn is_chunk(encoders: &mut [Encoder], bytes: Bytes, hash: Hash) -> bool {
    let found = encoders.iter().position(|encoder| encoder.chunk(bytes.clone()).0.readers.root == hash);
    found.inspect(|position| encoders.swap(0, *position)).is_some()
}
