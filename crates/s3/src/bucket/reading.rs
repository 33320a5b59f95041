//! An object's bytes, from the library. No read waits for the gateway's budget: without a share, it is streamed.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use keel::Reader;
use keel_http::Share;
use keel_proof::Key;
use keel_proof::content::{CHUNK_BYTES, Content};
use s3s::dto::StreamingBlob;
use sync_wrapper::SyncStream;

use super::Account;
use crate::failure::Result;

/// A longer range is fetched as quickly by itself as by reading ahead, and would push others out of the cache.
const CACHED_BYTES: u64 = 2 * CHUNK_BYTES;

const READERS: usize = 256;

/// The objects of which a user has lately read a short range. Each request goes on with the last one's reader, which so
/// sees that ranges come in order.
#[derive(Clone)]
pub struct Readers(Arc<quick_cache::sync::Cache<(Key, Content), Arc<Reader>>>);

impl Default for Readers {
    fn default() -> Self {
        Self(Arc::new(quick_cache::sync::Cache::new(READERS)))
    }
}

/// Bytes that keep their share until they have been sent.
struct Paid {
    bytes: Bytes,
    _share: Share,
}

impl AsRef<[u8]> for Paid {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Account {
    /// A range of content as a reply's body. `at_hand` has its bytes, if they came with their version. If a download
    /// fails, the body ends short of its length, and the connection is closed.
    ///
    /// ⚠ This request's own read must have shown the content, since that is what checks the user's right.
    pub async fn body(
        &self,
        key: Key,
        content: Content,
        range: Range<u64>,
        at_hand: Option<Bytes>,
    ) -> Result<StreamingBlob> {
        let length = range.end - range.start;
        let share = (length <= CACHED_BYTES).then(|| self.budget.answers.try_reserve(length as usize));
        let Some(_share) = share.flatten() else {
            return Ok(StreamingBlob::wrap(SyncStream::new(self.keel.stream(key, content, range))));
        };
        let bytes = match at_hand {
            Some(bytes) => bytes,
            None => self.reader_of(key, content).read_at(range.start, length as usize).await?,
        };
        Ok(s3s::Body::from(Bytes::from_owner(Paid { bytes, _share })).into())
    }

    fn reader_of(&self, key: Key, content: Content) -> Arc<Reader> {
        let name = (key, content);
        self.readers.0.get(&name).unwrap_or_else(|| {
            let reader = Arc::new(self.keel.open(name.0.clone(), content));
            self.readers.0.insert(name, Arc::clone(&reader));
            reader
        })
    }
}
