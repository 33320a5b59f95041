//! Downloads that run ahead of readers who go through a file in order.
//!
//! Such a download holds a window of chunks. So only a few run at once, and one ends when its reader pauses. A reader
//! without one never waits for another: it fetches each block when it needs it.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::{Sink, SinkExt, Stream, sink, stream};
use keel_client::Error;
use keel_proof::Key;
use keel_proof::content::Content;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use crate::cache::BLOCK_BYTES;
use crate::raw::Handle;

/// How many downloads may run ahead at once, for all the users of one set of connections.
const PLACES: usize = 32;

/// A download ends once its reader has taken no block for this long.
const PAUSE: Duration = Duration::from_secs(5);

/// After a pause, this much is read before another download begins. A reader who pauses at every block would
/// otherwise have a window fetched for each.
const AFTER_A_PAUSE: u64 = 4 << 20;

pub(crate) struct Places(Arc<Semaphore>);

impl Default for Places {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(PLACES)))
    }
}

/// Content, and the user who reads it.
#[derive(Clone)]
pub(crate) struct Source {
    pub handle: Handle,
    pub key: Key,
    pub content: Content,
}

/// One reader's download, if it has one.
#[derive(Default)]
pub(crate) struct ReadAhead {
    download: Option<Download>,
    /// No download begins in this range.
    after_a_pause: Range<u64>,
}

struct Download {
    /// The bytes that have not been taken.
    rest: Range<u64>,
    blocks: mpsc::Receiver<Bytes>,
    task: AbortOnDropHandle<Result<(), Error>>,
}

impl Source {
    pub async fn fetch(&self, range: Range<u64>) -> Result<Bytes, Error> {
        self.handle.user.fetch(&self.key, self.content, range).await
    }

    /// A range that exists, in blocks.
    pub async fn blocks(&self, range: Range<u64>) -> Result<Vec<Bytes>, Error> {
        let mut blocks = Vec::new();
        Box::pin(self.download(range, (&mut blocks).sink_map_err(|never| match never {}))).await?;
        Ok(blocks)
    }

    /// Sends a range that exists to `sink`, a block at a time.
    async fn download(
        &self,
        range: Range<u64>,
        sink: impl Sink<Bytes, Error = io::Error> + Unpin,
    ) -> Result<(), Error> {
        let blocks = Blocks { sink, start: BytesMut::new(), left: range.end - range.start };
        let pieces = pin!(sink::unfold(blocks, Blocks::add));
        self.handle.user.download_pieces(&self.key, self.content, range, pieces).await
    }

    pub fn stream(self, range: Range<u64>) -> impl Stream<Item = Result<Bytes, Error>> + Send {
        stream::try_unfold((self, ReadAhead::default(), range), |(source, mut ahead, rest)| async move {
            if rest.is_empty() {
                return Ok(None);
            }
            let end = rest.end.min(rest.start.saturating_add(BLOCK_BYTES));
            if ahead.position().is_none() && end < rest.end {
                ahead.begin(&source, rest.clone());
            }
            let block = match ahead.take_block().await? {
                Some(block) => block,
                None => source.fetch(rest.start..end).await?,
            };
            Ok(Some((block, (source, ahead, end..rest.end))))
        })
    }
}

impl ReadAhead {
    /// Where the download's next block begins.
    pub fn position(&self) -> Option<u64> {
        self.download.as_ref().map(|download| download.rest.start)
    }

    /// Ends any download, and begins one of this range if there is a place for it. Its own window decides how far ahead
    /// it runs.
    pub fn begin(&mut self, source: &Source, range: Range<u64>) {
        self.download = None;
        let place = Arc::clone(&source.handle.places().0).try_acquire_owned().ok();
        let Some(place) = place.filter(|_| !self.after_a_pause.contains(&range.start)) else { return };
        let ((sender, blocks), source, rest) = (mpsc::channel(1), source.clone(), range.clone());
        let task = tokio::spawn(async move {
            let _place = place;
            source.download(range, pin!(sink::unfold(sender, hand_over))).await
        });
        self.download = Some(Download { rest, blocks, task: AbortOnDropHandle::new(task) });
    }

    /// The block at [`Self::position`], or `None` if there is no download, or it has ended after a pause.
    pub async fn take_block(&mut self) -> Result<Option<Bytes>, Error> {
        let Some(mut download) = self.download.take() else { return Ok(None) };
        if let Some(block) = download.blocks.recv().await {
            download.rest.start += block.len() as u64;
            self.download = Some(download).filter(|download| !download.rest.is_empty());
            return Ok(Some(block));
        }
        match download.task.await.map_err(io::Error::from).map_err(Error::io("cannot read ahead"))? {
            Err(Error::Io { cause, .. }) if cause.kind() == io::ErrorKind::TimedOut => {}
            ended => ended?,
        }
        self.after_a_pause = download.rest.start..download.rest.start.saturating_add(AFTER_A_PAUSE);
        Ok(None)
    }
}

async fn hand_over(sender: mpsc::Sender<Bytes>, block: Bytes) -> io::Result<mpsc::Sender<Bytes>> {
    sender.send_timeout(block, PAUSE).await.map_err(|_| io::ErrorKind::TimedOut)?;
    Ok(sender)
}

/// Cuts a download's pieces into blocks. Each is a copy, since a slice would keep its whole chunk in memory.
struct Blocks<S> {
    sink: S,
    start: BytesMut,
    /// The bytes that have not been sent.
    left: u64,
}

impl<S: Sink<Bytes, Error = io::Error> + Unpin> Blocks<S> {
    async fn add(mut self, mut piece: Bytes) -> io::Result<Self> {
        while !piece.is_empty() && self.left > 0 {
            let missing = BLOCK_BYTES.min(self.left) as usize - self.start.len();
            let part = piece.split_to(missing.min(piece.len()));
            self.start.reserve(missing);
            self.start.extend_from_slice(&part);
            if part.len() == missing {
                self.left -= self.start.len() as u64;
                self.sink.send(std::mem::take(&mut self.start).freeze()).await?;
            }
        }
        Ok(self)
    }
}
