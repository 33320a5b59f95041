//! Bounds the memory that requests' XML takes, for one request and for all of them together.
//!
//! s3s parses a whole body before any operation sees it, and an element of 7 bytes can become 200 in memory.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use http::header::CONTENT_LENGTH;
use keel_http::{Budget, Share};
use s3s::HttpRequest;
use s3s::dto::StreamingBlob;
use tokio::time::{Instant, timeout_at};

use crate::api::{XmlBody, unreadable};
use crate::failure::Failure;

/// Enough for 1,000 names of 1,024 bytes that are all escaped.
pub(super) const MOST_BYTES: usize = 8 << 20;
/// Enough for 10,000 parts, each with its number, its ETag and three checksums.
const MOST_TAGS: usize = 125_000;
/// How long a body may take from when it is first read, since it holds a share of the budget.
const MOST_TIME: Duration = Duration::from_secs(60);

/// In the budget, a body counts 32 times its size, or what the largest can take.
const LARGEST_SHARE: usize = 48 << 20;

/// Why a request's XML could not be read. s3s would only say that the gateway has failed.
#[derive(Clone, Default)]
pub(super) struct ReadFailure(Arc<Mutex<Option<Failure>>>);

impl ReadFailure {
    /// Keeps the first failure, since later ones follow from it. Returns an error with which to end the body.
    pub fn note(&self, failure: Failure) -> io::Error {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).get_or_insert(failure);
        io::Error::other("the XML is refused")
    }

    pub fn take(&self) -> Option<Failure> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).take()
    }
}

/// The count of tags in as much of a request's XML as has been read.
#[derive(Clone, Default)]
pub(super) struct Tags(Arc<AtomicUsize>);

impl Tags {
    /// If the request has XML, makes its body fail once it has too many tags, or has taken too long.
    pub fn watch(&self, request: HttpRequest, failure: &ReadFailure) -> HttpRequest {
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
        let failure = failure.clone();
        let note = move |why| failure.note(unreadable(&why));
        request.map(|body| {
            StreamingBlob::wrap(stream::try_unfold((body, self.clone(), None), next).map_err(note)).into()
        })
    }

    pub fn are_too_many(&self) -> bool {
        self.0.load(Ordering::Relaxed) > MOST_TAGS
    }
}

/// The length that a request's headers promise.
pub(super) fn length(headers: &HeaderMap) -> usize {
    headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok()).unwrap_or(0)
}

/// Waits for the share of a signed request whose body is about to be read. The request keeps it until it ends.
pub(super) async fn reserve(budget: &Budget, length: usize) -> Share {
    budget.bodies.reserve(length.saturating_mul(32).min(LARGEST_SHARE)).await
}
