//! Refuses every parameter and S3 header that a request's operation does not implement.
//!
//! s3s takes a request that it does not know for the plain operation of its method, so `DELETE ?annotation` arrives
//! as `DeleteObject`. S3 keeps gaining operations, so the lists here say what is taken, and never what is refused.

use std::sync::Arc;

use http::{HeaderMap, Uri};
use s3s::S3Result;
use s3s::access::{S3Access, S3AccessContext};
use s3s::validation::NameValidation;

use super::observe::Caller;
use super::xml_limit::{self, MOST_BYTES};
use crate::api::{Api, Decoded, Forwarded, UnknownLength, XmlBody};
use crate::checksum::Algorithm;
use crate::failure::fail;

/// The parameters that sign a presigned URL.
pub(super) const PRESIGNING: [&str; 8] = [
    "X-Amz-Algorithm",
    "X-Amz-Content-Sha256",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-Security-Token",
    "X-Amz-Signature",
    "X-Amz-SignedHeaders",
];

pub(super) struct Supported(pub Api);

#[async_trait::async_trait]
impl S3Access for Supported {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let decoded = request.extensions_mut().get::<Decoded>().map(|decoded| decoded.access_key.clone());
        let forwarded = request.extensions_mut().get::<Forwarded>().cloned();
        let checked = decoded.or(forwarded.as_ref().map(|sent| sent.access_key.clone()));
        let Some(key) = request.credentials().map(|signer| signer.access_key.clone()).or(checked) else {
            fail!(AccessDenied, "the request is not signed");
        };
        keel_http::keep_connection(request.extensions_mut());
        let operation = request.s3_op().name().to_owned();
        let operation = operation.as_str();
        Caller::note(request.extensions_mut(), operation, &key);
        match &forwarded {
            Some(sent) => check(operation, &sent.uri, &sent.headers)?,
            None => check(operation, request.uri(), request.headers())?,
        }
        if !matches!(operation, "PutObject" | "UploadPart") {
            // s3s would refuse such XML too, but only at its end, which may never come.
            if request.extensions_mut().get::<UnknownLength>().is_some() {
                fail!(
                    MissingContentLength,
                    "XML needs a Content-Length, or an x-amz-decoded-content-length if it is aws-chunked"
                );
            }
            let length = xml_limit::length(request.headers());
            // s3s would report this as its own failure.
            if length > MOST_BYTES && request.extensions_mut().get::<XmlBody>().is_some() {
                fail!(MaxMessageLengthExceeded, "XML may have at most 8 MiB; send less in one request");
            }
            let share = xml_limit::reserve(&self.0.account_of(&key)?.budget, length).await;
            request.extensions_mut().insert(Arc::new(share));
        }
        Ok(())
    }
}

fn check(operation: &str, uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
    for (name, value) in headers {
        if !takes_header(operation, name.as_str(), &String::from_utf8_lossy(value.as_bytes())) {
            fail!(NotImplemented, "{operation} does not support {name}, or not with that value");
        }
    }
    for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        if !takes_parameter(operation, &name, &value) {
            fail!(NotImplemented, "{name:?} in the URL asks for something that the gateway does not support");
        }
    }
    Ok(())
}

fn takes_parameter(operation: &str, name: &str, value: &str) -> bool {
    let own = match operation {
        "ListBuckets" => "bucket-region continuation-token max-buckets prefix",
        "GetBucketLocation" => "location",
        "GetBucketVersioning" | "PutBucketVersioning" => "versioning",
        "GetObject" | "HeadObject" => {
            "partNumber versionId response-cache-control response-content-disposition response-content-encoding \
             response-content-language response-content-type response-expires"
        }
        "GetObjectAttributes" => "attributes versionId",
        "GetObjectTagging" => "tagging versionId",
        "DeleteObject" => "versionId",
        "DeleteObjects" => "delete",
        "ListObjects" => "delimiter encoding-type marker max-keys prefix",
        "ListObjectsV2" => {
            "list-type continuation-token delimiter encoding-type fetch-owner max-keys prefix start-after"
        }
        "ListObjectVersions" => {
            "versions delimiter encoding-type key-marker max-keys prefix version-id-marker"
        }
        "CreateMultipartUpload" => "uploads",
        "UploadPart" | "UploadPartCopy" => "partNumber uploadId",
        "CompleteMultipartUpload" | "AbortMultipartUpload" => "uploadId",
        "ListParts" => "uploadId max-parts part-number-marker",
        "ListMultipartUploads" => {
            "uploads delimiter encoding-type key-marker max-uploads prefix upload-id-marker"
        }
        _ => "",
    };
    own.split_whitespace().any(|own| own == name)
        // Some SDKs name the operation that they mean.
        || (name == "x-id" && value == operation)
        || PRESIGNING.contains(&name)
        // Some SDKs move headers into the URL that they presign, where no operation looks for them.
        || changes_nothing(&name.to_ascii_lowercase(), value)
}

fn takes_header(operation: &str, name: &str, value: &str) -> bool {
    let reads = matches!(operation, "GetObject" | "HeadObject" | "GetObjectAttributes");
    let writes = matches!(operation, "PutObject" | "CopyObject" | "CompleteMultipartUpload");
    let is_checksum =
        |name: &str| Algorithm::ALL.iter().any(|known| known.header().eq_ignore_ascii_case(name));
    match name {
        "x-amz-content-sha256" | "x-amz-date" | "x-amz-decoded-content-length" | "x-amz-security-token" => {
            true
        }
        "x-amz-trailer" => is_checksum(value.trim()),
        "x-amz-checksum-algorithm" => Algorithm::named(value).is_some(),
        "x-amz-checksum-type" => true,
        "if-match" => reads || writes || operation == "DeleteObject",
        "if-none-match" => reads || writes,
        "if-modified-since" | "if-unmodified-since" => reads,
        "x-amz-if-match-size" | "x-amz-if-match-last-modified-time" => operation == "DeleteObject",
        "range" | "if-range" => matches!(operation, "GetObject" | "HeadObject"),
        "x-amz-max-parts" | "x-amz-object-attributes" | "x-amz-part-number-marker" => {
            operation == "GetObjectAttributes"
        }
        "x-amz-copy-source"
        | "x-amz-copy-source-if-match"
        | "x-amz-copy-source-if-none-match"
        | "x-amz-copy-source-if-modified-since"
        | "x-amz-copy-source-if-unmodified-since" => matches!(operation, "CopyObject" | "UploadPartCopy"),
        "x-amz-copy-source-range" => operation == "UploadPartCopy",
        "x-amz-metadata-directive" => operation == "CopyObject",
        "x-amz-mp-object-size" => operation == "CompleteMultipartUpload",
        _ if name.starts_with("x-amz-meta-") => {
            matches!(operation, "PutObject" | "CopyObject" | "CreateMultipartUpload")
        }
        _ if name.starts_with("x-amz-") => is_checksum(name) || changes_nothing(name, value),
        // Proxies add headers of their own, so only those of HTTP that narrow a request are refused.
        _ => !name.starts_with("if-") && name != "content-range",
    }
}

/// Whether a header only describes the client, or asks for what is so anyway. Tools send these with all sorts of
/// operations.
fn changes_nothing(name: &str, value: &str) -> bool {
    match name {
        "x-amz-api-version" | "x-amz-te" | "x-amz-user-agent" | "x-amz-checksum-mode" => true,
        "x-amz-sdk-checksum-algorithm" => Algorithm::named(value).is_some(),
        // No object has a price, a lock, tags, annotations or a state of restoration.
        "x-amz-request-payer"
        | "x-amz-bypass-governance-retention"
        | "x-amz-tagging-directive"
        | "x-amz-object-annotation-directive"
        | "x-amz-optional-object-attributes" => true,
        "x-amz-acl" => matches!(value, "" | "private" | "bucket-owner-full-control"),
        "x-amz-bucket-namespace" => value == "global",
        "x-amz-bucket-object-lock-enabled" => value.eq_ignore_ascii_case("false"),
        "x-amz-object-ownership" => value == "BucketOwnerEnforced",
        "x-amz-storage-class" => matches!(value, "" | "STANDARD"),
        "x-amz-tagging" => value.is_empty(),
        _ => false,
    }
}

/// Accepts any project's name as a bucket's, since `keel` may have made a name that S3 would refuse.
/// `CreateBucket` applies S3's rules to a new name.
pub(super) struct ProjectNames;

/// A project's name, `.AT.`, and a snapshot's.
pub(super) const BUCKET_BYTES: usize = 63 + 4 + 63;

impl NameValidation for ProjectNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        (1..=BUCKET_BYTES).contains(&name.len())
    }
}
