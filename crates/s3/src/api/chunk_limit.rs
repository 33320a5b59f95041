//! Limits the memory that the chunks of `aws-chunked` bodies take.
//!
//! s3s buffers each chunk until all of it has come, however large the client says that it is. So this module counts
//! the bytes that s3s has taken in since it last gave any out. Past a usual chunk's size, the body waits for a share of
//! the gateway's budget, and past the limit it fails.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures_util::TryStreamExt;
use keel_http::{Budget, Share};
use s3s::HttpRequest;
use s3s::dto::StreamingBlob;

/// The largest chunk. Most SDKs' chunks have from 64 KiB to 1 MiB, but some send a whole part as one chunk.
const MOST_BYTES: usize = 64 * 1024 * 1024;

/// An upload's own share covers a chunk of 1 MiB, and what is read with its end.
const USUAL_BYTES: usize = 3 * 512 * 1024;

#[derive(Clone, Default)]
pub struct ChunkLimit(Arc<Held>);

/// What s3s is buffering for one request.
#[derive(Default)]
struct Held {
    bytes: AtomicUsize,
    budget: OnceLock<Budget>,
    share: OnceLock<Share>,
}

impl ChunkLimit {
    pub(super) const TOO_LARGE: &str = "a chunk of an aws-chunked body may have at most 64 MiB";

    /// If the request's body is chunked, limits it, and stores the counter in the request's extensions.
    pub fn watch(mut request: HttpRequest) -> HttpRequest {
        let payload = request.headers().get("x-amz-content-sha256");
        if !payload.is_some_and(|payload| payload.as_bytes().starts_with(b"STREAMING-")) {
            return request;
        }
        let length = hyper::body::Body::size_hint(request.body()).upper();
        let (limit, largest) =
            (Self::default(), length.map_or(MOST_BYTES, |all| MOST_BYTES.min(all as usize)));
        request.extensions_mut().insert(limit.clone());
        let count = move |bytes| limit.clone().count(bytes, largest);
        request.map(|body| StreamingBlob::wrap(body.map_err(io::Error::other).and_then(count)).into())
    }

    /// The share is for the largest chunk that the body can have, since two bodies that each held a part of what they
    /// need could wait for each other.
    async fn count(self, bytes: Bytes, largest: usize) -> io::Result<Bytes> {
        let Held { bytes: held, budget, share } = &*self.0;
        let held = held.fetch_add(bytes.len(), Ordering::Relaxed) + bytes.len();
        if held > MOST_BYTES {
            return Err(io::Error::other(Self::TOO_LARGE));
        }
        if let Some(budget) = budget.get().filter(|_| held > USUAL_BYTES && share.get().is_none()) {
            _ = share.set(budget.bodies.reserve(largest).await);
        }
        Ok(bytes)
    }

    /// Names the user who pays for an object's chunks. XML has paid before it is read.
    pub(super) fn charge_to(&self, budget: &Budget) {
        _ = self.0.budget.set(budget.clone());
    }

    /// Resets the count. It is called whenever s3s gives out bytes of the body.
    pub(super) fn clear(&self) {
        self.0.bytes.store(0, Ordering::Relaxed);
    }
}
