//! Copies from a project whose name Keel allows and S3 does not, such as `my_lab`.
//!
//! s3s applies S3's rules to the bucket in `x-amz-copy-source`, and the header is signed, so it cannot be changed
//! beforehand. So such a copy is taken aside once its signature has been checked. It then goes to a second service,
//! which checks no signature, with a stand-in for the name.

use http::header::AUTHORIZATION;
use http::{Extensions, HeaderMap, Method, Uri};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, S3Request, S3Response, S3Result, s3_error};

use super::supported::{self, PRESIGNING, ProjectNames};
use crate::api::{Api, Forwarded};
use crate::failure::fail;

pub(super) struct KeelSource(S3Service);

impl KeelSource {
    pub fn new(api: Api) -> Self {
        let mut service = S3ServiceBuilder::new(api);
        service.set_validation(ProjectNames);
        Self(service.build())
    }
}

#[async_trait::async_trait]
impl S3Route for KeelSource {
    fn is_match(&self, method: &Method, uri: &Uri, headers: &HeaderMap, _: &mut Extensions) -> bool {
        let names_an_object = uri.path().splitn(3, '/').nth(2).is_some_and(|key| !key.is_empty());
        method == Method::PUT && names_an_object && split_source(headers).is_some()
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let S3Request { method, uri, mut headers, credentials, extensions, .. } = request;
        let (Some(signer), Some((source_bucket, rest))) = (credentials, split_source(&headers)) else {
            fail!(AccessDenied, "the request is not signed");
        };
        keel_http::keep_connection(&extensions);
        let mut query: Vec<_> = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()).collect();
        let has = |wanted| query.iter().any(|(name, _)| name == wanted);
        let operation = if has("uploadId") && has("partNumber") { "UploadPartCopy" } else { "CopyObject" };
        supported::check(operation, &uri, &headers)?;

        query.retain(|(name, _)| !PRESIGNING.contains(&&**name));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(query).finish();
        let unwritable = |_| s3_error!(InvalidArgument, "the copy's source or target cannot be read");
        let parts = http::Request::builder().method(method).uri(format!("{}?{query}", uri.path()));
        let mut inner = parts
            .header(X_AMZ_COPY_SOURCE, format!("stand-in/{rest}"))
            .body(Body::empty())
            .map_err(unwritable)?;
        for name in [AUTHORIZATION, X_AMZ_COPY_SOURCE] {
            headers.remove(name);
        }
        inner.headers_mut().extend(headers);
        inner.extensions_mut().insert(Forwarded { access_key: signer.access_key, source_bucket });
        let (head, body) = self.0.call(inner).await.map_err(|_| s3_error!(InternalError))?.into_parts();
        Ok(S3Response { status: Some(head.status), headers: head.headers, ..S3Response::new(body) })
    }
}

/// The bucket of a copy's source, and the rest of that header, if s3s would refuse the bucket's name.
fn split_source(headers: &HeaderMap) -> Option<(String, String)> {
    let mut sources = headers.get_all(X_AMZ_COPY_SOURCE).iter();
    let source = sources.next().filter(|_| sources.next().is_none())?.to_str().ok()?;
    let (path, version) = source.split_at(source.find('?').unwrap_or(source.len()));
    let path = percent_decode_str(path).decode_utf8().ok()?;
    let (bucket, key) = path.strip_prefix('/').unwrap_or(&path).split_once('/')?;
    let is_keels = (1..=63).contains(&bucket.len())
        && !bucket.starts_with("arn:")
        && !s3s::path::check_bucket_name(bucket);
    is_keels.then(|| (bucket.to_owned(), format!("{}{version}", utf8_percent_encode(key, NON_ALPHANUMERIC))))
}
