//! Adjusts responses where tools rely on a behaviour of S3 that s3s and hyper lack.

use http::header::{
    CONNECTION, CONTENT_LENGTH, CONTENT_RANGE, EXPECT, IF_MATCH, IF_NONE_MATCH, TRANSFER_ENCODING,
};
use http::{HeaderValue, Method, Request, StatusCode};
use s3s::HttpResponse;
use s3s::header::X_AMZ_COPY_SOURCE;

use super::errors::add_element;
use super::keys::REGION;
use crate::api::BareETag;

/// The facts about a request that are needed to adjust its response.
pub(super) struct Quirks {
    expects_continue: bool,
    is_empty: bool,
    has_body: bool,
    /// Whether the operation reads a body if it succeeds.
    takes_body: bool,
    only_if_none_match: bool,
}

impl Quirks {
    pub fn of<B>(request: &Request<B>) -> Self {
        let mut query = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
        let takes_body = match *request.method() {
            Method::PUT => !request.headers().contains_key(X_AMZ_COPY_SOURCE),
            Method::POST => query.all(|(name, _)| name != "uploads"),
            _ => false,
        };
        let request = request.headers();
        let is_about_a_source = request.keys().any(|name| name.as_str().starts_with("x-amz-copy-source-if-"));
        Self {
            expects_continue: request.contains_key(EXPECT),
            is_empty: request.get(CONTENT_LENGTH).is_some_and(|length| length == "0"),
            has_body: request.contains_key(TRANSFER_ENCODING)
                || request.get(CONTENT_LENGTH).is_some_and(|length| length != "0"),
            takes_body,
            only_if_none_match: request.contains_key(IF_NONE_MATCH)
                && !request.contains_key(IF_MATCH)
                && !is_about_a_source,
        }
    }

    pub fn mend(&self, response: &mut HttpResponse) {
        let status = response.status();
        // hyper sends no "100 Continue" for a body that is empty or unread. The aws command then misreads
        // the next response on that connection, and hangs.
        let lacks_continue = self.expects_continue && (self.is_empty || !status.is_success());
        // If an unread body has yet to arrive, hyper ends the connection without saying so. A tool would lose the
        // next request that it sent there.
        let leaves_body = self.has_body && !(self.takes_body && status.is_success());
        if lacks_continue || leaves_body {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        // s3s sets this status for a GET of a range, but not for a HEAD.
        if status == StatusCode::OK && response.headers().contains_key(CONTENT_RANGE) {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        // s3fs looks for this element to decide whether to raise `FileExistsError`.
        if status == StatusCode::PRECONDITION_FAILED && self.only_if_none_match {
            add_element(response, "Condition", "If-None-Match");
        }
        // Amazon's CRT client asks for a range first, and knows an empty object by this element.
        let range = response.headers().get(CONTENT_RANGE).and_then(|range| range.to_str().ok());
        if let Some(size) = range.and_then(|range| range.strip_prefix("bytes */")).map(str::to_owned) {
            add_element(response, "ActualObjectSize", &size);
        }
        let Some(xml) = response.body().bytes() else { return };
        // With this element, s3cmd signs the request again for this region.
        if status == StatusCode::BAD_REQUEST
            && String::from_utf8_lossy(&xml).contains("<Code>AuthorizationHeaderMalformed<")
        {
            add_element(response, "Region", REGION);
        }
        // This is the one reply in which S3 puts no quotes around an ETag.
        if response.extensions().get::<BareETag>().is_some() {
            let xml = String::from_utf8_lossy(&xml);
            let bare = ["\"", "&quot;"].iter().fold(xml.into_owned(), |xml, quote| {
                xml.replace(&format!("<ETag>{quote}"), "<ETag>")
                    .replace(&format!("{quote}</ETag>"), "</ETag>")
            });
            *response.body_mut() = bare.into();
        }
    }
}
