//! Accepts XML that is sent `aws-chunked`.
//!
//! s3s decodes such XML, and then refuses it since it has forgotten the length. So the request first goes to a service
//! that only checks its signature, and gives its body back with s3s's decoder around it. It then goes on as a plain
//! request, and every check of XML sees the decoded bytes.

use std::io;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::header::{AUTHORIZATION, CONTENT_LENGTH};
use http::{Extensions, HeaderMap, Method, Uri};
use s3s::dto::StreamingBlob;
use s3s::header::{X_AMZ_CONTENT_SHA256, X_AMZ_DECODED_CONTENT_LENGTH};
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, HttpResponse, S3, S3Request, S3Response, S3Result, TrailingHeaders, s3_error};

use super::keys::{AccessKey, Secrets};
use super::supported::ProjectNames;
use super::xml_limit::{MOST_BYTES, ReadFailure};
use crate::api::{Decoded, XmlBody, unreadable};
use crate::checksum::{Algorithm, Hasher};
use crate::failure::{Result, fail};

/// The room for a trailer and for chunks' headers, beside an eighth of the XML's length. S3 asks for chunks of 8 KiB,
/// whose headers add about 1%.
const SPARE_BYTES: usize = 32 << 10;

#[derive(Clone)]
pub(super) struct ChunkedXml(S3Service);

impl ChunkedXml {
    pub fn new(keys: &[AccessKey]) -> Self {
        let mut service = S3ServiceBuilder::new(GiveBack);
        service.set_auth(Secrets::of(keys));
        service.set_route(GiveBack);
        service.set_validation(ProjectNames);
        Self(service.build())
    }

    /// Makes a plain request of one with chunked XML, or else returns the answer that refuses it. Nothing is read
    /// here, since the request has no share of the budget yet.
    pub async fn decode(
        &self,
        request: HttpRequest,
        failure: &ReadFailure,
    ) -> Result<HttpRequest, Option<Box<HttpResponse>>> {
        let payloads = Vec::from_iter(request.headers().get_all(X_AMZ_CONTENT_SHA256));
        let is_chunked = matches!(payloads[..], [payload] if payload.as_bytes().starts_with(b"STREAMING-"));
        if !is_chunked || XmlBody::would_be_an_object(&request) {
            return Ok(request);
        }
        let (mut head, chunks) = request.into_parts();
        let length = head.headers.get(X_AMZ_DECODED_CONTENT_LENGTH);
        let length = length.and_then(|length| length.to_str().ok()?.parse().ok()).unwrap_or(0);
        let most = MOST_BYTES.min(length) * 9 / 8 + SPARE_BYTES;
        let chunks = when_read(gather(chunks, most), failure);
        let answer = self.0.call(HttpRequest::from_parts(head.clone(), chunks)).await;
        let mut answer = answer.map_err(|_| None)?;
        let Some((decoded, trailers)) = answer.extensions_mut().remove::<(Decoded, TrailingHeaders)>() else {
            return Err(Some(Box::new(answer)));
        };
        head.headers.remove(AUTHORIZATION);
        head.headers.insert(CONTENT_LENGTH, length.into());
        head.extensions.insert(decoded);
        let announced = announced(&head.headers);
        let xml = async move {
            let xml = gather(answer.into_body(), most).await?;
            // s3s would take a body that is cut off before its first chunk. The length is signed.
            if xml.len() != length {
                fail!(IncompleteBody, "the body is not as long as the request says");
            }
            announced.into_iter().try_for_each(|algorithm| check_trailer(&xml, algorithm, &trailers))?;
            Ok(xml)
        };
        Ok(HttpRequest::from_parts(head, when_read(xml, failure)))
    }
}

/// A body that is made when it is first read.
fn when_read(
    bytes: impl Future<Output = Result<Bytes>> + Send + Sync + 'static,
    failure: &ReadFailure,
) -> Body {
    let failure = failure.clone();
    StreamingBlob::wrap(stream::once(async move { bytes.await.map_err(|why| failure.note(why)) })).into()
}

/// Copies a body into one buffer. s3s would keep each piece apart, and a piece of one byte takes many.
async fn gather(mut body: Body, most: usize) -> Result<Bytes> {
    let mut all = Vec::new();
    while let Some(bytes) = body.next().await {
        let bytes = bytes.map_err(|why| unreadable(&io::Error::other(why)))?;
        if all.len() + bytes.len() > most {
            fail!(InvalidRequest, "the body is far longer than its XML is said to be; send larger chunks");
        }
        all.extend_from_slice(&bytes);
    }
    Ok(all.into())
}

/// The checksums that a request announces for its trailer.
fn announced(headers: &HeaderMap) -> Vec<Algorithm> {
    let is_announced = |algorithm: &Algorithm| {
        let mut names = headers.get_all("x-amz-trailer").iter();
        names.any(|name| name.as_bytes().trim_ascii().eq_ignore_ascii_case(algorithm.header().as_bytes()))
    };
    Algorithm::ALL.into_iter().filter(is_announced).collect()
}

fn check_trailer(xml: &[u8], algorithm: Algorithm, trailers: &TrailingHeaders) -> Result<()> {
    let mut hasher = Hasher::new(Some(algorithm));
    hasher.update(xml);
    let sent = trailers.read(|trailers| trailers.get(algorithm.header()).cloned()).flatten();
    if hasher.finish().1.zip(sent).is_none_or(|(sum, sent)| sent != sum.value) {
        fail!(BadDigest, "the body does not match its {}", algorithm.header());
    }
    Ok(())
}

/// Answers every signed request with its own body, and notes who signed it.
struct GiveBack;

impl S3 for GiveBack {}

#[async_trait::async_trait]
impl S3Route for GiveBack {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let signed = request.credentials.zip(request.trailing_headers);
        let (signer, trailers) =
            signed.ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))?;
        let mut response = S3Response::new(request.input);
        response.extensions.insert((Decoded { access_key: signer.access_key }, trailers));
        Ok(response)
    }
}
