//! Refuses what would be wrong to ignore: a condition that an operation does not check, and a feature that Keel
//! lacks. s3s itself refuses the operations that `api` does not implement.

use s3s::S3Result;
use s3s::access::{S3Access, S3AccessContext};
use s3s::validation::NameValidation;

use crate::checksum::Algorithm;
use crate::failure::fail;

/// The prefixes of the headers that ask for features which Keel lacks.
const LACKING: [&str; 9] = [
    "x-amz-server-side-encryption",
    "x-amz-copy-source-server-side-encryption",
    "x-amz-object-lock-",
    "x-amz-grant-",
    "x-amz-website-redirect-location",
    "x-amz-write-offset-bytes",
    "x-amz-mfa",
    "x-amz-expected-bucket-owner",
    "x-amz-source-expected-bucket-owner",
];

pub(super) struct Supported;

#[async_trait::async_trait]
impl S3Access for Supported {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        if request.credentials().is_none() {
            fail!(AccessDenied, "the request is not signed");
        }
        let operation = request.s3_op().name();
        for (name, value) in request.headers() {
            if !is_supported(operation, name.as_str(), value.to_str().unwrap_or_default()) {
                fail!(NotImplemented, "{operation} does not support {name}, or not with that value");
            }
        }
        // Some SDKs move headers into the URL that they presign, where no operation looks for them.
        for (name, value) in form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes()) {
            let name = name.to_ascii_lowercase();
            let is_for_the_object = name.starts_with("x-amz-meta-") || name.starts_with("x-amz-copy-source");
            if is_for_the_object || !is_supported("", &name, &value) {
                fail!(NotImplemented, "{name} is not supported in a URL");
            }
        }
        Ok(())
    }
}

fn is_supported(operation: &str, name: &str, value: &str) -> bool {
    let reads = matches!(operation, "GetObject" | "HeadObject" | "GetObjectAttributes");
    let writes = matches!(operation, "PutObject" | "CopyObject" | "CompleteMultipartUpload");
    match name {
        "if-match" => reads || writes || operation == "DeleteObject",
        "if-none-match" => reads || writes,
        "if-modified-since" | "if-unmodified-since" => reads,
        "x-amz-if-match-size" | "x-amz-if-match-last-modified-time" => operation == "DeleteObject",
        "x-amz-bucket-namespace" => value == "global",
        "x-amz-acl" => matches!(value, "" | "private" | "bucket-owner-full-control"),
        "x-amz-storage-class" => matches!(value, "" | "STANDARD"),
        "x-amz-tagging" => value.is_empty(),
        "x-amz-bucket-object-lock-enabled" => value.eq_ignore_ascii_case("false"),
        "x-amz-checksum-algorithm" | "x-amz-sdk-checksum-algorithm" => Algorithm::named(value).is_some(),
        "x-amz-trailer" => {
            Algorithm::ALL.iter().any(|known| known.header().eq_ignore_ascii_case(value.trim()))
        }
        "x-amz-checksum-mode" | "x-amz-checksum-type" => true,
        _ if name.starts_with("x-amz-checksum-") => Algorithm::ALL.iter().any(|known| known.header() == name),
        _ if name.starts_with("x-amz-copy-source-if-") => {
            matches!(operation, "CopyObject" | "UploadPartCopy")
        }
        _ if name.starts_with("if-") || name.starts_with("x-amz-if-") => false,
        _ => !LACKING.iter().any(|lacking| name.starts_with(lacking)),
    }
}

/// Accepts any project's name as a bucket's, since `keel` may have made a name that S3 would refuse.
/// `CreateBucket` applies S3's rules to a new name.
pub(super) struct ProjectNames;

impl NameValidation for ProjectNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        (1..=63).contains(&name.len())
    }
}
