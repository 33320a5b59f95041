//! Accepts bodies of unknown length, as from a pipe. s3s refuses a body unless the request says how long it is.
//!
//! A short body is read here, so that its length is known. For a long body, s3s is given a placeholder length,
//! which it does not check.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::{StreamExt, stream};
use http::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use http::{HeaderName, HeaderValue};
use s3s::dto::StreamingBlob;
use s3s::header::X_AMZ_CONTENT_SHA256;
use s3s::{Body, HttpRequest, S3Result};

use super::early::EarlyCheck;
use crate::api::UnknownLength;
use crate::failure::fail;

const DECODED_LENGTH: HeaderName = HeaderName::from_static("x-amz-decoded-content-length");

/// The longest short body. It is buffered even for a stranger, so it must be small.
const SHORT_BYTES: usize = 1024 * 1024;
const SHORT_BODY_TIME: Duration = Duration::from_secs(60);

/// Gives the request a length if it has none. This may add an `x-amz-` header, so it must come after the check
/// that every such header is signed.
pub(super) async fn supply(mut request: HttpRequest, early: &EarlyCheck) -> S3Result<HttpRequest> {
    let headers = request.headers();
    let payload = headers.get(X_AMZ_CONTENT_SHA256).map_or(&b"UNSIGNED-PAYLOAD"[..], HeaderValue::as_bytes);
    if payload.starts_with(b"STREAMING-") {
        // A chunked body with no length is accepted only with a trailer, which shows that the body did not end
        // early.
        if !headers.contains_key(DECODED_LENGTH) && payload.ends_with(b"-TRAILER") {
            set_placeholder_length(&mut request, DECODED_LENGTH);
        }
        return Ok(request);
    }
    if headers.contains_key(CONTENT_LENGTH) || !headers.contains_key(TRANSFER_ENCODING) {
        return Ok(request);
    }
    let is_unsigned = payload == b"UNSIGNED-PAYLOAD";
    let (mut head, mut rest) = request.into_parts();
    let share = early.keep_if_signed(&head).await.for_upload(None).await;
    head.extensions.insert(Arc::new(share));
    let (mut request, mut start) = (HttpRequest::from_parts(head, Body::empty()), BytesMut::new());
    let deadline = tokio::time::Instant::now() + SHORT_BODY_TIME;
    while start.len() <= SHORT_BYTES {
        match tokio::time::timeout_at(deadline, rest.next()).await {
            Ok(Some(Ok(bytes))) => start.extend_from_slice(&bytes),
            Ok(Some(Err(why))) => fail!(IncompleteBody, "cannot read the body: {why}"),
            Ok(None) => {
                request.headers_mut().insert(CONTENT_LENGTH, start.len().into());
                return Ok(request.map(|_| start.freeze().into()));
            }
            Err(_) => break,
        }
    }
    if !is_unsigned {
        fail!(
            MissingContentLength,
            "a long body with a signed SHA-256 needs a Content-Length; or send UNSIGNED-PAYLOAD"
        );
    }
    set_placeholder_length(&mut request, CONTENT_LENGTH);
    let whole =
        stream::iter([Ok(start.freeze())]).chain(rest.map(|bytes| bytes.map_err(std::io::Error::other)));
    Ok(request.map(|_| StreamingBlob::wrap(whole).into()))
}

fn set_placeholder_length(request: &mut HttpRequest, length: HeaderName) {
    request.headers_mut().insert(length, HeaderValue::from_static("0"));
    request.extensions_mut().insert(UnknownLength);
}
