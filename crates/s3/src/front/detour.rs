//! Serves the requests that S3 takes and s3s refuses to parse.
//!
//! What s3s stumbles over is signed, so it cannot be changed beforehand. So such a request is taken aside once its
//! signature has been checked. It goes to a second service without the signature and without those parts, and gets them
//! back before its operation runs. They are:
//!
//! - a copy's source in a project whose name Keel allows and S3 does not, such as `my_lab`;
//! - an object's header that is not ASCII, an `Expires` that is no date, and metadata that looks like RFC 2047's;
//! - several ranges, which are then ignored, as in S3.

use http::header::AUTHORIZATION;
use http::{Extensions, HeaderMap, Method, Uri};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use s3s::dto::{Range, Timestamp, TimestampFormat};
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::route::S3Route;
use s3s::service::S3Service;
use s3s::{Body, S3Request, S3Response, S3Result, s3_error};

use super::supported::{BUCKET_BYTES, PRESIGNING};
use crate::api::{Decoded, Forwarded};
use crate::bucket::STANDARD_HEADERS;
use crate::failure::fail;

/// Holds the second service.
pub(super) struct Detour(pub S3Service);

#[async_trait::async_trait]
impl S3Route for Detour {
    fn is_match(&self, _: &Method, uri: &Uri, headers: &HeaderMap, extensions: &mut Extensions) -> bool {
        let names_an_object = uri.path().splitn(3, '/').nth(2).is_some_and(|key| !key.is_empty());
        names_an_object
            && extensions.get::<Decoded>().is_none()
            && (split_source(headers).is_some()
                || headers.iter().any(|(name, value)| is_hard_header(name.as_str(), value.as_bytes()))
                || parameters(uri).any(|(name, value)| is_hard_parameter(&name, &value)))
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let S3Request { input, method, uri, headers, credentials, extensions, trailing_headers, .. } =
            request;
        let Some(signer) = credentials else { fail!(AccessDenied, "the request is not signed") };
        let query = parameters(&uri)
            .filter(|(name, value)| !PRESIGNING.contains(&&**name) && !is_hard_parameter(name, value));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
        let mut inner = http::Request::builder().method(method).uri(format!("{}?{query}", uri.path()));
        let (source_bucket, source_key) = split_source(&headers).unzip();
        for (name, value) in &headers {
            inner = match &source_key {
                Some(key) if name == X_AMZ_COPY_SOURCE => inner.header(name, format!("stand-in/{key}")),
                _ if name == AUTHORIZATION || is_hard_header(name.as_str(), value.as_bytes()) => inner,
                _ => inner.header(name, value),
            };
        }
        let mut inner =
            inner.body(input).map_err(|_| s3_error!(InvalidArgument, "the request cannot be read"))?;
        *inner.extensions_mut() = extensions;
        let (access_key, trailers) = (signer.access_key, trailing_headers);
        inner.extensions_mut().insert(Forwarded { access_key, source_bucket, uri, headers, trailers });
        let (head, body) = self.0.call(inner).await.map_err(|_| s3_error!(InternalError))?.into_parts();
        Ok(S3Response {
            status: Some(head.status),
            headers: head.headers,
            extensions: head.extensions,
            output: body,
        })
    }
}

fn parameters(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

fn is_hard_header(name: &str, value: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(value) else { return false };
    match name {
        "expires" => Timestamp::parse(TimestampFormat::HttpDate, text).is_err(),
        "range" => text.strip_prefix("bytes=").is_some_and(|ranges| {
            ranges.contains(',')
                && ranges.split(',').all(|one| Range::parse(&format!("bytes={}", one.trim())).is_ok())
        }),
        _ if name.starts_with("x-amz-meta-") => text.contains("=?"),
        _ => STANDARD_HEADERS.contains(&name) && !text.is_ascii(),
    }
}

fn is_hard_parameter(name: &str, value: &str) -> bool {
    let header = name.strip_prefix("response-").filter(|header| STANDARD_HEADERS.contains(header));
    header.is_some_and(|header| is_hard_header(header, value.as_bytes()))
}

/// The bucket of a copy's source, and the rest of that header, if s3s would refuse the bucket's name.
fn split_source(headers: &HeaderMap) -> Option<(String, String)> {
    let mut sources = headers.get_all(X_AMZ_COPY_SOURCE).iter();
    let source = sources.next().filter(|_| sources.next().is_none())?.to_str().ok()?;
    let (path, version) = source.split_at(source.find('?').unwrap_or(source.len()));
    let path = percent_decode_str(path).decode_utf8().ok()?;
    let (bucket, key) = path.strip_prefix('/').unwrap_or(&path).split_once('/')?;
    let is_keels = (1..=BUCKET_BYTES).contains(&bucket.len())
        && !bucket.starts_with("arn:")
        && !s3s::path::check_bucket_name(bucket);
    is_keels.then(|| (bucket.to_owned(), format!("{}{version}", utf8_percent_encode(key, NON_ALPHANUMERIC))))
}
