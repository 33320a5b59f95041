//! An open file.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures_util::{Stream, TryStreamExt};
use keel_proof::content::{CHUNK_BYTES, Content};
use keel_proof::{Key, VersionNumber};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::cache::{BLOCK_BYTES, BlockId};
use crate::raw::Handle;
use crate::read_ahead::{ReadAhead, Source};
use crate::{Entry, Result};

/// A read that skips at most this many blocks is still in order. Concurrent reads of one pass may overtake each other.
const SKIPPED_BLOCKS: u64 = 16;

/// A reader is read ahead of once two or more reads in order have asked for this many bytes.
const RUN_BYTES: u64 = 2 * BLOCK_BYTES;

/// A download goes only this many times as far as its reader has come in order, so one who soon stops wastes little.
const REACH: u64 = 16;

/// One version of a file. Later saves change nothing that it reads, and no byte is returned before it is verified.
///
/// It may be read from many tasks at once. Bytes that were read lately come from the cache, and reads in order are
/// fetched ahead.
pub struct Reader {
    pub(crate) source: Source,
    entry: Entry,
    /// All the bytes of a small file.
    whole: Option<Bytes>,
    /// The bytes that the last reads have covered, each beginning where the one before ended.
    run: parking_lot::Mutex<Range<u64>>,
    ahead: tokio::sync::Mutex<ReadAhead>,
}

impl Reader {
    pub(crate) fn new(
        handle: Handle,
        key: Key,
        content: Content,
        entry: Entry,
        whole: Option<Bytes>,
    ) -> Self {
        let source = Source { handle, key, content };
        Self { source, entry, whole, run: Default::default(), ahead: Default::default() }
    }

    /// The version that is being read, with its size and attributes.
    pub fn entry(&self) -> &Entry {
        &self.entry
    }

    /// The number of the version that is being read. A save on that condition replaces nothing that was not seen.
    pub fn version(&self) -> VersionNumber {
        self.entry.version.as_ref().expect("an open file has a version").number
    }

    /// Up to `length` bytes from `offset` on. There are fewer only at the end of the file.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        self.read_parts_at(offset, length).await.map(join)
    }

    /// As [`Self::read_at`], for a caller who will copy the bytes anyway. The parts are in order.
    pub async fn read_parts_at(&self, offset: u64, length: usize) -> Result<Vec<Bytes>> {
        let range = self.within(offset..offset.saturating_add(length as u64));
        if let Some(whole) = &self.whole {
            return Ok(vec![whole.slice(range.start as usize..range.end as usize)]);
        }
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let is_in_order = self.extend_run(&range);
        if !is_in_order && !self.source.handle.cache().is_worth_keeping(range.end - range.start) {
            return Ok(vec![self.source.fetch(range).await?]);
        }
        let (mut number, end, mut parts) =
            (range.start / BLOCK_BYTES, range.end.div_ceil(BLOCK_BYTES), Vec::new());
        while number < end {
            for block in self.blocks_from(number, end, is_in_order).await? {
                let start = number * BLOCK_BYTES;
                let wanted = range.start.saturating_sub(start)..(range.end - start).min(block.len() as u64);
                parts.push(block.slice(wanted.start as usize..wanted.end as usize));
                number += 1;
            }
        }
        Ok(parts)
    }

    /// Writes a range of the file, as far as it exists, without holding a large one in memory or in the cache.
    pub async fn copy_to(&self, range: Range<u64>, mut sink: impl AsyncWrite + Unpin) -> Result<()> {
        let Range { start, end } = self.within(range);
        let Source { handle, key, content } = &self.source;
        if content.size > CHUNK_BYTES {
            return Ok(handle.user.download(key, *content, start..end, sink).await?);
        }
        let bytes = self.read_at(start, (end - start) as usize).await?;
        let write = async {
            sink.write_all(&bytes).await?;
            sink.flush().await
        };
        Ok(write.await.map_err(keel_client::Error::io("cannot write what was read"))?)
    }

    /// A range of the file, as far as it exists, past the cache. The stream ends at its first error. While nothing is taken
    /// from it, it soon holds only one block.
    pub fn stream(&self, range: Range<u64>) -> impl Stream<Item = Result<Bytes>> + Send + use<> {
        let Source { handle, key, content } = &self.source;
        handle.stream(key.clone(), *content, self.within(range)).map_err(Into::into)
    }

    fn within(&self, Range { start, end }: Range<u64>) -> Range<u64> {
        let end = end.min(self.source.content.size);
        start.min(end)..end
    }

    /// Notes a read, and returns whether it goes on from enough others to be worth reading ahead of.
    fn extend_run(&self, read: &Range<u64>) -> bool {
        let mut run = self.run.lock();
        let goes_on = read.start == run.end;
        let is_in_order = goes_on && !run.is_empty() && read.end - run.start >= RUN_BYTES;
        *run = if goes_on { run.start..read.end } else { read.clone() };
        is_in_order
    }

    /// One or more blocks from `first` on, and below `end`.
    async fn blocks_from(&self, first: u64, end: u64, is_in_order: bool) -> Result<Vec<Bytes>> {
        let cache = self.source.handle.cache();
        if let Some(block) = cache.get(&self.block_id(first)) {
            return Ok(vec![block]);
        }
        if let Some(block) = self.read_ahead_to(first, is_in_order).await? {
            return Ok(vec![block]);
        }
        let end = (first + 1..end).find(|number| cache.get(&self.block_id(*number)).is_some()).unwrap_or(end);
        let blocks =
            self.source.blocks(self.within(first * BLOCK_BYTES..end.saturating_mul(BLOCK_BYTES))).await?;
        (first..).zip(&blocks).for_each(|(number, block)| cache.insert(self.block_id(number), block.clone()));
        Ok(blocks)
    }

    /// Takes this block from the download that runs ahead, if that is near it or `may_start` allows a new one.
    async fn read_ahead_to(&self, number: u64, may_start: bool) -> Result<Option<Bytes>> {
        let (cache, mut ahead) = (self.source.handle.cache(), self.ahead.lock().await);
        // Whoever had the lock may have passed this block.
        if let Some(block) = cache.get(&self.block_id(number)) {
            return Ok(Some(block));
        }
        let start = number * BLOCK_BYTES;
        let near = start.saturating_sub(SKIPPED_BLOCKS * BLOCK_BYTES)..=start;
        if may_start && !ahead.position().is_some_and(|next| near.contains(&next)) {
            let Range { start: first, end: last } = self.run.lock().clone();
            let reach = (last - first).div_ceil(BLOCK_BYTES).saturating_mul(REACH * BLOCK_BYTES);
            ahead.begin(&self.source, self.within(start..start.saturating_add(reach)));
        }
        while let Some(next) = ahead.position().filter(|next| near.contains(next))
            && let Some(block) = ahead.take_block().await?
        {
            cache.insert(self.block_id(next / BLOCK_BYTES), block.clone());
            if next == start {
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    fn block_id(&self, number: u64) -> BlockId {
        let Source { handle, key, content } = &self.source;
        BlockId { user: handle.user.key(), project: key.project, content: *content, number }
    }
}

fn join(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 {
        return parts.remove(0);
    }
    let mut bytes = BytesMut::with_capacity(parts.iter().map(Bytes::len).sum());
    parts.into_iter().for_each(|part| bytes.extend_from_slice(&part));
    bytes.freeze()
}
