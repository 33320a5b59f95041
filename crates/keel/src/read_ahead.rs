//! A download that runs ahead of a reader who goes through a file in order.

use bytes::{Bytes, BytesMut};
use keel_client::{Error, User};
use keel_proof::Key;
use keel_proof::content::{CHUNK_BYTES, Content};
use tokio::io::{AsyncReadExt, DuplexStream};
use tokio_util::task::AbortOnDropHandle;

use crate::cache::BLOCK_BYTES;

/// The rest of a file, a block at a time. The download's own window decides how far ahead it runs: that starts small,
/// and grows only while blocks are taken and the link keeps up.
pub(crate) struct ReadAhead {
    /// The number of the block that comes next.
    pub next: u64,
    size: u64,
    pipe: DuplexStream,
    download: AbortOnDropHandle<Result<(), Error>>,
}

impl ReadAhead {
    pub fn from_block(next: u64, user: User, key: Key, content: Content) -> Self {
        let (pipe, sink) = tokio::io::duplex(CHUNK_BYTES as usize);
        let download =
            async move { user.download(&key, content, next * BLOCK_BYTES..content.size, sink).await };
        Self { next, size: content.size, pipe, download: AbortOnDropHandle::new(tokio::spawn(download)) }
    }

    /// The next block, which must exist. This takes `self`, so that a failed or dropped call ends the download, and no
    /// later block can begin in the middle of this one.
    pub async fn take_block(mut self) -> Result<(Bytes, Self), Error> {
        let mut block = BytesMut::zeroed(BLOCK_BYTES.min(self.size - self.next * BLOCK_BYTES) as usize);
        if let Err(cut_short) = self.pipe.read_exact(&mut block).await {
            self.download.await.map_err(std::io::Error::from).map_err(Error::io("cannot read ahead"))??;
            return Err(Error::io("cannot read ahead")(cut_short));
        }
        self.next += 1;
        Ok((block.freeze(), self))
    }
}
