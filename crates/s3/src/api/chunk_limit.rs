//! s3s holds each chunk of an `aws-chunked` body until all of it has come, however large the client says
//! that it is. This counts what has gone in since anything came out, and ends a body that goes too far.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::StreamExt;
use s3s::HttpRequest;
use s3s::dto::StreamingBlob;

/// Most SDKs' chunks have from 64 KiB to 1 MiB. Some send a part as one.
const MOST_BYTES: usize = 64 * 1024 * 1024;

#[derive(Clone, Default)]
pub struct ChunkLimit(Arc<AtomicUsize>);

impl ChunkLimit {
    pub(super) const TOO_LARGE: &str = "a chunk of an aws-chunked body may have at most 64 MiB";

    /// If the request's body is in chunks, gives it a backlog among its extensions.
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

    pub(super) fn clear(&self) {
        self.0.store(0, Ordering::Relaxed);
    }
}
