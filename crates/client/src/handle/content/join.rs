//! Building new content from ranges of content that is already saved.
//!
//! The new tree lists the old trees' chunks. So only its indexes are sent, and any chunks that a range cuts
//! through.

use std::ops::Range;
use std::pin::pin;

use futures_util::{StreamExt, TryStreamExt, stream};
use keel_proof::Key;
use keel_proof::content::{CHUNK_BYTES, Content, Piece};
use tokio::sync::mpsc;

use crate::private::encoder::{Encoder, Roots, Trees};
use crate::{Error, Staged, User};

/// How many ranges are walked at a time, and how many indexes are sent at a time.
const AT_ONCE: usize = 32;

impl User {
    /// Stages these ranges of content from the project of `from`, one after another.
    pub async fn stage_joined(
        &self,
        from: &Key,
        ranges: &[(Content, Range<u64>)],
        to: &Key,
    ) -> Result<Staged, Error> {
        let size = |(content, range): &(Content, Range<u64>)| {
            range.end.min(content.size).saturating_sub(range.start)
        };
        if !self.shares_chunks(from, to)
            || ranges.iter().map(size).sum::<u64>() <= Encoder::chunk_bytes(to.project)
        {
            return self.relay(from, ranges, to).await;
        }
        match self.index(to, ranges.to_vec()).await {
            Ok(roots) => self.get_receipts(to, roots, keel_net::now()).await,
            Err(error) => Err(self.explain(to, error).await),
        }
    }

    /// Whether content of `from` can be named by `to` without being sent again.
    pub(super) fn shares_chunks(&self, from: &Key, to: &Key) -> bool {
        let ring = |key| self.client.driver().cluster_view(|cluster_view| cluster_view.ring_of(key).ok());
        from.project == to.project && ring(from) == ring(to)
    }

    /// Downloads the bytes, and uploads them again.
    pub(super) async fn relay(
        &self,
        from: &Key,
        ranges: &[(Content, Range<u64>)],
        to: &Key,
    ) -> Result<Staged, Error> {
        let (reader, mut writer) = tokio::io::duplex(CHUNK_BYTES as usize);
        let read = async move {
            for (content, range) in ranges {
                self.download(from, *content, range.clone(), &mut writer).await?;
            }
            Ok(())
        };
        tokio::try_join!(read, self.stage(to, reader)).map(|((), staged)| staged)
    }

    /// Makes the indexes over the ranges' chunks, and puts them on a quorum.
    async fn index(&self, key: &Key, ranges: Vec<(Content, Range<u64>)>) -> Result<Roots, Error> {
        let walked = stream::iter(ranges).map(|(content, range)| self.chunks_of(key, content, range));
        let mut walked = pin!(walked.buffered(AT_ONCE));
        let (mut trees, mut indexes) = (Trees::default(), Vec::new());
        while let Some(chunks) = walked.try_next().await? {
            let encoder = self.encoder(key.project).await?;
            chunks.into_iter().for_each(|chunk| trees.push(&encoder, chunk, &mut indexes));
        }
        let roots = trees.finish(&self.encoder(key.project).await?, &mut indexes);
        let stored = stream::iter(indexes).map(|index| self.put_chunk(key, index));
        stored.buffer_unordered(AT_ONCE).try_for_each(|_| async { Ok(()) }).await?;
        Ok(roots)
    }

    /// The data chunks that make up a range. If the range cuts through a chunk, that piece is uploaded as a new
    /// chunk.
    async fn chunks_of(&self, key: &Key, content: Content, range: Range<u64>) -> Result<Vec<Content>, Error> {
        let (found, mut pieces) = mpsc::channel(AT_ONCE);
        let gather = async move {
            let mut chunks = Vec::new();
            while let Some(Piece { hash, size, range, .. }) = pieces.recv().await {
                let mut chunk = Content { size, root: hash, depth: 0 };
                if range != (0..size) {
                    let bytes = self.fetch(key, chunk, range).await?;
                    let (roots, cut) = self.encoder(key.project).await?.chunk(bytes);
                    chunk = roots.readers;
                    self.put_chunk(key, cut).await?;
                }
                chunks.push(chunk);
            }
            Ok(chunks)
        };
        tokio::try_join!(self.walk(key, content, range, found), gather).map(|((), chunks)| chunks)
    }
}
