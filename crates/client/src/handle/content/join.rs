//! Building new content from ranges of content that is already saved.
//!
//! The new tree lists the old trees' chunks. So only its indexes are sent, and any chunks that a range cuts
//! through.

use std::ops::Range;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_proof::content::{CHUNK_BYTES, Content, Piece};
use keel_proof::{Invalid, Key};
use tokio::sync::mpsc;

use super::growth::NewIndexes;
use crate::private::encoder::{Encoder, Roots, Trees};
use crate::{Error, Recency, Staged, User};

/// How many ranges are walked at a time, and how many indexes are sent at a time.
const AT_ONCE: usize = 32;

/// A range may have one chunk for each 4 KiB, and this many more, which is two cuts for each of S3's 10,000 parts.
/// Each chunk costs 40 bytes of index, so smaller ones would let a writer make others upload more than the file has.
const SPARE_CHUNKS: u64 = 20_000;
const LEAST_MEAN_CHUNK_BYTES: u64 = 4096;

impl User {
    /// Stages these ranges of content from the project of `from`, one after another.
    pub async fn stage_joined(
        &self,
        from: &Key,
        ranges: &[(Content, Range<u64>)],
        to: &Key,
    ) -> Result<Staged, Error> {
        self.join(from, ranges, to, &mut NewIndexes::default()).await
    }

    /// As [`Self::stage_joined`], for the next version of `to`. A quota counts only once the chunks that both begin with.
    pub async fn stage_changed(
        &self,
        from: &Key,
        ranges: &[(Content, Range<u64>)],
        to: &Key,
    ) -> Result<Staged, Error> {
        let mut indexes = NewIndexes::default();
        let mut staged = self.join(from, ranges, to, &mut indexes).await?;
        let start = Box::pin(self.common_start(to, staged.stored, &indexes, Recency::NEVER_BACKWARD)).await?;
        staged.start = start.map(Box::new);
        Ok(staged)
    }

    async fn join(
        &self,
        from: &Key,
        ranges: &[(Content, Range<u64>)],
        to: &Key,
        noted: &mut NewIndexes,
    ) -> Result<Staged, Error> {
        let size = |(content, range): &(Content, Range<u64>)| {
            range.end.min(content.size).saturating_sub(range.start)
        };
        if !self.shares_chunks(from, to)
            || ranges.iter().map(size).sum::<u64>() <= Encoder::chunk_bytes(to.project)
        {
            return self.relay(from, ranges, to).await;
        }
        match self.index(from, to, ranges.to_vec(), noted).await {
            Ok(roots) => self.share_or_relay(from, ranges, to, roots).await,
            Err(error) => Err(self.explain(to, error).await),
        }
    }

    /// Gets receipts for content that is made of these ranges' chunks. A guest must send them herself (rule X15).
    pub(super) async fn share_or_relay(
        &self,
        from: &Key,
        ranges: &[(Content, Range<u64>)],
        to: &Key,
        roots: Roots,
    ) -> Result<Staged, Error> {
        match self.get_receipts(to, roots, keel_net::now()).await {
            Err(Error::NotStored(report)) if report.most_lack_content() && self.is_guest_at(to).await => {
                Box::pin(self.relay(from, ranges, to)).await
            }
            staged => staged,
        }
    }

    /// Whether content of `from` can be named by `to` without being sent again.
    pub(super) fn shares_chunks(&self, from: &Key, to: &Key) -> bool {
        let ring = |key| self.client.driver().cluster_view(|cluster_view| cluster_view.ring_of(key).ok());
        from.project == to.project && ring(from) == ring(to)
    }

    /// Downloads the bytes, and uploads them again. Every copy between two projects passes here.
    pub(super) async fn relay(
        &self,
        from: &Key,
        ranges: &[(Content, Range<u64>)],
        to: &Key,
    ) -> Result<Staged, Error> {
        self.require_stays_private(from.project, to.project)?;
        let (reader, mut writer) = tokio::io::duplex(CHUNK_BYTES as usize);
        let user = &Self { is_relaying: true, ..self.clone() };
        let read = async move {
            for (content, range) in ranges {
                user.download(from, *content, range.clone(), &mut writer).await?;
            }
            Ok(())
        };
        tokio::try_join!(read, user.stage(to, reader)).map(|((), staged)| staged)
    }

    /// Makes the indexes over the ranges' chunks, and puts them on a quorum. A few indexes can describe any number of
    /// chunks, so each chunk is taken as it is found, and each new index is sent as it is made.
    async fn index(
        &self,
        from: &Key,
        key: &Key,
        ranges: Vec<(Content, Range<u64>)>,
        noted: &mut NewIndexes,
    ) -> Result<Roots, Error> {
        let ((begun, mut walks), (made, mut indexes)) = (mpsc::unbounded_channel(), mpsc::channel(AT_ONCE));
        // The walks run together, and their chunks are taken in the order in which they began.
        let walk = stream::iter(ranges).map(move |(content, range)| {
            let (found, chunks) = mpsc::channel(AT_ONCE);
            begun.send(chunks).ok();
            self.chunks_of(from, key, content, range, found)
        });
        let walk = walk.buffer_unordered(AT_ONCE).try_for_each(|()| async { Ok(()) });
        let build = async move {
            let (mut trees, mut new) = (Trees::default(), Vec::new());
            let mut encoder = self.encoder(key.project).await?;
            while let Some(mut chunks) = walks.recv().await {
                while let Some(chunk) = chunks.recv().await {
                    trees.push(&encoder, chunk, &mut new);
                    for index in new.drain(..) {
                        made.send(index).await.ok();
                        encoder = self.encoder(key.project).await?;
                    }
                }
            }
            let roots = trees.finish(&self.encoder(key.project).await?, &mut new);
            for index in new {
                made.send(index).await.ok();
            }
            Ok(roots)
        };
        let puts = stream::poll_fn(|cx| indexes.poll_recv(cx)).map(|index| {
            noted.note(std::slice::from_ref(&index));
            self.put_chunk(key, index, None)
        });
        let put = puts.buffer_unordered(AT_ONCE).try_for_each(|_| async { Ok(()) });
        tokio::try_join!(biased; walk, build, put).map(|((), roots, ())| roots)
    }

    /// Sends the data chunks that make up a range. If the range cuts through a chunk, that piece is uploaded as a new
    /// chunk.
    async fn chunks_of(
        &self,
        from: &Key,
        key: &Key,
        content: Content,
        range: Range<u64>,
        chunks: mpsc::Sender<Content>,
    ) -> Result<(), Error> {
        let (found, mut pieces) = mpsc::channel::<Piece>(AT_ONCE);
        let pass_on = async {
            let (mut count, mut bytes) = (0, 0);
            while let Some(piece) = pieces.recv().await {
                let Piece { hash, size, range, .. } = piece.clone();
                (count, bytes) = (count + 1, bytes + (range.end - range.start));
                if count > SPARE_CHUNKS + bytes / LEAST_MEAN_CHUNK_BYTES {
                    return Err(Error::Invalid(Invalid::Malformed(
                        "its writer cut the file into chunks that are too small to join; download it, and save it again",
                    )));
                }
                let mut chunk = Content { size, root: hash, depth: 0 };
                if range != (0..size) {
                    let (bytes, _) = Box::pin(self.fetch_piece(from, content.root, piece)).await?;
                    let (roots, cut) = self.encoder(key.project).await?.chunk(bytes);
                    chunk = roots.readers;
                    self.put_chunk(key, cut, None).await?;
                }
                chunks.send(chunk).await.ok();
            }
            Ok(())
        };
        tokio::try_join!(self.walk(from, content, range, found), pass_on).map(drop)
    }
}
