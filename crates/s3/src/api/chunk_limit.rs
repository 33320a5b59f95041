//! Limits the size of a chunk in an `aws-chunked` body.
//!
//! s3s buffers each chunk until all of it has come, however large the client says that it is. So this module
//! counts the bytes that s3s has taken in since it last gave any out, and fails the body if they exceed the limit.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::StreamExt;
use s3s::HttpRequest;
use s3s::dto::StreamingBlob;

/// The largest chunk. Most SDKs' chunks have from 64 KiB to 1 MiB, but some send a whole part as one chunk.
const MOST_BYTES: usize = 64 * 1024 * 1024;

/// The count of bytes that s3s is buffering for one request.
#[derive(Clone, Default)]
pub struct ChunkLimit(Arc<AtomicUsize>);

impl ChunkLimit {
    pub(super) const TOO_LARGE: &str = "a chunk of an aws-chunked body may have at most 64 MiB";

    /// If the request's body is chunked, limits it, and stores the counter in the request's extensions.
    pub fn watch(mut request: HttpRequest) -> HttpRequest {
        let payload = request.headers().get("x-amz-content-sha256");
        if !payload.is_some_and(|payload| payload.as_bytes().starts_with(b"STREAMING-")) {
            return request;
        }
        let chunk_limit = Self::default();
        request.extensions_mut().insert(chunk_limit.clone());
        let count = move |bytes: bytes::Bytes| match chunk_limit.0.fetch_add(bytes.len(), Ordering::Relaxed)
            + bytes.len()
        {
            ..=MOST_BYTES => Ok(bytes),
            _ => Err(io::Error::other(Self::TOO_LARGE)),
        };
        request.map(|body| {
            StreamingBlob::wrap(body.map(move |bytes| count(bytes.map_err(io::Error::other)?))).into()
        })
    }

    /// Resets the count. It is called whenever s3s gives out bytes of the body.
    pub(super) fn clear(&self) {
        self.0.store(0, Ordering::Relaxed);
    }
}
