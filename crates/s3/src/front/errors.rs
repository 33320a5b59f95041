//! Gives every response a request id, and completes the error documents that s3s writes.
//!
//! s3s makes some errors itself, with no message, and has no place for the elements that tools look for.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use http::{HeaderValue, StatusCode};
use s3s::HttpResponse;

/// The next request id. It starts at random, so that the ids of two gateways, or of two runs of one gateway,
/// differ.
static NEXT_ID: LazyLock<AtomicU64> = LazyLock::new(|| {
    use std::hash::BuildHasher;
    AtomicU64::new(std::hash::RandomState::new().hash_one(()))
});

/// Adds the request id, and any elements that an error lacks. `resource` is the request's path, as it was sent.
pub(super) fn complete(response: &mut HttpResponse, resource: &str) {
    let id = format!("{:016X}", NEXT_ID.fetch_add(1, Ordering::Relaxed));
    if response.status() == StatusCode::NOT_MODIFIED {
        *response.body_mut() = s3s::Body::empty();
    } else if let Some(xml) = document(response) {
        if !xml.contains("<Message>") {
            let code = xml.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<'));
            add_element(response, "Message", usual_message(code.map_or("", |(code, _)| code)));
        }
        add_element(response, "Resource", resource);
        add_element(response, "RequestId", &id);
    }
    response
        .headers_mut()
        .extend(HeaderValue::try_from(id).ok().map(|id| (s3s::header::X_AMZ_REQUEST_ID, id)));
}

/// Adds an element to an error document. It does nothing to a response that is not an error.
pub(super) fn add_element(response: &mut HttpResponse, name: &str, text: &str) {
    let text = text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    if let Some(start) = document(response).as_deref().and_then(|xml| xml.strip_suffix("</Error>")) {
        *response.body_mut() = format!("{start}<{name}>{text}</{name}></Error>").into();
    }
}

/// Whether this is the 500 with no message that s3s makes of any failure to read a request's XML.
pub(super) fn is_unexplained(response: &HttpResponse) -> bool {
    response.status() == StatusCode::INTERNAL_SERVER_ERROR
        && document(response).is_some_and(|xml| !xml.contains("<Message>"))
}

/// The message of an error document.
pub(super) fn message(response: &HttpResponse) -> Option<String> {
    Some(document(response)?.split_once("<Message>")?.1.split_once("</Message>")?.0.to_owned())
}

fn document(response: &HttpResponse) -> Option<String> {
    let xml = response.body().bytes().filter(|_| !response.status().is_success())?;
    Some(String::from_utf8_lossy(&xml).into_owned())
}

fn usual_message(code: &str) -> &'static str {
    match code {
        "SignatureDoesNotMatch" => "the signature is wrong; check the secret key that `keel s3` printed",
        "RequestTimeTooSkewed" => "the request's time is too far from the gateway's; check both clocks",
        "AccessDenied" => "access is denied",
        "InvalidBucketName" => "a bucket's name has at most 63 characters",
        "KeyTooLongError" => "an object's key has at most 1,024 bytes",
        "InvalidURI" => "the URL is not valid UTF-8 with percent escapes",
        "MalformedXML" => "the body is not the XML that this operation takes",
        "MissingRequestBodyError" => "this operation needs a body",
        "MaxMessageLengthExceeded" => "the XML body is too long",
        "MissingContentLength" => "this request needs a Content-Length",
        "IncompleteBody" => "the body is not as long as the request says",
        "MethodNotAllowed" => "this resource does not take that method",
        "NotImplemented" => "the gateway does not support this",
        "InternalError" => "the gateway failed; try again",
        _ => "the request is not valid",
    }
}
