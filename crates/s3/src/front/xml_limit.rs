//! Bounds the memory that requests' XML takes, for one request and for all of them together.
//!
//! s3s parses a whole body before any operation sees it, and an element of 7 bytes can become 200 in memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use http::header::CONTENT_LENGTH;
use http::{Extensions, HeaderMap};
use s3s::HttpRequest;
use s3s::dto::StreamingBlob;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::api::{UnknownLength, XmlBody};

/// Enough for 1,000 names of 1,024 bytes that are all escaped.
pub(super) const MOST_BYTES: usize = 8 << 20;
/// Enough for 10,000 parts, each with its number, its ETag and three checksums.
const MOST_TAGS: usize = 125_000;
/// How long a body may take from when it is first read, since it holds a share of the budget.
const MOST_TIME: Duration = Duration::from_secs(60);

/// The memory that all bodies may take. A body counts 32 times its size, or what the largest can take.
const BUDGET_BYTES: usize = 192 << 20;
const LARGEST_SHARE: usize = 48 << 20;
/// A body of this size takes no share, so that small requests never wait for large ones.
const FREE_BYTES: usize = 4096;

/// The count of tags in as much of a request's XML as has been read.
#[derive(Clone, Default)]
pub(super) struct Tags(Arc<AtomicUsize>);

impl Tags {
    /// If the request has XML, makes its body fail once it has too many tags, or has taken too long.
    pub fn watch(&self, request: HttpRequest) -> HttpRequest {
        if request.extensions().get::<XmlBody>().is_none() {
            return request;
        }
        let next = async |(mut body, tags, deadline): (s3s::Body, Self, Option<Instant>)| {
            let deadline = deadline.unwrap_or_else(|| Instant::now() + MOST_TIME);
            let Some(bytes) = timeout_at(deadline, body.next()).await? else { return Ok(None) };
            let bytes = bytes.map_err(io::Error::other)?;
            tags.0.fetch_add(bytes.iter().filter(|byte| **byte == b'<').count(), Ordering::Relaxed);
            if tags.are_too_many() {
                return Err(io::Error::other("too many tags"));
            }
            Ok(Some((bytes, (body, tags, Some(deadline)))))
        };
        request.map(|body| StreamingBlob::wrap(stream::try_unfold((body, self.clone(), None), next)).into())
    }

    pub fn are_too_many(&self) -> bool {
        self.0.load(Ordering::Relaxed) > MOST_TAGS
    }
}

pub(super) struct XmlBudget(Arc<Semaphore>);

impl XmlBudget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }

    /// The length that a request's headers promise.
    pub fn length(headers: &HeaderMap) -> Option<usize> {
        headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
    }

    /// Waits for the share of a signed request whose body is about to be read. The request keeps it until it ends.
    pub async fn reserve(&self, length: Option<usize>, request: &mut Extensions) {
        let length = if request.get::<UnknownLength>().is_some() { MOST_BYTES } else { length.unwrap_or(0) };
        if length > FREE_BYTES {
            let share = length.saturating_mul(32).min(LARGEST_SHARE) as u32;
            request.insert(Arc::new(Arc::clone(&self.0).acquire_many_owned(share).await.ok()));
        }
    }
}
